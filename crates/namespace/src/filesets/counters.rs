//! The usage of each fileset and owner on one shard.

use std::ops::Neg;

use pandofs_crdt::{FileRecord, FileUpdate, FilesetId, Inode, Version};
use pandofs_protocol::Usage;
use pandofs_runtime::codec::encode_inline;
use pandofs_store::Write;
use smallvec::SmallVec;

use crate::rows::RowKey;

/// A usage, or its change, with the fileset and the owner that it counts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Charge {
    pub fileset: FilesetId,
    pub uid: u32,
    pub usage: Usage,
}

impl Charge {
    /// The file and its loaded conflict copies. No change affects an unloaded one, because a change of owner loads all versions.
    pub fn from_record(record: &FileRecord) -> Self {
        Self::from_parts(record, record.attributes.ownership.get_value().uid, &record.list_copies())
    }

    /// Like [`Self::from_record`], for a caller that has derived the `uid` and the `copies` of `record`.
    pub fn from_parts(record: &FileRecord, uid: u32, copies: &[(Inode, &Version)]) -> Self {
        let (head, mut usage) = (record.get_head_version().filter(|_| !record.is_deleted()), Usage::default());
        for version in head.into_iter().chain(copies.iter().map(|&(_, version)| version)) {
            usage += Usage::from_file_size(version.content.size);
        }
        Self { fileset: record.get_fileset(), uid, usage }
    }
}

impl Neg for Charge {
    type Output = Self;

    fn neg(self) -> Self {
        Self { usage: -self.usage, ..self }
    }
}

/// One sum for each fileset and owner, sorted by those.
#[derive(Clone, Default)]
pub(crate) struct Charges(SmallVec<[Charge; 1]>);

impl Charges {
    pub fn add_charge(&mut self, charge: Charge) {
        match self.0.binary_search_by_key(&(charge.fileset, charge.uid), |each| (each.fileset, each.uid)) {
            Ok(index) => self.0[index].usage += charge.usage,
            Err(index) => self.0.insert(index, charge),
        }
    }

    pub fn add_update(&mut self, FileUpdate { before, after, .. }: &FileUpdate) {
        before.iter().for_each(|record| self.add_charge(-Charge::from_record(record)));
        self.add_charge(Charge::from_record(after));
    }

    /// Those that are not zero.
    pub fn list_charges(&self) -> impl Iterator<Item = Charge> {
        self.0.iter().copied().filter(|charge| charge.usage != Usage::default())
    }

    pub fn write_rows(&self, write: &mut impl FnMut(Write<&[u8]>)) {
        for Charge { fileset, uid, usage } in self.list_charges() {
            write(Write::Delta { key: &RowKey::Usage { fileset, uid }.encode_inline(), delta: &encode_inline(&usage) });
        }
    }
}
