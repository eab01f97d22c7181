//! Random choices, all drawn from the simulation's generator.

use std::time::Duration;

use pandofs_runtime_sim::Simulation;

pub trait Random {
    fn generate_index(&self, length: usize) -> usize;

    fn generate_duration(&self, maximum: Duration) -> Duration {
        Duration::from_micros(self.generate_index(maximum.as_micros() as usize + 1) as u64)
    }

    /// True with a probability of `percent` in 100.
    fn generate_bool(&self, percent: usize) -> bool {
        self.generate_index(100) < percent
    }

    fn choose<T: Clone>(&self, values: &[T]) -> T {
        values[self.generate_index(values.len())].clone()
    }

    /// Repeats each value a random number of times, from 0 to twice its weight, so that [`Self::choose`] follows another
    /// distribution in each run. Omitting some kinds of events lets the others reach deeper states.
    fn generate_mix<T: Clone>(&self, weighted_values: &[(T, usize)]) -> Vec<T> {
        let repeat_value = |(value, weight): &(T, usize)| vec![value.clone(); weight * self.generate_index(3)];
        let mut mix: Vec<_> = weighted_values.iter().flat_map(repeat_value).collect();
        mix.push(self.choose(weighted_values).0);
        mix
    }
}

impl Random for Simulation {
    fn generate_index(&self, length: usize) -> usize {
        self.generate_random_below(length as u64) as usize
    }
}
