//! Registers: files that one client overwrites or replaces, and that all clients read.
//!
//! A register's *versions* are its writes in program order; version 0 is the initial content. A read is stale if the
//! version that it returns had taken effect before a version that the reader must already see was started.

use std::collections::{BTreeMap, BTreeSet};

use nix::errno::Errno;

use super::timeline::Timeline;
use super::{Check, History, Report};
use crate::event::{Call, Microseconds, Operation, SECOND, Sample, SiteStatus, Workload};
use crate::layout::{INITIAL_RECORD_ID, REPLACE_SUFFIX};

pub struct Register<'a> {
    /// `writes[version - 1]` wrote `version`.
    writes: Vec<&'a Operation>,
    versions_by_id: BTreeMap<u64, usize>,
    /// For each version, the time on the writer's clock by which it was acknowledged or observed.
    effect_times: Vec<Microseconds>,
}

impl<'a> Register<'a> {
    fn new(history: &History, operations: &[&'a Operation]) -> Self {
        let writes: Vec<_> = operations.iter().copied().filter(|operation| operation.is_mutation()).collect();
        let record_ids =
            [INITIAL_RECORD_ID].into_iter().chain(writes.iter().filter_map(|write| write.get_written_id()));
        let versions_by_id = record_ids.zip(0..).collect();
        let mut effect_times = vec![Microseconds::MAX; writes.len() + 1];
        effect_times[0] = Microseconds::MIN;
        let mut register = Self { writes, versions_by_id, effect_times };
        for operation in operations {
            if let Some(version) = register.get_observed_version(operation) {
                let tolerance = if operation.is_mutation() { 0 } else { history.clock_tolerance };
                register.effect_times[version] = register.effect_times[version].min(operation.end + tolerance);
            }
        }
        register
    }

    pub fn get_write(&self, version: usize) -> Option<&'a Operation> {
        self.writes.get(version.checked_sub(1)?).copied()
    }

    pub fn find_version(&self, record_ids: &[u64]) -> Option<usize> {
        let [record_id] = record_ids else { return None };
        self.versions_by_id.get(record_id).copied()
    }

    /// Returns the version that a read returned, or that an acknowledged write saved.
    pub fn get_observed_version(&self, operation: &Operation) -> Option<usize> {
        match operation.call {
            Call::Write(record_id) if operation.is_acknowledged() => self.find_version(&[record_id]),
            _ => match operation.get_part_ids() {
                // A mixed read counts as one of the oldest version that it has a part of, so it is stale unless it has overlapped the
                // overwrite.
                Some(record_ids) => self.find_version(record_ids.get(..1)?),
                None => self.find_version(operation.get_read_ids()?),
            },
        }
    }

    pub fn is_stale(&self, version: usize, required_version: usize) -> bool {
        version < required_version && self.effect_times[version] <= self.writes[required_version - 1].start
    }
}

pub fn check_registers<'a>(history: &'a History, report: &mut Report) -> BTreeMap<&'a str, Register<'a>> {
    let mut registers = BTreeMap::new();
    for (path, operations) in history.group_operations(Workload::Registers, |operation| operation.path.as_str()) {
        let register = Register::new(history, &operations);
        check_read_values(history, &register, &operations, report);
        check_final_value(history, path, &register, &operations, report);
        for site in operations.iter().map(|operation| operation.get_site()).collect::<BTreeSet<_>>() {
            let at_site: Vec<_> = operations.iter().copied().filter(|operation| operation.get_site() == site).collect();
            check_site_order(history, &register, &at_site, report);
            check_truncated_reads(history, &register, &at_site, report);
            check_reported_lag(history, &register, site, &at_site, report);
        }
        registers.insert(path, register);
    }
    registers
}

/// A register always exists, and holds exactly one record, of a write that has started and was not refused. So does each part of a
/// mixed read.
fn check_read_values(history: &History, register: &Register, operations: &[&Operation], report: &mut Report) {
    let mut observed_versions = BTreeMap::new();
    for read in operations.iter().filter(|operation| operation.call == Call::Read && !operation.is_unavailable()) {
        let check = if read.path.ends_with(REPLACE_SUFFIX) { Check::AtomicRename } else { Check::AtomicContent };
        report.add_case(check, read.get_errno() != Some(Errno::ENOENT), || format!("the file is missing: {read:?}"));
        let versions = match (read.get_read_ids(), read.get_part_ids()) {
            (Some(record_ids), _) => vec![register.find_version(record_ids)],
            (_, Some(record_ids)) => record_ids.iter().map(|&id| register.find_version(&[id])).collect(),
            _ => continue,
        };
        let has_started =
            |version| register.get_write(version).is_none_or(|write| !history.is_before(read.end, write.start));
        let is_valid = register.get_observed_version(read).is_some()
            && versions.iter().all(|version| version.is_some_and(has_started));
        report.add_case(Check::AtomicContent, is_valid, || format!("no write has produced the result of {read:?}"));
        observed_versions.extend(versions.into_iter().flatten().map(|version| (version, read)));
    }
    for (write, version) in register.writes.iter().zip(1..).filter(|(write, _)| !write.is_effect_possible()) {
        let read = observed_versions.get(&version);
        report.add_case(Check::RefusalHasNoEffect, read.is_none(), || format!("{write:?} was seen by {read:?}"));
    }
}

fn check_final_value(
    history: &History,
    path: &str,
    register: &Register,
    operations: &[&Operation],
    report: &mut Report,
) {
    let Some(final_ids) = history.get_final_ids(path) else { return };
    let newest_version = operations.iter().filter_map(|operation| register.get_observed_version(operation)).max();
    let newest_version = newest_version.unwrap_or_default();
    let is_durable = register.find_version(final_ids).is_some_and(|version| {
        !register.is_stale(version, newest_version)
            && register.get_write(version).is_none_or(Operation::is_effect_possible)
    });
    report.add_case(Check::DurableData, is_durable, || {
        format!("{path} ends with records {final_ids:?}, after {:?}", register.get_write(newest_version))
    });
}

/// A read sees every version that was saved or read at its site before it started.
fn check_site_order(history: &History, register: &Register, operations: &[&Operation], report: &mut Report) {
    let observations = operations
        .iter()
        .filter_map(|&operation| Some((operation.end, register.get_observed_version(operation)?, operation)));
    let timeline = Timeline::new(observations.clone());
    for (_, version, read) in observations.filter(|(.., operation)| !operation.is_mutation()) {
        if let Some((required_version, earlier)) = timeline.get_maximum_before(history, read.start) {
            let is_current = !register.is_stale(version, required_version);
            report.add_case(Check::CloseToOpen, is_current, || format!("{read:?} is stale after {earlier:?}"));
        }
    }
}

/// A read returns only a prefix of a version if it overlaps the arrival of that version, or the write of another one.
fn check_truncated_reads(history: &History, register: &Register, operations: &[&Operation], report: &mut Report) {
    for read in operations {
        let Some(version) = read.get_part_ids().and_then(|record_ids| register.find_version(record_ids)) else {
            continue;
        };
        let has_arrived = operations.iter().any(|earlier| {
            (earlier.is_mutation() || earlier.mount == read.mount && earlier.get_part_ids().is_none())
                && history.is_before(earlier.end, read.start)
                && register.get_observed_version(earlier) == Some(version)
        });
        let overlaps_write = register.writes.iter().zip(1..).any(|(write, other_version)| {
            other_version != version
                && (other_version > version || write.is_effect_possible())
                && !register.is_stale(other_version, version)
                && !history.is_before(read.end, write.start)
        });
        report.add_case(Check::AtomicContent, !has_arrived || overlaps_write, || {
            format!("{read:?} is truncated, but overlaps no write")
        });
    }
}

/// If a `status` call reports a lag of L, then every write that was acknowledged more than L before the call started is
/// visible at the other site when the call ends.
fn check_reported_lag(
    history: &History,
    register: &Register,
    site: &str,
    operations: &[&Operation],
    report: &mut Report,
) {
    let Some(origin) = register.writes.first().map(|write| write.get_site()) else { return };
    let get_horizon = |sample: &Sample<SiteStatus>| {
        let lag = sample.sites.iter().find(|status| status.name == origin)?.lag.iter().find(|lag| lag.to == site)?;
        // Both figures cover the writes that the other site has not merged.
        let seconds = [lag.metadata_seconds, lag.data_seconds].into_iter().flatten().reduce(f64::min)?;
        Some((sample.end, sample.start - (seconds * SECOND as f64).ceil() as Microseconds, (sample.start, seconds)))
    };
    let horizons = Timeline::new(history.status_samples.iter().filter_map(get_horizon));
    let acknowledged_writes = register.writes.iter().zip(1..).filter(|(write, _)| write.is_acknowledged());
    let saved_versions = Timeline::new(acknowledged_writes.map(|(write, version)| (write.end, version, write)));
    for read in operations {
        if let Some(version) = register.get_observed_version(read)
            && let Some((horizon, (sample_time, seconds))) = horizons.get_maximum_before(history, read.start)
            && let Some((required_version, write)) = saved_versions.get_maximum_before(history, horizon)
        {
            report.add_case(Check::LagUpperBound, !register.is_stale(version, required_version), || {
                format!(
                    "status at {sample_time} reported {seconds} s from {origin} to {site}, but {read:?} lacks {write:?}"
                )
            });
        }
    }
}
