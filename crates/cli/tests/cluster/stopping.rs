//! A job that is cancelled or fails still delivers its files, or says that it could not.

use crate::support::{TestCluster, launch, programs::compiled, until};
use std::{fs, thread, time::Duration};
use tidewater_client::Launch;
use tidewater_model::{JobId, Recovery, api::JobState};

/// Enough that a file leaves in many batches.
const ROWS: u64 = 1_000_000;
const RANKS: u64 = 3;

fn saved_job(cluster: &TestCluster, recovery: Recovery) -> JobId {
    let rows = launch(&compiled("rows.c"), RANKS, &[&ROWS.to_string(), "spin"]);
    let job = cluster.submit(&Launch { recovery: Some(recovery), ..rows });
    cluster.lines(job, RANKS as usize);
    job
}

#[track_caller]
fn assert_whole(cluster: &TestCluster, folder: &str) {
    for rank in 0..RANKS {
        let text = fs::read_to_string(cluster.path(&format!("{folder}/rows-{rank}.csv"))).unwrap();
        assert!(text == String::from_iter((0..ROWS).map(|row| format!("{rank},{row}\n"))));
    }
}

#[test]
fn a_cancelled_job_delivers_its_files() {
    let cluster = TestCluster::start(2);
    let job = saved_job(&cluster, Recovery::Thread);
    cluster.tidewater(&format!("cancel {job}")).ok();

    assert_eq!(cluster.client().job(job).unwrap().state, JobState::Cancelled);
    cluster.tidewater(&format!("fetch {job}")).ok();
    assert_whole(&cluster, ".");
}

#[test]
fn when_one_rank_fails_the_others_deliver_their_files() {
    let cluster = TestCluster::start(2);
    for (recovery, program) in ["thread", "job"].map(|it| (it, compiled("rows.c"))) {
        let options = format!("-n {RANKS} --recovery {recovery} --output-dir {recovery}");
        let words = format!("run {options} '{}' {ROWS} fail", program.display());
        cluster.tidewater(&words).failed(3, &["rank 0"]);
        assert_whole(&cluster, recovery);
    }
}

#[test]
fn files_come_from_the_checkpoint_when_a_process_dies_before_or_while_they_leave() {
    files_come_from_the_checkpoint(Recovery::Thread);
}

#[test]
fn files_come_from_the_committed_cut_of_a_job_that_recovers_as_a_whole() {
    files_come_from_the_checkpoint(Recovery::Job);
}

fn files_come_from_the_checkpoint(recovery: Recovery) {
    let cluster = TestCluster::start(3);
    for (round, (victim, has_begun)) in
        [("node-0", false), ("node-1", true), ("controller-0", true)].into_iter().enumerate()
    {
        until("every node is up", || {
            cluster.tidewater("nodes --json").json().iter().all(|node| node["state"] == "up")
        });
        let job = saved_job(&cluster, recovery);
        if !has_begun {
            cluster.kill(victim).unwrap();
        }
        let _cancelling = cluster.spawn(&format!("cancel {job}"));
        if has_begun {
            until("files begin to come", || !cluster.client().files(job).unwrap().is_empty());
            cluster.kill(victim).unwrap();
        }
        thread::sleep(Duration::from_millis(200));
        cluster.restart(victim).unwrap();

        assert_eq!(cluster.ended(job).state, JobState::Cancelled);
        cluster.tidewater(&format!("fetch {job} --output-dir {round}")).ok();
        assert_whole(&cluster, &round.to_string());
    }
}

#[test]
fn fetch_fails_and_says_so_when_files_were_given_up() {
    let cluster = TestCluster::start(1);
    let job = saved_job(&cluster, Recovery::Thread);
    cluster.kill("node-0").unwrap();
    cluster.tidewater(&format!("cancel --force {job}")).ok();

    cluster.tidewater(&format!("fetch {job}")).failed(125, &["3 threads", "files"]);
}
