//! A state machine that stores its commands, and checks every callback against the history of the whole site.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use bytes::Bytes;
use pandofs_consensus::{Consensus, StateMachine};
use pandofs_storage::{Database, KeyRange, ScanLimit};
use pandofs_transport::ShardId;

const COUNT_KEY: &[u8] = b"\x01count";

/// What any process has ever applied or led. A lost or reordered command shows as a conflict with it.
#[derive(Default)]
pub struct History {
    pub commands: BTreeMap<ShardId, Vec<Bytes>>,
    pub last_terms: BTreeMap<ShardId, u64>,
    pub proposal_count: u64,
    /// Accepted proposals that were not applied before `stop_leading`.
    pub abandoned_count: usize,
    led_terms: Vec<(ShardId, u64)>,
}

impl History {
    pub fn get_command_count(&self, shard: ShardId) -> u64 {
        self.commands.get(&shard).map_or(0, Vec::len) as u64
    }
}

pub struct Machine {
    pub consensus: Rc<Consensus>,
    database: Rc<Database>,
    history: Rc<RefCell<History>>,
    /// In-memory state, which is wrong if a call of `load_shard` is missing.
    command_counts: RefCell<BTreeMap<ShardId, u64>>,
    /// The unapplied proposals of each shard that this node leads.
    proposals: RefCell<BTreeMap<ShardId, VecDeque<Bytes>>>,
}

impl Machine {
    pub fn start(consensus: Rc<Consensus>, database: Rc<Database>, history: Rc<RefCell<History>>) -> Rc<Self> {
        let (command_counts, proposals) = Default::default();
        let machine = Rc::new(Self { consensus, database, history, command_counts, proposals });
        machine.consensus.start(machine.clone());
        machine
    }

    /// Proposes a unique command of at least 8 bytes, and returns whether it was accepted.
    pub fn propose_command(&self, shard: ShardId, byte_count: usize) -> bool {
        self.history.borrow_mut().proposal_count += 1;
        let mut command = self.history.borrow().proposal_count.to_le_bytes().to_vec();
        command.resize(byte_count.max(command.len()), command[0]);
        let command = Bytes::from(command);
        let is_accepted = self.consensus.propose(shard, command.clone()).is_ok();
        if is_accepted {
            self.proposals.borrow_mut().get_mut(&shard).expect("only a leader accepts proposals").push_back(command);
        }
        is_accepted
    }

    pub fn get_command_count(&self, shard: ShardId) -> Option<u64> {
        self.command_counts.borrow().get(&shard).copied()
    }

    pub fn read_commands(&self, shard: ShardId) -> Vec<Bytes> {
        let rows = self.database.get_table(shard).scan(&KeyRange::with_prefix([0]), ScanLimit::UNLIMITED);
        rows.into_iter().map(|(_, command)| command).collect()
    }

    /// Returns whether the barrier passed, in which case this replica must have every command applied before the call.
    pub async fn check_barrier(&self, shard: ShardId) -> bool {
        let expected_count = self.history.borrow().get_command_count(shard);
        let has_passed = self.consensus.confirm_leadership(shard).await.is_ok();
        assert!(!has_passed || self.get_command_count(shard) >= Some(expected_count), "stale read on {shard}");
        has_passed
    }
}

impl StateMachine for Machine {
    fn load_shard(&self, shard: ShardId) {
        assert!(!self.proposals.borrow().contains_key(&shard), "{shard} was loaded on its leader");
        let value = self.database.get_table(shard).get(COUNT_KEY);
        let count = value.map_or(0, |value| u64::from_be_bytes(value[..].try_into().unwrap()));
        let history = self.history.borrow();
        let expected = history.commands.get(&shard).map_or(&[][..], |commands| &commands[..count as usize]);
        assert!(self.read_commands(shard) == expected, "the table of {shard} is not a prefix of the history");
        self.command_counts.borrow_mut().insert(shard, count);
    }

    fn apply_entry(&self, shard: ShardId, command: Bytes) {
        if let Some(proposals) = self.proposals.borrow_mut().get_mut(&shard) {
            assert!(proposals.pop_front().as_ref() == Some(&command), "the leader of {shard} applied another command");
        }
        let index = self.get_command_count(shard).expect("the shard is loaded");
        {
            let mut history = self.history.borrow_mut();
            let commands = history.commands.entry(shard).or_default();
            if index as usize == commands.len() {
                commands.push(command.clone());
            }
            assert!(commands[index as usize] == command, "command {index} of {shard} differs from the history");
        }
        let table = self.database.get_table(shard);
        table.insert(index.to_be_bytes(), &command);
        table.put(COUNT_KEY, (index + 1).to_be_bytes());
        self.command_counts.borrow_mut().insert(shard, index + 1);
    }

    fn start_leading(&self, shard: ShardId, term: u64) {
        assert!(self.proposals.borrow_mut().insert(shard, VecDeque::new()).is_none());
        {
            let mut history = self.history.borrow_mut();
            assert!(!history.led_terms.contains(&(shard, term)), "term {term} of {shard} was led twice");
            history.led_terms.push((shard, term));
            history.last_terms.insert(shard, term);
        }
        assert!(self.propose_command(shard, 8), "a callback can propose");
    }

    fn stop_leading(&self, shard: ShardId) {
        self.history.borrow_mut().abandoned_count += self.proposals.borrow_mut().remove(&shard).unwrap().len();
        assert!(!self.propose_command(shard, 8));
    }
}
