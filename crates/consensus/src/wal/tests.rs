//! Writes, trimming and recovery of the log on a simulated disk.

use bytes::Bytes;
use pandofs_runtime_sim::{SimulatedDisk, Simulation};

use super::frame::{ALIGNMENT, HEADER_BYTES};
use super::*;
use crate::message::Entry;
use crate::{ConsensusError, ConsensusOptions};

/// With [`write_entry`], a segment has three frames of this size.
const FRAME_BYTES: u64 = ALIGNMENT as u64;

/// The log, and the indexes of its entries.
fn recover_log(disk: &SimulatedDisk) -> Result<(Wal, Vec<u64>), ConsensusError> {
    let options =
        ConsensusOptions { segment_bytes: 2 * FRAME_BYTES, checkpoint_log_bytes: 0, ..ConsensusOptions::default() };
    let mut indexes = Vec::new();
    let wal = Wal::recover(disk.to_shared(), &options, |_, record| {
        if let LogChange::Append { first_index, .. } = record.change {
            indexes.push(first_index);
        }
    })?;
    Ok((wal, indexes))
}

fn append_entry(wal: &mut Wal, index: u64) {
    let entries = vec![Entry { term: 1, data: Bytes::from(vec![7; 800]) }];
    let state = HardState { term: index, ..HardState::default() };
    wal.append_record(Record { shard: ShardId(1), state, change: LogChange::Append { first_index: index, entries } });
}

fn write_entry(wal: &mut Wal, index: u64) {
    append_entry(wal, index);
    let written = wal.start_write(false).unwrap()().unwrap();
    wal.complete_write(written);
}

/// Entries 0 to 8, in the files `log-0` to `log-2`.
fn create_three_segments() -> SimulatedDisk {
    let disk = SimulatedDisk::new(1);
    let (mut wal, _) = recover_log(&disk).unwrap();
    (0..9).for_each(|index| write_entry(&mut wal, index));
    disk
}

#[test]
fn trimmed_files_are_reused_and_their_frames_are_ignored() {
    let disk = SimulatedDisk::new(1);
    let (mut wal, _) = recover_log(&disk).unwrap();
    wal.append_record(Record {
        shard: ShardId(2),
        state: HardState { vote: 3, ..HardState::default() },
        change: LogChange::None,
    });
    for index in 0..100 {
        wal.trim_segments(wal.get_current_segment().saturating_sub(1));
        write_entry(&mut wal, index);
    }
    disk.lose_power();
    assert_eq!(disk.list_files().unwrap().len(), 3);
    let (wal, indexes) = recover_log(&disk).unwrap();
    assert_eq!(indexes, [96, 97, 98, 99]);
    assert_eq!((wal.get_state(ShardId(1)).term, wal.get_state(ShardId(2)).vote, wal.durable_position), (99, 3, 101));
}

#[test]
fn an_invalid_last_frame_ends_the_log_and_any_other_is_damage() {
    for frame_index in 0..9 {
        for offset in [0, 9, 30, HEADER_BYTES as u64 + 1, 700] {
            let disk = create_three_segments();
            disk.corrupt_byte(&format_file_name(frame_index / 3), frame_index % 3 * FRAME_BYTES + offset).unwrap();
            match recover_log(&disk) {
                Ok((mut wal, indexes)) if frame_index == 8 => {
                    assert!(indexes.into_iter().eq(0..8));
                    write_entry(&mut wal, 8);
                    assert!(recover_log(&disk).unwrap().1.into_iter().eq(0..9));
                }
                Err(ConsensusError::Damaged(_)) if frame_index < 8 => {}
                result => panic!("frame {frame_index}, offset {offset}: {:?}", result.map(|(_, indexes)| indexes)),
            }
        }
    }
}

#[test]
fn a_missing_segment_is_damage() {
    for file_number in 0..2 {
        let disk = create_three_segments();
        disk.remove_file(&format_file_name(file_number)).unwrap();
        let error = recover_log(&disk).err().unwrap().to_string();
        assert!(error.contains(&format!("segment {file_number} is missing")), "{error}");
    }
}

#[test]
fn a_newer_format_is_refused() {
    let disk = create_three_segments();
    let file = disk.open_file(&format_file_name(2)).unwrap();
    let mut header = [0; HEADER_BYTES];
    file.read_at(&mut header, 0).unwrap();
    header[4] += 1;
    let checksum = crc32fast::hash(&header[..HEADER_BYTES - 4]);
    header[HEADER_BYTES - 4..].copy_from_slice(&checksum.to_le_bytes());
    file.write_at(&header, 0).unwrap();
    assert!(matches!(recover_log(&disk), Err(ConsensusError::UnsupportedVersion { version: 3, .. })));
}

#[test]
fn a_power_loss_during_a_write_keeps_all_earlier_frames() {
    for seed in 0..200 {
        let simulation = Simulation::new(seed);
        let (disk, process) = (simulation.create_disk(), simulation.start_administrator());
        let (mut wal, _) = recover_log(&disk).unwrap();
        (0..2).for_each(|index| write_entry(&mut wal, index));
        append_entry(&mut wal, 2);
        let write = wal.start_write(false).unwrap();
        process.get_runtime().spawn_blocking(Box::new(move || drop(write())));
        process.kill_with_power_loss(&[&disk]);
        let indexes = recover_log(&disk).unwrap().1;
        assert!(indexes.starts_with(&[0, 1]), "seed {seed}: {indexes:?}");
    }
}

#[test]
fn entries_recovered_after_a_failed_sync_survive_a_power_loss() {
    // The failed write is the first, the second and the third frame of a segment.
    for (seed, entry_count) in (0..30).zip((3..6).cycle()) {
        let disk = SimulatedDisk::new(seed);
        let (mut wal, _) = recover_log(&disk).unwrap();
        (0..entry_count).for_each(|index| write_entry(&mut wal, index));
        append_entry(&mut wal, entry_count);
        disk.set_syncs_failing(true);
        assert!(wal.start_write(false).unwrap()().is_err());
        disk.set_syncs_failing(false);
        let (mut wal, mut expected) = recover_log(&disk).unwrap();
        write_entry(&mut wal, 9);
        expected.push(9);
        disk.lose_power();
        assert_eq!(recover_log(&disk).unwrap().1, expected, "seed {seed}");
    }
}

#[test]
fn shards_share_the_read_of_a_segment_until_it_grows_or_reads_end() {
    let disk = SimulatedDisk::new(1);
    let (mut wal, _) = recover_log(&disk).unwrap();
    let count_entries = |wal: &mut Wal, shard| {
        let records = wal.prepare_read(0..=0, ShardId(shard))();
        records.iter().filter(|record| matches!(record.change, LogChange::Append { .. })).count()
    };
    write_entry(&mut wal, 0);
    assert_eq!(count_entries(&mut wal, 1), 1);
    write_entry(&mut wal, 1);
    assert_eq!(count_entries(&mut wal, 2), 0);
    // Only a further read of the file notices this.
    disk.corrupt_byte(&format_file_name(0), FRAME_BYTES + 700).unwrap();
    assert_eq!(count_entries(&mut wal, 1), 2);
    (0..20).for_each(|_| wal.read_cache.handle_tick());
    assert_eq!(count_entries(&mut wal, 1), 1);
}
