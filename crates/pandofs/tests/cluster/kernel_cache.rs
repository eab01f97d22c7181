//! Changes through one mount while the kernel of another caches the names and attributes.

use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::harness::run_script;
use crate::mount::start_two_mounts;

/// The mode, size and content at `path`.
fn describe_file(path: &Path) -> Result<(u32, u64, String), ErrorKind> {
    let metadata = fs::symlink_metadata(path).map_err(|error| error.kind())?;
    Ok((metadata.mode() & 0o777, metadata.len(), fs::read_to_string(path).unwrap()))
}

/// Each round uses new names, because nodes do not lease what they have just recalled.
#[test]
fn a_change_is_visible_through_all_mounts_when_it_returns() {
    let (_cluster, [first, second]) = start_two_mounts();
    let changes: [fn(&Path); 7] = [
        |root| fs::write(root.join("d/f"), "longer").unwrap(),
        |root| fs::write(root.join("d/f"), "new").unwrap(),
        |root| fs::set_permissions(root.join("d/f"), Permissions::from_mode(0o600)).unwrap(),
        |root| fs::remove_file(root.join("d/f")).unwrap(),
        |root| fs::rename(root.join("d/f"), root.join("d/g")).unwrap(),
        |root| fs::rename(root.join("e/f"), root.join("d/f")).unwrap(),
        |root| fs::rename(root.join("d"), root.join("c")).and(fs::rename(root.join("e"), root.join("d"))).unwrap(),
    ];
    let describe_tree = |root: &Path| ["d/f", "d/g", "e/f"].map(|path| describe_file(&root.join(path)));
    let local = tempfile::tempdir().unwrap();
    for (round, change) in changes.iter().cycle().take(4 * changes.len()).enumerate() {
        let [local, first, second] = [local.path(), &first, &second].map(|root| root.join(round.to_string()));
        for root in [&local, &first] {
            for (directory, content) in [("d", "old"), ("e", "other")] {
                fs::create_dir_all(root.join(directory)).unwrap();
                fs::write(root.join(directory).join("f"), content).unwrap();
            }
        }
        for root in [&second, &first, &second] {
            assert_eq!(describe_tree(root), describe_tree(&local), "round {round}, before the change");
        }
        change(&local);
        change(if round % 2 == 0 { &first } else { &second });
        for root in [&second, &first] {
            assert_eq!(describe_tree(root), describe_tree(&local), "round {round}, through {root:?}");
        }
    }
}

/// The other threads keep the parent's lock busy, and renew the dentry while it is recalled.
#[test]
fn the_old_name_of_a_directory_is_gone_when_its_rename_returns_while_its_parent_is_in_use() {
    let (_cluster, [first, second]) = start_two_mounts();
    for round in 0..24 {
        let [first, second] = [&first, &second].map(|root| root.join(round.to_string()));
        fs::create_dir_all(first.join("old/child")).unwrap();
        let is_stopped = AtomicBool::new(false);
        let repeat_call = |call: &dyn Fn(u32)| (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)).for_each(call);
        let results = thread::scope(|scope| {
            scope.spawn(|| repeat_call(&|_| drop(second.join("old/child").metadata())));
            for writer in 0..round % 3 {
                let second = &second;
                scope.spawn(move || {
                    repeat_call(&|index| fs::write(second.join(format!("{writer}-{index}")), "").unwrap())
                });
            }
            let was_found = (0..50).all(|_| second.join("old/child").exists());
            let is_renamed = fs::rename(first.join("old"), first.join("new")).is_ok();
            let [has_old_name, has_new_name] = ["old", "new"].map(|name| second.join(name).exists());
            is_stopped.store(true, Ordering::Relaxed);
            [was_found, is_renamed, !has_old_name, has_new_name]
        });
        assert_eq!(results, [true; 4], "round {round}");
    }
}

/// The walks before each `stat` are answered without the directory's times.
#[test]
fn stat_of_a_directory_shows_each_change_while_walks_pass_through_it() {
    let (_cluster, [first, second]) = start_two_mounts();
    fs::create_dir_all(first.join("top/changing/child")).unwrap();
    let (written, read) = (first.join("top/changing"), second.join("top/changing"));
    let descriptor = fs::File::open(&read).unwrap();
    let describe = |metadata: fs::Metadata| (metadata.modified().unwrap(), metadata.ctime_nsec(), metadata.nlink());
    for round in 0..200 {
        fs::create_dir(written.join(round.to_string())).unwrap();
        let expected = describe(written.metadata().unwrap());
        assert!(read.join("child").exists());
        let metadata = match round % 4 {
            0 => read.metadata(),
            1 => read.join(".").metadata(),
            2 => read.join("child/..").metadata(),
            _ => descriptor.metadata(),
        };
        assert_eq!(describe(metadata.unwrap()), expected, "round {round}");
    }
}

#[test]
fn a_name_that_was_absent_is_found_when_its_creation_returns() {
    let (_cluster, [first, second]) = start_two_mounts();
    let creations: [fn(&Path); 5] = [
        |directory| fs::write(directory.join("new"), "").unwrap(),
        |directory| fs::create_dir(directory.join("new")).unwrap(),
        |directory| fs::rename(directory.join("old"), directory.join("new")).unwrap(),
        |directory| fs::hard_link(directory.join("old"), directory.join("new")).unwrap(),
        |directory| drop(run_script(directory, "pandofs clone tree new")),
    ];
    for (round, create) in creations.iter().cycle().take(4 * creations.len()).enumerate() {
        let [first, second] = [&first, &second].map(|root| root.join(round.to_string()));
        fs::create_dir_all(second.join("tree")).and(fs::write(second.join("old"), "")).unwrap();
        let is_stopped = AtomicBool::new(false);
        let is_found = thread::scope(|scope| {
            let look_up_names = || ["a", "b", "c", "d", "e", "new"].map(|name| second.join(name).exists());
            assert!((0..50).all(|_| look_up_names() == [false; 6]));
            // It renews the negative dentry until the change.
            scope.spawn(|| {
                (0..)
                    .take_while(|_| !is_stopped.load(Ordering::Relaxed))
                    .for_each(|_: u64| _ = second.join("new").exists())
            });
            create(if round % 2 == 0 { &first } else { &second });
            let is_found = second.join("new").exists();
            is_stopped.store(true, Ordering::Relaxed);
            is_found
        });
        assert!(is_found, "round {round}");
    }
}

/// Each round uses new names, because nodes do not lease what they have just recalled.
#[test]
fn restored_attributes_are_visible_in_the_same_mount_when_the_command_returns() {
    let (_cluster, [mount, _]) = start_two_mounts();
    let paths = Vec::from_iter((0..12).map(|round| mount.join(round.to_string())));
    for (round, path) in paths.iter().enumerate() {
        if round % 2 == 0 { fs::create_dir(path) } else { fs::write(path, "content") }.unwrap();
        fs::set_permissions(path, Permissions::from_mode(0o700)).unwrap();
    }
    run_script(&mount, "pandofs snapshot create before");
    for (round, path) in paths.iter().enumerate() {
        fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        let get_mode = || path.metadata().unwrap().mode() & 0o777;
        assert!((0..50).all(|_| get_mode() == 0o755));
        let is_stopped = AtomicBool::new(false);
        let mode = thread::scope(|scope| {
            // It renews the kernel's attributes until the change.
            scope.spawn(|| (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)).for_each(|_: u64| _ = get_mode()));
            run_script(&mount, &format!("pandofs snapshot restore {round} --from before"));
            let mode = get_mode();
            is_stopped.store(true, Ordering::Relaxed);
            mode
        });
        assert_eq!(mode, 0o700, "round {round}");
    }
}
