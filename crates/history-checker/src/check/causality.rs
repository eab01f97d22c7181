//! Causal order over the registers. It uses no clock.
//!
//! A client's *causal past* holds the newest version of each register that it has written or read, or that the writer
//! of anything it has read had in its own causal past. No read may be stale with respect to it.

use std::collections::BTreeMap;

use super::registers::Register;
use super::{Check, History, Report};
use crate::event::{Operation, Workload};

/// For each register path, the required version and the client's own operation that introduced it.
type CausalPast<'a> = BTreeMap<&'a str, (usize, &'a Operation)>;

struct ClientState<'a> {
    remaining_operations: &'a [&'a Operation],
    past: CausalPast<'a>,
}

pub fn check_causality(history: &History, registers: &BTreeMap<&str, Register>, report: &mut Report) {
    let operations_by_mount = history.group_operations(Workload::Registers, |operation| &operation.mount);
    let create_state =
        |operations| ClientState { remaining_operations: Vec::as_slice(operations), past: BTreeMap::new() };
    let mut clients: Vec<_> = operations_by_mount.values().map(create_state).collect();
    let mut pasts_by_record_id = BTreeMap::new();
    // A client blocks at a read until the write that it returned has been replayed.
    let mut has_progressed = true;
    while std::mem::take(&mut has_progressed) {
        for client in &mut clients {
            while let [operation, rest @ ..] = client.remaining_operations
                && replay_operation(operation, &mut client.past, &mut pasts_by_record_id, registers, report)
            {
                client.remaining_operations = rest;
                has_progressed = true;
            }
        }
    }
    for read in clients.iter().filter_map(|client| client.remaining_operations.first()) {
        report.add_violation(Check::CausalOrder, format!("{read:?} returned a write that depends on a causal cycle"));
    }
}

/// Returns false, and changes nothing, if `operation` read a write that has not been replayed yet.
fn replay_operation<'a>(
    operation: &'a Operation,
    past: &mut CausalPast<'a>,
    pasts_by_record_id: &mut BTreeMap<u64, Vec<(&'a str, usize)>>,
    registers: &BTreeMap<&str, Register>,
    report: &mut Report,
) -> bool {
    let path = operation.path.as_str();
    let register = &registers[path];
    if let Some(record_id) = operation.get_written_id() {
        pasts_by_record_id.insert(record_id, past.iter().map(|(path, (version, _))| (*path, *version)).collect());
    }
    let Some(version) = register.get_observed_version(operation) else { return true };
    let inherited_past = match register.get_write(version).and_then(Operation::get_written_id) {
        Some(record_id) => pasts_by_record_id.get(&record_id).map(Vec::as_slice),
        None => Some(&[][..]),
    };
    let Some(inherited_past) = inherited_past else { return false };
    if let Some(&(required_version, cause)) = past.get(path).filter(|_| !operation.is_mutation()) {
        let get_writer_site = |path: &str| registers[path].get_write(1).map(Operation::get_site);
        let (reader, writer, relay) = (Some(operation.get_site()), get_writer_site(path), get_writer_site(&cause.path));
        let has_three_sites = writer.and(relay).is_some() && reader != writer && writer != relay && relay != reader;
        let check = if has_three_sites { Check::CausalOrderViaThirdSite } else { Check::CausalOrder };
        report.add_case(check, !register.is_stale(version, required_version), || {
            format!("{operation:?} lacks {:?}, on which {cause:?} depends", register.get_write(required_version))
        });
    }
    for &(path, version) in inherited_past.iter().chain(&[(path, version)]) {
        if past.get(path).is_none_or(|(known_version, _)| *known_version < version) {
            past.insert(path, (version, operation));
        }
    }
    true
}
