//! The seeded generator. It is defined here so that no library upgrade changes what a seed replays.

use std::time::Duration;

use pandofs_runtime::hash::mix_bits;

/// SplitMix64.
#[derive(Clone)]
pub(crate) struct Random(pub u64);

impl Random {
    pub fn generate(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9E37_79B9_7F4A_7C15);
        mix_bits(self.0)
    }

    pub fn generate_below(&mut self, limit: u64) -> u64 {
        self.generate() % limit
    }

    pub fn generate_bool(&mut self, probability: f64) -> bool {
        ((self.generate() >> 11) as f64) < probability * (1u64 << 53) as f64
    }

    pub fn generate_duration(&mut self, maximum: Duration) -> Duration {
        Duration::from_nanos(self.generate_below(maximum.as_nanos() as u64 + 1))
    }
}
