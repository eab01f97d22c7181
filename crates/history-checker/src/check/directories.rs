//! Races of `mkdir`, `rmdir`, directory moves and creates.
//!
//! A race inside one site has about ten calls, so the check searches all of their orders on a model of a local disk.

use std::collections::BTreeMap;

use nix::errno::Errno;

use super::{Check, History, Report};
use crate::event::{Call, Entry, Operation, Workload};
use crate::layout::{ALL_SITES, INITIAL_DIRECTORIES, UNIQUE_NAME_PREFIX, parse_race_path, split_path};

pub fn check_directories(history: &History, report: &mut Report) {
    let races = history.group_operations(Workload::Directories, |operation| {
        parse_race_path(&operation.path).map(|path| (path.root, path.owner))
    });
    for (race, mut calls) in races {
        let Some((root, owner)) = race else { continue };
        let Some(entries) = history.find_final_entries(root) else { return };
        calls.retain(|call| call.is_mutation() && !is_preparation(call));
        calls.iter().for_each(|call| check_unique_name(call, entries, report));
        if owner != ALL_SITES && !calls.is_empty() {
            calls.retain(|call| call.is_effect_possible() || !call.is_unavailable());
            let final_paths: Vec<_> = entries.iter().map(|entry| &entry.path[root.len()..]).collect();
            report.add_case(
                Check::DirectoryOrder,
                has_valid_order(history, &Model::new(), &calls, &final_paths),
                || {
                    let calls: Vec<_> = calls.iter().map(|call| describe_call(call)).collect();
                    format!("{root} ends as {final_paths:?} after {}", calls.join("; "))
                },
            );
        }
    }
}

fn get_relative_path(path: &str) -> &str {
    parse_race_path(path).map_or(path, |path| path.relative_path)
}

fn is_preparation(operation: &Operation) -> bool {
    operation.call == Call::Create && INITIAL_DIRECTORIES.contains(&get_relative_path(&operation.path))
}

fn describe_call(operation: &Operation) -> String {
    let Operation { mount, path, call, start, end, .. } = operation;
    format!("{mount} {start}..{end} {} {call:?} {:?}", get_relative_path(path), operation.get_errno())
}

/// No call removes or replaces a unique name, so it survives whatever happens to its ancestors at any site.
fn check_unique_name(create: &Operation, entries: &[Entry], report: &mut Report) {
    let name = split_path(&create.path).1;
    if !name.starts_with(UNIQUE_NAME_PREFIX) {
        return;
    }
    let entry_count = entries.iter().filter(|entry| split_path(&entry.path).1 == name).count();
    let describe_evidence = || format!("the final tree has {entry_count} entries for {create:?}");
    if create.is_acknowledged() {
        report.add_case(Check::CreateSurvivesRemoval, entry_count == 1, describe_evidence);
    } else if !create.is_effect_possible() {
        report.add_case(Check::RefusalHasNoEffect, entry_count == 0, describe_evidence);
    }
}

/// Returns true if an order of `calls` agrees with real time, gives each its result, and leads to `final_paths`.
fn has_valid_order<'a>(history: &History, model: &Model<'a>, calls: &[&'a Operation], final_paths: &[&str]) -> bool {
    // A call with an unknown outcome can take effect after all others, or never.
    let earliest_end = calls.iter().filter(|call| !call.is_unavailable()).map(|call| call.end).min();
    if earliest_end.is_none() && model.list_paths("") == final_paths {
        return true;
    }
    calls.iter().enumerate().any(|(index, call)| {
        if earliest_end.is_some_and(|end| history.is_before(end, call.start)) {
            return false;
        }
        let mut model = model.clone();
        let errors = model.apply_call(call);
        let is_result_valid = match call.get_errno() {
            Some(errno) if !call.is_unavailable() => errors.contains(&errno),
            _ => errors.is_empty(),
        };
        is_result_valid
            && has_valid_order(history, &model, &[&calls[..index], &calls[index + 1..]].concat(), final_paths)
    })
}

/// The subtree of one race. An initial directory is identified by its initial path. Any other object is `None`: no
/// client has a handle of it, so it stays empty.
#[derive(Clone)]
struct Model<'a> {
    objects_by_parent_and_name: BTreeMap<(&'a str, &'a str), Option<&'a str>>,
    /// A removed directory keeps its last parent, as its `..` does on Linux.
    parents: BTreeMap<&'a str, &'a str>,
}

impl<'a> Model<'a> {
    fn new() -> Self {
        let paths = INITIAL_DIRECTORIES[1..].iter().copied();
        Self {
            objects_by_parent_and_name: paths.clone().map(|path| (split_path(path), Some(path))).collect(),
            parents: paths.map(|path| (path, split_path(path).0)).collect(),
        }
    }

    /// Returns every error that `operation` may have, because POSIX does not rank them. Applies it if there is none.
    fn apply_call(&mut self, operation: &'a Operation) -> Vec<Errno> {
        let key = split_path(get_relative_path(&operation.path));
        let (source, destination) = match &operation.call {
            Call::Rename(destination) => (Some(key), Some(split_path(get_relative_path(destination)))),
            Call::RemoveDirectory => (Some(key), None),
            _ => (None, Some(key)),
        };
        let objects = &self.objects_by_parent_and_name;
        let get_directory = |key| objects.get(&key).copied().flatten();
        let moved_directory = source.and_then(get_directory);
        let removed_directory = source.and_then(|source| get_directory(destination.unwrap_or(source)));
        let new_parent = destination.map_or("", |(parent, _)| parent);
        let is_new_parent_removed =
            !new_parent.is_empty() && !objects.values().any(|object| *object == Some(new_parent));
        let mut ancestors = std::iter::successors(Some(new_parent), |child| self.parents.get(child).copied());
        let conditions = [
            (Errno::ENOENT, source.is_some() && !objects.contains_key(&key) || is_new_parent_removed),
            (Errno::EEXIST, source.is_none() && objects.contains_key(&key)),
            (Errno::ENOTEMPTY, objects.keys().any(|(parent, _)| Some(*parent) == removed_directory)),
            (Errno::EINVAL, ancestors.any(|ancestor| Some(ancestor) == moved_directory)),
        ];
        let errors: Vec<_> = conditions.into_iter().filter_map(|(errno, applies)| applies.then_some(errno)).collect();
        if errors.is_empty() {
            self.objects_by_parent_and_name.retain(|key, _| Some(*key) != source);
            self.objects_by_parent_and_name.extend(destination.map(|key| (key, moved_directory)));
            self.parents.extend(moved_directory.zip(destination.map(|(parent, _)| parent)));
        }
        errors
    }

    /// Returns the relative paths of everything under `directory`, in order.
    fn list_paths(&self, directory: &str) -> Vec<String> {
        let mut paths = Vec::new();
        for ((_, name), object) in self.objects_by_parent_and_name.iter().filter(|(key, _)| key.0 == directory) {
            paths.push(name.to_string());
            paths.extend(object.iter().flat_map(|child| self.list_paths(child)).map(|path| format!("{name}/{path}")));
        }
        paths.sort_unstable();
        paths
    }
}
