//! The committed checkpoint of a coupled job is kept beside newer ones.

use crate::kit::{EPOCH, KEY, Memory, append, key, log, stamp};
use tidewater_model::Epoch;
use tidewater_protocol::chain::{Append, Save, Stamp};
use tidewater_storage::Chains;

fn save(chains: &Chains, memory: &Memory, base: u64, keep: u64) {
    let written = memory.write_keeping(chains, KEY, base, Some(stamp(keep))).unwrap();
    chains.commit(vec![written]).remove(0).unwrap();
}

#[test]
fn a_kept_checkpoint_and_its_log_outlast_newer_saves_merges_and_restarts() {
    let dir = tempfile::tempdir().unwrap();
    let mut chains = Chains::open(dir.path()).unwrap();
    let committed = Memory::of(400);
    save(&chains, &committed, 0, 0);
    append(&chains, KEY, log(0, b"before")).unwrap();
    let mut newer = committed.rewritten(0..10);
    save(&chains, &newer, 1, 1);
    append(&chains, KEY, log(6, b" and after")).unwrap();
    // Enough log renews the journal, whose table then lists the pieces that the two share twice.
    for nth in 0..8 {
        append(&chains, key(1), log(nth << 19, &vec![0; 1 << 19])).unwrap();
    }
    drop(chains);
    chains = Chains::open(dir.path()).unwrap();
    for base in 2..20 {
        newer = newer.rewritten(0..400);
        save(&chains, &newer, base, 1);
    }
    newer.check(&chains, KEY).unwrap();
    assert_eq!(chains.keys(), [KEY, key(1)]);

    let chain = chains.revert(vec![(KEY, Epoch(EPOCH.0 + 2), Some(stamp(1)))]).remove(0).unwrap();
    assert_eq!(chains.read_log(KEY, &chain).unwrap(), b"before and after");
    committed.check(&chains, KEY).unwrap();
}

#[test]
fn a_log_from_birth_is_kept_though_a_save_came_before_it() {
    let dir = tempfile::tempdir().unwrap();
    let chains = Chains::open(dir.path()).unwrap();
    save(&chains, &Memory::of(4), 0, 0);
    append(&chains, KEY, Append { since_birth: true, ..log(0, b"first") }).unwrap();

    let birth = Stamp { lineage: EPOCH, number: 0 };
    let chain = chains.revert(vec![(KEY, Epoch(EPOCH.0 + 2), Some(birth))]).remove(0).unwrap();
    assert_eq!((chain.stamp, chains.read_log(KEY, &chain)), (birth, Some(b"first".into())));
}

#[test]
fn a_kept_checkpoint_is_dropped_early_only_for_a_save_that_keeps_the_newest() {
    let dir = tempfile::tempdir().unwrap();
    let chains = Chains::open(dir.path()).unwrap();
    let newer = Memory::of(4).rewritten(0..2);
    save(&chains, &Memory::of(4), 0, 0);
    save(&chains, &newer, 1, 1);
    let next = Save { epoch: EPOCH, stamp: stamp(3), base: None, log_from: 0, keep: None };
    let next = Save { base: Some(stamp(2)), ..next };
    let is_dropped = |keep| chains.drop_outdated(KEY, Save { keep: Some(stamp(keep)), ..next });
    assert_eq!([1, 0, 2, 2].map(is_dropped), [false, false, true, false]);

    drop(chains);
    let chains = Chains::open(dir.path()).unwrap();
    chains.revert(vec![(KEY, EPOCH, Some(stamp(2)))]).remove(0).unwrap();
    newer.check(&chains, KEY).unwrap();
}

#[test]
fn the_newest_checkpoint_is_dropped_early_only_for_a_later_save_that_needs_just_the_kept_one() {
    let dir = tempfile::tempdir().unwrap();
    let chains = Chains::open(dir.path()).unwrap();
    let committed = Memory::of(4);
    save(&chains, &committed, 0, 0);
    save(&chains, &committed.rewritten(0..2), 1, 1);
    append(&chains, KEY, log(0, b"since")).unwrap();
    let is_dropped = |(number, base, keep)| {
        let (base, keep) = (Some(stamp(base)), Some(stamp(keep)));
        chains.drop_outdated(
            KEY,
            Save { epoch: EPOCH, stamp: stamp(number), base, log_from: 0, keep },
        )
    };
    let saves = [(2, 1, 1), (3, 2, 1), (3, 1, 0), (3, 1, 1), (3, 1, 1)];
    assert_eq!(saves.map(is_dropped), [false, false, false, true, false]);

    drop(chains);
    let chains = Chains::open(dir.path()).unwrap();
    let chain = chains.revert(vec![(KEY, EPOCH, Some(stamp(1)))]).remove(0).unwrap();
    assert_eq!(chains.read_log(KEY, &chain).unwrap(), b"since");
    committed.check(&chains, KEY).unwrap();
}
