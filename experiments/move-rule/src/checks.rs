//! The checks of a finished run, and the count of moves undone. They are the same for both rules.

use std::iter;

use pandofs_crdt::Inode;
use pandofs_runtime::HashMap;

use crate::rule::{Horizons, Rule};
use crate::simulation::Simulation;
use crate::tree::Tree;

const MAX_DEPTH: usize = 10_000;

/// Checks that each moved directory has the same parent as in `expected`, and reaches the root. Any cycle has one.
pub fn check_replica<R: Rule>(replica: &R, expected: &R, simulation: &Simulation<R>) {
    for directory in simulation.moves.iter().map(|each| each.directory) {
        assert_eq!(replica.get_parent(directory), expected.get_parent(directory), "the parents of {directory}");
        let ancestors = iter::successors(Some(directory), |&inode| replica.get_parent(inode));
        assert_eq!(ancestors.take(MAX_DEPTH).last(), Some(Inode::ROOT), "the last ancestor of {directory}");
    }
}

/// Applies all moves one by one in timestamp order, and checks every site against the result. Returns the number of
/// moves undone: those whose directory is not at their destination just before its next move, or at the end.
pub fn check_run<R: Rule>(simulation: &Simulation<R>, tree: Tree) -> usize {
    let (mut reference, mut destinations, mut undone_count) = (R::default(), HashMap::default(), 0);
    let mut steps = simulation.steps.iter().peekable();
    let mut horizons = Horizons::default();
    for each in &simulation.moves {
        // Pruning keeps the stacks short. These horizons held at a site that had merged no more than the reference.
        while let Some(step) = steps.next_if(|step| {
            step.local_moves.first().is_none_or(|first| first.timestamp < each.timestamp)
                && step.horizons.merged < each.timestamp.time
        }) {
            horizons = step.horizons;
        }
        [each.directory, each.destination].into_iter().for_each(|inode| tree.load_directory(&mut reference, inode));
        let previous_destination = destinations.insert(each.directory, each.destination);
        undone_count +=
            usize::from(previous_destination.is_some_and(|inode| reference.get_parent(each.directory) != Some(inode)));
        reference.apply_moves(&[each], horizons);
    }
    simulation.replicas.iter().for_each(|replica| check_replica(replica, &reference, simulation));
    undone_count
        + destinations.into_iter().filter(|&(inode, parent)| reference.get_parent(inode) != Some(parent)).count()
}
