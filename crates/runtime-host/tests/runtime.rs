//! The runtime and the disk.

use std::io;

use pandofs_runtime_host::{HostDisk, run_on_runtime};

#[test]
#[should_panic(expected = "broken invariant")]
fn panic_in_a_task_propagates() {
    run_on_runtime(async |runtime| {
        runtime.spawn(async { panic!("broken invariant") });
        std::future::pending::<()>().await;
    });
}

#[test]
fn disk_is_used_from_blocking_jobs() {
    let root = tempfile::tempdir().unwrap();
    let disk = HostDisk::open(&root.path().join("missing/directory")).unwrap();
    let job = move || {
        disk.open_file("first")?.write_at(b"data", 2)?;
        disk.open_file("second")?.sync_data()?;
        disk.rename_file("first", "third")?;
        disk.sync_directory()?;
        assert_eq!(disk.list_files()?, ["second", "third"]);

        let (file, mut buffer) = (disk.open_file("third")?, [1; 6]);
        file.read_at(&mut buffer, 0)?;
        assert_eq!(&buffer, b"\0\0data");
        assert_eq!(file.read_at(&mut buffer, 1).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        assert!(disk.get_usage()?.total_bytes > 0);
        disk.remove_file("third")
    };
    run_on_runtime(async |runtime| runtime.run_blocking(job).await).unwrap();
}
