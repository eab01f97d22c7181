//! The table of what the kernel has been given with a timeout.

use std::rc::Rc;
use std::time::Duration;

use pandofs_client::{Inode, LeaseKey, get_access_key, get_inode_key, get_name_key, get_owner_key};
use pandofs_runtime::HashMap;
use smallvec::SmallVec;

use crate::nodes::{Location, NodeId};

/// A thread can be delayed by more than the margin, so a grant is still recalled for this long after its timeout.
pub(super) const RECALL_TIME: Duration = Duration::from_millis(500);
/// Exceeds the longest timeout plus [`RECALL_TIME`].
const GENERATION_TIME: Duration = Duration::from_secs(1);
/// Further names of a directory are left to expire when all of them are recalled.
const MAX_LISTED_NAME_COUNT: usize = 64;
/// The node id with which FUSE reports that a name does not exist.
pub(crate) const ABSENT: Inode = Inode(0);

/// A name in the kernel's cache.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Dentry {
    pub location: Location,
    pub parent: Inode,
    /// [`ABSENT`] for a negative dentry.
    pub inode: Inode,
}

impl Dentry {
    /// The key of the parent whose recall ends all dentries like this one. An absent name rests on the listing.
    pub(super) fn get_parent_key(&self) -> LeaseKey {
        if self.inode == ABSENT { get_inode_key(self.parent).lease } else { get_access_key(self.parent).lease }
    }
}

#[derive(Clone)]
pub(super) enum Subject {
    Dentry(Dentry),
    Attributes(Inode),
}

impl Subject {
    /// The node whose attributes the kernel checks before it uses this subject.
    pub fn get_checked_node(&self) -> NodeId {
        match self {
            Self::Dentry(dentry) => dentry.location.0,
            Self::Attributes(inode) => inode.0,
        }
    }
}

/// A thread that has been sent a reply with a timeout. The kernel starts that timeout only when the thread runs again.
#[derive(Clone, Copy)]
pub(super) struct Recipient {
    pub thread_id: u32,
    pub reply_time: Duration,
}

#[derive(Clone)]
pub(super) struct Grant {
    pub subject: Subject,
    /// Includes the margin.
    pub end_time: Duration,
    /// Set by a recall of its name or its owner, and cleared if the grant is replaced.
    is_recalled: bool,
    /// Those that may have sent no request since.
    recipients: SmallVec<[Recipient; 1]>,
}

/// The granted names of one directory.
#[derive(Clone, Default)]
pub(super) struct Names {
    /// The key of each, and the end of its grant.
    pub listed: SmallVec<[(LeaseKey, Duration); 2]>,
    /// For each node of the directory that has further names, the end of their grants.
    pub unlisted: SmallVec<[(NodeId, Duration); 1]>,
}

#[derive(Default)]
struct Generation {
    grants: HashMap<LeaseKey, Grant>,
    /// By their [parent key](Dentry::get_parent_key).
    names: HashMap<LeaseKey, Names>,
    /// By the owner key of an inode: the key of its latest dentry, and the threads that [`Grants::mark_source`] has marked.
    dentry_keys: HashMap<LeaseKey, (LeaseKey, Vec<u32>)>,
    /// The start of each thread's latest request.
    request_times: HashMap<u32, Duration>,
    /// Held by the requests that have started in this generation. The previous one is kept until they have ended.
    requests: Rc<()>,
}

#[derive(Default)]
pub(super) struct Grants {
    /// From the newest. A request needs the generation in which it has started, and the one before.
    generations: [Generation; 3],
    generation_start: Duration,
}

impl Grants {
    /// Drops old grants. Those that are valid at `now` are kept for as long as the result exists.
    pub fn pin_generation(&mut self, now: Duration) -> Rc<()> {
        if now > self.generation_start + GENERATION_TIME && Rc::strong_count(&self.generations[1].requests) == 1 {
            self.generations.rotate_right(1);
            (self.generations[0], self.generation_start) = (Generation::default(), now);
        }
        self.generations[0].requests.clone()
    }

    /// A thread that waits for a request has applied all earlier replies. Id 0 stands for all of another PID namespace.
    pub fn record_request(&mut self, thread_id: u32, start_time: Duration) {
        if thread_id != 0 {
            self.generations[0].request_times.insert(thread_id, start_time);
        }
    }

    /// The threads that may not have applied their reply under `key` yet.
    pub fn list_recipients(&self, key: LeaseKey, now: Duration) -> Vec<u32> {
        let recipients = self.find_grant(key, now).into_iter().flat_map(|grant| &grant.recipients);
        recipients.filter(|recipient| !self.has_sent_request(recipient)).map(|recipient| recipient.thread_id).collect()
    }

    fn has_sent_request(&self, Recipient { thread_id, reply_time }: &Recipient) -> bool {
        let request_time = self.generations.iter().find_map(|generation| generation.request_times.get(thread_id));
        request_time.is_some_and(|request_time| request_time > reply_time)
    }

    pub fn find_grant(&self, key: LeaseKey, now: Duration) -> Option<&Grant> {
        let grant = self.generations.iter().find_map(|generation| generation.grants.get(&key));
        grant.filter(|grant| grant.end_time + RECALL_TIME > now)
    }

    pub fn mark_recalled(&mut self, key: LeaseKey) {
        let grant = self.generations.iter_mut().find_map(|generation| generation.grants.get_mut(&key));
        grant.into_iter().for_each(|grant| grant.is_recalled = true);
    }

    pub fn is_recalled(&self, key: LeaseKey, now: Duration) -> bool {
        self.find_grant(key, now).is_some_and(|grant| grant.is_recalled)
    }

    /// With the end of its grant.
    pub fn find_dentry(&self, key: LeaseKey, now: Duration) -> Option<(&Dentry, Duration)> {
        let Grant { subject: Subject::Dentry(dentry), end_time, .. } = self.find_grant(key, now)? else { return None };
        Some((dentry, *end_time))
    }

    /// The key of the dentry whose inode has `owner_key`, that dentry, and the end of its grant.
    pub fn find_owner_dentry(&self, owner_key: LeaseKey, now: Duration) -> Option<(LeaseKey, &Dentry, Duration)> {
        let key = self.generations.iter().find_map(|generation| generation.dentry_keys.get(&owner_key))?.0;
        let (dentry, end_time) = self.find_dentry(key, now)?;
        (get_owner_key(dentry.inode).lease == owner_key).then_some((key, dentry, end_time))
    }

    pub fn find_names(&self, parent_key: LeaseKey) -> Option<&Names> {
        self.generations.iter().find_map(|generation| generation.names.get(&parent_key))
    }

    /// Whether a further name under `parent_key` would be listed.
    pub fn can_list_name(&self, parent_key: LeaseKey, now: Duration) -> bool {
        let listed = self.find_names(parent_key).into_iter().flat_map(|names| &names.listed);
        listed.filter(|&&(_, end_time)| end_time > now).count() < MAX_LISTED_NAME_COUNT
    }

    /// Returns `true` once for each `thread_id` and each grant of a dentry of `inode`.
    pub fn mark_source(&mut self, inode: Inode, thread_id: u32) -> bool {
        let key = get_owner_key(inode).lease;
        let entry = self.generations.iter_mut().find_map(|generation| generation.dentry_keys.get_mut(&key));
        entry.is_some_and(|(_, ids)| (!ids.contains(&thread_id)).then(|| ids.push(thread_id)).is_some())
    }

    /// Returns the key of `dentry`.
    pub fn insert_dentry(&mut self, dentry: Dentry, end_time: Duration, recipient: Recipient) -> LeaseKey {
        let (key, parent_key, node) =
            (get_name_key(dentry.parent, &dentry.location.1).lease, dentry.get_parent_key(), dentry.location.0);
        if dentry.inode != ABSENT {
            self.generations[0].dentry_keys.insert(get_owner_key(dentry.inode).lease, (key, Vec::new()));
        }
        let end_time = self.insert_grant(key, Subject::Dentry(dentry), end_time, recipient);

        let [current, older @ ..] = &mut self.generations;
        let names = current.names.entry(parent_key).or_insert_with(|| {
            older.iter_mut().find_map(|generation| generation.names.remove(&parent_key)).unwrap_or_default()
        });
        names.listed.retain(|&mut (other, end_time)| other != key && end_time > recipient.reply_time);
        if names.listed.len() < MAX_LISTED_NAME_COUNT {
            names.listed.push((key, end_time));
        } else if let Some((_, last)) = names.unlisted.iter_mut().find(|(other, _)| *other == node) {
            *last = end_time.max(*last);
        } else {
            names.unlisted.retain(|&mut (_, end_time)| end_time > recipient.reply_time);
            names.unlisted.push((node, end_time));
        }
        key
    }

    pub fn insert_attributes(&mut self, inode: Inode, end_time: Duration, recipient: Recipient) {
        self.insert_grant(get_inode_key(inode).lease, Subject::Attributes(inode), end_time, recipient);
    }

    /// Returns the end of the grant, which is later than that of one that it replaces.
    fn insert_grant(&mut self, key: LeaseKey, subject: Subject, end_time: Duration, recipient: Recipient) -> Duration {
        let previous = self.generations.iter_mut().find_map(|generation| generation.grants.remove(&key));
        let (end_time, mut recipients) = match previous {
            Some(grant) => (end_time.max(grant.end_time + Duration::from_nanos(1)), grant.recipients),
            None => (end_time, SmallVec::new()),
        };
        recipients.retain(|other| {
            other.thread_id != recipient.thread_id
                && other.reply_time + GENERATION_TIME > recipient.reply_time
                && !self.has_sent_request(other)
        });
        recipients.push(recipient);
        self.generations[0].grants.insert(key, Grant { subject, end_time, is_recalled: false, recipients });
        end_time
    }

    /// Has no effect if the grant that ended at `end_time` has been replaced.
    pub fn remove_grant(&mut self, key: LeaseKey, end_time: Duration) {
        for Generation { grants, .. } in &mut self.generations {
            if grants.get(&key).is_some_and(|grant| grant.end_time == end_time) {
                grants.remove(&key);
            }
        }
    }

    pub fn remove_owner(&mut self, inode: Inode) {
        let key = get_owner_key(inode).lease;
        self.generations.iter_mut().for_each(|generation| drop(generation.dentry_keys.remove(&key)));
    }
}
