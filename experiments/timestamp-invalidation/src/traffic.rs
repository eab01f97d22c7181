//! The calls of a build farm: shared sources that are read often, private outputs, and a few shared result directories.

use crate::site::Key;

const DIRECTORY_COUNT: u64 = 2000;
const FILES_PER_DIRECTORY: u64 = 20;
const RESULT_DIRECTORY_COUNT: u64 = 4;
const PRIVATE_FILE_COUNT: u64 = 200;

/// SplitMix64.
pub struct Random(pub u64);

pub fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

impl Random {
    pub fn generate_below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix_bits(self.0) % limit
    }

    /// Approximates a Zipf distribution with exponent 1.
    fn generate_rank(&mut self, count: u64) -> u64 {
        ((count + 1) as f64).powf(self.generate_below(1 << 30) as f64 / f64::from(1 << 30)) as u64 - 1
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum CallKind {
    Stat,
    /// An open, or a lookup of an absent name, which a mount cannot tell from an open.
    Open,
    Write,
}

pub struct Call {
    pub kind: CallKind,
    /// One key for each component. The last stands for the file's name, attributes and content.
    pub path: Vec<Key>,
}

/// The proportions are those of the `eda` benchmark: 54% `stat` and `access`, 15% reads, and 31% changes.
pub fn generate_call(random: &mut Random, mount: usize) -> Call {
    let kind = match random.generate_below(100) {
        0..54 => CallKind::Stat,
        54..69 => CallKind::Open,
        _ => CallKind::Write,
    };
    // Per thousand: a source, a shared result, or else a private file.
    let (source_share, result_share) = if kind == CallKind::Write { (1, 50) } else { (800, 50) };
    let path = match random.generate_below(1000) {
        share if share < source_share => generate_source_path(random, kind == CallKind::Write),
        share if share < source_share + result_share => generate_result_path(random),
        _ => create_path(
            DIRECTORY_COUNT + RESULT_DIRECTORY_COUNT + mount as u64,
            random.generate_rank(PRIVATE_FILE_COUNT),
        ),
    };
    Call { kind, path }
}

/// A change that a merge brings from another site.
pub fn generate_remote_change(random: &mut Random) -> Key {
    let path = match random.generate_below(1000) {
        0 => generate_source_path(random, true),
        1..50 => generate_result_path(random),
        _ => create_path(1_000_000 + random.generate_below(1000), random.generate_below(PRIVATE_FILE_COUNT)),
    };
    path[path.len() - 1]
}

fn generate_source_path(random: &mut Random, is_uniform: bool) -> Vec<Key> {
    let count = DIRECTORY_COUNT * FILES_PER_DIRECTORY;
    let file = if is_uniform { random.generate_below(count) } else { mix_bits(random.generate_rank(count)) % count };
    create_path(file / FILES_PER_DIRECTORY, file % FILES_PER_DIRECTORY)
}

fn generate_result_path(random: &mut Random) -> Vec<Key> {
    create_path(DIRECTORY_COUNT + random.generate_below(RESULT_DIRECTORY_COUNT), random.generate_rank(1000))
}

/// Directory N is a child of directory N / 4, so most paths have six or seven components.
fn create_path(directory: u64, file: u64) -> Vec<Key> {
    let ancestors = std::iter::successors(Some(directory), |&child| (child > 0).then_some(child / 4));
    let mut path: Vec<_> = ancestors.map(|child| Key { parent: child / 4, name: child << 1 }).collect();
    path.reverse();
    path.push(Key { parent: directory, name: file << 1 | 1 });
    path
}
