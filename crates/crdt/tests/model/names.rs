//! Conflict suffixes and name groups.

use pandofs_crdt::*;
use pandofs_runtime_sim::select_seeds;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

#[test]
fn suffix_follows_the_extension() {
    assert_eq!(format_conflict_name(b"top.v", "munich", Inode(36 * 36 + 35), 1), "top.v.conflict-munich-10z");
    assert_eq!(format_conflict_name(b"top.v", "munich", Inode(u64::MAX), 3), "top.v.conflict-munich-3w5e11264sgsf-3");
}

#[test]
fn shortening_cuts_utf8_at_a_character_boundary_and_other_names_at_any_byte() {
    assert_eq!(format_conflict_name("語".repeat(85).as_bytes(), "p", Inode(9), 1), "語".repeat(80) + ".conflict-p-9");
    assert_eq!(format_conflict_name(&[0x80; 255], "p", Inode(9), 1), [&[0x80; 242][..], b".conflict-p-9"].concat());
}

/// Entry keys contain the hash, so a change would make stored entries unreachable.
#[test]
fn hash_is_stable() {
    assert_eq!([hash_name(b"a"), hash_name(b"Makefile")], [0x0160_5edf_a40a_107c, 0x0d18_efd3_0a00_a61d]);
    assert_eq!(get_stem(&[b'x'; 255]).len(), 144);
}

#[test]
fn generated_names_stay_in_the_group_of_their_literal_name() {
    let fragments: [&[u8]; 9] =
        [b"a", b".", b"-", b".conflict", b".conflict-", b"conflict-", "é".as_bytes(), "😀".as_bytes(), b"\xff"];
    let mut rng = Pcg64::seed_from_u64(0);
    for _ in 0..select_seeds(0..200).count() * 100 {
        let fragments = &fragments[..rng.random_range(8..=9)];
        let mut name = vec![b'x'; *[0, 130, 140, 150, 230].choose(&mut rng).unwrap()];
        let min_length = rng.random_range(1..=245);
        while name.len() < min_length {
            name.extend(*fragments.choose(&mut rng).unwrap());
        }
        let mut generated = Name::from(name.clone());
        for _ in 0..3 {
            let site_name = "s".repeat(*[1, 9, 63, 300].choose(&mut rng).unwrap());
            let (inode, ordinal) =
                *[(Inode(2), 1), (Inode(77), 2), (Inode(u64::MAX), u32::MAX)].choose(&mut rng).unwrap();
            generated = format_conflict_name(&generated, &site_name, inode, ordinal);
            assert!(generated.len() <= MAX_NAME_LENGTH && !is_plain_name(&generated));
            assert!(str::from_utf8(&name).is_err() || str::from_utf8(&generated).is_ok());
            assert_eq!((get_stem(&generated), hash_name(&generated)), (get_stem(&name), hash_name(&name)));
            assert!(hash_name(&generated) < 1 << 63);
        }
    }
}
