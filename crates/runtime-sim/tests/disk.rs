//! What a simulated disk keeps.

use std::collections::BTreeSet;
use std::io;

use pandofs_runtime::disk::{Disk, SECTOR_BYTES};
use pandofs_runtime_sim::{SimulatedDisk, Simulation};

fn read_file(disk: &dyn Disk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut contents = vec![0; file.get_length().unwrap() as usize];
    file.read_at(&mut contents, 0).unwrap();
    contents
}

fn write_durably(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    let file = disk.open_file("temporary")?;
    file.write_at(contents, 0)?;
    file.sync_data()?;
    disk.rename_file("temporary", name)?;
    disk.sync_directory()
}

#[test]
fn power_loss_damages_only_the_sectors_of_unsynchronized_changes() {
    let (mut sector_outcomes, mut directory_outcomes) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..200 {
        let disk = SimulatedDisk::new(seed);
        write_durably(&disk, "log", &[1; SECTOR_BYTES + 1536]).unwrap();
        disk.open_file("log").unwrap().write_at(&[2; 1024], SECTOR_BYTES as u64 + 512).unwrap();
        disk.open_file("new").unwrap().sync_data().unwrap();
        disk.lose_power();
        let contents = read_file(&disk, "log");
        assert_eq!(contents[..SECTOR_BYTES], [1; SECTOR_BYTES]);
        sector_outcomes.insert([0, 512, 1024].map(|offset| contents[SECTOR_BYTES + offset]));
        directory_outcomes.insert(disk.list_files().unwrap().join(" "));
    }
    assert_eq!(sector_outcomes, [[1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2], [0xD5; 3]].into());
    assert_eq!(directory_outcomes, ["log".into(), "log new".into()].into());
}

#[test]
fn a_failed_sync_leaves_bytes_that_only_the_page_cache_has() {
    let (disk, data) = (SimulatedDisk::new(0), [1; 4 * SECTOR_BYTES]);
    write_durably(&disk, "file", &[]).unwrap();
    let file = disk.open_file("file").unwrap();
    file.write_at(&data, 0).unwrap();
    disk.set_syncs_failing(true);
    file.sync_data().unwrap_err();
    disk.set_syncs_failing(false);
    file.sync_data().unwrap();
    let stored = file.read_uncached_at(data.len(), 0).unwrap();
    assert!(read_file(&disk, "file") == data && stored != data[..]);
    disk.lose_power();
    assert!(read_file(&disk, "file") == stored);
}

#[test]
fn power_loss_interrupts_blocking_jobs() {
    let outcomes = (0..100).map(|seed| {
        let simulation = Simulation::new(seed);
        let (disk, process) = (simulation.create_disk(), simulation.start_administrator());
        write_durably(&disk, "state", b"old").unwrap();
        let shared = disk.to_shared();
        process.get_runtime().spawn_blocking(Box::new(move || drop(write_durably(&*shared, "state", b"new"))));
        process.kill_with_power_loss(&[&disk]);
        read_file(&disk, "state")
    });
    assert_eq!(BTreeSet::from_iter(outcomes), [b"old".into(), b"new".into()].into());
}

#[test]
fn truncated_bytes_read_as_zero() {
    let disk = SimulatedDisk::new(0);
    let file = disk.open_file("file").unwrap();
    file.write_at(&[1; 9000], 0).unwrap();
    file.set_length(10).unwrap();
    assert_eq!(file.read_at(&mut [0; 11], 0).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    file.set_length(9000).unwrap();
    assert_eq!(read_file(&disk, "file"), [vec![1; 10], vec![0; 8990]].concat());
}

#[test]
fn disk_can_be_full_corrupted_restored_and_wiped() {
    let disk = SimulatedDisk::new(0);
    write_durably(&disk, "file", &[1, 2]).unwrap();
    let backup = disk.create_copy();

    disk.set_capacity(2);
    let file = disk.open_file("file").unwrap();
    assert_eq!(file.write_at(&[3], 2).unwrap_err().kind(), io::ErrorKind::StorageFull);
    file.write_at(&[3], 0).unwrap();
    disk.corrupt_byte("file", 1).unwrap();
    assert_eq!(read_file(&disk, "file"), [3, !2]);

    disk.restore_from(&backup);
    assert_eq!(read_file(&disk, "file"), [1, 2]);
    disk.wipe();
    assert!(disk.list_files().unwrap().is_empty());
}
