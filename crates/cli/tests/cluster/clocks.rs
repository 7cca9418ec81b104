//! One machine's wall clock jumps, and no sleep grows longer or shorter for it.

use crate::support::{TestCluster, eventually, launch, programs, scratch, until};
use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    process::Command,
    time::{Duration, Instant},
};
use tempfile::TempDir;

const HOUR_S: i64 = 3600;

/// A cluster in which the wall clock of `node-0` can be set.
struct Skewed {
    cluster: TestCluster,
    dir: TempDir,
}

impl Skewed {
    fn start(nodes: usize, ahead_s: i64) -> Self {
        let dir = scratch();
        let (library, file) = (dir.path().join("clock_jump.so"), dir.path().join("seconds"));
        let source = programs::repository().join("tests/programs/native/clock_jump.c");
        let mut gcc = Command::new("gcc");
        assert!(
            gcc.args(["-shared", "-fPIC", "-o"])
                .arg(&library)
                .arg(source)
                .status()
                .unwrap()
                .success()
        );
        fs::write(&file, ahead_s.to_ne_bytes()).unwrap();
        let cluster = TestCluster::with(nodes, |layout| {
            layout.nodes[0].prefix = vec![
                "env".into(),
                format!("LD_PRELOAD={}", library.display()),
                format!("CLOCK_JUMP_FILE={}", file.display()),
            ];
        });
        Self { cluster, dir }
    }

    fn set_ahead(&self, seconds: i64) {
        let file = File::options().write(true).open(self.dir.path().join("seconds")).unwrap();
        file.write_all_at(&seconds.to_ne_bytes(), 0).unwrap();
    }
}

#[test]
fn a_sleeper_goes_on_waking_whichever_way_its_machines_clock_jumps() {
    let skewed = Skewed::start(2, 0);
    let cluster = &skewed.cluster;
    let job = cluster.submit(&launch(&programs::behave(), 1, &["nap", "50"]));
    cluster.running(job);
    cluster.client().move_threads(job, "node-0", None).unwrap();
    for seconds in [HOUR_S, 0, -HOUR_S, 0] {
        skewed.set_ahead(seconds);
        cluster.next_lines(job, 10);
    }
    cluster.move_on(job);
    cluster.next_lines(job, 10);
}

#[test]
fn a_jump_ahead_cuts_no_sleep_short() {
    let skewed = Skewed::start(2, 0);
    let cluster = &skewed.cluster;
    let began = Instant::now();
    let job = cluster.submit(&launch(&programs::behave(), 1, &["nap", "4000"]));
    cluster.running(job);
    cluster.client().move_threads(job, "node-1", None).unwrap();
    skewed.set_ahead(HOUR_S);
    cluster.move_on(job);
    cluster.lines(job, 1);
    assert!(began.elapsed() >= Duration::from_secs(4));
}

#[test]
fn a_sleeper_that_leaves_a_machine_whose_clock_was_always_ahead_goes_on_waking() {
    // Of two machines, neither can be told that it is the one that is wrong.
    let skewed = Skewed::start(2, HOUR_S);
    let cluster = &skewed.cluster;
    let job = cluster.submit(&launch(&programs::behave(), 1, &["nap", "50"]));
    for _ in 0..3 {
        cluster.move_on(job);
        cluster.next_lines(job, 10);
    }
}

#[test]
fn a_machine_whose_clock_was_always_ahead_takes_the_time_of_the_majority() {
    let skewed = Skewed::start(3, HOUR_S);
    let cluster = &skewed.cluster;
    until("the node has been corrected", || {
        fs::read_to_string(cluster.log_of("node-0")).unwrap().contains("most machines' clocks")
    });
    let job = cluster.submit(&launch(&programs::behave(), 1, &["nap", "50"]));
    cluster.running(job);
    for node in ["node-1", "node-0"] {
        cluster.client().move_threads(job, node, None).unwrap();
    }
    let arrival =
        eventually("it arrives", || cluster.client().arrivals("node-0", 0).unwrap().pop());
    assert!((arrival.landed_at - cluster.client().cluster().unwrap().now_at).abs() < 600.0);
}
