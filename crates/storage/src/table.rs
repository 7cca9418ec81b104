//! What the store holds of each thread, and the changes that the journal records. No I/O.
//!
//! Invariant: applying the journal's changes to its first table gives the table as it was. A
//! change that is refused alters nothing and is not recorded.
//!
//! A checkpoint that a save says to keep is held like another thread's, under [`kept_key`]. It shares
//! its pieces with the newer one wherever that builds on it.

use crate::image::{Image, Piece};
use crate::offload::{Offloaded, Segment};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, collections::BTreeMap, ops::Bound, sync::Arc};
use tidewater_model::{Epoch, JobId, ThreadId, ThreadKey};
use tidewater_protocol::chain::{Append, Chain, Refusal, Save, Stamp, Summary};
use tidewater_protocol::lineage::Basis;

/// How many forgotten threads are remembered as such. A job may spawn millions.
const TOMBSTONES: usize = 1 << 16;
/// How many of them may have ended for good. Nobody will ask for those again, so a tombstone only
/// turns away a write that was already on its way. They are numbered from `FIRST_ENDED`.
const ENDED_TOMBSTONES: u64 = 1 << 10;
const FIRST_ENDED: u64 = 1 << 63;
/// The bases of this many forgotten jobs are kept, since the catalog may go back to before their end.
const ENDED_BASES: usize = 256;
/// Only ranks have kept checkpoints. No rank has this bit set, and with it an id is no spawned thread's.
const KEPT_BIT: u64 = 1 << 35;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Table {
    threads: BTreeMap<ThreadKey, Held>,
    /// The threads that are `Body::Forgotten`, the oldest first.
    tombstones: BTreeMap<u64, ThreadKey>,
    /// How far the catalog had got when each job's chains were last changed.
    bases: BTreeMap<JobId, Basis>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Held {
    /// Its log is only the tail that follows `offloaded`.
    chain: Chain,
    offloaded: Offloaded,
    body: Body,
}

/// The checkpoint that a chain's stamp names. A chain that has lost it keeps its seal and its
/// stamp, so that no older write can take its place, and is believed again only after a full save.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum Body {
    #[default]
    Birth,
    Saved(Image),
    Corrupt,
    Forgotten {
        tombstone: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    Append(ThreadKey, Append),
    Seal(ThreadKey, Epoch),
    /// `image` has at most one layer. A delta's goes on top of the checkpoint `over`.
    Save {
        key: ThreadKey,
        save: Save,
        over: Option<Stamp>,
        image: Image,
    },
    /// The layers at these rising positions give way to one, in the place of the last.
    Merge {
        key: ThreadKey,
        victims: Vec<usize>,
        merged: Option<Arc<Piece>>,
    },
    Condemn(ThreadKey),
    /// Drops the chain if its stamp is before this one.
    Forget(ThreadKey, Stamp),
    ForgetJob(JobId),
    /// Seals the chain, and goes back to the kept checkpoint if that has this stamp.
    Revert(ThreadKey, Epoch, Stamp),
    /// The job's next changes rest on the catalog up to here.
    Advance(JobId, Basis),
    /// The segment takes the place of the start of the log's tail.
    Offload(ThreadKey, Segment),
    /// Drops the kept checkpoint ahead of this save, which would keep the newest in its place.
    DropKept(ThreadKey, Save),
    /// Goes back to the kept checkpoint ahead of this save, which would replace the newest and does not build on it.
    DropAttempt(ThreadKey, Save),
}

impl Table {
    /// Adds to `retired` the images that the change replaces, whose slots must not be reused until
    /// the change is durable.
    pub fn apply(&mut self, change: &Change, retired: &mut Vec<Image>) -> Result<(), Refusal> {
        match change {
            Change::Append(key, append) => {
                self.update(*key, retired, |held| held.append(append))?;
                if let Some(kept) = kept_key(*key).and_then(|key| self.threads.get_mut(&key)) {
                    kept.chain.append_if_next(append);
                }
                Ok(())
            }
            Change::Revert(key, epoch, stamp) => {
                let kept = kept_key(*key).and_then(|key| self.threads.get(&key));
                let kept = kept.filter(|kept| kept.chain.stamp == *stamp).cloned();
                self.update(*key, retired, |held| {
                    held.chain.seal(*epoch)?;
                    let Some(kept) = kept.filter(|_| held.chain.gives_way_to(*stamp, *epoch))
                    else {
                        return Ok(None);
                    };
                    held.chain = Chain { sealed: *epoch, ..kept.chain };
                    held.offloaded = kept.offloaded;
                    Ok(Some(kept.body))
                })
            }
            Change::Seal(key, epoch) => {
                self.update(*key, retired, |held| held.chain.seal(*epoch).map(|()| None))
            }
            Change::Save { key, save, over, image } => {
                let before = self
                    .threads
                    .get(key)
                    .filter(|held| Some(held.chain.stamp) == save.keep)
                    .cloned();
                self.update(*key, retired, |held| held.save(save, *over, image))?;
                self.keep(*key, save.keep, before, retired);
                Ok(())
            }
            Change::Merge { key, victims, merged } => {
                self.update(*key, retired, |held| held.merge(victims, merged))
            }
            Change::Offload(key, segment) => {
                self.update(*key, retired, |held| held.offload(segment))
            }
            Change::DropKept(key, save) => {
                self.admits(*key, save)?;
                let stamp = |key| self.threads.get(&key).map(|held| held.chain.stamp);
                let kept = kept_key(*key).and_then(stamp);
                if kept.is_none() || kept == save.keep || stamp(*key) != save.keep {
                    return Err(Refusal::Gap);
                }
                self.keep(*key, None, None, retired);
                Ok(())
            }
            Change::DropAttempt(key, save) => {
                self.admits(*key, save)?;
                let kept = kept_key(*key).and_then(|key| self.threads.get(&key));
                let kept = kept.filter(|it| Some(it.chain.stamp) == save.keep);
                let kept = kept.filter(|it| it.admits(save).is_ok()).ok_or(Refusal::Gap)?.clone();
                self.update(*key, retired, |held| {
                    if held.chain.stamp <= kept.chain.stamp {
                        return Err(Refusal::Gap);
                    }
                    held.chain = Chain { sealed: held.chain.sealed, ..kept.chain };
                    held.offloaded = kept.offloaded;
                    Ok(Some(kept.body))
                })
            }
            Change::Condemn(key) => self.update(*key, retired, |_| Ok(Some(Body::Corrupt))),
            // The directory would say that a kept checkpoint's key is of a thread that has gone.
            Change::Forget(key, _) if owner_key(*key) != *key => Err(Refusal::Fenced),
            Change::Forget(key, before) => self.forget(*key, *before, retired),
            Change::ForgetJob(job) => {
                let keys = ThreadKey { job: *job, thread: ThreadId(0) }..=last_key(*job);
                let gone: Vec<_> = self.threads.extract_if(keys, |_, _| true).collect();
                gone.into_iter()
                    .for_each(|(_, held)| self.retire(held.body, held.offloaded, retired));
                self.trim_bases();
                Ok(())
            }
            Change::Advance(job, basis) => {
                let known = self.bases.entry(*job).or_default();
                *known = *basis.max(known);
                Ok(())
            }
        }
    }

    /// Whether this is a seal that would be accepted, and would alter nothing.
    pub fn is_repeated_seal(&self, change: &Change) -> bool {
        let (key, epoch, wanted) = match *change {
            Change::Seal(key, epoch) => (key, epoch, None),
            Change::Revert(key, epoch, stamp) => (key, epoch, Some(stamp)),
            _ => return false,
        };
        let chain = |key| self.threads.get(&key).map(|held| &held.chain);
        let kept = kept_key(key).and_then(chain).map(|kept| kept.stamp);
        let wanted = wanted.filter(|_| wanted == kept);
        chain(key).is_some_and(|chain| {
            chain.sealed == epoch && !wanted.is_some_and(|stamp| chain.gives_way_to(stamp, epoch))
        })
    }

    /// What the chain has, if it can be believed.
    pub fn summary(&self, key: ThreadKey) -> Result<Summary, Refusal> {
        let Summary { stamp, log } = self.chain(key)?.summary();
        let from = self.threads.get(&key).map_or(log.start, Held::log_from);
        Ok(Summary { stamp, log: from..log.end })
    }

    /// The part of the log that is in memory, and where that begins.
    pub fn tail(&self, key: ThreadKey) -> Option<(u64, &[u8])> {
        self.threads.get(&key).map(|held| (held.chain.log_from, &held.chain.log[..]))
    }

    /// The length of every tail that is not empty, kept ones too.
    pub fn tail_lengths(&self) -> impl Iterator<Item = (ThreadKey, u64)> + '_ {
        let all = self.threads.iter().map(|(key, held)| (*key, held.chain.log.len() as u64));
        all.filter(|(_, bytes)| *bytes > 0)
    }

    pub fn segments_of(&self, key: ThreadKey) -> impl Iterator<Item = &Segment> {
        self.threads.get(&key).into_iter().flat_map(|held| &held.offloaded.segments)
    }

    pub fn segments(&self) -> impl Iterator<Item = (ThreadKey, &Segment)> {
        let all = self.threads.iter();
        all.flat_map(|(key, held)| held.offloaded.segments.iter().map(|segment| (*key, segment)))
    }

    /// The chain with only the tail of its log, if it can be believed.
    pub fn chain(&self, key: ThreadKey) -> Result<Cow<'_, Chain>, Refusal> {
        match self.threads.get(&key) {
            Some(Held { body: Body::Corrupt | Body::Forgotten { .. }, .. }) => {
                Err(Refusal::Corrupt)
            }
            held => Ok(held.map(|held| Cow::Borrowed(&held.chain)).unwrap_or_default()),
        }
    }

    /// The checkpoint, with its stamp and the log offset that it starts from.
    pub fn image(&self, key: ThreadKey) -> Result<Option<(Stamp, u64, &Image)>, Refusal> {
        match self.threads.get(&key) {
            Some(held @ Held { chain, body: Body::Saved(image), .. }) => {
                Ok(Some((chain.stamp, held.log_from(), image)))
            }
            Some(Held { body: Body::Corrupt, .. }) => Err(Refusal::Corrupt),
            _ => Ok(None),
        }
    }

    /// Whether a repair brings the very checkpoint that is held.
    pub fn is_repeated_by(&self, key: ThreadKey, save: &Save) -> bool {
        self.threads.get(&key).is_some_and(|held| held.is_repeated_by(save))
    }

    pub fn admits(&self, key: ThreadKey, save: &Save) -> Result<(), Refusal> {
        self.threads.get(&key).unwrap_or(&Held::default()).admits(save)
    }

    /// A table that has been deserialised has two of each piece that its checkpoints share. Each
    /// would free the same slots.
    pub fn share_pieces(&mut self) {
        let mut pieces = BTreeMap::new();
        for held in self.threads.values_mut() {
            let segments = held.offloaded.segments.iter_mut().map(|segment| &mut segment.image);
            let saved = if let Body::Saved(image) = &mut held.body { Some(image) } else { None };
            let images = segments.chain(saved);
            for piece in images.flat_map(|it| it.layers.iter_mut().chain([&mut it.head])) {
                let first_slot = piece.span.slots().next();
                if let Some(slot) = first_slot {
                    *piece = pieces.entry(slot).or_insert_with(|| piece.clone()).clone();
                }
            }
        }
    }

    /// Every thread that is not forgotten.
    pub fn keys(&self) -> impl Iterator<Item = ThreadKey> + '_ {
        let is_kept = |held: &Held| !matches!(held.body, Body::Forgotten { .. });
        let keys = self.threads.iter().filter(move |(_, held)| is_kept(held)).map(|(key, _)| *key);
        keys.filter(|key| owner_key(*key) == *key)
    }

    /// The length of every log that is not empty, kept ones aside.
    pub fn log_lengths(&self) -> impl Iterator<Item = (ThreadKey, u64)> + '_ {
        let all =
            self.threads.iter().map(|(key, held)| (*key, held.chain.log_end() - held.log_from()));
        all.filter(|(key, bytes)| *bytes > 0 && owner_key(*key) == *key)
    }

    /// Whether a write under this key could replace nothing, and pass for no kept checkpoint.
    pub fn is_vacant(&self, key: ThreadKey) -> bool {
        owner_key(key) == key && !self.threads.contains_key(&key)
    }

    pub fn has_kept(&self, key: ThreadKey) -> bool {
        kept_key(key).is_some_and(|key| self.threads.contains_key(&key))
    }

    /// The spawned threads that were forgotten while they lived. Unlike ranks, there is no end to them.
    pub fn forgotten_spawns(&self) -> impl Iterator<Item = ThreadKey> + '_ {
        let keys = self.tombstones.range(..FIRST_ENDED).map(|(_, key)| *key);
        keys.filter(|key| key.thread.rank().is_none())
    }

    pub fn corrupt(&self) -> impl Iterator<Item = ThreadKey> + '_ {
        let is_corrupt = |held: &Held| matches!(held.body, Body::Corrupt);
        self.threads
            .iter()
            .filter(move |(_, held)| is_corrupt(held))
            .map(|(key, _)| owner_key(*key))
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> + '_ {
        let after = |job: &JobId| {
            let mut rest = self.threads.range((Bound::Excluded(last_key(*job)), Bound::Unbounded));
            rest.next().map(|(key, _)| key.job)
        };
        std::iter::successors(self.threads.keys().next().map(|key| key.job), after)
    }

    pub fn bases(&self) -> &BTreeMap<JobId, Basis> {
        &self.bases
    }

    fn trim_bases(&mut self) {
        let is_held = |job: JobId| {
            let keys = ThreadKey { job, thread: ThreadId(0) }..=last_key(job);
            self.threads.range(keys).next().is_some()
        };
        let ended = self.bases.iter().filter(|(job, _)| !is_held(**job));
        let mut ended = Vec::from_iter(ended.map(|(job, basis)| (*basis, *job)));
        ended.sort();
        for (_, job) in ended.iter().rev().skip(ENDED_BASES) {
            self.bases.remove(job);
        }
    }

    pub fn images(&self, from: Bound<ThreadKey>) -> impl Iterator<Item = (ThreadKey, &Image)> {
        self.threads.range((from, Bound::Unbounded)).filter_map(|(key, held)| match &held.body {
            Body::Saved(image) => Some((*key, image)),
            _ => None,
        })
    }

    /// The thread's newest checkpoint and its kept one. No other has a layer of theirs.
    pub fn images_of(&self, key: ThreadKey) -> impl Iterator<Item = (ThreadKey, &Image)> {
        let keys = [key].into_iter().chain(kept_key(key));
        keys.filter_map(|key| Some((key, self.image(key).ok()??.2)))
    }

    /// Keeps the checkpoint `stamp` and no other. `before` is it, if a save has just replaced it.
    fn keep(
        &mut self,
        key: ThreadKey,
        stamp: Option<Stamp>,
        before: Option<Held>,
        retired: &mut Vec<Image>,
    ) {
        let Some(key) = kept_key(key) else { return };
        if self.threads.get(&key).map(|kept| kept.chain.stamp) == stamp {
            return;
        }
        if let Some(old) = self.threads.remove(&key) {
            self.retire(old.body, old.offloaded, retired);
        }
        let birth = stamp.filter(|stamp| stamp.is_birth());
        let birth = birth
            .map(|stamp| Held { chain: Chain { stamp, ..Chain::default() }, ..Held::default() });
        let kept = before.filter(|held| held.can_be_built_on().is_ok()).or(birth);
        self.threads.extend(kept.map(|kept| (key, kept)));
    }

    fn forget(
        &mut self,
        key: ThreadKey,
        before: Stamp,
        retired: &mut Vec<Image>,
    ) -> Result<(), Refusal> {
        let numbers = if before == Stamp::LAST { FIRST_ENDED..u64::MAX } else { 0..FIRST_ENDED };
        let last = self.tombstones.range(numbers.clone()).next_back();
        let tombstone = last.map_or(numbers.start, |(last, _)| last + 1);
        self.update(key, retired, |held| {
            if held.chain.stamp >= before {
                return Err(Refusal::Fenced);
            }
            let stamp = match before.number.checked_sub(1) {
                Some(number) => Stamp { number, ..before },
                None => Stamp { lineage: Epoch(before.lineage.0 - 1), number: u64::MAX },
            };
            held.chain = Chain { sealed: held.chain.sealed, stamp, ..Chain::default() };
            held.offloaded = Offloaded::default();
            Ok(Some(Body::Forgotten { tombstone }))
        })?;
        self.keep(key, None, None, retired);
        self.tombstones.insert(tombstone, key);
        if tombstone >= FIRST_ENDED + ENDED_TOMBSTONES
            && let Some(oldest) = self.tombstones.remove(&(tombstone - ENDED_TOMBSTONES))
        {
            self.threads.remove(&oldest);
        }
        if self.tombstones.len() > TOMBSTONES
            && let Some((_, oldest)) = self.tombstones.pop_first()
        {
            self.threads.remove(&oldest);
        }
        Ok(())
    }

    /// Runs `edit`, which may give the thread a new body. Only then may it drop segments of the log.
    fn update(
        &mut self,
        key: ThreadKey,
        retired: &mut Vec<Image>,
        edit: impl FnOnce(&mut Held) -> Result<Option<Body>, Refusal>,
    ) -> Result<(), Refusal> {
        let is_new = !self.threads.contains_key(&key);
        let held = self.threads.entry(key).or_default();
        let offloaded = held.offloaded.clone();
        match edit(held) {
            Ok(None) => {}
            Ok(Some(body)) => {
                let old = std::mem::replace(&mut held.body, body);
                self.retire(old, offloaded, retired);
            }
            Err(refusal) => {
                if is_new {
                    self.threads.remove(&key);
                }
                return Err(refusal);
            }
        }
        Ok(())
    }

    fn retire(&mut self, body: Body, offloaded: Offloaded, retired: &mut Vec<Image>) {
        retired.extend(offloaded.segments.into_iter().map(|segment| segment.image));
        match body {
            Body::Saved(image) => retired.push(image),
            Body::Forgotten { tombstone } => _ = self.tombstones.remove(&tombstone),
            Body::Birth | Body::Corrupt => {}
        }
    }
}

impl Held {
    fn log_from(&self) -> u64 {
        self.offloaded.range().map_or(self.chain.log_from, |range| range.start)
    }

    fn offload(&mut self, segment: &Segment) -> Result<Option<Body>, Refusal> {
        let (chain, range) = (&mut self.chain, &segment.range);
        if range.start != chain.log_from || range.end > chain.log_end() {
            return Err(Refusal::Gap);
        }
        chain.log = chain.log.split_off((range.end - range.start) as usize);
        chain.log_from = range.end;
        self.offloaded.push(segment.clone());
        Ok(None)
    }

    fn append(&mut self, append: &Append) -> Result<Option<Body>, Refusal> {
        let is_rebirth = self.chain.is_restarted_by(append);
        if !is_rebirth && append.epoch >= self.chain.sealed {
            self.can_be_built_on()?;
        }
        self.chain.append(append)?;
        if is_rebirth {
            self.offloaded = Offloaded::default();
        }
        Ok(is_rebirth.then_some(Body::Birth))
    }

    fn admits(&self, save: &Save) -> Result<(), Refusal> {
        if self.is_mended_by(save) {
            return Ok(());
        }
        self.chain.admits(save)?;
        if save.base.is_some() { self.can_be_built_on() } else { Ok(()) }
    }

    /// Whether a repair brings the very checkpoint that has rotted here.
    fn is_mended_by(&self, save: &Save) -> bool {
        matches!(self.body, Body::Corrupt) && self.is_repeated_by(save)
    }

    fn is_repeated_by(&self, save: &Save) -> bool {
        (save.stamp, save.keep, save.base) == (self.chain.stamp, Some(save.stamp), None)
            && save.epoch >= self.chain.sealed
    }

    fn can_be_built_on(&self) -> Result<(), Refusal> {
        match self.body {
            Body::Birth | Body::Saved(_) => Ok(()),
            Body::Corrupt => Err(Refusal::Corrupt),
            Body::Forgotten { .. } => Err(Refusal::Gap),
        }
    }

    fn save(
        &mut self,
        save: &Save,
        over: Option<Stamp>,
        image: &Image,
    ) -> Result<Option<Body>, Refusal> {
        self.admits(save)?;
        if self.is_mended_by(save) {
            self.chain = Chain { sealed: self.chain.sealed, ..Chain::default() };
            self.offloaded = Offloaded::default();
        }
        let mut image = image.clone();
        if save.base.is_some() {
            match &self.body {
                Body::Saved(base) if over == Some(self.chain.stamp) => {
                    image.layers.splice(..0, base.layers.iter().cloned());
                }
                _ => return Err(Refusal::Gap),
            }
        }
        let keeps_segments = save.stamp.lineage == self.chain.stamp.lineage
            && self.offloaded.range().is_some_and(|range| range.contains(&save.log_from));
        if keeps_segments {
            self.chain.save(&Save { log_from: self.chain.log_from, ..*save })?;
            self.offloaded.drop_before(save.log_from);
        } else {
            self.chain.save(save)?;
            self.offloaded = Offloaded::default();
        }
        self.chain.log.shrink_to_fit();
        Ok(Some(Body::Saved(image)))
    }

    fn merge(
        &self,
        victims: &[usize],
        merged: &Option<Arc<Piece>>,
    ) -> Result<Option<Body>, Refusal> {
        let Body::Saved(image) = &self.body else { return Err(Refusal::Gap) };
        let layers = image.layers.iter().enumerate().filter_map(|(at, layer)| {
            if victims.last() == Some(&at) {
                merged.clone()
            } else {
                (!victims.contains(&at)).then(|| layer.clone())
            }
        });
        Ok(Some(Body::Saved(Image { layers: layers.collect(), ..image.clone() })))
    }
}

fn kept_key(key: ThreadKey) -> Option<ThreadKey> {
    (key.thread.0 < KEPT_BIT)
        .then_some(ThreadKey { thread: ThreadId(key.thread.0 | KEPT_BIT), ..key })
}

/// The thread that something is held for.
pub fn owner_key(key: ThreadKey) -> ThreadKey {
    let thread = key.thread.rank().map_or(key.thread, |rank| ThreadId(rank & !KEPT_BIT));
    ThreadKey { thread, ..key }
}

fn last_key(job: JobId) -> ThreadKey {
    ThreadKey { job, thread: ThreadId(u64::MAX) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_that_have_ended_leave_little_and_do_not_crowd_out_one_that_lives() {
        let key = |thread| ThreadKey { job: JobId(1), thread: ThreadId(thread) };
        let (mut table, before) = (Table::default(), Stamp { lineage: Epoch(2), number: 1 });
        table.apply(&Change::Forget(key(0), before), &mut Vec::new()).unwrap();
        for thread in 1..2 * TOMBSTONES as u64 {
            table.apply(&Change::Forget(key(thread), Stamp::LAST), &mut Vec::new()).unwrap();
        }
        assert_eq!(table.threads.len() as u64, 1 + ENDED_TOMBSTONES);
        assert_eq!(table.chain(key(0)), Err(Refusal::Corrupt));
    }

    #[test]
    fn a_spawned_thread_that_left_and_then_ended_is_no_longer_kept_as_living() {
        let key = |thread| ThreadKey { job: JobId(1), thread: ThreadId(thread) };
        let (rank, spawned) = (key(0), key(u64::MAX - 1));
        let (mut table, before) = (Table::default(), Stamp { lineage: Epoch(2), number: 1 });
        for key in [rank, spawned] {
            table.apply(&Change::Forget(key, before), &mut Vec::new()).unwrap();
        }
        assert_eq!(Vec::from_iter(table.forgotten_spawns()), [spawned]);
        table.apply(&Change::Forget(spawned, Stamp::LAST), &mut Vec::new()).unwrap();
        assert_eq!((table.forgotten_spawns().count(), table.tombstones.len()), (0, 2));
        assert_eq!(table.chain(spawned), Err(Refusal::Corrupt));
    }

    #[test]
    fn bases_are_kept_for_every_held_job_and_for_the_last_that_ended() {
        let mut table = Table::default();
        let mut apply = |change| table.apply(&change, &mut Vec::new()).unwrap();
        let at = |departures| Basis { departures, ..Basis::default() };
        apply(Change::Advance(JobId(0), at(2)));
        apply(Change::Advance(JobId(0), at(1)));
        apply(Change::Seal(ThreadKey { job: JobId(0), thread: ThreadId(0) }, Epoch(1)));
        for job in 1..=1000 {
            apply(Change::Advance(JobId(job), at(job)));
            apply(Change::ForgetJob(JobId(job)));
        }
        assert_eq!(table.bases.len(), 1 + ENDED_BASES);
        assert_eq!((table.bases[&JobId(0)], table.bases[&JobId(1000)]), (at(2), at(1000)));
    }

    #[test]
    fn a_job_that_spawns_without_end_leaves_a_bounded_table() {
        let (mut table, before) = (Table::default(), Stamp { lineage: Epoch(2), number: 1 });
        for thread in 0..2 * TOMBSTONES as u64 {
            let key = ThreadKey { job: JobId(1), thread: ThreadId(thread) };
            table.apply(&Change::Forget(key, before), &mut Vec::new()).unwrap();
        }
        assert_eq!((table.threads.len(), table.tombstones.len()), (TOMBSTONES, TOMBSTONES));
        table.apply(&Change::ForgetJob(JobId(1)), &mut Vec::new()).unwrap();
        assert!(table.threads.is_empty() && table.tombstones.is_empty());
    }
}
