//! Directories that are moved again and again.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_crdt::DirectoryRecord;
use pandofs_engine::KeyRange;
use pandofs_namespace::rows::RowKey;
use pandofs_protocol::{Call, Error, Inode, Reply};
use pandofs_runtime::codec::decode;
use pandofs_sim::Simulation;
use pandofs_store::SiteSnapshot;
use pandofs_transport::ShardId;

use crate::session::{Session, to_text};
use crate::tree::read_common_tree;
use crate::{merge_sites, start_cluster};

async fn move_directory(session: &Session, directory: Inode, target_parent: Inode) -> Result<(), Error> {
    let Reply::Path(path) = session.call(Call::GetPath { directory }).await? else { panic!("expected a path") };
    let (parent, name) =
        (path.iter().nth_back(1).map_or(Inode::ROOT, |each| each.inode), to_text(&path.last().unwrap().name));
    session.rename((parent, &name), (target_parent, &name)).await
}

#[test]
fn opposed_moves_converge_and_stable_placements_are_pruned() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 3, 4000).await;
        let sessions = [0, 1, 2].map(|site_index| Session::open(&cluster, site_index));
        let mut inodes = vec![Inode::ROOT];
        for name in ["a", "b", "c", "d"] {
            inodes.push(sessions[0].make_directory(Inode::ROOT, name).await.unwrap());
        }
        merge_sites(&cluster).await;
        let choose = |inodes: &[Inode]| inodes[simulation.generate_random_below(inodes.len() as u64) as usize];
        let run_moves = async |session| {
            for _ in 0..400 {
                let result = move_directory(session, choose(&inodes[1..]), choose(&inodes)).await;
                assert!(matches!(result, Ok(()) | Err(Error::MoveIntoDescendant | Error::NotFound)), "{result:?}");
                simulation.sleep(Duration::from_millis(50)).await;
            }
        };
        join_all(sessions.iter().map(run_moves)).await;
        merge_sites(&cluster).await;
        assert_eq!(read_common_tree(&cluster).await.len(), inodes.len());

        for site in cluster.layout.list_sites() {
            let snapshot = SiteSnapshot::create(&cluster.administrator, site).await.unwrap();
            for &inode in &inodes[1..] {
                let range = KeyRange::with_prefix(RowKey::Directory(inode).encode());
                let rows = snapshot.scan_page(ShardId::TOPOLOGY, range).await.unwrap();
                let placement_count = decode::<DirectoryRecord>(&rows[0].1).unwrap().placements.len();
                assert!(placement_count < 40, "{site:?} keeps {placement_count} placements of inode {inode}");
            }
        }
    });
}
