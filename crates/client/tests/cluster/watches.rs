//! What a change of leader does to the clients that have a file open.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, OpenOptions};
use pandofs_transport::NodeId;

use crate::fixture::{AUSTIN, Fixture, run_test};
use crate::mapped_page::MappedFile;

const SECOND: Duration = Duration::from_secs(1);

async fn restart_each_node(fixture: &Fixture, is_finished: &Cell<bool>) {
    for node in (0..3).map(|index| NodeId { site: AUSTIN, index }) {
        fixture.sleep(SECOND).await;
        fixture.cluster.kill_node(node);
        fixture.sleep(SECOND).await;
        fixture.cluster.restart_node(node);
        fixture.cluster.wait_for_voters().await;
    }
    is_finished.set(true);
}

#[test]
fn commits_that_a_new_leader_answers_do_not_wait_for_each_other() {
    for seed in 0..4 {
        run_test(seed, async |fixture| {
            let is_finished = Cell::new(false);
            fixture.create_client(AUSTIN).write_file(b"f", &[0]).await.unwrap();
            let write_repeatedly = async |client: Client| {
                let mapping = MappedFile::open(&client, "f", OpenOptions::WRITE).await;
                while !is_finished.get() {
                    let start = fixture.cluster.simulation.get_time();
                    mapping.file.write_at(0, b"1").await.unwrap();
                    fixture.sleep(SECOND / 100).await;
                    let duration = fixture.cluster.simulation.get_time() - start;
                    assert!(duration < 3 * SECOND, "seed {seed}: a write took {duration:?}");
                }
            };
            // Its slow refreshes keep the replies to several commits waiting.
            let reader = MappedFile::open(&fixture.create_client(AUSTIN), "f", OpenOptions::READ).await;
            reader.page.size_update_delay.replace(Some((fixture.cluster.simulation.get_runtime(), SECOND / 10)));
            let writers = join_all((0..3).map(|_| write_repeatedly(fixture.create_client(AUSTIN))));
            join(writers, restart_each_node(&fixture, &is_finished)).await;
        });
    }
}
