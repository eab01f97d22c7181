//! Loads the inputs of the planner from one or more sites.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_chunks::Manifest;
use pandofs_client::{Error, expect_reply};
use pandofs_protocol::{
    Call, HistoryQuery, Inode, Location, MAX_HISTORY_QUERY_LENGTH, NameHash, PRESENT, ShardMap, is_directory_inode,
};
use pandofs_transport::{ShardId, SiteId};

use super::planner::{Facts, History, PathInterval, Planned, Question};
use crate::AdminClient;

struct Loader<'a> {
    site_clients: &'a [AdminClient],
    shards: ShardMap,
    history: History,
    loaded_inodes: BTreeSet<Inode>,
}

/// The history of `inodes`, of the files that `origins` have touched, of all files that have had a path of those, and of the
/// directories above any of them. `site_clients` are at the sites that are read.
pub(super) async fn load_history(
    site_clients: &[AdminClient],
    inodes: impl IntoIterator<Item = Inode>,
    origins: &[SiteId],
) -> Result<History, Error> {
    let shards = ShardMap::new(&site_clients[0].get_router().layout);
    let mut loader = Loader { site_clients, shards, history: History::default(), loaded_inodes: BTreeSet::new() };
    loader.load_records(origins, |_, _| true, |origins| select_touches(Vec::new(), Vec::new(), origins)).await?;
    loader.load_inodes(inodes.into_iter().collect()).await?;
    let paths = loader.history.list_paths(loader.history.list_files());
    let names = BTreeSet::from_iter(paths.iter().filter_map(|path| Some(path.components.last()?.name.to_bytes())));
    loader
        .load_records(&Vec::from_iter(names), |_, _| true, |names| select_touches(names, Vec::new(), Vec::new()))
        .await?;
    let occupants = loader.resolve_paths(&paths).await?;
    loader.load_inodes(occupants).await?;
    Ok(loader.history)
}

fn select_touches(names: Vec<Bytes>, inodes: Vec<Inode>, origins: Vec<SiteId>) -> HistoryQuery {
    HistoryQuery::Touches { names, inodes, origins, cursor: Bytes::new() }
}

impl Loader<'_> {
    /// Also loads all inodes that the history refers to.
    async fn load_inodes(&mut self, mut inodes: BTreeSet<Inode>) -> Result<(), Error> {
        let shards = self.shards;
        loop {
            inodes.extend(self.history.list_referenced_inodes());
            let new =
                Vec::from_iter(std::mem::take(&mut inodes).into_iter().filter(|&each| self.loaded_inodes.insert(each)));
            if new.is_empty() {
                return Ok(());
            }
            let has_states = |&inode: &Inode, shard| {
                shard == shards.get_home_shard(inode) || shard == ShardId::TOPOLOGY && is_directory_inode(inode)
            };
            let select_states =
                |inodes: Vec<_>| HistoryQuery::Inodes(inodes.into_iter().map(|each| (each, PRESENT)).collect());
            self.load_records(&new, has_states, select_states).await?;
            let has_touches =
                |&inode: &Inode, shard| shard == shards.get_home_shard(inode) && !is_directory_inode(inode);
            self.load_records(&new, has_touches, |inodes| select_touches(Vec::new(), inodes, Vec::new())).await?;
        }
    }

    /// The inodes that one of `paths` has led to in a retained state, through any directories that have had its names.
    async fn resolve_paths(&mut self, paths: &[PathInterval]) -> Result<BTreeSet<Inode>, Error> {
        let (shards, mut occupants, mut loaded) = (self.shards, BTreeSet::new(), BTreeSet::new());
        let mut walks = Vec::from_iter(paths.iter().map(|path| (&path.components[..], BTreeSet::new())));
        while !walks.is_empty() {
            let mut locations = Vec::new();
            for (components, parents) in &mut walks {
                let Location { parent, name } = &components[0];
                parents.retain(|&inode| is_directory_inode(inode));
                parents.insert(*parent);
                let named = parents.iter().map(|&parent| Location::new(parent, name.clone()));
                locations.extend(named.filter(|location| !name.is_empty() && loaded.insert(location.clone())));
            }
            let has_entries = |&Location { parent, ref name }: &Location, shard| {
                [shards.get_home_shard(parent), shards.get_partition_shard(parent, NameHash::compute(name))]
                    .contains(&shard)
            };
            self.load_records(&locations, has_entries, HistoryQuery::Entries).await?;
            for (components, inodes) in &mut walks {
                let name = &components.split_off_first().expect("a walk has a component left").name;
                if !name.is_empty() {
                    let list_children =
                        |&parent: &Inode| self.history.list_entry_inodes(&Location::new(parent, name.clone()));
                    *inodes = inodes.iter().flat_map(list_children).collect();
                }
            }
            occupants
                .extend(walks.extract_if(.., |(components, _)| components.is_empty()).flat_map(|(_, inodes)| inodes));
        }
        Ok(occupants)
    }

    /// Asks each shard of each site for those of `keys` for which `is_on_shard` holds.
    async fn load_records<K: Clone>(
        &mut self,
        keys: &[K],
        is_on_shard: impl Fn(&K, ShardId) -> bool,
        create_query: impl Fn(Vec<K>) -> HistoryQuery,
    ) -> Result<(), Error> {
        let read_shard = async |(client, shard): (&AdminClient, ShardId)| {
            let mut records = Vec::new();
            let keys = Vec::from_iter(keys.iter().filter(|key| is_on_shard(key, shard)).cloned());
            for keys in keys.chunks(MAX_HISTORY_QUERY_LENGTH) {
                let mut rest = Some(create_query(keys.to_vec()));
                while let Some(query) = rest {
                    let page = expect_reply!(client.send_call(Call::ReadHistory { shard, query }).await?, History)?;
                    records.extend(page.records);
                    rest = page.rest;
                }
            }
            Ok::<_, Error>((client.get_site(), records))
        };
        let clients = self.site_clients.iter();
        let shards =
            clients.flat_map(|client| client.get_router().layout.list_shards().map(move |shard| (client, shard)));
        for (site, records) in try_join_all(shards.map(read_shard)).await? {
            records.into_iter().for_each(|record| self.history.add_record(site, record));
        }
        Ok(())
    }
}

impl AdminClient {
    /// Runs `plan` until it has no question left. Content is complete if the sites `holders` have all its data.
    pub(super) async fn run_planner<T>(
        &self,
        holders: &[SiteId],
        plan: impl Fn(&Facts) -> Planned<T>,
    ) -> Result<T, Error> {
        let (chunks, mut facts) = (self.get_chunk_client(), Facts::default());
        let find_answer = async |question: Question| {
            let answer = match question.clone() {
                Question::IsComplete(manifest) => {
                    !chunks.is_content_lost(&Manifest::decode(manifest)?, holders).await?
                }
                Question::Contains { later, earlier } => {
                    chunks.contains_content(&Manifest::decode(later)?, &Manifest::decode(earlier)?).await?
                }
            };
            Ok::<_, Error>((question, answer))
        };
        loop {
            match plan(&facts) {
                Ok(result) => return Ok(result),
                Err(questions) => {
                    let answers = try_join_all(questions.into_iter().map(&find_answer)).await?;
                    answers.into_iter().for_each(|(question, answer)| facts.add_answer(question, answer));
                }
            }
        }
    }
}
