//! The runtime and the disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_runtime_host::{HostDisk, run_on_runtime};
use tokio::sync::Mutex;

#[test]
#[should_panic(expected = "broken invariant")]
fn panic_in_a_task_propagates() {
    run_on_runtime(async |runtime| {
        runtime.spawn(async { panic!("broken invariant") });
        std::future::pending::<()>().await;
    });
}

#[test]
fn background_jobs_have_a_lower_priority_and_leave_the_blocking_threads_free() {
    let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
    run_on_runtime(async |runtime| {
        let (normal, mutex) = (get_nice_value(), Arc::new(Mutex::new(())));
        let guard = mutex.clone().lock_owned().await;
        let start_job = |mutex: Arc<Mutex<()>>| {
            runtime.run_in_background(move || {
                drop(mutex.blocking_lock());
                get_nice_value()
            })
        };
        let jobs = Vec::from_iter(std::iter::repeat_n(mutex, 64).map(start_job));
        let blocking_job = runtime.run_blocking(get_nice_value);
        let result = runtime.run_with_timeout(Duration::from_secs(60), blocking_job).await;
        drop(guard);
        assert_eq!(result, Ok(normal));
        assert_eq!(join_all(jobs).await, [19.min(normal + 10); 64]);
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

#[test]
fn an_event_loop_waits_for_its_log_write_even_if_its_runtime_is_leaked() {
    let (sender, receiver) = std::sync::mpsc::channel();
    run_on_runtime(async |runtime| {
        runtime.spawn_log_write(Box::new(move || {
            std::thread::sleep(Duration::from_millis(50));
            sender.send(()).unwrap();
        }));
        std::mem::forget(runtime);
    });
    assert_eq!(receiver.try_recv(), Ok(()));
}
