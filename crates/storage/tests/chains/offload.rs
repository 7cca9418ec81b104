//! Logs whose older parts have been moved to the heap.

use crate::kit::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{fs, os::unix::fs::FileExt};
use tempfile::tempdir;
use tidewater_model::{Epoch, PageSet};
use tidewater_protocol::chain::{Append, Refusal, Save, Stamp, Summary};
use tidewater_storage::Chains;

/// Each lineage has bytes of its own.
fn piece(lineage: Epoch, from: u64, len: u64) -> Append {
    let bytes = (from..from + len).map(|at| (at % 251 + at / 4096 + lineage.0) as u8).collect();
    Append { epoch: lineage, lineage, since_birth: true, from, bytes }
}

#[test]
fn a_store_that_offloads_shows_just_what_one_that_does_not_shows() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let open = || dirs.each_ref().map(|dir| Chains::open(dir).unwrap());
    let (mut stores, mut random) = (open(), SmallRng::seed_from_u64(1));
    let (mut epoch, mut kept, mut now) = (EPOCH, None, Summary { stamp: stamp(0), log: 0..0 });
    let mut read_bytes = 0;
    for _ in 0..800 {
        let mut revert_to = None;
        let within = random.random_range(now.log.start..=now.log.end);
        match random.random_range(0..40) {
            0..20 => {
                let from = now.log.end.saturating_sub(random.random_range(0..100));
                let piece = Append {
                    epoch,
                    ..piece(now.stamp.lineage, from, random.random_range(0..40_000))
                };
                let [a, b] = stores.each_ref().map(|it| append(it, KEY, piece.clone()));
                assert_eq!(a, b);
            }
            20..28 => stores[0].offload_logs(0).unwrap(),
            28..34 => {
                kept = [None, kept, Some(now.stamp)][random.random_range(0..3)];
                let stamp = Stamp { lineage: epoch, number: now.stamp.number + 1 };
                let log_from = within + random.random_range(0..5) / 4 * 10_000;
                let save = Save { epoch, stamp, base: None, log_from, keep: kept };
                for store in &stores {
                    let saving = store.begin(KEY, save).unwrap();
                    let finished = saving.finish("".into(), PageSet::default(), log_from);
                    store.commit(vec![finished]).remove(0).unwrap();
                    assert_eq!(store.open_checkpoint(KEY).unwrap().unwrap().log_from(), log_from);
                }
            }
            34..36 => (epoch, revert_to) = (Epoch(epoch.0 + 1), kept),
            36 => {
                (epoch, kept) = (Epoch(epoch.0 + 1), None);
                stores.iter().for_each(|it| append(it, KEY, piece(epoch, 0, 9)).unwrap());
            }
            _ => {
                drop(stores);
                stores = open();
            }
        }
        let [a, b] = stores.each_ref().map(|it| it.revert(vec![(KEY, epoch, revert_to)]).remove(0));
        assert_eq!((&a, stores[0].log_lengths()), (&b, stores[1].log_lengths()));
        now = a.unwrap();
        let (start, end) = (now.log.start, now.log.end);
        let middle = random.random_range(start..=end);
        for log in
            [start..end, start..middle, middle..end, start..end + 1, start.saturating_sub(1)..end]
        {
            let part = Summary { log, ..now };
            let [a, b] = stores.each_ref().map(|it| it.read_log(KEY, &part));
            assert!(a == b, "{part:?} of {now:?}");
            read_bytes += a.map_or(0, |log| log.len());
        }
    }
    assert!(read_bytes > 10 << 20);
    assert_eq!(stores[0].scrub(u64::MAX), []);
}

#[test]
fn an_offloaded_log_leaves_memory_and_is_owned_up_to_if_it_rots() {
    for is_scrubbed in [false, true] {
        let dir = tempdir().unwrap();
        let (chains, piece) = (Chains::open(&dir).unwrap(), piece(EPOCH, 0, 100_000));
        let whole = Summary { stamp: stamp(0), log: 0..100_000 };
        append(&chains, KEY, piece.clone()).unwrap();
        chains.offload_logs(99_999).unwrap();
        assert!(seal(&chains, KEY, EPOCH).unwrap().log.is_empty());
        assert_eq!(chains.read_log(KEY, &whole).unwrap(), piece.bytes);

        let heap = fs::File::options().write(true).open(dir.path().join("heap")).unwrap();
        heap.write_all_at(b"rot", 50_000).and_then(|()| heap.sync_all()).unwrap();

        if is_scrubbed {
            assert_eq!(chains.scrub(u64::MAX), [KEY]);
        }
        assert_eq!(chains.read_log(KEY, &whole), None);
        assert_eq!(chains.revert(vec![(KEY, EPOCH, None)]), [Err(Refusal::Corrupt)]);
    }
}
