//! Updates and lookups that use only a part of a name group agree with an assignment of the whole group.

use std::convert::Infallible;

use pandofs_crdt::*;
use pandofs_runtime_sim::select_seeds;
use pandofs_types::SiteId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

const MEMBERS: [Inode; 2] = [Inode(100), Inode(101)];

#[derive(Default)]
struct StoredEntries {
    entries: Vec<Entry>,
    group_read_count: usize,
    returns_only_conflicts: bool,
}

impl EntrySource for StoredEntries {
    type Error = Infallible;

    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, Infallible> {
        Ok(self.entries.iter().find(|entry| entry.get_location() == *location).cloned())
    }

    fn read_name_group(&mut self, group: NameGroup) -> Result<GroupEntries, Infallible> {
        self.group_read_count += 1;
        let entries = self.entries.iter().filter(|entry| entry.claim.location.get_group() == group).cloned();
        let is_conflicting = |entry: &Entry| {
            entry.has_generated_name() || self.entries.iter().any(|other| other.name == entry.name && other != entry)
        };
        Ok(match self.returns_only_conflicts {
            true => GroupEntries::Conflicting(entries.filter(is_conflicting).collect()),
            false => GroupEntries::All(entries.collect()),
        })
    }
}

impl StoredEntries {
    fn apply_change(&mut self, change: ClaimChange, site_names: &[String]) {
        let Ok(changes) = update_entries(self, &[change], site_names);
        self.entries.retain(|entry| changes.iter().all(|change| change.location != entry.get_location()));
        self.entries.extend(changes.into_iter().filter_map(|change| change.after));
    }

    fn assign_all(&self, members: &[Inode], site_names: &[String]) -> Vec<Entry> {
        let claims = self.entries.iter().map(|entry| entry.claim.clone());
        assign_names(claims.filter(|claim| members.contains(&claim.location.parent)).collect(), site_names)
    }
}

fn create_claim(inode: Inode, location: Location, time: u64, origin: u16) -> Claim {
    let timestamp = Timestamp { time, origin: SiteId(origin), sequence: 0 };
    let (link_id, kind) = (LinkId::Derived { timestamp, inode }, FileKind::Regular);
    Claim { inode, link_id, kind, location, timestamp, is_revived: false, copy_of: None, handle: None }
}

#[test]
fn partial_updates_and_lookups_equal_the_assignment_of_the_whole_group() {
    let (site_names, union) = (["p", "q"].map(String::from), Union { members: MEMBERS.into(), handle: MEMBERS[0] });
    for (seed, returns_only_conflicts) in select_seeds(0..100).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut rng, mut stored) =
            (Pcg64::seed_from_u64(seed), StoredEntries { returns_only_conflicts, ..Default::default() });
        let prefix = "x".repeat([150, 240, 254][seed as usize % 3]);
        let mut names = Vec::from_iter((0..4).map(|index| Name::from(format!("{prefix}{index}"))));
        for step in 0..30 {
            let change = match stored.entries.choose(&mut rng).filter(|_| rng.random_bool(0.3)) {
                Some(entry) => ClaimChange::Remove(entry.claim.clone()),
                None => {
                    let name = if rng.random_bool(0.7) { &names[..4] } else { &names }.choose(&mut rng).unwrap();
                    let location = Location::new(*MEMBERS.choose(&mut rng).unwrap(), name.clone());
                    let (inode, time) = (Inode(rng.random_range(2..14)), 100 * rng.random_range(0..100) + step);
                    ClaimChange::Add(create_claim(inode, location, time, rng.random_range(0..2)))
                }
            };
            stored.apply_change(change, &site_names);
            let expected = MEMBERS.map(|member| stored.assign_all(&[member], &site_names)).concat();
            assert!(expected.iter().all(|entry| stored.entries.contains(entry)), "seed {seed}");
            let visible = stored.assign_all(&MEMBERS, &site_names);
            for entry in &visible {
                names.extend((!names.contains(&entry.name)).then(|| entry.name.clone()));
            }
            for name in &names {
                let Ok(entry) = union.read_entry(&mut stored, name, &site_names);
                let expected = visible.iter().find(|entry| entry.name == name).map(|entry| entry.claim.clone());
                assert_eq!(entry.map(|entry| entry.claim), expected, "seed {seed}");
            }
        }
    }
}

#[test]
fn lookup_of_an_ordinary_conflict_name_in_a_union_reads_no_group() {
    let (site_names, union) = (["p", "q"].map(String::from), Union { members: MEMBERS.into(), handle: MEMBERS[0] });
    let mut stored = StoredEntries::default();
    for (member, index) in MEMBERS.into_iter().zip(0..) {
        let claim = create_claim(Inode(7 + index), Location::new(member, "f"), index, 0);
        stored.apply_change(ClaimChange::Add(claim), &site_names);
    }
    let Ok(entry) = union.read_entry(&mut stored, &"f.conflict-p-7".into(), &site_names);
    assert_eq!((entry.unwrap().claim.inode, stored.group_read_count), (Inode(7), 0));
}
