//! All clients of one site append to an open file that another site has deleted.
//!
//! The delete has seen none of the appends, and the writers of a site are ordered. So one file must hold them all.

use std::cell::RefCell;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_client::{Client, File, Inode, OpenOptions};
use pandofs_runtime_sim::Simulation;

use super::tree::NamedFile;
use super::{Effect, FILE_MODE, create_top_directory_or_fileset, generate_line};
use crate::random::Random;

const LINE_PREFIX: &str = "revival-";

pub struct Revivals {
    random: Simulation,
    directory: Inode,
    inode: Inode,
    lines: RefCell<Vec<(String, Effect)>>,
}

impl Revivals {
    pub async fn create(random: &Simulation, client: &Client) -> Self {
        let directory = create_top_directory_or_fileset(client, "revivals").await;
        let file = client.create_file(directory, b"log", FILE_MODE, b"").await.expect("no fault is injected yet");
        Self { random: random.clone(), directory, inode: file.inode, lines: RefCell::default() }
    }

    /// Call at most once.
    pub async fn run_race(&self, clients: &[Client]) {
        let site = self.random.choose(clients).get_site();
        let (writers, others): (Vec<_>, Vec<_>) = clients.iter().partition(|client| client.get_site() == site);
        let Some(remover) = others.first() else { return };
        let files = join_all(writers.iter().map(|client| client.open_file(self.inode, OpenOptions::WRITE))).await;
        if Effect::from_result(&remover.remove_file(self.directory, b"log").await) == Effect::Applied {
            self.random.sleep(Duration::from_millis(self.random.choose(&[100, 500, 3000]))).await;
            join_all(files.into_iter().flatten().map(|file| self.append_lines(file))).await;
        }
    }

    async fn append_lines(&self, file: File) {
        let mut indices = Vec::new();
        for _ in 0..2 {
            self.random.sleep(Duration::from_millis(self.random.choose(&[0, 0, 2, 200]))).await;
            let index = self.lines.borrow().len();
            let line = generate_line(&self.random, format_args!("{LINE_PREFIX}{index}"));
            self.lines.borrow_mut().push((line.clone(), Effect::Unknown));
            indices.extend(file.append(line.as_bytes()).await.is_ok().then_some(index));
            // This also saves the line of a failed attempt.
            if Effect::from_result(&file.sync().await) == Effect::Applied {
                indices.iter().for_each(|&index| self.lines.borrow_mut()[index].1 = Effect::Applied);
            }
        }
        Effect::from_result(&file.close().await);
    }

    pub fn check_final_files(&self, files: &[NamedFile]) {
        let contents = Vec::from_iter(files.iter().map(|file| &file.content).filter(|each| each.contains(LINE_PREFIX)));
        assert!(contents.len() <= 1, "the writers of one site brought back {} files", contents.len());
        for (index, (line, effect)) in self.lines.borrow().iter().enumerate() {
            let count = contents.iter().flat_map(|each| each.split_inclusive('\n')).filter(|each| each == line).count();
            assert!(effect.allows_count(count), "append {index} to a deleted file is {effect:?}, with {count} copies");
        }
    }
}
