//! Deterministic runtime, network and disk with fault injection.
//!
//! A [`Simulation`] runs any number of [`Process`]es on the calling thread, in virtual time. Every choice is drawn from
//! the seed, so a run replays exactly.
//!
//! ```
//! use std::{rc::Rc, time::Duration};
//!
//! use pandofs_runtime_sim::Simulation;
//! use pandofs_transport::{NodeId, Request, Service, SiteId};
//!
//! Simulation::run(7, async |simulation| {
//!     let node = NodeId { site: SiteId(0), index: 0 };
//!     let echo = |request: Request| (request.responder)(Ok(request.payload));
//!     simulation.start_node(node).get_network().register_handler(Service::Namespace, Rc::new(echo));
//!
//!     let client = simulation.start_client(SiteId(0), false).get_network();
//!     let reply = client.call(node.into(), Service::Namespace, "ping".into(), Duration::from_secs(1)).await;
//!     assert_eq!(reply, Ok("ping".into()));
//! });
//! ```

mod disk;
mod executor;
mod file;
mod gated_runtime;
mod links;
mod meter;
mod network;
mod process;
mod random;
mod seeds;
mod simulation;

pub use disk::SimulatedDisk;
pub use executor::request_restart;
pub use gated_runtime::GatedRuntime;
pub use links::{Endpoint, LinkConditions, WanTraffic};
pub use meter::RunTimes;
pub use process::Process;
pub use seeds::select_seeds;
pub use simulation::Simulation;
