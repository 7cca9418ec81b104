//! Made-up threads, whose every page is known from its address and the save that wrote it.

use bytes::Bytes;
use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, Instant},
};
use tidewater_model::{Epoch, JobId, PAGE_BYTES, PageSet, ThreadId, ThreadKey};
use tidewater_protocol::chain::{Append, Chain, Refusal, Save, Stamp};
use tidewater_storage::{Chains, Checkpoint, Finished};

pub const JOB: JobId = JobId(0xabc);
pub const EPOCH: Epoch = Epoch(2);
pub const KEY: ThreadKey = key(0);

pub fn record_of(checkpoint: &Checkpoint) -> Result<Bytes, Refusal> {
    let mut record = Vec::new();
    checkpoint.scan_record(|part| record.extend_from_slice(part))?;
    Ok(record.into())
}

pub const fn key(thread: u64) -> ThreadKey {
    ThreadKey { job: JOB, thread: ThreadId(thread) }
}

pub fn stamp(number: u64) -> Stamp {
    Stamp { lineage: EPOCH, number }
}

pub fn pages(numbers: impl IntoIterator<Item = u64>) -> PageSet {
    numbers.into_iter().map(|page| page * PAGE_BYTES..(page + 1) * PAGE_BYTES).collect()
}

fn numbers(pages: &PageSet) -> impl Iterator<Item = u64> {
    pages.runs().iter().flat_map(|run| run.start / PAGE_BYTES..run.end / PAGE_BYTES)
}

/// A thread's memory at a checkpoint.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    pub number: u64,
    /// Which save last wrote each page.
    writers: BTreeMap<u64, u64>,
}

impl Memory {
    /// The memory one checkpoint later.
    pub fn then(&self, written: &PageSet, unmapped: &PageSet) -> Self {
        let mut next = Self { number: self.number + 1, ..self.clone() };
        numbers(unmapped).for_each(|page| _ = next.writers.remove(&page));
        next.writers.extend(numbers(written).map(|page| (page, self.number + 1)));
        next
    }

    pub fn of(size_pages: u64) -> Self {
        Self::default().rewritten(0..size_pages)
    }

    pub fn rewritten(&self, written: impl IntoIterator<Item = u64>) -> Self {
        self.then(&pages(written), &PageSet::default())
    }

    pub fn present(&self) -> PageSet {
        pages(self.writers.keys().copied())
    }

    pub fn record(&self) -> Bytes {
        format!("registers at checkpoint {}", self.number).into()
    }

    pub fn bytes(&self, pages: &PageSet) -> Vec<u8> {
        let mut bytes = vec![0; pages.bytes() as usize];
        for (page, bytes) in numbers(pages).zip(bytes.chunks_mut(PAGE_BYTES as usize)) {
            for (at, word) in (0..).zip(bytes.as_chunks_mut().0) {
                *word = (page << 40 | self.writers[&page] << 16 | at).to_le_bytes();
            }
        }
        bytes
    }

    /// Writes the pages that changed after checkpoint `base`, which is 0 for a full save.
    pub fn write(&self, chains: &Chains, key: ThreadKey, base: u64) -> Result<Finished, Refusal> {
        self.write_keeping(chains, key, base, None)
    }

    pub fn write_keeping(
        &self,
        chains: &Chains,
        key: ThreadKey,
        base: u64,
        keep: Option<Stamp>,
    ) -> Result<Finished, Refusal> {
        let changed = self.writers.iter().filter(|(_, writer)| **writer > base);
        let base = (base > 0).then(|| stamp(base));
        let save = Save { epoch: EPOCH, stamp: stamp(self.number), base, log_from: 0, keep };
        let mut saving = chains.begin(key, save)?;
        for chunk in pages(changed.map(|(page, _)| *page)).chunks(50 * PAGE_BYTES) {
            saving.write(&chunk, &self.bytes(&chunk))?;
        }
        Ok(saving.finish(self.record(), self.present(), 0))
    }

    pub fn save_all(&self, chains: &Chains, key: ThreadKey) -> Result<(), Refusal> {
        chains.commit(vec![self.write(chains, key, 0)?]).remove(0)
    }

    pub fn save(&self, chains: &Chains, key: ThreadKey) -> Result<(), Refusal> {
        chains.commit(vec![self.write(chains, key, self.number - 1)?]).remove(0)
    }

    /// Panics if the store shows anything but this memory or a refusal.
    pub fn check(&self, chains: &Chains, key: ThreadKey) -> Result<(), Refusal> {
        let checkpoint = chains.open_checkpoint(key)?.expect("the checkpoint has vanished");
        assert_eq!(checkpoint.stamp(), stamp(self.number));
        assert_eq!(
            (record_of(&checkpoint)?, checkpoint.present()),
            (self.record(), &self.present())
        );
        for chunk in self.present().chunks(300 * PAGE_BYTES) {
            let mut bytes = vec![0; chunk.bytes() as usize];
            checkpoint.read(&chunk, &mut bytes)?;
            assert!(bytes == self.bytes(&chunk), "wrong bytes in {chunk:?}");
        }
        Ok(())
    }
}

pub fn log(from: u64, bytes: &[u8]) -> Append {
    let bytes = Bytes::copy_from_slice(bytes);
    Append { epoch: EPOCH, lineage: EPOCH, since_birth: true, from, bytes }
}

pub fn append(chains: &Chains, key: ThreadKey, append: Append) -> Result<(), Refusal> {
    chains.append(vec![(key, append)]).remove(0)
}

pub fn seal(chains: &Chains, key: ThreadKey, epoch: Epoch) -> Result<Chain, Refusal> {
    chains.seal(vec![(key, epoch)]).remove(0)
}

pub fn bytes_on_disk(dir: &Path) -> u64 {
    let files = fs::read_dir(dir).unwrap().filter_map(|file| file.ok()?.metadata().ok());
    files.map(|file| file.blocks() * 512).sum()
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(120), "still waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
