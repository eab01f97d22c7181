//! The kernel's pages hold one version of a file, and no change becomes visible before the bytes that preceded it.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rustix::fs::{AtFlags, SeekFrom, StatxFlags, XattrFlags, seek, setxattr, statx};
use rustix::io::Errno;

use crate::harness::{TestCluster, generate_bytes, run_script};
use crate::mapping::{Mapping, read_through_pipe};
use crate::mount::start_two_mounts;

type Change = (&'static str, fn(&Path));
/// Each takes the size that `stat` has shown.
type ReadMethod = (&'static str, fn(&File, usize) -> Vec<u8>);

const READ_METHODS: [ReadMethod; 4] = [
    ("pread", read_once),
    ("mmap", |file, size| Mapping::new(file, size, false).unwrap().load_bytes()),
    ("sendfile", |file, _| read_through_pipe(file, false)),
    ("splice", |file, _| read_through_pipe(file, true)),
];

fn read_once(file: &File, size: usize) -> Vec<u8> {
    let mut buffer = vec![0; size];
    let length = file.read_at(&mut buffer, 0).unwrap();
    buffer[..length].into()
}

fn open_for_update(path: &Path) -> File {
    OpenOptions::new().read(true).write(true).open(path).unwrap()
}

/// Does not truncate the file to zero first.
fn overwrite_file(path: &Path, content: &[u8]) {
    let file = OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(content, 0).unwrap();
    file.set_len(content.len() as u64).unwrap();
}

#[test]
fn an_open_reader_reads_the_version_that_stat_has_shown() {
    let (_cluster, mounts) = start_two_mounts();
    let [writer_path, reader_path] = mounts.map(|mount| mount.join("f"));
    fs::write(&writer_path, "old").unwrap();
    let (reader, mut seed) = (File::open(&reader_path).unwrap(), 0);
    for (name, read_content) in READ_METHODS {
        for uses_path in [false, true] {
            for size in [3, 3, 5000, 300_001, 300_001, 4097, 4096] {
                seed += 1;
                let content = generate_bytes(seed, size);
                overwrite_file(&writer_path, &content);
                let metadata = if uses_path { reader_path.metadata() } else { reader.metadata() };
                assert_eq!(metadata.unwrap().len(), size as u64);
                assert!(read_content(&reader, size) == content, "{name}, size={size}, uses_path={uses_path}");
            }
        }
    }
    let mapping = Mapping::new(&reader, 4096, false).unwrap();
    mapping.load_bytes();
    overwrite_file(&writer_path, &[1; 4096]);
    reader.metadata().unwrap();
    assert!(mapping.load_bytes() == [1; 4096]);
}

/// Before Linux 5.16, a short read lowers the kernel's size only if no other file has changed since that was set.
#[test]
fn a_read_ends_at_the_smaller_size_that_stat_has_shown() {
    let (_cluster, [first, second]) = start_two_mounts();
    fs::write(first.join("f"), [1; 20_000]).unwrap();
    let reader = File::open(second.join("f")).unwrap();
    for size in [15_000, 9000, 10] {
        read_once(&reader, 10);
        overwrite_file(&first.join("f"), &vec![2; size]);
        assert_eq!(reader.metadata().unwrap().len(), size as u64);
        fs::write(second.join("other"), "text").unwrap();
        assert!(read_once(&reader, size + 100) == vec![2; size], "size={size}");
    }
}

#[test]
fn concurrent_readers_see_no_page_that_is_older_than_their_stat() {
    const UNIT_BYTES: usize = 20_000;
    let (_cluster, mounts) = start_two_mounts();
    let ([writer_path, reader_path], is_finished) = (mounts.map(|mount| mount.join("f")), AtomicBool::new(false));
    fs::write(&writer_path, [1; UNIT_BYTES]).unwrap();
    thread::scope(|scope| {
        for (name, read_content) in READ_METHODS {
            let (reader, is_finished) = (File::open(&reader_path).unwrap(), &is_finished);
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) {
                    let size = reader.metadata().unwrap().len() as usize;
                    let content = read_content(&reader, size);
                    assert!(content.len() >= size, "{name} has read {} of {size} bytes", content.len());
                    // The bytes past the size can belong to a later version than the first ones.
                    let oldest = content[..size].iter().min().copied().unwrap();
                    assert!(
                        usize::from(oldest) >= size / UNIT_BYTES,
                        "{name} has read version {oldest} at size={size}"
                    );
                }
            });
        }
        (2..=40).for_each(|version| overwrite_file(&writer_path, &vec![version; usize::from(version) * UNIT_BYTES]));
        is_finished.store(true, Ordering::Relaxed);
    });
}

#[test]
fn concurrent_versions_have_their_own_size_and_pages() {
    let cluster = TestCluster::start("--sites 2 --wan none");
    let [local, remote] = <[_; 2]>::try_from(cluster.list_mounts()).unwrap().map(|mount| mount.join("f"));
    let (old_content, new_content) = (generate_bytes(1, 9000), generate_bytes(2, 5000));
    fs::write(&local, &old_content).unwrap();
    let writer = open_for_update(&local);
    cluster.sync_sites();
    overwrite_file(&remote, &new_content);
    cluster.sync_sites();
    let reader = File::open(&local).unwrap();
    let reopened = File::open(format!("/proc/self/fd/{}", writer.as_raw_fd())).unwrap();
    for (name, read_content) in READ_METHODS {
        for (file, content) in [(&reader, &new_content), (&writer, &old_content), (&reopened, &old_content)] {
            let metadata = file.metadata().unwrap();
            assert_eq!((metadata.len() as usize, metadata.ino()), (content.len(), remote.metadata().unwrap().ino()));
            assert!(read_content(file, content.len()) == *content, "{name}");
        }
        assert_eq!(local.metadata().unwrap().len(), 5000);
    }
}

#[test]
fn no_change_is_visible_before_the_writes_that_preceded_it() {
    let (_cluster, [first, second]) = start_two_mounts();
    let changes: [Change; 11] = [
        ("create", |root| drop(File::create(root.join("new")).unwrap())),
        ("mkdir", |root| fs::create_dir(root.join("new")).unwrap()),
        ("symlink", |root| symlink("cause", root.join("new")).unwrap()),
        ("link", |root| fs::hard_link(root.join("cause"), root.join("new")).unwrap()),
        ("rename", |root| fs::rename(root.join("other"), root.join("new")).unwrap()),
        ("unlink", |root| fs::remove_file(root.join("other")).unwrap()),
        ("chmod", |root| fs::set_permissions(root.join("other"), Permissions::from_mode(0o600)).unwrap()),
        ("setxattr", |root| setxattr(root.join("other"), "user.done", b"1", XattrFlags::empty()).unwrap()),
        ("close", |root| overwrite_file(&root.join("other"), b"done")),
        ("unlock", |root| {
            let file = File::open(root.join("other")).unwrap();
            file.lock().and_then(|()| file.unlock()).unwrap();
        }),
        ("another thread", |root| {
            thread::scope(|scope| drop(scope.spawn(|| fs::create_dir(root.join("new")).unwrap())))
        }),
    ];
    for (name, make_change) in changes {
        for uses_mapping in [false, true] {
            let [root, other_root] = [&first, &second].map(|mount| mount.join(format!("{name}-{uses_mapping}")));
            fs::create_dir(&root).unwrap();
            ["cause", "other"].into_iter().for_each(|name| fs::write(root.join(name), "old").unwrap());
            let cause = OpenOptions::new().read(uses_mapping).write(true).open(root.join("cause")).unwrap();
            let mapping = uses_mapping.then(|| Mapping::new(&cause, 3, true).unwrap());
            match &mapping {
                Some(mapping) => mapping.store_bytes(0, b"new"),
                None => cause.write_all_at(b"new", 0).unwrap(),
            }
            make_change(&root);
            assert_eq!(fs::read(other_root.join("cause")).unwrap(), b"new", "{name}, uses_mapping={uses_mapping}");
        }
    }
}

/// The writer does not stop, so only the evidence of a dependency orders its bytes.
#[test]
fn a_stream_precedes_the_changes_that_follow_a_look_at_it() {
    let (cluster, [first, second]) = start_two_mounts();
    let script = format!(
        r#"first="{}" second="{}"
        dd if=/dev/zero of="$first/stream" bs=1 2> /dev/null &
        trap "kill $!; wait" EXIT
        until [ -s "$first/stream" ]; do :; done
        for round in 1 2 3 4 5 6 7 8; do
            mkdir "$first/unrelated-$round"
            size=$(stat -c %s "$first/stream")
            mkdir "$first/effect-$round"
            [ "$(stat -c %s "$second/stream")" -ge "$size" ]
        done"#,
        first.display(),
        second.display()
    );
    run_script(&cluster.get_directory(), &script);
}

#[test]
fn the_stores_to_a_mapping_are_visible_once_it_is_removed() {
    const FILE_BYTES: usize = 1 << 20;
    let (_cluster, mounts) = start_two_mounts();
    for round in 0..4 {
        let [path, other_path] = mounts.each_ref().map(|mount| mount.join(round.to_string()));
        fs::write(&path, vec![1; FILE_BYTES]).unwrap();
        // The other mount caches the file.
        let reader = File::open(&other_path).unwrap();
        (0..30).for_each(|_| drop(File::open(&other_path).unwrap()));
        let (mapping, content) =
            (Mapping::new(&open_for_update(&path), FILE_BYTES, true).unwrap(), generate_bytes(round, FILE_BYTES));
        mapping.store_bytes(0, &content);
        drop(mapping);
        let reader = if round % 2 == 0 { File::open(&other_path).unwrap() } else { reader };
        reader.metadata().unwrap();
        assert!(read_once(&reader, FILE_BYTES) == content, "round {round}");
    }
}

/// As SQLite's read-only readers do: the locked file is a mapped index of a log.
/// Each change of another thread writes the mapping back, by an invalidation that carries the size of the file.
#[test]
fn the_write_back_of_a_mapping_does_not_undo_a_truncation() {
    let (_cluster, [mount, _]) = start_two_mounts();
    fs::write(mount.join("f"), "data").unwrap();
    let file = open_for_update(&mount.join("f"));
    let mapping = Mapping::new(&file, 4096, true).unwrap();
    let create_symlinks = |thread_index| {
        (0..100).for_each(|index| symlink("f", mount.join(format!("{thread_index}-{index}"))).unwrap());
    };
    let get_kernel_size = || statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
    thread::scope(|scope| {
        let changers = Vec::from_iter((0..8).map(|index| scope.spawn(move || create_symlinks(index))));
        while !changers.iter().all(|changer| changer.is_finished()) {
            file.write_all_at(b"data", 8192).unwrap();
            mapping.store_bytes(0, b"m");
            thread::sleep(Duration::from_micros(200));
            file.set_len(100).unwrap();
            thread::sleep(Duration::from_micros(200));
            assert_eq!((get_kernel_size().unwrap().stx_size, seek(&file, SeekFrom::End(0))), (100, Ok(100)));
        }
    });
}

#[test]
fn a_lock_brings_the_other_open_files_of_its_process_up_to_date() {
    let (_cluster, [first, second]) = start_two_mounts();
    let names = ["index", "log"];
    names.iter().for_each(|name| fs::write(first.join(name), [0]).unwrap());
    let [index, log] = names.map(|name| open_for_update(&first.join(name)));
    let [index_reader, log_reader] = names.map(|name| File::open(second.join(name)).unwrap());
    let (stored, loaded) = (Mapping::new(&index, 1, true).unwrap(), Mapping::new(&index_reader, 1, false).unwrap());
    for round in 1..5 {
        index.lock().unwrap();
        log.write_all_at(&[round], 0).unwrap();
        stored.store_bytes(0, &[round]);
        index.unlock().unwrap();
        index_reader.lock_shared().unwrap();
        assert_eq!([loaded.load_bytes(), read_once(&log_reader, 1)], [[round]; 2]);
        index_reader.unlock().unwrap();
    }
}

#[test]
fn mounts_that_map_a_file_for_writing_see_each_others_stores() {
    let (_cluster, mounts) = start_two_mounts();
    let paths = mounts.map(|mount| mount.join("f"));
    fs::write(&paths[0], [0]).unwrap();
    for round in 0..6 {
        let (path, other_path) = (&paths[usize::from(round % 2)], &paths[usize::from(1 - round % 2)]);
        let mappings = [0, 1].map(|_| Mapping::new(&open_for_update(path), 1, true).unwrap());
        assert_eq!(mappings[0].load_bytes(), [round]);
        mappings[1].store_bytes(0, &[round + 1]);
        let other_mapping = Mapping::new(&open_for_update(other_path), 1, true).unwrap();
        assert_eq!(other_mapping.load_bytes(), [round + 1]);
        other_mapping.store_bytes(0, &[100]);
        assert_eq!(mappings[0].load_bytes(), [100]);
        mappings[1].store_bytes(0, &[round + 1]);
        assert_eq!(Mapping::new(&File::open(other_path).unwrap(), 1, false).unwrap().load_bytes(), [round + 1]);
    }
}

#[test]
fn the_page_of_a_mapping_does_not_undo_the_write_of_another_mount() {
    let (_cluster, mounts) = start_two_mounts();
    for refreshes_first in [false, true] {
        let [path, other_path] = mounts.each_ref().map(|mount| mount.join(refreshes_first.to_string()));
        fs::write(&path, "....").unwrap();
        let file = open_for_update(&path);
        let mapping = Mapping::new(&file, 4, true).unwrap();
        mapping.store_bytes(0, b"m");
        open_for_update(&other_path).write_all_at(b"w..grown", 2).unwrap();
        if refreshes_first {
            file.metadata().unwrap();
        }
        file.sync_all().unwrap();
        assert_eq!(mapping.load_bytes(), b"m.w.");
        assert_eq!(fs::read(&other_path).unwrap(), b"m.w..grown");
    }
}

/// These handles use the page cache, so that they can be mapped, and the kernel splits their writes at a page boundary.
#[test]
fn appends_of_readable_handles_stay_whole() {
    const RECORD_BYTES: usize = 3000;
    let (_cluster, mounts) = start_two_mounts();
    let open_log = |index: usize| File::options().read(true).append(true).create(true).open(mounts[index].join("log"));
    let (mut files, is_finished) = ([0, 1].map(|index| open_log(index).unwrap()), AtomicBool::new(false));
    thread::scope(|scope| {
        // Each of these calls commits the log.
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                mounts[0].join("log").metadata().unwrap();
                fs::set_permissions(&mounts[0], Permissions::from_mode(0o755)).unwrap();
            }
        });
        let writers = Vec::from_iter(files.iter_mut().zip(1..).map(|(file, writer)| {
            scope.spawn(move || {
                for _ in 0..100 {
                    file.write_all(&[writer; RECORD_BYTES]).unwrap();
                    if writer == 2 { file.sync_all().unwrap() } else { thread::sleep(Duration::from_millis(1)) }
                }
            })
        }));
        let results = Vec::from_iter(writers.into_iter().map(|writer| writer.join()));
        is_finished.store(true, Ordering::Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    files[0].sync_all().unwrap();
    assert_eq!(files[0].metadata().unwrap().len() as usize, 200 * RECORD_BYTES);
    let content = Mapping::new(&files[0], 200 * RECORD_BYTES, true).unwrap().load_bytes();
    assert!(content.chunks(RECORD_BYTES).all(|record| record[0] > 0 && record == [record[0]; RECORD_BYTES]));
    assert!(content == fs::read(mounts[1].join("log")).unwrap());
}

#[test]
fn sqlite_in_wal_mode_loses_no_commit_on_two_mounts() {
    let (cluster, [first, second]) = start_two_mounts();
    let script = format!(
        r#"first="{}/db" second="{}/db"
        sqlite3 "$first" 'pragma journal_mode=wal; create table events(key)' > /dev/null
        insert_rows() {{
            for key in $(seq "$2" "$3"); do echo "insert into events values ($key); select $key;"; done |
                sqlite3 "$1" 2> /dev/null || true
        }}
        insert_rows "$first" 1 30 > first.keys &
        insert_rows "$second" 31 60 > second.keys
        wait
        insert_rows "$second" 61 61 > third.keys
        sort -n first.keys second.keys third.keys > expected.keys
        sqlite3 "$first" 'select key from events order by key' | diff - expected.keys
        tail -n 1 expected.keys"#,
        first.display(),
        second.display()
    );
    assert_eq!(run_script(&cluster.get_directory(), &script), "61\n");
}

#[test]
fn a_seek_finds_holes_and_skips_no_store_to_a_mapping() {
    const MIB: u64 = 1 << 20;
    let (_cluster, [first, second]) = start_two_mounts();
    let writer = File::create(first.join("f")).unwrap();
    writer.write_all_at(b"data", MIB).and(writer.set_len(2 * MIB)).and(writer.sync_all()).unwrap();
    let reader = File::open(second.join("f")).unwrap();
    for (position, expected) in [
        (SeekFrom::Hole(0), Ok(0)),
        (SeekFrom::Data(0), Ok(MIB)),
        (SeekFrom::Hole(MIB), Ok(MIB + 4)),
        (SeekFrom::Data(MIB + 4), Err(Errno::NXIO)),
        (SeekFrom::Hole(2 * MIB), Err(Errno::NXIO)),
    ] {
        assert_eq!(seek(&reader, position), expected, "{position:?}");
    }
    let mapping = Mapping::new(&open_for_update(&second.join("f")), 4096, true).unwrap();
    mapping.store_bytes(0, b"m");
    assert_eq!(seek(&reader, SeekFrom::Data(0)), Ok(0));
}
