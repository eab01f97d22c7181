//! Brings back a file that another site deleted while it was open for writing here.
//!
//! The file gets a new inode, because other sites may have purged the old record. The site does this once: its other
//! handles of the file continue in the same new inode.

use pandofs_protocol::{CommitOutcome, PurgedFile, Reply};
use pandofs_runtime::probe;

use crate::file_state::FileState;
use crate::{Error, NamespaceError};

/// One [`pandofs_protocol::Revive`] call, without its commit.
pub(crate) struct Revival {
    pub purged: Option<PurgedFile>,
}

impl Revival {
    /// The call that must follow `result`, which is that of a commit of `state`, or of the `previous` call of its revival.
    pub fn find_next_call(state: &FileState, previous: Option<Self>, result: &Result<Reply, Error>) -> Option<Self> {
        let create_purged_call = |location| Self {
            purged: Some(PurgedFile {
                location,
                ownership: state.get_attributes().get_ownership(),
                copy_of: state.copy_of.get(),
                located_at: state.located_at.get(),
            }),
        };
        match (result, previous.as_ref().and_then(|previous| previous.purged.as_ref())) {
            (Ok(Reply::Done), _) => previous,
            (Ok(Reply::Commit(CommitOutcome::Deleted(location))), _) if !location.is_local_unlink => {
                Some(Self { purged: None })
            }
            (Ok(Reply::Commit(CommitOutcome::Committed(_))), _) if previous.is_some() => {
                probe!("client.open_file_revived");
                None
            }
            (Err(Error::Namespace(NamespaceError::StaleInode)), None) if !state.is_unlinked.get() => {
                Some(create_purged_call(state.last_location.borrow().clone()))
            }
            (Err(error), Some(PurgedFile { location: Some(_), .. }))
                if error.is_not_found() || *error == NamespaceError::AccessDenied.into() =>
            {
                Some(create_purged_call(None))
            }
            _ => None,
        }
    }
}
