//! One writer that counts, and readers at all sites that poll faster than their leases end, so that caches answer.
//!
//! In step N the writer gives the file `result` the size N, and then renames a token in another directory to N.
//!
//! | Promise | Check |
//! |---|---|
//! | Linearizability | No read returns less than any client of its site had written or read before it started |
//! | Causal order | Nor less than what follows from the other counter: `result` is at least the token, which is at most one behind |

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, Error, Inode, OpenOptions, Rename};
use pandofs_runtime_sim::Simulation;

use super::{Effect, FILE_MODE, create_top_directory, write_line};
use crate::random::Random;

const RESULT: &str = "result";
const BURST_TIME: Duration = Duration::from_millis(1500);

/// The least values that a site can still show.
#[derive(Clone, Copy, Debug, Default)]
struct Counters {
    result: u64,
    token: u64,
}

pub struct Observers {
    random: Simulation,
    writer: Client,
    writer_index: usize,
    result_directory: Inode,
    token_directory: Inode,
    /// The number of the last step that has started. A step that fails ends the sequence.
    step_count: Cell<u64>,
    is_stopped: Cell<bool>,
    /// Indexed by site.
    counters: Vec<Cell<Counters>>,
}

impl Observers {
    pub async fn create(random: &Simulation, clients: &[Client]) -> Self {
        let writer_index = random.generate_index(clients.len());
        let writer = clients[writer_index].clone();
        let (result_directory, token_directory) =
            join(create_top_directory(&writer, "observed-result"), create_top_directory(&writer, "observed-token"))
                .await;
        for (directory, name) in [(result_directory, RESULT), (token_directory, "0")] {
            writer.create_file(directory, name.as_bytes(), FILE_MODE, b"").await.expect("no fault is injected yet");
        }
        let counters = writer.get_router().layout.list_sites().map(|_| Cell::default()).collect();
        let (step_count, is_stopped) = Default::default();
        Self {
            random: random.clone(),
            writer,
            writer_index,
            result_directory,
            token_directory,
            step_count,
            is_stopped,
            counters,
        }
    }

    /// Runs the writer and two readers for a while.
    pub async fn run_burst(&self, clients: &[Client]) {
        let (random, end_time) = (&self.random, self.random.get_time() + BURST_TIME);
        let write = async {
            while !self.is_stopped.get() && random.get_time() < end_time {
                random.sleep(random.generate_duration(Duration::from_millis(600))).await;
                let result = self.write_step().await;
                self.is_stopped.set(Effect::from_result(&result) != Effect::Applied);
            }
        };
        let read = async |index: usize| {
            let reader = &clients[index];
            while random.get_time() < end_time {
                let result = self.read_counter(reader).await;
                // The writer also sees its uncommitted edits, which prove nothing about the site.
                if let (Effect::Applied, Ok(seen)) = (Effect::from_result(&result), result)
                    && index != self.writer_index
                {
                    self.raise_counters(reader, seen);
                }
                random.sleep(random.generate_duration(Duration::from_millis(40))).await;
            }
        };
        let neighbors =
            Vec::from_iter((0..clients.len()).filter(|&index| clients[index].get_site() == self.writer.get_site()));
        join(write, join_all([random.choose(&neighbors), random.generate_index(clients.len())].map(read))).await;
    }

    async fn write_step(&self) -> Result<(), Error> {
        let (writer, number) = (&self.writer, self.step_count.get() + 1);
        self.step_count.set(number);
        let content = ".".repeat(number as usize);
        if self.random.generate_bool(50) {
            write_line(writer, writer.lookup(self.result_directory, RESULT.as_bytes()).await?.inode, ".", false)
                .await?;
        } else {
            writer.create_file(self.result_directory, b"new", FILE_MODE, content.as_bytes()).await?;
            rename_entry(writer, self.result_directory, "new".into(), RESULT.into()).await?;
        }
        self.raise_counters(writer, Counters { result: number, token: number - 1 });
        rename_entry(writer, self.token_directory, (number - 1).to_string(), number.to_string()).await?;
        self.raise_counters(writer, Counters { result: number, token: number });
        Ok(())
    }

    async fn read_counter(&self, reader: &Client) -> Result<Counters, Error> {
        let least = self.get_counters(reader).get();
        let from_result = |result: u64| {
            assert!(result >= least.result, "{:?} reads result {result} after {least:?}", reader.get_site());
            Counters { result, token: result.saturating_sub(1) }
        };
        let from_token = |token: u64| {
            let is_valid = (least.token..=self.step_count.get()).contains(&token);
            assert!(is_valid, "{:?} finds token {token} after {least:?}", reader.get_site());
            Counters { result: token, token }
        };
        Ok(match self.random.generate_index(4) {
            0 => from_result(reader.lookup(self.result_directory, RESULT.as_bytes()).await?.size),
            1 => {
                let inode = reader.lookup(self.result_directory, RESULT.as_bytes()).await?.inode;
                match reader.open_file(inode, OpenOptions::READ).await {
                    // The file was replaced and purged while this call was delayed.
                    Err(error) if error.is_not_found() => least,
                    file => from_result(file?.get_size()),
                }
            }
            2 => {
                let entries = reader.list_directory(self.token_directory).await?;
                let [entry] = entries.as_slice() else { panic!("the token has the names {entries:?}") };
                from_token(String::from_utf8_lossy(&entry.name).parse().expect("a token is a number"))
            }
            _ => {
                let token = (least.token + self.random.generate_index(3) as u64).saturating_sub(1);
                match reader.lookup(self.token_directory, token.to_string().as_bytes()).await {
                    Err(error) if error.is_not_found() && token == least.token => from_token(token + 1),
                    Err(error) if error.is_not_found() => least,
                    result => result.map(|_| from_token(token))?,
                }
            }
        })
    }

    fn get_counters(&self, client: &Client) -> &Cell<Counters> {
        &self.counters[usize::from(client.get_site().0)]
    }

    fn raise_counters(&self, client: &Client, seen: Counters) {
        self.get_counters(client)
            .update(|least| Counters { result: least.result.max(seen.result), token: least.token.max(seen.token) });
    }
}

async fn rename_entry(client: &Client, parent: Inode, source_name: String, target_name: String) -> Result<(), Error> {
    client.rename_entry(Rename::new((parent, source_name.as_bytes()), (parent, target_name.as_bytes()))).await
}
