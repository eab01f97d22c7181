//! All clients make random calls on one small subtree, which causes name clashes, cycles and revivals.
//!
//! The results of these calls are not predicted; `fsck` and the digests verify the trees. Only the *permanent* files,
//! which no call removes or renames, must each exist once in the end, whatever has happened to their ancestors.

use std::cell::RefCell;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_client::{
    AttributeChanges, Client, DirectoryEntry, Error, FileKind, Inode, NamespaceError, Rename, TimeUpdate, XattrMode,
};
use pandofs_runtime_sim::Simulation;

use super::tree::NamedFile;
use super::{Effect, FILE_MODE, create_top_directory_or_fileset, generate_line, write_line};
use crate::random::Random;

const PERMANENT_PREFIX: &str = "permanent-";
/// The last one is shortened when it gets a conflict suffix.
const NAMES: [&[u8]; 7] = [b"a", b"a", b"b", b"b", b"c", b"c", &[b'n'; 250]];

#[derive(Clone, Copy, Debug)]
enum Call {
    CreateFile,
    CreatePermanentFile,
    CreateSymlink,
    MakeDirectory,
    Write,
    Link,
    Rename,
    MoveDirectory,
    Remove,
    RemoveSubtree,
    SetAttributes,
    SetXattr,
}

const CALL_WEIGHTS: [(Call, usize); 12] = [
    (Call::CreateFile, 4),
    (Call::CreatePermanentFile, 1),
    (Call::CreateSymlink, 1),
    (Call::MakeDirectory, 4),
    (Call::Write, 4),
    (Call::Link, 2),
    (Call::Rename, 4),
    (Call::MoveDirectory, 6),
    (Call::Remove, 4),
    (Call::RemoveSubtree, 2),
    (Call::SetAttributes, 1),
    (Call::SetXattr, 1),
];

pub struct Contention {
    random: Simulation,
    root: Inode,
    mix: Vec<Call>,
    calls_per_step: usize,
    permanent_files: RefCell<Vec<Effect>>,
}

fn is_directory(entry: &DirectoryEntry) -> bool {
    entry.kind == FileKind::Directory
}

/// Whether another client's call can explain `error`.
fn is_caused_by_race(error: &Error) -> bool {
    use NamespaceError::*;
    matches!(
        error,
        Error::Namespace(
            NotFound | StaleInode | AlreadyExists | NotDirectory | IsDirectory | NotEmpty | MoveIntoDescendant
        )
    )
}

pub(super) fn get_effect(result: Result<(), Error>) -> Effect {
    if result.as_ref().is_err_and(is_caused_by_race) { Effect::NotApplied } else { Effect::from_result(&result) }
}

/// The entries other than permanent files.
async fn list_entries(client: &Client, directory: Inode) -> Result<Vec<DirectoryEntry>, Error> {
    let mut entries = client.list_directory(directory).await?;
    entries.retain(|entry| !entry.name.starts_with(PERMANENT_PREFIX.as_bytes()));
    Ok(entries)
}

async fn remove_entry(client: &Client, parent: Inode, entry: &DirectoryEntry, depth: usize) -> Result<(), Error> {
    if !is_directory(entry) {
        return client.remove_file(parent, &entry.name).await;
    }
    if depth > 0 {
        for child in list_entries(client, entry.inode).await? {
            Box::pin(remove_entry(client, entry.inode, &child, depth - 1)).await?;
        }
    }
    client.remove_directory(parent, &entry.name).await
}

impl Contention {
    pub async fn create(random: &Simulation, client: &Client) -> Self {
        let root = create_top_directory_or_fileset(client, "contention").await;
        for path in ["contention/a", "contention/b"] {
            let directory = client.create_directories(path.as_bytes(), 0o755).await.expect("no fault is injected yet");
            client.create_file(directory, b"c", FILE_MODE, b"").await.expect("no fault is injected yet");
        }
        let mut mix = random.generate_mix(&CALL_WEIGHTS);
        // Cycles that race with local moves are rare unless moves dominate.
        let calls_per_step = if random.generate_bool(20) { 4 } else { 1 };
        if calls_per_step > 1 {
            mix.extend(vec![Call::MoveDirectory; 2 * mix.len()]);
            for path in ["contention/c", "contention/a/a", "contention/b/b"] {
                client.create_directories(path.as_bytes(), 0o755).await.expect("no fault is injected yet");
            }
        }
        Self { random: random.clone(), root, mix, calls_per_step, permanent_files: RefCell::default() }
    }

    pub async fn run_step(&self, client: &Client, is_site_lasting: bool) {
        join_all((0..self.calls_per_step).map(|_| self.run_call(client, is_site_lasting))).await;
    }

    async fn run_call(&self, client: &Client, is_site_lasting: bool) {
        let call = match self.random.choose(&self.mix) {
            Call::CreatePermanentFile if !is_site_lasting => Call::Write,
            call => call,
        };
        let result = self.make_call(client, call).await;
        tracing::debug!("{:?}: {:?}: {call:?}: {result:?}", self.random.get_time(), client.get_site());
        get_effect(result);
    }

    /// A random walk down from the root. Returns its last directory with the entries.
    async fn choose_directory(&self, client: &Client) -> Result<(Inode, Vec<DirectoryEntry>), Error> {
        let mut directory = self.root;
        loop {
            let entries = list_entries(client, directory).await?;
            match self.choose_entry(&entries, is_directory) {
                Some(child) if self.random.generate_bool(55) => directory = child.inode,
                _ => return Ok((directory, entries)),
            }
        }
    }

    fn choose_entry<'a>(
        &self,
        entries: &'a [DirectoryEntry],
        is_candidate: fn(&DirectoryEntry) -> bool,
    ) -> Option<&'a DirectoryEntry> {
        let candidates: Vec<_> = entries.iter().filter(|entry| is_candidate(entry)).collect();
        (!candidates.is_empty()).then(|| self.random.choose(&candidates))
    }

    async fn make_call(&self, client: &Client, call: Call) -> Result<(), Error> {
        let (random, (parent, entries)) = (&self.random, self.choose_directory(client).await?);
        let is_candidate: fn(&DirectoryEntry) -> bool = match call {
            Call::Write | Call::Link => |entry| entry.kind == FileKind::Regular,
            Call::MoveDirectory => is_directory,
            _ => |_| true,
        };
        let entry = self.choose_entry(&entries, is_candidate);
        // Taking the name of an entry also makes literal names that have a conflict suffix.
        let name = match entry {
            Some(entry) if random.generate_bool(20) => entry.name.clone(),
            _ => Bytes::from_static(random.choose(&NAMES)),
        };
        let line = generate_line(random, random.generate_index(8));
        match (call, entry) {
            (Call::CreatePermanentFile, _) => self.create_permanent_file(client, parent).await,
            (Call::CreateSymlink, _) => drop(client.create_symlink(parent, &name, b"target").await?),
            (Call::MakeDirectory, _) | (Call::MoveDirectory, None) => {
                client.create_directory(parent, &name, 0o755).await?;
            }
            (Call::CreateFile, _) | (_, None) => {
                client.create_file(parent, &name, FILE_MODE, line.as_bytes()).await?;
            }
            (Call::Write, Some(entry)) => write_line(client, entry.inode, &line, random.generate_bool(70)).await?,
            (Call::Link, Some(entry)) => {
                client.create_link(entry.inode, self.choose_directory(client).await?.0, &name).await?;
            }
            (Call::Rename | Call::MoveDirectory, Some(entry)) => {
                let rename = Rename {
                    source_parent: parent,
                    source_name: entry.name.clone(),
                    target_parent: match self.choose_entry(&entries, is_directory) {
                        Some(sibling) if sibling != entry => sibling.inode,
                        _ => self.choose_directory(client).await?.0,
                    },
                    target_name: name,
                    no_replace: random.generate_bool(10),
                    expected_target: None,
                    unchanged_target: None,
                };
                client.rename_entry(rename).await?;
            }
            (Call::Remove, Some(entry)) => remove_entry(client, parent, entry, 0).await?,
            (Call::RemoveSubtree, Some(entry)) => remove_entry(client, parent, entry, 3).await?,
            (Call::SetAttributes, Some(entry)) => {
                let changes = AttributeChanges {
                    uid: random.choose(&[None, Some(1), Some(2)]),
                    mtime: random.choose(&[None, Some(TimeUpdate::Now)]),
                    ..AttributeChanges::default()
                };
                client.set_attributes(entry.inode, changes).await?;
            }
            (Call::SetXattr, Some(entry)) if entry.kind == FileKind::Symlink => {}
            (Call::SetXattr, Some(entry)) => {
                let value = vec![random.generate_index(256) as u8].into();
                client.set_xattr(entry.inode, b"user.name", value, XattrMode::CreateOrReplace).await?;
            }
        }
        Ok(())
    }

    async fn create_permanent_file(&self, client: &Client, parent: Inode) {
        let index = self.permanent_files.borrow().len();
        self.permanent_files.borrow_mut().push(Effect::Unknown);
        let name = format!("{PERMANENT_PREFIX}{index}");
        let result = client.create_file(parent, name.as_bytes(), FILE_MODE, name.as_bytes()).await;
        self.permanent_files.borrow_mut()[index] = get_effect(result.map(drop));
    }

    pub fn check_final_files(&self, files: &[NamedFile]) {
        for (index, effect) in self.permanent_files.borrow().iter().enumerate() {
            let name = format!("{PERMANENT_PREFIX}{index}");
            let count = files.iter().filter(|file| file.name == name && file.content == name).count();
            assert!(effect.allows_count(count), "the creation of {name} is {effect:?}, but it exists {count} times");
        }
    }
}
