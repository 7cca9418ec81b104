//! A node that is being emptied does not wait for a receiver that has stalled.

use crate::support::{TestCluster, launch, programs::rust, until};
use std::{fs, time::Duration};

const THREADS: u64 = 200;

#[test]
fn other_receivers_take_the_threads_of_one_that_has_stalled_and_none_is_harmed() {
    let cluster =
        TestCluster::with(4, |layout| layout.nodes.iter_mut().for_each(|node| node.cpus = 0.25));
    let job = cluster.submit(&launch(&rust("scribble"), THREADS, &["1", "1", "1", "random"]));
    let on_source = || {
        let threads = cluster.running(job).into_iter();
        threads.filter(|thread| thread.node.as_deref() == Some("node-0")).count() as u64
    };
    // The planner need not choose the stalled node, and its lease may run out before any is stolen.
    until("threads have been stolen", || {
        until("the source has its part of the job", || on_source() > THREADS / 5);
        cluster.pause("node-1").unwrap();
        cluster.client().drain("node-0", Duration::from_secs(2)).unwrap();
        cluster.resume("node-1").unwrap();
        until("the source is empty", || on_source() == 0);
        cluster.client().undrain("node-0").unwrap();
        fs::read_to_string(cluster.log_of("node-0")).unwrap().contains("its destination is slow")
    });
    let checks = || {
        let mut bytes = vec![0; THREADS as usize];
        let read = cluster.client().read_log(job, false, |record| {
            bytes[record.thread as usize] += record.bytes.len();
            Ok(())
        });
        read.map(|_| bytes).unwrap()
    };
    let before = checks();
    until("each has checked its heap again", || checks().iter().zip(&before).all(|(a, b)| a > b));
    cluster.alive(job);
}
