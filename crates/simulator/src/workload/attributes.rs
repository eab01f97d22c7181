//! Attributes under races: a `chgrp` never undoes a `chmod`, and a directory's attributes change with its listing.

use std::cell::{Cell, RefCell};

use futures_util::future::join_all;
use pandofs_client::{AttributeChanges, Client, Error, FileTime, Inode, NamespaceError};
use pandofs_runtime_sim::Simulation;

use super::{Effect, FILE_MODE, create_top_directory_or_fileset, write_line};
use crate::random::Random;

const PRIVATE_MODE: u16 = 0o700;
const NAMES: [&[u8]; 4] = [b"a", b"b", b"c", b"d"];

/// The mtime and the size. Each is pseudorandom after a race, so one alone would repeat in a long run.
type ChangeIndicator = (FileTime, u64);
/// The indicator that a client read, and the names and inodes that it listed afterwards.
type Sample = (ChangeIndicator, Vec<(Vec<u8>, Inode)>);

pub struct AttributeRaces {
    random: Simulation,
    /// A file and a directory, each with the effect of its `chmod`.
    objects: [(Inode, Cell<Effect>); 2],
    listed_directory: Inode,
    /// The last one of each client.
    samples: Vec<RefCell<Option<Sample>>>,
}

impl AttributeRaces {
    pub async fn create(random: &Simulation, clients: &[Client]) -> Self {
        let parent = create_top_directory_or_fileset(&clients[0], "access").await;
        let file = clients[0].create_file(parent, b"file", FILE_MODE, b"").await.expect("no fault is injected yet");
        Self {
            random: random.clone(),
            objects: [file.inode, parent].map(|inode| (inode, Cell::new(Effect::NotApplied))),
            listed_directory: create_top_directory_or_fileset(&clients[0], "listed").await,
            samples: clients.iter().map(|_| RefCell::default()).collect(),
        }
    }

    /// One client makes an object private, while the others change its group. In any order, it stays private.
    pub async fn run_access_race(&self, clients: &[Client]) {
        let (inode, effect) = &self.objects[self.random.choose(&[0, 1])];
        let owner_index = self.random.generate_random_below(clients.len() as u64) as usize;
        let run_client = async |(index, client): (usize, &Client)| {
            let changes = match index == owner_index {
                true => AttributeChanges { mode: Some(PRIVATE_MODE), ..AttributeChanges::default() },
                false => AttributeChanges { gid: Some(index as u32), ..AttributeChanges::default() },
            };
            let result = Effect::from_result(&client.set_attributes(*inode, changes).await);
            if index == owner_index && result == Effect::Applied {
                effect.set(result);
            }
        };
        join_all(clients.iter().enumerate().map(run_client)).await;
    }

    /// Each client changes the listed directory, and compares it with its last sample before and after that.
    pub async fn run_listing_race(&self, clients: &[Client]) {
        let run_client = async |(client, sample)| {
            Effect::from_result(&self.check_listing(client, sample).await);
            let result = self.change_listing(client).await;
            if !result.is_err_and(|error| error.is_not_found() || error == NamespaceError::AlreadyExists.into()) {
                Effect::from_result(&result);
            }
            Effect::from_result(&self.check_listing(client, sample).await);
        };
        join_all(clients.iter().zip(&self.samples).map(run_client)).await;
    }

    async fn change_listing(&self, client: &Client) -> Result<(), Error> {
        let (directory, name) = (self.listed_directory, self.random.choose(&NAMES));
        match self.random.choose(&[0, 0, 1, 2]) {
            0 => client.create_file(directory, name, FILE_MODE, b"").await.map(drop),
            1 => client.remove_file(directory, name).await,
            _ => {
                let line = format!("{:?}\n", client.get_site());
                write_line(client, client.lookup(directory, name).await?.inode, &line, false).await
            }
        }
    }

    async fn check_listing(&self, client: &Client, last_sample: &RefCell<Option<Sample>>) -> Result<(), Error> {
        let directory = self.listed_directory;
        let read_indicator = async || client.get_attributes(directory).await.map(|each| (each.mtime, each.size));
        let previous = last_sample.borrow().clone();
        let before = read_indicator().await?;
        let entries = client.list_directory(directory).await?;
        let listing = Vec::from_iter(entries.iter().map(|entry| (entry.name.to_vec(), entry.inode)));
        let after = read_indicator().await?;
        if let Some((indicator, old_listing)) = previous.filter(|(_, old_listing)| *old_listing != listing) {
            assert_ne!(indicator, after, "{:?} listed {old_listing:?} and then {listing:?}", client.get_site());
        }
        last_sample.replace(Some((before, listing)));
        Ok(())
    }

    /// The sites must have converged.
    pub async fn check_final_attributes(&self, clients: &[Client]) {
        for (client, sample) in clients.iter().zip(&self.samples) {
            self.check_listing(client, sample).await.expect("a directory is readable after the last repair");
        }
        for (inode, _) in self.objects.iter().filter(|(_, effect)| effect.get() == Effect::Applied) {
            let attributes = clients[0].get_attributes(*inode).await.expect("the inode exists");
            assert_eq!(attributes.mode & !PRIVATE_MODE, 0, "a `chgrp` has undone the `chmod` of {attributes:?}");
        }
    }
}
