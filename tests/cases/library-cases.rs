//! Programs on the client library. Usage: library-cases CLUSTER_DIRECTORY CASE. CONTROL=1 leaves out the trigger.
//! Each case prints a summary, and the process exits with status 1 if the outcome is wrong.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::future::poll_fn;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::pin::pin;
use std::process::ExitCode;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{join, join_all, join3};
use pandofs_client::{
    AttributeChanges, Client, Credentials, Error, FileLock, FileTime, Inode, LockOwner, LockRange, OpenOptions,
    TimeUpdate,
};
use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime_host::{Identity, run_with_router};
use tokio::task::spawn_local;
use tokio::time::sleep;

type Outcome = Result<(bool, String), Error>;

const LARGE_FILE_BYTES: usize = 150 << 20;
const LOCK: FileLock =
    FileLock { owner: LockOwner::Fcntl(1), range: LockRange::WHOLE_FILE, is_exclusive: true, pid: 1 };

fn is_control() -> bool {
    std::env::var("CONTROL").is_ok_and(|value| value == "1")
}

/// No two 4 KiB blocks are equal, so no chunk is deduplicated.
fn generate_large_content(seed: usize) -> Vec<u8> {
    let mut content = vec![1; LARGE_FILE_BYTES];
    for (index, block) in content.chunks_mut(4096).enumerate() {
        block[..8].copy_from_slice(&((seed << 32) + index).to_le_bytes());
    }
    content
}

async fn upload_large_files(client: &Client) -> Result<(), Error> {
    for index in 0..4 {
        match is_control() {
            true => sleep(Duration::from_millis(500)).await,
            false => {
                client.create_file(Inode::ROOT, b"large", 0o644, &generate_large_content(index)).await?;
                client.remove_file(Inode::ROOT, b"large").await?;
            }
        }
    }
    Ok(())
}

/// The first ten bytes are the length in decimal.
fn generate_version(index: usize) -> Vec<u8> {
    let length = 20 + index * 37 % 900;
    let mut content = format!("{length:010}").into_bytes();
    content.resize(length, b'x');
    content
}

async fn check_read_file(reader: &Client, writer: &Client) -> Outcome {
    let inode = writer.create_file(Inode::ROOT, b"file", 0o644, &generate_version(0)).await?.inode;
    let _idle_handle = reader.open_file(inode, OpenOptions::READ).await?;
    let deadline = Instant::now() + Duration::from_secs(15);
    let (read_count, short_count, example) = (Cell::new(0), Cell::new(0), Cell::new(None));
    let write_versions = async {
        for index in (1..).take_while(|_| Instant::now() < deadline) {
            writer.write_file(b"file", &generate_version(index)).await?;
        }
        Ok::<_, Error>(())
    };
    let read_versions = async |task_index: usize| {
        while Instant::now() < deadline {
            if task_index.is_multiple_of(2) && !is_control() {
                reader.lookup(Inode::ROOT, b"file").await?;
                continue;
            }
            let content = reader.read_file(b"file").await?;
            let length: usize =
                String::from_utf8_lossy(&content[..10]).parse().expect("a version starts with its length");
            read_count.update(|count| count + 1);
            if length != content.len() {
                short_count.update(|count| count + 1);
                example.set(Some((content.len(), length)));
            }
        }
        Ok::<_, Error>(())
    };
    let (written, reads) = join(write_versions, join_all((0..8).map(&read_versions))).await;
    reads.into_iter().chain([written]).collect::<Result<(), _>>()?;
    let (read_count, short_count, example) = (read_count.get(), short_count.get(), example.get());
    Ok((
        short_count == 0,
        format!("{short_count} of {read_count} results are cut; (returned, full) lengths: {example:?}"),
    ))
}

async fn check_concurrent_write_file(writer: &Client, reader: &Client) -> Outcome {
    const VERSIONS: [&[u8]; 2] = [b"AAAAAAAAAA", b"BB"];
    writer.write_file(b"file", VERSIONS[0]).await?;
    let (is_done, mut counts) = (Cell::new(false), BTreeMap::new());
    let write_repeatedly = async |content: &[u8]| {
        while !is_done.get() {
            writer.write_file(b"file", content).await?;
        }
        Ok::<_, Error>(())
    };
    let read_repeatedly = async {
        while !is_done.get() {
            *counts.entry(reader.read_file(b"file").await?).or_insert(0) += 1;
        }
        Ok(())
    };
    let upload = upload_large_files(writer);
    let (uploaded, writes, read) =
        join3(upload.inspect(|_| is_done.set(true)), join_all(VERSIONS.map(&write_repeatedly)), read_repeatedly).await;
    writes.into_iter().chain([uploaded, read]).collect::<Result<(), _>>()?;
    Ok((counts.keys().all(|content| VERSIONS.contains(&&content[..])), format!("reads by content: {counts:?}")))
}

async fn check_dropped_write_file(writer: &Client, reader: &Client) -> Outcome {
    writer.write_file(b"file", b"old").await?;
    let is_done = Cell::new(false);
    let write_and_drop = async {
        let mut counts = BTreeMap::new();
        for poll_count in (1..=8).cycle().take_while(|_| !is_done.get()) {
            let writer_clone = writer.clone();
            let write = async move { writer_clone.write_file(b"file", b"new").await };
            spawn_local(drop_after_polls(poll_count, write)).await.expect("the task does not panic");
            writer.sync_earlier_edits().await?;
            *counts.entry(reader.read_file(b"file").await?).or_insert(0) += 1;
        }
        Ok::<_, Error>(counts)
    };
    let (uploaded, counts) = join(upload_large_files(writer).inspect(|_| is_done.set(true)), write_and_drop).await;
    let counts = uploaded.and(counts)?;
    Ok((counts.keys().all(|content| content == "old" || content == "new"), format!("content after a drop: {counts:?}")))
}

async fn drop_file_and_return(writer: &Client) -> Outcome {
    let file = writer.create_and_open(Inode::ROOT, b"file", 0o644, OpenOptions::WRITE).await?;
    file.append(b"passed\n").await?;
    drop(file);
    if is_control() {
        sleep(Duration::from_secs(2)).await;
    }
    Ok((true, "every call succeeded".into()))
}

async fn check_dropped_try_lock(first: &Client, second: &Client) -> Outcome {
    let file = first.create_and_open(Inode::ROOT, b"file", 0o644, OpenOptions::WRITE).await?;
    {
        let mut attempt = pin!(file.try_lock(LOCK));
        assert!((&mut attempt).now_or_never().is_none(), "a lock needs a round trip");
        if !is_control() {
            sleep(Duration::from_secs(1)).await;
        }
    }
    sleep(Duration::from_secs(20)).await;
    let result = second.open_file(file.get_known_attributes().inode, OpenOptions::WRITE).await?.try_lock(LOCK).await;
    Ok((result.is_ok(), format!("20 s after the drop, try_lock of another client returns {result:?}")))
}

/// Drops `future` when it has been pending `poll_count` times.
async fn drop_after_polls(mut poll_count: usize, future: impl Future) {
    let mut future = pin!(future);
    poll_fn(|context| {
        poll_count -= 1;
        if future.as_mut().poll(context).is_ready() || poll_count == 0 { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

async fn check_dropped_sync(writer: &Client, reader: &Client, remote_mount: &Path) -> Outcome {
    let mut failures = Vec::new();
    for poll_count in 1..=12 {
        let name = format!("log-{poll_count}");
        let file = writer.create_and_open(Inode::ROOT, name.as_bytes(), 0o644, OpenOptions::WRITE).await?;
        file.append(b"one,").await?;
        file.sync().await?;
        while !fs::read(remote_mount.join(&name)).is_ok_and(|content| content == b"one,") {
            sleep(Duration::from_millis(20)).await;
        }
        fs::remove_file(remote_mount.join(&name)).expect("the file exists");
        while reader.lookup(Inode::ROOT, name.as_bytes()).await.is_ok() {
            sleep(Duration::from_millis(20)).await;
        }
        file.append(b"two,").await?;
        drop_after_polls(if is_control() { usize::MAX } else { poll_count }, file.sync()).await;
        file.close().await?;
        let mode = reader.lookup(Inode::ROOT, name.as_bytes()).await?.mode;
        let content = reader.read_file(name.as_bytes()).await?;
        if content != "one,two," || mode != 0o644 {
            failures.push(format!("poll_count={poll_count} content={content:?} mode={mode:o}"));
        }
    }
    Ok((failures.is_empty(), format!("{} of 12 files are wrong: {}", failures.len(), failures.join("; "))))
}

async fn check_invalid_mtime(writer: &Client, reader: &Client) -> Outcome {
    let file = writer.create_and_open(Inode::ROOT, b"file", 0o644, OpenOptions::WRITE).await?;
    file.append(b"data").await?;
    if is_control() {
        file.sync().await?;
    }
    let mtime = Some(TimeUpdate::At(FileTime { seconds: 5, nanoseconds: 1_000_000_000 }));
    let changes = AttributeChanges { mtime, ..AttributeChanges::default() };
    let changed = writer.set_attributes(file.get_known_attributes().inode, changes).await.map(drop);
    let created = writer.create_directory(Inode::ROOT, b"unrelated", 0o755).await.map(drop);
    let (closed, content) = (file.close().await, reader.read_file(b"file").await?);
    Ok((
        matches!(changed, Err(Error::Namespace(_))) && created.is_ok() && closed.is_ok() && content == "data",
        format!("set_attributes={changed:?} create_directory={created:?} close={closed:?} content={content:?}"),
    ))
}

async fn check_kept_token(client: &Client, other: &Client, mount: &Path) -> Outcome {
    fs::create_dir(mount.join("d")).and_then(|()| fs::write(mount.join("d/file"), "data")).unwrap();
    let inode = client.resolve_path(b"d/file").await?;
    let open_file = async |client: &Client| client.open_file(inode, OpenOptions::READ).await.map(drop);
    let set_mode = |path, mode| fs::set_permissions(mount.join(path), fs::Permissions::from_mode(mode)).unwrap();
    set_mode("d", 0o700);
    let (without_token, with_token) = (open_file(other).await, open_file(client).await);
    set_mode("d/file", 0o600);
    let (results, denied) = (
        [without_token, with_token, open_file(client).await],
        Err(pandofs_client::NamespaceError::AccessDenied.into()),
    );
    Ok((results == [denied, Ok(()), denied], format!("open={results:?}")))
}

/// Starts `call_count` calls at once, or 256 at a time in the control.
async fn check_burst(call_count: usize, call: impl AsyncFn(usize) -> Result<(), Error>) -> Outcome {
    let (start, indexes, mut counts) = (Instant::now(), Vec::from_iter(0..call_count), BTreeMap::new());
    for batch in indexes.chunks(if is_control() { 256 } else { call_count }) {
        for result in join_all(batch.iter().map(|&index| call(index))).await {
            let name = match result {
                Ok(()) => "Ok",
                Err(Error::Unavailable { .. }) => "Unavailable",
                Err(Error::OutcomeUnknown { .. }) => "OutcomeUnknown",
                Err(_) => "other",
            };
            *counts.entry(name).or_insert(0) += 1;
        }
    }
    Ok((counts.get("Ok") == Some(&call_count), format!("results {counts:?} after {:.1?}", start.elapsed())))
}

fn main() -> Result<ExitCode, Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let cluster = ClusterDirectory::load(arguments[1].as_ref())?;
    let site = cluster.find_site("austin")?;
    let (is_passed, summary) = run_with_router(
        &cluster,
        Identity::Client { site, is_root_trusted: arguments[2] != "kept-token" },
        async |router| {
            let [first, second] = &[(); 2].map(|()| Client::new(router.clone(), site, Credentials::ROOT));
            match arguments[2].as_str() {
                "read-file" => check_read_file(first, second).await,
                "concurrent-write-file" => check_concurrent_write_file(first, second).await,
                "dropped-write-file" => check_dropped_write_file(first, second).await,
                "dropped-file" => drop_file_and_return(first).await,
                "dropped-try-lock" => check_dropped_try_lock(first, second).await,
                "dropped-sync" => check_dropped_sync(first, second, &cluster.get_path().join("mounts/munich-0")).await,
                "invalid-mtime" => check_invalid_mtime(first, second).await,
                "kept-token" => check_kept_token(first, second, &cluster.get_path().join("mounts/austin-0")).await,
                "write-file-burst" => {
                    check_burst(30_000, async |index| first.write_file(index.to_string().as_bytes(), b"x").await).await
                }
                name => panic!("unknown case {name:?}"),
            }
        },
    )??;
    println!("{summary}");
    Ok(if is_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
