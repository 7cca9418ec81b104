//! The parts of an open store, and the upkeep that keeps their size in bounds.
//!
//! Upkeep runs in the background, and falls to the callers who cause it when it lags.

use crate::{
    PAGE,
    chore::Chore,
    folder,
    heap::{Block, Heap},
    image::{Image, Piece},
    ledger::{Entry, Ledger, State},
    losses::Losses,
    merge,
    reclaim::{self, Turns},
    table::{Change, Table},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::{Bound, Range},
    path::Path,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};
use tidewater_model::ThreadKey;
use tidewater_protocol::chain::{Refusal, Save, Stamp, Summary};

/// Reads mean a move or a recovery. Merges leave them the disk until they have ceased for this long.
const READ_LULL: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct Store {
    pub heap: Arc<Heap>,
    pub ledger: Ledger,
    pub losses: Mutex<Losses>,
    /// The last read of each chain that failed. Nothing of it is stored, since the next read finds a lasting fault again.
    failed_reads: Mutex<BTreeMap<ThreadKey, FailedRead>>,
    pub turns: Turns,
    journal_chore: Chore,
    heap_chore: Chore,
    to_merge: Mutex<BTreeSet<ThreadKey>>,
    last_read: Mutex<Option<Instant>>,
}

#[derive(Clone, Debug)]
struct FailedRead {
    piece: Weak<Piece>,
    slots: Range<u64>,
}

fn still_counts(table: &Table, key: ThreadKey, piece: &Arc<Piece>) -> bool {
    let saved = table.image(key).ok().flatten().map(|(.., image)| image);
    let images = table.segments_of(key).map(|segment| &segment.image).chain(saved);
    images.flat_map(Image::pieces).any(|it| Arc::ptr_eq(it, piece))
}

impl Store {
    pub fn open(dir: &Path, block: crate::DiskBlock) -> io::Result<Arc<Self>> {
        folder::create(dir)?;
        let heap = Heap::open(&dir.join("heap"), block)?;
        // This syncs the folder, and with it the heap's entry.
        let ledger = Ledger::open(dir, block)?;
        let images: Vec<_> = {
            let state = ledger.lock();
            let segments = state.table.segments().map(|(key, segment)| (key, &segment.image));
            let images = state.table.images(Bound::Unbounded).chain(segments);
            images.map(|(key, image)| (key, image.clone())).collect()
        };
        heap.adopt(images.iter().flat_map(|(_, image)| image.pieces()).map(|piece| &piece.span));
        let len_slots = heap.len_slots()?;
        let store = Arc::new(Self {
            heap,
            ledger,
            losses: Mutex::default(),
            failed_reads: Mutex::default(),
            turns: Turns::default(),
            journal_chore: Chore::default(),
            heap_chore: Chore::default(),
            to_merge: Mutex::default(),
            last_read: Mutex::default(),
        });
        for (key, image) in &images {
            if let Some(cut) = image.pieces().find(|piece| !piece.span.lies_below(len_slots)) {
                store.blame(*key, cut, Refusal::Corrupt);
            }
        }
        store.tend_heap();
        Ok(store)
    }

    pub fn close(&self) {
        self.heap_chore.stop();
        self.journal_chore.stop();
        // Nothing that is left was confirmed, so a failure loses nothing that was promised.
        let _ = self.ledger.sync(self.ledger.lock());
    }

    /// The thread's checkpoint, with its stamp and the log offset that it starts from.
    pub fn image(&self, key: ThreadKey) -> Result<Option<(Stamp, u64, Image)>, Refusal> {
        let state = self.ledger.lock();
        Ok(state.table.image(key)?.map(|(stamp, from, image)| (stamp, from, image.clone())))
    }

    /// Calls `apply` for each change, and returns the results once they are durable.
    pub fn record<T>(
        self: &Arc<Self>,
        changes: impl IntoIterator<Item = Change>,
        apply: impl Fn(&mut State, &Entry) -> Result<T, Refusal>,
    ) -> Vec<Result<T, Refusal>> {
        let entries: Vec<Entry> = changes.into_iter().map(Entry::from).collect();
        if entries.is_empty() {
            return Vec::new();
        }
        let outcome = self.ledger.reserve(&entries).and_then(|mut state| {
            let results = entries.iter().map(|entry| apply(&mut state, entry)).collect();
            if state.wants_renewal() {
                self.tend_journal();
            }
            self.ledger.sync(state).map(|()| results)
        });
        outcome.unwrap_or_else(|refusal| {
            self.tend_journal();
            entries.iter().map(|_| Err(refusal.clone())).collect()
        })
    }

    /// Applies a change that nobody waits for. If a crash loses it, it can be made again.
    /// Says whether it was accepted.
    pub fn note(self: &Arc<Self>, change: Change) -> bool {
        let entry = change.into();
        let is_accepted = self.ledger.lock().apply(&entry).is_ok();
        if is_accepted {
            self.tend_journal();
        }
        is_accepted
    }

    /// Passes on the failure to read `piece`. If it is corrupt and still counts, so is the thread.
    pub fn blame(self: &Arc<Self>, key: ThreadKey, piece: &Arc<Piece>, why: Refusal) -> Refusal {
        let mut state = self.ledger.lock();
        let still_counts = still_counts(&state.table, key, piece);
        if still_counts && let Refusal::Unreadable(slots) = &why {
            drop(state);
            let read = FailedRead { piece: Arc::downgrade(piece), slots: slots.clone() };
            let last = self.failed_reads.lock().insert(key, read);
            if last.is_none_or(|it| it.piece.strong_count() == 0) {
                tracing::error!(thread = %key, "a checkpoint on this disk cannot be read");
                self.losses.lock().note(key, Instant::now());
            }
        } else if why == Refusal::Corrupt
            && still_counts
            && let Ok(Summary { stamp, .. }) = state.table.summary(key)
            && state.apply(&Change::Condemn(key).into()).is_ok()
        {
            drop(state);
            tracing::error!(thread = %key, ?stamp, "a checkpoint on this disk is corrupt");
            self.losses.lock().note(key, Instant::now());
            self.tend_journal();
        }
        why
    }

    /// Repeats the chain's last read that failed, if it has one. Until that works, the chain is not offered or built on.
    pub fn check_readable(&self, key: ThreadKey) -> Result<(), Refusal> {
        let Some(FailedRead { piece, slots }) = self.failed_reads.lock().get(&key).cloned() else {
            return Ok(());
        };
        if piece.upgrade().is_some_and(|it| still_counts(&self.ledger.lock().table, key, &it)) {
            let mut block = Block::zeroed(slots.clone().count() * PAGE);
            if self.heap.read(slots.start, &mut block).is_err() {
                return Err(Refusal::Unreadable(slots));
            }
        }
        self.failed_reads.lock().remove(&key);
        Ok(())
    }

    /// As [`Table::admits`]. A chain that cannot be read is mended as a corrupt one is, but is given up only once
    /// the save `needs_its_place`: it is synced, or has found no room beside it.
    pub fn admits(
        &self,
        key: ThreadKey,
        save: &Save,
        needs_its_place: bool,
    ) -> Result<(), Refusal> {
        let readable = self.check_readable(key);
        let mut state = self.ledger.lock();
        if readable.is_err() && state.table.is_repeated_by(key, save) {
            return if needs_its_place {
                state.apply(&Change::Condemn(key).into())
            } else {
                Ok(())
            };
        }
        state.table.admits(key, save)?;
        if save.base.is_some() { readable } else { Ok(()) }
    }

    /// The chains that [`Self::check_readable`] refuses.
    pub fn unreadable(&self) -> Vec<ThreadKey> {
        let mut keys = Vec::from_iter(self.failed_reads.lock().keys().copied());
        keys.retain(|key| self.check_readable(*key).is_err());
        keys
    }

    /// Sees to the layers that a save has added to.
    pub fn saved(self: &Arc<Self>, key: ThreadKey) {
        let Ok(Some((_, _, image))) = self.image(key) else { return };
        if merge::is_overdue(&image) {
            drop(image);
            merge::run(self, key, || true);
        } else if merge::is_due(&image) {
            self.to_merge.lock().insert(key);
        }
    }

    pub fn reading(&self) {
        *self.last_read.lock() = Some(Instant::now());
    }

    pub fn tend_heap(self: &Arc<Self>) {
        if self.to_merge.lock().is_empty() && !self.heap.is_bloated() {
            return;
        }
        let store = self.clone();
        self.heap_chore.poke(move || {
            let keys = std::mem::take(&mut *store.to_merge.lock());
            for key in keys.into_iter().take_while(|_| store.await_lull()) {
                merge::run(&store, key, || store.await_lull());
            }
            if store.heap.is_bloated() && store.await_lull() {
                store.heap.trim();
            }
        });
    }

    fn tend_journal(self: &Arc<Self>) {
        let store = self.clone();
        // The ledger logs its failures, and keeps them for the callers whom they concern.
        self.journal_chore.poke(move || {
            let _ = store.ledger.sync(store.ledger.lock());
            if let Err(refusal) = store.ledger.renew() {
                if refusal == Refusal::Full {
                    drop(reclaim::run_for_journal(&store));
                }
                store.heap.trim();
                std::thread::sleep(crate::ledger::RETRY_AFTER);
            }
            store.tend_heap();
        });
    }

    /// Waits until nobody is reading. False if the store is closing, or a write waits for room.
    fn await_lull(&self) -> bool {
        let is_busy = || self.last_read.lock().is_some_and(|when| when.elapsed() < READ_LULL);
        while !self.heap_chore.is_stopped() && !self.turns.is_room_wanted() {
            if !is_busy() {
                return true;
            }
            std::thread::sleep(READ_LULL / 10);
        }
        false
    }
}
