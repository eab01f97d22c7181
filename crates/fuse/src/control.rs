//! Commands that a user sends to a mount, which runs them with that user's credentials and its own certificate.
//!
//! A command is an `ioctl` on an open directory, for which the kernel holds no lock, so it blocks no other call. The
//! reply stays with the handle, and further `ioctl`s read it in parts. A change of the encoding takes new `ioctl`
//! numbers or a new variant at the end, which a mount of another version refuses with `ENOTTY` or `EINVAL`.

use std::cell::RefCell;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle};
use futures_util::future::try_join;
use pandofs_admin::{AdminClient, CopyReport, IncompleteFile, Tag, TagError};
use pandofs_client::{ChangeToken, Conflict, Inode};
use pandofs_progress::{SyncError, format_site_name, get_site_names, get_site_position, wait_for_replication};
use pandofs_runtime::codec::{decode, encode};
use pandofs_transport::SiteId;
use pandofs_vfs::HandleId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::directories::OpenDirectory;
use crate::errno::Failure;
use crate::filesets::{FilesetRequest, FilesetResult};
use crate::{SnapshotCommand, SnapshotFailure, SnapshotOutput, TagRequest};

/// An `ioctl` number has 14 bits for the size of its argument.
const BUFFER_BYTES: usize = 16_000;
/// Takes a 16-bit little-endian length and a [`Command`] of that length.
const RUN_COMMAND: u32 = nix::request_code_write!(0xF5, 1, BUFFER_BYTES) as u32;
/// Gives the next part of the reply, and returns its length. The length is 0 at the end.
const READ_REPLY: u32 = nix::request_code_read!(0xF5, 2, BUFFER_BYTES) as u32;
/// The reply to a command of release 0.4.0 whose result has changed its form.
pub(crate) const OUTDATED_COMMAND_MESSAGE: &str =
    "this `pandofs` program is older than the mount; run that of the mount";
const VERSION_READ_BYTES: usize = 4 << 20;
const MIN_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SYNC_TIMEOUT: Duration = Duration::from_secs(1_000_000_000);

#[derive(Serialize, Deserialize)]
enum Command {
    ListConflicts,
    WaitForReplication { site_names: Vec<String>, timeout: Duration },
    GetChangeToken { name: Bytes },
    RemoveUnchangedFile { name: Bytes, expected: ChangeToken },
    ListIncompleteFiles,
    OpenLastCompleteVersion { name: Bytes },
    ReadOpenedVersion { offset: u64 },
    OutdatedClone { source: Vec<Bytes>, target: Vec<Bytes> },
    Snapshot(SnapshotCommand),
    Tag(TagRequest),
    Fileset(FilesetRequest),
    CloneTree { source: Vec<Bytes>, target: Vec<Bytes>, fills_directory: bool },
}

/// A file whose data the mount's site does not hold in full.
#[derive(Debug, Serialize, Deserialize)]
pub struct IncompleteEntry {
    /// Relative to the directory of the command.
    pub relative_path: Bytes,
    pub size: u64,
    /// The site that wrote the data.
    pub site_name: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum LastCompleteVersion {
    Current,
    Absent,
    Earlier { size: u64, mtime_seconds: i64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SubtreeConflicts {
    /// The path of the subtree's directory, relative to the root.
    pub directory_path: Bytes,
    pub conflicts: Vec<Conflict>,
}

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub enum ReplicationError {
    #[error("there is no active site named {name:?}; expected one of: {}", active_names.join(", "))]
    UnknownSite { name: String, active_names: Vec<String> },
    #[error("{0}")]
    TimedOut(String),
    #[error("{0}")]
    Refused(String),
}

impl ReplicationError {
    fn new(error: SyncError, site_names: &[String]) -> Self {
        let cause = error.describe_with_names(site_names);
        if error.is_timeout() { Self::TimedOut(cause) } else { Self::Refused(cause) }
    }
}

/// Sends commands to the mount that holds an open directory.
pub struct MountControl(pub File);

impl MountControl {
    /// The conflicts in the subtree of the directory.
    pub fn list_conflicts(&self) -> io::Result<SubtreeConflicts> {
        self.run_command(&Command::ListConflicts)
    }

    /// Waits until all that the mount's site has saved is durable and visible at `site_names`, or if that is empty, at
    /// every site.
    pub fn wait_for_replication(
        &self,
        site_names: Vec<String>,
        timeout: Duration,
    ) -> io::Result<Result<Vec<(String, bool)>, ReplicationError>> {
        self.run_command(&Command::WaitForReplication { site_names, timeout })
    }

    pub fn get_change_token(&self, name: &OsStr) -> io::Result<ChangeToken> {
        self.run_command(&Command::GetChangeToken { name: Bytes::copy_from_slice(name.as_bytes()) })
    }

    /// Unlinks `name` in one step with the check of `expected`. Fails with `EBUSY` if the file has changed.
    pub fn remove_unchanged_file(&self, name: &OsStr, expected: ChangeToken) -> io::Result<()> {
        self.run_command(&Command::RemoveUnchangedFile { name: Bytes::copy_from_slice(name.as_bytes()), expected })
    }

    /// Those in the subtree of the directory, in path order.
    pub fn list_incomplete_files(&self) -> io::Result<Vec<IncompleteEntry>> {
        self.run_command(&Command::ListIncompleteFiles)
    }

    /// If the result is [`LastCompleteVersion::Earlier`], [`Self::read_opened_version`] reads that version.
    pub fn open_last_complete_version(&self, name: &OsStr) -> io::Result<LastCompleteVersion> {
        self.run_command(&Command::OpenLastCompleteVersion { name: Bytes::copy_from_slice(name.as_bytes()) })
    }

    /// Returns at least one byte if `offset` is below the size.
    pub fn read_opened_version(&self, offset: u64) -> io::Result<Bytes> {
        self.run_command(&Command::ReadOpenedVersion { offset })
    }

    /// The inner error has prevented the whole clone. With `fills_directory`, `target` is a directory that gets the entries of `source`.
    pub fn clone_tree(
        &self,
        source: Vec<Bytes>,
        target: Vec<Bytes>,
        fills_directory: bool,
    ) -> io::Result<Result<CopyReport, String>> {
        self.run_command(&Command::CloneTree { source, target, fills_directory })
    }

    pub fn run_tag_request(&self, request: TagRequest) -> io::Result<Result<Vec<Tag>, TagError>> {
        self.run_command(&Command::Tag(request))
    }

    pub fn run_fileset_request(&self, request: FilesetRequest) -> io::Result<FilesetResult> {
        self.run_command(&Command::Fileset(request))
    }

    pub fn run_snapshot_command(
        &self,
        command: SnapshotCommand,
    ) -> io::Result<Result<SnapshotOutput, SnapshotFailure>> {
        self.run_command(&Command::Snapshot(command))
    }

    fn run_command<T: DeserializeOwned>(&self, command: &Command) -> io::Result<T> {
        let (command, mut buffer) = (encode(command), [0; BUFFER_BYTES]);
        let request = [&(command.len() as u16).to_le_bytes(), &command[..]].concat();
        buffer.get_mut(..request.len()).ok_or(nix::Error::E2BIG)?.copy_from_slice(&request);
        self.send_ioctl(RUN_COMMAND, &mut buffer)?;
        let mut reply = Vec::new();
        while let length @ 1.. = self.send_ioctl(READ_REPLY, &mut buffer)? {
            reply.extend(buffer.iter().take(length));
        }
        decode(&reply).map_err(|error| io::Error::other(format!("cannot decode the reply of the mount: {error}")))
    }

    fn send_ioctl(&self, number: u32, buffer: &mut [u8; BUFFER_BYTES]) -> io::Result<usize> {
        // SAFETY: both numbers state an argument of `BUFFER_BYTES`, and the kernel accesses no other memory.
        #[allow(unsafe_code)]
        let result = unsafe { libc::ioctl(self.0.as_raw_fd(), number as _, buffer.as_mut_ptr()) };
        usize::try_from(result).map_err(|_| io::Error::last_os_error())
    }
}

pub(crate) fn is_control_ioctl(number: u32) -> bool {
    matches!(number, RUN_COMMAND | READ_REPLY)
}

impl Context {
    /// Returns the output of the `ioctl`, for which [`is_control_ioctl`] holds.
    pub async fn serve_ioctl(
        &self,
        handle: FileHandle,
        is_directory: bool,
        number: u32,
        input: &[u8],
    ) -> Result<Bytes, Failure> {
        let directory = is_directory.then(|| self.mount.directories.get(handle)).transpose()?;
        let unread_reply = match &directory {
            Some(directory) => &directory.unread_reply,
            None => &*self.get_unread_reply(HandleId(handle.0)),
        };
        if number == RUN_COMMAND {
            let command = decode_command(input).ok_or(Errno::EINVAL)?;
            unread_reply.replace(self.run_command(command, directory.as_deref()).await?);
            return Ok(Bytes::new());
        }
        let mut reply = unread_reply.borrow_mut();
        let length = reply.len().min(BUFFER_BYTES);
        Ok(reply.split_to(length))
    }

    fn get_unread_reply(&self, handle: HandleId) -> Rc<RefCell<Bytes>> {
        self.mount.unread_replies.borrow_mut().entry(handle).or_default().clone()
    }

    /// `directory` is `None` for the handle of a file.
    async fn run_command(&self, command: Command, directory: Option<&OpenDirectory>) -> Result<Bytes, Failure> {
        let directory = directory.ok_or(Errno::ENOTTY);
        Ok(match command {
            Command::Snapshot(command) => encode(&Box::pin(self.run_snapshot_command(directory?.inode, command)).await),
            Command::ListConflicts => encode(&self.list_conflicts(directory?.inode).await?),
            Command::GetChangeToken { name } => {
                encode(&ChangeToken::from(self.client.lookup(directory?.inode, &name).await?))
            }
            Command::RemoveUnchangedFile { .. } if self.mount.flags.is_read_only => return Err(Errno::EROFS.into()),
            Command::RemoveUnchangedFile { name, expected } => {
                encode(&self.client.with_own_recalls().remove_unchanged_file(directory?.inode, &name, expected).await?)
            }
            Command::OutdatedClone { .. } => encode(&Err::<(), _>(OUTDATED_COMMAND_MESSAGE)),
            Command::CloneTree { source, target, fills_directory } => {
                encode(&Box::pin(self.clone_tree(directory?.inode, &source, &target, fills_directory)).await)
            }
            Command::Tag(request) => encode(&Box::pin(self.run_tag_request(directory?.inode, request)).await),
            Command::Fileset(request) => encode(&Box::pin(self.serve_fileset_request(directory?.inode, request)).await),
            Command::ListIncompleteFiles => encode(&self.list_incomplete_files(directory?.inode).await?),
            Command::OpenLastCompleteVersion { name } => {
                encode(&self.open_last_complete_version(directory?, &name).await?)
            }
            Command::ReadOpenedVersion { offset } => {
                let version = directory?.opened_version.borrow().clone().ok_or(Errno::EBADF)?;
                encode(
                    &AdminClient::new(&self.client).read_earlier_version(&version, offset, VERSION_READ_BYTES).await?,
                )
            }
            Command::WaitForReplication { site_names, timeout } => {
                self.client.commit_all().await?;
                encode(&self.wait_for_replication(&site_names, timeout.min(MAX_SYNC_TIMEOUT)).await)
            }
        })
    }

    async fn list_conflicts(&self, directory: Inode) -> Result<SubtreeConflicts, Failure> {
        let components = self.client.get_path(directory).await?;
        let directory_path = Vec::from_iter(components.iter().map(|each| &each.name[..])).join(&b'/').into();
        Ok(SubtreeConflicts { directory_path, conflicts: self.client.list_conflicts(directory).await? })
    }

    async fn list_incomplete_files(&self, directory: Inode) -> Result<Vec<IncompleteEntry>, Failure> {
        let (files, site_names) = (
            AdminClient::new(&self.client).list_incomplete_files(directory).await?,
            AdminClient::new(&self.client).list_site_names().await?,
        );
        let describe_file = |file: IncompleteFile| IncompleteEntry {
            relative_path: file.get_path(directory),
            size: file.size,
            site_name: format_site_name(&site_names, file.version.origin),
        };
        Ok(files.into_iter().map(describe_file).collect())
    }

    async fn open_last_complete_version(
        &self,
        directory: &OpenDirectory,
        name: &[u8],
    ) -> Result<LastCompleteVersion, Failure> {
        let Some(file) = AdminClient::new(&self.client).get_incomplete_file(directory.inode, name).await? else {
            return Ok(LastCompleteVersion::Current);
        };
        let Some(version) = AdminClient::new(&self.client).find_last_complete_version(&file).await? else {
            return Ok(LastCompleteVersion::Absent);
        };
        let reply = LastCompleteVersion::Earlier { size: version.get_size(), mtime_seconds: version.mtime.seconds };
        directory.opened_version.replace(Some(version));
        Ok(reply)
    }

    async fn wait_for_replication(
        &self,
        site_names: &[String],
        timeout: Duration,
    ) -> Result<Vec<(String, bool)>, ReplicationError> {
        let (router, origin) = (self.client.get_router(), self.client.get_site());
        let (start, query_timeout) = (router.runtime.get_monotonic_time(), timeout.max(MIN_QUERY_TIMEOUT));
        let queries =
            try_join(get_site_names(router, origin, query_timeout), get_site_position(router, origin, query_timeout));
        let (known_names, position) =
            queries.await.map_err(|error| ReplicationError::new(error, &router.layout.list_site_names()))?;
        let mut sites = Vec::from_iter((0..).map(SiteId).zip(&known_names));
        sites.retain(|&(site, _)| position.retirements.get_final_cut(site).is_none());
        let active_names = Vec::from_iter(sites.iter().map(|&(_, name)| name.clone()));
        if let Some(name) = site_names.iter().find(|name| !active_names.contains(name)) {
            return Err(ReplicationError::UnknownSite { name: name.clone(), active_names });
        }
        sites.retain(|(_, name)| site_names.is_empty() || site_names.contains(name));
        let targets = Vec::from_iter(sites.into_iter().map(|(site, _)| site));
        let describe_error = |error| ReplicationError::new(error, &known_names);
        let timeout = timeout.saturating_sub(router.runtime.get_monotonic_time() - start).max(MIN_QUERY_TIMEOUT);
        let sites = wait_for_replication(router, &[origin], &targets, timeout).await.map_err(describe_error)?;
        Ok(sites.iter().map(|each| (format_site_name(&known_names, each.site), each.is_exact)).collect())
    }
}

fn decode_command(input: &[u8]) -> Option<Command> {
    let (length, rest) = input.split_first_chunk()?;
    decode(rest.get(..u16::from_le_bytes(*length).into())?).ok()
}
