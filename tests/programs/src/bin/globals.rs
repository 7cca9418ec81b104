//! `globals ROUNDS`: leans on third-party crates with global state, and never calls the SDK.
//!
//! Prints `round N HASH` for each round, of about a millisecond, the same as when run natively.

use flate2::Compression;
use flate2::read::{GzDecoder, GzEncoder};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use regex::Regex;
use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::io::Read;
use std::panic;
use std::sync::{LazyLock, Mutex};
use test_programs::{arg, mix};

static WORD: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\b[a-d]\w{1,3}[e-h]\b").unwrap());
static COUNTS: LazyLock<Mutex<HashMap<String, u64>>> = LazyLock::new(Mutex::default);

thread_local! {
    static UNWOUND: RefCell<BTreeMap<u64, Box<u64>>> = RefCell::default();
}

/// Leaves a trace when a panic unwinds through it.
struct Frame(u64);

impl Drop for Frame {
    fn drop(&mut self) {
        UNWOUND.with_borrow_mut(|unwound| **unwound.entry(self.0).or_default() += self.0);
    }
}

fn descend(depth: u64) {
    let _frame = Frame(depth);
    if depth == 0 {
        panic::resume_unwind(Box::new("the bottom"));
    }
    descend(depth - 1);
}

fn main() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut hash = 0;
    for round in 0..arg(1) {
        let text: String =
            (0..16_000).map(|_| b"abcdefgh  "[rng.random_range(0..10)] as char).collect();
        let mut counts = COUNTS.lock().unwrap();
        for word in WORD.find_iter(&text) {
            let count = counts.entry(word.as_str().into()).or_default();
            *count += 1;
            hash = mix(hash, *count);
        }

        let (mut packed, mut unpacked) = (Vec::new(), String::new());
        GzEncoder::new(text.as_bytes(), Compression::default()).read_to_end(&mut packed).unwrap();
        GzDecoder::new(&packed[..]).read_to_string(&mut unpacked).unwrap();
        assert!(unpacked == text, "compression changed the text");
        hash = mix(hash, packed.len() as u64);

        let depth = rng.random_range(1..40);
        assert!(panic::catch_unwind(|| descend(depth)).is_err());
        hash = UNWOUND.with_borrow(|unwound| unwound.values().fold(hash, |hash, n| mix(hash, **n)));

        // These sums live in vector registers.
        let mut sums = [0f64; 16];
        for chunk in packed.chunks_exact(16).cycle().take(20_000) {
            sums.iter_mut().zip(chunk).for_each(|(sum, &x)| *sum = *sum * 0.999 + f64::from(x));
        }
        hash = sums.iter().fold(hash, |hash, sum| mix(hash, sum.to_bits()));

        // The generator that the system seeds must work too, though it cannot be compared.
        assert_ne!(rand::random::<u128>(), rand::random::<u128>());
        println!("round {round} {hash:016x}");
    }
}
