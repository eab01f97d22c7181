//! Undo-do-redo (Kleppmann, Mulligan, Gomes and Beresford, 2021), with one pass per batch.
//!
//! The tree is the result of all moves in timestamp order, without those that would form a cycle. A batch undoes the
//! logged moves that are newer than its oldest one, and then does both kinds in order. Inodes are translated to array
//! indexes once per move, so a redo hashes nothing.

use std::collections::VecDeque;
use std::{iter, mem};

use pandofs_crdt::{Inode, Timestamp};
use pandofs_runtime::HashMap;

use crate::rule::{Horizons, Move, Rule, create_location};

const ROOT_INDEX: u32 = 0;

pub struct UndoRedo {
    indexes: HashMap<Inode, u32>,
    inodes: Vec<Inode>,
    parents: Vec<u32>,
    names: Vec<Box<[u8]>>,
    /// The moves that an unmerged one can precede, oldest first.
    log: VecDeque<LogEntry>,
}

/// While the move is in effect, `parent` and `name` hold what it has replaced.
struct LogEntry {
    timestamp: Timestamp,
    child: u32,
    parent: u32,
    name: Box<[u8]>,
    is_in_effect: bool,
}

impl Default for UndoRedo {
    fn default() -> Self {
        Self {
            indexes: HashMap::from_iter([(Inode::ROOT, ROOT_INDEX)]),
            inodes: vec![Inode::ROOT],
            parents: vec![ROOT_INDEX],
            names: vec![Box::default()],
            log: VecDeque::new(),
        }
    }
}

impl UndoRedo {
    fn is_inside(&self, index: u32, ancestor: u32) -> bool {
        let ancestors = iter::successors(Some(index), |&index| Some(self.parents[index as usize]));
        ancestors.take_while(|&index| index != ROOT_INDEX).any(|index| index == ancestor)
    }

    /// Does the move, or undoes it.
    fn swap_placement(&mut self, entry: &mut LogEntry) {
        mem::swap(&mut self.parents[entry.child as usize], &mut entry.parent);
        mem::swap(&mut self.names[entry.child as usize], &mut entry.name);
    }
}

impl Rule for UndoRedo {
    /// The new name.
    type Operations = Box<[u8]>;

    fn add_directory(&mut self, inode: Inode, parent: Inode, _: u64) {
        self.indexes.insert(inode, self.inodes.len() as u32);
        self.inodes.push(inode);
        self.parents.push(self.indexes[&parent]);
        self.names.push(create_location(parent, inode).name[..].into());
    }

    fn get_parent(&self, inode: Inode) -> Option<Inode> {
        let index = *self.indexes.get(&inode).filter(|&&index| index != ROOT_INDEX)?;
        Some(self.inodes[self.parents[index as usize] as usize])
    }

    fn plan_move(&mut self, _: Timestamp, directory: Inode, destination: Inode, _: Horizons) -> Option<Box<[u8]>> {
        let is_valid = !self.is_inside(self.indexes[&destination], self.indexes[&directory]);
        is_valid.then(|| create_location(destination, directory).name[..].into())
    }

    fn apply_moves(&mut self, moves: &[&Move<Box<[u8]>>], horizons: Horizons) -> usize {
        let mut undone = Vec::new();
        while let Some(mut entry) =
            self.log.pop_back_if(|entry| moves.first().is_some_and(|first| first.timestamp < entry.timestamp))
        {
            if entry.is_in_effect {
                self.swap_placement(&mut entry);
            }
            undone.push(entry);
        }
        let (mut moves, mut effect_count) = (moves.iter().peekable(), 0);
        loop {
            let is_older = |new: &&&Move<_>| undone.last().is_none_or(|entry| new.timestamp < entry.timestamp);
            let new_entry = moves.next_if(is_older).map(|new| LogEntry {
                timestamp: new.timestamp,
                child: self.indexes[&new.directory],
                parent: self.indexes[&new.destination],
                name: new.operations.clone(),
                is_in_effect: false,
            });
            let Some(mut entry) = new_entry.or_else(|| undone.pop()) else { break };
            let is_valid = !self.is_inside(entry.parent, entry.child);
            effect_count += usize::from(mem::replace(&mut entry.is_in_effect, is_valid) != is_valid);
            if is_valid {
                self.swap_placement(&mut entry);
            }
            self.log.push_back(entry);
        }
        while self.log.pop_front_if(|entry| entry.timestamp.time < horizons.merged).is_some() {}
        effect_count
    }
}
