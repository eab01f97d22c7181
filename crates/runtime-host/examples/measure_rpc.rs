//! Measures echo calls between two threads over loopback TLS. Run it with `--release`.

#[path = "../tests/support/mod.rs"]
mod support;

use std::rc::Rc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_runtime_host::{HostNetwork, Identity, run_on_runtime};
use pandofs_transport::{Network, NodeId, Service, SiteId};
use support::TestCluster;
use tokio::sync::oneshot;

const NODE: NodeId = NodeId { site: SiteId(0), index: 0 };
const DURATION: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(10);

async fn measure_calls(network: &Rc<HostNetwork>, payload_bytes: usize, concurrency: usize) {
    let (payload, start) = (Bytes::from(vec![7; payload_bytes]), Instant::now());
    let spawn_caller = |_| {
        let (network, payload) = (network.clone(), payload.clone());
        tokio::task::spawn_local(async move {
            let mut latencies = Vec::new();
            while start.elapsed() < DURATION {
                let call_start = Instant::now();
                let reply = network.call(NODE.into(), Service::Namespace, payload.clone(), TIMEOUT).await;
                latencies.push(call_start.elapsed());
                assert!(reply.as_ref() == Ok(&payload));
            }
            latencies
        })
    };
    let results = join_all((0..concurrency).map(spawn_caller)).await;
    let seconds = start.elapsed().as_secs_f64();
    let mut latencies: Vec<_> = results.into_iter().flat_map(Result::unwrap).collect();
    latencies.sort();
    let rate = latencies.len() as f64 / seconds;
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let megabytes = rate * payload_bytes as f64 / 1e6;
    println!(
        "{payload_bytes:>7} bytes, {concurrency:>4} in flight: {rate:>8.0} calls/s, {megabytes:>5.0} MB/s each way, \
         p50 {p50:.0?}, p99 {p99:.0?}"
    );
}

fn main() {
    let cluster = &TestCluster::create();
    let (ready_sender, ready_receiver) = oneshot::channel();
    thread::scope(|scope| {
        scope.spawn(|| {
            run_on_runtime(async |_| {
                let _network = cluster.start_echo_node(NODE, Service::Namespace).await;
                let (stop_sender, stop_receiver) = oneshot::channel::<()>();
                ready_sender.send(stop_sender).unwrap();
                stop_receiver.await.unwrap_err();
            });
        });
        run_on_runtime(async |_| {
            let _stop_sender = ready_receiver.await.unwrap();
            let network = HostNetwork::new(&cluster.directory, Identity::Administrator).unwrap();
            for (payload_bytes, concurrency) in [(128, 1), (128, 16), (128, 256), (128, 4096), (1 << 20, 8)] {
                measure_calls(&network, payload_bytes, concurrency).await;
            }
        });
    });
}
