//! The site that will be lost updates some files in the ways that tools do, until it is destroyed.
//!
//! Every site held each file in full before. So retirement must leave none of them without content to fall back to,
//! wherever a survivor has moved it, and must give none the content of another file.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_admin::LostFile;
use pandofs_client::{Client, Error, Inode, Rename};
use pandofs_runtime::probe;
use pandofs_runtime_sim::Simulation;

use super::tree::NamedFile;
use super::{CHUNKED_LENGTH, FILE_MODE, create_top_directory_or_fileset};
use crate::random::Random;

const DIRECTORY_NAME: &str = "updates";
const FILE_PREFIX: &str = "updated-";
const FILE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Step {
    Write(&'static str),
    Truncate(&'static str),
    Remove(&'static str),
    MakeDirectory(&'static str),
    RemoveDirectory(&'static str),
    Move(&'static str, &'static str),
    Link(&'static str, &'static str),
}

/// Paths are relative to the directory of one file, and `f` stands for its name.
const UPDATES: [&[Step]; 7] = {
    use Step::*;
    [
        &[Write("d/f")],
        &[Truncate("d/f"), Write("d/f")],
        &[Write("d/tmp"), Move("d/tmp", "d/f")],
        &[Remove("d/f"), Write("d/f")],
        &[Move("d/f", "d/backup"), Write("d/f"), Remove("d/backup")],
        &[Remove("d/f"), RemoveDirectory("d"), MakeDirectory("d"), Write("d/f")],
        &[
            MakeDirectory("new"),
            Write("new/f"),
            Move("d", "old"),
            Move("new", "d"),
            Remove("old/f"),
            RemoveDirectory("old"),
        ],
    ]
};

/// What a survivor does before the lost files are restored.
const MOVES: [&[Step]; 6] = {
    use Step::*;
    [
        &[],
        &[Move("d/f", "d/renamed")],
        &[Move("d", "e")],
        &[MakeDirectory("e"), Move("d/f", "e/f")],
        &[MakeDirectory("e"), Link("d/f", "e/f"), Remove("d/f")],
        &[Move("d/f", "d/renamed"), Move("d", "e"), Move("e/renamed", "e/f")],
    ]
};
const FINAL_PATHS: [&str; 3] = ["d/f", "d/renamed", "e/f"];

pub struct Updates {
    random: Simulation,
}

fn get_path(index: usize, relative_path: &str) -> Vec<u8> {
    format!("{DIRECTORY_NAME}/{index}/{}", relative_path.replace("/f", &format!("/{FILE_PREFIX}{index}"))).into_bytes()
}

impl Updates {
    pub async fn create(random: &Simulation, client: &Client) -> Self {
        let this = Self { random: random.clone() };
        create_top_directory_or_fileset(client, DIRECTORY_NAME).await;
        let create_file = async |index| {
            let directory = client.create_directories(&get_path(index, "d"), 0o755).await?;
            let name = format!("{FILE_PREFIX}{index}");
            client.create_file(directory, name.as_bytes(), FILE_MODE, &this.generate_content(index)).await
        };
        for result in join_all((0..FILE_COUNT).map(create_file)).await {
            result.expect("no fault is injected yet");
        }
        this
    }

    fn generate_content(&self, index: usize) -> Vec<u8> {
        let label = format!("{FILE_PREFIX}{index} {}", self.random.generate_random_below(1 << 32));
        format!("{label:<CHUNKED_LENGTH$}").into_bytes()
    }

    /// Starts no update after `end_time`. The updates of a file end with its first failed step.
    pub async fn run(&self, client: &Client, end_time: Duration) {
        let update_file = async |index| {
            while self.random.get_time() < end_time {
                self.random.sleep(self.random.generate_duration(Duration::from_millis(100))).await;
                for &step in self.random.choose(&UPDATES) {
                    let timeout = end_time.saturating_sub(self.random.get_time());
                    let runtime = self.random.get_runtime();
                    let Ok(Ok(())) = runtime.run_with_timeout(timeout, self.run_step(client, index, step)).await else {
                        return;
                    };
                }
            }
        };
        join_all((0..FILE_COUNT).map(update_file)).await;
    }

    async fn run_step(&self, client: &Client, index: usize, step: Step) -> Result<(), Error> {
        let resolve = async |relative_path| {
            let path = get_path(index, relative_path);
            client.resolve_parent(&path).await.map(|(parent, name): (Inode, _)| (parent, name.to_vec()))
        };
        match step {
            Step::Write(path) => client.write_file(&get_path(index, path), &self.generate_content(index)).await,
            Step::Truncate(path) => client.write_file(&get_path(index, path), b"").await,
            Step::MakeDirectory(path) => client.create_directories(&get_path(index, path), 0o755).await.map(drop),
            Step::Remove(path) => {
                let (parent, name) = resolve(path).await?;
                client.remove_file(parent, &name).await
            }
            Step::RemoveDirectory(path) => {
                let (parent, name) = resolve(path).await?;
                client.remove_directory(parent, &name).await
            }
            Step::Move(source, target) => {
                let (source, target) = (resolve(source).await?, resolve(target).await?);
                client.rename_entry(Rename::new((source.0, &source.1), (target.0, &target.1))).await
            }
            Step::Link(source, target) => {
                let (parent, name) = resolve(target).await?;
                client.create_link(client.resolve_path(&get_path(index, source)).await?, parent, &name).await.map(drop)
            }
        }
    }

    /// Lets one of `clients` move each file. Call when the site is lost, and the survivors have merged its last operations.
    pub async fn move_files(&self, clients: &[Client]) {
        let move_file = async |index| {
            let client = &clients[self.random.generate_random_below(clients.len() as u64) as usize];
            for &step in self.random.choose(&MOVES) {
                // The site can have been lost in the middle of an update.
                if let Err(error) = self.run_step(client, index, step).await {
                    return assert!(error.is_not_found(), "{step:?} has failed: {error}");
                }
            }
        };
        join_all((0..FILE_COUNT).map(move_file)).await;
    }

    /// Call for each file that retirement changes.
    pub fn check_lost_file(file: &LostFile) {
        if (0..FILE_COUNT).any(|index| FINAL_PATHS.iter().any(|path| file.path == get_path(index, path))) {
            probe!("simulator.updated_file_restored");
            assert!(file.fallback.is_some(), "retirement has emptied {:?}, which every site held in full", file.path);
        }
    }

    /// A file is empty or absent if the site was lost in the middle of an update.
    pub fn check_final_files(files: &[NamedFile]) {
        for NamedFile { name, content, .. } in files.iter().filter(|file| file.name.starts_with(FILE_PREFIX)) {
            let is_whole = content.len() == CHUNKED_LENGTH && content.starts_with(&name[..=FILE_PREFIX.len()]);
            assert!(is_whole || content.is_empty(), "{name} holds {:?}", content.trim_end());
        }
    }
}
