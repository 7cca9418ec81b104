//! `tidewater health` says truly whether a machine may be lost, and what is lost says so.

use crate::support::{DEADLINE, TestCluster, launch, programs::behave, until};
use rand::RngCore;
use std::fs;
use tidewater_client::Launch;
use tidewater_model::{JobId, api::JobState};

fn with_three_heads() -> TestCluster {
    let cluster = TestCluster::with(3, |layout| layout.controllers = 3);
    cluster.tidewater("health --wait").ok();
    cluster
}

/// Kills a head's controller and its etcd member, and empties their disk.
fn lose_head(cluster: &TestCluster, head: usize) {
    for name in [format!("controller-{head}"), format!("etcd-{head}")] {
        cluster.kill(&name).unwrap();
        // etcd may outlive its supervisor by a moment.
        until("the disk is empty", || fs::remove_dir_all(cluster.dir_of(&name)).is_ok());
    }
}

fn start_head(cluster: &TestCluster, head: usize) {
    cluster.restart(&format!("etcd-{head}")).unwrap();
    cluster.restart(&format!("controller-{head}")).unwrap();
}

fn finished_job(cluster: &TestCluster, lines: u64) -> JobId {
    let job = cluster.submit(&launch(&behave(), 1, &["leave", "result", &lines.to_string()]));
    cluster.succeeded(job);
    job
}

fn result_of(cluster: &TestCluster, job: JobId) -> Vec<u8> {
    let (client, copy) = (cluster.client().with_patience(DEADLINE), cluster.path("copy"));
    client.download(job, &client.files(job).unwrap()[0], &copy).unwrap();
    fs::read(copy).unwrap()
}

#[test]
fn results_and_unused_uploads_outlive_every_head_and_etcd_member_replaced_as_health_allows() {
    let cluster = with_three_heads();
    let jobs = [(); 4].map(|()| finished_job(&cluster, 2_000_000));
    let expected = result_of(&cluster, jobs[0]);
    let mut input = vec![0; 4 << 20];
    tidewater_seed::rng().fill_bytes(&mut input);
    fs::write(cluster.path("input"), &input).unwrap();
    let copy =
        Launch { inputs: vec![cluster.path("input")], ..launch(&behave(), 1, &["copy", "input"]) };
    let prepared = cluster.client().prepare(&copy, &mut |_| ()).unwrap();

    for head in 0..3 {
        lose_head(&cluster, head);
        let health = cluster.client().with_patience(DEADLINE).health().unwrap();
        assert!(!health.safe && health.catalog.at_risk > 0, "{health:?}");
        start_head(&cluster, head);
        cluster.tidewater("health --wait").ok();
    }

    assert!(jobs.into_iter().all(|job| result_of(&cluster, job) == expected));
    let job = cluster.client().submit(&prepared).unwrap().id;
    cluster.succeeded(job);
    assert!(cluster.stdout_of(job, 0) == input);
}

#[test]
fn health_says_no_while_a_head_lacks_a_result_although_its_etcd_member_votes() {
    let cluster = with_three_heads();
    finished_job(&cluster, 1000);
    let output = cluster.dir_of("controller-0").join("output");
    until("it has a copy", || fs::read_dir(&output).unwrap().next().is_some());
    let segment = fs::read_dir(&output).unwrap().next().unwrap().unwrap().path();
    lose_head(&cluster, 0);
    // With a folder in its place the copy can never end, as if the link were very slow.
    fs::create_dir_all(&segment).unwrap();
    start_head(&cluster, 0);
    let client = cluster.client().with_patience(DEADLINE);
    until("etcd is whole", || client.health().unwrap().catalog.at_risk == 0);
    until("the copy has been tried", || {
        fs::read_to_string(cluster.log_of("controller-0")).unwrap().contains("could not be seen to")
    });
    assert_eq!(cluster.tidewater("health").status, Some(1));

    fs::remove_dir(&segment).unwrap();
    cluster.tidewater("health --wait").ok();
    assert!(segment.is_file());
}

#[test]
fn output_that_all_of_etcds_controllers_have_lost_says_so_at_once() {
    let cluster = with_three_heads();
    let ended = finished_job(&cluster, 1000);
    let running = cluster.submit(&launch(&behave(), 1, &["count", "1000000000", "5"]));
    cluster.lines(running, 10);
    let names = [0, 1, 2].map(|head| format!("controller-{head}"));
    names.iter().for_each(|name| cluster.kill(name).unwrap());
    for name in &names {
        fs::remove_dir_all(cluster.dir_of(name)).unwrap();
        cluster.restart(name).unwrap();
    }

    cluster.tidewater(&format!("fetch {ended}")).refused(&["is lost"]);
    let health = cluster.tidewater("health --wait").failed(2, &[]);
    assert!(String::from_utf8(health.stdout).unwrap().contains(&ended.to_string()));
    cluster.tidewater(&format!("wait {ended}")).refused(&["is lost"]);
    assert_eq!(cluster.ended(running).state, JobState::Failed);
    cluster.tidewater("health --wait --accept-losses").ok();
    finished_job(&cluster, 1000);
}

#[test]
fn health_says_no_from_the_moment_that_a_node_dies_until_its_copies_are_rebuilt() {
    let cluster = TestCluster::start(3);
    let every = Some(std::time::Duration::from_millis(200));
    let job =
        cluster.submit(&Launch { checkpoint_every: every, ..launch(&behave(), 6, &["idle"]) });
    until("all have checkpoints", || cluster.running(job).iter().all(|it| it.holders.len() == 2));
    let victim = cluster.running(job).remove(0).holders.remove(0);
    assert!(cluster.tidewater("health --wait").ok().contains("except the controller's"));

    cluster.kill(&victim).unwrap();
    let health = cluster.client().health().unwrap();
    assert!(!health.safe && health.threads.at_risk > 0, "{health:?}");
    cluster.tidewater("health --wait").ok();
    for thread in cluster.client().threads(job).unwrap() {
        assert!(thread.holders.len() == 2 && !thread.holders.contains(&victim), "{thread:?}");
    }
}
