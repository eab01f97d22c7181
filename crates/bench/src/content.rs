//! File content that is incompressible, and that a reader can recompute from a seed.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::outcome::{Failure, ensure_answer};

pub fn generate_content(seed: u64, length: usize) -> Vec<u8> {
    let mut content = vec![0; length];
    Pcg64Mcg::seed_from_u64(seed).fill_bytes(&mut content);
    content
}

pub fn check_content(actual: &[u8], expected: &[u8]) -> Result<(), Failure> {
    let (actual_length, expected_length) = (actual.len(), expected.len());
    ensure_answer!(actual_length == expected_length, "read {actual_length} bytes, expected {expected_length}");
    ensure_answer!(actual == expected, "the {actual_length} bytes read differ from those written");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_generated_content_passes() {
        let content = generate_content(7, 128);
        assert!(check_content(&generate_content(7, 128), &content).is_ok());
        assert!(check_content(&generate_content(8, 128), &content).is_err());
        assert!(check_content(&content[..127], &content).is_err());
    }
}
