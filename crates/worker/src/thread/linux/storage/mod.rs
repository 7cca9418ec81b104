//! Draws on the tenant's storage before a call adds to what the thread will store, so that all of it can be delivered.
//!
//! The leader grants the thread room for its files and its printing, with some to grow in. A call that fits in what is
//! spare goes ahead. For any other the files are [counted](sizes), and the leader is asked if they still do not fit.
//!
//! Invariant: a call draws once, however often it is made again, so a replay asks where its original did.

mod mapped_holes;
mod sizes;

use super::tree::{Node, delivered_name, inside};
use crate::thread::{Lock, Outcome, Stop, Thread, ready};
use serde::{Deserialize, Serialize};
use sizes::{name_bytes, target_bytes};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tidewater_model::Behaviour;
use tidewater_model::units::Size;
use tidewater_protocol::chunks::{CHUNK_BYTES, LARGEST_FILE_BYTES, NoRoom, Place, Runs};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::chunks::{ChunkEvent, RoomPurpose, RoomRequest};
use tidewater_protocol::wire::worker::Event;

/// Files leave so much of a grant, or this part of each rank's room, so that a program can say why a write failed.
const LAST_WORDS_BYTES: u64 = 16 << 10;
const LAST_WORDS_DIVISOR: u64 = 64;
const LEAST_AHEAD_BYTES: u64 = 256 << 10;
/// The controllers' records add less than this part to a file.
const FRAMING_DIVISOR: u64 = 1024;
/// Printing comes in shorter records.
const PRINT_FRAMING_DIVISOR: u64 = 64;
const PRINT_FRAMING_BYTES: u64 = 1024;
/// Room is returned once this part of the grant may be free.
const RETURN_DIVISOR: u64 = 16;

/// It stays empty if the tenant had no limit when the job began.
#[derive(Default, Serialize, Deserialize)]
pub struct Storage {
    /// The grant, less what has been printed since.
    granted_bytes: u64,
    /// At least so much of that is not in use.
    spare_bytes: u64,
    peak_bytes: u64,
    /// By how much files have shrunk since they were last counted.
    freed_bytes: u64,
    /// Some of the files that are not delivered.
    scratch: BTreeSet<u64>,
    /// The lengths of chunks that were stored without zeros at their ends.
    short: BTreeMap<Place, u32>,
    /// By file, the indexes of its [holes in memory](mapped_holes).
    holes: BTreeMap<u64, Runs<()>>,
    /// Those of them that have had a store, and are yet to be drawn for.
    filled: BTreeSet<Place>,
    /// What the call in hand has drawn for, and how much of that its files may be yet to take.
    drawn: BTreeMap<Use, u64>,
    /// It has been refused, and asks again once its changed chunks are stored, which may take less.
    is_storing: bool,
    #[serde(skip)]
    request: Option<Request>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Use {
    Name,
    Link,
    Copy,
    Rename,
    Write,
    Blocks,
    Stores,
    Print,
}

struct Request {
    /// What had been printed and not stored, and so was asked for too.
    printed_bytes: u64,
    answer: Option<u64>,
}

impl Storage {
    pub fn end_call(&mut self) {
        self.drawn.clear();
    }

    /// A call that copies may write again.
    pub(super) fn end_write(&mut self) {
        self.drawn.retain(|it, _| !matches!(it, Use::Write | Use::Print));
    }

    pub(super) fn hear(&mut self, bytes: u64) {
        self.request.iter_mut().for_each(|it| it.answer = Some(bytes));
    }

    pub(super) fn forget_request(&mut self) {
        self.request = None;
    }

    /// How many entries it has that grow with the files' lengths.
    pub(super) fn entries(&self) -> usize {
        self.short.len()
    }
}

impl Thread {
    /// Must come before the file is written in `range`, or with an empty one before it is made so long.
    pub(super) fn draw_for_write(
        &mut self,
        file: u64,
        range: Range<u64>,
        fx: &mut Effects,
    ) -> Outcome<()> {
        if range.end > LARGEST_FILE_BYTES {
            return Ok(());
        }
        let growth = |this: &mut Self, names| this.growth_by_write(file, range.clone(), names);
        self.draw(Use::Write, Some(file), fx, growth)?;
        self.fill_mapped_holes(file, range);
        Ok(())
    }

    /// Must come before the file's chunks up to `end` become blocks.
    pub(super) fn draw_for_blocks(&mut self, file: u64, end: u64, fx: &mut Effects) -> Outcome<()> {
        self.draw(Use::Blocks, Some(file), fx, |this, names| {
            this.growth_by_blocks(file, end, names)
        })
    }

    pub(super) fn draw_for_printing(&mut self, bytes: u64, fx: &mut Effects) -> Outcome<()> {
        self.draw(Use::Print, None, fx, |_, _| bytes)
    }

    pub(super) fn draw_for_name(&mut self, path: &str, fx: &mut Effects) -> Outcome<()> {
        self.draw(Use::Name, None, fx, |this, _| this.delivered_len(path).map_or(0, name_bytes))
    }

    pub(super) fn draw_for_target(
        &mut self,
        path: &str,
        len: usize,
        fx: &mut Effects,
    ) -> Outcome<()> {
        self.draw(Use::Link, None, fx, |this, _| {
            this.delivered_len(path).map_or(0, |_| target_bytes(len))
        })
    }

    /// Each name is delivered with a copy of what the file has in memory.
    pub(super) fn draw_for_link(&mut self, file: u64, path: &str, fx: &mut Effects) -> Outcome<()> {
        self.draw(Use::Link, None, fx, |this, _| {
            this.delivered_len(path).map_or(0, |_| this.bytes_for_each_name(file))
        })?;
        self.system.v4.storage.scratch.remove(&file);
        Ok(())
    }

    /// Must come before the file takes all the names of `old`.
    pub(super) fn draw_for_copy(&mut self, old: &Node, file: u64, fx: &mut Effects) -> Outcome<()> {
        self.draw(Use::Copy, None, fx, |this, _| {
            let names = this.state.process.tree.made.iter().filter(|(_, node)| *node == old);
            let each = |len| name_bytes(len) + this.bytes_for_each_name(file);
            names.filter_map(|(path, _)| this.delivered_len(path)).map(each).sum()
        })?;
        // An exit may copy several.
        self.system.v4.storage.drawn.remove(&Use::Copy);
        self.system.v4.storage.scratch.remove(&file);
        Ok(())
    }

    /// Scratch files may become results. A result's new name alone is never refused, so that one can be put in place.
    pub(super) fn draw_for_renames(
        &mut self,
        moves: &[(&str, &str)],
        fx: &mut Effects,
    ) -> Outcome<()> {
        let growth = |this: &mut Self, _| {
            let (made, mut bytes) = (&this.state.process.tree.made, 0);
            for &(from, to) in moves {
                let moved = made.get_key_value(from).into_iter().chain(made.range(inside(from)));
                for (path, node) in moved {
                    let new = this.delivered_len(&format!("{to}{}", &path[from.len()..]));
                    bytes += match (this.delivered_len(path), new, node) {
                        (None, Some(new), &Node::Written(file)) => {
                            name_bytes(new) + this.bytes_for_each_name(file)
                        }
                        (None, Some(new), Node::Link { target, .. }) => {
                            name_bytes(new) + target_bytes(target.len())
                        }
                        (None, Some(new), _) => name_bytes(new),
                        (Some(old), Some(new), _) if path != from => {
                            name_bytes(new).saturating_sub(name_bytes(old))
                        }
                        _ => 0,
                    };
                }
            }
            bytes
        };
        self.draw(Use::Rename, None, fx, growth)?;
        self.system.v4.storage.scratch.clear();
        Ok(())
    }

    /// A file has just become so much shorter, or has gone.
    pub(super) fn return_storage(&mut self, freed_bytes: u64, fx: &mut Effects) {
        self.shrink_forecast(freed_bytes);
        let storage = &mut self.system.v4.storage;
        let before = storage.granted_bytes;
        if before > 0 {
            storage.freed_bytes = storage.freed_bytes.saturating_add(freed_bytes);
        }
        if storage.freed_bytes > LEAST_AHEAD_BYTES.max(before / RETURN_DIVISOR) {
            let (used_bytes, kept_bytes) = (self.used_storage_bytes(), self.last_words_bytes());
            let storage = &mut self.system.v4.storage;
            storage.granted_bytes = before.min(used_bytes + kept_bytes);
            (storage.spare_bytes, storage.freed_bytes) =
                (storage.granted_bytes.saturating_sub(used_bytes), 0);
        }
        let may_leave_garbage = freed_bytes >= CHUNK_BYTES
            && self.system.chunks.is_some()
            && self.program.job.storage_bytes.is_some();
        let granted_bytes = self.system.v4.storage.granted_bytes;
        // A replay does not ask again for the room that it took later.
        if (granted_bytes < before || may_leave_garbage) && !self.io.is_replaying_an_answer() {
            let kept_bytes =
                granted_bytes + granted_bytes / FRAMING_DIVISOR + self.bytes_to_print();
            fx.events.push(Event::Chunks(ChunkEvent::ReturnRoom { kept_bytes }));
        }
    }

    pub(super) fn note_stored_chunk(&mut self, place: Place, len: u32) {
        self.system.v4.storage.short.remove(&place);
        if u64::from(len) < CHUNK_BYTES && self.draws_storage() {
            self.system.v4.storage.short.insert(place, len);
        }
    }

    pub(super) fn forget_storage_of(&mut self, file: u64) {
        let Storage { scratch, short, holes, filled, .. } = &mut self.system.v4.storage;
        let places = Place { file, index: 0 }..Place { file, index: u64::MAX };
        short.extract_if(places, |_, _| true).for_each(drop);
        filled.retain(|it| it.file != file);
        scratch.remove(&file);
        holes.remove(&file);
        self.system.additions.made_resident.remove(&file);
    }

    /// A rename frees the file that it replaces, before it has moved the one that it drew for.
    fn used_storage_bytes(&self) -> u64 {
        self.count_files() + self.system.v4.storage.drawn.values().sum::<u64>()
    }

    fn draws_storage(&self) -> bool {
        self.program.job.storage_bytes.is_some() && self.behaves_as(Behaviour::V4)
    }

    fn delivered_len(&self, path: &str) -> Option<usize> {
        delivered_name(path, &self.program.files.inputs).map(|name| name.len())
    }

    /// What its printing has yet to take. A replay may come to another number.
    fn bytes_to_print(&self) -> u64 {
        let bytes = self.io.unstored_output_bytes();
        bytes + bytes / PRINT_FRAMING_DIVISOR + PRINT_FRAMING_BYTES
    }

    fn last_words_bytes(&self) -> u64 {
        let room_bytes = self.program.job.storage_bytes.unwrap_or(0) / LAST_WORDS_DIVISOR;
        LAST_WORDS_BYTES.min(room_bytes.checked_div(self.io.ranks() - 1).unwrap_or(u64::MAX))
    }

    /// `growth` is what the call adds if `file` is delivered under so many names.
    fn draw(
        &mut self,
        purpose: Use,
        file: Option<u64>,
        fx: &mut Effects,
        growth: impl Fn(&mut Self, u64) -> u64,
    ) -> Outcome<()> {
        if !self.draws_storage() || self.system.v4.storage.drawn.contains_key(&purpose) {
            return Ok(());
        }
        let left_bytes = if purpose == Use::Print { 0 } else { self.last_words_bytes() };
        let may_be_result = file.filter(|it| !self.system.v4.storage.scratch.contains(it));
        let most_names = may_be_result.map_or(0, |it| self.modes.names(&Node::Written(it)).max(1));
        let mut bytes = growth(self, most_names.into());
        if self.system.v4.storage.request.is_some() {
            self.await_unlocked(Lock::Files)?;
        }
        if self.system.v4.storage.is_storing
            || bytes > 0 && bytes + left_bytes > self.system.v4.storage.spare_bytes
        {
            self.lock(Lock::Files)?;
            bytes = self.make_room(purpose, file, left_bytes, fx, growth)?;
        }
        let storage = &mut self.system.v4.storage;
        storage.spare_bytes -= bytes;
        let printed_bytes = if purpose == Use::Print { bytes } else { 0 };
        storage.granted_bytes -= printed_bytes;
        storage.drawn.insert(purpose, bytes - printed_bytes);
        Ok(())
    }

    /// Returns the exact growth, once that is spare. While it waits for the leader, it changes nothing.
    #[cold]
    fn make_room(
        &mut self,
        purpose: Use,
        file: Option<u64>,
        left_bytes: u64,
        fx: &mut Effects,
        growth: impl Fn(&mut Self, u64) -> u64,
    ) -> Outcome {
        loop {
            if self.system.v4.storage.is_storing {
                self.require_files()?;
                self.store_changed_chunks(fx)?;
            }
            let names = self.files_to_deliver().filter(|&it| Some(it) == file).count() as u64;
            let (bytes, mut used_bytes) = (growth(self, names), self.used_storage_bytes());
            // Truncating can leave a changed chunk that nothing drew for. That must not fail the job.
            if purpose == Use::Print {
                used_bytes = used_bytes.min(self.system.v4.storage.granted_bytes);
            }
            let wanted_bytes = used_bytes + bytes + left_bytes;
            if bytes > 0 && wanted_bytes > self.system.v4.storage.granted_bytes {
                let may_store = !self.system.v4.storage.is_storing
                    && self
                        .system
                        .chunks
                        .as_ref()
                        .is_some_and(|it| it.cache.changed().next().is_some());
                let purpose = match purpose {
                    _ if may_store => RoomPurpose::Try,
                    Use::Print => RoomPurpose::Print,
                    _ => RoomPurpose::Write,
                };
                if let Err(free_bytes) = self.ask_for_grant(wanted_bytes, purpose, fx)? {
                    self.system.v4.storage.is_storing = may_store;
                    if may_store {
                        continue;
                    }
                    self.refuse_for_storage(free_bytes)?;
                }
            }
            let storage = &mut self.system.v4.storage;
            storage.scratch.extend(file.filter(|_| names == 0));
            storage.spare_bytes = storage.granted_bytes.saturating_sub(used_bytes);
            storage.is_storing = false;
            return Ok(bytes);
        }
    }

    /// A refusal has what the thread could have had.
    fn ask_for_grant(
        &mut self,
        wanted_bytes: u64,
        purpose: RoomPurpose,
        fx: &mut Effects,
    ) -> Outcome<Result<(), u64>> {
        let ahead_bytes = [wanted_bytes, self.system.v4.storage.peak_bytes, self.io.output_bytes()];
        let ahead_bytes = ahead_bytes.into_iter().fold(LEAST_AHEAD_BYTES, u64::max);
        let framing_bytes = wanted_bytes / FRAMING_DIVISOR;
        let bytes = self.ask_for_room(wanted_bytes + framing_bytes, ahead_bytes, purpose, fx)?;
        let Some(more_bytes) = bytes.checked_sub(wanted_bytes + framing_bytes) else {
            return Ok(Err(bytes));
        };
        let storage = &mut self.system.v4.storage;
        storage.granted_bytes = wanted_bytes + more_bytes - more_bytes / FRAMING_DIVISOR;
        storage.peak_bytes = storage.peak_bytes.max(wanted_bytes);
        Ok(Ok(()))
    }

    /// The leader's answer, through the log.
    pub(super) fn ask_for_room(
        &mut self,
        wanted_bytes: u64,
        ahead_bytes: u64,
        purpose: RoomPurpose,
        fx: &mut Effects,
    ) -> Outcome {
        if !matches!(purpose, RoomPurpose::Forecast { .. }) {
            ready(self.io.try_use_chunks(fx))?;
        }
        let heard_bytes = match self.system.v4.storage.request {
            _ if self.io.is_replaying_an_answer() => 0,
            Some(Request { printed_bytes, answer }) => {
                answer.ok_or(Stop::Blocked)?.saturating_sub(printed_bytes)
            }
            None => {
                ready(self.io.try_void_lost_output(fx))?;
                let printed_bytes = self.bytes_to_print();
                self.system.v4.storage.request = Some(Request { printed_bytes, answer: None });
                let request = RoomRequest {
                    wanted_bytes: wanted_bytes + printed_bytes,
                    ahead_bytes,
                    purpose,
                };
                fx.events.push(Event::Chunks(ChunkEvent::FindRoom(request)));
                return Err(Stop::Blocked);
            }
        };
        let bytes = ready(self.io.try_observe(heard_bytes, fx))?;
        self.system.v4.storage.request = None;
        Ok(bytes)
    }

    pub(super) fn refuse_for_storage(&mut self, free_bytes: u64) -> Outcome<()> {
        self.refuse_write(NoRoom::Quota(format!(
            "its results would pass the {} that its tenant may still store; delete ended jobs \
             with `tidewater rm`, or raise the limit with `tidewater tenant set --max-storage`",
            Size(free_bytes)
        )))
    }
}
