//! Restorations, clones, tags and diffs of random trees. Each command is halted after each of its steps, which leaves the state
//! that a crash at that step would.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use pandofs_admin::{AdminClient, ChangeKind, CopyReport, ExistingNames};
use pandofs_client::{Credentials, Inode};
use pandofs_fsck::check_cluster;
use pandofs_protocol::{FilesetId, PolicySetting, Snapshot};

use crate::clones::{restore_path, split_path};
use crate::fixture::{AUSTIN, Fixture, MUNICH, run_test};
use crate::random_trees::{
    Node, Path, State, Tree, TreeGenerator, group_links, list_readable_contents, list_users, read_nodes, select_subtree,
};

/// The calls that a step has sent end within this time.
const STEP_DURATION: Duration = Duration::from_millis(20);

/// A snapshot of a random tree, and later changes of that tree.
struct Scenario<'a> {
    generator: TreeGenerator<'a>,
    fileset: Inode,
    top: Path,
    snapshot: Snapshot,
    old: Tree,
    new: Tree,
    /// Root, or one of the users.
    caller: AdminClient,
}

/// `SEEDS=FIRST..END` selects other seeds.
fn run_scenarios(test: impl AsyncFn(&Fixture, Scenario)) {
    let text = std::env::var("SEEDS").unwrap_or("0..30".into());
    let (first, end) = text.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run_test(seed, async |fixture| {
            let (root, simulation) = (AdminClient::new(&fixture.create_client(AUSTIN)), &fixture.cluster.simulation);
            let uids = if seed % 3 == 0 { vec![2] } else { vec![1, 2, 3] };
            let generator = TreeGenerator { simulation, root: &root, uids };
            let fileset = root.create_fileset(Inode::ROOT, b"p", 0o777).await.unwrap().inode;
            let (top, outside) = (split_path("p/home/top"), split_path("p/outside"));
            for path in ["p/home", "p/home/top", "p/outside"] {
                let inode = root.create_directories(path.as_bytes(), 0o755).await.unwrap();
                generator.change_ownership(inode, pandofs_client::FileKind::Directory).await;
            }
            let tops = [top.clone(), outside];
            generator.change_trees(&tops[..1], 30).await;
            generator.change_trees(&tops, 20).await;
            let (snapshot, old) = (root.create_snapshot("first", None).await.unwrap(), read_nodes(&root).await);
            generator.change_trees(&tops, 30).await;
            if seed % 4 == 0 {
                generator.change_ownership(old[&top[..2]].inode, pandofs_client::FileKind::Directory).await;
            }
            let credentials = generator.choose_item(&[Credentials::ROOT, list_users()[1].clone()]);
            let caller = AdminClient::new(&fixture.create_client(AUSTIN).with_credentials(credentials));
            let new = read_nodes(&root).await;
            test(&fixture, Scenario { generator, fileset, top, snapshot, old, new, caller }).await;
            fixture.cluster.wait_for_replication().await;
            assert_eq!(read_nodes(&AdminClient::new(&fixture.create_client(MUNICH))).await, read_nodes(&root).await);
            assert!(check_cluster(&fixture.cluster.administrator).await.is_clean());
        });
    }
}

impl Scenario<'_> {
    /// Drops `command` after `max_step_count` steps. After each, it calls `check`, and checks that no user can read further content,
    /// and that nothing has changed outside `target`.
    async fn run_in_steps<T>(
        &self,
        command: impl Future<Output = T>,
        max_step_count: usize,
        target: &[Bytes],
        check: impl Fn(&Tree),
    ) -> Option<T> {
        let (mut command, readable) =
            (pin!(command), &list_readable_contents(&self.old) | &list_readable_contents(&self.new));
        let select_outside =
            |tree: &Tree| Tree::from_iter(tree.clone().into_iter().filter(|(path, _)| !path.starts_with(target)));
        for _ in 0..max_step_count {
            let progress = poll_fn(|context| Poll::Ready(command.as_mut().poll(context))).await;
            self.generator.simulation.sleep(STEP_DURATION).await;
            let tree = read_nodes(self.generator.root).await;
            assert_eq!(&list_readable_contents(&tree) - &readable, BTreeSet::new(), "{:#?} {tree:#?}", self.old);
            assert_eq!(select_outside(&tree), select_outside(&self.new));
            check(&tree);
            if let Poll::Ready(output) = progress {
                return Some(output);
            }
        }
        None
    }

    async fn set_quota(&self, limit: u64) {
        let settings = vec![PolicySetting::ByteQuota { uid: None, limit }];
        self.generator.root.set_policy(FilesetId(self.fileset), settings, None).await.unwrap();
    }

    /// Only the paths that `report` names as restricted can have another owner or mode than those of `expected`.
    async fn check_copy(&self, target: &[Bytes], mut expected: Tree, report: &CopyReport) {
        let actual = select_subtree(&read_nodes(self.generator.root).await, target);
        for path in &report.restricted_paths {
            let path = Path::from_iter(path.split(|&byte| byte == b'/').skip(1).map(Bytes::copy_from_slice));
            expected.get_mut(&path).unwrap().state.ownership = actual[&path].state.ownership;
        }
        assert_eq!(list_states(&actual), list_states(&expected));
        assert_eq!(group_links(&actual), group_links(&expected));
    }
}

fn list_states(tree: &Tree) -> BTreeMap<Path, State> {
    tree.iter().map(|(path, node)| (path.clone(), node.state.clone())).collect()
}

fn count_bytes(tree: &Tree) -> u64 {
    let sizes = tree.values().filter(|node| !node.is_directory()).map(|node| (node.inode, node.size));
    BTreeMap::from_iter(sizes).into_values().sum()
}

#[test]
fn a_restoration_loses_and_exposes_nothing_at_any_step() {
    run_scenarios(async |_, scenario| {
        let Scenario { generator, top, snapshot, caller, .. } = &scenario;
        let (Ok(Some(_)), Ok(Some(_))) =
            (caller.find_snapshot_source(snapshot, top).await, caller.find_copy_target(top).await)
        else {
            return;
        };
        let (old, new) = (select_subtree(&scenario.old, top), select_subtree(&scenario.new, top));
        let existing_names = generator.choose_item(&[ExistingNames::Replace, ExistingNames::ReplaceOrDelete]);
        let is_deleting = existing_names == ExistingNames::ReplaceOrDelete;
        let quota = generator.choose_item(&[u64::MAX, 1, count_bytes(&scenario.new)]);
        scenario.set_quota(quota).await;
        let check_paths = |tree: &Tree| {
            let tree = select_subtree(tree, top);
            for path in tree.keys().chain(new.keys()) {
                let describe = |tree: &Tree| {
                    tree.get(path).map(|node| (!node.is_directory()).then(|| node.state.contents.clone()))
                };
                let is_restored = describe(&tree) == describe(&old) && (is_deleting || old.contains_key(path));
                assert!(describe(&tree) == describe(&new) || is_restored, "{path:?}");
            }
        };
        let restore = || restore_path(caller, snapshot, top, existing_names);
        scenario.run_in_steps(restore(), generator.choose_item(&[0, 30, 40, 50]), top, check_paths).await;
        let before = read_nodes(generator.root).await;
        let report = scenario.run_in_steps(restore(), usize::MAX, top, check_paths).await.unwrap();
        let after = read_nodes(generator.root).await;
        assert_eq!(before.keys().filter(|path| !after.contains_key(*path)).count() as u64, report.deleted_count);
        assert!(count_bytes(&after) <= quota.saturating_add(quota / 8).max(count_bytes(&before)));
        if caller.get_credentials().is_root() && is_deleting && (quota == u64::MAX || report.failures.is_empty()) {
            assert_eq!(report.failures, []);
            scenario.check_copy(top, old, &report).await;
            assert_eq!(restore().await.file_count, 0);
        }
    });
}

#[test]
fn a_clone_exposes_nothing_at_any_step() {
    run_scenarios(async |_, scenario| {
        let (is_live, target) = (scenario.generator.choose_item(&[true, false]), split_path("p/copy"));
        let source = if is_live { scenario.top.clone() } else { split_path("p/home/top/.snapshot/first") };
        let quota = scenario.generator.choose_item(&[u64::MAX, u64::MAX, count_bytes(&scenario.new) + 200]);
        scenario.set_quota(quota).await;
        let clone = scenario.caller.clone_tree(Inode::ROOT, &source, &target);
        let check_usage = |tree: &Tree| assert!(count_bytes(tree) <= quota.saturating_add(200 / 8));
        let result = scenario.run_in_steps(clone, usize::MAX, &target, check_usage).await.unwrap();
        if scenario.caller.get_credentials().is_root() && quota == u64::MAX {
            let expected = select_subtree(if is_live { &scenario.new } else { &scenario.old }, &scenario.top);
            scenario.check_copy(&target, expected, &result.unwrap()).await;
        }
    });
}

#[test]
fn a_tag_exposes_nothing_at_any_step_and_appears_whole() {
    run_scenarios(async |_, scenario| {
        let (tag_path, expected) = (split_path(".tags/first"), select_subtree(&scenario.new, &scenario.top));
        let check_paths = |tree: &Tree| {
            let tag = select_subtree(tree, &tag_path);
            assert!(tag.is_empty() || group_links(&tag) == group_links(&expected));
        };
        let creation = scenario.caller.create_tag("first", Inode::ROOT, &scenario.top);
        let result = scenario.run_in_steps(creation, usize::MAX, &tag_path[..1], check_paths).await.unwrap();
        let tags = select_subtree(&read_nodes(scenario.generator.root).await, &tag_path[..1]);
        assert!(if result.is_ok() { tags.contains_key(&tag_path[1..]) } else { tags.len() <= 1 }, "{result:?}");
        if scenario.caller.get_credentials().is_root() {
            assert_eq!(result.unwrap().record.unwrap().source, "/p/home/top");
            let report = CopyReport { restricted_paths: vec!["first".into()], ..CopyReport::default() };
            scenario.check_copy(&tag_path, expected, &report).await;
        }
    });
}

#[test]
fn replaying_a_diff_on_the_earlier_tree_gives_the_later_one() {
    run_scenarios(async |_, Scenario { generator: TreeGenerator { root, .. }, top, snapshot, old, new, .. }| {
        let (old, new) = (select_subtree(&old, &top), select_subtree(&new, &top));
        let tops = (root.find_tree_file(Some(&snapshot), &top).await, root.find_tree_file(None, &top).await);
        let diff = root.diff_trees(tops.0.unwrap(), tops.1.unwrap()).await.unwrap();
        let split_names = |index| {
            let path = diff.format_path(index);
            Path::from_iter(
                path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()).map(Bytes::copy_from_slice),
            )
        };
        let (mut remaining, mut renames) = (old, BTreeMap::new());
        for change in &diff.changes {
            renames.extend(change.old_path.map(|old_path| (split_names(old_path), split_names(change.path))));
            if change.kind == ChangeKind::Deleted {
                remaining.remove(&split_names(change.path)).unwrap();
            }
        }
        let mut replayed = BTreeMap::new();
        for (path, Node { state, .. }) in remaining {
            let find_path = |length| Some([&renames.get(&path[..length])?[..], &path[length..]].concat());
            assert_eq!(
                replayed.insert((0..=path.len()).rev().find_map(find_path).unwrap_or(path.clone()), state),
                None
            );
        }
        for (path, kind) in diff.changes.iter().map(|change| (split_names(change.path), change.kind)) {
            if !matches!(kind, ChangeKind::Deleted | ChangeKind::Renamed) {
                let previous = replayed.insert(path.clone(), new[&path].state.clone());
                assert_eq!(previous.is_none(), kind == ChangeKind::Created, "{path:?}");
                assert!(kind != ChangeKind::Attributes || previous.unwrap().contents.0 == new[&path].state.contents.0);
            }
        }
        assert_eq!(replayed, list_states(&new));
    });
}
