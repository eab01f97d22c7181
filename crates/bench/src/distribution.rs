//! Random choices.

use rand::RngExt;
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};

pub type Random = Pcg64Mcg;

const ZIPF_EXPONENT: f64 = 0.99;

/// Draws rank `k`, from 0, with a probability proportional to `(k + 1) ^ -0.99`.
#[derive(Serialize, Deserialize)]
pub struct Zipf {
    cumulative_weights: Vec<f64>,
}

impl Zipf {
    pub fn new(rank_count: usize) -> Self {
        let add_weight = |sum: &mut f64, rank: usize| {
            *sum += (rank as f64).powf(-ZIPF_EXPONENT);
            Some(*sum)
        };
        Self { cumulative_weights: (1..=rank_count).scan(0.0, add_weight).collect() }
    }

    pub fn draw_rank(&self, random: &mut Random) -> usize {
        let (total, others) = self.cumulative_weights.split_last().expect("there is at least one rank");
        let point = random.random::<f64>() * total;
        others.partition_point(|&weight| weight <= point)
    }
}

/// Draws from a mix whose percentages add up to 100.
pub fn draw_from_mix<T: Copy>(mix: &[(T, u32)], random: &mut Random) -> T {
    let mut point = random.random_range(0..100);
    for &(item, percentage) in mix {
        if point < percentage {
            return item;
        }
        point -= percentage;
    }
    unreachable!("the percentages of a mix add up to 100")
}

/// The objects that one worker holds and no call is using.
pub struct Pool<T> {
    objects: Vec<T>,
}

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Self { objects: Vec::new() }
    }
}

impl<T> Pool<T> {
    /// Objects beyond this count stay in the file system, but are not used again.
    const CAPACITY: usize = 1 << 20;
    /// A pool of this size gives nothing to other sites.
    const RESERVE: usize = 16;

    pub fn insert_object(&mut self, object: T, random: &mut Random) {
        if self.objects.len() >= Self::CAPACITY {
            self.take_object(random);
        }
        self.objects.push(object);
    }

    /// Removes a uniformly chosen object.
    pub fn take_object(&mut self, random: &mut Random) -> Option<T> {
        self.take_matching_object(random, |_| true)
    }

    /// Removes the first object that satisfies `is_match`, starting at a random index.
    pub fn take_matching_object(&mut self, random: &mut Random, is_match: impl Fn(&T) -> bool) -> Option<T> {
        let start = random.random_range(0..self.objects.len().max(1));
        let index = (start..self.objects.len()).chain(0..start).find(|&index| is_match(&self.objects[index]))?;
        Some(self.objects.swap_remove(index))
    }

    pub fn has_surplus(&self) -> bool {
        self.objects.len() > Self::RESERVE
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn zipf_frequencies_follow_the_exponent() {
        let (zipf, mut random, mut counts) = (Zipf::new(100), Random::seed_from_u64(1), [0.0f64; 100]);
        (0..1_000_000).for_each(|_| counts[zipf.draw_rank(&mut random)] += 1.0);
        for rank in [2, 10, 100] {
            let ratio = counts[0] / counts[rank - 1] / (rank as f64).powf(0.99);
            assert!((0.93..1.07).contains(&ratio), "rank {rank}: {ratio}");
        }
    }

    #[test]
    fn a_mix_is_drawn_with_its_percentages() {
        let (mut random, mut counts) = (Random::seed_from_u64(1), [0u32; 3]);
        (0..100_000).for_each(|_| counts[draw_from_mix(&[(0, 70), (1, 29), (2, 1)], &mut random)] += 1);
        assert_eq!(counts.map(|count| (count + 500) / 1000), [70, 29, 1]);
    }
}
