//! One member loses its disk while another, which merely restarted, is a learner. That leaves two
//! voters, of which one is gone.

use crate::cluster::Cluster;
use crate::writer::{Writer, assert_all_there};
use crate::{contents, lead, pairs, save, set};
use rustix::process::Signal;
use std::time::Duration;
use tokio::time::sleep;

const LEARNER: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Empty,
    Old,
    /// So old that it belongs to a member that has since been removed.
    Former,
    Corrupt,
}

/// The faults strike amid a stream of commits, so that the last that were confirmed lie beyond what
/// the survivor's disk knows to be committed. The learner is dead by then, and has none of them.
async fn overlap(disk: Disk, survivor_crashes: bool) {
    let (victim, survivor) = (0, 1);
    let mut cluster = Cluster::start(3).await;
    let mut writer = Writer::start(cluster.catalog().await);
    cluster.signal(victim, Signal::STOP);
    let image = cluster.take_image(victim);
    cluster.signal(victim, Signal::CONT);
    if disk == Disk::Former {
        cluster.kill(victim).await;
        cluster.revive(victim);
        cluster.await_vote(victim).await;
    }
    cluster.kill(LEARNER).await;
    cluster.revive_as_learner(LEARNER).await;
    writer.progress().await;
    cluster.kill(LEARNER).await;
    writer.progress().await;

    if survivor_crashes {
        cluster.signal(survivor, Signal::STOP);
    }
    cluster.kill(victim).await;
    if survivor_crashes {
        cluster.kill(survivor).await;
    }
    // It must not repair a loss by trying again.
    let count = writer.stop().await;
    match disk {
        Disk::Empty => cluster.swap_disk(victim, None),
        Disk::Old | Disk::Former => cluster.swap_disk(victim, Some(image)),
        Disk::Corrupt => cluster.corrupt(victim),
    }
    cluster.revive(victim);
    cluster.revive(LEARNER);
    if survivor_crashes {
        // The only good log is away, so the two must wait.
        sleep(Duration::from_secs(3)).await;
        assert!(!cluster.has_started_etcd(victim) && !cluster.has_started_etcd(LEARNER));
        cluster.revive(survivor);
    }

    for member in 0..3 {
        cluster.await_vote(member).await;
        assert_all_there(contents(&cluster.catalog_through(&[member]).await).await, count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_disk_loses_no_commit() {
    overlap(Disk::Empty, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_disk_loses_no_commit_though_the_survivor_crashes_too() {
    overlap(Disk::Empty, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_loses_no_commit() {
    overlap(Disk::Old, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_former_members_disk_loses_no_commit() {
    overlap(Disk::Former, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_corrupt_disk_loses_no_commit() {
    overlap(Disk::Corrupt, true).await;
}

/// Nothing is being written, so all three logs end alike, and member 0's is chosen.
async fn all_dead_with_equal_logs(learner: usize) -> Cluster {
    kill_all_with_equal_logs(Cluster::start(3).await, learner).await
}

async fn kill_all_with_equal_logs(mut cluster: Cluster, learner: usize) -> Cluster {
    cluster.kill(learner).await;
    cluster.revive_as_learner(learner).await;
    save(&cluster.catalog().await, vec![set("key", "value")]).await;
    sleep(Duration::from_secs(5)).await;
    (0..3).for_each(|member| cluster.signal(member, Signal::STOP));
    for member in 0..3 {
        cluster.kill(member).await;
    }
    cluster
}

async fn heals(cluster: &mut Cluster) {
    (0..3).for_each(|member| cluster.revive(member));
    for member in 0..3 {
        cluster.await_vote(member).await;
    }
    assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "value")]));
}

#[tokio::test]
async fn the_best_log_is_passed_over_if_its_database_is_corrupt() {
    let mut cluster = all_dead_with_equal_logs(2).await;
    cluster.corrupt(0);
    heals(&mut cluster).await;
    assert!(!cluster.was_found_damaged(1) && !cluster.was_found_damaged(2));
}

/// etcd starts from such a database, and would hand it to both of the others.
#[tokio::test]
async fn the_best_log_is_passed_over_if_one_bit_of_its_database_has_flipped() {
    let cluster = Cluster::start(3).await;
    // With a log that is too short to have been cut, a new member replays it and needs no database.
    let (catalog, mut commits) = (cluster.catalog().await, 0);
    while commits < 2100 {
        let term = lead(&catalog, "writer").await;
        while commits < 2100 && term.commit(vec![set("key", "value")]).await.is_ok() {
            commits += 1;
        }
    }
    let mut cluster = kill_all_with_equal_logs(cluster, 2).await;
    assert!(cluster.rot_while_dead(0, b"value") > 0);
    cluster.forbid_resuming(0);
    heals(&mut cluster).await;
    assert!(!cluster.was_found_damaged(1) && !cluster.was_found_damaged(2));
}

#[tokio::test]
async fn the_best_log_may_be_the_learners() {
    let mut cluster = all_dead_with_equal_logs(0).await;
    cluster.swap_disk(1, None);
    heals(&mut cluster).await;
    assert!((0..3).all(|member| !cluster.was_found_damaged(member)));
}

/// A leader needs the word of two members, so the one that rebuilt the cluster must be heard.
#[tokio::test]
async fn a_member_that_dies_during_the_rebuild_does_not_keep_the_others_from_serving() {
    let mut cluster = all_dead_with_equal_logs(2).await;
    cluster.swap_disk(1, None);
    cluster.revive(0);
    cluster.revive(1);
    cluster.revive_as_onlooker(2);
    crate::until(|| !cluster.admissions(2).is_empty()).await;
    cluster.kill(2).await;
    assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "value")]));

    cluster.revive(2);
    crate::until(|| cluster.admissions(0).contains(&"Replace".into())).await;
    cluster.await_vote(0).await;
    assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "value")]));
}

/// Each round strikes the rebuilding member at a later step.
#[tokio::test]
async fn a_crash_during_the_rebuild_loses_nothing() {
    let mut cluster = all_dead_with_equal_logs(2).await;
    cluster.swap_disk(1, None);
    cluster.revive(1);
    cluster.revive(2);
    for delay_ms in [0, 50, 400, 900, 1500] {
        cluster.revive(0);
        crate::until(|| cluster.has_started_etcd(0)).await;
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.kill(0).await;
    }
    cluster.kill(1).await;
    cluster.kill(2).await;
    heals(&mut cluster).await;
}

/// A member sets out to join one rebuilder, and is enrolled by the next, which serves on the same port.
/// If it then waited for word from the first, it would keep that one out too: etcd admits one learner.
#[tokio::test]
async fn a_member_that_enrols_with_another_rebuilder_than_it_chose_does_not_hang() {
    for _ in 0..10 {
        let mut cluster = all_dead_with_equal_logs(2).await;
        let came_about = change_rebuilders_under_a_joiner(&mut cluster).await;
        for member in 0..3 {
            cluster.await_vote(member).await;
        }
        assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "value")]));
        if came_about {
            return;
        }
    }
    panic!("the joiner never reached the second rebuilder in time");
}

/// Leaves all three supervisors running. Returns false if the machine was too slow for the order: a
/// joiner that is not enrolled within a few seconds chooses again.
async fn change_rebuilders_under_a_joiner(cluster: &mut Cluster) -> bool {
    let (first, second, joiner) = (0, 1, 2);
    cluster.forbid_resuming(second);
    cluster.revive(first);
    for onlooker in [second, joiner] {
        cluster.revive_as_onlooker(onlooker);
    }
    crate::until(|| (0..3).all(|member| !cluster.admissions(member).is_empty())).await;
    cluster.kill(second).await;
    cluster.kill(joiner).await;
    if cluster.admissions(first) != ["Rebuild"] {
        // An election as they died left the logs unequal.
        cluster.revive(second);
        cluster.revive(joiner);
        return false;
    }

    cluster.signal(first, Signal::STOP);
    cluster.revive(joiner);
    crate::until(|| !cluster.admissions(joiner).is_empty()).await;
    cluster.kill(first).await;
    cluster.swap_disk(first, None);
    cluster.revive_as_onlooker(first);
    cluster.revive(second);
    crate::until(|| cluster.has_started_etcd(joiner)).await;
    let chosen = cluster.admissions(joiner);
    cluster.kill(first).await;
    cluster.revive(first);
    matches!(&chosen[..], [only] if only.starts_with("Join { member: 0,"))
}

/// A member that rebuilds elects itself, so its terms can run ahead of those that the others go on in.
#[tokio::test]
async fn an_old_disk_from_an_abandoned_rebuild_is_not_taken_for_the_best() {
    let mut cluster = all_dead_with_equal_logs(2).await;
    cluster.forbid_resuming(1);
    for _ in 0..8 {
        (0..3).for_each(|member| cluster.revive(member));
        crate::until(|| cluster.has_started_etcd(0)).await;
        cluster.kill(1).await;
        cluster.kill(2).await;
        sleep(Duration::from_secs(2)).await;
        cluster.kill(0).await;
    }
    let image = cluster.take_image(0);
    cluster.swap_disk(0, None);
    heals(&mut cluster).await;
    save(&cluster.catalog().await, vec![set("key", "newer")]).await;
    for member in 0..3 {
        cluster.kill(member).await;
    }

    cluster.swap_disk(0, Some(image));
    (0..3).for_each(|member| cluster.revive(member));

    assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "newer")]));
}

/// Past 2,000 entries the others are sent a snapshot, after which etcd is slow to serve clients.
#[tokio::test]
async fn a_long_history_is_rebuilt_from_a_snapshot() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog().await;
    let mut commits = 0;
    while commits < 2_100 {
        let term = lead(&catalog, "writer").await;
        while commits < 2_100 && term.commit(vec![set("key", "value")]).await.is_ok() {
            commits += 1;
        }
    }
    cluster.kill(2).await;
    cluster.revive_as_learner(2).await;
    for member in 0..3 {
        cluster.kill(member).await;
    }
    cluster.swap_disk(1, None);
    heals(&mut cluster).await;
}
