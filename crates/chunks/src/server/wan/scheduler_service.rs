//! Runs the [`Scheduler`] of one link on the node that receives its reports.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use pandofs_transport::{NodeId, Service, SiteId};

use super::scheduler::Scheduler;
use crate::protocol::{Request, encode_message};
use crate::replicas::Replicas;
use crate::wan_protocol::{Grant, Report, WanRequest};

pub struct SchedulerService {
    node: NodeId,
    origin: SiteId,
    replicas: Rc<Replicas>,
    scheduler: RefCell<Scheduler>,
    is_pacing: Cell<bool>,
}

impl SchedulerService {
    pub fn new(node: NodeId, origin: SiteId, replicas: Rc<Replicas>) -> Rc<Self> {
        Rc::new(Self { node, origin, replicas, scheduler: RefCell::default(), is_pacing: Cell::new(false) })
    }

    /// Returns the grant of the reporting node, and sends those of other nodes.
    pub fn handle_report(self: &Rc<Self>, report: &Report) -> Grant {
        let runtime = &self.replicas.runtime;
        let mut grants =
            self.scheduler.borrow_mut().handle_report(report, runtime.get_monotonic_time(), runtime.get_wall_time());
        let own_grant = grants.remove(&report.node_index).expect("the reporting node has a grant");
        self.send_grants(grants);
        if self.scheduler.borrow().get_wake_time().is_some() && !self.is_pacing.replace(true) {
            runtime.spawn(self.clone().run_pacing());
        }
        own_grant
    }

    fn send_grants(&self, grants: BTreeMap<u16, Grant>) {
        for (index, grant) in grants {
            let payload = encode_message(&Request::Wan(WanRequest::Grant { origin: self.origin, grant }), &[]);
            let node = NodeId { index, ..self.node };
            self.replicas.rpc.get_network().send_message(node.into(), Service::ChunkPeer, payload);
        }
    }

    async fn run_pacing(self: Rc<Self>) {
        let (runtime, get_wake_time) = (&self.replicas.runtime, || self.scheduler.borrow().get_wake_time());
        while let Some(wake_time) = get_wake_time() {
            runtime.sleep(wake_time.saturating_sub(runtime.get_monotonic_time())).await;
            let (now, wall_time) = (runtime.get_monotonic_time(), runtime.get_wall_time());
            let grants = self.scheduler.borrow_mut().grant_credit(None, now, wall_time);
            self.send_grants(grants);
        }
        self.is_pacing.set(false);
    }
}
