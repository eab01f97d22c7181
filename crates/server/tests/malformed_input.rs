//! What a host with a client certificate can send to a node.
//!
//! The fuzz test records the requests of a real workload, so it covers each service that clients use in its current
//! format, and sends seeded mutations of them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_client::limits::MAX_DIRECTORY_DEPTH;
use pandofs_client::{
    AccessMask, AttributeChanges, Client, Credentials, FileKind, FileLock, FileTime, Inode, LockOwner, LockRange,
    NamespaceError, OpenOptions, Rename, TimeUpdate, XattrMode,
};
use pandofs_progress::get_site_progress;
use pandofs_protocol::Request;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime::{LocalBoxFuture, Runtime};
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{
    CallError, Envelope, Handler, Layout, LoopAddress, MapCache, Network, NodeId, Role, Service, ShardId, ShardRouter,
    SharedNetwork, SiteId,
};

const AUSTIN: SiteId = SiteId(0);
const TIMEOUT: Duration = Duration::from_secs(20);
const BATCH_COUNT: usize = 150;
const BATCH_LENGTH: usize = 40;
/// The fields of a message precede any bulk data.
const MUTATED_PREFIX_BYTES: usize = 200;
const BOUNDARY_VALUES: [u64; 12] =
    [0, 1, 2, 255, 65_535, 1 << 20, 1_000_000_000, u32::MAX as u64, 1 << 62, i64::MAX as u64, u64::MAX - 1, u64::MAX];

#[derive(Clone)]
struct Sample {
    destination: LoopAddress,
    service: Service,
    payload: Bytes,
}

struct RecordingNetwork {
    inner: SharedNetwork,
    samples: RefCell<Vec<Sample>>,
}

impl Network for RecordingNetwork {
    fn call(
        &self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Result<Bytes, CallError>> {
        self.samples.borrow_mut().push(Sample { destination, service, payload: payload.clone() });
        self.inner.call(destination, service, payload, timeout)
    }

    fn send_message(&self, destination: LoopAddress, service: Service, payload: Bytes) {
        self.inner.send_message(destination, service, payload);
    }

    fn register_handler(&self, service: Service, handler: Handler) {
        self.inner.register_handler(service, handler);
    }

    fn get_map_cache(&self) -> &MapCache {
        self.inner.get_map_cache()
    }
}

fn run_test(seed: u64, test: impl AsyncFnOnce(&SimulatedCluster)) {
    Simulation::run(seed, async |simulation| {
        let layout = Layout::create_uniform(&["austin", "munich"], 3, 2);
        let mut options = NodeOptions::default();
        options.namespace.split_threshold = 16;
        test(&*SimulatedCluster::start(simulation, layout, options).await).await;
    });
}

fn create_client(cluster: &SimulatedCluster) -> Client {
    Client::new(cluster.create_client_router(AUSTIN, true), AUSTIN, Credentials::ROOT)
}

fn describe_rename(source_parent: Inode, source: &'static str, target_parent: Inode, target: &'static str) -> Rename {
    let (source_name, target_name) = (source.into(), target.into());
    Rename {
        source_parent,
        source_name,
        target_parent,
        target_name,
        no_replace: false,
        expected_target: None,
        unchanged_target: None,
    }
}

async fn run_workload(client: &Client) -> Result<(), pandofs_client::Error> {
    let directory = client.create_directories(b"a/b", 0o777).await?;
    client.create_directories(b"c/empty", 0o777).await?;
    client.create_symlink(directory, b"symlink", b"target").await?;
    client.create_special_file(directory, b"device", 0o600, FileKind::BlockDevice, 7).await?;
    let inode = client.create_file(directory, b"f", 0o644, &[7; 5000]).await?.inode;
    let file = client.open_file(inode, OpenOptions::READ_WRITE).await?;
    let lock = FileLock { owner: LockOwner::Fcntl(1), range: LockRange::WHOLE_FILE, is_exclusive: true, pid: 1 };
    file.find_conflicting_lock(lock).await?;
    file.try_lock(lock).await?;
    file.write_at(1 << 30, b"far").await?;
    client.get_runtime().sleep(Duration::from_secs(4)).await;
    file.close().await?;
    let reader = Client::new(client.get_router().clone(), AUSTIN, Credentials::ROOT);
    reader.open_file(inode, OpenOptions::READ).await?.read_at(0, 5000).await?;
    client.write_file(b"small", b"inline").await?;
    client.create_link(inode, Inode::ROOT, b"link").await?;
    let time = Some(TimeUpdate::At(FileTime::from_nanoseconds(5)));
    for inode in [inode, directory] {
        let changes = AttributeChanges { mode: Some(0o775), uid: Some(1), gid: Some(2), atime: time, mtime: time };
        client.set_attributes(inode, changes).await?;
        client.set_xattr(inode, b"user.a", "value".into(), XattrMode::CreateOrReplace).await?;
        client.get_xattr(inode, b"user.a").await?;
        client.list_xattrs(inode).await?;
        client.remove_xattr(inode, b"user.a").await?;
        client.check_access(inode, AccessMask::READ).await?;
        client.get_attributes(inode).await?;
    }
    client.rename_entry(describe_rename(Inode::ROOT, "link", directory, "g")).await?;
    client.rename_entry(describe_rename(Inode::ROOT, "c", directory, "c")).await?;
    client.remove_directory(client.resolve_path(b"a/b/c").await?, b"empty").await?;
    client.remove_file(directory, b"g").await?;
    client.list_directory(directory).await?;
    client.get_path(directory).await?;
    client.list_conflicts(Inode::ROOT).await?;
    client.get_statistics().await?;
    client.get_disk_usage().await?;
    get_site_progress(client.get_router(), AUSTIN, TIMEOUT).await;
    Ok(())
}

fn draw_index(runtime: &dyn Runtime, length: usize) -> usize {
    runtime.generate_random() as usize % length
}

/// Changes a byte, replaces a variable-length integer, truncates `payload`, or continues it with a part of `other`.
fn mutate_bytes(runtime: &dyn Runtime, payload: &mut Vec<u8>, other: &[u8]) {
    let index = draw_index(runtime, payload.len().min(MUTATED_PREFIX_BYTES) + 1);
    let integer_end = payload[index..].iter().position(|byte| byte & 0x80 == 0).map_or(index, |end| index + end + 1);
    let (end, replacement) = match draw_index(runtime, 10) {
        0 => (payload.len(), Vec::new()),
        1 => (payload.len(), other[draw_index(runtime, other.len() + 1)..].to_vec()),
        2..6 => ((index + 1).min(payload.len()), vec![runtime.generate_random() as u8 >> draw_index(runtime, 8)]),
        _ => (integer_end, encode(&BOUNDARY_VALUES[draw_index(runtime, BOUNDARY_VALUES.len())]).to_vec()),
    };
    payload.splice(index..end, replacement);
}

fn create_mutation(runtime: &dyn Runtime, samples: &[Sample]) -> Sample {
    let [sample, other] = [(); 2].map(|()| &samples[draw_index(runtime, samples.len())]);
    let mut payload = sample.payload.to_vec();
    // A repeated request id would only fetch the recorded reply.
    if let Ok(mut envelope) = decode::<Envelope<Request>>(&sample.payload)
        && let Some(request_id) = &mut envelope.body.request_id
    {
        request_id.client = runtime.generate_random() >> 40;
        payload = encode(&envelope).to_vec();
    }
    // Most mutations do not decode. Preferring those that do reaches the code behind the decoder.
    let (mut mutated, mut attempt_count) = (Vec::new(), 0);
    let attempt_limit = if sample.service == Service::Namespace { 1 << draw_index(runtime, 8) } else { 1 };
    while attempt_count < attempt_limit && decode::<Envelope<Request>>(&mutated).is_err() {
        mutated.clone_from(&payload);
        for _ in 0..=draw_index(runtime, 4) / 3 {
            mutate_bytes(runtime, &mut mutated, &other.payload);
        }
        attempt_count += 1;
    }
    Sample { payload: mutated.into(), ..*sample }
}

/// Every service, by decoding the discriminants.
fn list_services() -> impl Iterator<Item = Service> {
    (0..u8::MAX).map_while(|discriminant| decode(&[discriminant]).ok())
}

#[test]
fn mutated_requests_leave_the_cluster_running_and_consistent() {
    for seed in select_seeds(0..3) {
        run_test(seed, async |cluster| {
            let plain = cluster.create_client_router(AUSTIN, true);
            let recorder = Rc::new(RecordingNetwork { inner: plain.network.clone(), samples: RefCell::default() });
            let router = ShardRouter::new(plain.runtime.clone(), recorder.clone(), plain.layout.clone());
            run_workload(&Client::new(router, AUSTIN, Credentials::ROOT)).await.unwrap();
            let mut samples = recorder.samples.take();
            let destination = NodeId { site: AUSTIN, index: 0 }.into();
            samples.extend(list_services().map(|service| Sample { destination, service, payload: encode(&1u64) }));

            let mut served_count = 0;
            for _ in 0..BATCH_COUNT {
                let batch = (0..BATCH_LENGTH).map(|_| create_mutation(&*plain.runtime, &samples));
                let calls = batch.map(|each| plain.network.call(each.destination, each.service, each.payload, TIMEOUT));
                served_count += join_all(calls).await.iter().flatten().count();
            }
            assert!(served_count > BATCH_COUNT * BATCH_LENGTH / 3, "only {served_count} requests passed the decoders");
            create_client(cluster).write_file(b"after", b"content").await.unwrap();
            // Mutated manifests refer to chunks that do not exist, so only the metadata can converge.
            plain.runtime.sleep(TIMEOUT).await;
            let report = pandofs_fsck::check_cluster(&cluster.administrator).await;
            assert!(report.is_clean() && report.are_digests_equal(), "seed {seed}: {report:?}");
        });
    }
}

#[test]
fn a_client_reaches_only_the_client_services() {
    let client_services = [
        Service::Progress,
        Service::Namespace,
        Service::Chunk,
        Service::SiteMap,
        Service::Leadership,
        Service::Revocation,
        Service::Forward,
        Service::ChunkForward,
    ];
    for is_root_trusted in [false, true] {
        for service in list_services() {
            let is_allowed = service.is_allowed_for(Role::Client { is_root_trusted });
            assert_eq!(is_allowed, client_services.contains(&service), "{service:?}");
        }
    }
}

#[test]
fn a_forwarded_call_gives_a_client_no_further_rights() {
    run_test(1, async |cluster| {
        let (router, node) = (cluster.create_client_router(AUSTIN, false), NodeId { site: AUSTIN, index: 0 });
        let forward_call = |site, service, claimed_role: Option<Role>| {
            let payload = encode(&Envelope::new(ShardId::TOPOLOGY, 0, ()));
            let call = (NodeId { site, index: 1 }, 0_u8, service, TIMEOUT, claimed_role, payload);
            router.network.call(node.into(), Service::Forward, encode(&call), TIMEOUT)
        };
        assert!(forward_call(AUSTIN, Service::Leadership, None).await.is_ok());
        assert_eq!(forward_call(SiteId(1), Service::Leadership, None).await, Err(CallError::Rejected));
        for role in [Role::Client { is_root_trusted: true }, Role::Node(node), Role::Administrator] {
            assert_eq!(forward_call(AUSTIN, Service::Leadership, Some(role)).await, Err(CallError::Rejected));
        }
        for service in
            list_services().filter(|service| !service.is_allowed_for(Role::Client { is_root_trusted: false }))
        {
            assert_eq!(forward_call(AUSTIN, service, None).await, Err(CallError::Rejected), "{service:?}");
        }
    });
}

#[test]
fn a_client_cannot_advance_the_clocks_but_can_carry_a_skewed_one() {
    const DAY: Duration = Duration::from_secs(86_400);
    run_test(1, async |cluster| {
        let (correct_client, skewed_client) = (create_client(cluster), create_client(cluster));
        let next_hour = correct_client.get_runtime().get_wall_time() + DAY.as_nanos() as u64 / 24;
        skewed_client.get_router().clock.observe_timestamp(next_hour);
        // A correct client is in the same state after all nodes have forgotten a clock jump, and has to recover.
        skewed_client.create_directory(Inode::ROOT, b"recovered", 0o755).await.unwrap();
        assert!(skewed_client.get_router().clock.get_highest_timestamp() < next_hour);
        let process = cluster.simulation.start_client(AUSTIN, true);
        process.set_clock_offset(DAY.as_nanos() as i64);
        let router = ShardRouter::new(process.get_runtime(), process.get_network(), cluster.layout.clone());
        Client::new(router, AUSTIN, Credentials::ROOT).write_file(b"f", b"").await.unwrap();
        correct_client.write_file(b"f", b"").await.unwrap();
        assert!(correct_client.get_router().clock.get_highest_timestamp() < next_hour);

        cluster.get_process(NodeId { site: AUSTIN, index: 1 }).set_clock_offset(DAY.as_nanos() as i64);
        run_workload(&correct_client).await.unwrap();
        assert!(correct_client.get_router().clock.get_highest_timestamp() > next_hour);
    });
}

#[test]
fn a_directory_beyond_the_depth_limit_is_refused() {
    run_test(2, async |cluster| {
        let (client, mut deepest) = (create_client(cluster), Inode::ROOT);
        for _ in 0..MAX_DIRECTORY_DEPTH {
            deepest = client.create_directory(deepest, b"d", 0o755).await.unwrap().inode;
        }
        client.create_directory(Inode::ROOT, b"other", 0o755).await.unwrap();
        let too_deep = Err(NamespaceError::TooDeep.into());
        assert_eq!(client.create_directory(deepest, b"d", 0o755).await.map(drop), too_deep);
        assert_eq!(client.rename_entry(describe_rename(Inode::ROOT, "other", deepest, "d")).await, too_deep);
        client.create_file(deepest, b"f", 0o644, b"").await.unwrap();
    });
}
