//! Races that take a file or directory out of a private directory.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_crdt::testing::parse_command;
use pandofs_fsck::check_cluster;
use pandofs_namespace::NamespaceOptions;
use pandofs_protocol::{AttributeChanges, ConflictKind, Error, Inode, Ownership};
use pandofs_runtime::probe::{ARE_PROBES_ENABLED, set_observer};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, ShardId, SiteId};

use crate::scenarios::run_command;
use crate::session::{Session, to_text};
use crate::tree::{Tree, read_common_tree, read_tree};
use crate::{isolate_sites, merge_sites, start_cluster};

const OWNER_UID: u32 = 1001;

pub async fn run_script(cluster: &SimulatedCluster, site_index: u16, script: &str) {
    let session = Session::open_as(cluster, site_index, OWNER_UID, true);
    for command in script.split_terminator(';') {
        if let ["chmod", path, mode] = Vec::from_iter(command.split_whitespace())[..] {
            let inode = read_tree(&session).await[path].attributes.inode;
            session.set_mode(inode, u16::from_str_radix(mode, 8).unwrap()).await.unwrap();
        } else {
            run_command(&session, &parse_command(command).unwrap()).await;
        }
    }
}

/// Runs `setup`, and then one of `scripts` at each site. The sites stay partitioned.
pub async fn start_race(simulation: &Simulation, setup: &str, scripts: &[&str]) -> Rc<SimulatedCluster> {
    let cluster = start_cluster(simulation, 3, 2).await;
    run_script(&cluster, 0, &format!("mkdir public; mkdir open; mkdir private 700; mkdir team 750; {setup}")).await;
    simulation.sleep(Duration::from_secs(3)).await;
    merge_sites(&cluster).await;
    isolate_sites(simulation);
    for (site_index, script) in (0..).zip(scripts) {
        run_script(&cluster, site_index, script).await;
    }
    cluster
}

pub async fn pull_from_all(cluster: &SimulatedCluster, site_index: u16) -> Tree {
    let origins = Vec::from_iter(cluster.layout.list_sites().filter(|site| site.0 != site_index));
    cluster.pull_operations(SiteId(site_index), &origins).await;
    read_tree(&Session::open(cluster, site_index)).await
}

/// `PATH=MODE` for what has another mode than it was created with.
pub fn format_restricted_paths(tree: &Tree) -> String {
    let modes = tree.iter().filter(|(path, _)| path.contains('/')).map(|(path, node)| (path, node.attributes.mode));
    let restricted = modes.filter(|(path, mode)| ![0o755, 0o644].contains(mode) && !path.ends_with("private"));
    Vec::from_iter(restricted.map(|(path, mode)| format!("{path}={mode:o}"))).join(" ")
}

/// Each site must reach `expected` when it merges first, so without the restrictions of another.
fn check_race(setup: &str, scripts: &[&str], expected: &str) {
    for site_index in 0..3 {
        Simulation::run(site_index.into(), async |simulation| {
            let cluster = start_race(simulation, setup, scripts).await;
            let tree = pull_from_all(&cluster, site_index).await;
            assert_eq!(format_restricted_paths(&tree), expected, "{scripts:?} at site {site_index}");
            merge_sites(&cluster).await;
            assert_eq!(format_restricted_paths(&read_common_tree(&cluster).await), expected, "{scripts:?}");
            assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
        });
    }
}

#[test]
fn lost_move_into_a_private_directory_keeps_its_access() {
    let (setup, rename) = ("mkdir public/d; create public/f old", "mv public/d public/e; mv public/f public/g");
    check_race(setup, &["mv public/d private/d; mv public/f team/f", rename], "public/e=700 public/g=640");
}

#[test]
fn races_between_directories_with_equal_access_restrict_nothing() {
    let setup = "mkdir public/d; create public/f old; mkdir team/a; mkdir team/b; create team/f old; mkdir open/a; mkdir open/b";
    let first = "mv public/d open/d; mv public/f open/f; write open/f new; mv team/f team/a/f; mv open/a open/b/a";
    check_race(
        setup,
        &[first, "mv public/d public/e; mv public/f public/g; mv team/f team/b/f; mv open/b open/a/b"],
        "",
    );
}

#[test]
fn move_out_of_a_private_directory_publishes_what_its_site_has_merged() {
    let setup = "mkdir private/d; create private/f old; write private/f new";
    check_race(setup, &["mkdir open/d", "mv private/d public/d; mv private/f public/f"], "");
}

#[test]
fn change_of_the_mode_of_a_file_publishes_no_write_that_it_has_not_observed() {
    let setup = "create public/f old; chmod public/f 600; create public/g old; chmod public/g 600";
    check_race(setup, &["write public/f secret", "chmod public/f 644; chmod public/g 644"], "public/f=600");
}

/// Site 1 runs `opening`, and must show `expected` as soon as it has merged `writes`.
fn check_opening(setup: &str, writes: &str, opening: &str, expected: &str) {
    Simulation::run(1, async |simulation| {
        let cluster = start_race(simulation, setup, &[writes, opening]).await;
        assert_eq!(format_restricted_paths(&pull_from_all(&cluster, 1).await), expected, "{writes}; {opening}");
        merge_sites(&cluster).await;
        assert_eq!(format_restricted_paths(&read_common_tree(&cluster).await), expected, "{writes}; {opening}");
        assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
    });
}

#[test]
fn opening_of_a_directory_restricts_only_what_has_raced_it() {
    let setup = "mkdir private/d; mkdir private/d/s; create private/d/s/f old; create private/d/s/g old; mkdir team/s; \
                 mkdir open/o; create private/moved old; mkdir private/e; create team/a old";
    let writes = "write private/d/s/f secret; create team/s/n secret; create open/o/n new; mv private/moved private/d/moved; \
                  mv private/e private/d/e; mv team/a team/s/a; create private/n secret";
    let opening = "mv private/d public/d; chmod team 755; mv open/o public/o";
    check_opening(setup, writes, opening, "public/d/e=700 public/d/moved=600 public/d/s/f=600 team/s/n=640");
}

#[test]
fn later_calls_do_not_hide_the_race_with_an_opening() {
    for (opening, expected) in [
        ("chmod private 755; mv private/d public/d", "public/d/s/f=600"),
        ("mv private/d public/d; chmod private 755", "public/d/s/f=600"),
        ("mv private/d public/d; mv public/d/s public/s", "public/s/f=600"),
        ("mv private/d public/d; mv public/d/s/f public/f", "public/f=600"),
        ("mv private/d team/d; rm private; chmod team 755", "team/d/s/f=600"),
        ("chmod private 755; chmod private 700", ""),
    ] {
        let setup = "mkdir private/d; mkdir private/d/s; create private/d/s/f old";
        check_opening(setup, "write private/d/s/f secret", opening, expected);
    }
}

#[test]
fn barrier_that_the_writer_has_not_seen_restricts_nothing() {
    for opening in [
        "chmod open 700; chmod open 755",
        "mv open/d private/d; chmod private 755",
        "mv open/d public/d; chmod open 700; chmod team 755",
    ] {
        check_opening("mkdir open/d", "create open/d/f new", opening, "");
    }
}

#[test]
fn writer_that_has_opened_the_directory_too_publishes_its_own_write() {
    let opening = "mv private/d public/d";
    check_opening("mkdir private/d", &format!("create private/d/f new; {opening}; create public/d/g new"), opening, "");
    let writes = "create team/early new; chmod team 755; create team/late new";
    check_opening("mkdir open/d", writes, "chmod team 755", "");
}

/// Runs `steps` in a partition. Each is a site with either a script, or `pull` and the only site that it merges.
fn run_steps(setup: &str, steps: &[(u16, &str)]) -> Tree {
    Simulation::run(1, async |simulation| {
        let cluster = start_race(simulation, setup, &[]).await;
        for &(site_index, script) in steps {
            match script.strip_prefix("pull ") {
                Some(origin) => cluster.pull_operations(SiteId(site_index), &[SiteId(origin.parse().unwrap())]).await,
                None => run_script(&cluster, site_index, script).await,
            }
        }
        merge_sites(&cluster).await;
        merge_sites(&cluster).await;
        assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
        read_common_tree(&cluster).await
    })
}

fn check_steps(setup: &str, steps: &[(u16, &str)], expected: &str) {
    assert_eq!(format_restricted_paths(&run_steps(setup, steps)), expected, "{steps:?}");
}

#[test]
fn chmod_that_has_observed_an_opening_does_not_publish_the_write_that_has_raced_it() {
    let steps = [(0, "create team/early secret"), (1, "chmod team 755"), (0, "pull 1"), (0, "chmod team 775")];
    check_steps("mkdir open/d", &steps, "team/early=640");
}

#[test]
fn opening_of_a_third_site_publishes_only_the_writes_that_have_observed_it() {
    let opening = "chmod team 755; mv private/d public/d";
    let (early, late) = ("create team/early secret", "create team/late new; create public/d/late new");
    let steps = [(1, opening), (2, opening), (0, early), (0, "pull 2"), (0, late)];
    check_steps("mkdir private/d", &steps, "team/early=640");
    let steps = [(1, opening), (2, opening), (0, "pull 2"), (1, "pull 2"), (1, "pull 0"), (0, late)];
    check_steps("mkdir private/d", &steps, "");
}

#[test]
fn opening_of_a_third_site_publishes_nothing_beside_a_concurrent_narrowing() {
    let narrowing = [(0, "chmod team 700"), (2, "chmod team 755"), (1, "pull 0"), (1, "chmod team 755")];
    let steps = [&narrowing[..], &[(0, "pull 2"), (0, "create team/f secret")]].concat();
    check_steps("mkdir open/d", &steps, "team/f=600");
}

#[test]
fn members_of_a_union_that_each_site_has_opened_restrict_nothing() {
    let (mkdir, chmod) = ("mkdir out 700; mkdir out/s 700", "chmod out/s 755; chmod out 755");
    let (first, second) = ("create out/f new; create out/s/f new", "create out/g new; create out/s/g new");
    for steps in [
        &[(1, mkdir), (1, chmod), (0, mkdir), (1, "pull 0"), (0, first), (0, chmod), (0, second)][..],
        &[(1, mkdir), (0, mkdir), (0, chmod), (0, "pull 1"), (1, chmod), (1, "pull 0"), (0, first)],
        &[(1, mkdir), (0, mkdir), (0, "pull 1"), (1, chmod), (1, "pull 0"), (0, first), (0, chmod), (0, second)],
    ] {
        check_steps("mkdir open/d", steps, "");
    }
}

#[test]
fn opening_of_a_union_restricts_what_has_raced_it_in_any_member() {
    let union = [(1, "mkdir out 700"), (0, "mkdir out 700"), (1, "pull 0")];
    check_steps(
        "mkdir open/d",
        &[&union[..], &[(1, "chmod out 755"), (0, "create out/f secret")]].concat(),
        "out/f=600",
    );
    let race = [(0, "chmod out 755"), (0, "pull 1"), (1, "pull 0"), (1, "chmod out 755"), (0, "create out/f secret")];
    check_steps("mkdir open/d", &[&union[..], &race].concat(), "out/f=600");
}

/// Sites 0 and 1 have both created `open/out`, and site 1 opens their union while site 0 writes there.
const OVERLAPPING_COPIES: [(u16, &str); 6] = [
    (1, "mkdir open/out 700"),
    (0, "mkdir open/out 700"),
    (0, "pull 1"),
    (1, "pull 0"),
    (1, "chmod open/out 755"),
    (0, "create open/out/f new"),
];

#[test]
fn union_stays_private_until_the_site_of_a_racing_write_opens_it_too() {
    let chmod = (0, "chmod open/out 755");
    for (steps, expected) in [
        (&[][..], "open/out=700"),
        (&[(1, "pull 0"), chmod], ""),
        (&[(0, "pull 1"), chmod], ""),
        (&[(0, "pull 1"), (1, "pull 0"), chmod], ""),
        (&[(1, "pull 0"), (0, "create open/out/g new"), (1, "pull 0"), (0, "pull 1"), chmod], ""),
        (&[(1, "pull 0"), (0, "pull 1"), (1, "create open/out/later new"), chmod], ""),
        (&[(1, "pull 0"), (1, "chmod open/out 755")], ""),
        // The `chown` of `cp -a` assigns the mode that it sees.
        (&[(1, "pull 0"), (0, "pull 1"), (1, "create open/out/later new"), (0, "chmod open/out 700"), chmod], ""),
        (&[(1, "pull 0"), (1, "chmod open/out 755"), (0, "create open/out/g secret")], "open/out=700"),
        (&[(1, "pull 0"), (0, "pull 1"), (1, "chmod open/out 755"), (0, "create open/out/g secret")], "open/out=700"),
    ] {
        check_steps("mkdir open/d", &[&OVERLAPPING_COPIES, steps].concat(), expected);
    }
}

#[test]
fn restriction_of_a_union_does_not_replace_that_of_a_third_site_s_write() {
    let steps =
        [(2, "create open/out/g secret"), (0, "pull 1"), (1, "pull 0"), (1, "pull 2"), (0, "chmod open/out 755")];
    let (unite, race) = OVERLAPPING_COPIES.split_at(4);
    check_steps("mkdir open/d", &[unite, &[(2, "pull 1"), (2, "pull 0")], race, &steps].concat(), "open/out/g=600");
}

#[test]
fn opening_of_another_member_does_not_publish_a_write() {
    let (private, public) = ((1, "mkdir out 700"), (2, "mkdir out 700; chmod out 755"));
    let race = [(0, "pull 1"), (0, "pull 2"), (0, "create out/f secret"), (1, "chmod out 755")];
    for creations in [[private, public], [public, private]] {
        for last_steps in [&[][..], &[(1, "pull 2")]] {
            check_steps("mkdir open/d", &[&creations[..], &race, last_steps].concat(), "out/f=600");
        }
    }
}

#[test]
fn second_change_of_access_does_not_hide_the_private_mode_that_it_supersedes() {
    let narrowing = [(1, "chmod open 750; chmod open 755"), (0, "chmod open 700"), (1, "pull 0")];
    check_steps(
        "mkdir open/d",
        &[&narrowing[..], &[(0, "create open/f secret"), (1, "chmod open 755")]].concat(),
        "open/f=600",
    );
}

#[test]
fn call_that_changes_nothing_overrules_no_opening_unless_the_writer_has_merged_it_afterwards() {
    let (redundant, opening, write) = ("chmod team 750", "chmod team 755", (0, "create team/f new"));
    for (steps, expected) in [
        (&[(1, redundant), (0, redundant), (0, opening), write, (1, opening)][..], ""),
        (&[(1, redundant), (0, "pull 1"), (0, opening), write, (1, opening)], ""),
        (&[(2, redundant), (1, "pull 2"), (0, opening), write, (1, opening)], ""),
        (&[(1, redundant), (0, opening), (0, "pull 1"), write, (1, opening)], "team/f=640"),
    ] {
        check_steps("mkdir open/d", steps, expected);
    }
}

#[test]
fn overruled_opening_of_a_third_site_does_not_publish_a_write() {
    for site_index in [0, 1] {
        let overruling =
            [(2, "chmod team 755"), (site_index, "chmod team 750"), (1, "pull 0"), (0, "pull 1"), (0, "pull 2")];
        let race = [(0, "create team/f secret"), (1, "chmod team 755")];
        check_steps("mkdir open/d", &[&overruling[..], &race].concat(), "team/f=640");
    }
}

#[test]
fn write_that_follows_an_opening_is_not_restricted_although_one_merge_has_it_and_a_racing_one() {
    Simulation::run(1, async |simulation| {
        let cluster = start_race(simulation, "mkdir open/d", &["create team/early secret", "chmod team 755"]).await;
        cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;
        run_script(&cluster, 0, "create team/late new").await;
        merge_sites(&cluster).await;
        run_script(&cluster, 0, "create team/last new").await;
        merge_sites(&cluster).await;
        assert_eq!(format_restricted_paths(&read_common_tree(&cluster).await), "team/early=640");
    });
}

#[test]
fn undone_move_into_a_private_directory_keeps_its_access() {
    let scripts = ["mv private public/d/private", "mv public/d private/d; create private/d/f secret"];
    check_race("mkdir public/d", &scripts, "public/d=700");
}

#[test]
fn restriction_covers_what_the_same_merge_takes_out_of_the_directory() {
    let scripts = ["mv public/d private/d; mv public/x private/d/x", "mv public/d public/e; mv public/x public/y"];
    check_race("mkdir public/d; mkdir public/x", &scripts, "public/e=700 public/y=700");
}

#[test]
fn subdirectory_that_leaves_a_directory_while_that_becomes_private_keeps_its_access() {
    let setup = "mkdir public/d; mkdir public/d/s; mkdir public/d/s/t";
    for narrowing in ["mv public/d private/d", "chmod public 700"] {
        check_race(setup, &[narrowing, "mv public/d/s open/s"], "open/s=700");
        check_race(setup, &[narrowing, "mv public/d/s/t open/t; rm public/d/s"], "open/t=700");
        check_race(setup, &[narrowing, "mv public/d/s open/s; mv open/s/t open/t"], "open/s=700 open/t=700");
    }
    let scripts = ["mv public/d private/d", "mv public/d/s open/s", "mv public/d public/e"];
    check_race(setup, &scripts, "open/s=700 public/e=700");
}

#[test]
fn departure_from_a_large_subtree_is_found_after_a_restart() {
    Simulation::run(1, async |simulation| {
        let namespace = NamespaceOptions { max_inline_regrouping_count: 1, ..NamespaceOptions::default() };
        let (layout, options) =
            (Layout::create_uniform(&["p", "q", "r"], 3, 2), NodeOptions { namespace, ..NodeOptions::default() });
        let cluster = SimulatedCluster::start(simulation, layout, options).await;
        let setup = "mkdir open; mkdir a; mkdir a/b; mkdir a/c; mkdir a/d; mkdir a/d/e; mkdir a/d/e/f; mkdir a/d/e/f/s";
        run_script(&cluster, 0, setup).await;
        simulation.sleep(Duration::from_secs(1)).await;
        merge_sites(&cluster).await;
        isolate_sites(simulation);
        run_script(&cluster, 0, "chmod a 700").await;
        run_script(&cluster, 1, "mv a/d/e/f/s open/s").await;
        for node in cluster.list_nodes().into_iter().filter(|node| node.site == SiteId(1)) {
            cluster.stop_node(node).await;
            cluster.restart_node(node);
            cluster.wait_for_voters().await;
        }
        assert_eq!(format_restricted_paths(&pull_from_all(&cluster, 1).await), "open/s=700");
    });
}

#[test]
fn departure_is_found_after_its_placement_was_retracted() {
    let moves = "mv public/d/s open/s; mv open/s public/s; mv public/s open/s; mv open/s public/s";
    let scripts = ["mv public/d private/d", &format!("{moves}; mv public/s open/s; mv open/s public/s")];
    check_race("mkdir public/d; mkdir public/d/s", &scripts, "public/s=700");
}

#[test]
fn departure_restricts_nothing_unless_it_races_a_narrowing_above_it() {
    let setup = "mkdir public/d; mkdir public/d/s; mkdir private/s; mkdir open/d";
    check_race(setup, &["mv public/d open/e; chmod public 775", "mv public/d/s public/s"], "");
    check_race(setup, &["mv open/d private/d", "mv public/d/s public/s; mv private/s open/s"], "");
    check_race(setup, &["mv public/d/s open/s; chmod public 700"], "");
}

/// Site 2 merges the narrowing together with the departures.
#[test]
fn narrowing_races_only_the_departures_that_its_site_has_not_merged() {
    let setup = "mkdir public/d; mkdir public/a; mkdir public/b";
    for (first, second, expected) in [
        ("mv public/d open/d", "", ""),
        ("", "mv public/d open/d", "open/d=700"),
        ("mv public/a open/a", "mv public/b open/b", "open/b=700"),
    ] {
        Simulation::run(1, async |simulation| {
            let cluster = start_race(simulation, setup, &["mkdir open/x", first]).await;
            pull_from_all(&cluster, 0).await;
            run_script(&cluster, 0, "chmod public 700").await;
            run_script(&cluster, 1, second).await;
            assert_eq!(format_restricted_paths(&pull_from_all(&cluster, 2).await), expected);
            merge_sites(&cluster).await;
            assert_eq!(format_restricted_paths(&read_common_tree(&cluster).await), expected);
        });
    }
}

#[test]
fn narrowing_covers_a_move_whose_loss_or_undoing_was_merged_before_it() {
    let setup = "mkdir public/d; mkdir open/p";
    for scripts in [["mv public/d open/p/d", "mv public/d public/e"], ["mv open/p public/d/p", "mv public/d open/p/d"]]
    {
        Simulation::run(1, async |simulation| {
            let cluster = start_race(simulation, setup, &scripts).await;
            let is_undone = scripts[0].ends_with("/p");
            assert_eq!(format_restricted_paths(&pull_from_all(&cluster, 2).await), "");
            run_script(&cluster, is_undone.into(), "chmod open/p 700").await;
            let expected = if is_undone { "public/d=700 public/d/p=700" } else { "open/p=700 public/e=700" };
            assert_eq!(format_restricted_paths(&pull_from_all(&cluster, 2).await), expected);
        });
    }
}

/// The departure is harmless when site 1 makes it and when site 2 merges it. A later call of site 1 gives its former parent the barrier
/// that site 0 gives it too, so the merge of site 0's move changes no access.
#[test]
fn departure_that_a_later_call_makes_exposing_is_remembered() {
    for site_index in [1, 2] {
        Simulation::run(1, async |simulation| {
            let setup = "mkdir public/u; mkdir public/u/a; mkdir public/u/a/d";
            let scripts = ["mv public/u/a private/a", "mv public/u/a/d open/d"];
            let cluster = start_race(simulation, setup, &scripts).await;
            cluster.pull_operations(SiteId(2), &[SiteId(1)]).await;
            run_script(&cluster, 1, "mv public/u private/u").await;
            cluster.pull_operations(SiteId(2), &[SiteId(1)]).await;
            run_script(&cluster, 2, "mkdir open/x").await;
            cluster.pull_operations(SiteId(1), &[SiteId(2)]).await;
            assert_eq!(format_restricted_paths(&pull_from_all(&cluster, site_index).await), "open/d=700");
        });
    }
}

/// A `chmod` deletes what the topology shard knows of its directory, as an upgrade leaves it for all. One merge then reads it again.
#[test]
fn races_below_equal_barriers_are_neither_compared_nor_read_from_other_shards() {
    for (top, inner) in [("public", "755"), ("private", "755"), ("team", "750"), ("open", "700")] {
        Simulation::run(1, async |simulation| {
            let format_script = |script: &str| script.replace('T', top).replace('M', inner);
            let setup = format_script(
                "mkdir T/a M; mkdir T/b M; mkdir T/c 711; mkdir T/a/d M; mkdir T/a/d/s M; mkdir T/a/d/s/t M",
            );
            let cluster = start_race(simulation, &setup, &[]).await;
            for script in ["chmod T/c 770; chmod T/c M", "mv T/a/d T/c/d", "mv T/c/d T/a/d"] {
                run_script(&cluster, 0, &format_script(script)).await;
                run_script(&cluster, 1, "mkdir other; rm other").await;
                merge_sites(&cluster).await;
            }
            isolate_sites(simulation);
            for (site_index, script) in
                (0..).zip(["mv T/a/d T/c/d", "mv T/a/d/s T/b/s; mv T/b/s/t T/c/t", "mv T/a/d T/b/d"])
            {
                run_script(&cluster, site_index, &format_script(script)).await;
            }
            set_observer(Some(Box::new(move |name, _| {
                assert!(
                    !["namespace.departures_compared", "namespace.ownerships_requested"].contains(&name),
                    "{top}: {name}"
                );
            })));
            merge_sites(&cluster).await;
            set_observer(None);
        });
    }
}

#[test]
fn moves_out_of_a_private_directory_are_not_compared_with_a_cut_in_another_subtree() {
    Simulation::run(1, async |simulation| {
        let moves =
            String::from_iter((0..8).map(|index| format!("mkdir private/{index}; mv private/{index} public/{index};")));
        let cluster = start_race(simulation, "mkdir open/a; mkdir open/b", &[&moves]).await;
        set_observer(Some(Box::new(|name, _| assert_ne!(name, "namespace.departures_compared"))));
        for script in ["mv open/a open/b/a", "mv open/b/a open/a"] {
            run_script(&cluster, 1, script).await;
            cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;
        }
        set_observer(None);
        run_script(&cluster, 1, "mv private open/private; mv open/a open/b/a").await;
        assert_eq!(format_restricted_paths(&pull_from_all(&cluster, 0).await).matches("=700").count(), 8);
    });
}

#[test]
fn undone_and_restored_moves_between_open_directories_start_no_search_of_subtrees() {
    Simulation::run(1, async |simulation| {
        let scripts = ["mv open/e public/d/e", "mv public/d open/e/d", "mv open/e open/g"];
        let cluster = start_race(simulation, "mkdir public/d; mkdir public/d/s; mkdir open/e", &scripts).await;
        set_observer(Some(Box::new(|name, _| assert_ne!(name, "namespace.subtrees_searched"))));
        cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;
        for script in ["mkdir open/x", "mv open/x public/x"] {
            run_script(&cluster, 1, script).await;
            cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;
        }
        merge_sites(&cluster).await;
        set_observer(None);
    });
}

/// One site makes all its calls at once. The other makes one in each millisecond, so some fall within the merge of those.
#[test]
fn call_during_a_merge_either_follows_it_or_races_it() {
    for narrows_locally in [false, true] {
        Simulation::run(1, async |simulation| {
            let cluster = start_cluster(simulation, 2, 4000).await;
            let create_pair = async |index: u32| {
                let local = Session::open(&cluster, 0);
                let parent = local.make_directory(Inode::ROOT, &index.to_string()).await.unwrap();
                (index, parent, local.make_directory(parent, "s").await.unwrap())
            };
            let pairs = join_all((0..400).map(create_pair)).await;
            simulation.sleep(Duration::from_secs(1)).await;
            merge_sites(&cluster).await;
            // Site 0 gets no restriction from site 1, which merges nothing.
            simulation.block_requests(SiteId(0), SiteId(1));
            // Returns whether its site has not shown the other call by its end.
            let run_call = async |site_index: u16, is_narrowing: bool, (index, parent, _): (u32, Inode, Inode)| {
                let session = Session::open(&cluster, site_index);
                if is_narrowing {
                    session.set_mode(parent, 0o700).await.unwrap();
                    session.look_up(parent, "s").await.is_ok()
                } else {
                    session.rename((parent, "s"), (Inode::ROOT, &format!("s{index}"))).await.unwrap();
                    session.get_attributes(parent).await.unwrap().mode == 0o755
                }
            };
            let run_local_call = async |pair: (u32, Inode, Inode)| {
                simulation.sleep(pair.0 * Duration::from_millis(1)).await;
                run_call(0, narrows_locally, pair).await
            };
            let remote_calls = join_all(pairs.iter().map(|&pair| run_call(1, !narrows_locally, pair)));
            let (_, races) = join(remote_calls, join_all(pairs.iter().copied().map(run_local_call))).await;
            let local = Session::open(&cluster, 0);
            assert!(races.contains(&true) && races.contains(&false));
            for (&(index, _, child), _) in pairs.iter().zip(races).filter(|(_, is_race)| *is_race) {
                assert_eq!(local.get_attributes(child).await.unwrap().mode, 0o700, "directory {index}");
            }
        });
    }
}

/// Site 1 takes `s` out of each `parent`. Site 0 moves `parent` into a directory that is or then becomes private, at various times
/// during its slow merges of that.
#[test]
fn move_that_passes_a_merge_takes_no_content_out_of_a_private_directory() {
    for initial_mode in [0o755, 0o700] {
        Simulation::run(1, async |simulation| {
            let mut options = NodeOptions::default();
            options.store.min_offloaded_bytes = 1;
            let cluster = SimulatedCluster::start(simulation, Layout::create_uniform(&["p", "q"], 3, 2), options).await;
            let create_directories = async |index: u32| {
                let local = Session::open(&cluster, 0);
                let parent = local.make_directory(Inode::ROOT, &index.to_string()).await.unwrap();
                let target =
                    local.make_directory_with_mode(Inode::ROOT, &format!("t{index}"), initial_mode).await.unwrap();
                (index, parent, local.make_directory(parent, "s").await.unwrap(), target)
            };
            let directories = join_all((0..200).map(create_directories)).await;
            simulation.sleep(Duration::from_secs(1)).await;
            merge_sites(&cluster).await;
            simulation.block_requests(SiteId(0), SiteId(1));
            let leader = cluster.find_leader(SiteId(0), ShardId::TOPOLOGY).await.unwrap();
            cluster.get_process(leader).set_blocking_delay(Duration::from_millis(100));
            let passed_count = Rc::new(Cell::new(0));
            let count = passed_count.clone();
            set_observer(Some(Box::new(move |name, _| {
                count.update(|count| count + usize::from(name == "namespace.move_passed_merge"));
            })));
            // Returns whether site 0 has shown `s` below a private directory.
            let run_calls = async |&(index, parent, _, target): &(u32, Inode, Inode, Inode)| {
                let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
                remote.rename((parent, "s"), (Inode::ROOT, &format!("s{index}"))).await.unwrap();
                simulation.sleep(index * Duration::from_millis(10)).await;
                local.rename((Inode::ROOT, &index.to_string()), (target, "parent")).await.unwrap();
                local.set_mode(target, 0o700).await.unwrap();
                local.look_up(parent, "s").await.is_ok()
            };
            let races = join_all(directories.iter().map(run_calls)).await;
            simulation.sleep(Duration::from_secs(5)).await;
            set_observer(None);
            let can_pass = initial_mode == 0o755;
            assert!(!ARE_PROBES_ENABLED || (passed_count.get() > 0) == can_pass, "{passed_count:?}");
            let local = Session::open(&cluster, 0);
            for (&(index, _, child, _), _) in directories.iter().zip(races).filter(|(_, is_race)| *is_race) {
                assert_eq!(local.get_attributes(child).await.unwrap().mode, 0o700, "directory {index}");
            }
        });
    }
}

#[test]
fn link_or_move_that_races_a_private_write_does_not_publish_it() {
    check_race("create private/f old", &["write private/f secret", "mv private/f public/f"], "public/f=600");
    let scripts = ["mv public/f private/f; write private/f secret", "ln public/f open/f"];
    check_race("create public/f old", &scripts, "open/f=600 private/f=600");
    let scripts = ["mv public/f private/f; write private/f secret; rm private/f", "mv public/f open/f"];
    check_race("create public/f old", &scripts, "open/f=600");
}

#[test]
fn private_write_to_a_file_with_many_links_stays_private() {
    let format_script =
        |command: &str| Vec::from_iter((0..10).map(|index| format!("{command} private/{index}"))).join(";");
    let setup = format!("create private/f old; {}; ln private/f public/f", format_script("ln private/f"));
    let (write, removal) = ("rm public/f; write private/f secret", format!("rm private/f; {}", format_script("rm")));
    check_race(&setup, &[write, &format!("{removal}; rm public/f")], "public/f=600");
    let links = Vec::from_iter((0..10).map(|index| format!("private/{index}=600"))).join(" ");
    check_race(&setup, &[write, "mv public/f public/g"], &format!("{links} private/f=600 public/g=600"));
    check_race(&setup, &["mkdir open/d", "write public/f new"], "");
}

#[test]
fn chmod_lifts_a_listed_restriction_although_a_site_merges_the_race_later() {
    Simulation::run(1, async |simulation| {
        let setup =
            "mkdir public/d; create public/d/a 1; create public/d/b 2; create public/d/c 3; create public/f old";
        let first = "mv public/d private/d; mv public/f private/f; write private/f secret";
        let cluster = start_race(simulation, setup, &[first, "mv public/d public/e; mv public/f public/g"]).await;
        let tree = pull_from_all(&cluster, 1).await;
        let [owner, other] = [OWNER_UID, 1002].map(|uid| Session::open_as(&cluster, 1, uid, true));
        let list_races = async || {
            let races = owner.list_conflicts().await.into_iter().filter(|each| each.kind == ConflictKind::AccessRace);
            Vec::from_iter(races.map(|each| to_text(&each.path)))
        };
        let [directory, file] = ["public/e", "public/g"].map(|path| tree[path].attributes.inode);
        assert_eq!(list_races().await, ["public/e", "public/g"]);
        assert_eq!(other.open_file(file).await, Err(Error::AccessDenied));
        assert!(owner.get_attributes(directory).await.unwrap().is_split);
        for name in ["a", "b", "c"] {
            assert_eq!(other.look_up(directory, name).await, Err(Error::AccessDenied));
        }
        owner.set_mode(directory, 0o755).await.unwrap();
        owner.set_mode(file, 0o644).await.unwrap();
        merge_sites(&cluster).await;
        assert_eq!(format_restricted_paths(&read_common_tree(&cluster).await), "");
        assert_eq!(list_races().await, [""; 0]);
    });
}

/// Site 1 stands for one that has merged the race before its upgrade: it finds nothing to restrict by itself.
#[test]
fn site_that_has_merged_a_race_without_a_restriction_gets_that_of_another() {
    Simulation::run(1, async |simulation| {
        let scripts = ["mv public/d open/d; mv public/f open/f", "mv public/d public/e; mv public/f public/g"];
        let cluster = start_race(simulation, "mkdir public/d; create public/f old", &scripts).await;
        let tree = pull_from_all(&cluster, 1).await;
        assert_eq!(format_restricted_paths(&tree), "");
        Session::open(&cluster, 0).set_mode(tree["open"].attributes.inode, 0o700).await.unwrap();
        merge_sites(&cluster).await;
        assert_eq!(format_restricted_paths(&read_common_tree(&cluster).await), "public/e=700 public/g=600");
    });
}

#[test]
fn owner_who_could_not_enter_the_private_directory_loses_the_file_to_root() {
    Simulation::run(1, async |simulation| {
        let cluster = start_race(simulation, "create public/f old", &[]).await;
        let root = Session::open(&cluster, 2);
        let changes = AttributeChanges { uid: Some(1002), mode: Some(0o4777), ..AttributeChanges::default() };
        root.set_attributes(read_tree(&root).await["public/f"].attributes.inode, changes).await.unwrap();
        merge_sites(&cluster).await;
        isolate_sites(simulation);
        run_script(&cluster, 0, "mv public/f private/f").await;
        run_script(&cluster, 1, "mv public/f public/g").await;
        merge_sites(&cluster).await;
        let ownership = read_common_tree(&cluster).await["public/g"].attributes.get_ownership();
        assert_eq!(ownership, Ownership { uid: 0, gid: OWNER_UID, mode: 0o700 });
    });
}

/// Site 0 undoes the move of `d` out of `public/x`, and then runs `script`. Site 2 has run `third_script`, and merges the other two
/// at once or in between too, site 1 first. It gets no restriction that results from its own calls.
fn check_undone_move(setup: &str, third_script: &str, script: &str, expected: &str) {
    for merges_in_between in [false, true] {
        Simulation::run(1, async |simulation| {
            let setup = format!("mkdir public/x; mkdir public/x/d; mkdir public/x/d/s; mkdir open/e;{setup}");
            let scripts = ["mv open/e public/x/d/e", "mv public/x/d open/e/d", third_script];
            let cluster = start_race(simulation, &setup, &scripts).await;
            cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;
            if merges_in_between {
                cluster.pull_operations(SiteId(2), &[SiteId(1)]).await;
                pull_from_all(&cluster, 2).await;
            }
            run_script(&cluster, 0, script).await;
            assert_eq!(format_restricted_paths(&pull_from_all(&cluster, 2).await), expected, "{merges_in_between}");
            merge_sites(&cluster).await;
            assert_eq!(format_restricted_paths(&read_common_tree(&cluster).await), expected);
        });
    }
}

#[test]
fn site_that_never_undoes_a_move_keeps_what_another_has_written_after_undoing_it_private() {
    let (rename, write) = ("mv open/e open/g", "create public/x/d/f secret");
    check_undone_move("", rename, &format!("chmod public/x 700; {write}"), "open/g=700 open/g/d=700 public/x=700");
    check_undone_move("chmod public/x 700", rename, write, "open/g=700 open/g/d=700 public/x=700");
    check_undone_move("", rename, write, "");
}

#[test]
fn repeating_an_undone_move_out_of_a_private_directory_publishes_it() {
    check_undone_move("chmod public/x 700", "", "mv public/x/d open/d", "public/x=700");
}

/// Site 1 has not merged the cycle, so its second call moves nothing out of a private directory there.
#[test]
fn later_call_of_the_site_whose_move_was_undone_publishes_nothing() {
    for (script, expected) in [("mv open/e/d open/d", "open/d=700"), ("mv open/e/d/s open/s", "open/s=700")] {
        for site_index in 0..3 {
            Simulation::run(1, async |simulation| {
                let setup = "mkdir private/d; mkdir private/d/s; mkdir open/e";
                let cluster = start_race(simulation, setup, &["mv open/e private/d/e", "mv private/d open/e/d"]).await;
                cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;
                run_script(&cluster, 1, script).await;
                assert_eq!(format_restricted_paths(&pull_from_all(&cluster, site_index).await), expected);
            });
        }
    }
}

/// Site 0 never undoes its move of `d`, because it merges the cycle together with site 1's next move of `d`.
#[test]
fn move_of_an_undone_directory_races_a_narrowing_of_the_undone_destination() {
    for site_index in 0..3 {
        Simulation::run(1, async |simulation| {
            let cluster = start_race(simulation, "mkdir public/d; mkdir open/p", &[]).await;
            run_script(&cluster, 1, "mv open/p public/d/p").await;
            run_script(&cluster, 0, "mv public/d open/p/d").await;
            cluster.pull_operations(SiteId(1), &[SiteId(0)]).await;
            run_script(&cluster, 1, "mv public/d/p open/q; mv public/d open/d").await;
            run_script(&cluster, 0, "chmod open/p 700").await;
            let tree = pull_from_all(&cluster, site_index).await;
            assert_eq!(format_restricted_paths(&tree), "open/d=700 open/q=700", "site {site_index}");
        });
    }
}
