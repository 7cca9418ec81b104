//! Randomness for tests. A test that fails shows its seed, and `TEST_SEED` repeats its draws.
//!
//! Invariant: a test's draws depend on the seed alone, and not on the tests that run beside it.

use rand::{SeedableRng, rngs::SmallRng};
use std::{cell::RefCell, env, sync::LazyLock};

static SEED: LazyLock<u64> = LazyLock::new(|| match env::var("TEST_SEED") {
    Ok(seed) => seed.parse().expect("TEST_SEED must be a whole number"),
    Err(_) => rand::random(),
});

thread_local! {
    static SOURCE: RefCell<SmallRng> = {
        eprintln!("TEST_SEED={} repeats this test's random choices", *SEED);
        RefCell::new(SmallRng::seed_from_u64(*SEED))
    };
}

/// The test's next generator. Every thread gets the same ones, so pass one to each thread that a test starts.
pub fn rng() -> SmallRng {
    SOURCE.with_borrow_mut(SmallRng::from_rng)
}

#[test]
fn each_generator_is_new_and_another_run_of_the_test_gets_the_same_ones() {
    let run = || std::thread::spawn(|| [rng(), rng()]).join().unwrap();
    let [first, second] = run();
    assert_ne!(first, second);
    assert_eq!(run(), [first, second]);
}
