//! Writes a checkpoint, and makes it its thread's newest.
//!
//! Invariant: the journal names a checkpoint only after its pages are synced, and only if every
//! page that it calls present is in it or in the checkpoint beneath.

use crate::{
    PAGE,
    checkpoint::Stack,
    free_list::BLOCK_SLOTS,
    heap::SyncMark,
    image::{HeadWriter, Image, LayerWriter},
    reclaim,
    store::Store,
    table::Change,
};
use bytes::Bytes;
use std::{ops::Range, sync::Arc};
use tidewater_model::{PAGE_BYTES, PageSet, ThreadKey};
use tidewater_protocol::chain::{Refusal, Save, Stamp};

/// A checkpoint on its way to disk. Dropping it abandons the save.
pub struct Saving {
    store: Arc<Store>,
    key: ThreadKey,
    save: Save,
    mark: SyncMark,
    written: Vec<Range<u64>>,
    /// The first failure stays, and `commit` reports it too.
    writer: Result<LayerWriter, Refusal>,
    head: Option<Box<HeadWriter>>,
}

/// A checkpoint that is written, but neither synced nor accepted. Dropping it abandons the save.
pub struct Finished(Result<Written, Refusal>);

struct Written {
    key: ThreadKey,
    save: Save,
    mark: SyncMark,
    image: Image,
    /// The present pages that did not come with it.
    inherited: PageSet,
}

impl Saving {
    pub(crate) fn begin(store: &Arc<Store>, key: ThreadKey, save: Save) -> Result<Self, Refusal> {
        store.admits(key, &save, false)?;
        let (mark, writer) = (store.heap.mark(), Ok(LayerWriter::new(store, BLOCK_SLOTS)));
        Ok(Self { store: store.clone(), key, save, mark, written: Vec::new(), writer, head: None })
    }

    /// Adds `pages`, whose contents are `bytes`. A later write of a page wins.
    ///
    /// # Panics
    /// If `bytes` is not exactly the size of `pages`.
    pub fn write(&mut self, pages: &PageSet, bytes: &[u8]) -> Result<(), Refusal> {
        assert_eq!(pages.bytes(), bytes.len() as u64, "the bytes must be the size of the pages");
        let writer = self.writer.as_mut().map_err(|refusal| refusal.clone())?;
        self.written.extend_from_slice(pages.runs());
        let addresses = pages.runs().iter().flat_map(|run| run.clone().step_by(PAGE));
        writer.push(addresses, bytes).inspect_err(|refusal| self.fail(refusal))
    }

    fn fail(&mut self, refusal: &Refusal) {
        self.writer = Err(refusal.clone());
        note_refusal(&self.store, self.key, &self.save, refusal);
    }

    /// Adds the next part of the record, ahead of the last, which [`Saving::finish`] takes.
    pub fn write_record(&mut self, part: &[u8]) -> Result<(), Refusal> {
        let head = self.head.get_or_insert_with(|| HeadWriter::new(&self.store, part.len()).into());
        head.push(part).inspect_err(|refusal| self.fail(refusal))
    }

    /// `present` is every page that the thread has, whether or not it was written here.
    /// `log_from` replaces the one given at the start, since a live capture learns it only now.
    pub fn finish(self, record: Bytes, present: PageSet, log_from: u64) -> Finished {
        let Self { store, key, save, mark, written, writer, head } = self;
        let save = Save { log_from, ..save };
        let written = writer.and_then(|writer| {
            let layers = writer.finish()?.into_iter().collect();
            let mut head = head.map_or_else(|| HeadWriter::new(&store, record.len()), |it| *it);
            head.push(&record)?;
            let head = head.finish(&present)?;
            let image = Image { head, layers, present_pages: present.bytes() / PAGE_BYTES };
            Ok(Written { key, save, mark, image, inherited: present.difference(&written.into()) })
        });
        Finished(written.inspect_err(|refusal| note_refusal(&store, key, &save, refusal)))
    }
}

/// A repair that had no room can have that of the unreadable copy when it is tried again.
fn note_refusal(store: &Store, key: ThreadKey, save: &Save, refusal: &Refusal) {
    if *refusal == Refusal::Full {
        _ = store.admits(key, save, true);
    }
}

impl Written {
    /// Checks what this inherits against the checkpoint now held, and names that one.
    fn check_base(&self, store: &Arc<Store>) -> Result<Option<Stamp>, Refusal> {
        store.admits(self.key, &self.save, true)?;
        let (over, held) = match self.save.base {
            None => (None, PageSet::default()),
            Some(_) => {
                let (stamp, _, image) = store.image(self.key)?.ok_or(Refusal::Gap)?;
                (Some(stamp), Stack { store: store.clone(), key: self.key, image }.present()?)
            }
        };
        if self.inherited.difference(&held).is_empty() { Ok(over) } else { Err(Refusal::Gap) }
    }

    fn change(&self, over: Option<Stamp>) -> Change {
        Change::Save { key: self.key, save: self.save, over, image: self.image.clone() }
    }
}

pub(crate) fn commit(store: &Arc<Store>, saves: Vec<Finished>) -> Vec<Result<(), Refusal>> {
    let synced = store.heap.sync();
    let saves: Vec<Result<Written, Refusal>> = (saves.into_iter())
        .map(|Finished(written)| match (written?, synced.clone()?) {
            (written, mark) if written.mark == mark => Ok(written),
            _ => Err(Refusal::Disk("a sync failed while this checkpoint was written".into())),
        })
        .collect();
    let mut results: Vec<_> =
        saves.iter().map(|save| save.as_ref().map(|_| ()).map_err(Refusal::clone)).collect();
    let mut waiting: Vec<(usize, Written)> =
        saves.into_iter().enumerate().filter_map(|(at, save)| Some((at, save.ok()?))).collect();
    let (mut accepted, mut turn) = (Vec::new(), None);

    // A base is checked outside the lock. A delta whose base was replaced meanwhile goes round
    // again: its check then fails, or passes against a newer stamp, which cannot rise for ever.
    while !waiting.is_empty() {
        let mut checked = Vec::new();
        for (at, written) in waiting.drain(..) {
            match written.check_base(store) {
                Ok(over) => checked.push((at, written, over)),
                Err(refusal) => results[at] = Err(refusal),
            }
        }
        let changes = checked.iter().map(|(_, written, over)| written.change(*over));
        let outcomes = store.record(changes, |state, entry| state.apply(entry));
        // The journal could not be renewed. They go round again once, when it has had room made.
        let makes_room = turn.is_none() && outcomes.contains(&Err(Refusal::Full));
        if makes_room {
            turn = Some(reclaim::run_for_journal(store));
        }
        for ((at, written, _), outcome) in checked.into_iter().zip(outcomes) {
            match outcome {
                Ok(()) => accepted.push(written.key),
                Err(Refusal::Gap) => waiting.push((at, written)),
                Err(Refusal::Full) if makes_room => waiting.push((at, written)),
                Err(refusal) => results[at] = Err(refusal),
            }
        }
    }
    drop(turn);
    accepted.into_iter().for_each(|key| store.saved(key));
    store.tend_heap();
    results
}
