//! Incompressible words that can be made again from a key.

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// The finaliser of SplitMix64.
pub fn mix(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// Folds a word into a key or a digest. The order matters.
pub fn fold(digest: u64, word: u64) -> u64 {
    mix(digest.wrapping_add(GOLDEN) ^ word)
}

pub fn words(key: u64, count: usize) -> impl Iterator<Item = u64> {
    (0..count).map(move |nth| mix(key.wrapping_add(GOLDEN.wrapping_mul(nth as u64))))
}

/// Every word and its place count, and it runs at the speed of memory.
pub fn digest(words: &[u64]) -> u64 {
    let placed = words.iter().zip(0_u64..).map(|(&word, nth)| mix(word.wrapping_add(nth)));
    placed.fold(0, u64::wrapping_add)
}
