//! Which calls must succeed or fail during each fault, and how soon.

use nix::errno::Errno;

use super::{Check, History, Report};
use crate::event::{Call, Fault, FaultKind, Microseconds, Operation, SECOND, Workload};

const REFUSAL_LIMIT: Microseconds = 15 * SECOND;
const FAILOVER_LIMIT: Microseconds = 2 * SECOND;
/// Half of the shortest network fault, so a call that waits for the heal exceeds it.
const PARTITION_LATENCY_LIMIT: Microseconds = 2 * SECOND;
/// A lease lasts 250 ms. The rest is for the call itself, and a call that waits for the end of the pause exceeds it.
const LEASE_DELAY_LIMIT: Microseconds = SECOND;

pub fn check_availability(history: &History, report: &mut Report) {
    let mount_pauses: Vec<_> = history.faults.iter().filter(|fault| fault.kind == FaultKind::MountPause).collect();
    let is_paused = |operation: &Operation| {
        mount_pauses.iter().any(|pause| pause.targets.contains(&operation.mount) && overlaps_fault(operation, pause))
    };
    let (paused_operations, operations): (Vec<_>, Vec<_>) =
        history.operations.iter().partition(|operation| is_paused(operation));
    for operation in &operations {
        check_refusal_time(operation, report);
    }
    for operation in operations.iter().chain(&paused_operations) {
        check_error(operation, report);
    }
    for fault in &history.faults {
        let operations = operations.iter().copied().filter(|operation| overlaps_fault(operation, fault));
        match fault.kind {
            FaultKind::Partition | FaultKind::Cut => check_network_fault(history, fault, operations, report),
            FaultKind::QuorumLoss | FaultKind::StaleQuorum => check_quorum_loss(history, fault, operations, report),
            FaultKind::MountPause => check_mount_pause(history, fault, operations, report),
            _ => check_failover(fault, operations, report),
        }
        if fault.is_node_fault() {
            report.add_case(Check::NodeRecovery, fault.recovery_error.is_none(), || format!("{fault:?}"));
            report.add_duration(&format!("recovery after {:?}", fault.kind), fault.end - fault.repair_start);
        }
    }
}

fn overlaps_fault(operation: &Operation, fault: &Fault) -> bool {
    operation.end >= fault.start && operation.start <= fault.end && fault.affects_site(operation.get_site())
}

fn is_within_fault(history: &History, time: Microseconds, fault: &Fault) -> bool {
    history.is_before(fault.injected, time) && history.is_before(time, fault.repair_start)
}

/// A `read` may wait for bytes that have not arrived, without a promised limit. Its `open` may not.
fn is_read_slowest(operation: &Operation) -> bool {
    operation.slowest_system_call.0 == "read"
}

fn overlaps_node_fault(history: &History, operation: &Operation) -> bool {
    history.faults.iter().any(|fault| fault.is_node_fault() && overlaps_fault(operation, fault))
}

/// Every system call except `read` returns within the refusal limit.
fn check_refusal_time(operation: &Operation, report: &mut Report) {
    let duration = operation.slowest_system_call.1;
    if is_read_slowest(operation) {
        report.add_duration("read that was slower than its open", duration);
    } else if operation.is_unavailable() || duration > REFUSAL_LIMIT {
        report.add_duration("refused or overdue system call", duration);
        report.add_case(Check::RefusalTime, duration <= REFUSAL_LIMIT, || format!("{operation:?}"));
    }
}

/// Every error is one that the call can have on a local disk or that reports an outage.
fn check_error(operation: &Operation, report: &mut Report) {
    let Some(errno) = operation.get_errno() else { return };
    let is_expected = match operation.workload {
        Workload::Registers | Workload::FlagWrites | Workload::FlagReads | Workload::Publications => false,
        Workload::Exclusive => errno == Errno::EEXIST,
        Workload::Jobs => errno == Errno::EEXIST && operation.call == Call::Create,
        Workload::Appends => errno == Errno::ENOENT && operation.call == Call::Read,
        Workload::Tokens => errno == Errno::ENOENT,
        Workload::Races | Workload::Attributes => matches!(errno, Errno::ENOENT | Errno::EEXIST),
        // The destination can have moved under the source.
        Workload::Moves => matches!(errno, Errno::ENOENT | Errno::EINVAL),
        Workload::Revivals => match operation.call {
            Call::Lookup | Call::Read | Call::Unlink => errno == Errno::ENOENT,
            Call::RemoveDirectory => errno == Errno::ENOTEMPTY,
            _ => false,
        },
        Workload::Directories => matches!(errno, Errno::ENOENT | Errno::EEXIST | Errno::ENOTEMPTY | Errno::EINVAL),
    };
    report.add_case(Check::DocumentedErrors, is_expected || operation.is_unavailable(), || {
        format!("{errno}: {operation:?}")
    });
}

fn check_quorum_loss<'a>(
    history: &History,
    fault: &Fault,
    operations: impl Iterator<Item = &'a Operation>,
    report: &mut Report,
) {
    for mutation in operations.filter(|operation| operation.is_mutation()) {
        if is_within_fault(history, mutation.start, fault) && is_within_fault(history, mutation.end, fault) {
            report.add_case(Check::NoWriteWithoutQuorum, !mutation.is_acknowledged(), || {
                format!("{mutation:?} in {fault:?}")
            });
        }
    }
}

/// With one node down or catching up, no mutation at its site fails or takes longer than the limit.
fn check_failover<'a>(fault: &Fault, operations: impl Iterator<Item = &'a Operation>, report: &mut Report) {
    let get_delay = |mutation: &Operation| mutation.end - mutation.start.max(fault.start);
    let mutations = operations.filter(|operation| operation.is_mutation());
    let Some(worst) = mutations.max_by_key(|mutation| (mutation.is_unavailable(), get_delay(mutation))) else { return };
    report.add_duration(&format!("longest write during {:?}", fault.kind), get_delay(worst));
    let is_in_time = !worst.is_unavailable() && get_delay(worst) <= FAILOVER_LIMIT;
    report.add_case(Check::FailoverTime, is_in_time, || format!("{worst:?} in {fault:?}"));
}

/// At a site that has all of its nodes, a paused mount delays the mutations of the others only until its leases expire.
fn check_mount_pause<'a>(
    history: &History,
    fault: &Fault,
    operations: impl Iterator<Item = &'a Operation>,
    report: &mut Report,
) {
    let get_delay = |mutation: &Operation| mutation.slowest_system_call.1;
    let mutations = operations.filter(|operation| operation.is_mutation() && !overlaps_node_fault(history, operation));
    let Some(worst) = mutations.max_by_key(|mutation| (mutation.is_unavailable(), get_delay(mutation))) else { return };
    report.add_duration("longest write during MountPause", get_delay(worst));
    let is_in_time = !worst.is_unavailable() && get_delay(worst) <= LEASE_DELAY_LIMIT;
    report.add_case(Check::LeaseDelay, is_in_time, || format!("{worst:?} in {fault:?}"));
}

/// A site that has lost links, and has all of its nodes, answers every call without waiting.
fn check_network_fault<'a>(
    history: &History,
    fault: &Fault,
    operations: impl Iterator<Item = &'a Operation>,
    report: &mut Report,
) {
    for operation in operations.filter(|operation| is_within_fault(history, operation.start, fault)) {
        if !is_read_slowest(operation) && !overlaps_node_fault(history, operation) {
            let duration = operation.end - operation.start;
            report.add_duration("call during a network fault", duration);
            let is_local = !operation.is_unavailable() && duration <= PARTITION_LATENCY_LIMIT;
            report.add_case(Check::PartitionLatency, is_local, || format!("{operation:?} in {fault:?}"));
        }
    }
}
