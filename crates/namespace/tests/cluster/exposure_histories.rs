//! Random histories in which no merge may let more users read content than could where it was written.
//!
//! The oracle uses only the paths and modes that each site shows. One user owns everything, so an *audience* has two bits:
//! the other members of the group, and all remaining users.

use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;
use std::time::Duration;

use pandofs_fsck::check_cluster;
use pandofs_protocol::{Error, Inode};
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_transport::SiteId;

use crate::session::Session;
use crate::tree::{Node, Tree, read_common_tree, read_tree};
use crate::{isolate_sites, merge_sites, start_cluster};

type Audience = u16;
type Barriers = BTreeMap<Inode, Audience>;

const EVERYBODY: Audience = 0o11;
/// After a merge or a call, a site can add a link for a write that has raced a save, and `read_tree` is not atomic.
const RACED_LINK_DELAY: Duration = Duration::from_millis(500);
const SITE_COUNT: usize = 3;
const SETUP_STEP_COUNT: usize = 12;
const STEP_COUNT: usize = 70;
const DIRECTORY_MODES: [u16; 4] = [0o700, 0o755, 0o750, 0o755];

fn list_ancestors<'a>(tree: &'a Tree, path: &'a str) -> impl Iterator<Item = &'a Node> {
    path.match_indices('/').map(|(index, _)| &tree[&path[..index]])
}

fn compute_path_audience(tree: &Tree, path: &str) -> Audience {
    list_ancestors(tree, path).fold(EVERYBODY, |audience, node| audience & node.attributes.mode)
}

/// The ancestors of `path`, each with those who cannot search it.
fn list_barriers(tree: &Tree, path: &str) -> Barriers {
    list_ancestors(tree, path).map(|node| (node.attributes.inode, EVERYBODY & !node.attributes.mode)).collect()
}

/// Who can read the file, or search the directory, at `path`.
fn compute_audience(tree: &Tree, path: &str) -> Audience {
    let own_bits = tree[path].attributes.mode >> if tree[path].content.is_some() { 2 } else { 0 };
    compute_path_audience(tree, path) & own_bits
}

fn list_contents(tree: &Tree) -> impl Iterator<Item = (&String, &String)> {
    tree.iter().filter_map(|(path, node)| Some((path, node.content.as_ref()?)))
}

/// When and where a call ran.
#[derive(Clone, Copy)]
struct Event {
    site: usize,
    step: usize,
    /// Its site had merged all calls before this step.
    merged_step: usize,
}

impl Event {
    fn has_observed(self, other: Self) -> bool {
        other.step <= if other.site == self.site { self.step } else { self.merged_step }
    }
}

/// The call of `event` has shown `child` in `parent`.
struct Edge {
    event: Event,
    child: Inode,
    parent: Inode,
    parent_mode: Audience,
    /// Those who could search all ancestors of `parent` there.
    path_audience: Audience,
    /// Those of the ancestors of `parent` there.
    barriers: Barriers,
}

/// The edges from the node at `path` to the root.
fn list_edges(tree: &Tree, path: &str, event: Event) -> Vec<Edge> {
    let create_edge = |path: &str| {
        let (parent_path, _) = path.rsplit_once('/')?;
        let (child, parent) = (tree[path].attributes.inode, &tree[parent_path].attributes);
        let path_audience = compute_path_audience(tree, parent_path);
        Some(Edge {
            event,
            child,
            parent: parent.inode,
            parent_mode: parent.mode,
            path_audience,
            barriers: list_barriers(tree, parent_path),
        })
    };
    iter::successors(Some(path), |path| Some(path.rsplit_once('/')?.0)).filter_map(create_edge).collect()
}

struct WrittenContent {
    event: Event,
    file: Inode,
    /// Those who could read it where it was written, or after a call at a site that showed it.
    audience: Audience,
    /// Its paths at the writer's site.
    edges: Vec<Edge>,
}

/// A call after which, at its own site, further users can search `directory` or all its ancestors. It has removed a barrier on
/// purpose, also for what other calls put there.
struct Opening {
    event: Event,
    directory: Inode,
    gained_path_audience: Audience,
    /// The former ancestors that a move of `directory` has left.
    removed_barriers: Barriers,
    /// Without what a later `chmod` has withdrawn again.
    gained_mode: Audience,
}

#[derive(Default)]
struct Oracle {
    contents: BTreeMap<String, WrittenContent>,
    openings: Vec<Opening>,
    /// The edges that moves and links have added.
    added_edges: Vec<Edge>,
    merged_steps: [usize; SITE_COUNT],
    /// The checks of content from which some user had to be excluded.
    private_check_count: usize,
}

impl Oracle {
    fn record_call(&mut self, site: usize, step: usize, before: &Tree, after: &Tree) {
        let event = Event { site, step, merged_step: self.merged_steps[site] };
        for (path, content) in list_contents(after) {
            let new_content =
                WrittenContent { event, file: after[path].attributes.inode, audience: 0, edges: Vec::new() };
            let written = self.contents.entry(content.clone()).or_insert(new_content);
            written.audience |= compute_audience(after, path);
            if written.event.step == step {
                written.edges.extend(list_edges(after, path, event));
            }
        }
        for (path, node) in after {
            let inode = node.attributes.inode;
            let mut old_nodes = before.iter().filter(|(_, old)| old.attributes.inode == inode);
            if old_nodes.clone().all(|(_, old)| old.parent != node.parent) {
                self.added_edges.extend(list_edges(after, path, event));
            }
            if let Some((old_path, old)) = old_nodes.next().filter(|_| node.content.is_none()) {
                let (mut removed_barriers, remaining) = (list_barriers(before, old_path), list_barriers(after, path));
                removed_barriers.retain(|ancestor, _| old.parent != node.parent && !remaining.contains_key(ancestor));
                let removed = removed_barriers.values().fold(0, |audience, excluded| audience | excluded);
                let gained_path_audience = compute_path_audience(after, path) & removed;
                let earlier = self.openings.iter_mut().filter(|each| each.directory == inode);
                for opening in earlier.filter(|each| event.has_observed(each.event)) {
                    opening.gained_mode &= !(old.attributes.mode & !node.attributes.mode);
                }
                let gained_mode = node.attributes.mode & !old.attributes.mode;
                self.openings.push(Opening {
                    event,
                    directory: inode,
                    gained_path_audience,
                    removed_barriers,
                    gained_mode,
                });
            }
        }
        self.openings.retain(|opening| opening.gained_mode != 0 || !opening.removed_barriers.is_empty());
    }

    /// Those whom openings admit to `written`. Calls must have put it where they were excluded, and openings must have removed
    /// each barrier that excluded them.
    fn compute_opened_audience(&self, written: &WrittenContent) -> Audience {
        let racing_edges = self.added_edges.iter().filter(|edge| !written.event.has_observed(edge.event));
        let mut audiences: BTreeMap<Inode, Audience> = BTreeMap::new();
        loop {
            let previous = audiences.clone();
            for edge in written.edges.iter().chain(racing_edges.clone()) {
                let is_applicable =
                    |each: &&Opening| each.directory == edge.parent && !edge.event.has_observed(each.event);
                let mut path_audience = edge.path_audience | previous.get(&edge.parent).copied().unwrap_or(0);
                let mode = edge.parent_mode | self.compute_gained_mode(edge.parent, edge);
                for opening in self.openings.iter().filter(is_applicable) {
                    path_audience |= opening.gained_path_audience & !self.compute_remaining_barriers(edge);
                }
                *audiences.entry(edge.child).or_default() |=
                    path_audience & mode & !(edge.path_audience & edge.parent_mode);
            }
            if audiences == previous {
                return audiences.get(&written.file).copied().unwrap_or(0);
            }
        }
    }

    /// Those whom an ancestor of the parent of `edge` excludes, and no call that `edge` has not observed has admitted. A move counts
    /// only for the barriers that its own site has shown above its directory.
    fn compute_remaining_barriers(&self, edge: &Edge) -> Audience {
        let is_on_path = |directory| directory == edge.parent || edge.barriers.contains_key(&directory);
        let moves =
            self.openings.iter().filter(|each| is_on_path(each.directory) && !edge.event.has_observed(each.event));
        edge.barriers.iter().fold(0, |remaining, (&ancestor, excluded)| {
            let removed = moves
                .clone()
                .filter_map(|each| each.removed_barriers.get(&ancestor))
                .fold(0, |left, right| left | right);
            remaining | excluded & !removed & !self.compute_gained_mode(ancestor, edge)
        })
    }

    /// What the calls that `edge` has not observed have added to the mode of `directory`.
    fn compute_gained_mode(&self, directory: Inode, edge: &Edge) -> Audience {
        let openings =
            self.openings.iter().filter(|each| each.directory == directory && !edge.event.has_observed(each.event));
        openings.fold(0, |mode, opening| mode | opening.gained_mode)
    }

    fn check_tree(&mut self, tree: &Tree) {
        for (path, content) in list_contents(tree) {
            let written = &self.contents[content];
            let allowed = written.audience | self.compute_opened_audience(written);
            self.private_check_count += usize::from(allowed != EVERYBODY);
            let excess = compute_audience(tree, path) & !allowed;
            let modes = Vec::from_iter(tree.iter().map(|(path, node)| format!("{path} {:o}", node.attributes.mode)));
            assert!(excess == 0, "audience {excess:#o} can read {content} at {path} in {modes:#?}");
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Workload {
    AllCalls,
    /// Most calls move a directory, so that many moves are undone and restored.
    DirectoryMoves,
}

/// The first steps create the directories and files on which later ones race.
async fn run_random_call(
    simulation: &Simulation,
    session: &Session,
    tree: &Tree,
    step: usize,
    workload: Workload,
) -> Result<(), Error> {
    let generate_below = |limit: usize| simulation.generate_random_below(limit as u64) as usize;
    let choose_node = |is_file: bool| {
        let nodes = Vec::from_iter(tree.iter().filter(|(_, node)| node.content.is_some() == is_file));
        nodes.get(generate_below(nodes.len().max(1))).copied().ok_or(Error::NotFound)
    };
    let (parent_path, parent) = choose_node(false).map(|(path, node)| (path, node.attributes.inode))?;
    let (content, file_name) = (format!("content-{step}"), ["f", "g", "h"][generate_below(3)]);
    let (directory_name, mode) = (format!("d{step}"), DIRECTORY_MODES[step % DIRECTORY_MODES.len()]);
    let choice = match step {
        0..6 => 0,
        6..9 => 1,
        9..SETUP_STEP_COUNT => 4,
        _ if workload == Workload::DirectoryMoves => [1, 1, 6, 21, 23, 23, 23, 23, 23, 23][generate_below(10)],
        _ => generate_below(28),
    };
    let (path, node) = choose_node((4..20).contains(&choice))?;
    let (inode, source) = (node.attributes.inode, (node.parent, &node.name[..]));
    let (description, result) = match choice {
        0 => (
            format!("mkdir {parent_path}/{directory_name} {mode:o}"),
            session.make_directory_with_mode(parent, &directory_name, mode).await.map(drop),
        ),
        1..4 => (
            format!("create {parent_path}/{file_name}"),
            session.create_file(parent, file_name, &content).await.map(drop),
        ),
        4..6 => {
            (format!("ln {path} {parent_path}/{file_name}"), session.link(inode, parent, file_name).await.map(drop))
        }
        6..12 => (format!("write {path}"), session.write_file(inode, &content).await.map(drop)),
        12..17 => (format!("mv {path} {parent_path}/{file_name}"), session.rename(source, (parent, file_name)).await),
        _ if inode == Inode::ROOT => return Ok(()),
        17..21 => (format!("rm {path}"), session.remove(node.parent, &node.name, node.content.is_none()).await),
        21 => (format!("chmod {mode:o} {path}"), session.set_mode(inode, mode).await.map(drop)),
        22 => {
            (format!("rename {path} to {directory_name}"), session.rename(source, (node.parent, &directory_name)).await)
        }
        _ => (format!("mv {path} {parent_path}/"), session.rename(source, (parent, &node.name)).await),
    };
    println!("{description}: {result:?}");
    result
}

async fn run_history(simulation: &Simulation, split_threshold: u64, workload: Workload) -> usize {
    let cluster = start_cluster(simulation, SITE_COUNT, split_threshold).await;
    let sessions = Vec::from_iter((0..SITE_COUNT as u16).map(|site| Session::open_as(&cluster, site, 1001, true)));
    let mut oracle = Oracle::default();
    for step in 0..STEP_COUNT {
        let site =
            if step < SETUP_STEP_COUNT { 0 } else { simulation.generate_random_below(SITE_COUNT as u64) as usize };
        print!("step {step}, site {site}: ");
        if step == SETUP_STEP_COUNT {
            println!("merge");
            simulation.sleep(Duration::from_secs(1)).await;
            merge_sites(&cluster).await;
            isolate_sites(simulation);
            oracle.merged_steps = [step; SITE_COUNT];
        } else if step > SETUP_STEP_COUNT && simulation.generate_random_below(8) == 0 {
            println!("pull");
            oracle.merged_steps[site] = step;
            let origins = Vec::from_iter(cluster.layout.list_sites().filter(|origin| origin.0 != site as u16));
            cluster.pull_operations(SiteId(site as u16), &origins).await;
            simulation.sleep(RACED_LINK_DELAY).await;
            oracle.check_tree(&read_tree(&Session::open(&cluster, site as u16)).await);
        } else {
            let before = read_tree(&sessions[site]).await;
            assert_ne!(
                run_random_call(simulation, &sessions[site], &before, step, workload).await,
                Err(Error::Inconsistent)
            );
            simulation.sleep(RACED_LINK_DELAY).await;
            oracle.record_call(site, step, &before, &read_tree(&sessions[site]).await);
        }
    }
    merge_sites(&cluster).await;
    oracle.check_tree(&read_common_tree(&cluster).await);
    assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
    oracle.private_check_count
}

fn check_histories(workload: Workload, seeds: Range<u64>) {
    let run_seed = |seed: u64| {
        println!("seed {seed}");
        Simulation::run(seed, async |simulation| run_history(simulation, [4000, 1][seed as usize % 2], workload).await)
    };
    assert!(select_seeds(seeds).map(run_seed).sum::<usize>() > 0, "no history had private content");
}

#[test]
fn no_merge_widens_the_audience_of_content() {
    check_histories(Workload::AllCalls, 0..12);
}

#[test]
fn no_undone_or_restored_move_widens_the_audience_of_content() {
    check_histories(Workload::DirectoryMoves, 0..8);
}
