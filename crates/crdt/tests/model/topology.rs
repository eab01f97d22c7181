//! The topology on dense random placements, which form longer and more nested cycles than valid calls do.

use std::collections::BTreeMap;

use pandofs_crdt::*;
use pandofs_runtime::codec;
use pandofs_runtime_sim::select_seeds;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::batches::merge_records;
use crate::oracle::{list_visible_directories, resolve_placements};

type Records = BTreeMap<Inode, DirectoryRecord>;

pub fn add_placement(record: &mut DirectoryRecord, parent: u64, time: u64) {
    let timestamp = PlacementTimestamp { base: Timestamp { time, ..Timestamp::default() }, pin: None };
    record.placements.retain(|placement| placement.timestamp != timestamp);
    let placement = Some(Placement {
        timestamp,
        location: Location::new(Inode(parent), time.to_string()),
        creation: None,
        claimed_at: None,
    });
    record.apply_change(timestamp.base, &DirectoryChange { placement, ..DirectoryChange::default() });
}

fn change_record(rng: &mut Pcg64, record: &mut DirectoryRecord, max_inode: u64) {
    match rng.random_range(0..10) {
        0..2 => record.tokens = vec![Timestamp::default(); rng.random_range(0..2)],
        2 => record.file_partitions = u32::from(rng.random_bool(0.3)),
        3..5 if record.placements.len() > 1 => {
            drop(record.placements.remove(rng.random_range(1..record.placements.len())))
        }
        // Few distinct times, so that placements of different directories tie.
        _ => add_placement(record, rng.random_range(1..=max_inode), rng.random_range(100..130)),
    }
}

fn resolve_claims(records: &Records) -> BTreeMap<Inode, (Location, bool)> {
    let placements =
        resolve_placements(records.iter().map(|(inode, record)| (*inode, record.placements.clone())).collect());
    let roots = records.iter().filter(|(_, record)| !record.tokens.is_empty() || record.file_partitions != 0);
    let visible = list_visible_directories(&placements, roots.map(|(inode, _)| *inode).collect());
    visible
        .into_iter()
        .map(|inode| (inode, (placements[&inode].location.clone(), records[&inode].tokens.is_empty())))
        .collect()
}

fn list_claims(topology: &Topology, records: &Records) -> BTreeMap<Inode, (Location, bool)> {
    let claims = records.keys().filter_map(|inode| topology.get_claim(*inode));
    claims.map(|claim| (claim.inode, (claim.location, claim.is_revived))).collect()
}

fn generate_batch(rng: &mut Pcg64, records: &Records, max_size: usize) -> Vec<(Inode, DirectoryRecord)> {
    let (mut batch, max_inode) = (Records::new(), records.len() as u64 + 1);
    for _ in 0..rng.random_range(1..=max_size) {
        let inode = Inode(rng.random_range(2..=max_inode));
        change_record(rng, batch.entry(inode).or_insert_with(|| records[&inode].clone()), max_inode);
    }
    Vec::from_iter(batch)
}

fn is_written_by(reader: &TopologyChanges, writer: &TopologyChanges) -> bool {
    reader.ancestors.iter().chain(&reader.parents).chain(&reader.written).any(|inode| writer.written.contains(inode))
}

/// Returns the number of pairs of batches that could have run concurrently.
fn check_topology(seed: u64) -> usize {
    let (mut rng, mut disjoint_count) = (Pcg64::seed_from_u64(seed), 0);
    let max_inode = rng.random_range(3..14);
    let (mut topology, mut records, mut claims) = (Topology::default(), Records::new(), BTreeMap::new());
    for inode in 2..=max_inode {
        let record = records.entry(Inode(inode)).or_default();
        add_placement(record, rng.random_range(1..inode), inode);
        topology.set_record(Inode(inode), Some(record));
    }
    for _ in 0..60 {
        let batch = generate_batch(&mut rng, &records, 4);
        let evaluated = topology.evaluate_records(&batch);
        assert_eq!(list_claims(&topology, &records), claims, "seed {seed}: the rollback changed the tree");
        let concurrent = generate_batch(&mut rng, &records, 1);
        let before = topology.evaluate_records(&concurrent);
        let (applied, _) = merge_records(&mut topology, &batch);
        assert_eq!((&applied.claims, &applied.states), (&evaluated.claims, &evaluated.states), "seed {seed}");
        if !is_written_by(&before, &evaluated) && !is_written_by(&evaluated, &before) {
            let after = topology.evaluate_records(&concurrent);
            assert_eq!((after.claims, after.states), (before.claims, before.states), "seed {seed}: a lock is missing");
            disjoint_count += 1;
        }
        records.extend(batch);
        for change in evaluated.claims {
            match change {
                ClaimChange::Remove(claim) => {
                    assert_eq!(claims.remove(&claim.inode), Some((claim.location, claim.is_revived)))
                }
                ClaimChange::Add(claim) => {
                    assert_eq!(claims.insert(claim.inode, (claim.location, claim.is_revived)), None)
                }
            }
        }
        assert_eq!(claims, resolve_claims(&records), "seed {seed}");
    }

    let mut rows: Vec<_> = records.iter().collect();
    rows.shuffle(&mut rng);
    let mut loaded = Topology::default();
    rows.iter().for_each(|(inode, record)| loaded.set_record(**inode, Some(record)));
    assert_eq!(list_claims(&loaded, &records), claims, "seed {seed}: the tree depends on the load order");
    assert_eq!(loaded.list_undone_moves(), topology.list_undone_moves(), "seed {seed}");
    rows.shuffle(&mut rng);
    rows.iter().for_each(|(inode, _)| topology.set_record(**inode, None));
    assert_eq!((topology.get_directory_count(), topology.list_undone_moves()), (0, vec![]), "seed {seed}");
    disjoint_count
}

#[test]
fn incremental_popping_matches_the_oracle() {
    assert!(select_seeds(0..300).map(check_topology).sum::<usize>() > 1000);
}

#[test]
fn pruning_keeps_the_placement_that_a_late_move_restores() {
    let (a, b, c) = (2, 3, 4);
    let mut topology = Topology::default();
    let move_directory = |topology: &mut Topology, inode, parent, time| {
        let mut record = topology.get_record(Inode(inode)).unwrap_or_default();
        add_placement(&mut record, parent, time);
        topology.set_record(Inode(inode), Some(&record));
    };
    for (inode, parent, time) in [(a, 1, 1), (b, 1, 2), (c, 1, 3), (a, b, 11), (b, a, 12), (a, c, 14)] {
        move_directory(&mut topology, inode, parent, time);
    }
    assert_eq!(topology.get_parent(Inode(b)), Some(Inode(a)));
    for (inode, expected_count) in [(Inode(a), 2), (Inode(b), 2)] {
        let mut record = topology.get_record(inode).unwrap();
        topology.prune_placements(inode, &mut record, 13);
        assert_eq!(record.placements.len(), expected_count);
        topology.set_record(inode, Some(&record));
    }
    move_directory(&mut topology, c, a, 13);
    assert_eq!([a, b, c].map(|inode| topology.get_parent(Inode(inode))), [b, 1, a].map(|inode| Some(Inode(inode))));
}

/// A placement is its timestamp (time, origin, sequence), a variant, and its location.
#[test]
fn placements_have_their_stored_encoding_and_those_of_version_1_never_unite() {
    let [old, old_pin, new, new_pin]: [&[u8]; 4] = [
        &[5, 1, 0, 0, 1, 1, b'd'],
        &[5, 1, 0, 1, 2, 9, 0, 0, 1, 1, b'd'],
        &[5, 1, 0, 2, 1, 10, 20, 64, 1, 1, b'd'],
        &[7, 1, 0, 3, 2, 9, 0, 0, 5, 1, 0, 1, 10, 20, 64, 0, 1, 1, b'd'],
    ];
    let count_members = |encodings: [&[u8]; 2]| {
        let records = [0, 1].map(|index| {
            let placement: Placement = codec::decode(encodings[index]).unwrap();
            assert_eq!(codec::encode(&placement), encodings[index]);
            let class = placement.creation.map(|creation| creation.class);
            assert!(class.is_none_or(|class| class == Ownership { uid: 10, gid: 20, mode: 0o100 }.into()));
            let record = DirectoryRecord {
                placements: vec![placement],
                tokens: vec![Timestamp::default()],
                ..Default::default()
            };
            (Inode(2 + index as u64), record)
        });
        Topology::default().set_records(&records).unions.len()
    };
    assert_eq!([[old, old], [old, new], [old_pin, new], [new, new_pin]].map(count_members), [0, 0, 0, 2]);
}
