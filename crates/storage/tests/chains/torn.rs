//! A loss of power can leave garbage in the whole 4 KiB sector that the disk was writing.

use crate::kit::*;
use std::fs;
use tempfile::tempdir;
use tidewater_storage::Chains;

const PAGE: usize = 4096;

#[test]
fn a_torn_4_kib_sector_costs_only_the_write_that_was_under_way() {
    let dir = tempdir().unwrap();
    let (journal, memory, mut confirmed) = (dir.path().join("journal"), Memory::of(6), Vec::new());
    let mut chains = Chains::open(&dir).unwrap();
    let disk_id = chains.disk_id();
    memory.save(&chains, KEY).unwrap();
    for len in [20, 1800, 9000, 20] {
        let (before, entry) = (fs::read(&journal).unwrap(), vec![7; len]);
        append(&chains, KEY, log(confirmed.len() as u64, &entry)).unwrap();
        drop(chains);
        let after = fs::read(&journal).unwrap();
        let pages = (0..after.len() / PAGE).map(|page| page * PAGE..(page + 1) * PAGE);
        let written = Vec::from_iter(pages.filter(|page| {
            let (old, new) = (&before[page.clone()], &after[page.clone()]);
            old != new && new.windows(20).any(|it| it == [7; 20])
        }));
        assert!(!written.is_empty());
        // Any of the other pages may have reached the disk.
        for (torn, reached) in
            written.iter().flat_map(|it| (0..1 << written.len()).map(move |n| (it, n)))
        {
            let mut left = before.clone();
            for (_, page) in written.iter().enumerate().filter(|(n, _)| reached >> n & 1 == 1) {
                left[page.clone()].copy_from_slice(&after[page.clone()]);
            }
            left[torn.clone()].fill(0xa5);
            fs::write(&journal, left).unwrap();
            for _restart in 0..2 {
                let chains = Chains::open(&dir).unwrap();
                assert_eq!(chains.disk_id(), disk_id, "the store was given up");
                memory.check(&chains, KEY).unwrap();
                assert_eq!(seal(&chains, KEY, EPOCH).unwrap().log, confirmed);
            }
        }
        fs::write(&journal, after).unwrap();
        confirmed.extend(entry);
        chains = Chains::open(&dir).unwrap();
    }
}

#[test]
#[ignore = "expected to fail"]
fn known_issue_a_torn_16_kib_sector_takes_confirmed_writes_too() {
    let dir = tempdir().unwrap();
    let (journal, chains) = (dir.path().join("journal"), Chains::open(&dir).unwrap());
    Memory::of(6).save(&chains, KEY).unwrap();
    let (disk_id, mut left) = (chains.disk_id(), fs::read(&journal).unwrap());
    append(&chains, KEY, log(0, &[7; 20])).unwrap();
    drop(chains);
    let sector =
        fs::read(&journal).unwrap().windows(20).position(|it| it == [7; 20]).unwrap() / (4 * PAGE);
    left[4 * PAGE * sector..][..4 * PAGE].fill(0xa5);
    fs::write(&journal, left).unwrap();
    assert_eq!(Chains::open(&dir).unwrap().disk_id(), disk_id, "the store was given up");
}
