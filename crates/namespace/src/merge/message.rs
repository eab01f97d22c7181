//! The messages between the steps of a merge, and their routing.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_crdt::{
    AccessRegister, Change, ClaimChange, ContentChange, Inode, Operation, Ownership, PathChange, Relocation,
    Restrictions, SearchAccess, Union,
};
use pandofs_protocol::{NameHash, ShardMap};
use pandofs_runtime::codec::{encode_into, take_value};
use pandofs_runtime::{HashMap, HashSet};
use pandofs_store::{JobAborted, RemoteOperations};
use pandofs_transport::ShardId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::exposure::OperationContexts;
use super::openings::StreamRange;
use crate::application::NodeState;
use crate::rows::{HeaderDelta, decode_stored};
use crate::split::SplitMessage;
use crate::stream::{Annotations, decode_operation, find_contextless_change, is_rewrite};
use crate::touches::TouchAnnotations;

/// Enough for what most messages have beside the elements of their two lists.
const RESERVED_BYTES: usize = 1 << 10;

/// Its encoding follows two lists: the claim changes and the header deltas. Those are nearly all bytes of a merge's messages, so
/// each of their elements is encoded where it is produced, and decoded where it is consumed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Message {
    /// The receiver must report whether its partition of each of these directories has files.
    pub announced: Vec<Inode>,
    /// For the topology shard: whether the sender's partition of each of these directories has files.
    pub reports: Vec<(Inode, bool)>,
    pub unions: Vec<UnionUpdate>,
    pub splits: Vec<SplitMessage>,
    /// The directories whose records the merge has collected.
    pub purged: Vec<Inode>,
    /// This and the remaining fields belong to the steps of [`super::exposure`].
    pub relocations: Vec<Relocation>,
    pub narrowings: Vec<PathChange>,
    /// In step 1, what the operations of the cut alone give each directory. In step 3, the merged values.
    pub search_accesses: Vec<(Inode, SearchAccess)>,
    pub search_access_requests: Vec<Inode>,
    pub ownership_requests: Vec<Inode>,
    pub ownerships: Vec<(Inode, Ownership)>,
    pub restrictions: Vec<(Inode, Restrictions)>,
    /// It is appended unless it is empty, because protocol version 4 lacks it.
    #[serde(skip)]
    pub openings: OpeningMessage,
}

/// Belongs to the steps of [`super::openings`].
#[derive(Default, Serialize, Deserialize)]
pub(super) struct OpeningMessage {
    pub ranges: Vec<StreamRange>,
    pub changes: Vec<ContentChange>,
    /// Of the inodes of `changes`.
    pub file_ownerships: Vec<(Inode, Ownership)>,
    /// In step 5: those of the requested directories.
    pub registers: Vec<(Inode, AccessRegister)>,
}

impl Message {
    /// With two empty lists.
    pub fn encode(self) -> Bytes {
        OutgoingMessage { message: self, ..OutgoingMessage::default() }.encode()
    }

    /// Passes on the elements of the two lists.
    pub fn decode(
        mut input: &[u8],
        add_claim_change: impl FnMut(ClaimChange),
        add_header_delta: impl FnMut((Inode, HeaderDelta)),
    ) -> Self {
        take_list(&mut input, add_claim_change).expect("the claim changes of a merge message are well-formed");
        take_list(&mut input, add_header_delta).expect("the header deltas of a merge message are well-formed");
        let message = take_value(&mut input).expect("a merge message is well-formed");
        if input.is_empty() { message } else { Self { openings: decode_stored(input), ..message } }
    }

    pub fn peek_claim_change_count(mut input: &[u8]) -> usize {
        take_value(&mut input).unwrap_or(0)
    }
}

fn take_list<T: DeserializeOwned>(input: &mut &[u8], mut add_element: impl FnMut(T)) -> Option<()> {
    (0..take_value::<usize>(input)?).try_for_each(|_| take_value(input).map(&mut add_element))
}

#[derive(Default)]
struct EncodedList {
    element_count: usize,
    elements: Vec<u8>,
}

impl EncodedList {
    fn push(&mut self, element: &impl Serialize) {
        self.element_count += 1;
        encode_into(element, &mut self.elements);
    }
}

#[derive(Default)]
struct OutgoingMessage {
    claim_changes: EncodedList,
    header_deltas: EncodedList,
    message: Message,
}

impl OutgoingMessage {
    fn encode(self) -> Bytes {
        let lists = [self.claim_changes, self.header_deltas];
        let list_bytes: usize = lists.iter().map(|list| list.elements.len()).sum();
        let mut buffer = Vec::with_capacity(list_bytes + RESERVED_BYTES);
        for list in lists {
            encode_into(&list.element_count, &mut buffer);
            buffer.extend_from_slice(&list.elements);
        }
        encode_into(&self.message, &mut buffer);
        let openings = &self.message.openings;
        if !openings.ranges.is_empty() || !openings.changes.is_empty() || !openings.registers.is_empty() {
            encode_into(openings, &mut buffer);
        }
        buffer.into()
    }
}

/// The new union of a directory of which the receiver has a partition.
#[derive(Serialize, Deserialize)]
pub(super) struct UnionUpdate {
    pub member: Inode,
    pub union: Option<Union>,
    /// The member is not split, but another one is.
    pub needs_split: bool,
}

/// For a step that gets no claim changes and no header deltas.
pub(super) fn decode_messages(messages: Vec<(ShardId, Bytes)>) -> impl Iterator<Item = (ShardId, Message)> {
    messages.into_iter().map(|(sender, message)| (sender, Message::decode(&message, drop, drop)))
}

/// Decoded operations, and what they change in directory attributes.
#[derive(Default)]
pub(super) struct DecodedCut {
    pub operations: Vec<Operation>,
    pub headers: HeaderDeltas,
    pub contexts: OperationContexts,
    /// Those of the operations of formats 1 to 3.
    pub contextless_changes: Vec<PathChange>,
    pub touch_annotations: TouchAnnotations,
}

impl DecodedCut {
    pub fn new<'a>(items: impl IntoIterator<Item = &'a RemoteOperations>) -> Result<Self, JobAborted> {
        let items = Vec::from_iter(items);
        let (mut operations, mut headers) = (Vec::with_capacity(items.len()), HeaderDeltas::default());
        let (mut contexts, mut contextless_changes) = (OperationContexts::default(), Vec::new());
        let mut touch_annotations = TouchAnnotations::default();
        for item in items {
            let (operation, Annotations { listing_changes, context, path_hash, parent_path_hash, .. }) =
                decode_operation(item)?;
            touch_annotations.add_operation(&operation, parent_path_hash, is_rewrite(&item.payload));
            contexts.extend(context.map(|context| ((operation.inode, operation.stamp.timestamp), context)));
            contextless_changes.extend(find_contextless_change(item, &operation));
            for (index, parent) in operation.list_touched_parents().enumerate() {
                let mtime = &mut headers.entry(parent).or_default().listing.mtime;
                mtime.apply_touch(operation.stamp, listing_changes.get(index).copied());
            }
            if let Some(mut delta) = HeaderDelta::from_operation(&operation) {
                delta.merge_path_hash(path_hash);
                headers.entry(operation.inode).or_default().merge(delta);
            }
            operations.push(operation);
        }
        Ok(Self { operations, headers, contexts, contextless_changes, touch_annotations })
    }

    /// For a data shard.
    pub fn list_narrowings(&self) -> Vec<PathChange> {
        let find_change = |operation: &Operation| {
            let context = self.contexts.get(&(operation.inode, operation.stamp.timestamp))?;
            PathChange::list_from_operation(operation, context).next()
        };
        let operations = self.operations.iter().filter(|each| !matches!(each.change, Change::File(_)));
        operations.filter_map(find_change).chain(self.contextless_changes.iter().cloned()).collect()
    }
}

pub(super) type HeaderDeltas = HashMap<Inode, HeaderDelta>;

/// Collects one message per destination, with one delta per header. It can move to another thread.
pub(super) struct Outbox {
    shards: ShardMap,
    split_directories: Arc<HashSet<Inode>>,
    headers: HeaderDeltas,
    messages: BTreeMap<ShardId, OutgoingMessage>,
}

impl Outbox {
    pub fn new(state: &NodeState, shard: ShardId) -> Self {
        Self::with_headers(state, shard, HeaderDeltas::default())
    }

    pub fn with_headers(state: &NodeState, shard: ShardId, headers: HeaderDeltas) -> Self {
        let split_directories = state.get_split_directories(shard);
        Self { shards: state.shards, split_directories, headers, messages: BTreeMap::new() }
    }

    pub fn add_claim_change(&mut self, change: ClaimChange) {
        let claim = change.get_claim();
        let parent = claim.location.parent;
        if claim.is_directory() {
            let delta = self.headers.entry(parent).or_default();
            delta.subdirectory_count += if matches!(change, ClaimChange::Add(_)) { 1 } else { -1 };
        }
        let shard = match self.split_directories.contains(&parent) {
            true => self.shards.get_partition_shard(parent, NameHash::compute(&claim.location.name)),
            false => self.shards.get_home_shard(parent),
        };
        self.messages.entry(shard).or_default().claim_changes.push(&change);
    }

    pub fn add_header_delta(&mut self, directory: Inode, delta: HeaderDelta) {
        self.headers.entry(directory).or_default().merge(delta);
    }

    /// Sends `delta` to the home partition, and to the others what they keep a copy of.
    fn route_header_delta(&mut self, directory: Inode, delta: &HeaderDelta) {
        if let Some(register) = delta.get_ownership().filter(|_| directory != Inode::ROOT) {
            let access = SearchAccess::from_register(register);
            self.get_message(ShardId::TOPOLOGY).search_accesses.push((directory, access));
        }
        if delta.is_exclusive() {
            for shard in self.list_partition_shards(directory).skip(1) {
                self.messages.entry(shard).or_default().header_deltas.push(&(directory, delta.to_partition_copy()));
            }
        }
        self.messages.entry(self.shards.get_home_shard(directory)).or_default().header_deltas.push(&(directory, delta));
    }

    pub fn add_announcement(&mut self, directory: Inode) {
        for shard in self.list_partition_shards(directory) {
            self.get_message(shard).announced.push(directory);
        }
    }

    /// Returns whether `member` will be split.
    pub fn add_union(&mut self, member: Inode, union: Option<&Union>) -> bool {
        let is_split = |inode| self.split_directories.contains(inode);
        let needs_split = !is_split(&member) && union.is_some_and(|union| union.members.iter().any(is_split));
        for shard in self.list_partition_shards(member) {
            self.get_message(shard).unions.push(UnionUpdate { member, union: union.cloned(), needs_split });
        }
        needs_split
    }

    pub fn add_split(&mut self, shard: ShardId, message: SplitMessage) {
        self.get_message(shard).splits.push(message);
    }

    pub fn add_report(&mut self, directory: Inode, has_files: bool) {
        self.get_message(ShardId::TOPOLOGY).reports.push((directory, has_files));
    }

    pub fn encode_messages(mut self) -> Vec<(ShardId, Bytes)> {
        mem::take(&mut self.headers).iter().for_each(|(&directory, delta)| self.route_header_delta(directory, delta));
        self.messages.into_iter().map(|(shard, message)| (shard, message.encode())).collect()
    }

    fn list_partition_shards(&self, directory: Inode) -> impl Iterator<Item = ShardId> + use<> {
        self.shards.list_partition_shards(directory, self.split_directories.contains(&directory))
    }

    pub fn get_message(&mut self, shard: ShardId) -> &mut Message {
        &mut self.messages.entry(shard).or_default().message
    }
}

#[cfg(test)]
mod tests {
    use pandofs_crdt::{Claim, FileKind, LinkId, Location, Timestamp};
    use pandofs_runtime::codec::encode;

    use super::*;

    /// Nodes of release 0.4.0 encode the two lists as the first fields of the message.
    #[test]
    fn lists_have_the_encoding_of_vectors() {
        let create_change = |index| {
            ClaimChange::Add(Claim {
                inode: Inode(index),
                link_id: LinkId::Initial,
                kind: FileKind::Regular,
                location: Location::new(Inode::ROOT, "f"),
                timestamp: Timestamp::default(),
                is_revived: false,
                copy_of: None,
                handle: None,
            })
        };
        let changes = Vec::from_iter((0..200).map(create_change));
        let deltas = vec![(Inode(7), HeaderDelta { file_count: 3, ..HeaderDelta::default() })];
        let mut outgoing = OutgoingMessage::default();
        outgoing.message.purged.push(Inode(9));
        changes.iter().for_each(|change| outgoing.claim_changes.push(change));
        deltas.iter().for_each(|delta| outgoing.header_deltas.push(delta));
        let expected = encode(&(&changes, &deltas, &outgoing.message));
        assert_eq!(outgoing.encode(), expected);

        let (mut decoded_changes, mut decoded_deltas) = (Vec::new(), Vec::new());
        let message = Message::decode(&expected, |each| decoded_changes.push(each), |each| decoded_deltas.push(each));
        assert_eq!((decoded_changes, decoded_deltas, message.purged), (changes, deltas, vec![Inode(9)]));
        assert_eq!(Message::peek_claim_change_count(&expected), 200);
    }
}
