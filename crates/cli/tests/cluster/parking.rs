//! A thread whose memory another waits for leaves by way of the disk, and comes to no harm.

use crate::support::{
    TestCluster, launch,
    programs::{compiled, rust},
    until,
};
use std::fs;
use tidewater_client::Launch;
use tidewater_model::JobId;

const MIB: u64 = 1 << 20;

/// Returns a hot thread that has just been parked on `node-0`, where another had no room beside it.
fn parked_thread() -> (TestCluster, JobId) {
    let cluster = TestCluster::with(2, |layout| {
        for (node, (mib, cpus)) in layout.nodes.iter_mut().zip([(400, 2.0), (200, 0.25)]) {
            (node.memory_bytes, node.cpus) = (mib * MIB, cpus);
            node.args.push("--link=200Mbit".into());
        }
    });
    let unsaved = |launch| Launch { checkpoint_every: None, ..launch };
    let hot = cluster.submit(&unsaved(launch(&rust("scribble"), 1, &["64", "64", "0", "random"])));
    cluster.lines(hot, 1);
    // The planner may make the room before the large thread is there to wait for it.
    until("the hot thread has been parked", || {
        until("it is on the large node", || {
            cluster.client().move_threads(hot, "node-0", None).is_ok()
        });
        let large = cluster.submit(&unsaved(launch(&compiled("hold.c"), 1, &["300"])));
        until("the large one has its memory", || {
            cluster.running(large)[0].memory_bytes > 300 * MIB
        });
        let is_parked = fs::read_to_string(cluster.log_of("node-0")).unwrap().contains("parked");
        cluster.client().cancel(large).unwrap();
        cluster.ended(large);
        is_parked
    });
    (cluster, hot)
}

#[test]
fn a_parked_thread_gets_every_page_from_its_sources_disk() {
    let (cluster, job) = parked_thread();
    cluster.next_lines(job, 2);
    assert_eq!(cluster.threads_restored(), 0);
}

#[test]
fn a_parked_thread_is_restored_if_either_end_dies() {
    for victim in ["node-0", "node-1"] {
        let (cluster, job) = parked_thread();
        cluster.kill(victim).unwrap();
        cluster.restart(victim).unwrap();
        cluster.wait_until_up().unwrap();
        cluster.next_lines(job, 2);
    }
}
