//! The races of `tests/scenarios.txt`.

use std::time::Duration;

use pandofs_crdt::testing::{Command, SITE_NAMES, Scenario, load_all_scenarios, mask_suffix_ids};
use pandofs_fsck::check_cluster;
use pandofs_protocol::Inode;
use pandofs_runtime_sim::Simulation;
use pandofs_transport::SiteId;

use crate::session::Session;
use crate::session::to_bytes;
use crate::tree::{Node, Tree, read_common_tree, read_tree};
use crate::{isolate_sites, merge_sites, start_cluster};
use pandofs_protocol::{Call, FilesetCall};

fn find_node<'a>(tree: &'a Tree, path: &str) -> Option<&'a Node> {
    tree.iter().find(|(other, _)| mask_suffix_ids(other) == path).map(|(_, node)| node)
}

/// The parent and the unmasked name.
fn locate_path<'a>(tree: &'a Tree, path: &'a str) -> (Inode, &'a str) {
    let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
    (find_node(tree, parent).unwrap().attributes.inode, find_node(tree, path).map_or(name, |node| &node.name))
}

pub async fn run_command(session: &Session, command: &Command) {
    let tree = read_tree(session).await;
    let get_node = |path| find_node(&tree, path).unwrap();
    let result = match command {
        Command::MakeFileset { path } => {
            let (parent, name) = locate_path(&tree, path);
            session
                .call(Call::Fileset(FilesetCall::Create { parent, name: to_bytes(name), mode: 0o755 }))
                .await
                .map(drop)
        }
        Command::Pull { .. } => unreachable!("a pull is no call"),
        Command::MakeDirectory { path, mode } => {
            let (parent, name) = locate_path(&tree, path);
            session.make_directory_with_mode(parent, name, *mode).await.map(drop)
        }
        Command::Create { path, content } => {
            let (parent, name) = locate_path(&tree, path);
            session.create_file(parent, name, content).await.map(drop)
        }
        Command::Write { path, content } => {
            session.write_file(get_node(path).attributes.inode, content).await.map(drop)
        }
        Command::Remove { path } => {
            let node = get_node(path);
            session.remove(node.parent, &node.name, node.content.is_none()).await
        }
        Command::Rename { source, target } => {
            session.rename(locate_path(&tree, source), locate_path(&tree, target)).await
        }
        Command::Link { source, target } => {
            let (parent, name) = locate_path(&tree, target);
            session.link(get_node(source).attributes.inode, parent, name).await.map(drop)
        }
    };
    assert_eq!(result, Ok(()), "{command:?}");
}

async fn run_scenario(simulation: &Simulation, scenario: &Scenario, split_threshold: u64) {
    let cluster = start_cluster(simulation, SITE_NAMES.len(), split_threshold).await;
    // A site sends nothing until it has heard from all others once.
    simulation.sleep(Duration::from_secs(1)).await;
    for phase in &scenario.phases {
        isolate_sites(simulation);
        for step in phase {
            let site_index = step.site_index as u16;
            match &step.command {
                Command::Pull { site_indexes } => {
                    let origins = Vec::from_iter(site_indexes.iter().map(|&index| SiteId(index as u16)));
                    cluster.pull_operations(SiteId(site_index), &origins).await;
                }
                command => run_command(&Session::open(&cluster, site_index), command).await,
            }
        }
        merge_sites(&cluster).await;
    }
    assert_eq!(
        Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()),
        [""; 0],
        "{}",
        scenario.title
    );
    let format_node = |(path, node): (&String, &Node)| match &node.content {
        Some(content) => format!("{}={content}", mask_suffix_ids(path)),
        None => format!("{}/", mask_suffix_ids(path)),
    };
    let mut actual = Vec::from_iter(read_common_tree(&cluster).await.iter().skip(1).map(format_node));
    actual.sort();
    assert_eq!(actual, scenario.expected, "{}", scenario.title);
}

fn run_scenarios(split_threshold: u64) {
    for (seed, scenario) in (0..).zip(load_all_scenarios()) {
        Simulation::run(seed, async |simulation| run_scenario(simulation, &scenario, split_threshold).await);
    }
}

#[test]
fn scenarios_give_their_expected_trees() {
    run_scenarios(4000);
}

#[test]
fn scenarios_give_their_expected_trees_when_every_directory_splits() {
    run_scenarios(0);
}
