//! A node's store of other threads' checkpoints and logs.
//!
//! It accepts what [`Chain`] accepts. What it has confirmed survives a loss of power, or else is
//! owned up to: a damaged checkpoint makes its thread [`Refusal::Corrupt`], and a damaged journal
//! makes the whole store a new disk. One that cannot be read is kept, and is [`Refusal::Unreadable`]
//! for as long as that lasts. A write refused with [`Refusal::Full`] had no effect. One
//! refused with [`Refusal::Disk`] may have had one.

use crate::table::{Change, Table, owner_key};
use crate::{Checkpoint, Finished, Saving, ledger::Entry, offload, reclaim, saving, store::Store};
use parking_lot::Mutex;
use std::{borrow::Cow, collections::BTreeSet, io, ops::Bound, path::Path, sync::Arc};
use tidewater_model::{Epoch, JobId, ThreadKey};
use tidewater_protocol::chain::{Append, Chain, Refusal, Save, Stamp, Summary};
use tidewater_protocol::disk_history::JournalSpan;
use tidewater_protocol::lineage::Basis;

#[derive(Clone, Debug)]
pub struct Chains(Arc<Open>);

#[derive(Debug)]
struct Open {
    store: Arc<Store>,
    /// The thread and the address that the next scrub starts from.
    scrub_from: Mutex<(Bound<ThreadKey>, u64)>,
    offloading: Mutex<()>,
}

impl Drop for Open {
    fn drop(&mut self) {
        self.store.close();
    }
}

impl Chains {
    /// Opens or creates the store in `dir`, which one process at a time may use.
    pub fn open(dir: impl AsRef<Path>) -> io::Result<Self> {
        Self::open_with(dir.as_ref(), crate::DiskBlock::of_folder(dir.as_ref())?)
    }

    /// The same, on a disk whose blocks are known.
    pub fn open_with(dir: &Path, block: crate::DiskBlock) -> io::Result<Self> {
        let store = Store::open(&std::path::absolute(dir)?, block)?;
        Ok(Self(Arc::new(Open {
            store,
            scrub_from: Mutex::new((Bound::Unbounded, 0)),
            offloading: Mutex::default(),
        })))
    }

    /// Stays the same for as long as the store has lost nothing that it cannot name.
    pub fn disk_id(&self) -> u64 {
        self.store().ledger.disk_id()
    }

    /// Each batch of the journal is then written twice, so that rot cannot pass for a torn write.
    pub fn treat_as_only_copy(&self) {
        self.store().ledger.lock().is_only_copy = true;
    }

    pub fn journal_span(&self) -> JournalSpan {
        self.store().ledger.span()
    }

    /// Whether copies that were written afresh have lately been found corrupt, again and again.
    pub fn keeps_losing_copies(&self) -> bool {
        self.store().losses.lock().keep_coming(std::time::Instant::now())
    }

    /// Notes that these jobs' next changes rest on the catalog up to `basis`. It is synced with them.
    pub fn advance(&self, jobs: impl IntoIterator<Item = JobId>, basis: Basis) {
        let (ledger, mut jobs) = (&self.store().ledger, BTreeSet::from_iter(jobs));
        let state = ledger.lock();
        jobs.retain(|job| state.table.bases().get(job) < Some(&basis));
        drop(state);
        let advance = |job| Entry::from(Change::Advance(job, basis));
        let entries = Vec::from_iter(jobs.into_iter().map(advance));
        // A full disk has no room for appends and saves either.
        if !entries.is_empty()
            && let Ok(mut state) = ledger.reserve(&entries)
        {
            entries.iter().for_each(|entry| state.apply(entry).expect("it is never refused"));
        }
    }

    /// The furthest [`Chains::advance`] of each job that is held, and of the last that were forgotten.
    pub fn bases(&self) -> Vec<(JobId, Basis)> {
        Vec::from_iter(self.store().ledger.lock().table.bases().clone())
    }

    /// Adds to logs, and returns once that is synced. Concurrent calls share a sync.
    pub fn append(&self, appends: Vec<(ThreadKey, Append)>) -> Vec<Result<(), Refusal>> {
        let changes = appends.into_iter().map(|(key, append)| Change::Append(key, append));
        self.store().record(changes, |state, entry| state.apply(entry))
    }

    /// Seals chains durably, then shows them. An unknown thread has the default chain. One that
    /// is damaged or was forgotten is sealed too, but is [`Refusal::Corrupt`]. What has been offloaded of a log is left out.
    pub fn seal(&self, seals: Vec<(ThreadKey, Epoch)>) -> Vec<Result<Chain, Refusal>> {
        let seals = seals.into_iter().map(|(key, epoch)| (key, epoch, None));
        self.seal_and(seals, |table, key| table.chain(key).map(Cow::into_owned))
    }

    /// As [`Chains::seal`], but it leaves the logs for [`Chains::read_log`]. A chain that has kept the
    /// checkpoint with the given stamp goes back to it.
    pub fn revert(
        &self,
        seals: Vec<(ThreadKey, Epoch, Option<Stamp>)>,
    ) -> Vec<Result<Summary, Refusal>> {
        self.seal_and(seals, Table::summary)
    }

    /// See [`Chain::read_log`].
    pub fn read_log(&self, key: ThreadKey, part: &Summary) -> Option<Vec<u8>> {
        offload::read_log(self.store(), key, part)
    }

    /// If logs take more than `most_bytes` of memory, moves the longest to the disk until half of that is left.
    pub fn offload_logs(&self, most_bytes: u64) -> Result<(), Refusal> {
        let _turn = self.0.offloading.lock();
        offload::run(self.store(), most_bytes)
    }

    /// The length of each thread's log. Empty ones are left out.
    pub fn log_lengths(&self) -> Vec<(ThreadKey, u64)> {
        self.store().ledger.lock().table.log_lengths().collect()
    }

    /// How long the log would be after `append`, and whether an older checkpoint is kept beside it.
    pub fn log_after(&self, key: ThreadKey, append: &Append) -> (u64, bool) {
        let table = &self.store().ledger.lock().table;
        let from = table.summary(key).map_or(0, |chain| chain.log.start);
        let end = append.from.saturating_add(append.bytes.len() as u64);
        (end.saturating_sub(from), table.has_kept(key))
    }

    fn seal_and<T>(
        &self,
        seals: impl IntoIterator<Item = (ThreadKey, Epoch, Option<Stamp>)>,
        show: impl Fn(&Table, ThreadKey) -> Result<T, Refusal>,
    ) -> Vec<Result<T, Refusal>> {
        let seals = Vec::from_iter(seals);
        let changes = seals.iter().map(|&(key, epoch, stamp)| match stamp {
            Some(stamp) => Change::Revert(key, epoch, stamp),
            None => Change::Seal(key, epoch),
        });
        let shown = self.store().record(changes, |state, entry| {
            state.apply(entry)?;
            let (Change::Seal(key, _) | Change::Revert(key, ..)) = entry.change else {
                unreachable!("these are all seals")
            };
            show(&state.table, key)
        });
        let check = |key, chain| self.store().check_readable(key).and(Ok(chain));
        shown.into_iter().zip(seals).map(|(chain, (key, ..))| check(key, chain?)).collect()
    }

    /// Starts to save a checkpoint, unless it would be refused as things stand.
    pub fn begin(&self, key: ThreadKey, save: Save) -> Result<Saving, Refusal> {
        Saving::begin(self.store(), key, save)
    }

    /// Accepts checkpoints, and returns once they are synced, all together. One that calls a page
    /// present which neither it nor its base holds is a [`Refusal::Gap`].
    pub fn commit(&self, saves: Vec<Finished>) -> Vec<Result<(), Refusal>> {
        saving::commit(self.store(), saves)
    }

    /// Makes room for a save that keeps one of a rank's two checkpoints, by dropping the other, unless it builds on that.
    /// Its sender has given that one up, since the save could have been accepted. Says whether there was one.
    pub fn drop_outdated(&self, key: ThreadKey, save: Save) -> bool {
        self.store().note(Change::DropKept(key, save))
            || self.store().note(Change::DropAttempt(key, save))
    }

    /// Makes room for other files on this disk, out of free slots and pages that no checkpoint needs. Says whether there were any.
    pub fn free_dead_pages(&self) -> bool {
        reclaim::run_for_others(self.store())
    }

    /// The thread's newest checkpoint, unless that is its birth. Later saves do not disturb it.
    pub fn open_checkpoint(&self, key: ThreadKey) -> Result<Option<Checkpoint>, Refusal> {
        Checkpoint::open(self.store(), key)
    }

    /// The stamp of the checkpoint that `open_checkpoint` would give. Does no I/O.
    pub fn stamp(&self, key: ThreadKey) -> Option<Stamp> {
        let state = self.store().ledger.lock();
        state.table.image(key).ok().flatten().map(|(stamp, ..)| stamp)
    }

    /// Whether the store has no trace of the thread. Does no I/O.
    pub fn is_vacant(&self, key: ThreadKey) -> bool {
        self.store().ledger.lock().table.is_vacant(key)
    }

    /// Drops the thread's chain, if its stamp is earlier than `before`. Its seal stays, and no late
    /// write from before `before` can start it again. Does not wait for the disk.
    pub fn forget(&self, key: ThreadKey, before: Stamp) {
        self.store().note(Change::Forget(key, before));
    }

    /// Drops the chains of a job that has ended. Does not wait for the disk.
    pub fn forget_job(&self, job: JobId) {
        self.store().note(Change::ForgetJob(job));
    }

    /// The spawned threads whose chains were dropped while they lived. Each leaves a trace, until
    /// it is forgotten before [`Stamp::LAST`].
    pub fn forgotten_spawns(&self) -> Vec<ThreadKey> {
        self.store().ledger.lock().table.forgotten_spawns().collect()
    }

    /// The jobs that `forget_job` has yet to be called for.
    pub fn jobs(&self) -> Vec<JobId> {
        self.store().ledger.lock().table.jobs().collect()
    }

    /// The threads that are held and not forgotten.
    pub fn keys(&self) -> Vec<ThreadKey> {
        self.store().ledger.lock().table.keys().collect()
    }

    /// Reads the thread's newest checkpoint and its log back. Holders are recorded only after a write, so a
    /// store that has neither has lost them.
    pub fn verify(&self, key: ThreadKey) -> Result<Summary, Refusal> {
        let chain = self.store().ledger.lock().table.summary(key)?;
        if chain.stamp.is_birth() && chain.log.is_empty() || !offload::verify(self.store(), key) {
            return Err(Refusal::Corrupt);
        }
        let (checkpoint, mut budget_bytes) = (self.open_checkpoint(key)?, u64::MAX);
        checkpoint.map_or(Ok(()), |found| found.verify(0, &mut budget_bytes).map(drop))?;
        Ok(chain)
    }

    /// Checks about `budget_bytes` of checkpoints, going on from where the last call stopped and
    /// stopping after the last. Returns every thread that is known to be corrupt, or cannot be read now.
    pub fn scrub(&self, mut budget_bytes: u64) -> Vec<ThreadKey> {
        let store = self.store();
        offload::scrub(store, budget_bytes);
        let mut from = self.0.scrub_from.lock();
        while budget_bytes > 0 {
            let next = store.ledger.lock().table.images(from.0).next().map(|(key, _)| key);
            let Some(key) = next else {
                *from = (Bound::Unbounded, 0);
                break;
            };
            let address = if from.0 == Bound::Included(key) { from.1 } else { 0 };
            // Damage is noted by the read that meets it.
            let checkpoint = self.open_checkpoint(key).ok().flatten();
            *from = match checkpoint.map(|found| found.verify(address, &mut budget_bytes)) {
                Some(Ok(Some(address))) => (Bound::Included(key), address),
                _ => (Bound::Excluded(key), 0),
            };
        }
        store.tend_heap();
        let mut corrupt = BTreeSet::from_iter(store.ledger.lock().table.corrupt());
        corrupt.extend(store.unreadable().into_iter().map(owner_key));
        corrupt.into_iter().collect()
    }

    fn store(&self) -> &Arc<Store> {
        &self.0.store
    }
}
