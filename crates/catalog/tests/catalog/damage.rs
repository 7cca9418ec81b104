//! Bits that flip on a disk are found, and never believed.

use crate::cluster::Cluster;
use crate::{contents, lead, pairs, save, set, soon};
use rustix::process::Signal;
use std::{fs, time::Duration};
use tidewater_catalog::{Catalog, Contents, Error, Term};

#[tokio::test]
async fn rot_in_an_etcd_member_is_found_and_the_others_are_read_instead() {
    let cluster = Cluster::start(3).await;
    save(&cluster.catalog().await, vec![set("key", "precious")]).await;
    for member in 0..2 {
        let alone = cluster.catalog_through(&[member]).await;
        // etcd may be just about to write a sound copy of the page from its memory.
        soon(async {
            loop {
                cluster.rot(member, b"precious").await;
                match lead(&alone, "reader").await.load().await {
                    Err(Error::Damaged(_)) => break,
                    Ok(loaded) => assert_eq!(loaded, pairs(&[("key", "precious")])),
                    Err(_) => {}
                }
            }
        })
        .await;
        assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "precious")]));
    }
}

/// The damaged member misses the takeover, and so goes on accepting what the old leader sends.
#[tokio::test]
async fn rot_in_one_etcd_members_beat_does_not_make_two_leaders() {
    let cluster = Cluster::start(3).await;
    let (paused, successor) = (cluster.catalog().await, cluster.catalog_through(&[1]).await);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let runtime = runtime.unwrap();
    let old = runtime.spawn(async move { lead(&paused, "paused").await }).await.unwrap();
    let (wake, asleep) = std::sync::mpsc::channel::<()>();
    runtime.spawn(async move { asleep.recv() });
    // etcd writes its database a moment after its log.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.signal(0, Signal::STOP);
    cluster.rot_revision(0, "tidewater/beat");
    cluster.signal(0, Signal::CONT);

    let _new = lead(&successor, "successor").await;
    let (late, ()) = tokio::join!(soon(old.commit(vec![set("late", "")])), async { drop(wake) });

    assert!(late.is_err() && !old.is_valid());
    runtime.shutdown_background();
}

/// Only two members resume after a blackout, so no majority can say whose revision is right.
#[tokio::test]
async fn a_revision_that_rots_upwards_is_not_held_against_the_sound_members() {
    let mut cluster = Cluster::start(3).await;
    save(&cluster.catalog().await, vec![set("key", "value")]).await;
    // The logs become equal, and etcd writes its database.
    tokio::time::sleep(Duration::from_secs(5)).await;
    (0..3).for_each(|member| cluster.signal(member, Signal::STOP));
    for member in 0..3 {
        cluster.kill(member).await;
    }
    cluster.rot_last_revision(0);
    (0..3).for_each(|member| cluster.revive(member));

    crate::until(|| (0..3).any(|member| cluster.thinks_itself_damaged(member))).await;
    assert!(!cluster.thinks_itself_damaged(1) && !cluster.thinks_itself_damaged(2));
    assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "value")]));
}

/// The damaged member has the whole log, but has misjudged the end of it, and has had no time to find out.
#[tokio::test]
async fn a_blackout_just_after_rot_loses_no_confirmed_write() {
    let mut cluster = Cluster::start(3).await;
    let term = lead_with_a_long_past(&cluster.catalog_through(&[1, 2]).await).await;
    rot_in_the_first_member(&cluster, "tidewater/leader").await;
    term.commit(vec![set("key", "value")]).await.unwrap();
    drop(term);

    rebuild_after_a_blackout(&mut cluster).await;

    assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "value")]));
}

/// The damaged member misses a takeover, and after that rightly refuses all that the new leader writes.
#[tokio::test]
async fn a_blackout_just_after_a_missed_takeover_loses_no_confirmed_write() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog_through(&[1, 2]).await;
    drop(lead_with_a_long_past(&catalog).await);
    rot_in_the_first_member(&cluster, "tidewater/beat").await;
    save(&catalog, vec![set("key", "value")]).await;

    rebuild_after_a_blackout(&mut cluster).await;

    assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "value")]));
}

/// Every member's record of the leader changes alike, as if somebody had edited it.
#[tokio::test]
async fn a_write_that_every_member_refuses_keeps_none_from_rebuilding() {
    let mut cluster = Cluster::start(3).await;
    save(&cluster.catalog().await, vec![set("key", "value")]).await;
    let paused = cluster.catalog().await;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let runtime = runtime.unwrap();
    let _term = runtime.spawn(async move { lead(&paused, "paused").await }).await.unwrap();
    // No write may be under way, or the members would judge it differently.
    let (wake, asleep) = std::sync::mpsc::channel::<()>();
    runtime.spawn(async move { asleep.recv() });
    tokio::time::sleep(Duration::from_secs(3)).await;
    (0..3).for_each(|member| cluster.signal(member, Signal::STOP));
    (0..3).for_each(|member| cluster.rot_revision(member, "tidewater/leader"));
    (0..3).for_each(|member| cluster.signal(member, Signal::CONT));
    drop(wake);
    crate::until(|| (0..3).any(|member| cluster.has_logged(member, "edited by hand"))).await;
    runtime.shutdown_background();

    rebuild_after_a_blackout(&mut cluster).await;

    assert_eq!(contents(&cluster.catalog().await).await, pairs(&[("key", "value")]));
}

/// Once etcd has dropped the start of its log, it sends new members its database instead.
async fn lead_with_a_long_past(catalog: &Catalog) -> Term {
    let mut term = lead(catalog, "writer").await;
    for _ in 0..2100 {
        if term.commit(vec![set("key", "old")]).await.is_err() {
            drop(term);
            term = lead(catalog, "writer").await;
        }
    }
    term
}

async fn rot_in_the_first_member(cluster: &Cluster, key: &str) {
    // etcd writes its database a moment after its log.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.signal(0, Signal::STOP);
    cluster.rot_revision(0, key);
    cluster.signal(0, Signal::CONT);
}

async fn rebuild_after_a_blackout(cluster: &mut Cluster) {
    tokio::time::sleep(Duration::from_millis(700)).await;
    (0..3).for_each(|member| cluster.signal(member, Signal::STOP));
    for member in 0..3 {
        cluster.kill(member).await;
        // As when the logs differ, one member must rebuild the cluster. Of equal logs, the first is chosen.
        cluster.forbid_resuming(member);
    }
    (0..3).for_each(|member| cluster.revive(member));
}

#[tokio::test]
async fn no_flipped_bit_changes_what_the_embedded_catalog_loads() {
    let dir = tempfile::tempdir().unwrap();
    let catalog = Catalog::embedded(dir.path().join("sound")).unwrap();
    let term = lead(&catalog, "writer").await;
    for round in 0..3 {
        let change = |at| set(&format!("key {at}"), &format!("value {at} of round {round}"));
        term.commit((0..300).step_by(round + 1).map(change).collect()).await.unwrap();
    }
    let right = term.load().await.unwrap();
    // As a crash would leave it.
    let image = fs::read(dir.path().join("sound")).unwrap();

    // All of the header, and a sample of the rest.
    let used = (0..image.len()).filter(|&at| image[at] != 0).step_by(101);
    let flips = (0..8).map(|bit| (9, bit)).chain((0..320).chain(used).map(|at| (at, at % 8)));
    let (mut found, mut believed) = (0, Vec::new());
    for (at, bit) in flips {
        let (path, mut image) = (dir.path().join(format!("{at}.{bit}")), image.clone());
        image[at] ^= 1 << bit;
        fs::write(&path, image).unwrap();
        // Some damage makes redb panic, which is loud enough.
        match tokio::spawn(load(path.clone())).await {
            Ok(Ok(loaded)) => believed.extend((loaded != right).then_some((at, bit))),
            _ => found += 1,
        }
        fs::remove_file(path).unwrap();
    }
    assert!(believed.is_empty() && found > 0, "believed {believed:?}, found {found}");
}

async fn load(path: std::path::PathBuf) -> Result<Contents, Error> {
    Catalog::embedded(path)?.campaign("reader").await?.load().await
}
