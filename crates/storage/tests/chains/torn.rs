//! A loss of power can leave garbage in the whole sector that the disk was writing.

use crate::kit::*;
use std::fs;
use tempfile::tempdir;
use tidewater_model::{ThreadId, ThreadKey};
use tidewater_protocol::chain::Save;
use tidewater_storage::{Block, Chains, DiskBlock};

const PAGE: usize = 4096;

#[test]
fn a_torn_4_kib_sector_costs_only_the_write_that_was_under_way() {
    tear_appends(PAGE);
}

#[test]
fn a_torn_large_sector_costs_only_the_write_that_was_under_way() {
    tear_appends(4 * PAGE);
    tear_appends(16 * PAGE);
}

fn tear_appends(sector_bytes: usize) {
    let dir = tempdir().unwrap();
    let block = DiskBlock::of_bytes(sector_bytes as u64).unwrap();
    let open = || Chains::open_with(dir.path(), block).unwrap();
    let (journal, memory, mut confirmed) = (dir.path().join("journal"), Memory::of(6), Vec::new());
    let mut chains = open();
    let disk_id = chains.disk_id();
    memory.save(&chains, KEY).unwrap();
    for len in [20, 1800, 9000, 20] {
        let (before, entry) = (fs::read(&journal).unwrap(), vec![7; len]);
        append(&chains, KEY, log(confirmed.len() as u64, &entry)).unwrap();
        drop(chains);
        let after = fs::read(&journal).unwrap();
        let pages =
            (0..after.len()).step_by(sector_bytes).map(|at| at..after.len().min(at + sector_bytes));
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
                let chains = open();
                assert_eq!(chains.disk_id(), disk_id, "the store was given up");
                memory.check(&chains, KEY).unwrap();
                assert_eq!(seal(&chains, KEY, EPOCH).unwrap().log, confirmed);
            }
        }
        fs::write(&journal, after).unwrap();
        confirmed.extend(entry);
        chains = open();
    }
}

/// Every block that a write touches is left as garbage, in the heap too. The store may have been made on smaller blocks.
#[test]
fn a_torn_block_of_any_size_takes_no_confirmed_write() {
    for (block_bytes, first_bytes) in [(8192, 8192), (16384, 16384), (65536, 65536), (16384, PAGE)]
    {
        let dir = tempdir().unwrap();
        let open =
            |bytes| Chains::open_with(dir.path(), DiskBlock::of_bytes(bytes as u64).unwrap());
        let (memory, chains) = (Memory::of(6), open(first_bytes).unwrap());
        memory.save(&chains, KEY).unwrap();
        let disk_id = chains.disk_id();
        drop(chains);
        let chains = open(block_bytes).unwrap();
        append(&chains, KEY, log(0, &[6; 20])).unwrap();
        let files = ["journal", "heap"].map(|name| dir.path().join(name));
        let before = files.clone().map(|file| fs::read(file).unwrap());
        Memory::of(3).save(&chains, ThreadKey { thread: ThreadId(77), ..KEY }).unwrap();
        drop(chains);
        for (file, mut left) in files.iter().zip(before) {
            let after = fs::read(file).unwrap();
            left.resize(after.len(), 0);
            let blocks = left.chunks_mut(block_bytes).zip(after.chunks(block_bytes));
            // The journal's last two blocks are written only after its sync.
            let synced = blocks.len() - if file.ends_with("journal") { 2 } else { 0 };
            let torn =
                blocks.take(synced).filter(|(old, new)| old != new).map(|it| it.0.fill(0xa5));
            assert!(torn.count() > 0);
            fs::write(file, left).unwrap();
        }
        let chains = open(block_bytes).unwrap();
        assert_eq!(chains.disk_id(), disk_id, "the store was given up");
        memory.check(&chains, KEY).unwrap();
        assert_eq!(seal(&chains, KEY, EPOCH).unwrap().log, [6; 20]);
    }
}

/// Long runs go to the disk from the caller's buffer, and short ones are gathered. Their order must hold.
#[test]
fn long_and_short_writes_in_turn_are_read_back_and_tear_no_earlier_checkpoint() {
    for block_bytes in [PAGE, 4 * PAGE, 16 * PAGE] {
        let dir = tempdir().unwrap();
        let block = DiskBlock::of_bytes(block_bytes as u64).unwrap();
        let open = || Chains::open_with(dir.path(), block).unwrap();
        let save = |chains: &Chains, key| {
            let save = Save { epoch: EPOCH, stamp: stamp(1), base: None, log_from: 0, keep: None };
            let (memory, mut saving) = (Memory::of(700), chains.begin(key, save).unwrap());
            let mut buffer = Block::zeroed(300 * PAGE);
            // These come again in a long run, which must win.
            saving.write(&pages(3..5), &buffer[..2 * PAGE]).unwrap();
            for run in [0..3, 3..131, 131..132, 132..199, 199..499, 499..562, 562..700] {
                let bytes = memory.bytes(&pages(run.clone()));
                buffer[..bytes.len()].copy_from_slice(&bytes);
                saving.write(&pages(run), &buffer[..bytes.len()]).unwrap();
            }
            let finished = saving.finish(memory.record(), memory.present(), 0);
            assert_eq!(chains.commit(vec![finished]), [Ok(())]);
            memory.check(chains, key).unwrap();
            memory
        };
        let memory = save(&open(), KEY);
        let [journal, heap] = ["journal", "heap"].map(|name| dir.path().join(name));
        let (old_journal, mut left) = (fs::read(&journal).unwrap(), fs::read(&heap).unwrap());
        save(&open(), key(77));

        let after = fs::read(&heap).unwrap();
        left.resize(after.len(), 0);
        let blocks = left.chunks_mut(block_bytes).zip(after.chunks(block_bytes));
        blocks.filter(|(old, new)| old != new).for_each(|(old, _)| old.fill(0xa5));
        fs::write(heap, left).unwrap();
        fs::write(journal, old_journal).unwrap();
        memory.check(&open(), KEY).unwrap();
    }
}
