//! The positions of a listing between two names with one hash. Any other position is a hash.

use bytes::Bytes;
use pandofs_client::NameHash;
use pandofs_runtime::HashMap;

const FIRST_POSITION: u64 = NameHash::END.0 + 1;
/// Leaves room for `.` and `..` in an `off_t`.
const POSITION_COUNT: u64 = NameHash::END.0 - 3;

/// For each position that a handle has returned: its hash, and the names with that hash that precede it.
#[derive(Default)]
pub(crate) struct CollisionPositions(HashMap<u64, (NameHash, Vec<Bytes>)>);

impl CollisionPositions {
    /// The position encodes `hash`, or one just below it. So another handle repeats `names` rather than missing any.
    pub fn encode_position(&mut self, hash: NameHash, names: &[Bytes]) -> u64 {
        let (mut index, value) = (hash.0.min(POSITION_COUNT - 1), (hash, names.to_vec()));
        while *self.0.entry(FIRST_POSITION + index).or_insert_with(|| value.clone()) != value {
            index = index.checked_sub(1).unwrap_or(POSITION_COUNT - 1);
        }
        FIRST_POSITION + index
    }

    /// The cursor at any `position`, and the names to skip there.
    pub fn decode_position(&self, position: u64) -> (NameHash, Vec<Bytes>) {
        let cursor = NameHash(
            position.checked_sub(FIRST_POSITION).filter(|&index| index < POSITION_COUNT - 1).unwrap_or(position),
        );
        self.0.get(&position).cloned().unwrap_or((cursor, Vec::new()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_position_among_equal_hashes_is_distinct() {
        let (mut positions, names) = (CollisionPositions::default(), ["a", "b"].map(Bytes::from));
        for hash in [NameHash::START, NameHash(77), NameHash(NameHash::END.0 - 1)] {
            let encoded = [1, 2].map(|count| (count, positions.encode_position(hash, &names[..count])));
            for (count, position) in encoded {
                assert!(position + 2 <= i64::MAX as u64);
                assert_eq!(positions.decode_position(position), (hash, names[..count].to_vec()));
            }
        }
        let position = positions.encode_position(NameHash(77), &names[..1]);
        assert_eq!(CollisionPositions::default().decode_position(position), (NameHash(77), Vec::new()));
    }
}
