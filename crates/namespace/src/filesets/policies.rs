//! The policies of filesets. Every shard has all of them, so a call checks one without a message.
//!
//! A change is one transaction of all shards, with the same operations in each of their streams. A call holds the policy lock of
//! its coordinator in shared mode. So once a site has merged a change of the writer, none of its earlier calls can still commit.

use std::collections::BTreeMap;
use std::rc::Rc;

use pandofs_crdt::{Change, FilesetId, Inode, Operation, PolicySetting, Stamp, Timestamp};
use pandofs_protocol::Policy;
use pandofs_runtime::codec::encode;
use pandofs_store::{JobAborted, JobStep, LockMode, RemoteOperations, Write};

use crate::locks::get_policy_lock;
use crate::rows::{RowKey, decode_stored};
use crate::stream::{decode_operation, peek_inode};

/// The inode of an operation that changes a policy. No object has it, so a merge finds these without decoding the others.
const POLICY_OPERATION_INODE: Inode = Inode(0);

/// The value of a `Policy` row.
pub type PolicyRegister = (Timestamp, PolicySetting);

/// The committed `Policy` rows of one replica.
#[derive(Default)]
pub(crate) struct PolicyMirror(BTreeMap<FilesetId, Rc<Policy>>);

impl PolicyMirror {
    pub fn mirror_row(&mut self, fileset: FilesetId, (timestamp, setting): PolicyRegister) {
        let policy = self.0.entry(fileset).or_insert_with(|| Rc::new(Policy::new(fileset)));
        Rc::make_mut(policy).apply_setting(timestamp, setting);
    }

    pub fn find_policy(&self, fileset: FilesetId) -> Option<Rc<Policy>> {
        self.0.get(&fileset).cloned()
    }

    pub fn list_filesets(&self) -> Vec<FilesetId> {
        self.0.keys().copied().collect()
    }
}

pub(crate) fn create_policy_operation(stamp: Stamp, fileset: FilesetId, setting: PolicySetting) -> Operation {
    let change = Change::SetPolicy(fileset, setting);
    Operation { inode: POLICY_OPERATION_INODE, stamp, touched_parents: [None; 2], change }
}

pub(crate) fn create_policy_write(fileset: FilesetId, register: PolicyRegister) -> Write {
    Write::Put {
        key: RowKey::Policy { fileset, register_id: register.1.get_register_id() }.encode(),
        value: encode(&register),
    }
}

/// The newest assignment of each register in one shard's part of a cut.
#[derive(Default)]
pub(crate) struct PolicyChanges(BTreeMap<(FilesetId, u64), PolicyRegister>);

impl PolicyChanges {
    /// Removes the operations that change policies from `items`.
    pub fn extract_from(items: &mut Vec<RemoteOperations>) -> Result<Self, JobAborted> {
        let mut changes = BTreeMap::new();
        for item in items.extract_if(.., |item| peek_inode(item) == Some(POLICY_OPERATION_INODE)) {
            let Operation { stamp, change, .. } = decode_operation(&item)?.0;
            let Change::SetPolicy(fileset, setting) = change else { continue };
            let register = changes.entry((fileset, setting.get_register_id())).or_insert((stamp.timestamp, setting));
            if register.0 < stamp.timestamp {
                *register = (stamp.timestamp, setting);
            }
        }
        Ok(Self(changes))
    }

    pub async fn apply_changes(self, step: &mut JobStep) -> Result<(), JobAborted> {
        for ((fileset, register_id), register) in self.0 {
            step.lock(get_policy_lock(fileset), LockMode::Exclusive).await?;
            let stored = step.get_table().get(&RowKey::Policy { fileset, register_id }.encode());
            if stored.is_none_or(|value| decode_stored::<PolicyRegister>(&value).0 < register.0) {
                step.write(create_policy_write(fileset, register));
            }
        }
        Ok(())
    }
}
