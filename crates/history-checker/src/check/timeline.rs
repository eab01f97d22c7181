//! The highest value that was established before a given time.

use super::History;
use crate::event::Microseconds;

/// Values that only grow, such as a register's version, each with the time by which it held and the event that shows it.
pub struct Timeline<Value, Evidence>(Vec<(Microseconds, Value, Evidence)>);

impl<Value: Ord + Copy, Evidence: Copy> Timeline<Value, Evidence> {
    pub fn new(points: impl IntoIterator<Item = (Microseconds, Value, Evidence)>) -> Self {
        let mut points: Vec<_> = points.into_iter().collect();
        points.sort_by_key(|(time, ..)| *time);
        points.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(points)
    }

    pub fn get_maximum_before(&self, history: &History, time: Microseconds) -> Option<(Value, Evidence)> {
        let count = self.0.partition_point(|point| history.is_before(point.0, time));
        self.0[..count].last().map(|&(_, value, evidence)| (value, evidence))
    }
}
