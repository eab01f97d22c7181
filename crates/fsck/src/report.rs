//! The findings. The field names are the JSON output of `pandofs fsck`.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Serialize, Serializer};

const MAX_LISTED_VIOLATIONS_PER_KIND: u64 = 100;

#[derive(Clone, Debug, Serialize)]
pub struct ClusterReport {
    pub sites: Vec<SiteReport>,
    /// The names of the added sites that await their import, and so were not checked.
    pub unimported_sites: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SiteReport {
    pub name: String,
    /// The number of names in the tree. `None` if the site is unreachable.
    pub entry_count: Option<u64>,
    /// Equal at two sites if they show the same tree. `None` if the site is unreachable.
    pub tree_digest: Option<String>,
    /// Includes those that are not listed.
    pub violation_count: u64,
    /// The first hundred of each kind.
    pub violations: Vec<Violation>,
    /// Sorted by path.
    pub split_directories: Vec<SplitDirectory>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    /// Names in it are escaped.
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// No snapshot could be read, so nothing is known about the site.
    Unreachable,
    /// A directory is its own ancestor.
    Cycle,
    /// An entry or a visible record cannot be reached from the root.
    Orphan,
    DuplicateName,
    WrongLinkCount,
    /// An entry is missing, superfluous or different from what the records imply.
    WrongEntry,
    /// A header, split marker, conflict row, alias or count disagrees with the tree.
    WrongDerivedState,
    /// A row is on a shard, or under a key, where calls do not look for it.
    MisplacedRow,
    /// A row cannot be decoded, or holds a value that no operation produces.
    CorruptRow,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct SplitDirectory {
    /// Relative to the root. In JSON, bytes that are not UTF-8 become U+FFFD.
    #[serde(serialize_with = "serialize_path")]
    pub path: Vec<u8>,
    pub entry_count: u64,
    /// The number of shards that hold any of the entries.
    pub shard_count: usize,
}

fn serialize_path<S: Serializer>(path: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&String::from_utf8_lossy(path))
}

impl ClusterReport {
    /// Whether every site was checked and has no violation.
    pub fn is_clean(&self) -> bool {
        self.sites.iter().all(|site| site.violations.is_empty())
    }

    /// Digests differ while writes are being replicated.
    pub fn are_digests_equal(&self) -> bool {
        self.sites.iter().all(|site| site.tree_digest.is_some() && site.tree_digest == self.sites[0].tree_digest)
    }

    /// One line for each listed violation.
    pub fn list_problems(&self) -> impl Iterator<Item = String> {
        let sites = self.sites.iter();
        sites.flat_map(|site| site.violations.iter().map(|violation| format!("{}: {}", site.name, violation.message)))
    }
}

#[derive(Default)]
pub(crate) struct Violations {
    counts: BTreeMap<ViolationKind, u64>,
    listed: Vec<Violation>,
}

impl Violations {
    pub fn add_violation(&mut self, kind: ViolationKind, message: fmt::Arguments<'_>) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_LISTED_VIOLATIONS_PER_KIND {
            self.listed.push(Violation { kind, message: message.to_string() });
        }
    }

    /// A report without a description of the tree.
    pub fn into_report(self, name: &str) -> SiteReport {
        SiteReport {
            name: name.into(),
            entry_count: None,
            tree_digest: None,
            violation_count: self.counts.values().sum(),
            violations: self.listed,
            split_directories: Vec::new(),
        }
    }
}

/// Adds a violation of the given kind, with a formatted message.
macro_rules! report {
    ($violations:expr, $kind:ident, $($message:tt)+) => {
        $violations.add_violation($crate::ViolationKind::$kind, format_args!($($message)+))
    };
}
pub(crate) use report;
