//! Damage to confirmed data is owned up to, and never passes for an older state.

use crate::kit::*;
use proptest::{prelude::any, sample::Index};
use std::{fs, path::Path, sync::LazyLock};
use tempfile::tempdir;
use tidewater_model::PageSet;
use tidewater_protocol::chain::{Refusal, Save};
use tidewater_storage::Chains;

/// A store with a checkpoint of two layers and a log, as bytes.
struct Sample {
    memory: Memory,
    disk_id: u64,
    heap: Vec<u8>,
    journal: Vec<u8>,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Intact,
    ThreadLost,
    DiskLost,
}

impl Sample {
    fn new() -> Self {
        let dir = tempdir().unwrap();
        let chains = Chains::open(&dir).unwrap();
        Memory::of(6).save(&chains, KEY).unwrap();
        let memory = Memory::of(6).rewritten([1, 4]);
        memory.save(&chains, KEY).unwrap();
        append(&chains, KEY, log(0, b"first")).unwrap();
        append(&chains, KEY, log(5, b" and last")).unwrap();
        let read = |name| fs::read(dir.path().join(name)).unwrap();
        Self { memory, disk_id: chains.disk_id(), heap: read("heap"), journal: read("journal") }
    }

    fn open(dir: &Path, heap: &[u8], journal: &[u8]) -> Chains {
        fs::write(dir.join("heap"), heap).unwrap();
        fs::write(dir.join("journal"), journal).unwrap();
        Chains::open(dir).unwrap()
    }

    /// Panics if the store shows anything that is not what was confirmed.
    fn judge(&self, heap: &[u8], journal: &[u8]) -> Verdict {
        let dir = tempdir().unwrap();
        let chains = Self::open(dir.path(), heap, journal);
        if chains.disk_id() != self.disk_id {
            assert_eq!(chains.keys(), []);
            return Verdict::DiskLost;
        }
        let read = self.memory.check(&chains, KEY);
        match (read, seal(&chains, KEY, EPOCH).map(|chain| chain.log)) {
            (Ok(()), Ok(log)) if log == b"first and last" => Verdict::Intact,
            (Err(Refusal::Corrupt), Err(Refusal::Corrupt)) => Verdict::ThreadLost,
            other => panic!("{other:?}"),
        }
    }
}

fn flipped(bytes: &[u8], at: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[at] ^= 1 << (at % 8);
    bytes
}

#[test]
fn a_flipped_bit_in_any_live_slot_of_the_heap_loses_the_thread() {
    let sample = Sample::new();
    let slots = (0..sample.heap.len()).step_by(4096);
    let verdicts = slots.map(|at| sample.judge(&flipped(&sample.heap, at + 3), &sample.journal));
    // Six pages, two indexes and a head.
    assert_eq!(verdicts.filter(|verdict| *verdict == Verdict::ThreadLost).count(), 9);
}

#[test]
fn a_long_record_comes_back_whole_or_not_at_all() {
    for len in [4095, 4096, 4097, 70 * 4096 + 5] {
        let (dir, record) =
            (tempdir().unwrap(), Vec::from_iter((0..len).map(|at| (at % 251) as u8)));
        let chains = Chains::open(&dir).unwrap();
        let save = Save { epoch: EPOCH, stamp: stamp(1), base: None, log_from: 0, keep: None };
        let saving = chains.begin(KEY, save).unwrap();
        let finished = saving.finish(record.clone().into(), PageSet::default(), 0);
        chains.commit(vec![finished]).remove(0).unwrap();
        drop(chains);
        let [heap, journal] = ["heap", "journal"].map(|it| fs::read(dir.path().join(it)).unwrap());
        let read = |heap: &[u8]| {
            let checkpoint = Sample::open(dir.path(), heap, &journal).open_checkpoint(KEY)?;
            Ok(record_of(&checkpoint.unwrap())?.to_vec())
        };

        assert_eq!(read(&heap), Ok(record));
        for at in (0..len).step_by(4096) {
            assert_eq!(read(&flipped(&heap, at)), Err(Refusal::Corrupt));
        }
    }
}

#[test]
fn a_heap_that_is_cut_short_loses_the_thread() {
    let sample = Sample::new();
    for len in (0..sample.heap.len()).step_by(3000) {
        assert_eq!(sample.judge(&sample.heap[..len], &sample.journal), Verdict::ThreadLost);
    }
}

#[test]
fn damage_to_any_confirmed_sector_of_the_journal_loses_the_disk() {
    let sample = Sample::new();
    // The header, the empty table, two saves and two appends. Each has the first sector of a page.
    let confirmed = 6 * 4096;
    for at in (0..6 * 512).step_by(97).map(|at| at / 512 * 4096 + at % 512) {
        assert_eq!(sample.judge(&sample.heap, &flipped(&sample.journal, at)), Verdict::DiskLost);
        assert_eq!(sample.judge(&sample.heap, &sample.journal[..at]), Verdict::DiskLost);
    }
    let unused = flipped(&sample.journal, confirmed + 5000);
    assert_eq!(sample.judge(&sample.heap, &unused), Verdict::Intact);
}

#[test]
fn a_scrub_finds_rot_and_only_a_full_save_mends_it() {
    let sample = Sample::new();
    let dir = tempdir().unwrap();
    let chains = Sample::open(dir.path(), &flipped(&sample.heap, 5 * 4096), &sample.journal);
    let found: Vec<_> = (0..6).map(|_| chains.scrub(4096)).collect();
    assert_eq!((found[..5].concat(), &found[5][..]), (vec![], &[KEY][..]));
    drop(chains);

    let chains = Chains::open(&dir).unwrap();
    let next = sample.memory.rewritten([0]);
    assert_eq!(chains.stamp(KEY), None);
    assert_eq!(seal(&chains, KEY, EPOCH), Err(Refusal::Corrupt));
    assert_eq!(append(&chains, KEY, log(14, b"more")), Err(Refusal::Corrupt));
    assert_eq!(next.save(&chains, KEY), Err(Refusal::Corrupt));
    next.save_all(&chains, KEY).unwrap();
    next.check(&chains, KEY).unwrap();
}

#[test]
fn a_torn_append_is_dropped_and_leaves_nothing_to_confuse_later_ones() {
    let sample = Sample::new();
    let dir = tempdir().unwrap();
    let chains = Sample::open(dir.path(), &sample.heap, &sample.journal);
    append(&chains, KEY, log(14, &[7; 1800])).unwrap();
    drop(chains);
    let mut whole = fs::read(dir.path().join("journal")).unwrap();
    // Its sync never ended, so no mark follows it.
    whole[7 * 4096..].copy_from_slice(&sample.journal[7 * 4096..]);

    for lost in 48..52 {
        let mut torn = whole.clone();
        torn[lost * 512..][..512].copy_from_slice(&sample.journal[lost * 512..][..512]);
        append(&Sample::open(dir.path(), &sample.heap, &torn), KEY, log(14, b"!")).unwrap();
        let chains = Chains::open(&dir).unwrap();
        assert_eq!(seal(&chains, KEY, EPOCH).unwrap().log, b"first and last!");
    }
}

#[test]
fn a_large_record_that_came_in_parts_is_whole_and_its_rot_is_found() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let record = Vec::from_iter((0..3_000_001_u32).map(|at| (at % 251) as u8));
    let save = Save { epoch: EPOCH, stamp: stamp(1), base: None, log_from: 0, keep: None };
    let mut saving = chains.begin(KEY, save).unwrap();
    let (parts, last) = record.split_at(2_999_000);
    parts.chunks(70_001).for_each(|part| saving.write_record(part).unwrap());
    let finished = saving.finish(last.to_vec().into(), PageSet::default(), 0);
    assert_eq!(chains.commit(vec![finished]), [Ok(())]);
    assert!(record_of(&chains.open_checkpoint(KEY).unwrap().unwrap()).unwrap() == record);

    let read = |name| fs::read(dir.path().join(name)).unwrap();
    let (heap, journal) = (read("heap"), read("journal"));
    let at = heap.windows(200).position(|bytes| bytes == &record[..200]).unwrap();
    let (rotten, [read_dir, scrubbed_dir]) =
        (flipped(&heap, at), [(); 2].map(|()| tempdir().unwrap()));
    let checkpoint = Sample::open(read_dir.path(), &rotten, &journal).open_checkpoint(KEY);
    assert_eq!(record_of(&checkpoint.unwrap().unwrap()), Err(Refusal::Corrupt));
    assert_eq!(Sample::open(scrubbed_dir.path(), &rotten, &journal).scrub(u64::MAX), [KEY]);
}

/// If this fails, the format has changed: raise its version, and say how old stores are handled.
#[test]
fn the_format_is_still_version_9() {
    let Sample { heap, journal, .. } = Sample::new();
    let payloads = journal[512..7 * 4096].chunks(512).flat_map(|sector| &sector[..504]);
    let bytes: Vec<u8> = payloads.chain(&heap).copied().collect();
    assert_eq!((journal[8], xxhash_rust::xxh3::xxh3_64(&bytes)), (9, 11689493593048802933));
}

proptest::proptest! {
    /// Overwrites, or copies from elsewhere in the same file, as a misdirected write would.
    #[test]
    fn fuzz_no_damage_passes_for_a_checkpoint(
        wounds in proptest::collection::vec(any::<(bool, Index, Option<Index>, u8, Index)>(), 1..4),
    ) {
        static SAMPLE: LazyLock<Sample> = LazyLock::new(Sample::new);
        let (mut heap, mut journal) = (SAMPLE.heap.clone(), SAMPLE.journal.clone());
        for (in_heap, at, source, byte, offset) in wounds {
            let (file, block) = if in_heap { (&mut heap[..], 4096) } else { (&mut journal[..8 * 4096], [512, 4096][usize::from(byte % 2)]) };
            let start = |index: Index| index.index(file.len() / block) * block;
            match (start(at), source.map(start)) {
                (at, Some(source)) => file.copy_within(source..source + block, at),
                (at, None) => file[at + offset.index(block)..at + block].fill(byte),
            }
        }
        SAMPLE.judge(&heap, &journal);
    }
}
