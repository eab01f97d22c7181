//! File locks between the clients of one site.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use pandofs_client::limits::MAX_LOCKS_PER_HOLDER;
use pandofs_client::open_file::Level;
use pandofs_client::{
    Client, Credentials, DEFAULT_CALL_TIMEOUT, Error, File, FileLock, Inode, LeasePolicy, LockOwner, LockRange,
    NamespaceError, OpenOptions,
};
use pandofs_protocol::LOCK_LEASE;
use pandofs_runtime_sim::{Endpoint, Process};
use pandofs_server::get_node_status;
use pandofs_transport::{NodeId, ShardRouter};

use crate::fixture::{AUSTIN, Fixture, MUNICH, open_path, read_whole_file, run_test};
use crate::mapped_page::MappedFile;

const OWNER: LockOwner = LockOwner::Fcntl(1);
const EXCLUSIVE: FileLock = FileLock { owner: OWNER, range: LockRange::WHOLE_FILE, is_exclusive: true, pid: 7 };
const SHARED: FileLock = FileLock { is_exclusive: false, ..EXCLUSIVE };
const LOCKS_LOST: Result<(), Error> = Err(Error::Namespace(NamespaceError::LocksLost));

fn create_range_lock(start: u64, end: u64) -> FileLock {
    FileLock { range: LockRange { start, end }, ..EXCLUSIVE }
}

impl Fixture {
    /// Opens `f`, which holds `0`, through a new client each.
    async fn open_from_clients<const N: usize>(&self) -> [File; N] {
        self.create_client(AUSTIN).write_file(b"f", b"0").await.unwrap();
        let open = async |_| open_path(&self.create_client(AUSTIN), "f", OpenOptions::READ_WRITE).await;
        join_all((0..N).map(open)).await.try_into().ok().unwrap()
    }

    pub fn create_pausable_client(&self) -> (Process, Client) {
        let process = self.cluster.simulation.start_client(AUSTIN, true);
        let router = ShardRouter::new(process.get_runtime(), process.get_network(), self.cluster.layout.clone());
        (process, Client::new(router, AUSTIN, Credentials::ROOT))
    }

    /// Opens `f` as a mount does, which lets `client` take delegations.
    async fn open_claimed_file(&self, client: &Client) -> File {
        client.enable_cache(LeasePolicy::WhenBusy, Box::new(|_| None));
        open_path(client, "f", OpenOptions { claims_mapping: true, ..OpenOptions::READ_WRITE }).await
    }

    async fn count_mutations(&self) -> u64 {
        let count_at_node = async |node| {
            let status = get_node_status(&self.cluster.administrator, node, LOCK_LEASE).await.unwrap();
            status.latencies.mutations.bucket_counts.iter().sum::<u64>()
        };
        join_all(self.cluster.layout.list_nodes(AUSTIN).map(count_at_node)).await.into_iter().sum()
    }

    /// Starts `call` while all nodes are down. Its request reaches a node only after the next poll of `call`.
    async fn start_delayed_call(&self, call: impl Future<Output = Result<(), Error>>) {
        let nodes = (0..3).map(|index| NodeId { site: AUSTIN, index });
        nodes.clone().for_each(|node| self.cluster.kill_node_with_power_loss(node));
        self.cluster.administrator.runtime.run_with_timeout(Duration::from_millis(100), call).await.unwrap_err();
        nodes.for_each(|node| self.cluster.restart_node(node));
    }

    pub async fn sleep(&self, duration: Duration) {
        self.cluster.administrator.runtime.sleep(duration).await;
    }
}

#[test]
fn locks_conflict_by_range_mode_and_family() {
    run_test(1, async |fixture| {
        let [first, second] = fixture.open_from_clients().await;
        first.try_lock(create_range_lock(0, 99)).await.unwrap();
        first.unlock_range(OWNER, LockRange { start: 10, end: 19 }).await.unwrap();
        second.try_lock(create_range_lock(10, 19)).await.unwrap();
        assert_eq!(second.try_lock(create_range_lock(10, 20)).await, Err(Error::Locked));
        let conflict = second.find_conflicting_lock(create_range_lock(50, 50)).await;
        assert_eq!(conflict, Ok(Some(FileLock { pid: 0, ..create_range_lock(20, 99) })));
        let local_contender = FileLock { owner: LockOwner::Fcntl(2), ..create_range_lock(5, 5) };
        assert_eq!(first.try_lock(local_contender).await, Err(Error::Locked));
        assert_eq!(first.find_conflicting_lock(local_contender).await, Ok(Some(create_range_lock(0, 9))));
        second.try_lock(FileLock { owner: LockOwner::Flock(1), ..EXCLUSIVE }).await.unwrap();

        second.release_owner(OWNER).await.unwrap();
        first.try_lock(SHARED).await.unwrap();
        second.try_lock(SHARED).await.unwrap();
        assert_eq!(first.try_lock(EXCLUSIVE).await, Err(Error::Locked));
        second.close().await.unwrap();
        first.try_lock(EXCLUSIVE).await.unwrap();

        fixture.cluster.wait_for_replication().await;
        let remote = open_path(&fixture.create_client(MUNICH), "f", OpenOptions::READ_WRITE).await;
        remote.try_lock(EXCLUSIVE).await.unwrap();
        let report = pandofs_fsck::check_cluster(&fixture.cluster.administrator).await;
        assert!(report.is_clean() && report.are_digests_equal());
    });
}

#[test]
fn a_counter_under_a_lock_loses_no_increment_while_nodes_restart() {
    const INCREMENT_COUNT: usize = 25;
    for seed in 0..4 {
        run_test(seed, async |fixture| {
            let files: [File; 3] = fixture.open_from_clients().await;
            let increment = async |file: &File| {
                for _ in 0..INCREMENT_COUNT {
                    file.wait_for_lock(EXCLUSIVE).await.unwrap();
                    let count: usize = str::from_utf8(&read_whole_file(file).await).unwrap().parse().unwrap();
                    fixture.sleep(Duration::from_millis(200)).await;
                    file.write_at(0, (count + 1).to_string().as_bytes()).await.unwrap();
                    file.release_owner(OWNER).await.unwrap();
                }
            };
            let restart_nodes = async {
                for node in (0..6).map(|index| NodeId { site: AUSTIN, index: index % 3 }) {
                    fixture.cluster.kill_node_with_power_loss(node);
                    fixture.sleep(Duration::from_secs(2)).await;
                    fixture.cluster.restart_node(node);
                    fixture.sleep(Duration::from_secs(2)).await;
                }
            };
            join(join_all(files.iter().map(increment)), restart_nodes).await;
            let content = fixture.create_client(AUSTIN).read_file(b"f").await.unwrap();
            assert_eq!(content, (files.len() * INCREMENT_COUNT).to_string());
        });
    }
}

#[test]
fn a_lock_outlasts_its_lease_and_an_outage_of_all_nodes() {
    run_test(2, async |fixture| {
        let [holder, contender] = fixture.open_from_clients().await;
        holder.try_lock(EXCLUSIVE).await.unwrap();
        fixture.sleep(LOCK_LEASE * 3).await;
        assert_eq!(contender.try_lock(SHARED).await, Err(Error::Locked));

        holder.write_at(0, b"1").await.unwrap();
        let nodes = (0..3).map(|index| NodeId { site: AUSTIN, index });
        nodes.clone().for_each(|node| fixture.cluster.kill_node_with_power_loss(node));
        fixture.sleep(LOCK_LEASE * 3).await;
        nodes.for_each(|node| fixture.cluster.restart_node(node));
        for _ in 0..30 {
            assert_eq!(contender.try_lock(SHARED).await, Err(Error::Locked));
            fixture.sleep(Duration::from_secs(1)).await;
        }
        holder.close().await.unwrap();
        contender.try_lock(SHARED).await.unwrap();
        assert_eq!(read_whole_file(&contender).await, "1");
    });
}

#[test]
fn an_evicted_client_cannot_commit() {
    run_test(3, async |fixture| {
        let [contender] = fixture.open_from_clients().await;
        let (process, client) = fixture.create_pausable_client();
        let holder = open_path(&client, "f", OpenOptions::READ_WRITE).await;
        holder.try_lock(EXCLUSIVE).await.unwrap();
        holder.write_at(0, b"stale").await.unwrap();

        process.pause();
        contender.wait_for_lock(EXCLUSIVE).await.unwrap();
        contender.write_at(0, b"1").await.unwrap();
        contender.close().await.unwrap();
        process.resume();

        assert_eq!(holder.sync().await, LOCKS_LOST);
        assert_eq!(holder.write_at(0, b"stale").await, LOCKS_LOST);
        assert_eq!(holder.try_lock(EXCLUSIVE).await, LOCKS_LOST);
        let reopened = open_path(&client, "f", OpenOptions::READ_WRITE).await;
        reopened.try_lock(EXCLUSIVE).await.unwrap();
        assert_eq!(reopened.append(b"2").await, LOCKS_LOST);
        assert_eq!(holder.close().await, LOCKS_LOST);
        reopened.append(b"2").await.unwrap();
        reopened.close().await.unwrap();
        assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), "12");
    });
}

#[test]
fn a_release_that_overtakes_a_truncation_fences_no_handle() {
    for has_next_holder in [false, true] {
        run_test(3, async |fixture| {
            let [contender] = fixture.open_from_clients().await;
            let client = fixture.create_client(AUSTIN);
            let holder = open_path(&client, "f", OpenOptions::READ_WRITE).await;
            let writer = open_path(&client, "f", OpenOptions::WRITE).await;
            holder.try_lock(EXCLUSIVE).await.unwrap();
            let mut truncation = pin!(writer.set_size(0));
            fixture.start_delayed_call(truncation.as_mut()).await;
            holder.release_owner(OWNER).await.unwrap();
            if has_next_holder {
                holder.try_lock(EXCLUSIVE).await.unwrap();
            }

            assert_eq!(truncation.await, Ok(()));
            holder.sync().await.unwrap();
            fixture.sleep(LOCK_LEASE * 2).await;
            assert_eq!(contender.try_lock(EXCLUSIVE).await.err(), has_next_holder.then_some(Error::Locked));
            assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), "");
        });
    }
}

#[test]
fn a_commit_that_names_a_released_holder_keeps_the_next_lock() {
    // The commit races the release, and takes effect if it wins.
    let refusal_count = Cell::new(0);
    for seed in 0..16 {
        run_test(seed, async |fixture| {
            let [contender] = fixture.open_from_clients().await;
            let client = fixture.create_client(AUSTIN);
            let holder = open_path(&client, "f", OpenOptions::READ).await;
            let writer = open_path(&client, "f", OpenOptions::WRITE).await;
            holder.try_lock(SHARED).await.unwrap();
            writer.write_at(0, b"1").await.unwrap();
            // A release does not wait for the commit of the edits that a failed `close` has discarded.
            fixture.cluster.simulation.block_link(Endpoint::Clients(AUSTIN), Endpoint::Any);
            client.set_call_timeout(Duration::from_secs(1));
            assert!(matches!(writer.close().await, Err(Error::OutcomeUnknown { .. })));
            client.set_call_timeout(DEFAULT_CALL_TIMEOUT);
            fixture.cluster.simulation.heal_network();
            holder.release_owner(OWNER).await.unwrap();
            holder.try_lock(SHARED).await.unwrap();

            let locked_content = fixture.create_client(AUSTIN).read_file(b"f").await.unwrap();
            fixture.sleep(LOCK_LEASE * 2).await;
            assert_eq!(contender.try_lock(EXCLUSIVE).await, Err(Error::Locked));
            assert_eq!(holder.sync().await, Ok(()));
            assert_eq!(read_whole_file(&holder).await, locked_content);
            assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), locked_content);
            refusal_count.update(|count| count + usize::from(locked_content == "0"));
        });
    }
    assert!(refusal_count.get() > 0, "no release has overtaken its commit");
}

#[test]
fn a_release_on_a_fenced_file_keeps_the_locks_of_other_owners() {
    run_test(3, async |fixture| {
        let [contender] = fixture.open_from_clients().await;
        let client = fixture.create_client(AUSTIN);
        let reader = open_path(&client, "f", OpenOptions::READ).await;
        let writer = open_path(&client, "f", OpenOptions::READ_WRITE).await;
        reader.try_lock(SHARED).await.unwrap();
        writer.try_lock(FileLock { owner: LockOwner::Fcntl(2), ..SHARED }).await.unwrap();
        writer.write_at(0, b"1").await.unwrap();
        assert_eq!(writer.revoke_locks().await, LOCKS_LOST);

        fixture.sleep(LOCK_LEASE * 2).await;
        assert_eq!(contender.try_lock(EXCLUSIVE).await, Err(Error::Locked));
        assert_eq!(reader.release_owner(OWNER).await, LOCKS_LOST);
        contender.try_lock(EXCLUSIVE).await.unwrap();
        assert_eq!(read_whole_file(&contender).await, "0");
    });
}

#[test]
fn an_evicted_client_cannot_truncate() {
    for awaits_mark in [false, true] {
        run_test(3, async |fixture| {
            let [contender] = fixture.open_from_clients().await;
            let (process, client) = fixture.create_pausable_client();
            let holder = open_path(&client, "f", OpenOptions::READ_WRITE).await;
            holder.try_lock(EXCLUSIVE).await.unwrap();
            let (other_process, other_client) = fixture.create_pausable_client();
            let options = OpenOptions { truncate: awaits_mark, ..OpenOptions::WRITE };
            let _other_writer = open_path(&other_client, "f", options).await;
            other_process.pause();
            let mut truncation = pin!(holder.set_size(0));
            if awaits_mark {
                let runtime = &fixture.cluster.administrator.runtime;
                runtime.run_with_timeout(Duration::from_millis(100), truncation.as_mut()).await.unwrap_err();
            }

            process.pause();
            contender.wait_for_lock(EXCLUSIVE).await.unwrap();
            contender.write_at(0, b"1").await.and(contender.sync().await).unwrap();
            process.resume();

            let result = truncation.await;
            contender.append(b"2").await.and(contender.sync().await).unwrap();
            assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), "12");
            assert_eq!(result, LOCKS_LOST);
            assert_eq!(holder.write_at(0, b"stale").await, LOCKS_LOST);
        });
    }
}

#[test]
fn an_evicted_client_cannot_revive_a_file() {
    // The pause starts at each step of the commit. At one of them, the node has answered `Deleted` before the eviction, and
    // the client reads that reply after a renewal has failed.
    let results = Vec::from_iter((0..12).map(|exponent| {
        let is_revived = Cell::new(false);
        run_test(3, async |fixture| {
            let [contender] = fixture.open_from_clients().await;
            let (process, client) = fixture.create_pausable_client();
            let holder = open_path(&client, "f", OpenOptions::READ_WRITE).await;
            holder.try_lock(EXCLUSIVE).await.unwrap();
            fixture.cluster.wait_for_replication().await;
            fixture.create_client(MUNICH).remove_file(Inode::ROOT, b"f").await.unwrap();
            fixture.cluster.wait_for_replication().await;
            holder.write_at(0, b"stale").await.unwrap();
            let mut commit = pin!(holder.sync());
            assert!(commit.as_mut().now_or_never().is_none());
            if exponent > 0 {
                fixture.sleep(Duration::from_micros(25 << exponent)).await;
            }

            process.pause();
            contender.wait_for_lock(EXCLUSIVE).await.unwrap();
            let files_at_eviction = fixture.read_converged_files("").await;
            process.resume();
            fixture.sleep(Duration::from_secs(1)).await;

            let result = commit.await;
            assert_eq!(fixture.read_converged_files("").await, files_at_eviction, "exponent={exponent}");
            is_revived.set(!files_at_eviction.is_empty());
            assert!(is_revived.get() || result == LOCKS_LOST, "exponent={exponent}: {result:?}");
        });
        is_revived.get()
    }));
    assert!(results.starts_with(&[false, false]) && results.ends_with(&[true]), "is_revived={results:?}");
}

#[test]
fn an_expired_lock_that_nobody_needed_is_kept() {
    run_test(4, async |fixture| {
        let [other] = fixture.open_from_clients().await;
        let (process, client) = fixture.create_pausable_client();
        let holder = open_path(&client, "f", OpenOptions::READ_WRITE).await;
        holder.try_lock(create_range_lock(0, 0)).await.unwrap();
        holder.write_at(0, b"1").await.unwrap();
        process.pause();
        fixture.sleep(LOCK_LEASE * 3).await;
        other.try_lock(create_range_lock(1, 1)).await.unwrap();
        process.resume();
        holder.close().await.unwrap();
    });
}

#[test]
fn an_abandoned_request_leaves_no_lock() {
    run_test(5, async |fixture| {
        let [first, second] = fixture.open_from_clients().await;
        for delay_micros in (0..4000).step_by(200) {
            let is_granted = {
                let mut request = pin!(first.try_lock(EXCLUSIVE));
                assert!(request.as_mut().now_or_never().is_none());
                fixture.sleep(Duration::from_micros(delay_micros)).await;
                request.now_or_never().is_some()
            };
            if is_granted {
                first.release_owner(OWNER).await.unwrap();
            }
            fixture.sleep(Duration::from_secs(1)).await;
            assert_eq!(second.find_conflicting_lock(EXCLUSIVE).await, Ok(None));
        }
    });
}

#[test]
fn too_many_ranges_are_refused() {
    run_test(6, async |fixture| {
        let [file] = fixture.open_from_clients().await;
        let lock_byte = async |index: usize| file.try_lock(create_range_lock(2 * index as u64, 2 * index as u64)).await;
        for index in 0..MAX_LOCKS_PER_HOLDER {
            lock_byte(index).await.unwrap();
        }
        assert_eq!(lock_byte(MAX_LOCKS_PER_HOLDER).await, Err(NamespaceError::TooManyLocks.into()));
        file.try_lock(EXCLUSIVE).await.unwrap();
    });
}

async fn cycle_lock(file: &File, count: usize) {
    for _ in 0..count {
        file.try_lock(create_range_lock(5, 5)).await.unwrap();
        file.unlock_range(OWNER, LockRange { start: 5, end: 5 }).await.unwrap();
    }
}

#[test]
fn a_delegation_saves_log_writes_and_changes_no_result() {
    run_test(7, async |fixture| {
        let [other] = fixture.open_from_clients().await;
        let file = fixture.open_claimed_file(&fixture.create_client(AUSTIN)).await;
        file.try_lock(create_range_lock(0, 0)).await.unwrap();
        for round in 0..4 {
            fixture.sleep(Duration::from_secs(3)).await;
            file.start_edit(0..0, Level::Map).await.unwrap();
            let count = fixture.count_mutations().await;
            cycle_lock(&file, 50).await;
            assert_eq!(fixture.count_mutations().await - count, 0);
            match round {
                0 => assert_eq!(other.find_conflicting_lock(create_range_lock(5, 5)).await, Ok(None)),
                1 => cycle_lock(&other, 1).await,
                2 => assert_eq!(other.try_lock(create_range_lock(0, 5)).await, Err(Error::Locked)),
                _ => {
                    other.write_at(0, b"1").await.and(other.sync().await).unwrap();
                    file.try_lock(create_range_lock(5, 5)).await.unwrap();
                    assert_eq!(read_whole_file(&file).await, "1");
                }
            }
        }
        drop(file);
        fixture.sleep(Duration::from_millis(50)).await;
        fixture.open_claimed_file(&fixture.create_client(AUSTIN)).await.try_lock(EXCLUSIVE).await.unwrap();
    });
}

#[test]
fn a_client_that_only_locks_a_file_regains_its_delegation() {
    run_test(7, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        client.enable_cache(LeasePolicy::WhenBusy, Box::new(|_| None));
        client.write_file(b"f", b"0").await.unwrap();
        let other = open_path(&fixture.create_client(AUSTIN), "f", OpenOptions::READ).await;
        let mapping = MappedFile::open(&client, "f", OpenOptions::READ_WRITE).await;
        for _ in 0..2 {
            cycle_lock(&other, 1).await;
            // The first requests follow the other client's lock too closely.
            for _ in 0..4 {
                cycle_lock(&mapping.file, 32).await;
                fixture.sleep(Duration::from_secs(1)).await;
            }
            let count = fixture.count_mutations().await;
            cycle_lock(&mapping.file, 200).await;
            assert_eq!(fixture.count_mutations().await, count);
        }
        mapping.file.try_lock(EXCLUSIVE).await.unwrap();
        assert_eq!(other.try_lock(EXCLUSIVE).await, Err(Error::Locked));
    });
}

#[test]
fn a_paused_client_grants_no_lock_from_a_delegation_that_it_has_lost() {
    run_test(8, async |fixture| {
        let [contender] = fixture.open_from_clients().await;
        let (process, client) = fixture.create_pausable_client();
        let file = fixture.open_claimed_file(&client).await;
        cycle_lock(&file, 5).await;
        process.pause();
        contender.wait_for_lock(EXCLUSIVE).await.unwrap();
        process.resume();
        file.try_lock(EXCLUSIVE).await.unwrap_err();
    });
}

#[test]
fn delegations_exclude_other_clients_while_nodes_restart() {
    for seed in 0..16 {
        run_test(seed, async |fixture| {
            let [other] = fixture.open_from_clients().await;
            let file = fixture.open_claimed_file(&fixture.create_client(AUSTIN)).await;
            let (count, is_finished, simulation) = (Cell::new(0), Cell::new(false), &fixture.cluster.simulation);
            let increment = async |file: &File, max_pause_millis| {
                while !is_finished.get() {
                    file.wait_for_lock(EXCLUSIVE).await.unwrap();
                    assert_eq!(read_whole_file(file).await, count.get().to_string());
                    count.update(|count| count + 1);
                    file.write_at(0, count.get().to_string().as_bytes()).await.unwrap();
                    file.release_owner(OWNER).await.unwrap();
                    fixture.sleep(Duration::from_millis(simulation.generate_random_below(max_pause_millis))).await;
                }
            };
            let restart_nodes = async {
                for node in (0..6).map(|index| NodeId { site: AUSTIN, index: index % 3 }) {
                    fixture.cluster.kill_node_with_power_loss(node);
                    fixture.sleep(Duration::from_secs(2)).await;
                    fixture.cluster.restart_node(node);
                    fixture.sleep(Duration::from_secs(2)).await;
                }
                is_finished.set(true);
            };
            join(join(increment(&file, 30), increment(&other, 5000)), restart_nodes).await;
        });
    }
}

#[test]
fn a_delegation_that_is_returned_late_is_no_conflict() {
    run_test(8, async |fixture| {
        let [locker, tester] = fixture.open_from_clients().await;
        let (process, client) = fixture.create_pausable_client();
        let file = fixture.open_claimed_file(&client).await;
        cycle_lock(&file, 5).await;
        process.pause();
        let calls =
            join(locker.try_lock(create_range_lock(0, 0)), tester.find_conflicting_lock(create_range_lock(1, 1)));
        let resume_process = async {
            fixture.sleep(Duration::from_secs(8)).await;
            process.resume();
        };
        assert_eq!(join(calls, resume_process).await.0, (Ok(()), Ok(None)));
    });
}

#[test]
fn an_unlock_collects_the_stores_of_its_file_once() {
    run_test(1, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        client.write_file(b"f", b"0").await.unwrap();
        let mapped = MappedFile::open(&client, "f", OpenOptions::READ_WRITE).await;
        let lock = crate::revival::LOCK;
        mapped.file.try_lock(lock).await.and(mapped.store_byte(0, b'1').await).unwrap();
        mapped.page.collection_count.take();
        mapped.file.unlock_range(lock.owner, lock.range).await.unwrap();
        assert_eq!(mapped.page.collection_count.get(), 1);
        assert!(!mapped.file.has_unsaved_edits());
        assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), "1");
    });
}
