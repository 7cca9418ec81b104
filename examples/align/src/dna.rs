//! Bases, and the seeds that are sampled from them.

pub const SEED_BASES: usize = 16;

/// One seed in this many is kept. The choice depends on the seed alone, so a read and the
/// reference keep the same ones.
pub const SAMPLING: u64 = 4;

pub fn reverse_complement(bases: &[u8]) -> Vec<u8> {
    let complement = |base: &u8| match base {
        b'A' => b'T',
        b'C' => b'G',
        b'G' => b'C',
        b'T' => b'A',
        _ => b'N',
    };
    bases.iter().rev().map(complement).collect()
}

/// The offset and hash of each sampled seed. Seeds with an unknown base are skipped.
pub fn seeds(bases: &[u8]) -> impl Iterator<Item = (usize, u32)> {
    let (mut packed, mut known) = (0_u32, 0);
    bases.iter().enumerate().filter_map(move |(at, base)| {
        // These two bits tell the four letters apart.
        packed = packed << 2 | u32::from(base >> 1 & 3);
        known = if matches!(base, b'A' | b'C' | b'G' | b'T') { known + 1 } else { 0 };
        let hash = xxhash_rust::xxh3::xxh3_64(&packed.to_le_bytes());
        let is_kept = known >= SEED_BASES && hash.is_multiple_of(SAMPLING);
        is_kept.then(|| (at + 1 - SEED_BASES, (hash >> 32) as u32))
    })
}
