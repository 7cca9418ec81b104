//! Programs that start OS threads of their own.

use crate::support::{
    TestCluster, launch,
    programs::{compiled, native_stdout},
};

#[test]
fn pthreads_give_the_native_answer_and_interleave_alike_through_moves_and_crashes() {
    let job = launch(&compiled("pool.c"), 1, &["100"]);
    let ours = TestCluster::start(3).repeats_through_moves_and_crashes(&job);

    let sums = |text: &str| Vec::from_iter(text.lines().map(|line| line[..16].to_string()));
    assert_eq!(sums(&ours), sums(&String::from_utf8(native_stdout(&job, 0)).unwrap()));
}
