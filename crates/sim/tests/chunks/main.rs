//! Runs the shipped cache, releases and volumes under a thread that keeps rewriting its files, while it is moved
//! and lost, its job is rolled back, and what nodes and the leader say is lost, repeated or late.
//!
//! No chunk may be deleted while the thread, or anything that it could be restored from, names it. Every read must
//! give what was last written, and at the end the disks must hold what was delivered and nothing else.

mod guest;
mod world;

use rayon::prelude::*;
use world::{Bug, World};

const SEEDS: u64 = 400;

#[test]
fn no_chunk_is_deleted_while_it_may_be_needed_and_none_is_left_behind() {
    let deleted = (0..SEEDS).into_par_iter().map(|seed| {
        World::new(seed, None).run().unwrap_or_else(|why| panic!("seed {seed}: {why}"))
    });
    assert!(deleted.sum::<u64>() > 20 * SEEDS, "too few chunks were deleted while threads ran");
}

#[test]
fn each_rule_of_deletion_is_needed() {
    use Bug::*;
    for bug in [ReleaseAtCapture, ReleaseBeforeCommit, IgnoreHorizon, KeepUndelivered] {
        let is_caught = |seed| World::new(seed, Some(bug)).run().is_err();
        assert!((0..SEEDS).into_par_iter().any(is_caught), "{bug:?} went unnoticed");
    }
}
