//! Behaviour that depends on the kernel's side of a mount: its page cache, offsets and credentials.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime};

use rustix::fs::{Mode, OFlags};

use crate::harness::TestCluster;

/// Returns a cluster of one site, with its two mounts.
pub fn start_two_mounts() -> (TestCluster, [PathBuf; 2]) {
    let cluster = TestCluster::start("--sites 1 --mounts 2");
    let mounts = cluster.load_summary().sites.swap_remove(0).mounts.try_into().unwrap();
    (cluster, mounts)
}

fn open_for_append(path: &Path) -> File {
    OpenOptions::new().create(true).append(true).open(path).unwrap()
}

fn read_remaining_text(file: &mut File) -> String {
    let mut text = String::new();
    file.read_to_string(&mut text).unwrap();
    text
}

#[test]
fn no_stale_page_is_read() {
    let (_cluster, [first, second]) = start_two_mounts();
    let set_content = |content: &str| {
        let mut file = File::create(second.join("f")).unwrap();
        file.write_all(content.as_bytes()).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::new(5, 7)).unwrap();
    };
    for content in ["old", "new"] {
        set_content(content);
        assert_eq!(fs::read_to_string(first.join("f")).unwrap(), content);
        assert_eq!(first.join("f").metadata().unwrap().mtime_nsec(), 7);
    }

    let mut reader = File::open(first.join("f")).unwrap();
    assert_eq!(read_remaining_text(&mut reader), "new");
    for mount in [&first, &second, &first, &second] {
        open_for_append(&mount.join("f")).write_all(b"more").unwrap();
        // Unlike `read_to_string`, a bare `read` does not ask for the size first.
        let mut buffer = [0; 16];
        let byte_count = reader.read(&mut buffer).unwrap();
        assert_eq!(&buffer[..byte_count], b"more");
    }

    let writer = File::create(first.join("g")).unwrap();
    let (reader, mut buffer) = (File::open(first.join("g")).unwrap(), [0; 3]);
    for content in [b"old", b"new"] {
        writer.write_all_at(content, 5000).unwrap();
        reader.read_exact_at(&mut buffer, 5000).unwrap();
        assert_eq!(&buffer, content);
    }

    fs::copy("/bin/echo", second.join("echo")).unwrap();
    assert_eq!(Command::new(first.join("echo")).arg("executed").output().unwrap().stdout, b"executed\n");
}

#[test]
fn appends_through_two_mounts_stay_whole() {
    const RECORD_BYTES: usize = 3000;
    let (_cluster, mounts) = start_two_mounts();
    thread::scope(|scope| {
        for writer in 0..4 {
            let path = mounts[usize::from(writer % 2)].join("log");
            scope.spawn(move || {
                (0..25).for_each(|_| open_for_append(&path).write_all(&[writer; RECORD_BYTES]).unwrap())
            });
        }
    });
    let mut record_counts = [0; 4];
    for record in fs::read(mounts[0].join("log")).unwrap().chunks(RECORD_BYTES) {
        assert!(record == [record[0]; RECORD_BYTES]);
        record_counts[usize::from(record[0])] += 1;
    }
    assert_eq!(record_counts, [25; 4]);
}

#[test]
fn a_name_that_renames_replace_is_always_readable() {
    let (_cluster, [first, second]) = start_two_mounts();
    let replace_names = |writer: u32| {
        let temporary = first.join(format!("temporary-{writer}"));
        fs::write(&temporary, "content").unwrap();
        fs::rename(&temporary, first.join("file")).unwrap();
        symlink("file", &temporary).unwrap();
        fs::rename(&temporary, first.join("link")).unwrap();
    };
    replace_names(0);
    thread::scope(|scope| {
        let writers = [0, 1, 2].map(|writer| scope.spawn(move || (0..100).for_each(|_| replace_names(writer))));
        while !writers.iter().all(|writer| writer.is_finished()) {
            assert_eq!(fs::read_to_string(second.join("link")).unwrap(), "content");
        }
    });
}

#[test]
fn handles_on_concurrent_versions_do_not_share_pages() {
    let cluster = TestCluster::start("--sites 2 --wan none");
    let [local, remote] = cluster.list_mounts().try_into().unwrap();
    fs::write(local.join("f"), "llll").unwrap();
    fs::set_permissions(local.join("f"), Permissions::from_mode(0o640)).unwrap();
    let mut writer = OpenOptions::new().read(true).write(true).open(local.join("f")).unwrap();
    cluster.sync_sites();
    fs::write(remote.join("f"), "rrrrrr").unwrap();
    cluster.sync_sites();

    assert_eq!(fs::read_to_string(local.join("f")).unwrap(), "rrrrrr");
    assert_eq!(read_remaining_text(&mut writer), "llll");
    writer.write_all_at(b"L", 0).unwrap();
    drop(writer);
    let tree = cluster.assert_converged();
    let mut versions: Vec<_> = tree.into_values().map(|entry| (entry.content.unwrap(), entry.mode & 0o777)).collect();
    versions.sort();
    assert_eq!(versions, [(b"Llll".to_vec(), 0o640), (b"rrrrrr".to_vec(), 0o640)]);
}

#[test]
fn one_of_two_equal_renames_succeeds() {
    let (_cluster, mounts) = start_two_mounts();
    for round in 0..200 {
        fs::write(mounts[0].join("a"), "").unwrap();
        let rename = |index: usize| {
            thread::sleep(Duration::from_micros(index as u64 * round * 15));
            fs::rename(mounts[index].join("a"), mounts[index].join("b")).map_err(|error| error.kind())
        };
        let mut results = thread::scope(|scope| {
            [0, 1].map(|index| scope.spawn(move || rename(index))).map(|each| each.join().unwrap())
        });
        results.sort();
        assert_eq!(results, [Ok(()), Err(std::io::ErrorKind::NotFound)], "round {round}");
    }
}

/// To the mount, these two lookups look like those of a `rename` that has lost a race.
#[test]
fn a_name_is_usable_right_after_a_lookup_of_its_former_name() {
    let (_cluster, mounts) = start_two_mounts();
    fs::create_dir(mounts[0].join("directory")).unwrap();
    fs::write(mounts[0].join("directory/child"), "text").unwrap();
    fs::write(mounts[0].join("file"), "text").unwrap();
    symlink("new-file", mounts[0].join("symlink")).unwrap();
    for (name, new_path) in [("directory", "new-directory/child"), ("file", "new-file"), ("symlink", "new-symlink")] {
        // `O_PATH` sends no request after the lookup.
        let _handle = rustix::fs::open(mounts[0].join(name), OFlags::PATH | OFlags::NOFOLLOW, Mode::empty()).unwrap();
        fs::rename(mounts[1].join(name), mounts[1].join(format!("new-{name}"))).unwrap();
        assert_eq!(fs::read_to_string(mounts[0].join(new_path)).unwrap(), "text", "{name}");
    }
}
