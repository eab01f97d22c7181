//! Calls that create filesets, and read and change their policies and usage.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Neg};
use std::time::Duration;

use bytes::Bytes;
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use crate::{FilesetId, Inode, PolicySetting, ShardMap, VersionId, Writer};

/// The settings of one [`FilesetCall::SetPolicy`].
pub const MAX_POLICY_SETTING_COUNT: usize = 16;
/// A handover is rolled back this long after its last [`FilesetCall::RenewHandover`].
pub const HANDOVER_LEASE: Duration = Duration::from_secs(20);

/// Each variant names its [`crate::Reply`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FilesetCall {
    /// `Attributes`. Like `MakeDirectory`, for the top directory of a new fileset.
    Create { parent: Inode, name: Bytes, mode: u16 },
    /// `Policy`, that of the fileset of `inode`.
    GetPolicy { inode: Inode },
    /// `Policy`, after the change. Needs root. If `expected_writer` is set, the call fails with
    /// [`Error::WriterChanged`](crate::Error::WriterChanged) unless that is [`Policy::writer_changed_at`].
    SetPolicy { fileset: FilesetId, settings: Vec<PolicySetting>, expected_writer: Option<VersionId> },
    /// `Usage`: the part of one data shard. Without a `fileset`, it has all that have files or a policy, and needs root.
    ReadUsage { shard: ShardId, fileset: Option<FilesetId> },
    /// `SizeLimit`: the largest size that the quotas now allow the file `inode`. Needs this site to be a writer.
    GetSizeLimit { inode: Inode },
    /// `Policy`. Sets [`Writer::HandoverTo`], and stores the previous writer. Existing delegations can still commit. It and the
    /// following calls need root, and protocol version 5.
    StartHandover { fileset: FilesetId, site: SiteId },
    /// `Done`. See [`HANDOVER_LEASE`].
    RenewHandover { fileset: FilesetId },
    /// `Policy`. Restores the previous writer. `started_at` is checked like the `expected_writer` of `SetPolicy`.
    CancelHandover { fileset: FilesetId, started_at: VersionId },
    /// `Inodes`: the files of `fileset` on one data shard that have had a delegation. The reply can precede their return.
    RecallDelegations { shard: ShardId, fileset: FilesetId },
}

impl FilesetCall {
    /// The fileset whose policy the call changes.
    pub fn get_changed_fileset(&self) -> Option<FilesetId> {
        match *self {
            Self::SetPolicy { fileset, .. }
            | Self::StartHandover { fileset, .. }
            | Self::CancelHandover { fileset, .. } => Some(fileset),
            _ => None,
        }
    }

    pub(crate) fn get_shard(&self, shards: ShardMap) -> ShardId {
        match *self {
            Self::Create { .. } | Self::SetPolicy { .. } => ShardId::TOPOLOGY,
            Self::GetPolicy { inode } | Self::GetSizeLimit { inode } => shards.get_home_shard(inode),
            Self::StartHandover { .. } | Self::RenewHandover { .. } | Self::CancelHandover { .. } => ShardId::TOPOLOGY,
            Self::ReadUsage { shard, .. } | Self::RecallDelegations { shard, .. } => shard,
        }
    }
}

/// Visible inodes other than directories, and the sum of their sizes. Also its own delta.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Two sparse files can exceed 64 bits.
    pub bytes: i128,
    pub file_count: i64,
}

impl Usage {
    pub fn from_file_size(size: u64) -> Self {
        Self { bytes: size.into(), file_count: 1 }
    }

    /// The bytes and the files, each clamped to the range of its type.
    pub fn to_unsigned(self) -> (u64, u64) {
        (self.bytes.clamp(0, u64::MAX.into()) as u64, self.file_count.max(0) as u64)
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.file_count += other.file_count;
    }
}

impl Neg for Usage {
    type Output = Self;

    fn neg(self) -> Self {
        Self { bytes: -self.bytes, file_count: -self.file_count }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilesetUsage {
    pub total: Usage,
    /// By the owner of the files.
    pub users: BTreeMap<u32, Usage>,
}

impl FilesetUsage {
    pub fn add_usage(&mut self, uid: u32, usage: Usage) {
        self.total += usage;
        *self.users.entry(uid).or_default() += usage;
    }

    /// That of the whole fileset if `uid` is `None`.
    pub fn get_usage(&self, uid: Option<u32>) -> Usage {
        uid.map_or(self.total, |uid| self.users.get(&uid).copied().unwrap_or_default())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageReport {
    pub filesets: BTreeMap<FilesetId, FilesetUsage>,
    /// A shard has yet to count the files that an earlier release has stored.
    pub is_counting: bool,
}

impl UsageReport {
    pub fn add_report(&mut self, other: Self) {
        self.is_counting |= other.is_counting;
        for (fileset, usage) in other.filesets {
            let sum = self.filesets.entry(fileset).or_default();
            usage.users.into_iter().for_each(|(uid, usage)| sum.add_usage(uid, usage));
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub bytes: Option<u64>,
    pub file_count: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub fileset: FilesetId,
    /// By uid, or `None` for the whole fileset. Each has at least one limit.
    pub quotas: BTreeMap<Option<u32>, Quota>,
    pub writer: Writer,
    pub writer_changed_at: Option<VersionId>,
    /// The last [`PolicySetting::PreviousWriter`]. Only nodes have it.
    #[serde(skip)]
    previous_writer: Option<(VersionId, Writer)>,
}

impl Policy {
    pub fn new(fileset: FilesetId) -> Self {
        Self { fileset, ..Self::default() }
    }

    pub fn get_quota(&self, uid: Option<u32>) -> Quota {
        self.quotas.get(&uid).copied().unwrap_or_default()
    }

    /// Set during a handover that [`FilesetCall::StartHandover`] has begun.
    pub fn find_previous_writer(&self) -> Option<Writer> {
        let ((stored_at, writer), changed_at) = (self.previous_writer?, self.writer_changed_at?);
        let is_same_call = (stored_at.time, stored_at.origin) == (changed_at.time, changed_at.origin);
        (is_same_call && matches!(self.writer, Writer::HandoverTo(_))).then_some(writer)
    }

    pub fn has_restrictions(&self) -> bool {
        !self.quotas.is_empty() || self.writer != Writer::Any
    }

    /// `timestamp` must be the newest of the register of `setting`.
    pub fn apply_setting(&mut self, timestamp: VersionId, setting: PolicySetting) {
        let to_limit = |limit| Some(limit).filter(|&limit| limit > 0);
        let (uid, quota) = match setting {
            PolicySetting::ByteQuota { uid, limit } => (uid, Quota { bytes: to_limit(limit), ..self.get_quota(uid) }),
            PolicySetting::FileQuota { uid, limit } => {
                (uid, Quota { file_count: to_limit(limit), ..self.get_quota(uid) })
            }
            PolicySetting::Writer(writer) => {
                (self.writer, self.writer_changed_at) = (writer, Some(timestamp));
                return;
            }
            PolicySetting::PreviousWriter(writer) => {
                self.previous_writer = Some((timestamp, writer));
                return;
            }
        };
        _ = if quota == Quota::default() { self.quotas.remove(&uid) } else { self.quotas.insert(uid, quota) };
    }
}
