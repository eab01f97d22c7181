//! Takes scheduled snapshots, and deletes those that have expired or fill the metadata disk. It runs on the topology leader.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use pandofs_protocol::{Snapshot, SnapshotDefinition, SnapshotKind};
use pandofs_store::{SnapshotEvent, Store};
use pandofs_transport::{ShardId, SiteId};
use time::UtcDateTime;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UNDO_SNAPSHOT_COUNT: usize = 255;
const MINUTE: u64 = 60_000_000_000;
/// Periods in nanoseconds, shortest first. Of this many of the latest periods that have a snapshot, each keeps its first one.
const TIERS: [(u64, usize); 4] =
    [(5 * MINUTE, 12), (60 * MINUTE, 24), (24 * 60 * MINUTE, 7), (7 * 24 * 60 * MINUTE, 4)];

pub(crate) async fn maintain_snapshots(store: Rc<Store>, has_schedule: bool) {
    let runtime = &store.router.runtime;
    loop {
        runtime.sleep(CHECK_INTERVAL).await;
        while store.shards.is_leading(ShardId::TOPOLOGY)
            && choose_event(&store, &store.shards.list_snapshots(), has_schedule).is_some()
        {
            let (owned_store, is_full) = (store.clone(), store.shards.is_out_of_space(ShardId::TOPOLOGY));
            let choose = move |snapshots: Vec<Snapshot>| {
                Ok::<_, Infallible>(choose_event(&owned_store, &snapshots, has_schedule))
            };
            // The next check repeats a failed change. A deletion takes time to free space.
            if store.change_snapshots(choose).await.is_err() || is_full {
                break;
            }
        }
    }
}

fn choose_event(store: &Store, snapshots: &[Snapshot], has_schedule: bool) -> Option<SnapshotEvent> {
    let (now, is_full) = (store.router.runtime.get_wall_time(), store.shards.is_out_of_space(ShardId::TOPOLOGY));
    let expired = find_expired(snapshots, now).or(list_scheduled(snapshots).next().filter(|_| is_full));
    let create = || create_due_snapshot(snapshots, store.site, now).filter(|_| has_schedule && !is_full);
    let expire = |definition: &SnapshotDefinition| {
        store.find_snapshot_rename(snapshots, definition).unwrap_or_else(|| SnapshotEvent::Expire(definition.clone()))
    };
    expired.map(expire).or_else(|| create().map(SnapshotEvent::Create))
}

fn list_scheduled(snapshots: &[Snapshot]) -> impl Iterator<Item = &SnapshotDefinition> {
    snapshots.iter().map(|snapshot| &snapshot.definition).filter(|each| each.kind == SnapshotKind::Scheduled)
}

/// `snapshots` are oldest first. Scheduled ones expire by count, so neither an outage nor a step of the clock deletes them all.
fn find_expired(snapshots: &[Snapshot], now: u64) -> Option<&SnapshotDefinition> {
    let (scheduled, mut kept_ids) = (Vec::from_iter(list_scheduled(snapshots)), BTreeSet::new());
    for (period, period_count) in TIERS {
        let periods = scheduled.chunk_by(|left, right| left.created_at / period == right.created_at / period);
        kept_ids.extend(periods.rev().take(period_count).map(|members| members[0].id));
    }
    let mut undo_counts = BTreeMap::<u32, usize>::new();
    for snapshot in snapshots.iter().filter(|snapshot| snapshot.definition.kind == SnapshotKind::Undo) {
        *undo_counts.entry(snapshot.definition.owner_uid).or_default() += 1;
    }
    // The restorations of one user must not end the undo snapshots of the others.
    let excess_count =
        undo_counts.values().max().filter(|_| undo_counts.values().sum::<usize>() > MAX_UNDO_SNAPSHOT_COUNT);
    snapshots.iter().map(|snapshot| &snapshot.definition).find(|definition| match definition.kind {
        SnapshotKind::Undo if undo_counts.get(&definition.owner_uid) == excess_count => true,
        SnapshotKind::Manual | SnapshotKind::Undo => definition.expires_at.is_some_and(|expires_at| expires_at <= now),
        SnapshotKind::Scheduled => !kept_ids.contains(&definition.id),
        SnapshotKind::Retirement => false,
    })
}

/// Its name is the start of the current period, so that all sites use the same one.
fn create_due_snapshot(snapshots: &[Snapshot], origin: SiteId, now: u64) -> Option<SnapshotDefinition> {
    let id = now - now % TIERS[0].0;
    if list_scheduled(snapshots).any(|definition| definition.id == id) {
        return None;
    }
    let start = UtcDateTime::from_unix_timestamp_nanos(id.into()).ok()?;
    let (year, month, day) = start.to_calendar_date();
    let name = format!("{year}-{:02}-{day:02}T{:02}{:02}Z", u8::from(month), start.hour(), start.minute());
    Some(SnapshotDefinition {
        id,
        name,
        kind: SnapshotKind::Scheduled,
        origin,
        owner_uid: 0,
        created_at: now,
        expires_at: None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_keeps_the_first_snapshot_of_each_recent_period() {
        let mut snapshots = Vec::new();
        // From 1970-01-01 to 1970-02-25, 23:56, which is the last day of the eighth week.
        for now in (0..8 * 7 * 24 * 12).map(|index| (5 * index + 1) * MINUTE) {
            let definition = create_due_snapshot(&snapshots, SiteId(0), now).unwrap();
            snapshots.push(Snapshot { definition, timestamp: now });
            assert_eq!(create_due_snapshot(&snapshots, SiteId(0), now + 3 * MINUTE), None);
            while let Some(id) = find_expired(&snapshots, now).map(|definition| definition.id) {
                snapshots.retain(|snapshot| snapshot.definition.id != id);
            }
        }
        let names = Vec::from_iter(snapshots.iter().map(|snapshot| &snapshot.definition.name[..]));
        // Each tier shares one snapshot with the next.
        assert_eq!(names.len(), 12 + 24 + 7 + 4 - 3);
        assert_eq!(
            [names[0], names[4], names[10], names[43]],
            ["1970-01-29T0000Z", "1970-02-20T0000Z", "1970-02-25T0100Z", "1970-02-25T2355Z"]
        );
    }
}
