//! A stand-in for a thread and its worker. A chunk's bytes are one number.

use std::collections::{BTreeMap, VecDeque};
use tidewater_protocol::chunks::{Cache, ChunkId, NoRoom, Place, Step};

pub const DELIVERED_FILE: u64 = 0;
pub const FILE_CHUNKS: u64 = 12;

#[derive(Clone)]
pub enum Logged {
    /// It decides the next call, so a copy whose log is lost goes another way.
    Dice(u64),
    Flushed(Result<ChunkId, NoRoom>),
}

#[derive(Clone)]
pub struct Guest {
    pub cache: Cache<u64>,
    /// What each frame holds, by the number that the cache knows it by.
    frames: Vec<u64>,
    /// What each place should hold.
    pub written: BTreeMap<Place, u64>,
    call: Option<u64>,
    /// Since its birth, and what a replay has yet to read.
    pub log: Vec<Logged>,
    pub unread: VecDeque<Logged>,
}

fn is_write(dice: u64) -> bool {
    (dice >> 16) % 16 < 10
}

impl Guest {
    pub fn new(frames: usize) -> Self {
        let mut cache = Cache::new(frames);
        (0..2).for_each(|file| cache.add_file(file));
        let (frames, written, call, log, unread) = Default::default();
        Self { cache, frames, written, call, log, unread }
    }

    pub fn whole_log(&self) -> impl Iterator<Item = &Logged> {
        self.log.iter().chain(&self.unread)
    }

    /// The chunks that it has, or that its replay will give it.
    pub fn chunks(&self) -> Vec<u64> {
        let places =
            (0..2).flat_map(|file| (0..FILE_CHUNKS).map(move |index| Place { file, index }));
        let listed = places.filter_map(|place| self.cache.stored_at(place));
        let logged = self.unread.iter().filter_map(|entry| match entry {
            Logged::Flushed(answer) => answer.clone().ok(),
            Logged::Dice(_) => None,
        });
        listed.chain(logged).map(|id| id.0).chain(self.cache.needed().known.numbers()).collect()
    }

    /// Makes a call, or goes on with one that blocked. Without dice it exits, and says whether that is done.
    pub fn run(
        &mut self,
        dice: Option<u64>,
        read: impl Fn(ChunkId) -> Option<u64>,
    ) -> Result<bool, String> {
        if self.call.is_none() {
            self.call = match self.unread.pop_front_if(|it| matches!(it, Logged::Dice(_))) {
                Some(Logged::Dice(dice)) => Some(dice),
                _ => dice,
            };
            self.log.extend(self.call.map(Logged::Dice));
        }
        let Some(dice) = self.call else {
            let step = self.cache.next_step_to_store(|file| file == DELIVERED_FILE);
            return Ok(step.map(|step| self.follow(step)).is_none());
        };
        let (place, kind) =
            (Place { file: dice % 2, index: (dice >> 8) % FILE_CHUNKS }, (dice >> 16) % 16);
        if kind == 0 {
            self.cache.discard(place.file, place.index..u64::MAX);
            self.written.retain(|it, _| it.file != place.file || it.index < place.index);
            self.call = None;
            return Ok(false);
        }
        let is_write = is_write(dice);
        while let Some(step) = self.cache.next_step(place, is_write) {
            if let Step::Fill { frame, chunk } = step {
                let value = chunk.map_or(Some(0), &read).ok_or("a chunk cannot be read")?;
                self.frames[*self.cache.assign(frame, place) as usize] = value;
            } else if !self.follow(step) {
                return Ok(false);
            }
        }
        let frame = &mut self.frames[*self.cache.memory(place).expect("it has come") as usize];
        if *frame != self.written.get(&place).copied().unwrap_or(0) {
            return Err(format!("{place:?} is not what was written"));
        } else if is_write {
            *frame = dice;
            self.written.insert(place, dice);
        }
        self.cache.touch(place, is_write, dice >> 24 & 1 == 0);
        self.call = None;
        Ok(false)
    }

    /// Says whether the call can go on.
    fn follow(&mut self, step: Step) -> bool {
        match step {
            Step::Fill { .. } => unreachable!("the caller fills"),
            Step::Flush(place) => self.cache.begin_flush(place, 1, 0),
            Step::Shrink(frame) => _ = self.cache.remove(frame),
            Step::Grow { is_needed: false } if self.log.len().is_multiple_of(5) => {
                self.cache.halve()
            }
            Step::Grow { .. } => {
                self.cache.add(self.frames.len() as u64);
                self.frames.push(0);
            }
            Step::Collect => {
                let heard = self.cache.flushes().next().and_then(|it| it.answer.clone());
                let entry = self.unread.pop_front().or(heard.map(Logged::Flushed));
                let Some(Logged::Flushed(answer)) = entry.clone() else { return false };
                self.log.extend(entry);
                self.cache.collect(&answer);
                self.call.take_if(|dice| answer.is_err() && is_write(*dice));
                return answer.is_ok();
            }
        }
        true
    }

    /// The tickets that the node must be asked to store, with their bytes.
    pub fn take_stores(&mut self) -> Vec<(u64, u64)> {
        let unsent = if self.unread.is_empty() { self.cache.take_unsent() } else { Vec::new() };
        unsent.into_iter().map(|flush| (flush.ticket, self.in_memory(flush.place))).collect()
    }

    pub fn in_memory(&self, place: Place) -> u64 {
        self.frames[*self.cache.memory(place).expect("it has a frame") as usize]
    }
}
