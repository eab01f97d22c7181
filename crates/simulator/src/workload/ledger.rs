//! Directories with a single writer, whose states therefore form a known sequence.
//!
//! Each step of a ledger is one atomic call, and leads to a state that the ledger has not had before. So the files that
//! a site shows identify a *position* in that sequence. A writer also lists the directories of other ledgers, which
//! makes its later steps depend on theirs.
//!
//! | Promise | Check |
//! |---|---|
//! | Atomic visibility | Every state of a site is at some position of each ledger |
//! | Causal order | Positions never decrease, and cover the dependencies of each other |
//! | Linearizability | A listing is at least at the position that any client of its site had seen or written before |
//! | Exactly once | No step fails with an error that a repetition causes, and no append is repeated |
//! | Durability | The final position is that of the last acknowledged step |

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_client::{Client, Error, Inode, Rename};
use pandofs_runtime::probe;
use pandofs_runtime_sim::Simulation;

use super::tree::NamedFile;
use super::{Effect, FILE_MODE, create_top_directory, generate_line, write_line};
use crate::random::Random;
use crate::recorder::Recorder;

const MAX_FILE_COUNT: usize = 4;

/// A directory and a name in it.
type Path = (Inode, String);
/// One index into [`Ledger::states`] for each ledger.
pub type Positions = Vec<usize>;

#[derive(Debug)]
enum Step {
    Create(Path, String),
    Write { path: Path, line: String, truncate: bool },
    Rename(Path, Path),
    Unlink(Path),
}

#[derive(Clone)]
struct State {
    contents: BTreeMap<Path, String>,
    /// What the writer had seen before the step that led here.
    dependencies: Positions,
}

impl State {
    fn list_sizes(&self) -> impl Iterator<Item = (Inode, &[u8], u64)> {
        self.contents.iter().map(|((parent, name), content)| (*parent, name.as_bytes(), content.len() as u64))
    }

    fn list_names(&self, directory: Inode) -> impl Iterator<Item = &String> {
        self.contents.keys().filter(move |(parent, _)| *parent == directory).map(|(_, name)| name)
    }

    fn apply_step(&mut self, step: &Step) {
        match step {
            Step::Create(path, line) | Step::Write { path, line, truncate: true } => {
                self.contents.insert(path.clone(), line.clone());
            }
            Step::Write { path, line, truncate: false } => *self.contents.entry(path.clone()).or_default() += line,
            Step::Rename(source, target) => {
                let content = self.contents.remove(source).expect("the source exists");
                self.contents.insert(target.clone(), content);
            }
            Step::Unlink(path) => drop(self.contents.remove(path)),
        }
    }
}

struct Ledger {
    client: Client,
    directories: [Inode; 2],
    /// The last one is that of the step in progress, if there is one.
    states: RefCell<Vec<State>>,
    /// Set if the outcome of the last step is unknown, which ends the sequence.
    is_stopped: Cell<bool>,
    seen_positions: RefCell<Positions>,
}

pub struct Ledgers {
    random: Simulation,
    ledgers: Vec<Ledger>,
}

impl Ledgers {
    /// Each site gets at least one ledger.
    pub async fn create(random: &Simulation, clients: &[Client]) -> Self {
        let sites = clients.chunk_by(|left, right| left.get_site() == right.get_site());
        let writers: Vec<_> = sites.flat_map(|clients| clients.iter().take(1 + random.generate_index(2))).collect();
        let create_ledger = async |(index, &client): (usize, &&Client)| {
            let names = ["a", "b"].map(|suffix| format!("ledger-{index}{suffix}"));
            let directories = join(create_top_directory(client, &names[0]), create_top_directory(client, &names[1]));
            let positions = vec![0; writers.len()];
            Ledger {
                client: client.clone(),
                directories: directories.await.into(),
                states: RefCell::new(vec![State { contents: BTreeMap::new(), dependencies: positions.clone() }]),
                is_stopped: Cell::new(false),
                seen_positions: RefCell::new(positions),
            }
        };
        Self { random: random.clone(), ledgers: join_all(writers.iter().enumerate().map(create_ledger)).await }
    }

    pub fn get_count(&self) -> usize {
        self.ledgers.len()
    }

    pub fn create_positions(&self) -> Positions {
        vec![0; self.ledgers.len()]
    }

    pub async fn run_step(&self, index: usize, recorder: &Recorder) {
        self.read_ledger(&self.ledgers[index], self.random.generate_index(self.ledgers.len()), recorder).await;
        for _ in 0..self.random.choose(&[1, 1, 2]) {
            self.write_ledger(index).await;
        }
    }

    async fn read_ledger(&self, reader: &Ledger, index: usize, recorder: &Recorder) {
        let (ledger, site) = (&self.ledgers[index], reader.client.get_site());
        let neighbors = self.ledgers.iter().filter(|other| other.client.get_site() == site);
        let least_position = neighbors.map(|other| other.seen_positions.borrow()[index]).max().unwrap_or(0);
        let count_resumptions = || recorder.get_probe_count("namespace.listing_resumed_on_new_snapshot");
        let (directory, resumption_count) = (self.random.choose(&ledger.directories), count_resumptions());
        let result = reader.client.list_directory(directory).await;
        let (Effect::Applied, Ok(entries)) = (Effect::from_result(&result), result) else { return };
        let mut names: Vec<_> = entries.iter().map(|entry| String::from_utf8_lossy(&entry.name).into_owned()).collect();
        names.sort();
        let (states, mut seen_positions) = (ledger.states.borrow(), reader.seen_positions.borrow_mut());
        if count_resumptions() != resumption_count {
            return check_resumed_listing(&names, directory, &states[least_position..]);
        }
        let has_names = |state: &State| state.list_names(directory).eq(&names);
        assert!(
            states[least_position..].iter().any(has_names),
            "{site:?} lists {names:?}, which is no state of ledger {index} from position {least_position} on"
        );
        // The reader depends only on what its own listing proves, which can be less than its neighbors have seen.
        let step_count = states[seen_positions[index]..].iter().position(has_names).expect("a later state matches");
        probe!("simulator.remote_step_observed" if step_count > 0 && ledger.client.get_site() != site);
        seen_positions[index] += step_count;
        let dependencies = &states[seen_positions[index]].dependencies;
        seen_positions.iter_mut().zip(dependencies).for_each(|(seen, dependency)| *seen = (*seen).max(*dependency));
    }

    async fn write_ledger(&self, index: usize) {
        let ledger = &self.ledgers[index];
        let position = ledger.states.borrow().len();
        let mut state = ledger.states.borrow()[position - 1].clone();
        let step = self.generate_step(ledger, &state, position);
        state.apply_step(&step);
        state.dependencies = ledger.seen_positions.borrow().clone();
        if ledger.is_stopped.get() || ledger.states.borrow().iter().any(|past| past.list_sizes().eq(state.list_sizes()))
        {
            return;
        }
        ledger.states.borrow_mut().push(state);
        let result = execute_step(&ledger.client, &step).await;
        tracing::debug!(
            "{:?}: ledger {index}, position {position}: {:.100}: {result:?}",
            self.random.get_time(),
            format!("{step:?}")
        );
        match Effect::from_result(&result) {
            Effect::Applied => ledger.seen_positions.borrow_mut()[index] = position,
            Effect::NotApplied => drop(ledger.states.borrow_mut().pop()),
            Effect::Unknown => ledger.is_stopped.set(true),
        }
    }

    fn generate_step(&self, ledger: &Ledger, state: &State, position: usize) -> Step {
        let (random, paths) = (&self.random, Vec::from_iter(state.contents.keys().cloned()));
        let new_path = (random.choose(&ledger.directories), position.to_string());
        let line = generate_line(random, position);
        if random.generate_index(MAX_FILE_COUNT) >= paths.len() {
            return Step::Create(new_path, line);
        }
        let path = random.choose(&paths);
        match random.generate_index(6) {
            0 => Step::Unlink(path),
            1 => Step::Rename(path, random.choose(&paths)),
            2 | 3 => Step::Rename(path, new_path),
            _ => Step::Write { path, line, truncate: random.generate_bool(50) },
        }
    }

    /// Advances `positions`, which are those of the site's previous state, to the state that `list_files` describes.
    pub fn check_site_state(
        &self,
        positions: &mut Positions,
        list_files: impl Fn(Inode) -> Vec<(Bytes, u64)>,
        context: &str,
    ) {
        for (index, (ledger, position)) in self.ledgers.iter().zip(positions.iter_mut()).enumerate() {
            let list_directory = |parent| list_files(parent).into_iter().map(move |(name, size)| (parent, name, size));
            let mut files: Vec<_> = ledger.directories.into_iter().flat_map(list_directory).collect();
            files.sort();
            let has_files = |state: &State| {
                state.list_sizes().eq(files.iter().map(|(parent, name, size)| (*parent, &name[..], *size)))
            };
            let Some(step_count) = ledger.states.borrow()[*position..].iter().position(has_files) else {
                panic!("{context}: {files:?} is no state of ledger {index} from position {position} on");
            };
            *position += step_count;
        }
        for (index, ledger) in self.ledgers.iter().enumerate() {
            let dependencies = &ledger.states.borrow()[positions[index]].dependencies;
            assert!(
                positions.iter().zip(dependencies).all(|(position, dependency)| position >= dependency),
                "{context}: causal order is broken: the ledgers are at {positions:?}, but ledger {index} depends on \
                 {dependencies:?}"
            );
        }
    }

    pub fn check_final_files(&self, files: &[NamedFile]) {
        for (index, ledger) in self.ledgers.iter().enumerate() {
            let own_files = files.iter().filter(|file| ledger.directories.contains(&file.parent));
            let contents = own_files.map(|file| ((file.parent, file.name.clone()), file.content.clone())).collect();
            let (states, acknowledged) = (ledger.states.borrow(), ledger.seen_positions.borrow()[index]);
            let position = states.iter().rposition(|state| state.contents == contents);
            assert!(
                position >= Some(acknowledged),
                "ledger {index} ends at position {position:?}, but position {acknowledged} was acknowledged"
            );
        }
    }
}

/// A listing whose snapshot is lost in a leader change continues on a new one. It then has the guarantees of POSIX:
/// each of `names` is unique and existed at some time, and no name that existed throughout is missing.
fn check_resumed_listing(names: &[String], directory: Inode, states: &[State]) {
    let count_states =
        |name: &String| states.iter().filter(|state| state.list_names(directory).any(|each| each == name)).count();
    let is_valid = names.is_sorted_by(|left, right| left < right)
        && names.iter().all(|name| count_states(name) > 0)
        && states[0].list_names(directory).all(|name| names.contains(name) || count_states(name) < states.len());
    assert!(is_valid, "the resumed listing {names:?} of directory {directory} repeats, adds or omits a name");
}

async fn execute_step(client: &Client, step: &Step) -> Result<(), Error> {
    match step {
        Step::Create((parent, name), line) => {
            client.create_file(*parent, name.as_bytes(), FILE_MODE, line.as_bytes()).await.map(drop)
        }
        Step::Write { path: (parent, name), line, truncate } => {
            write_line(client, client.lookup(*parent, name.as_bytes()).await?.inode, line, *truncate).await
        }
        Step::Rename((source_parent, source_name), (target_parent, target_name)) => {
            let rename =
                Rename::new((*source_parent, source_name.as_bytes()), (*target_parent, target_name.as_bytes()));
            client.rename_entry(rename).await
        }
        Step::Unlink((parent, name)) => client.remove_file(*parent, name.as_bytes()).await,
    }
}
