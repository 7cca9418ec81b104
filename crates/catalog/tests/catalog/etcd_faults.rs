//! Three etcd members, and controllers, that crash, pause and lose their disks.

use crate::cluster::Cluster;
use crate::writer::{Writer, assert_all_there};
use crate::{contents, lead, pairs, save, set, soon, until};
use rustix::process::Signal;
use std::time::Duration;
use tidewater_transport::Role;
use tokio::time::sleep;

/// Long enough for a member that was going to start, or an election, to have done so.
const A_WHILE: Duration = Duration::from_secs(3);

/// Leaves "new" confirmed by members 0 and 1 alone, everyone dead, and member 0's disk from before.
async fn lose_one_of_the_two_copies(wipe: bool) -> Cluster {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog().await;
    save(&catalog, vec![set("key", "old")]).await;
    cluster.signal(0, Signal::STOP);
    let image = cluster.take_image(0);
    cluster.signal(0, Signal::CONT);
    cluster.kill(2).await;
    save(&catalog, vec![set("key", "new")]).await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    cluster.swap_disk(0, (!wipe).then_some(image));
    cluster
}

async fn waits_for_the_other_copy(wipe: bool) {
    let mut cluster = lose_one_of_the_two_copies(wipe).await;

    cluster.revive(0);
    cluster.revive(2);
    sleep(A_WHILE).await;
    assert!(!cluster.has_started_etcd(0) && !cluster.has_started_etcd(2));
    cluster.revive(1);

    for member in 0..3 {
        cluster.await_vote(member).await;
        let found = contents(&cluster.catalog_through(&[member]).await).await;
        assert_eq!(found, pairs(&[("key", "new")]));
    }
}

#[tokio::test]
async fn an_old_disk_waits_for_the_holder_of_the_other_copy() {
    waits_for_the_other_copy(false).await;
}

#[tokio::test]
async fn an_empty_disk_waits_for_the_holder_of_the_other_copy() {
    waits_for_the_other_copy(true).await;
}

/// Shows that the two tests above are about a real danger, and what `--trust-disk` risks.
#[tokio::test]
async fn trusting_an_old_disk_loses_a_confirmed_write() {
    let mut cluster = lose_one_of_the_two_copies(false).await;

    cluster.revive_with(0, true);
    cluster.revive_with(2, true);

    assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "old")]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_confirmed_commit_is_lost_while_members_fail_in_turn_and_together() {
    let mut cluster = Cluster::start(3).await;
    let mut writer = Writer::start(cluster.catalog().await);

    for member in 0..3 {
        cluster.signal(member, Signal::STOP);
        let image = cluster.take_image(member);
        writer.progress().await;
        cluster.signal(member, Signal::CONT);
        writer.progress().await;
        cluster.kill(member).await;
        writer.progress().await;
        match member {
            0 => cluster.swap_disk(member, Some(image)),
            1 => cluster.swap_disk(member, None),
            _ => {}
        }
        cluster.revive(member);
        cluster.await_vote(member).await;
    }
    for member in 0..3 {
        cluster.kill(member).await;
    }
    (0..3).for_each(|member| cluster.revive(member));
    writer.progress().await;
    let count = writer.stop().await;

    assert_all_there(contents(&cluster.catalog().await).await, count);
}

#[tokio::test]
async fn a_crash_at_any_step_of_another_members_replacement_loses_nothing_and_heals() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog().await;
    for (round, delay_ms) in [0, 2, 5, 10, 30, 150].into_iter().enumerate() {
        let (returning, crashing, value) = (round % 3, (round + 1) % 3, round.to_string());
        cluster.kill(returning).await;
        save(&catalog, vec![set("key", &value)]).await;

        cluster.revive(returning);
        while !cluster.is_joining(returning) && !cluster.has_started_etcd(returning) {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.kill(crashing).await;
        cluster.revive(crashing);

        for member in 0..3 {
            cluster.await_vote(member).await;
        }
        assert_eq!(contents(&catalog).await, pairs(&[("key", &value)]));
    }
}

#[tokio::test]
async fn a_supervisor_waits_for_the_last_one_to_let_go_of_its_folder_and_its_port() {
    let mut cluster = Cluster::start(1).await;
    cluster.kill(0).await;
    let (folder, port) = cluster.linger(0).await;

    cluster.revive(0);
    sleep(Duration::from_millis(500)).await;
    drop(folder);
    sleep(Duration::from_millis(500)).await;
    assert!(!cluster.has_started_etcd(0));
    drop(port);

    cluster.await_vote(0).await;
}

#[tokio::test]
async fn a_paused_leader_is_invalid_before_its_successor_leads_and_can_write_nothing() {
    let cluster = Cluster::start(1).await;
    let (paused, successor) = (cluster.catalog().await, cluster.catalog().await);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let runtime = runtime.unwrap();
    let old = runtime.spawn(async move { lead(&paused, "paused").await }).await.unwrap();
    let (wake, asleep) = std::sync::mpsc::channel::<()>();
    runtime.spawn(async move { asleep.recv() });

    let new = lead(&successor, "successor").await;
    assert!(!old.is_valid());
    let (late, ()) = tokio::join!(soon(old.commit(vec![set("late", "")])), async { drop(wake) });

    assert!(late.is_err());
    soon(old.lost()).await;
    drop(new);
    assert_eq!(contents(&successor).await, []);
    runtime.shutdown_background();
}

#[tokio::test]
async fn a_term_ends_when_etcd_stays_silent() {
    let cluster = Cluster::start(1).await;
    let term = lead(&cluster.catalog().await, "leader").await;

    cluster.signal(0, Signal::STOP);

    until(|| !term.is_valid()).await;
    assert!(soon(term.commit(vec![set("key", "")])).await.is_err());
}

#[tokio::test]
async fn a_node_cannot_read_the_catalog() {
    let cluster = Cluster::start(1).await;
    let node = cluster.authority.issue(Role::Node, "node").unwrap();

    assert_eq!(cluster.catalog_as(&node, &[0]).await.leader().await, None);
}

/// On a slow machine, questions whose askers have given up pile up just like this. If each is answered
/// in turn, no supervisor is ever heard again, and a cluster that has no quorum never gets one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backlog_of_questions_does_not_silence_a_supervisor() {
    let cluster = Cluster::start(1).await;
    let catalog = cluster.catalog().await;
    for _ in 0..20 {
        save(&catalog, vec![set("key", &"x".repeat(1 << 20))]).await;
    }
    let ask = cluster.asker(0).await;
    assert!(ask(crate::DEADLINE).await);
    for _ in 0..100 {
        futures::future::join_all((0..200).map(|_| ask(Duration::from_millis(10)))).await;
    }
    assert!(ask(crate::DEADLINE).await);
}
