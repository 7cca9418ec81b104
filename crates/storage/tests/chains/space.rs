//! Space stays bounded through a long job, and comes back after it.

use crate::kit::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tempfile::tempdir;
use tidewater_storage::Chains;

const MIB: u64 = 1 << 20;

#[test]
fn a_long_job_takes_bounded_space_and_gives_it_all_back() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let mut random = SmallRng::seed_from_u64(3);
    let mut memory = Memory::of(512);
    memory.save(&chains, KEY).unwrap();
    // Some 90 MiB are written over a thread of 2 MiB.
    for _ in 0..200 {
        memory = memory.rewritten((0..128).map(|_| random.random_range(0..512)));
        memory.save(&chains, KEY).unwrap();
        assert!(bytes_on_disk(dir.path()) < 32 * MIB);
    }
    memory.check(&chains, KEY).unwrap();

    chains.forget_job(JOB);
    eventually("only the journal is left", || bytes_on_disk(dir.path()) < 3 * MIB);
}

#[test]
fn an_abandoned_save_leaves_nothing_behind() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    (0..20).for_each(|_| drop(Memory::of(256).write(&chains, KEY, 0)));
    assert!(bytes_on_disk(dir.path()) < 2 * MIB);
    drop(chains);

    let chains = Chains::open(&dir).unwrap();
    assert_eq!(chains.keys(), []);
    eventually("the heap is empty", || bytes_on_disk(dir.path()) < MIB / 4);
}
