//! The version of each node to which all of its pages in the kernel belong, so that an open of that version can keep them.
//!
//! A version is recorded when a handle is released that has read only that version. An open would be too early: the kernel
//! drops the older pages only after the reply, and a second open could overtake that.

use pandofs_client::VersionId;
use pandofs_runtime::HashMap;

use crate::nodes::NodeId;

const GENERATION_SIZE: usize = 1 << 16;

/// Two generations. A version that is not recorded again for a whole generation is forgotten.
#[derive(Default)]
pub(crate) struct PageVersions {
    current: HashMap<NodeId, VersionId>,
    previous: HashMap<NodeId, VersionId>,
}

impl PageVersions {
    /// Returns whether the pages can be kept for a handle that reads `version`. `None` stands for any other handle.
    pub fn open_file(&mut self, node: NodeId, version: Option<VersionId>) -> bool {
        let is_kept = version.is_some() && self.current.get(&node).or(self.previous.get(&node)) == version.as_ref();
        if !is_kept {
            self.remove(node);
        }
        is_kept
    }

    pub fn remove(&mut self, node: NodeId) {
        self.current.remove(&node);
        self.previous.remove(&node);
    }

    pub fn insert(&mut self, node: NodeId, version: VersionId) {
        if self.current.len() >= GENERATION_SIZE {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(node, version);
    }
}
