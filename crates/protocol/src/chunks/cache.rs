//! A thread's tables of chunks, and its write-back cache of them. It is part of the thread's record.
//!
//! Invariants:
//! - Each [`Step`] follows from the thread's history alone. The node's answers wait here until the thread
//!   collects them, in order and through its log.
//! - A changed chunk keeps its frame until its id has been collected.
//!
//! A frame is *spent* once an access has reached its end, or its file has been closed. Spent frames are flushed and
//! used again, so a stream needs few. Other access makes the cache grow, for as long as memory is to be had.

use super::{CHUNK_BYTES, ChunkId, MOST_FLUSHES, Needed, NoRoom, Runs, Span};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// `M` is the memory of a frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cache<M> {
    /// For each file, from a chunk's index to its id less that index. What is in no table or frame is zeros.
    tables: BTreeMap<u64, Runs<u64>>,
    /// The one that was used last comes last.
    frames: Vec<Frame<M>>,
    /// It is halved when memory is short, and creeps back to `ceiling`.
    most_frames: usize,
    ceiling: usize,
    fills: u64,
    flushes: VecDeque<Flush>,
    last_ticket: u64,
    /// Any id that it has yet to hear is at least this.
    horizon: ChunkId,
    /// The last flush was refused, and nothing has been written since.
    is_refused: bool,
    /// How many stored chunks it has dropped since it last asked for a checkpoint to release them.
    garbage: u64,
    /// A chunk whose bytes are being copied to another.
    #[serde(skip)]
    pub pinned: Option<Place>,
}

/// One chunk's worth of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub file: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Frame<M> {
    memory: M,
    place: Option<Place>,
    is_dirty: bool,
    is_spent: bool,
}

/// A frame on its way to the disks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flush {
    pub ticket: u64,
    pub place: Place,
    pub len: u32,
    pub checksum: u64,
    pub answer: Option<Result<ChunkId, NoRoom>>,
    #[serde(skip)]
    is_sent: bool,
}

/// What must be done next before a chunk can be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Put this chunk, or else zeros, in the memory that [`Cache::assign`] gives.
    Fill { frame: usize, chunk: Option<ChunkId> },
    /// Call [`Cache::begin_flush`].
    Flush(Place),
    /// Wait for the oldest flush's answer, and [`Cache::collect`] it.
    Collect,
    /// [`Cache::add`] a frame. If it is not needed and memory is short, [`Cache::halve`] instead.
    Grow { is_needed: bool },
    /// [`Cache::remove`] this frame.
    Shrink(usize),
}

impl Place {
    pub fn at(file: u64, offset: u64) -> Self {
        Self { file, index: offset / CHUNK_BYTES }
    }
}

impl<M> Cache<M> {
    const LEAST_FRAMES: usize = 2;
    const FILLS_FOR_A_FRAME: u64 = 16;

    pub fn new(most_frames: usize) -> Self {
        Self {
            tables: BTreeMap::new(),
            frames: Vec::new(),
            most_frames,
            ceiling: most_frames,
            fills: 0,
            flushes: VecDeque::new(),
            last_ticket: 0,
            horizon: ChunkId(0),
            is_refused: false,
            garbage: 0,
            pinned: None,
        }
    }

    pub fn has_file(&self, file: u64) -> bool {
        self.tables.contains_key(&file)
    }

    pub fn has_stored(&self, file: u64) -> bool {
        self.tables.get(&file).is_some_and(|table| !table.is_empty())
    }

    pub fn has_stored_at(&self, place: Place) -> bool {
        self.tables.get(&place.file).is_some_and(|table| table.get(&place.index).is_some())
    }

    /// The indexes at which the file has stored chunks, whether or not those have changed since.
    pub fn stored_runs(&self, file: u64, within: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let (start, end) = (within.start, within.end);
        let table = self.tables.get(&file).filter(|_| start < end).into_iter();
        let runs = table.flat_map(move |it| it.overlapping(start..end));
        runs.map(move |(run, _)| run.start.max(start)..run.end.min(end))
    }

    pub fn dirty_frames(&self, file: u64) -> usize {
        self.frames
            .iter()
            .filter(|it| it.is_dirty && it.place.is_some_and(|it| it.file == file))
            .count()
    }

    /// The chunks that have changed, each with whether it is spent, and so is soon flushed.
    pub fn changed(&self) -> impl Iterator<Item = (Place, bool)> {
        self.frames.iter().filter(|it| it.is_dirty).filter_map(|it| Some((it.place?, it.is_spent)))
    }

    pub fn add_file(&mut self, file: u64) {
        self.tables.entry(file).or_default();
    }

    /// Returns all the frames, if that was the last file.
    pub fn remove_file(&mut self, file: u64) -> Option<Vec<M>> {
        self.discard(file, 0..u64::MAX);
        self.tables.remove(&file)?;
        self.tables.is_empty().then(|| self.frames.drain(..).map(|it| it.memory).collect())
    }

    /// How many entries the tables have.
    pub fn runs(&self) -> usize {
        self.tables.values().map(|table| table.len()).sum()
    }

    /// Counts each stored chunk as a whole one.
    pub fn stored_bytes(&self) -> u64 {
        let runs = self.tables.values().flat_map(|table| table.overlapping(0..u64::MAX));
        runs.map(|(run, _)| (run.end - run.start) * CHUNK_BYTES).sum()
    }

    /// `None` once the chunk is in memory.
    pub fn next_step(&self, place: Place, is_write: bool) -> Option<Step> {
        if self.find(place).is_some() {
            return None;
        }
        // Reading goes on when the disks are full.
        let may_flush = is_write || !self.is_refused;
        let is_full = self.frames.len() >= self.most_frames;
        let oldest = if is_full { MOST_FLUSHES.min(self.frames.len() / 2) } else { 0 };
        let mut victims = self.frames.iter().enumerate().filter(|(nth, frame)| {
            (frame.is_spent || *nth < oldest || !may_flush)
                && (frame.place.is_none() || frame.place != self.pinned)
        });
        let flush = self.next_flush(victims.clone().map(|(_, frame)| frame)).filter(|_| may_flush);
        let clean = victims.find(|(_, frame)| !frame.is_dirty);
        flush.or(Some(match clean {
            Some((frame, _)) if self.frames.len() > self.most_frames + 1 => Step::Shrink(frame),
            Some((frame, _)) => Step::Fill { frame, chunk: self.stored_at(place) },
            None if self.flushes.len() >= MOST_FLUSHES => Step::Collect,
            None if is_full && !self.flushes.is_empty() => Step::Collect,
            None => Step::Grow { is_needed: is_full || self.frames.len() < Self::LEAST_FRAMES },
        }))
    }

    /// `None` once all that these files have is stored, or the disks have refused it.
    pub fn next_step_to_store(&self, is_wanted: impl Fn(u64) -> bool) -> Option<Step> {
        let is_due = |it: &&Frame<M>| it.is_dirty && it.place.is_some_and(|it| is_wanted(it.file));
        let due = self.frames.iter().filter(is_due);
        due.clone().next().filter(|_| !self.is_refused)?;
        self.next_flush(due).or(Some(Step::Collect))
    }

    fn next_flush<'a>(&'a self, frames: impl Iterator<Item = &'a Frame<M>>) -> Option<Step> {
        let mut dirty = frames.filter(|it| it.is_dirty).filter_map(|it| it.place);
        let place = dirty.find(|place| self.flushes.iter().all(|it| it.place != *place))?;
        (self.flushes.len() < MOST_FLUSHES).then_some(Step::Flush(place))
    }

    fn find(&self, place: Place) -> Option<usize> {
        self.frames.iter().rposition(|frame| frame.place == Some(place))
    }

    pub fn memory(&self, place: Place) -> Option<&M> {
        Some(&self.frames[self.find(place)?].memory)
    }

    /// The chunk that must be read for this place, unless it is in memory or is zeros.
    pub fn stored_at(&self, place: Place) -> Option<ChunkId> {
        let shift = self.tables.get(&place.file)?.get(&place.index)?;
        self.find(place).is_none().then_some(ChunkId(place.index.wrapping_add(*shift)))
    }

    /// As much of the start of `range` as one span can name. Its first chunk must not be dirty.
    pub fn span(&self, file: u64, range: Range<u64>) -> Option<Span> {
        let Place { index, .. } = Place::at(file, range.start);
        let (first, end) = match self.tables.get(&file)?.overlapping(index..u64::MAX).next() {
            Some((run, _)) if run.start > index => (None, run.start),
            Some((run, shift)) => (Some(ChunkId(index.wrapping_add(*shift))), run.end),
            None => (None, u64::MAX),
        };
        let dirty = self.frames.iter().filter(|it| it.is_dirty).filter_map(|it| it.place);
        let ahead = dirty.filter(|it| it.file == file && it.index >= index);
        let end = ahead.map(|it| it.index).fold(end, u64::min).saturating_mul(CHUNK_BYTES);
        let len = range.end.min(end).saturating_sub(range.start);
        (len > 0).then_some(Span { first, skip: range.start % CHUNK_BYTES, len })
    }

    /// Notes an access to a chunk that is in memory.
    pub fn touch(&mut self, place: Place, is_write: bool, reaches_end: bool) {
        let nth = self.find(place).expect("it is in memory");
        self.frames[nth].is_dirty |= is_write;
        self.frames[nth].is_spent = reaches_end;
        self.frames[nth..].rotate_left(1);
        if is_write {
            self.flushes.retain(|flush| flush.place != place);
            self.is_refused = false;
        }
    }

    pub fn close(&mut self, file: u64) {
        for frame in &mut self.frames {
            frame.is_spent |= frame.place.is_some_and(|it| it.file == file);
        }
    }

    /// Makes these chunks zeros.
    pub fn discard(&mut self, file: u64, indexes: Range<u64>) {
        let is_in = |place: &Place| place.file == file && indexes.contains(&place.index);
        self.flushes.retain(|flush| !is_in(&flush.place));
        for frame in self.frames.iter_mut().filter(|it| it.place.as_ref().is_some_and(is_in)) {
            (frame.place, frame.is_dirty, frame.is_spent) = (None, false, true);
        }
        self.drop_stored(file, indexes);
    }

    fn drop_stored(&mut self, file: u64, indexes: Range<u64>) {
        if let Some(table) = self.tables.get_mut(&file).filter(|_| !indexes.is_empty()) {
            for (run, _) in table.overlapping(&indexes) {
                self.garbage += run.end.min(indexes.end) - run.start.max(indexes.start);
            }
            table.remove(indexes);
        }
    }

    /// Says once that at least so many chunks wait for a checkpoint to release them.
    pub fn take_garbage(&mut self, least: u64) -> bool {
        self.garbage >= least && std::mem::take(&mut self.garbage) > 0
    }

    pub fn assign(&mut self, frame: usize, place: Place) -> &M {
        self.fills += 1;
        if self.fills.is_multiple_of(Self::FILLS_FOR_A_FRAME) && self.most_frames < self.ceiling {
            self.most_frames += 1;
        }
        self.frames[frame].place = Some(place);
        &self.frames[frame].memory
    }

    pub fn add(&mut self, memory: M) {
        self.frames.push(Frame { memory, place: None, is_dirty: false, is_spent: true });
        self.most_frames = self.most_frames.max(self.frames.len() - 1);
    }

    pub fn remove(&mut self, frame: usize) -> M {
        self.frames.remove(frame).memory
    }

    /// Whether [`Cache::shed`] would free more than any call takes again, once all is stored.
    pub fn has_frames_to_shed(&self) -> bool {
        self.frames.iter().filter(|it| !(it.is_dirty && self.is_refused)).count()
            > Self::LEAST_FRAMES + 1
    }

    /// Gives up every frame that has no changes. The cache then creeps back, if there is memory to spare.
    pub fn shed(&mut self) -> Vec<M> {
        self.most_frames = Self::LEAST_FRAMES;
        self.frames.extract_if(.., |it| !it.is_dirty).map(|it| it.memory).collect()
    }

    /// Gives up the file's frames that have no changes, the oldest first, until no more than `most` are left in all.
    pub fn trim(&mut self, file: u64, most: usize) -> Vec<M> {
        let excess = self.frames.len().saturating_sub(most);
        let is_idle =
            |it: &mut Frame<M>| !it.is_dirty && it.place.is_some_and(|it| it.file == file);
        self.frames.extract_if(.., is_idle).take(excess).map(|it| it.memory).collect()
    }

    /// Leaves the program some of the memory that the cache has taken.
    pub fn halve(&mut self) {
        self.most_frames = Self::LEAST_FRAMES.max(self.frames.len() / 2);
    }

    /// `len` leaves out the zeros at the chunk's end.
    pub fn begin_flush(&mut self, place: Place, len: u32, checksum: u64) {
        if len == 0 && self.pinned == Some(place) {
            // Its frame is being read, so it must not be used again yet.
            let frame = self.find(place).expect("it is dirty");
            self.frames[frame].is_dirty = false;
            return self.drop_stored(place.file, place.index..place.index + 1);
        } else if len == 0 {
            return self.discard(place.file, place.index..place.index + 1);
        }
        self.last_ticket += 1;
        let ticket = self.last_ticket;
        self.flushes.push_back(Flush {
            ticket,
            place,
            len,
            checksum,
            answer: None,
            is_sent: false,
        });
    }

    /// Whether enough flushes are unsent to share a sync and a commit. Fewer wait until the thread waits for them.
    pub fn has_batch(&self) -> bool {
        let unsent = self.flushes.iter().filter(|it| !it.is_sent && it.answer.is_none());
        unsent.count() >= MOST_FLUSHES.min(self.most_frames) / 2
    }

    /// The flushes that the node must now be asked for. A replay must ask for none, since it has their answers.
    pub fn take_unsent(&mut self) -> Vec<Flush> {
        let unanswered = self.flushes.iter_mut().filter(|it| it.answer.is_none());
        let take = |it: &mut Flush| (!std::mem::replace(&mut it.is_sent, true)).then(|| it.clone());
        unanswered.filter_map(take).collect()
    }

    /// The node may have forgotten what it was asked.
    pub fn repeat(&mut self) {
        self.flushes.iter_mut().for_each(|flush| flush.is_sent = false);
    }

    /// Takes the node's answers, some of which may be for flushes that have been called off.
    pub fn hear(&mut self, answers: Vec<(u64, Result<ChunkId, NoRoom>)>, horizon: ChunkId) {
        self.horizon = self.horizon.max(horizon);
        for (ticket, answer) in answers {
            match self.flushes.iter_mut().find(|it| it.ticket == ticket && it.answer.is_none()) {
                Some(flush) => flush.answer = Some(answer),
                None => self.garbage += u64::from(answer.is_ok()),
            }
        }
    }

    /// The oldest first.
    pub fn flushes(&self) -> impl Iterator<Item = &Flush> {
        self.flushes.iter()
    }

    /// What the disks have of these files' chunks that still count as changed. `None` until the node has answered.
    pub fn uncollected_bytes(&self, is_wanted: impl Fn(u64) -> bool) -> Option<u64> {
        let bytes = |flush: &Flush| match flush.answer {
            Some(Ok(_)) => Some(u64::from(flush.len)),
            None if flush.is_sent => None,
            _ => Some(0),
        };
        self.flushes.iter().filter(|it| is_wanted(it.place.file)).map(bytes).sum()
    }

    pub fn collect(&mut self, answer: &Result<ChunkId, NoRoom>) {
        let Flush { place, .. } = self.flushes.pop_front().expect("a flush is under way");
        let Ok(ChunkId(id)) = *answer else {
            // The others' refusals would be out of date once the program had made room.
            self.is_refused = true;
            return self.flushes.clear();
        };
        let (index, frame) = (place.index, self.find(place).expect("a flush keeps its frame"));
        self.frames[frame].is_dirty = false;
        self.horizon = self.horizon.max(ChunkId(id + 1));
        self.drop_stored(place.file, index..index + 1);
        self.tables.entry(place.file).or_default().insert(index..index + 1, id.wrapping_sub(index));
    }

    /// What a checkpoint needs, if it is captured now.
    pub fn needed(&self) -> Needed {
        let listed = self.tables.values().flat_map(|table| table.iter());
        let listed = listed.map(|(run, by)| run.start.wrapping_add(*by)..run.end.wrapping_add(*by));
        let heard = self.flushes.iter().filter_map(|it| it.answer.clone()?.ok());
        Needed::new(listed.chain(heard.map(|id| id.0..id.0 + 1)), self.horizon)
    }
}

#[test]
fn a_chunk_of_zeros_keeps_its_frame_through_a_flush_while_it_is_being_copied() {
    let (mut cache, place) = (Cache::new(2), Place { file: 1, index: 0 });
    cache.add_file(1);
    cache.add("frame");
    cache.assign(0, place);
    cache.touch(place, true, true);
    cache.pinned = Some(place);
    cache.begin_flush(place, 0, 0);
    assert_eq!((cache.memory(place), cache.changed().count()), (Some(&"frame"), 0));
    let other = cache.next_step(Place { file: 1, index: 1 }, true);
    assert_eq!(other, Some(Step::Grow { is_needed: true }));
}
