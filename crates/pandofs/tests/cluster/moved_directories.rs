//! Directories that another mount has moved, while this mount's kernel has cached their old parents.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use rustix::fs::{Mode, mkdirat, renameat};
use rustix::io::Errno;

use crate::mount::start_two_mounts;

fn create_directories(root: &Path, paths: &[&str]) {
    paths.iter().for_each(|path| fs::create_dir_all(root.join(path)).unwrap());
}

#[track_caller]
fn move_entry(root: &Path, source: &str, target: &str) {
    fs::rename(root.join(source), root.join(target)).unwrap();
}

/// A path through the dentry that `directory` holds, as a working directory does.
fn get_descriptor_path(directory: &File) -> PathBuf {
    format!("/proc/self/fd/{}", directory.as_raw_fd()).into()
}

fn get_inode(path: PathBuf) -> u64 {
    path.metadata().unwrap().ino()
}

#[test]
fn directory_that_another_mount_moved_can_be_renamed() {
    let (_cluster, mounts) = start_two_mounts();
    for (case, target, is_open) in [("1", "r/d", false), ("2", "p/d", false), ("3", "r/d", true), ("4", "q/e", true)] {
        let [first, second] = mounts.each_ref().map(|mount| mount.join(case));
        create_directories(&first, &["p/d/child", "q", "r"]);
        let (inode, directory) =
            (get_inode(first.join("p/d")), is_open.then(|| File::open(first.join("p/d")).unwrap()));
        move_entry(&second, "p/d", "q/d");
        move_entry(&first, "q/d", target);
        assert_eq!([&first, &second].map(|root| get_inode(root.join(target))), [inode; 2]);
        move_entry(&first, &format!("{target}/child"), "child");
        if let Some(directory) = directory {
            fs::write(get_descriptor_path(&directory).join("file"), "content").unwrap();
            assert_eq!(fs::read_to_string(first.join(target).join("file")).unwrap(), "content");
        }
    }

    let [first, second] = &mounts;
    create_directories(first, &["p/source", "p/target", "q", "r"]);
    let inode = get_inode(first.join("p/source"));
    move_entry(second, "p/source", "q/source");
    move_entry(second, "p/target", "r/target");
    move_entry(first, "q/source", "r/target");
    assert_eq!(get_inode(second.join("r/target")), inode);
}

#[test]
fn open_directory_follows_moves_and_can_reach_its_former_parent() {
    let (_cluster, [first, second]) = start_two_mounts();
    create_directories(&first, &["a/b", "p", "q"]);
    let directory = File::open(first.join("a/b")).unwrap();
    let (path, inode) = (get_descriptor_path(&directory), get_inode(first.join("a")));
    move_entry(&first, "a", "p/a");
    move_entry(&first, "p/a/b", "p/a/c");
    assert_eq!(path.read_link().unwrap(), first.join("p/a/c"));
    move_entry(&second, "p/a", "q/a");
    for _ in 0..2 {
        assert_eq!(get_inode(first.join("q/a")), inode);
        assert_eq!(path.read_link().unwrap(), first.join("q/a/c"));
    }

    move_entry(&second, "q/a/c", "c");
    move_entry(&second, "q/a", "c/a");
    assert_eq!(get_inode(path.join("a")), inode);
    assert_eq!(get_inode(first.join("c/a")), inode);
}

/// `mkdir` holds the lock of the new parent, so its lookup gives the moved directory a second node.
#[test]
fn a_change_through_one_node_of_a_moved_directory_is_visible_through_the_other() {
    let (_cluster, mounts) = start_two_mounts();
    for round in 0..12 {
        let [first, second] = mounts.each_ref().map(|mount| mount.join(round.to_string()));
        create_directories(&second, &["p/d/child", "q"]);
        fs::write(second.join("p/d/file"), "").unwrap();
        let directory = File::open(first.join("p/d")).unwrap();
        let mut paths = [get_descriptor_path(&directory), first.join("q/d")];
        let names = ["file", "child"];
        assert!((0..20).all(|_| names.iter().all(|name| paths[0].join(name).exists())));
        move_entry(&second, "p/d", "q/d");
        assert_eq!(fs::create_dir(&paths[1]).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        paths.rotate_left(round % 2);
        assert!((0..20).all(|_| names.iter().all(|name| paths[0].join(name).exists())));
        match round % 3 {
            0 => fs::remove_file(paths[1].join("file")).and(fs::remove_dir(paths[1].join("child"))).unwrap(),
            _ => names.iter().for_each(|name| move_entry(&paths[1], name, &format!("new-{name}"))),
        }
        assert_eq!(names.map(|name| paths[0].join(name).exists()), [false; 2], "round {round}");
    }
}

/// The kernel checks the permissions of the directory between the two attempts of the call.
#[test]
fn rename_can_name_a_moved_directory_by_a_descriptor_and_by_its_new_name() {
    let (_cluster, mounts) = start_two_mounts();
    for round in 0..10 {
        let [first, second] = mounts.each_ref().map(|mount| mount.join(round.to_string()));
        create_directories(&first, &["a/c/child", "b"]);
        let [moved, parent] = ["a/c", "b"].map(|path| File::open(first.join(path)).unwrap());
        move_entry(&second, "a/c", "b/d");
        match round % 2 {
            0 => assert_eq!(renameat(&parent, "d", &moved, "d"), Err(Errno::INVAL)),
            _ => assert_eq!(renameat(&moved, "child", &parent, "d"), Err(Errno::NOTEMPTY)),
        }
    }
}

/// Runs `access` on each new path of a directory that the second mount moves, while the first mount is busy with renames.
/// Returns the directory's inode too.
fn access_during_renames<T>(access: impl Fn(PathBuf) -> io::Result<T>) -> (u64, Vec<io::Result<T>>) {
    let (_cluster, [first, second]) = start_two_mounts();
    create_directories(&first, &["p/d", "q", "x/busy", "y"]);
    let (inode, is_stopped) = (get_inode(first.join("p/d")), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) {
                move_entry(&first, "x/busy", "y/busy");
                move_entry(&first, "y/busy", "x/busy");
            }
        });
        let move_and_access = |[source, target]: [&str; 2]| {
            fs::rename(second.join(source), second.join(target)).and_then(|()| access(first.join(target)))
        };
        let results = [["p/d", "q/d"], ["q/d", "p/d"]].into_iter().cycle().take(40).map(move_and_access).collect();
        is_stopped.store(true, Ordering::Relaxed);
        (inode, results)
    })
}

#[test]
fn moved_directory_is_found_while_another_thread_renames() {
    let (inode, results) = access_during_renames(fs::metadata);
    assert!(results.into_iter().all(|result| result.unwrap().ino() == inode));
}

#[test]
fn mkdir_finds_a_moved_directory_while_another_thread_renames() {
    // Each descriptor keeps the old dentry in the kernel.
    let (_, results) = access_during_renames(|path| Ok((fs::create_dir(&path), File::open(&path)?)));
    for result in results {
        assert_eq!(result.unwrap().0.unwrap_err().kind(), io::ErrorKind::AlreadyExists);
    }
}

/// The renames hold the rename mutex, but the mount sees only their lookups.
#[test]
fn mkdir_finds_a_moved_directory_while_renames_of_absent_names_fail() {
    let (_cluster, [first, second]) = start_two_mounts();
    for round in 0..60 {
        let [first, second] = [&first, &second].map(|root| root.join(round.to_string()));
        create_directories(&second, &["p/d", "q", "x/busy", "y"]);
        let [_moved, parent, source, target] = ["p/d", "q", "x", "y"].map(|path| File::open(first.join(path)).unwrap());
        move_entry(&second, "p/d", "q/d");
        let barrier = Barrier::new(2);
        thread::scope(|scope| {
            scope.spawn(|| {
                barrier.wait();
                thread::sleep(Duration::from_micros(20 * (round % 20)));
                (0..20).for_each(|_| assert_eq!(renameat(&source, "absent", &target, "new"), Err(Errno::NOENT)));
            });
            barrier.wait();
            assert_eq!(mkdirat(&parent, "d", Mode::RWXU), Err(Errno::EXIST), "round {round}");
        });
    }
}

#[test]
fn rename_replaces_a_directory_that_another_mount_keeps_replacing() {
    let (_cluster, [first, second]) = start_two_mounts();
    create_directories(&first, &["target"]);
    thread::scope(|scope| {
        for (root, source) in [(&first, "first"), (&second, "second")] {
            scope.spawn(move || {
                for _ in 0..200 {
                    create_directories(root, &[source]);
                    move_entry(root, source, "target");
                }
            });
        }
    });
    for (root, name) in [(&first, "first"), (&second, "second")] {
        fs::write(root.join("target").join(name), "").unwrap();
    }
}

#[test]
fn directory_that_is_moved_away_during_its_replacement_stays_usable() {
    let (_cluster, mounts) = start_two_mounts();
    for round in 0..100 {
        let [first, second] = mounts.each_ref().map(|mount| mount.join(round.to_string()));
        create_directories(&first, &["p/source", "p/target"]);
        let (target, barrier) = (File::open(first.join("p/target")).unwrap(), Barrier::new(2));
        let target_inode = get_inode(second.join("p/target"));
        thread::scope(|scope| {
            scope.spawn(|| {
                barrier.wait();
                move_entry(&second, "p/target", "p/moved");
            });
            barrier.wait();
            thread::sleep(Duration::from_micros(10 * round));
            move_entry(&first, "p/source", "p/target");
        });
        let write_file =
            |path: PathBuf| fs::write(&path, "").unwrap_or_else(|error| panic!("round {round}, {path:?}: {error}"));
        write_file(first.join("p/moved/file"));
        // In the other order, the target was replaced, and the source was moved twice.
        if get_inode(first.join("p/moved")) == target_inode {
            write_file(format!("/proc/self/fd/{}/other", target.as_raw_fd()).into());
        }
    }
}
