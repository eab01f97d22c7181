//! A simulated cluster, and the steps that the tests share.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use pandofs_client::{Client, Credentials, Inode, OpenOptions};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, SiteId};
use pandofs_vfs::OpenFlags;
use pandofs_vfs::fake::{Descriptor, FakeMount};

pub const AUSTIN: SiteId = SiteId(0);
pub const MUNICH: SiteId = SiteId(1);
pub const PATH: &[u8] = b"file";
pub const READ: OpenFlags = OpenFlags::new(OpenOptions::READ);
pub const WRITE: OpenFlags = OpenFlags::new(OpenOptions::WRITE);
pub const READ_WRITE: OpenFlags = OpenFlags::new(OpenOptions::READ_WRITE);
pub const APPEND: OpenFlags = OpenFlags { is_append: true, ..OpenFlags::new(OpenOptions::WRITE) };
const SEED_COUNT: u64 = 3;

pub struct Fixture {
    pub cluster: Rc<SimulatedCluster>,
    thread_count: Cell<u32>,
}

/// Runs `test` with several seeds, on two sites that have `content` at [`PATH`].
pub fn run_test(content: &[u8], test: impl AsyncFn(Fixture)) {
    for seed in 0..SEED_COUNT {
        Simulation::run(seed, async |simulation| {
            let layout = Layout::create_uniform(&["austin", "munich"], 3, 1);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            let fixture = Fixture { cluster, thread_count: Cell::new(0) };
            fixture.create_client(AUSTIN).create_file(Inode::ROOT, PATH, 0o644, content).await.unwrap();
            fixture.cluster.wait_for_replication().await;
            let runtime = fixture.cluster.administrator.runtime.clone();
            runtime.run_with_timeout(Duration::from_secs(120), test(fixture)).await.expect("the test has deadlocked");
        });
    }
}

impl Fixture {
    fn create_client(&self, site: SiteId) -> Client {
        Client::new(self.cluster.create_client_router(site, true), site, Credentials::ROOT)
    }

    pub fn create_mount(&self, site: SiteId) -> Rc<FakeMount> {
        FakeMount::new(self.create_client(site))
    }

    /// Opens [`PATH`] in a new thread.
    pub async fn open_file(&self, mount: &Rc<FakeMount>, flags: OpenFlags) -> Descriptor {
        self.thread_count.update(|count| count + 1);
        mount.open_file(self.thread_count.get(), PATH, flags).await.unwrap()
    }

    pub async fn open_on_new_mount(&self, flags: OpenFlags) -> Descriptor {
        self.open_file(&self.create_mount(AUSTIN), flags).await
    }

    pub async fn rewrite_file(&self, mount: &Rc<FakeMount>, content: &[u8]) {
        let options = OpenOptions { truncate: true, ..OpenOptions::WRITE };
        let writer = self.open_file(mount, OpenFlags::new(options)).await;
        writer.write_at(0, content).await.unwrap();
        writer.close().await.unwrap();
    }

    /// The only data shard.
    pub fn get_home_shard(&self) -> pandofs_transport::ShardId {
        pandofs_protocol::ShardMap::new(&self.cluster.layout).get_home_shard(Inode::ROOT)
    }

    pub async fn read_saved_content(&self) -> Vec<u8> {
        self.create_client(AUSTIN).read_file(PATH).await.unwrap().to_vec()
    }

    pub async fn sleep_briefly(&self) {
        self.cluster.administrator.runtime.sleep_with_jitter(Duration::from_micros(500)).await;
    }

    /// Repeats `step` until `work` has completed.
    pub async fn repeat_during(&self, work: impl Future<Output = ()>, mut step: impl AsyncFnMut()) {
        let is_finished = Cell::new(false);
        let work = async {
            work.await;
            is_finished.set(true);
        };
        let repetition = async {
            while !is_finished.get() {
                step().await;
                self.sleep_briefly().await;
            }
        };
        join(work, repetition).await;
    }
}
