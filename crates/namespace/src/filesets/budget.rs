//! Decides whether a change of usage fits the quotas of a fileset.
//!
//! The usage is a sum over all data shards. Between two measurements of it, an event loop admits only a small share of the room
//! that the last one has left. Beyond that share, a call needs a measurement that has started after its arrival, and only such a
//! one refuses it. So calls far from a quota send no message, and those near it see every call that has returned before them.

use std::time::Duration;

use pandofs_protocol::{FilesetUsage, Policy, Usage};

/// Merges and other event loops change the usage too, so an older measurement admits nothing.
const MAX_MEASUREMENT_AGE: Duration = Duration::from_millis(500);
/// All event loops of a site together admit this fraction of the room without a further measurement.
const ROOM_DIVISOR: i128 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Admitted,
    Refused,
    NeedsMeasurement,
}

pub(crate) struct Budget {
    /// The monotonic time before the first shard was read.
    started_at: Duration,
    measured: FilesetUsage,
    /// The growth that this event loop has admitted since. A call that runs again counts again, which only ends the share sooner.
    admitted: FilesetUsage,
    shard_count: usize,
}

impl Budget {
    pub fn new(started_at: Duration, measured: FilesetUsage, shard_count: usize) -> Self {
        Self { started_at, measured, admitted: FilesetUsage::default(), shard_count }
    }

    pub fn is_measured_since(&self, time: Duration) -> bool {
        self.started_at >= time
    }

    pub fn is_recent(&self, now: Duration) -> bool {
        now < self.started_at + MAX_MEASUREMENT_AGE
    }

    /// `change` is all that the call adds, and `arrived_at` is set if it has waited for a measurement since that time.
    pub fn admit_change(
        &mut self,
        policy: &Policy,
        change: &FilesetUsage,
        arrived_at: Option<Duration>,
        now: Duration,
    ) -> Verdict {
        let is_current = arrived_at.is_some_and(|time| self.is_measured_since(time));
        for uid in list_limited_uids(policy, change) {
            let quota = policy.get_quota(uid);
            let [measured, admitted, growth] = [&self.measured, &self.admitted, change].map(|each| each.get_usage(uid));
            let get_fields: [fn(Usage) -> i128; 2] = [|usage| usage.bytes, |usage| usage.file_count.into()];
            for (limit, get_field) in [quota.bytes, quota.file_count].into_iter().zip(get_fields) {
                let Some(limit) = limit.filter(|_| get_field(growth) > 0) else { continue };
                let room = i128::from(limit) - get_field(measured);
                let share = room / ROOM_DIVISOR / self.shard_count as i128;
                let is_within_share = self.is_recent(now) && get_field(admitted) + get_field(growth) <= share;
                if is_current && get_field(growth) > room {
                    return Verdict::Refused;
                } else if !is_current && !is_within_share {
                    return Verdict::NeedsMeasurement;
                }
            }
        }
        self.record_admission(change);
        Verdict::Admitted
    }

    pub fn record_admission(&mut self, change: &FilesetUsage) {
        for (&uid, usage) in &change.users {
            self.admitted.add_usage(uid, Usage { bytes: usage.bytes.max(0), file_count: usage.file_count.max(0) });
        }
    }

    /// The part of [`Self::get_byte_room`] on which a writer can rely without a further measurement.
    pub fn get_byte_share(&self, policy: &Policy, uid: u32, now: Duration) -> u64 {
        let share = self.get_byte_room(policy, uid) / ROOM_DIVISOR as u64 / self.shard_count as u64;
        if self.is_recent(now) { share.saturating_sub(self.admitted.total.to_unsigned().0) } else { 0 }
    }

    /// The bytes that the files of `uid` can have gained since the measurement without exceeding a quota.
    pub fn get_byte_room(&self, policy: &Policy, uid: u32) -> u64 {
        let get_room =
            |uid| Some(policy.get_quota(uid).bytes?.saturating_sub(self.measured.get_usage(uid).to_unsigned().0));
        [None, Some(uid)].into_iter().filter_map(get_room).min().unwrap_or(u64::MAX)
    }
}

/// The quotas of `policy` that limit something which `change` increases. `None` is that of the whole fileset.
pub(crate) fn list_limited_uids(policy: &Policy, change: &FilesetUsage) -> impl Iterator<Item = Option<u32>> {
    change.users.keys().copied().map(Some).chain([None]).filter(|&uid| {
        let (quota, growth) = (policy.get_quota(uid), change.get_usage(uid));
        quota.bytes.is_some() && growth.bytes > 0 || quota.file_count.is_some() && growth.file_count > 0
    })
}

#[cfg(test)]
mod tests {
    use pandofs_protocol::PolicySetting;

    use super::*;

    const START: Duration = Duration::from_secs(10);

    fn create_usage(parts: &[(u32, i128)]) -> FilesetUsage {
        let mut usage = FilesetUsage::default();
        parts.iter().for_each(|&(uid, bytes)| usage.add_usage(uid, Usage { bytes, file_count: 0 }));
        usage
    }

    fn create_policy(uid: Option<u32>, limit: u64) -> Policy {
        let mut policy = Policy::default();
        policy.apply_setting(Default::default(), PolicySetting::ByteQuota { uid, limit });
        policy
    }

    #[test]
    fn earlier_measurement_admits_only_a_share_for_a_short_time() {
        let (policy, mut budget) = (create_policy(None, 4200), Budget::new(START, create_usage(&[(7, 1000)]), 4));
        let mut admit = |bytes, now| budget.admit_change(&policy, &create_usage(&[(7, bytes)]), None, now);
        assert_eq!(admit(60, START), Verdict::Admitted);
        assert_eq!(admit(41, START), Verdict::NeedsMeasurement);
        assert_eq!(admit(40, START + MAX_MEASUREMENT_AGE), Verdict::NeedsMeasurement);
        assert_eq!(admit(40, START), Verdict::Admitted);
        assert_eq!(admit(9000, START), Verdict::NeedsMeasurement);
    }

    #[test]
    fn current_measurement_admits_exactly_the_room() {
        let (policy, mut budget) =
            (create_policy(Some(7), 1500), Budget::new(START, create_usage(&[(7, 1000), (8, 9000)]), 4));
        let mut admit =
            |parts: &[_], arrived_at| budget.admit_change(&policy, &create_usage(parts), Some(arrived_at), START);
        assert_eq!(admit(&[(7, 501)], START), Verdict::Refused);
        assert_eq!(admit(&[(7, 501), (8, -501)], START), Verdict::Refused);
        assert_eq!(admit(&[(7, 501)], START + Duration::from_nanos(1)), Verdict::NeedsMeasurement);
        assert_eq!(admit(&[(7, 500)], START), Verdict::Admitted);
        assert_eq!(admit(&[(8, 5000)], START), Verdict::Admitted);
    }

    #[test]
    fn change_without_growth_is_admitted_beyond_the_quota() {
        let (policy, mut budget) = (create_policy(None, 10), Budget::new(START, create_usage(&[(7, 1000)]), 4));
        for parts in [&[(7, -5)][..], &[(7, -5), (8, 5)]] {
            assert_eq!(budget.admit_change(&policy, &create_usage(parts), None, START * 2), Verdict::Admitted);
        }
    }
}
