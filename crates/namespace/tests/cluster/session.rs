//! A minimal client with one request in flight and no cache other than the set of split directories.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_protocol::cache::{CacheRequest, LeasedValue};
use pandofs_protocol::{
    AccessLevel, AccessMask, Acquire, Acquisition, AttributeChanges, Attributes, BufferId, Call, CommitFiles,
    CommitResult, CommitTarget, Conflict, Create, Credentials, DirectoryEntry, DirectoryPage, Disposition, Error,
    FileCommit, FilePoll, FileReference, FileReport, HolderId, Inode, ListDirectory, NameHash, NewContent, NewFile,
    NewVersion, OpenFile, Redirect, Refusal, Rename, Reply, Request, RequestId, Response, ShardMap, Statistics,
    TimeUpdate, VersionId,
};
use pandofs_server::SimulatedCluster;
use pandofs_store::LeasePoll;
use pandofs_transport::{Service, ShardId, ShardRouter, SiteId};

/// Awaits the reply to a call, and unwraps its variant.
macro_rules! call_for {
    ($session:expr, $variant:ident, $call:expr) => {
        $session.call($call).await.map(|reply| match reply {
            Reply::$variant(value) => value,
            reply => panic!("unexpected reply {reply:?}"),
        })
    };
}

pub struct Session {
    pub credentials: Credentials,
    pub holder: Option<HolderId>,
    router: Rc<ShardRouter>,
    site: SiteId,
    client: u64,
    sequence: Cell<u64>,
    split_directories: RefCell<BTreeSet<Inode>>,
}

pub fn to_bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

pub fn to_text(bytes: &[u8]) -> String {
    String::from_utf8(bytes.to_vec()).unwrap()
}

pub fn create_content(text: &str) -> NewContent {
    NewContent { manifest: Manifest::create_inline(text.as_bytes()).unwrap().to_bytes(), ..NewContent::EMPTY }
}

pub fn decode_content(manifest: &Bytes) -> String {
    to_text(&Manifest::decode(manifest.clone()).unwrap().get_inline_content().unwrap())
}

pub fn create_file_call(parent: Inode, name: &str, file: NewFile) -> Create {
    Create { parent, name: to_bytes(name), mode: 0o644, file, open_existing: None, delegation: None }
}

pub fn create_rename(source: (Inode, &str), target: (Inode, &str)) -> Rename {
    Rename {
        source_parent: source.0,
        source_name: to_bytes(source.1),
        target_parent: target.0,
        target_name: to_bytes(target.1),
        no_replace: false,
        expected_target: None,
        unchanged_target: None,
    }
}

impl Session {
    pub fn open(cluster: &SimulatedCluster, site_index: u16) -> Self {
        Self::open_as(cluster, site_index, 0, true)
    }

    pub fn open_as(cluster: &SimulatedCluster, site_index: u16, uid: u32, is_root_trusted: bool) -> Self {
        let (site, credentials) = (SiteId(site_index), Credentials::new(uid, uid, Vec::new()));
        let router = cluster.create_client_router(site, is_root_trusted);
        let client = router.runtime.generate_random();
        Self {
            credentials,
            holder: Some(HolderId(client)),
            router,
            site,
            client,
            sequence: Cell::new(0),
            split_directories: RefCell::default(),
        }
    }

    pub fn get_shard(&self, call: &Call) -> ShardId {
        call.get_shard(ShardMap::new(&self.router.layout), |inode| self.split_directories.borrow().contains(&inode))
    }

    pub fn create_request(&self, call: Call) -> Request {
        self.sequence.set(self.sequence.get() + 1);
        let id = RequestId {
            client: self.client,
            slot: 0,
            sequence: self.sequence.get(),
            shard: self.get_shard(&call),
            started_at: self.router.clock.generate_timestamp(),
        };
        Request { holder: self.holder, ..Request::new(self.credentials.clone(), Some(id), call) }
    }

    /// Requests the tokens that a squashed session needs.
    pub async fn send_request(&self, shard: ShardId, request: &Request) -> Response {
        let mut request = request.clone();
        loop {
            match self.send_unchanged_request(shard, &request).await {
                Response::WithTokens(response, _) => return *response,
                Response::MissingToken(inode) => {
                    let token_request = self.create_request(Call::RequestToken { inode });
                    match self.send_unchanged_request(self.get_shard(&token_request.call), &token_request).await {
                        Response::WithTokens(_, tokens) => request.tokens.push(tokens[0].1),
                        response => return response,
                    }
                }
                response => return response,
            }
        }
    }

    pub async fn send_unchanged_request(&self, shard: ShardId, request: &Request) -> Response {
        let (attempt_timeout, total_timeout) = (Duration::from_secs(1), Duration::from_secs(60));
        let response = self.router.call_with_retries(
            self.site,
            shard,
            Service::Namespace,
            request,
            attempt_timeout,
            total_timeout,
        );
        response.await.unwrap_or_else(|error| panic!("{request:?}: {error}"))
    }

    pub async fn call(&self, call: Call) -> Result<Reply, Error> {
        let request = self.create_request(call);
        let mut shard = self.get_shard(&request.call);
        loop {
            shard = match self.send_request(shard, &request).await {
                Response::Reply(reply) => return Ok(reply),
                Response::Error(error) => return Err(error),
                response @ (Response::Leased(..)
                | Response::WithTokens(..)
                | Response::WithReceipt(..)
                | Response::WithTime(..)
                | Response::MissingToken(_)) => {
                    panic!("unexpected {response:?}")
                }
                Response::Redirect(Redirect::Topology) => ShardId::TOPOLOGY,
                Response::Redirect(Redirect::SplitDirectory(inode)) => {
                    assert!(self.split_directories.borrow_mut().insert(inode), "a redirect was repeated");
                    self.get_shard(&request.call)
                }
            }
        }
    }

    /// The values that the read `call` leases in a new lease session.
    pub async fn lease_values(&self, call: Call) -> Vec<LeasedValue> {
        let (shard, poll) = (self.get_shard(&call), LeasePoll::Open { holder: self.client });
        let Ok(Reply::Lease { renewal: Some(renewal), .. }) = self.call(Call::PollLease { shard, poll }).await else {
            panic!("{shard} has refused a lease session");
        };
        let request = Request {
            cache: Some(CacheRequest::Read { session: renewal.session, is_under_lease: false }),
            ..self.create_request(call)
        };
        match self.send_request(shard, &request).await {
            Response::Leased(_, values) => values,
            response => panic!("{request:?} has leased nothing: {response:?}"),
        }
    }

    pub async fn look_up(&self, parent: Inode, name: &str) -> Result<Inode, Error> {
        Ok(call_for!(self, Entry, Call::Lookup { parent, name: to_bytes(name) })?.inode)
    }

    pub async fn get_attributes(&self, inode: Inode) -> Result<Attributes, Error> {
        call_for!(self, Attributes, Call::GetAttributes { inode, combine_partitions: true })
    }

    pub async fn set_attributes(&self, inode: Inode, changes: AttributeChanges) -> Result<Attributes, Error> {
        call_for!(self, Attributes, Call::SetAttributes { inode, changes, version: None })
    }

    pub async fn set_mode(&self, inode: Inode, mode: u16) -> Result<Attributes, Error> {
        self.set_attributes(inode, AttributeChanges { mode: Some(mode), ..AttributeChanges::default() }).await
    }

    pub async fn open_file(&self, inode: Inode) -> Result<OpenFile, Error> {
        call_for!(self, File, Call::Open { inode, mask: AccessMask::READ, is_open: false })
    }

    pub async fn make_directory(&self, parent: Inode, name: &str) -> Result<Inode, Error> {
        self.make_directory_with_mode(parent, name, 0o755).await
    }

    pub async fn make_directory_with_mode(&self, parent: Inode, name: &str, mode: u16) -> Result<Inode, Error> {
        Ok(call_for!(self, Attributes, Call::MakeDirectory { parent, name: to_bytes(name), mode })?.inode)
    }

    pub async fn create(&self, create: Create) -> Result<OpenFile, Error> {
        call_for!(self, File, Call::Create(create))
    }

    pub async fn create_file(&self, parent: Inode, name: &str, text: &str) -> Result<Inode, Error> {
        Ok(self.create(create_file_call(parent, name, NewFile::Regular(create_content(text)))).await?.attributes.inode)
    }

    /// Acquires the delegation for this commit alone.
    pub async fn commit(&self, inode: Inode, base: VersionId, text: &str) -> Result<Attributes, Refusal> {
        let (ticket, level, mask) = (self.sequence.get() + 1, AccessLevel::Write, AccessMask::WRITE);
        let file = FileReference { inode, buffer: BufferId(ticket), opened_at: u64::MAX, base: Some(base) };
        let request = Acquire {
            file,
            level,
            ticket,
            mask,
            is_open: true,
            may_queue: true,
            has_reader: false,
            epoch: None,
            lease_holder: None,
            lock_holder: None,
        };
        let epoch = loop {
            if let Acquisition::Granted(grant) =
                call_for!(self, Acquisition, Call::Acquire(request)).map_err(Refusal::Failed)?
            {
                break grant.delegation.unwrap().epoch;
            }
        };
        let send_commit = async |version| {
            let files = vec![FileCommit { file, epoch, version, disposition: Disposition::Return, locks: None }];
            call_for!(self, Commits, Call::CommitFiles(CommitFiles { ticket, files }))
        };
        let version = NewVersion {
            credentials: self.credentials.clone(),
            content: create_content(text),
            target: CommitTarget::File,
            keeps_base: false,
            is_rewrite: false,
            has_only_stores: false,
            may_use_reserve: false,
            may_exceed_quota: false,
            lock_holder: None,
            atime: None,
            ctime: TimeUpdate::Now,
            is_mtime_explicit: true,
        };
        let result = match send_commit(Some(version.into())).await {
            Ok(CommitResult::Committed(files)) => Ok(files[0].unwrap()),
            Ok(CommitResult::Refused(mut refusals)) => Err(refusals.remove(0).1),
            Err(error) => Err(Refusal::Failed(error)),
        };
        if result.is_err() {
            send_commit(None).await.unwrap();
        }
        let (shard, reports) =
            (self.get_shard(&Call::Acquire(request)), vec![FileReport::Unwatch { buffer: file.buffer }]);
        let poll = FilePoll { shard, ticket, reports, received: None, session: None, description: String::new() };
        self.call(Call::PollFiles(poll)).await.unwrap();
        result
    }

    pub async fn write_file(&self, inode: Inode, text: &str) -> Result<Attributes, Error> {
        self.commit(inode, self.open_file(inode).await?.content.version, text).await.map_err(|refusal| match refusal {
            Refusal::Failed(error) => error,
            refusal => panic!("the commit to {inode} was refused: {refusal:?}"),
        })
    }

    pub async fn link(&self, inode: Inode, parent: Inode, name: &str) -> Result<Attributes, Error> {
        call_for!(self, Attributes, Call::Link { inode, parent, name: to_bytes(name) })
    }

    pub async fn remove(&self, parent: Inode, name: &str, is_directory: bool) -> Result<(), Error> {
        let name = to_bytes(name);
        let call = if is_directory {
            Call::RemoveDirectory { parent, name, expected: None }
        } else {
            Call::Unlink { parent, name }
        };
        self.call(call).await.map(drop)
    }

    pub async fn rename(&self, source: (Inode, &str), target: (Inode, &str)) -> Result<(), Error> {
        self.call(Call::Rename(create_rename(source, target))).await.map(drop)
    }

    pub async fn list_page(&self, request: ListDirectory) -> Result<DirectoryPage, Error> {
        call_for!(self, Page, Call::ListDirectory(request))
    }

    /// Lists from the cursor of `request` to the end.
    pub async fn list_rest(&self, mut request: ListDirectory) -> Result<Vec<DirectoryEntry>, Error> {
        let mut entries = Vec::new();
        loop {
            let page = self.list_page(request).await?;
            entries.extend(page.entries);
            let Some(cursor) = page.next_cursor else { return Ok(entries) };
            request = ListDirectory { cursor, listing: page.listing, ..request };
        }
    }

    pub async fn list_directory(&self, directory: Inode) -> Result<Vec<DirectoryEntry>, Error> {
        self.list_rest(create_listing(directory)).await
    }

    /// Omits the logged moves, which depend on the order of merges.
    pub async fn list_conflicts(&self) -> Vec<Conflict> {
        let (mut conflicts, mut next_cursor) = (Vec::new(), Some(Bytes::new()));
        while let Some(cursor) = next_cursor {
            let page = call_for!(self, Conflicts, Call::ListConflicts { directory: Inode::ROOT, cursor }).unwrap();
            conflicts.extend(page.conflicts.into_iter().filter(|conflict| conflict.expires_at.is_none()));
            next_cursor = page.next_cursor;
        }
        conflicts.sort();
        conflicts
    }

    pub async fn get_statistics(&self) -> Statistics {
        let mut total = Statistics::default();
        for shard in self.router.layout.list_shards() {
            let statistics = call_for!(self, Statistics, Call::GetStatistics { shard }).unwrap();
            total.file_count += statistics.file_count;
            total.directory_count += statistics.directory_count;
            total.tombstone_count += statistics.tombstone_count;
        }
        total
    }
}

pub fn create_listing(directory: Inode) -> ListDirectory {
    ListDirectory { directory, cursor: NameHash::START, listing: None, is_open: false, max_entry_count: 7 }
}
