//! The history format: files named `*.jsonl`, with one JSON [`Event`] per line.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::time::ClockId;
use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::flag::Flag;

/// A duration, or a wall-clock time since the Unix epoch.
pub type Microseconds = i64;
pub const MILLISECOND: Microseconds = 1000;
pub const SECOND: Microseconds = 1000 * MILLISECOND;

/// Passes [`get_clock_offset`] to the child processes.
pub const CLOCK_OFFSET_VARIABLE: &str = "PANDOFS_HISTORY_CLOCK_OFFSET";

/// The wall time at the start of the command, advanced by the monotonic clock. A step of the wall clock would reverse the
/// recorded order of calls.
pub fn get_time() -> Microseconds {
    read_clock(ClockId::CLOCK_MONOTONIC) + get_clock_offset()
}

pub fn get_clock_offset() -> Microseconds {
    static OFFSET: LazyLock<Microseconds> = LazyLock::new(|| {
        let inherited = std::env::var(CLOCK_OFFSET_VARIABLE).ok().and_then(|text| text.parse().ok());
        inherited.unwrap_or_else(|| read_clock(ClockId::CLOCK_REALTIME) - read_clock(ClockId::CLOCK_MONOTONIC))
    });
    *OFFSET
}

fn read_clock(clock: ClockId) -> Microseconds {
    Duration::from(clock.now().expect("Linux has both clocks")).as_micros() as Microseconds
}

pub fn sleep_until(time: Microseconds) {
    std::thread::sleep(Duration::from_micros((time - get_time()).max(0) as u64));
}

/// Returns the site of a mount or node that is named `SITE-INDEX`.
pub fn get_site(name: &str) -> &str {
    name.split_once('-').map_or(name, |(site, _)| site)
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Operation(Operation),
    Fault(Fault),
    Status(Sample<SiteStatus>),
    Fsck(Sample<SiteFsck>),
    /// Two consecutive walks of the `moves` directory had this same result.
    StableWalk(Tree),
    /// One walk of the whole tree after the workloads have stopped.
    ReadBack(ReadBack),
    /// The result of a mount's last read-back.
    FinalTree(Tree),
}

/// Each mount runs one sequential client per workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Workload {
    Registers,
    Exclusive,
    Appends,
    Tokens,
    Races,
    Moves,
    FlagWrites,
    FlagReads,
    Revivals,
    Directories,
    Attributes,
    Publications,
    Jobs,
}

/// One call of a client, which consists of one or more system calls.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub mount: String,
    pub workload: Workload,
    pub path: String,
    pub call: Call,
    pub outcome: Outcome,
    pub start: Microseconds,
    pub end: Microseconds,
    /// The name and duration of the slowest system call.
    pub slowest_system_call: (String, Microseconds),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    /// Creates an empty file with `O_EXCL`, or the initial objects of a flag or a round.
    Create,
    /// Saves the record with this id.
    Write(u64),
    /// Renames the path to this destination.
    Rename(String),
    Unlink,
    MakeDirectory,
    RemoveDirectory,
    Read,
    /// An `lstat`, or an `open` of a handle for later operations.
    Lookup,
    ChangeMode,
    ChangeGroup,
    /// Reads the names of a directory between two `lstat` calls.
    List,
    SetFlag(Flag),
    ReadFlag(Flag),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Done,
    Content(Content),
    /// Whether the flag is set.
    Flag(bool),
    Listing {
        mtime_before: (i64, i64),
        /// A hash of the names.
        digest: u64,
        mtime_after: (i64, i64),
    },
    Failed {
        system_call: String,
        errno: i32,
        is_effect_possible: bool,
    },
}

impl Operation {
    pub fn get_site(&self) -> &str {
        get_site(&self.mount)
    }

    pub fn is_mutation(&self) -> bool {
        !matches!(self.call, Call::Read | Call::Lookup | Call::List | Call::ReadFlag(_))
    }

    pub fn is_acknowledged(&self) -> bool {
        self.is_mutation() && self.outcome == Outcome::Done
    }

    /// Returns true for a mutation that was acknowledged or has an unknown outcome.
    pub fn is_effect_possible(&self) -> bool {
        self.is_mutation() && !matches!(self.outcome, Outcome::Failed { is_effect_possible: false, .. })
    }

    pub fn get_errno(&self) -> Option<Errno> {
        match self.outcome {
            Outcome::Failed { errno, .. } => Some(Errno::from_raw(errno)),
            _ => None,
        }
    }

    /// Returns true if the call failed with one of the two errors that report an outage.
    pub fn is_unavailable(&self) -> bool {
        matches!(self.get_errno(), Some(Errno::EIO | Errno::ETIMEDOUT))
    }

    pub fn get_written_id(&self) -> Option<u64> {
        match self.call {
            Call::Write(record_id) => Some(record_id),
            _ => None,
        }
    }

    /// The ids of a read that has returned [`Content::Parts`].
    pub fn get_part_ids(&self) -> Option<&[u64]> {
        match &self.outcome {
            Outcome::Content(Content::Parts(record_ids)) => Some(record_ids),
            _ => None,
        }
    }

    pub fn get_read_ids(&self) -> Option<&[u64]> {
        match &self.outcome {
            Outcome::Content(content) => content.get_record_ids(),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Wipe,
    Rollback,
    /// At least two nodes of a three-node site are stopped.
    QuorumLoss,
    /// One node runs from an old disk beside a peer that has missed the lost writes, and the third node is stopped.
    StaleQuorum,
    Partition,
    Cut,
    MountPause,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    /// The affected nodes or mount, or for a network fault the sites that lost a link.
    pub targets: Vec<String>,
    /// The fault had no effect before `start`, and its full effect from `injected` until `repair_start`.
    pub start: Microseconds,
    pub injected: Microseconds,
    pub repair_start: Microseconds,
    /// The network was healed, or `status` showed every node of the site as up.
    pub end: Microseconds,
    #[serde(default)]
    pub recovery_error: Option<String>,
}

impl Fault {
    pub fn is_node_fault(&self) -> bool {
        !matches!(self.kind, FaultKind::Partition | FaultKind::Cut | FaultKind::MountPause)
    }

    pub fn affects_site(&self, site: &str) -> bool {
        self.targets.iter().any(|target| get_site(target) == site)
    }
}

/// The `sites` array of one `status --json` or `fsck --json` call.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sample<Site> {
    pub start: Microseconds,
    pub end: Microseconds,
    pub sites: Vec<Site>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SiteStatus {
    pub name: String,
    pub healthy: bool,
    pub lag: Vec<Lag>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Lag {
    pub to: String,
    pub metadata_seconds: Option<f64>,
    pub data_seconds: Option<f64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SiteFsck {
    pub name: String,
    /// `None` if the site could not be checked.
    pub tree_digest: Option<String>,
    pub violations: Option<Vec<serde_json::Value>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadBack {
    pub mount: String,
    pub start: Microseconds,
    pub end: Microseconds,
    /// A hash of all entries, or the error that ended the walk.
    pub digest: Result<u64, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tree {
    pub mount: String,
    pub time: Microseconds,
    /// In path order.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub path: String,
    pub inode: u64,
    pub size: u64,
    pub link_count: u64,
    pub mode: u32,
    pub owner: (u32, u32),
    pub mtime: (i64, i64),
    /// `None` for a directory.
    pub content: Option<Content>,
}

/// An event file that threads share.
pub struct EventWriter(Mutex<File>);

impl EventWriter {
    /// Creates `NAME.jsonl`. An existing file is an error, because the histories of two runs must not be mixed.
    pub fn create(output_directory: &Path, name: &str) -> Result<Self> {
        let path = output_directory.join(format!("{name}.jsonl"));
        let file = fs::create_dir_all(output_directory).and_then(|()| File::create_new(&path));
        Ok(Self(Mutex::new(file.with_context(|| format!("cannot create {}", path.display()))?)))
    }

    pub fn write_event(&self, event: &Event) -> Result<()> {
        let line = serde_json::to_string(event)? + "\n";
        self.0.lock().expect("no writer panics").write_all(line.as_bytes()).context("cannot write to the history")
    }
}
