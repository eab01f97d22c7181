//! All clients append unique lines to the same files.
//!
//! Appends at one site are ordered, and concurrent versions of different sites become conflict copies. So each
//! acknowledged line must end up in at least one of the files, and no file may have a line twice.

use std::cell::RefCell;

use pandofs_client::{Client, Inode};
use pandofs_runtime_sim::Simulation;

use super::tree::NamedFile;
use super::{Effect, FILE_MODE, create_top_directory_or_fileset, generate_line, write_line};
use crate::random::Random;

pub struct Appends {
    random: Simulation,
    directory: Inode,
    lines: RefCell<Vec<(String, Effect)>>,
}

impl Appends {
    pub async fn create(random: &Simulation, client: &Client) -> Self {
        let directory = create_top_directory_or_fileset(client, "appends").await;
        client.create_file(directory, b"log", FILE_MODE, b"").await.expect("no fault is injected yet");
        Self { random: random.clone(), directory, lines: RefCell::default() }
    }

    /// Appends to the file or to one of its conflict copies.
    pub async fn run_step(&self, client: &Client) {
        let result = client.list_directory(self.directory).await;
        let (Effect::Applied, Ok(entries)) = (Effect::from_result(&result), result) else { return };
        let (index, inode) = (self.lines.borrow().len(), self.random.choose(&entries).inode);
        let line = generate_line(&self.random, format_args!("append-{index}"));
        self.lines.borrow_mut().push((line.clone(), Effect::Unknown));
        let result = write_line(client, inode, &line, false).await;
        tracing::debug!("{:?}: {:?} appends {index} to {inode}: {result:?}", self.random.get_time(), client.get_site());
        self.lines.borrow_mut()[index].1 = match result {
            // A conflict copy disappears if another site has replaced its version.
            Err(error) if error.is_not_found() => Effect::NotApplied,
            result => Effect::from_result(&result),
        };
    }

    pub fn check_final_files(&self, files: &[NamedFile]) {
        let files: Vec<_> = files.iter().filter(|file| file.parent == self.directory || file.is_recovered()).collect();
        for (index, (line, effect)) in self.lines.borrow().iter().enumerate() {
            let count_line = |file: &&NamedFile| file.content.split_inclusive('\n').filter(|each| each == line).count();
            let count = files.iter().map(count_line).max().unwrap_or(0);
            assert!(effect.allows_count(count), "append {index} is {effect:?}, but the most in one version is {count}");
        }
    }
}
