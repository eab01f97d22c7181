//! One client keeps raising the mtime of a file, and every node of its site is asked for it, whether it leads or not.
//!
//! A reply must hold at least the value that was acknowledged or read before its request was sent. A client library
//! leaves a deposed leader too quickly to show a stale read, so most requests bypass it.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join_all, join3};
use pandofs_client::{AttributeChanges, Client, Credentials, FileTime, Inode, TimeUpdate};
use pandofs_protocol::{Call, Reply, Request, Response, ShardMap};
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime::probe;
use pandofs_runtime_sim::Simulation;
use pandofs_server::SimulatedCluster;
use pandofs_transport::{Envelope, NodeId, RouteError, Service, ShardId, SiteId};

use super::{Effect, FILE_MODE, create_top_directory};
use crate::random::Random;

const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(400);
const MAX_READ_INTERVAL: Duration = Duration::from_millis(200);
const READ_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Register {
    simulation: Simulation,
    writer: Client,
    reader: Client,
    inode: Inode,
    shard: ShardId,
    /// The greatest value that was acknowledged or read.
    known_value: Cell<i64>,
}

impl Register {
    pub async fn create(cluster: &SimulatedCluster, site: SiteId) -> Self {
        let create_client = || Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT);
        let (writer, reader) = (create_client(), create_client());
        let directory = create_top_directory(&writer, "register").await;
        let inode =
            writer.create_file(directory, b"value", FILE_MODE, b"").await.expect("no fault is injected yet").inode;
        let (simulation, shard) = (cluster.simulation.clone(), ShardMap::new(&cluster.layout).get_home_shard(inode));
        let register = Self { simulation, writer, reader, inode, shard, known_value: Cell::new(0) };
        assert_eq!(register.write_value(0).await, Effect::Applied);
        register
    }

    pub async fn run(&self, end_time: Duration) {
        let write_values = async {
            // A write with an unknown outcome could take effect after a later one.
            while self.wait_for_step(MAX_WRITE_INTERVAL, end_time).await
                && self.write_value(self.known_value.get() + 1).await != Effect::Unknown
            {}
        };
        let read_through_library = async {
            while self.wait_for_step(MAX_READ_INTERVAL, end_time).await {
                let least_value = self.known_value.get();
                if let Ok(attributes) = self.reader.get_attributes(self.inode).await {
                    self.check_value(attributes.mtime, least_value, "the client library");
                }
            }
        };
        let read_replica = async |node| {
            while self.wait_for_step(MAX_READ_INTERVAL, end_time).await {
                self.read_node(node).await;
            }
        };
        let replicas = self.reader.get_router().list_replicas(self.reader.get_site(), self.shard);
        join3(write_values, read_through_library, join_all(replicas.map(read_replica))).await;
    }

    /// Returns whether another step is due.
    async fn wait_for_step(&self, max_interval: Duration, end_time: Duration) -> bool {
        self.simulation.sleep(self.simulation.generate_duration(max_interval)).await;
        self.simulation.get_time() < end_time
    }

    async fn write_value(&self, seconds: i64) -> Effect {
        let changes = AttributeChanges {
            mtime: Some(TimeUpdate::At(FileTime { seconds, nanoseconds: 0 })),
            ..Default::default()
        };
        let effect = Effect::from_result(&self.writer.set_attributes(self.inode, changes).await);
        if effect == Effect::Applied {
            self.known_value.set(seconds);
        }
        effect
    }

    async fn read_node(&self, node: NodeId) {
        let (least_value, call) =
            (self.known_value.get(), Call::GetAttributes { inode: self.inode, combine_partitions: false });
        let request = Envelope::new(self.shard, 0, Request::new(Credentials::ROOT, None, call));
        let router = self.reader.get_router();
        let destination = router.layout.get_shard_address(node, self.shard);
        let reply = router.network.call(destination, Service::Namespace, encode(&request), READ_TIMEOUT);
        let Ok(reply) = reply.await else { return };
        match decode::<Envelope<Result<Response, RouteError>>>(&reply).expect("a reply decodes").body {
            Ok(Response::Reply(Reply::Attributes(attributes))) => {
                probe!("simulator.register_read");
                self.check_value(attributes.mtime, least_value, format_args!("{node:?}"));
            }
            Ok(response) => panic!("{node:?} answers a read of the register with {response:?}"),
            Err(_) => {}
        }
    }

    fn check_value(&self, FileTime { seconds, .. }: FileTime, least_value: i64, source: impl std::fmt::Display) {
        assert!(seconds >= least_value, "a stale read: {source} returns {seconds} after {least_value} was known");
        self.known_value.set(self.known_value.get().max(seconds));
    }
}
