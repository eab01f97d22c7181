//! Changes the size of an open file.
//!
//! A truncation that a later rebase replayed would erase what other clients have saved since. So it reaches the node before
//! it returns. One to zero is only [announced](Truncation), so that readers see a rewritten file change in one step.

use pandofs_chunks::{FileEditor, Manifest};
use pandofs_protocol::{Call, Commit, CommitOutcome, Truncation};

use crate::commit::describe_commit;
use crate::connection::PendingCall;
use crate::dependencies::Trigger;
use crate::error::expect_reply;
use crate::page_cache::WHOLE_FILE;
use crate::{Error, File};

/// After this many stale announcements the truncation is committed, which gives it priority over other writers.
const MAX_ANNOUNCEMENT_COUNT: usize = 3;

impl File {
    /// It never removes bytes that another client saves after it has returned.
    pub async fn set_size(&self, size: u64) -> Result<(), Error> {
        let (caller, state) = (self.get_caller(), &self.state);
        if !self.is_writable() {
            return Err(Error::WrongAccessMode);
        } else if size >= self.get_size() && size >= self.get_attributes().await?.size {
            return self.raise_size(size).await;
        } else if size == 0 && !state.is_unlinked.get() {
            caller.commit_earlier_edits(Trigger::Removal).await?;
            caller.commit_edits(state, Trigger::Removal).await?;
            match self.apply_edit(async || self.announce_truncation().await).await {
                Err(error) if error == Error::Contended || error.is_not_found() => {}
                result => return result,
            }
        }
        self.apply_edit(async || self.change_range(size..u64::MAX, |editor| editor.set_size(size)).await).await?;
        let result = caller.commit_edits(state, Trigger::Removal).await;
        result.map_err(|error| caller.mark_outcome_unknown(state.get_inode(), error))
    }

    /// Raises the size to at least `size`. It never removes bytes, whatever other clients save meanwhile.
    pub async fn extend_size(&self, size: u64) -> Result<(), Error> {
        // Another client can have shortened the file. An edit without effect would still create a version.
        if size <= self.get_size() && size <= self.get_attributes().await?.size {
            return Ok(());
        }
        self.raise_size(size).await
    }

    async fn raise_size(&self, size: u64) -> Result<(), Error> {
        self.apply_edit(async || self.change_range(size..size, |editor| editor.extend_size(size)).await).await
    }

    /// Fails with [`Error::Contended`] if the base cannot be marked.
    async fn announce_truncation(&self) -> Result<(), Error> {
        let (client, state) = (&self.client, &self.state);
        let mut unresolved = state.version_lock.lock().await;
        client.send_commit(state, &mut unresolved).await?;
        client.start_effect()?;
        for _ in 0..MAX_ANNOUNCEMENT_COUNT {
            let commit = describe_commit(state, &Manifest::default(), state.get_last_edit());
            let call = Call::Commit(Commit { truncation: Truncation::Announce, ..commit });
            let result =
                client.shared.connection.send_call(&mut PendingCall::new(client.credentials.clone(), call)).await;
            match expect_reply!(result.inspect_err(|&error| state.observe_error(error))?, Commit)? {
                CommitOutcome::Truncated => {
                    let clear_base = |editor: &FileEditor| {
                        editor.clear_base();
                        Ok(())
                    };
                    return self.change_range(WHOLE_FILE, clear_base).await;
                }
                CommitOutcome::Stale { attributes, content } => client.rebase_state(state, attributes, content).await?,
                _ => break,
            }
        }
        Err(Error::Contended)
    }
}
