//! All clients create the same directories at about the same time.
//!
//! | Step | Check |
//! |---|---|
//! | A job runs `mkdir -p`, creates a file there, and looks for those of the other clients | Its path keeps its inode, no site loses a file that one of its clients has seen, and all files end in one directory |
//! | A client fills a temporary directory and renames it, which separates unions at other sites | Each file exists once in the end |
//! | A client removes and recreates a directory in which others create files, which revives members | `fsck` |

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use pandofs_client::{AttributeChanges, Client, Error, Inode, Rename};
use pandofs_runtime_sim::Simulation;
use pandofs_server::SimulatedCluster;
use pandofs_transport::SiteId;

use super::contention::get_effect;
use super::tree::NamedFile;
use super::{Effect, FILE_MODE, create_top_directory};
use crate::random::Random;

const DIRECTORY_MODE: u16 = 0o755;
const SHARED_MODE: u16 = 0o2775;
const JOB_POLL_COUNT: usize = 4;
const MAX_PAUSE: Duration = Duration::from_millis(300);

pub struct Unions {
    random: Simulation,
    /// By client: the number of steps that it has started.
    step_counts: Vec<Cell<usize>>,
    /// The name of each file that must be kept, and the round of its job if it has one.
    files: RefCell<Vec<(String, Option<usize>, Effect)>>,
    seen_files: RefCell<BTreeSet<(SiteId, String)>>,
}

fn format_job_file(round: usize, client_index: usize) -> String {
    format!("job-{round}-{client_index}")
}

async fn rename_path(client: &Client, source: &str, target: &str) -> Result<(), Error> {
    let source = client.resolve_parent(source.as_bytes()).await?;
    let rename = Rename { no_replace: true, ..Rename::new(source, client.resolve_parent(target.as_bytes()).await?) };
    client.rename_entry(rename).await
}

impl Unions {
    pub async fn create(random: &Simulation, clients: &[Client]) -> Self {
        create_top_directory(&clients[0], "unions").await;
        create_top_directory(&clients[0], "outer").await;
        let (step_counts, files, seen_files) =
            (vec![Cell::new(0); clients.len()], RefCell::default(), RefCell::default());
        Self { random: random.clone(), step_counts, files, seen_files }
    }

    pub async fn run_step(&self, client: &Client, client_index: usize) {
        let step = self.step_counts[client_index].replace(self.step_counts[client_index].get() + 1);
        let round = step / 3;
        match step % 3 {
            0 => drop(Effect::from_result(&self.run_job(client, round, client_index).await)),
            1 => drop(get_effect(self.publish_directory(client, round, client_index).await)),
            _ => drop(get_effect(self.recreate_directory(client, round).await)),
        }
    }

    async fn run_job(&self, client: &Client, round: usize, client_index: usize) -> Result<(), Error> {
        let (path, name) = (format!("unions/jobs-{round}/day"), format_job_file(round, client_index));
        let directory = client.create_directories(path.as_bytes(), DIRECTORY_MODE).await?;
        let result = client.create_file(directory, name.as_bytes(), FILE_MODE, b"").await;
        self.files.borrow_mut().push((name.clone(), Some(round), Effect::from_result(&result)));
        result?;
        self.seen_files.borrow_mut().insert((client.get_site(), name));
        for _ in 0..JOB_POLL_COUNT {
            self.random.sleep(self.random.generate_duration(MAX_PAUSE)).await;
            assert_eq!(client.resolve_path(path.as_bytes()).await?, directory, "{path} has changed its inode");
            self.find_job_files(client, directory, round).await?;
        }
        Ok(())
    }

    async fn find_job_files(&self, client: &Client, directory: Inode, round: usize) -> Result<(), Error> {
        let seen_before = self.seen_files.borrow().clone();
        let listing = match self.random.generate_bool(30) {
            true => Some(client.list_directory(directory).await?),
            false => None,
        };
        for name in (0..self.step_counts.len()).map(|index| format_job_file(round, index)) {
            let is_found = match &listing {
                Some(entries) => entries.iter().any(|entry| entry.name == name),
                None => match client.lookup(directory, name.as_bytes()).await {
                    Err(error) if error.is_not_found() => false,
                    result => result.map(|_| true)?,
                },
            };
            let key = (client.get_site(), name);
            assert!(is_found || !seen_before.contains(&key), "{key:?} was seen, and is now missing");
            self.seen_files.borrow_mut().extend(is_found.then_some(key));
        }
        Ok(())
    }

    async fn publish_directory(&self, client: &Client, round: usize, client_index: usize) -> Result<(), Error> {
        let (path, name) = (format!("unions/new-{round}"), format!("published-{round}-{client_index}"));
        client.create_directories(path.as_bytes(), DIRECTORY_MODE).await?;
        let mode = self.random.choose(&[DIRECTORY_MODE, DIRECTORY_MODE, 0o750]);
        let directory = client.create_directories(format!("{path}/nested").as_bytes(), mode).await?;
        for &mode in &[SHARED_MODE, 0o700][..self.random.choose(&[0, 1, 1, 2])] {
            let changes = AttributeChanges { mode: Some(mode), ..AttributeChanges::default() };
            client.set_attributes(directory, changes).await?;
        }
        let result = client.create_file(directory, name.as_bytes(), FILE_MODE, b"").await.map(drop);
        self.files.borrow_mut().push((name.clone(), None, get_effect(result)));
        get_effect(client.create_file(directory, b"clashing", FILE_MODE, b"").await.map(drop));
        self.random.sleep(self.random.generate_duration(MAX_PAUSE)).await;
        rename_path(client, &path, &format!("unions/directory-{round}-{client_index}")).await
    }

    async fn recreate_directory(&self, client: &Client, round: usize) -> Result<(), Error> {
        let parent = client.resolve_path(b"unions").await?;
        if self.random.generate_bool(50)
            && let Ok(directory) = client.lookup(parent, b"build").await
        {
            for entry in client.list_directory(directory.inode).await? {
                client.remove_file(directory.inode, &entry.name).await?;
            }
            client.remove_directory(parent, b"build").await?;
        }
        let directory = client.create_directories(b"unions/build", DIRECTORY_MODE).await?;
        for _ in 0..self.random.choose(&[1, 3, 5]) {
            let name = format!("{round}-{}", self.random.generate_index(8));
            get_effect(client.create_file(directory, name.as_bytes(), FILE_MODE, b"").await.map(drop));
        }
        Ok(())
    }

    /// Writes operations whose merge pops a join, and leaves them unmerged. Random calls almost never do that: it takes
    /// three sites that each have another part of the history. `clients` are at those sites, which end up partitioned.
    pub async fn prepare_popped_join(cluster: &SimulatedCluster, clients: [&Client; 3]) -> Result<(), Error> {
        let [first, second, observer] = clients;
        let make_directory =
            async |client: &Client, path: &str| client.create_directories(path.as_bytes(), DIRECTORY_MODE).await;
        let sites = Vec::from_iter(cluster.layout.list_sites());
        cluster.simulation.partition_sites(&Vec::from_iter(sites.chunks(1)));
        make_directory(first, "joined").await?;
        make_directory(second, "joined/nested").await?;
        // The partition can have cut off a merge record of a further site, on which later operations of `first` or `second` depend.
        let is_origin = |site: &SiteId| *site != observer.get_site() && !cluster.layout.sites[site.to_index()].is_added;
        cluster.pull_operations(observer.get_site(), &Vec::from_iter(sites.iter().copied().filter(is_origin))).await;
        rename_path(first, "joined", "outer/joined").await?;
        rename_path(observer, "outer", "joined/nested/outer").await?;
        rename_path(second, "joined", "outer/joined").await?;
        cluster.pull_operations(observer.get_site(), &[second.get_site()]).await;
        // The member of `second` is popped here, so this move joins it to that of `first`.
        make_directory(observer, "moved").await?;
        rename_path(observer, "moved", "joined/nested/moved").await
    }

    pub fn check_final_files(&self, files: &[NamedFile]) {
        let mut job_parents = BTreeSet::new();
        for (name, round, effect) in &*self.files.borrow() {
            let parents = Vec::from_iter(files.iter().filter(|file| file.name == *name).map(|file| file.parent));
            assert!(effect.allows_count(parents.len()), "{name} is {effect:?}, but is in {parents:?}");
            job_parents.extend(round.zip(parents.first().copied()));
        }
        let rounds = BTreeSet::from_iter(job_parents.iter().map(|(round, _)| round));
        assert_eq!(rounds.len(), job_parents.len(), "the jobs of one round have several directories: {job_parents:?}");
    }
}
