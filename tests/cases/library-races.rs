//! Programs on the client library. Usage: library-races CLUSTER_DIRECTORY CASE. CONTROL=1 leaves out the trigger.
//! Each case prints a summary, and the process exits with status 1 if the outcome is wrong.

use std::cell::{Cell, RefCell};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{join, join_all, join3};
use pandofs_client::{AttributeChanges, Client, Credentials, Error, Inode, OpenOptions, TimeUpdate};
use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime_host::{Identity, run_with_router};
use tokio::time::sleep;

type Outcome = Result<(bool, String), Error>;

const MAX_WRITE_TIME: Duration = Duration::from_secs(3);

fn is_control() -> bool {
    std::env::var("CONTROL").is_ok_and(|value| value == "1")
}

async fn check_write_file_beside_removal(writer: &Client, other: &Client) -> Outcome {
    let deadline = Instant::now() + Duration::from_secs(5);
    let (mut read_count, mut empty_count) = (0, 0);
    let write_files = async {
        while Instant::now() < deadline {
            writer.write_file(b"file", b"content").await?;
        }
        Ok::<_, Error>(())
    };
    let remove_files = async {
        while !is_control() && Instant::now() < deadline {
            let _ = other.remove_file(Inode::ROOT, b"file").await;
            sleep(Duration::from_millis(3)).await;
        }
    };
    let read_files = async {
        while Instant::now() < deadline {
            if let Ok(content) = other.read_file(b"file").await {
                read_count += 1;
                empty_count += usize::from(content.is_empty());
            }
        }
    };
    join3(write_files, remove_files, read_files).await.0?;
    Ok((empty_count == 0, format!("{empty_count} of {read_count} reads returned an empty file")))
}

async fn check_dropped_open(client: &Client, other: &Client) -> Outcome {
    let inode = client.create_file(Inode::ROOT, b"file", 0o644, b"old").await?.inode;
    match is_control() {
        true => drop(client.open_file(inode, OpenOptions::WRITE).await?),
        false => drop(client.open_file(inode, OpenOptions::WRITE).now_or_never()),
    }
    sleep(Duration::from_secs(2)).await;
    let start = Instant::now();
    other.write_file(b"file", b"new").await?;
    Ok((start.elapsed() < MAX_WRITE_TIME, format!("the write of the other client took {:.1?}", start.elapsed())))
}

async fn check_write_file_beside_touches(clients: &[Client]) -> Outcome {
    let directory = clients[0].create_directories(b"results", 0o755).await?;
    let inode = clients[0].create_file(directory, b"status", 0o644, b"old").await?.inode;
    let deadline = Instant::now() + Duration::from_secs(15);
    let (write_count, max_time, errors) = (Cell::new(0), Cell::new(Duration::ZERO), RefCell::new(Vec::new()));
    let write_file = async |client: &Client| {
        if !is_control() {
            return client.write_file(b"results/status", b"new").await;
        }
        let file = client.open_file(client.resolve_path(b"results/status").await?, OpenOptions::WRITE).await?;
        file.replace_content(b"new").await?;
        file.close().await
    };
    let write_files = async |client| {
        while Instant::now() < deadline {
            let start = Instant::now();
            match write_file(client).await {
                Ok(()) => write_count.update(|count| count + 1),
                Err(error) => errors.borrow_mut().push(error),
            }
            max_time.update(|time| time.max(start.elapsed()));
        }
    };
    let touch_file = async |client: &Client| {
        let changes = AttributeChanges { mtime: Some(TimeUpdate::Now), ..AttributeChanges::default() };
        while Instant::now() < deadline {
            let _ = client.set_attributes(inode, changes).await;
            sleep(Duration::from_millis(2)).await;
        }
    };
    join(join_all(clients.iter().cycle().take(16).map(write_files)), join_all(clients.iter().map(touch_file))).await;
    let (write_count, max_time, errors) = (write_count.get(), max_time.get(), errors.take());
    let summary =
        format!("{write_count} writes, the slowest in {max_time:.1?}; {} failed: {:?}", errors.len(), errors.first());
    Ok((errors.is_empty() && max_time < MAX_WRITE_TIME, summary))
}

fn main() -> Result<ExitCode, Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let cluster = ClusterDirectory::load(arguments[1].as_ref())?;
    let site = cluster.find_site("austin")?;
    let (is_passed, summary) =
        run_with_router(&cluster, Identity::Client { site, is_root_trusted: true }, async |router| {
            let clients @ [first, second, ..] = &[(); 4].map(|()| Client::new(router.clone(), site, Credentials::ROOT));
            match arguments[2].as_str() {
                "write-file-beside-removal" => check_write_file_beside_removal(first, second).await,
                "dropped-open" => check_dropped_open(first, second).await,
                "write-file-beside-touches" => check_write_file_beside_touches(clients).await,
                name => panic!("unknown case {name:?}"),
            }
        })??;
    println!("{summary}");
    Ok(if is_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
