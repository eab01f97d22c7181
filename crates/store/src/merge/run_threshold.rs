//! Decides whether the writes of a merge step become an installed run.
//!
//! A run is cheaper to apply than its rows, but slows the reads of local calls until a checkpoint, and adds files. That pays only
//! if merges write far more than local calls do. Size alone does not show it, because cuts also grow when processors are busy.

use crate::StoreOptions;

/// The unused allowance that later steps inherit is at most this multiple of `min_run_bytes`.
const MAX_CARRY_FACTOR: usize = 16;

/// A token bucket of one replica. Local writes fill it, and the steps of merges drain it.
#[derive(Default)]
pub(crate) struct RunThreshold {
    /// Since the last step.
    local_bytes: usize,
    carried_bytes: usize,
}

impl RunThreshold {
    pub fn add_local_bytes(&mut self, byte_count: usize) {
        self.local_bytes = self.local_bytes.saturating_add(byte_count);
    }

    /// Counts a step that stages `byte_count` bytes, and returns whether they become a run.
    pub fn add_step(&mut self, byte_count: usize, options: &StoreOptions) -> bool {
        let added_bytes = std::mem::take(&mut self.local_bytes).saturating_mul(options.min_run_ratio);
        let allowed_bytes = added_bytes.saturating_add(self.carried_bytes);
        let max_carried_bytes = options.min_run_bytes.saturating_mul(MAX_CARRY_FACTOR);
        self.carried_bytes = allowed_bytes.saturating_sub(byte_count).min(max_carried_bytes);
        byte_count > allowed_bytes.max(options.min_run_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each merge has the bytes of the local writes before it, and those of each of its two steps, in KiB.
    fn count_runs(threshold: &mut RunThreshold, merges: &[(usize, usize)]) -> usize {
        let count_merge = |&(local_kib, step_kib): &(usize, usize)| {
            threshold.add_local_bytes(local_kib << 10);
            (0..2).filter(|_| threshold.add_step(step_kib << 10, &StoreOptions::default())).count()
        };
        merges.iter().map(count_merge).sum()
    }

    #[test]
    fn large_cuts_of_five_equally_loaded_sites_are_no_runs() {
        let merges = [(200, 400), (1000, 2000), (0, 1000), (1000, 1000)].repeat(20);
        assert_eq!(count_runs(&mut RunThreshold::default(), &merges), 0);
    }

    #[test]
    fn backlog_becomes_runs_after_any_amount_of_local_writes() {
        let mut threshold = RunThreshold::default();
        assert_eq!(count_runs(&mut threshold, &[(1 << 20, 4000), (100, 4000)]), 2);
        assert_eq!(count_runs(&mut threshold, &[(100, 4000); 10]), 20);
        assert_eq!(count_runs(&mut threshold, &[(0, 200); 10]), 0);
    }
}
