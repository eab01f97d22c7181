//! Stores the names that merged renames have vacated, so that a call at this site which reuses one records a replacement.

use std::collections::BTreeMap;

use pandofs_crdt::Vacancy;
use pandofs_protocol::NameHash;
use pandofs_runtime::codec::encode;
use pandofs_store::{JobAborted, JobStep, LockMode, Write, WriteBatch};

use crate::locks::get_group_lock;
use crate::rows::{RowKey, VacatedRow};

/// Only step 1 has `vacancies`, so this need not read the writes of its job.
pub(super) async fn write_vacancies(
    step: &mut JobStep,
    vacancies: Vec<Vacancy>,
    writes: &mut WriteBatch,
) -> Result<(), JobAborted> {
    if vacancies.is_empty() {
        return Ok(());
    }
    let (mut locks, mut keys) = (Vec::new(), Vec::new());
    for Vacancy { location, .. } in &vacancies {
        step.yield_if_due().await?;
        locks.push((get_group_lock(location.parent, NameHash::compute(&location.name)), LockMode::Exclusive));
        keys.push(RowKey::VacatedName(location.clone()).encode());
    }
    step.lock_all(locks).await?;
    let (values, timestamp) = (step.read_rows(keys.clone()).await?, step.generate_timestamp());
    let mut rows = BTreeMap::new();
    for ((vacancy, key), value) in vacancies.into_iter().zip(keys).zip(values) {
        step.yield_if_due().await?;
        let stored = rows.get(&key).copied().or(value.map(|value| VacatedRow::decode_stored(&value)));
        if stored.is_none_or(|stored| vacancy.supersedes(stored.name, stored.race_merged_at.is_some())) {
            let race_merged_at = vacancy.has_racing_write.then_some(timestamp);
            rows.insert(key, VacatedRow { name: vacancy.name, race_merged_at });
        }
    }
    for (key, row) in rows {
        step.yield_if_due().await?;
        writes.push(Write::Put { key, value: encode(&row) });
    }
    Ok(())
}
