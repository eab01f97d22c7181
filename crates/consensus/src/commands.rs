//! The data of a log entry: a sequence of commands, each preceded by its length as a little-endian `u32`.

use bytes::Bytes;

const LENGTH_BYTES: usize = size_of::<u32>();
/// An entry exceeds this size only if it holds a single command.
const MAX_PACKED_BYTES: usize = 1 << 20;

/// The commands that were proposed since the last turn.
#[derive(Default)]
pub struct CommandQueue {
    commands: Vec<Bytes>,
    byte_count: usize,
}

impl CommandQueue {
    /// Returns the number of bytes that `command` will take in its entry.
    pub fn push_command(&mut self, command: Bytes) -> usize {
        let packed_size = get_packed_size(&command);
        self.commands.push(command);
        self.byte_count += packed_size;
        packed_size
    }

    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Empties the queue into the data of as few entries as [`MAX_PACKED_BYTES`] allows.
    pub fn pack_entries(&mut self) -> Vec<Bytes> {
        let mut entries = Vec::new();
        let mut remaining = self.commands.as_slice();
        while let Some(first) = remaining.first() {
            let (mut command_count, mut byte_count) = (1, get_packed_size(first));
            while let Some(size) = remaining.get(command_count).map(get_packed_size)
                && byte_count + size <= MAX_PACKED_BYTES
            {
                command_count += 1;
                byte_count += size;
            }
            let mut data = Vec::with_capacity(byte_count);
            for command in &remaining[..command_count] {
                data.extend_from_slice(&(command.len() as u32).to_le_bytes());
                data.extend_from_slice(command);
            }
            entries.push(data.into());
            remaining = &remaining[command_count..];
        }
        self.commands.clear();
        self.byte_count = 0;
        entries
    }
}

fn get_packed_size(command: &Bytes) -> usize {
    LENGTH_BYTES + command.len()
}

/// The commands of one entry, as slices of `data`. Iteration stops at a length that exceeds the remaining bytes.
pub fn unpack_commands(mut data: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let (length, remainder) = data.split_first_chunk::<LENGTH_BYTES>()?;
        let length = Some(u32::from_le_bytes(*length) as usize).filter(|&length| length <= remainder.len())?;
        bytes::Buf::advance(&mut data, LENGTH_BYTES);
        Some(data.split_to(length))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packing_preserves_commands_and_bounds_entries() {
        let commands =
            [0, 100, 500, 3 << 20, 600_000, 600_000, 0].map(|length| Bytes::from(vec![length as u8; length]));
        let mut queue = CommandQueue::default();
        let byte_count: usize = commands.iter().map(|command| queue.push_command(command.clone())).sum();
        let entries = queue.pack_entries();
        assert!(queue.is_empty());
        assert_eq!(entries.len(), 4);
        assert_eq!(entries.iter().map(Bytes::len).sum::<usize>(), byte_count);
        assert!(entries.into_iter().flat_map(unpack_commands).eq(commands));
    }

    #[test]
    fn unpacking_stops_at_an_invalid_length() {
        let data = Bytes::from_static(b"\x01\0\0\0a\xff\xff\xff\xffb");
        assert_eq!(unpack_commands(data).collect::<Vec<_>>(), ["a"]);
    }
}
