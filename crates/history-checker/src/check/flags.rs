//! No cache shows a [flag](crate::flag) as unset once its client must see it as set.
//!
//! One client sets the flags of a round in sequence, and each poll shows how far it has got.

use std::collections::BTreeMap;

use super::{Check, History, Report};
use crate::content::Content;
use crate::event::{Call, Entry, Operation, Outcome, Workload};
use crate::flag::{Flag, SET_MODE, SET_MTIME_SECONDS, SET_RECORD_ID};

pub fn check_flags(history: &History, report: &mut Report) {
    let mut polls_by_round = history.group_operations(Workload::FlagReads, get_round_directory);
    for (directory, mut writes) in history.group_operations(Workload::FlagWrites, get_round_directory) {
        writes.retain(|write| matches!(write.call, Call::SetFlag(_)));
        let polls = polls_by_round.remove(directory).unwrap_or_default();
        check_round(history, &writes, &polls, report);
    }
    for polls in polls_by_round.values() {
        check_round(history, &[], polls, report);
    }
}

fn get_round_directory(operation: &Operation) -> &str {
    operation.path.rsplit_once('/').map_or("", |(directory, _)| directory)
}

fn check_round(history: &History, writes: &[&Operation], polls: &[&Operation], report: &mut Report) {
    let indexes_by_path: BTreeMap<_, _> = writes.iter().map(|write| &write.path).zip(0..).collect();
    // Each item is an operation after which its site has the write with that index, and all earlier ones.
    let mut evidence: Vec<(usize, &Operation)> =
        writes.iter().copied().enumerate().filter(|(_, write)| write.is_acknowledged()).collect();
    let mut unset_polls = Vec::new();
    for &poll in polls {
        let Outcome::Flag(is_set) = poll.outcome else { continue };
        let write = indexes_by_path.get(&poll.path).map(|&index: &usize| (index, writes[index]));
        // While a call runs, its own mount can show unsaved edits, and the kernel can show the previous state.
        if write
            .is_some_and(|(_, write)| write.mount == poll.mount && poll.start <= write.end && write.start <= poll.end)
        {
            continue;
        }
        if is_set {
            let cause =
                write.filter(|(_, write)| write.is_effect_possible() && !history.is_before(poll.end, write.start));
            report.add_case(Check::RefusalHasNoEffect, cause.is_some(), || format!("{poll:?} has no cause: {write:?}"));
            evidence.extend(cause.map(|(index, _)| (index, poll)));
        } else {
            unset_polls.extend(write.map(|(index, _)| (index, poll)));
        }
    }
    for (index, poll) in unset_polls {
        let implying_operations = evidence.iter().filter(|(other_index, _)| *other_index >= index);
        let mut at_site =
            implying_operations.map(|(_, other)| other).filter(|other| other.get_site() == poll.get_site());
        let is_earlier_on_mount = |other: &Operation| other.mount == poll.mount && other.end < poll.start;
        let (on_mount, elsewhere) = (
            at_site.clone().find(|other| is_earlier_on_mount(other)),
            at_site.find(|other| history.is_before(other.end, poll.start)),
        );
        for (check, earlier) in [(Check::CachedCausalOrder, on_mount), (Check::CachedSiteOrder, elsewhere)] {
            report.add_case(check, earlier.is_none(), || format!("{poll:?} is stale after {earlier:?}"));
        }
    }
    let saved_count = evidence.iter().map(|(index, _)| index + 1).max().unwrap_or_default();
    for write in &writes[..saved_count] {
        if let (Call::SetFlag(flag), Some(entries)) = (&write.call, history.find_final_entries(&write.path)) {
            let entry = entries.first().filter(|entry| entry.path == write.path);
            report.add_case(Check::DurableNames, is_flag_set(*flag, entry, entries.len()), || {
                format!("the final tree has {entries:?} after {write:?}")
            });
        }
    }
}

/// `entry_count` counts the flag's `entry` and all other entries whose paths start with its path.
fn is_flag_set(flag: Flag, entry: Option<&Entry>, entry_count: usize) -> bool {
    let Some(entry) = entry else { return matches!(flag, Flag::Unlink | Flag::AncestorRename) };
    match flag {
        Flag::Ready | Flag::Create => true,
        Flag::Unlink | Flag::AncestorRename => false,
        Flag::Listing | Flag::Subdirectory | Flag::HardLink => entry_count == 2,
        Flag::Mode | Flag::Permission => entry.mode & 0o777 == SET_MODE,
        Flag::Mtime => entry.mtime.0 == SET_MTIME_SECONDS,
        Flag::Size | Flag::Content | Flag::Replace => entry.content == Some(Content::Records(vec![SET_RECORD_ID])),
    }
}
