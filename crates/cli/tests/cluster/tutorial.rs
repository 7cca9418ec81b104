//! The program in `docs/TUTORIAL.md`, put through what the tutorial does to it.

use crate::support::{
    TestCluster, launch,
    programs::{repository, rust},
};
use std::fs;

#[test]
fn the_tutorials_program_counts_right_after_a_move_and_a_crash() {
    let read = |path| fs::read_to_string(repository().join(path)).unwrap();
    assert!(read("docs/TUTORIAL.md").contains(&read("tests/programs/src/bin/primes.rs")));
    let cluster =
        TestCluster::with(3, |layout| layout.nodes.iter_mut().for_each(|it| it.cpus = 0.2));

    let job = cluster.submit(&launch(&rust("primes"), 1, &["100"]));
    cluster.lines(job, 1);
    cluster.tidewater(&format!("move {job} --to node-2")).ok();
    cluster.kill("node-2").unwrap();

    assert_eq!(cluster.succeeded(job), "block 0 of 100\n664579 primes below 10000000\n");
}
