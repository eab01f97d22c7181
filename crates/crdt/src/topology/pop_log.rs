//! The cycles that popping has broken.
//!
//! A pop is valid while every member of its cycle has the placements and the pop count that it had then. Undoing a pop
//! therefore also undoes the pops in which the popped directory took part afterwards. The remaining pops are a valid
//! prefix of a resolution, and the order of pops does not affect the result, so popping can resume from there.
//!
//! Consecutive pops that each leave a cycle through the popped directory are logged and undone as one, so the members of a
//! long cycle are stored once.

use pandofs_runtime::HashMap;

use crate::Inode;

/// A directory on a cycle, and the number of its placements that had been popped when the cycle formed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub inode: Inode,
    pub pop_count: usize,
}

struct Pop {
    popped: Vec<Member>,
    members: Vec<Member>,
}

type PopId = u64;

#[derive(Default)]
pub(super) struct PopLog {
    next_id: PopId,
    pops: HashMap<PopId, Pop>,
    /// The pops in which a directory took part, each with the directory's pop count at that time.
    memberships: HashMap<Inode, Vec<(PopId, usize)>>,
}

impl PopLog {
    pub fn has_member(&self, inode: Inode) -> bool {
        self.memberships.contains_key(&inode)
    }

    pub fn record_pop(&mut self, popped: Vec<Member>, members: Vec<Member>) {
        self.next_id += 1;
        for member in &members {
            self.memberships.entry(member.inode).or_default().push((self.next_id, member.pop_count));
        }
        self.pops.insert(self.next_id, Pop { popped, members });
    }

    /// Removes the pops that depend on the placements of `inode`, and returns their popped members.
    pub fn undo_pops(&mut self, inode: Inode) -> Vec<Member> {
        let mut undone = Vec::new();
        let mut pending: Vec<PopId> = self.list_pops(inode, 0).collect();
        while let Some(id) = pending.pop() {
            let Some(Pop { popped, members }) = self.pops.remove(&id) else { continue };
            for member in members {
                let memberships = self.memberships.get_mut(&member.inode).expect("every member of a pop is indexed");
                memberships.retain(|(other_id, _)| *other_id != id);
                if memberships.is_empty() {
                    self.memberships.remove(&member.inode);
                }
            }
            pending.extend(popped.iter().flat_map(|popped| self.list_pops(popped.inode, popped.pop_count + 1)));
            undone.extend(popped);
        }
        undone
    }

    fn list_pops(&self, inode: Inode, min_pop_count: usize) -> impl Iterator<Item = PopId> {
        let memberships = self.memberships.get(&inode).into_iter().flatten();
        memberships.filter(move |(_, pop_count)| *pop_count >= min_pop_count).map(|(id, _)| *id)
    }
}
