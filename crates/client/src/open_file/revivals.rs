//! Keeps the write order in a transaction with files that another site has deleted.
//!
//! A revival must be the only commit of its call. So the members are split into *segments*, each of whose edits all precede
//! those of the next, and these are committed in turn. A file that shares its segment is revived with its base alone, and
//! the barrier then repeats the transaction. A rewrite whose base has not arrived is revived empty instead.

use std::ops::RangeInclusive;

use pandofs_chunks::{ChunkEpochs, FileEditor, Manifest};
use pandofs_protocol::{CommitTarget, Disposition, NewContent};
use pandofs_runtime::probe;

use super::state::AccessEvent;
use super::transaction::{Member, Slot};
use crate::{Client, TimeUpdate};

impl Member {
    fn is_revival(&self) -> bool {
        self.commit.version.as_ref().is_some_and(|version| version.target != CommitTarget::File)
    }

    /// A store to a mapping gets its number when it is collected, so it can precede any edit.
    fn get_edit_numbers(&self) -> RangeInclusive<u64> {
        let state = self.buffer.lock_state();
        let batch = state.iter_batches().next().filter(|_| self.manifest.is_some());
        batch.map_or(0..=u64::MAX, |batch| if batch.has_stores { 0 } else { batch.first_number }..=batch.last_number)
    }
}

fn split_into_segments(members: Vec<Member>) -> Vec<Vec<Member>> {
    let mut members = Vec::from_iter(members.into_iter().map(|member| (member.get_edit_numbers(), member)));
    members.sort_by_key(|(numbers, _)| *numbers.start());
    let (mut segments, mut last_number) = (Vec::<Vec<Member>>::new(), 0);
    for (numbers, member) in members {
        match segments.last_mut().filter(|_| *numbers.start() <= last_number) {
            Some(segment) => segment.push(member),
            None => segments.push(vec![member]),
        }
        last_number = last_number.max(*numbers.end());
    }
    segments
}

impl Client {
    /// Returns whether all `members` are committed.
    pub(super) async fn commit_with_revivals(&self, members: Vec<Member>, slot: &Slot) -> bool {
        for segment in split_into_segments(members) {
            let client = match &segment[..] {
                [member] if member.is_revival() => member.buffer.get_writer(),
                members if members.iter().any(Member::is_revival) => {
                    for member in segment.into_iter().filter(Member::is_revival) {
                        member.buffer.get_writer().revive_base(member, slot).await;
                    }
                    return false;
                }
                _ => self.clone(),
            };
            if !client.commit_members(segment, slot).await {
                return false;
            }
        }
        true
    }

    async fn revive_base(&self, Member { buffer, mut commit, .. }: Member, slot: &Slot) {
        probe!("client.base_revived");
        let version = commit.version.as_mut().expect("a revival has a version");
        let content = self.retain_base(buffer.editor.get_base()).await;
        // The chunks that a rewrite replaces can be lost with their site, and the stall would then never end.
        let is_emptied = content.is_none() && version.is_rewrite && !buffer.has_edits_in_base.get();
        let content = if is_emptied { self.retain_base(Manifest::default()).await } else { content };
        let Some((manifest, epochs)) = content else { return self.mark_stalled([&buffer], slot) };
        let mtime = TimeUpdate::At(buffer.lock_state().get_base().mtime);
        version.content = NewContent { manifest: manifest.to_bytes(), mtime, epochs };
        (version.is_mtime_explicit, version.has_only_stores) = (true, true);
        (version.atime, version.is_rewrite) = (None, false);
        (commit.disposition, commit.locks) = (Disposition::Keep, None);
        buffer.handle_access_event(AccessEvent::CommitSent(Disposition::Keep));
        let member = Member { buffer: buffer.clone(), commit, manifest: None };
        if self.commit_members(vec![member], slot).await && is_emptied {
            buffer.editor.rebase(manifest);
        }
    }

    /// `None` if this site does not get the chunks of `base` soon.
    async fn retain_base(&self, base: Manifest) -> Option<(Manifest, ChunkEpochs)> {
        let editor = FileEditor::new(self.shared.chunks.clone(), base);
        let manifest =
            self.get_runtime().run_with_timeout(self.get_timeouts().stall, editor.flush()).await.ok()?.ok()?;
        Some((manifest, editor.get_flushed_epochs()))
    }
}
