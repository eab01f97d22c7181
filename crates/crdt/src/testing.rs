//! The race scenarios of `tests/scenarios.txt`, for replay at any layer, and probes of the topology. That file describes
//! its format.

use crate::{DirectoryRecord, Inode, MergeBatch, MergeEffects, RecordUpdate, Topology};

/// The sites that the scenarios use, in the order of their site ids.
pub const SITE_NAMES: [&str; 3] = ["p", "q", "r"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scenario {
    pub title: String,
    /// The steps of a phase run in order, with increasing timestamps, while the sites are partitioned. All sites
    /// synchronize after each phase.
    pub phases: Vec<Vec<Step>>,
    /// Sorted `path/` and `path=content` items, with the paths masked by [`mask_suffix_ids`].
    pub expected: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    /// An index into [`SITE_NAMES`].
    pub site_index: usize,
    pub command: Command,
}

/// Paths are relative to the root, and masked by [`mask_suffix_ids`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    MakeDirectory {
        path: String,
        mode: u16,
    },
    MakeFileset {
        path: String,
    },
    Create {
        path: String,
        content: String,
    },
    Write {
        path: String,
        content: String,
    },
    /// `unlink` or `rmdir`.
    Remove {
        path: String,
    },
    Rename {
        source: String,
        target: String,
    },
    Link {
        source: String,
        target: String,
    },
    /// Merges what the sites with these indexes have written, and sends them nothing.
    Pull {
        site_indexes: Vec<usize>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line_number}: {reason}")]
pub struct ParseError {
    pub line_number: usize,
    pub reason: String,
}

/// The scenarios of this repository that have no [`Command::Pull`], which needs links that work in one direction.
pub fn load_scenarios() -> Vec<Scenario> {
    let is_pull = |step: &Step| matches!(step.command, Command::Pull { .. });
    load_all_scenarios().into_iter().filter(|scenario| !scenario.phases.iter().flatten().any(is_pull)).collect()
}

pub fn load_all_scenarios() -> Vec<Scenario> {
    parse_scenarios(include_str!("../../../tests/scenarios.txt")).expect("tests/scenarios.txt is well-formed")
}

pub fn parse_scenarios(text: &str) -> Result<Vec<Scenario>, ParseError> {
    let mut lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
    let mut scenarios = Vec::new();
    while let Some((title, title_line_number)) = lines.next() {
        let (mut phases, mut steps) = (Vec::new(), Vec::new());
        let mut expected: Vec<String> = loop {
            let Some((line, line_number)) = lines.next() else {
                return Err(ParseError { line_number: title_line_number, reason: "no `expect:` line follows".into() });
            };
            if let Some(items) = line.strip_prefix("expect:") {
                break items.split_whitespace().map(String::from).collect();
            } else if line == "merge" {
                phases.push(std::mem::take(&mut steps));
            } else {
                steps.extend(parse_steps(line).map_err(|reason| ParseError { line_number, reason })?);
            }
        };
        phases.push(steps);
        expected.sort();
        scenarios.push(Scenario { title: title.into(), phases, expected });
    }
    Ok(scenarios)
}

fn parse_steps(line: &str) -> Result<Vec<Step>, String> {
    let (site, commands) = line.split_once(':').ok_or_else(|| format!("{line:?} does not start with `SITE:`"))?;
    let site_index = parse_site(site)?;
    commands.split(';').map(|command| Ok(Step { site_index, command: parse_command(command)? })).collect()
}

fn parse_site(text: &str) -> Result<usize, String> {
    SITE_NAMES.iter().position(|name| *name == text).ok_or_else(|| format!("unknown site {text:?}"))
}

pub fn parse_command(text: &str) -> Result<Command, String> {
    Ok(match text.split_whitespace().collect::<Vec<_>>()[..] {
        ["mkdir", path] => Command::MakeDirectory { path: path.into(), mode: 0o755 },
        ["mkdir", path, mode] => {
            let mode = u16::from_str_radix(mode, 8).map_err(|_| format!("mode {mode:?} is not an octal number"))?;
            Command::MakeDirectory { path: path.into(), mode }
        }
        ["fileset", path] => Command::MakeFileset { path: path.into() },
        ["pull", ref sites @ ..] => {
            Command::Pull { site_indexes: sites.iter().copied().map(parse_site).collect::<Result<_, _>>()? }
        }
        ["create", path, content] => Command::Create { path: path.into(), content: content.into() },
        ["write", path, content] => Command::Write { path: path.into(), content: content.into() },
        ["rm", path] => Command::Remove { path: path.into() },
        ["mv", source, target] => Command::Rename { source: source.into(), target: target.into() },
        ["ln", source, target] => Command::Link { source: source.into(), target: target.into() },
        _ => return Err(format!("unknown command or wrong operand count in {:?}", text.trim())),
    })
}

/// Removes the ID and the ordinal of each conflict suffix: `a.conflict-p-1z-2/b` becomes `a.conflict-p/b`.
/// Site names must not contain a hyphen.
pub fn mask_suffix_ids(path: &str) -> String {
    const MARKER: &str = ".conflict-";
    let mut parts = path.split(MARKER);
    let mut masked = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let (suffix, remainder) = part.split_at(part.find('/').unwrap_or(part.len()));
        masked.extend([MARKER, suffix.split('-').next().unwrap_or_default(), remainder]);
    }
    masked
}

thread_local! {
    /// The number of times that any topology of this thread has accessed a directory.
    pub static NODE_READ_COUNT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// The effects of `records`, which are sorted by inode, and the directories that the dependent ones have written.
pub fn evaluate_merge(topology: &mut Topology, records: &[(Inode, DirectoryRecord)]) -> (MergeEffects, Vec<Inode>) {
    let create_update = |(inode, record): &(_, DirectoryRecord)| {
        let mut update = RecordUpdate::new(*inode, topology.get_record(*inode).unwrap_or_default());
        update.record = record.clone();
        update
    };
    let mut batch = MergeBatch::new(records.iter().map(create_update).collect());
    while batch.check_next_records(topology) {}
    let written = batch.evaluate_dependent_records(topology).written.clone();
    let (updates, mut effects) = batch.finish();
    effects.add_independent_effects(&updates);
    (effects, written)
}
