//! Keeps the table and the journal in step, and syncs many callers' changes at once.
//!
//! A change is applied to the table first and confirmed once the journal has it. Room is checked
//! beforehand, so a full disk refuses a change that has had no effect. Callers take turns to sync
//! all that is pending, so the ledger needs no thread of its own.
//!
//! Invariant: `durable >= n` only if a sync that never failed covers the first `n` changes. After a
//! failure nothing is confirmed until the whole table has been written to a new file.

use crate::{
    DiskBlock, encode,
    image::Image,
    journal::Journal,
    sectors::{self, SECTOR},
    table::{Change, Table},
};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::{
    io,
    mem::take,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use tidewater_protocol::chain::Refusal;
use tidewater_protocol::disk_history::JournalSpan;

/// A store that is never used stays this small.
const FIRST_ROOM: usize = (224 << 10) / SECTOR;
const LEAST_ROOM: usize = (2 << 20) / SECTOR;

/// Closed to appends and saves, so that on a full disk threads can still be recovered. Its last
/// half is closed to seals too, so that threads can still be forgotten and their space freed.
const RESERVE: usize = (128 << 10) / SECTOR;

/// A full or failing disk is tried no more often than this.
pub const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub struct Ledger {
    dir: PathBuf,
    block: DiskBlock,
    disk_id: u64,
    state: Mutex<State>,
    synced: Condvar,
    /// It has a lock of its own, which is never held for long.
    span: Mutex<JournalSpan>,
    /// Held while the journal is renewed. Remembers the last attempt, if it failed.
    renewal: Mutex<Option<(Instant, Refusal)>>,
}

#[derive(Debug, Default)]
pub struct State {
    pub table: Table,
    /// No other store may have what this one confirms.
    pub is_only_copy: bool,
    /// Absent while a caller is syncing it, and after it has failed.
    journal: Option<Journal>,
    is_syncing: bool,
    /// Why the journal cannot catch up with the table.
    broken: Option<Refusal>,
    /// Changes that no sync has taken yet. The journal's room bounds them.
    pending: Vec<u8>,
    retired: Vec<Image>,
    /// Like `retired`, but nothing has taken their place. See [`Ledger::release_forgotten`].
    forgotten: Vec<Image>,
    /// The changes since the table was copied for a new journal, while that is being written.
    carried: Option<Vec<u8>>,
    /// Sectors left, not counting `pending`.
    room: usize,
    renew_at_room: usize,
    applied: u64,
    durable: u64,
}

/// A change with its encoding, which is made outside the lock.
pub struct Entry {
    pub change: Change,
    bytes: Vec<u8>,
}

impl From<Change> for Entry {
    fn from(change: Change) -> Self {
        Self { bytes: encode(&change), change }
    }
}

impl State {
    fn fits(&self, bytes: usize, reserve: usize) -> bool {
        self.broken.is_none() && sectors::count(self.pending.len() + bytes) + reserve <= self.room
    }

    /// Applies a change, to be synced with the next group. One that the journal has no room for
    /// still takes effect, and the next journal will show it.
    ///
    /// A restore that waits repeats its seals without end, so those take no room. A sync still waits for the first.
    pub fn apply(&mut self, entry: &Entry) -> Result<(), Refusal> {
        if self.table.is_repeated_seal(&entry.change) {
            return Ok(());
        }
        let dropped = match entry.change {
            Change::Forget(..) | Change::ForgetJob(_) => &mut self.forgotten,
            _ => &mut self.retired,
        };
        self.table.apply(&entry.change, dropped)?;
        self.applied += 1;
        if let Some(carried) = &mut self.carried {
            carried.extend_from_slice(&entry.bytes);
        }
        if sectors::count(self.pending.len() + entry.bytes.len()) > self.room {
            self.broken.get_or_insert(Refusal::Disk("the journal is full".into()));
        } else if self.broken.is_none() {
            self.pending.extend_from_slice(&entry.bytes);
        }
        Ok(())
    }

    pub fn wants_renewal(&self) -> bool {
        self.broken.is_some() || self.room < self.renew_at_room
    }

    fn start_on(&mut self, room: usize) {
        (self.room, self.renew_at_room) = (room, room / 4 + RESERVE);
    }
}

impl Ledger {
    /// Replays the folder's journal. Without a sound one, this is a new and empty disk.
    pub fn open(dir: &Path, block: DiskBlock) -> io::Result<Self> {
        let (journal, table) = match Journal::open(dir, block)? {
            Some((journal, batches)) => (journal, replay(&batches)?),
            None => {
                let table = Table::default();
                let draft = Journal::draft(
                    (dir, block),
                    rand::random(),
                    None,
                    &encode(&table),
                    FIRST_ROOM,
                )?;
                (draft.install(dir)?, table)
            }
        };
        let (disk_id, room) = (journal.disk_id(), journal.room());
        let opened_at = journal.position();
        let span = Mutex::new(JournalSpan { opened_at, synced_to: opened_at });
        let mut state = State { table, journal: Some(journal), ..State::default() };
        state.start_on(room);
        let (state, synced, renewal) = (Mutex::new(state), Condvar::new(), Mutex::default());
        Ok(Self { dir: dir.into(), block, disk_id, state, synced, span, renewal })
    }

    pub fn disk_id(&self) -> u64 {
        self.disk_id
    }

    pub fn span(&self) -> JournalSpan {
        *self.span.lock()
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Locks the state at a moment when no renewal has a copy of the table.
    pub fn lock_between_renewals(&self) -> MutexGuard<'_, State> {
        let _turn = self.renewal.lock();
        self.lock()
    }

    /// Locks the state at a moment when the journal has room for `entries`.
    pub fn reserve(&self, entries: &[Entry]) -> Result<MutexGuard<'_, State>, Refusal> {
        let bytes = entries.iter().map(|entry| entry.bytes.len()).sum();
        let only_seals = entries
            .iter()
            .all(|entry| matches!(entry.change, Change::Seal(..) | Change::Revert(..)));
        let reserve = if only_seals { RESERVE / 2 } else { RESERVE };
        loop {
            let state = self.lock();
            let is_repeat = |entry: &Entry| state.table.is_repeated_seal(&entry.change);
            if state.fits(bytes, reserve) || state.broken.is_none() && entries.iter().all(is_repeat)
            {
                return Ok(state);
            }
            drop(state);
            self.renew_if(bytes, |state| !state.fits(bytes, reserve))?;
        }
    }

    /// Returns once every change so far is durable.
    pub fn sync(&self, mut state: MutexGuard<'_, State>) -> Result<(), Refusal> {
        let wanted = state.applied;
        while state.durable < wanted {
            if state.is_syncing {
                self.synced.wait(&mut state);
            } else if let Some(refusal) = &state.broken {
                return Err(refusal.clone());
            } else {
                let journal = state.journal.take().expect("it is neither in use nor broken");
                let batch = take(&mut state.pending);
                state.room -= sectors::count(batch.len());
                let has_spare = state.is_only_copy;
                self.write(&mut state, || match has_spare {
                    true => journal.write_spare(&batch)?.append(&batch),
                    false => journal.append(&batch),
                })?;
            }
        }
        Ok(())
    }

    /// Starts a new journal from the table as it stands, if the old one is broken or filling up.
    pub fn renew(&self) -> Result<(), Refusal> {
        self.renew_if(0, State::wants_renewal)
    }

    /// Frees forgotten chains before the journal says that they are, since it may need their room to say so.
    /// A crash then brings them back as corrupt, which is what a forgotten thread passes for anyway.
    pub fn release_forgotten(&self) {
        let forgotten = take(&mut self.lock().forgotten);
        drop(forgotten);
    }

    /// Room has been made, so the next renewal need not wait for [`RETRY_AFTER`].
    pub fn forget_failure(&self) {
        if let Some((when, _)) = &mut *self.renewal.lock() {
            *when = when.checked_sub(RETRY_AFTER).unwrap_or(*when);
        }
    }

    fn renew_if(&self, bytes: usize, needed: impl Fn(&State) -> bool) -> Result<(), Refusal> {
        let mut failure = self.renewal.lock();
        if !needed(&self.lock()) {
            return Ok(());
        }
        if let Some((when, refusal)) = &*failure
            && when.elapsed() < RETRY_AFTER
        {
            return Err(refusal.clone());
        }
        let result = self.replace_journal(bytes);
        if let (Err(refusal), None) = (&result, &*failure) {
            tracing::warn!(dir = %self.dir.display(), %refusal, "cannot renew the journal");
        }
        *failure = result.clone().err().map(|refusal| (Instant::now(), refusal));
        result
    }

    /// Changes go on being confirmed in the old file while the bulk of the new one is written.
    fn replace_journal(&self, bytes_wanted: usize) -> Result<(), Refusal> {
        let mut state = self.lock();
        let (table, old_room) = (state.table.clone(), state.room);
        state.carried = Some(Vec::new());
        let draft = MutexGuard::unlocked(&mut state, move || {
            let table = encode(&table);
            let room = LEAST_ROOM.max(3 * sectors::count(table.len() + bytes_wanted)) + old_room;
            Journal::draft(
                (&self.dir, self.block),
                self.disk_id,
                Some(self.span().synced_to),
                &table,
                room,
            )
        });
        self.synced.wait_while(&mut state, |state| state.is_syncing);
        let carried = state.carried.take().unwrap_or_default();
        let draft = draft.map_err(crate::disk_failed)?;

        let old = state.journal.take();
        (state.broken, state.pending) = (None, Vec::new());
        state.start_on(draft.room().saturating_sub(sectors::count(carried.len())));
        let result = self.write(&mut state, || draft.append(&carried)?.install(&self.dir));
        // Closing the old file frees its blocks, which nobody should have to wait for.
        drop(state);
        drop(old);
        result
    }

    /// Runs, unlocked, a write that makes every change so far durable.
    fn write(
        &self,
        state: &mut MutexGuard<'_, State>,
        write: impl FnOnce() -> io::Result<Journal>,
    ) -> Result<(), Refusal> {
        let (covered, mut retired) = (state.applied, take(&mut state.retired));
        let mut forgotten = take(&mut state.forgotten);
        state.is_syncing = true;
        let result = MutexGuard::unlocked(state, || {
            write().inspect(|_| {
                retired.clear();
                forgotten.clear();
            })
        });
        state.is_syncing = false;
        self.synced.notify_all();
        match result {
            Ok(journal) => {
                self.span.lock().synced_to = journal.position();
                (state.journal, state.durable) = (Some(journal), covered);
                Ok(())
            }
            Err(error) => {
                tracing::error!(dir = %self.dir.display(), %error, "cannot write the journal");
                state.retired.append(&mut retired);
                state.forgotten.append(&mut forgotten);
                Err(state.broken.insert(crate::disk_failed(error)).clone())
            }
        }
    }
}

/// The checksums have passed, so a failure here is a bug, and no reason to throw the store away.
fn replay(batches: &[Vec<u8>]) -> io::Result<Table> {
    let mut table: Table =
        tidewater_model::stored::decode(&batches[0]).map_err(io::Error::other)?;
    table.share_pieces();
    for batch in &batches[1..] {
        let mut rest = &batch[..];
        while !rest.is_empty() {
            let change;
            (change, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            table.apply(&change, &mut Vec::new()).map_err(io::Error::other)?;
        }
    }
    Ok(table)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{Epoch, JobId, ThreadId, ThreadKey};

    const KEY: ThreadKey = ThreadKey { job: JobId(1), thread: ThreadId(2) };

    fn seal(ledger: &Ledger, epoch: u64) -> Result<(), Refusal> {
        let entries = [Change::Seal(KEY, Epoch(epoch)).into()];
        let mut state = ledger.reserve(&entries)?;
        state.apply(&entries[0])?;
        ledger.sync(state)
    }

    #[test]
    fn a_failed_sync_is_never_retried_into_success() {
        let dir = tempfile::tempdir().unwrap();
        let ledger = Ledger::open(dir.path(), DiskBlock::PAGE).unwrap();
        ledger.lock().journal.as_mut().unwrap().sabotage();
        assert!(matches!(seal(&ledger, 5), Err(Refusal::Disk(_))));
        assert!(matches!(ledger.sync(ledger.lock()), Err(Refusal::Disk(_))));

        // The repeat is confirmed only because everything was written again.
        seal(&ledger, 5).unwrap();
        let reopened = Ledger::open(dir.path(), DiskBlock::PAGE).unwrap();
        assert_eq!(reopened.disk_id(), ledger.disk_id());
        assert_eq!(reopened.lock().table.chain(KEY).unwrap().sealed, Epoch(5));
    }
}
