//! What the test programs share. Each of them checks its own results, and panics on a wrong one.

/// The program's `nth` argument, from 1.
pub fn arg(nth: usize) -> u64 {
    let text = std::env::args().nth(nth).unwrap_or_else(|| panic!("argument {nth} is missing"));
    text.parse().unwrap_or_else(|_| panic!("argument {nth}, `{text}`, is not a number"))
}

/// Folds `value` into a hash that depends on the order of its values.
pub fn mix(hash: u64, value: u64) -> u64 {
    let x = (hash.rotate_left(23) ^ value).wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// Bytes that a receiver can work out for itself from `seed`.
pub fn pattern(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    for (at, word) in bytes.chunks_mut(8).enumerate() {
        word.copy_from_slice(&mix(seed, at as u64).to_le_bytes()[..word.len()]);
    }
    bytes
}

pub fn encode(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

pub fn decode<const N: usize>(bytes: &[u8]) -> [u64; N] {
    assert_eq!(bytes.len(), 8 * N, "a message has the wrong length");
    std::array::from_fn(|at| u64::from_le_bytes(bytes[8 * at..][..8].try_into().unwrap()))
}

/// Asks for the machine's own time-stamp counter, whose readings escape the log.
pub fn use_native_counter() {
    const PR_SET_TSC: i32 = 26;
    const PR_TSC_ENABLE: u64 = 1;
    unsafe extern "C" {
        fn prctl(option: i32, ...) -> i32;
    }
    // SAFETY: the call takes no pointer.
    unsafe { prctl(PR_SET_TSC, PR_TSC_ENABLE) };
}
