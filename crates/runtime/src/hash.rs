//! A hash of integers whose values never change, because stored formats and seeded runs depend on them.

/// The SplitMix64 finalizer: a bijection in which each input bit affects every output bit.
#[inline]
pub const fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
