//! Measures merges in virtual time, in which computation is free. The result therefore shows only their waits, without noise.
//!
//! Usage: `measure_merges DATA_SHARD_COUNT CALLS_PER_SECOND JITTER_MS PARTITION_SECONDS`. With a partition, the last site
//! merges a backlog; run that under a profiler to see what a merged operation costs.

use std::cell::RefCell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, Credentials, Inode, Rename};
use pandofs_runtime::counters::read_counters;
use pandofs_runtime_sim::{LinkConditions, Simulation};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, SiteId};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SITE_NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];
const LOAD_TIME: Duration = Duration::from_secs(12);
const WARM_UP_TIME: Duration = Duration::from_secs(3);
const CALL_INTERVAL: Duration = Duration::from_millis(100);
const LOOKUP_INTERVAL: Duration = Duration::from_millis(10);
const PARENTS_PER_WRITER: usize = 8;

/// Makes calls in the proportions of the `metadata` benchmark.
struct Writer<'a> {
    simulation: &'a Simulation,
    client: Client,
    parents: Vec<Inode>,
    files: Vec<(Inode, String)>,
    directories: Vec<(Inode, String)>,
}

impl Writer<'_> {
    fn draw_index(&self, length: usize) -> usize {
        self.simulation.generate_random_below(length as u64) as usize
    }

    async fn make_call(&mut self) {
        let (percentile, client) = (self.draw_index(100), self.client.clone());
        let parent = self.parents[self.draw_index(self.parents.len())];
        let name = format!("f{:x}.o", self.simulation.generate_random_below(u64::MAX));
        let is_directory = percentile >= 86;
        let index = self.draw_index(if is_directory { self.directories.len() } else { self.files.len() }.max(1));
        let objects = if is_directory { &mut self.directories } else { &mut self.files };
        let source = (!objects.is_empty() && !matches!(percentile, 0..38 | 86..90)).then(|| objects.swap_remove(index));
        match (source, percentile) {
            (None, _) if is_directory => drop(client.create_directory(parent, name.as_bytes(), 0o755).await.unwrap()),
            (None, _) => drop(client.create_file(parent, name.as_bytes(), 0o644, &[]).await.unwrap()),
            (Some((parent, name)), 38..66) => return client.remove_file(parent, name.as_bytes()).await.unwrap(),
            (Some((parent, name)), 90..93) => return client.remove_directory(parent, name.as_bytes()).await.unwrap(),
            (Some((source_parent, source_name)), _) => {
                let target_parent = if matches!(percentile, 66..78) { source_parent } else { parent };
                let rename = Rename::new((source_parent, source_name.as_bytes()), (target_parent, name.as_bytes()));
                client.rename_entry(rename).await.unwrap();
                return objects.push((target_parent, name));
            }
        }
        objects.push((parent, name));
    }
}

async fn run_writer(simulation: &Simulation, client: Client, index: u64, end: Duration) {
    let mut parents = Vec::new();
    for number in 0..PARENTS_PER_WRITER {
        let (parent, name) = (parents.first().copied().unwrap_or(Inode::ROOT), format!("{index}-{number}"));
        parents.push(client.create_directory(parent, name.as_bytes(), 0o755).await.unwrap().inode);
    }
    let mut writer = Writer { simulation, client, parents, files: Vec::new(), directories: Vec::new() };
    while simulation.get_time() < end {
        join(writer.make_call(), simulation.get_runtime().sleep_with_jitter(2 * CALL_INTERVAL)).await;
    }
}

/// The times from the reply to a create at one site until a lookup at the next one succeeds, in ascending order.
async fn measure_visibility(cluster: &SimulatedCluster, end: Duration) -> Vec<Duration> {
    let (simulation, samples) = (&cluster.simulation, RefCell::new(Vec::new()));
    let run_probe = async |index: usize| {
        let [writer, reader] = [index, index + 1].map(|index| create_client(cluster, index));
        let directory =
            writer.create_directory(Inode::ROOT, format!("p{index}").as_bytes(), 0o755).await.unwrap().inode;
        while simulation.get_time() < end {
            simulation.get_runtime().sleep_with_jitter(2 * CALL_INTERVAL).await;
            let name = format!("{:?}", simulation.get_time());
            writer.create_file(directory, name.as_bytes(), 0o644, &[]).await.unwrap();
            let start = simulation.get_time();
            while reader.lookup(directory, name.as_bytes()).await.is_err() {
                simulation.sleep(LOOKUP_INTERVAL).await;
            }
            if start + LOAD_TIME > end + WARM_UP_TIME {
                samples.borrow_mut().push(simulation.get_time() - start);
            }
        }
    };
    join_all((0..60).map(run_probe)).await;
    let mut samples = samples.take();
    samples.sort();
    samples
}

fn create_client(cluster: &SimulatedCluster, index: usize) -> Client {
    let site = SiteId((index % SITE_NAMES.len()) as u16);
    Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter_map(|argument| argument.parse::<u64>().ok()));
    let [shard_count, call_rate, jitter_ms, partition_seconds] = arguments[..] else {
        return eprintln!("usage: measure_merges DATA_SHARD_COUNT CALLS_PER_SECOND JITTER_MS PARTITION_SECONDS");
    };
    Simulation::run(0, async |simulation| {
        let layout = Layout::create_uniform(&SITE_NAMES, shard_count as u16 + 3, shard_count as u16);
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        let milliseconds = Duration::from_millis;
        simulation.set_lan_conditions(LinkConditions::with_delay(milliseconds(1), milliseconds(jitter_ms)));
        simulation.set_wan_conditions(LinkConditions::with_delay(milliseconds(125), Duration::ZERO));
        let load_time = if partition_seconds > 0 { Duration::from_secs(partition_seconds) } else { LOAD_TIME };
        let end = simulation.get_time() + load_time;
        let clients = Vec::from_iter((0..SITE_NAMES.len()).map(|index| create_client(&cluster, index)));
        let writer_count = call_rate * CALL_INTERVAL.as_millis() as u64 / 1000 * SITE_NAMES.len() as u64;
        let start_writer = |index| run_writer(simulation, clients[index as usize % clients.len()].clone(), index, end);
        let (load, mut before) = (join_all((0..writer_count).map(start_writer)), read_counters());
        if partition_seconds > 0 {
            let sites = Vec::from_iter(cluster.layout.list_sites());
            simulation.partition_sites(&[&sites[..4], &sites[4..]]);
            load.await;
            simulation.sleep(Duration::from_secs(2)).await;
            println!("healing");
            let start = simulation.get_time();
            before = read_counters();
            simulation.heal_network();
            cluster.wait_for_replication().await;
            println!("convergence: {:?}", simulation.get_time() - start);
        } else {
            let samples = join(load, measure_visibility(&cluster, end)).await.1;
            println!("visibility: p50 {:?}, p99 {:?}", samples[samples.len() / 2], samples[samples.len() * 99 / 100]);
        }
        let mut counters = read_counters();
        counters.iter_mut().for_each(|(name, value)| *value -= before.get(name).unwrap_or(&0));
        for (name, &value) in counters.iter().filter(|(name, _)| name.starts_with('m') || name.starts_with("rows")) {
            println!("{name:40}{value:12}{:14.1} per merge", value as f64 / counters["merges"] as f64);
        }
    });
}
