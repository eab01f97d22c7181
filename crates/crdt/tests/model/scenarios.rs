//! Replays `tests/scenarios.txt`.

use pandofs_crdt::testing::{Command, SITE_NAMES, Scenario, load_all_scenarios, mask_suffix_ids, parse_scenarios};
use pandofs_crdt::{Call, Entry, Inode, Location};

use crate::site::{Site, create_sites, deliver_batch, synchronize_sites};

pub fn find_entry(site: &Site, path: &str) -> Option<Entry> {
    site.list_paths().into_iter().find(|(other, _)| mask_suffix_ids(other) == path).map(|(_, entry)| entry)
}

pub fn get_inode(site: &Site, path: &str) -> Inode {
    find_entry(site, path).unwrap_or_else(|| panic!("{path} does not exist")).claim.inode
}

pub fn resolve_path(site: &Site, path: &str) -> Location {
    let (parent, name) =
        path.rsplit_once('/').map_or((Inode::ROOT, path), |(parent, name)| (get_inode(site, parent), name));
    find_entry(site, path).map_or_else(|| Location::new(parent, name.to_owned()), |entry| entry.get_location())
}

pub fn describe_tree(site: &Site) -> Vec<String> {
    let describe_entry = |(path, entry): (String, Entry)| match site.get_version(&entry.claim) {
        Some(version) => format!("{}={}", mask_suffix_ids(&path), str::from_utf8(&version.content.data).unwrap()),
        None => format!("{}/", mask_suffix_ids(&path)),
    };
    let mut items: Vec<_> = site.list_paths().into_iter().map(describe_entry).collect();
    items.sort();
    items
}

fn build_call(site: &mut Site, command: &Command) -> Call {
    match command {
        Command::MakeDirectory { path, mode } => site.build_mkdir_with_mode(resolve_path(site, path), (*mode).into()),
        Command::MakeFileset { path } => {
            let call = site.build_mkdir_with_mode(resolve_path(site, path), 0o755);
            site.is_creating_fileset = true;
            call
        }
        Command::Pull { .. } => unreachable!("a pull is no call"),
        Command::Create { path, content } => site.build_create(resolve_path(site, path), content),
        Command::Write { path, content } => site.build_write(get_inode(site, path), None, content),
        Command::Remove { path } => Call::RemoveEntry { location: resolve_path(site, path) },
        Command::Rename { source, target } => {
            Call::RenameEntry { source: resolve_path(site, source), target: resolve_path(site, target) }
        }
        Command::Link { source, target } => {
            Call::LinkFile { inode: get_inode(site, source), target: resolve_path(site, target) }
        }
    }
}

fn run_phases(scenario: &Scenario) -> Vec<Site> {
    let mut sites = create_sites(SITE_NAMES.len());
    for phase in &scenario.phases {
        for step in phase {
            let clock = sites.iter().map(|site| site.clock).max().unwrap();
            sites[step.site_index].clock = clock;
            if let Command::Pull { site_indexes } = &step.command {
                deliver_batch(&mut sites, step.site_index, site_indexes, usize::MAX);
                sites[step.site_index].commit_transaction(&[]);
                continue;
            }
            let site = &mut sites[step.site_index];
            let call = build_call(site, &step.command);
            site.run_call(&call);
            site.is_creating_fileset = false;
        }
        synchronize_sites(&mut sites);
    }
    sites
}

/// Runs `lines` in the format of a scenario's body, and returns the synchronized sites.
pub fn run_script(lines: &[&str]) -> Vec<Site> {
    run_phases(&parse_scenarios(&format!("title\n{}\nexpect:", lines.join("\n"))).unwrap()[0])
}

#[test]
fn every_scenario_gives_its_expected_tree() {
    let scenarios = load_all_scenarios();
    assert!(scenarios.len() >= 68);
    for scenario in scenarios {
        for site in run_phases(&scenario) {
            assert_eq!(describe_tree(&site), scenario.expected, "{}: site {}", scenario.title, site.index);
        }
    }
}

#[test]
fn parser_accepts_crlf_and_names_the_line_of_an_error() {
    assert_eq!(
        parse_scenarios("t\r\n p: mkdir a \r\n\r\nexpect: a/\r\n"),
        parse_scenarios("t\np: mkdir a\nexpect: a/")
    );
    let get_message = |text| parse_scenarios(text).unwrap_err().to_string();
    assert_eq!(get_message("t\nx: mkdir a\nexpect:"), "line 2: unknown site \"x\"");
    assert_eq!(get_message("t\np: mv a\nexpect:"), "line 2: unknown command or wrong operand count in \"mv a\"");
    assert_eq!(get_message("# c\nt\np: rm a"), "line 2: no `expect:` line follows");
}

#[test]
fn masking_removes_ids_and_ordinals() {
    assert_eq!(
        mask_suffix_ids("a-1.conflict-p-1z-2/b-c.conflict-q-9.conflict-r-a"),
        "a-1.conflict-p/b-c.conflict-q.conflict-r"
    );
}

/// Converts a row of the table of races to the notation of `tests/scenarios.txt`.
fn convert_row(row: &str) -> String {
    let cells = Vec::from_iter(row.split('|').map(|cell| cell.trim().replace('`', "").replace("<br>", "\n")));
    let [_, rule, before, racing_calls, result, _] = &cells[..] else { panic!("{row:?} does not have four cells") };
    let merge = if before.is_empty() { "" } else { "merge" };
    format!("{rule}\n{before}\n{merge}\n{racing_calls}\nexpect: {result}\n")
}

#[test]
fn every_race_in_the_manual_is_a_scenario() {
    let lines = include_str!("../../../../docs/semantics.md").lines().skip_while(|line| !line.starts_with("| Rule |"));
    let text = String::from_iter(lines.skip(2).take_while(|line| line.starts_with('|')).map(convert_row));
    let (examples, scenarios) = (pandofs_crdt::testing::parse_scenarios(&text).unwrap(), load_all_scenarios());
    assert!(!examples.is_empty());
    for example in examples {
        let is_tested = scenarios.iter().any(|each| each.phases == example.phases && each.expected == example.expected);
        assert!(is_tested, "tests/scenarios.txt lacks the example of {:?}", example.title);
    }
}
