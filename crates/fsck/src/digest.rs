//! The digest of everything that all sites must agree on: names, types, inode numbers, sizes, link counts, modes,
//! owners, mtimes, device numbers, manifests, symlink targets and the policies of filesets. It does not depend on shards or splits.

use blake3::Hasher;
use pandofs_crdt::{AccessRegister, DirectoryMtime, FileRecord, Inode, Version};
use pandofs_runtime::codec::encode;
use serde::Serialize;

use crate::tables::Tables;

/// A hash of the attributes and the content of one inode.
pub type Fingerprint = [u8; 16];

/// Longer inputs let BLAKE3 hash several blocks at once.
const BUFFER_BYTES: usize = 64 << 10;

fn compute_fingerprint(value: &impl Serialize) -> Fingerprint {
    *blake3::hash(&encode(value)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub fn compute_file_fingerprint(record: &FileRecord, version: &Version) -> Fingerprint {
    let ownership = record.attributes.ownership.get_value();
    compute_fingerprint(&(record.kind, record.device_number, ownership, version.mtime.value, &version.content))
}

/// All partitions of a directory have its ownership. Its mtime depends on all of them.
fn compute_directory_fingerprint(tables: &Tables, directory: Inode) -> Fingerprint {
    let partitions = tables.get_headers(directory).iter().map(|(_, header)| &header.attributes);
    // A site records the access of a union in its members after it has converged.
    let get_value = if tables.unions.contains_key(&directory) {
        AccessRegister::get_assigned_value
    } else {
        AccessRegister::get_value
    };
    let ownership = partitions.clone().map(|each| get_value(&each.common.ownership)).max();
    let mut mtime = DirectoryMtime::default();
    partitions.for_each(|each| mtime.merge(&each.mtime));
    compute_fingerprint(&(ownership, mtime.get_value(), mtime.get_digest(), tables.get_subdirectory_count(directory)))
}

pub fn compute_tree_digest(tables: &Tables) -> String {
    let (mut hasher, mut buffer) = (Hasher::new(), compute_directory_fingerprint(tables, Inode::ROOT).to_vec());
    tables.policies.values().take(1).for_each(|registers| buffer.extend(compute_fingerprint(registers)));
    for entry in &tables.entries {
        let (link_count, fingerprint) = match entry.is_directory() {
            true => (0, compute_directory_fingerprint(tables, entry.inode)),
            false => tables.find_file(entry.inode).map(|file| (file.link_count, file.fingerprint)).unwrap_or_default(),
        };
        for field in [entry.parent.0, entry.inode.0, entry.kind as u64, link_count.into(), entry.name.len() as u64] {
            buffer.extend(field.to_be_bytes());
        }
        buffer.extend(entry.name.iter().chain(&fingerprint));
        // The entries of a union are a function of those of its members, which are hashed by themselves.
        for &member in tables.get_union(entry.inode).into_iter().flat_map(|union| &union.members) {
            buffer.extend(member.0.to_be_bytes().iter().chain(&compute_directory_fingerprint(tables, member)));
        }
        if buffer.len() >= BUFFER_BYTES {
            hasher.update(&buffer);
            buffer.clear();
        }
    }
    hasher.update(&buffer).finalize().to_string()
}
