//! What a thread asks for, apart from receiving.
//!
//! Invariant: a call that returns `Pending` has done nothing that the thread could notice, so it
//! can be made again with the same arguments, here or after a move. It is worth making again when
//! [`Effects::wake`] is set. Whether a call blocks is never logged, since the thread cannot tell.

use super::limits::{
    CRAMPED_DELAY, CRAMPED_REPORT_GAP, LARGEST_WRITE_BYTES, RATION_BYTES, log_bytes,
};
use super::log::Entry;
use super::outbox::Admission;
use super::post::Key;
use super::{Effects, MailError, ThreadIo};
use crate::wire::control::Stream;
use crate::wire::worker::{Event, Need};
use std::task::{Poll, ready};
use tidewater_abi::MAX_MESSAGE_BYTES;
use tidewater_model::{Extent, ThreadId};
use tidewater_sabotage::{Bug, planted};

impl ThreadIo {
    /// Blocks while the receiver is far behind, while too much awaits receivers' checkpoints, or
    /// while the worker has no room.
    pub fn try_send(
        &mut self,
        to: ThreadId,
        port: u64,
        bytes: &[u8],
        fx: &mut Effects,
    ) -> Poll<Result<(), MailError>> {
        self.check_exists(to)?;
        let (key, len) = (Key { peer: to, port }, bytes.len() as u64);
        let unread = if to == self.me() { self.inbox.bytes_on(key) } else { 0 };
        if unread + len > MAX_MESSAGE_BYTES {
            return Poll::Ready(Err(MailError::TooLarge));
        }
        self.call_on_others(fx, |io, fx| {
            io.sending = true;
            if to != io.me() {
                let has_spare_room = fx.spare_bytes.is_none_or(|spare_bytes| len < spare_bytes);
                let post = &mut fx.post(io.identity);
                let admission = io.outbox.admits(key, len, io.size_bytes, has_spare_room, post);
                if admission == Admission::GivenSpareRoom {
                    fx.wished_bytes = len + 1;
                }
                if admission != Admission::Now {
                    io.cramped = None;
                    return Poll::Pending;
                }
            }
            if fx.free_bytes.is_some_and(|free_bytes| len >= free_bytes) {
                io.resend_at.get_or_insert(fx.now + CRAMPED_DELAY);
                fx.lacking_bytes = len + 1;
                let (since, tell_at) = io.cramped.get_or_insert((fx.now, fx.now + CRAMPED_DELAY));
                if *tell_at <= fx.now {
                    *tell_at = fx.now + CRAMPED_REPORT_GAP;
                    fx.events.push(Event::NoRoom {
                        least_bytes: len + 1,
                        waited: fx.now.saturating_sub(*since),
                    });
                }
                return Poll::Pending;
            }
            (io.cramped, io.sending) = (None, false);
            if to == io.me() {
                // It rolls back with its receiver, so it needs no numbering, keeping or log.
                io.inbox.push_own(key, bytes);
                io.own_sends += 1;
                io.note_news(fx);
                return Poll::Ready(Ok(()));
            }
            ready!(io.mark_before_send(fx));
            ready!(io.mark_unpreempted(fx));
            io.hold(key, bytes, fx);
            Poll::Ready(Ok(()))
        })
    }

    /// A child's id, without waiting for its birth. `None`: see [`Self::refusal`].
    pub fn try_spawn(&mut self, fx: &mut Effects) -> Poll<Option<ThreadId>> {
        if self.commits.is_some() {
            self.refusal = "a rank that has `--cpus` cannot spawn; run the job without it".into();
            return Poll::Ready(None);
        }
        self.call_on_others(fx, |io, fx| {
            if io.children.is_full() || io.must_wait_to_spawn() {
                return Poll::Pending;
            }
            let child = match ready!(io.try_spawn_inline(fx)) {
                Some(child) => child,
                None => match ready!(io.ask_node(Need::Child, fx)) {
                    Entry::Child(Ok(child)) if io.is_foreseen(child) => child,
                    Entry::Child(Ok(child)) => {
                        io.children.add(child, io.log.need());
                        io.gather_until.get_or_insert(fx.now + super::limits::GATHER_CHILDREN);
                        child
                    }
                    Entry::Child(Err(refusal)) => {
                        io.refusal = refusal;
                        return Poll::Ready(None);
                    }
                    _ => return io.asked_otherwise(fx),
                },
            };
            io.inbox.on_spawn(child);
            io.family_mail.on_spawn(child);
            io.inlining().policy.on_spawn(child, fx.now);
            Poll::Ready(Some(child))
        })
    }

    /// For a reason that follows from the thread's own history.
    pub fn refuse_spawn(&mut self, why: String) {
        self.refusal = why;
    }

    /// Why the last spawn was refused.
    pub fn refusal(&self) -> &str {
        &self.refusal
    }

    /// Blocks until a capture that was taken after the call is confirmed.
    pub fn try_checkpoint(&mut self, fx: &mut Effects) -> Poll<()> {
        self.call(fx, |io, fx| {
            let awaits_commit = io.saves.is_call_confirmed()
                && io.coupling.as_ref().is_some_and(|coupling| coupling.awaits_commit());
            if !awaits_commit && io.saves.call(&mut fx.events) {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        })
    }

    /// Returns how many bytes were taken, which depends on their number alone.
    pub fn try_write(&mut self, stream: &Stream, bytes: &[u8], fx: &mut Effects) -> Poll<usize> {
        let bytes = &bytes[..bytes.len().min(LARGEST_WRITE_BYTES as usize)];
        if self.is_stopped() {
            return self.write_after_stop(stream, bytes, fx);
        }
        self.call(fx, |io, fx| {
            if io.is_inline() {
                io.fail_inline(0, fx);
                return Poll::Pending;
            }
            io.output.is_rationed = fx.is_rationed();
            if io.output.is_full() || !io.prepare_to_write(fx) {
                return Poll::Pending;
            }
            if !bytes.is_empty() {
                ready!(io.mark_unpreempted(fx));
                let point = if planted(Bug::ShowUnstableOutput) { 0 } else { io.need_certainty() };
                io.output.write(stream, bytes, point, fx.now);
                io.commits.iter_mut().for_each(|it| it.note_write(fx.now));
                io.results.has_unfinished_line = io.parent.is_some() && !bytes.ends_with(b"\n");
            }
            Poll::Ready(bytes.len())
        })
    }

    /// The time to show the thread. It never goes back, though machines' clocks differ.
    pub fn try_clock(&mut self, wall_ns: u64, fx: &mut Effects) -> Poll<u64> {
        self.call(fx, |io, fx| {
            let elapsed = Entry::Clock(wall_ns.saturating_sub(io.clock_ns));
            let Entry::Clock(elapsed_ns) = ready!(io.decide(elapsed, fx)) else {
                return io.asked_otherwise(fx);
            };
            io.clock_ns += elapsed_ns;
            Poll::Ready(io.clock_ns)
        })
    }

    /// A number that only some runs have, as a replay finds out. Once there is none, [`Self::try_clock`] must follow.
    pub fn try_observe_before_clock(
        &mut self,
        value: Option<u64>,
        fx: &mut Effects,
    ) -> Poll<Option<u64>> {
        self.call(fx, |io, fx| {
            let value = match ready!(io.replayed(fx)) {
                Some(Entry::Observed(logged)) => Some(logged),
                Some(_) => None,
                None => value,
            };
            Poll::Ready(value.inspect(|&it| _ = io.commit(Entry::Observed(it))))
        })
    }

    /// Sends the log to its holders, though nothing waits for it.
    pub fn secure_log(&mut self, fx: &mut Effects) {
        self.step(fx, |io, _| io.need_certainty());
    }

    /// Any other number that could differ between two runs.
    pub fn try_observe(&mut self, value: u64, fx: &mut Effects) -> Poll<u64> {
        self.call(fx, |io, fx| match ready!(io.decide(Entry::Observed(value), fx)) {
            Entry::Observed(value) => Poll::Ready(value),
            _ => io.asked_otherwise(fx),
        })
    }

    /// Raises the thread's charge. When this is called must depend on the thread's history alone.
    pub fn try_memory(
        &mut self,
        charge_bytes: u64,
        is_exact: bool,
        fx: &mut Effects,
    ) -> Poll<Result<(), String>> {
        let need = Need::Memory { charge_bytes, is_exact };
        self.call(fx, |io, fx| match ready!(io.ask_node(need, fx)) {
            Entry::Memory(asked, answer) if asked == charge_bytes => Poll::Ready(answer),
            _ => io.asked_otherwise(fx),
        })
    }

    /// Lowers the thread's charge. When this is called must depend on the thread's history alone.
    pub fn shrink(&mut self, charge_bytes: u64, fx: &mut Effects) {
        if self.commits.is_some() {
            // Another of its OS threads may have asked for more. The node must not end up below what that one is told.
            if let Some(Need::Memory { .. }) = self.need {
                return;
            }
            self.answer.take_if(|it| matches!(it, Entry::Memory(..)));
        }
        fx.events.push(Event::Shrunk { charge_bytes });
        self.step(fx, |io, fx| {
            let shrunk = Entry::Shrunk(charge_bytes);
            if !io.log.is_replaying() {
                io.log.append(&shrunk);
            } else if io.log.read() != Some(shrunk) {
                io.diverged(io.me(), "made other calls", fx);
            }
        });
    }

    /// Asks for an extent of this class, and returns all that the thread may now use.
    pub fn try_extents(&mut self, len: u64, fx: &mut Effects) -> Poll<Vec<Extent>> {
        self.call(fx, |io, fx| match ready!(io.ask_node(Need::Extent { len }, fx)) {
            Entry::Extents(extents) => Poll::Ready(extents),
            _ => io.asked_otherwise(fx),
        })
    }

    /// The charge that has been granted but that the thread has yet to hear of, if there is one.
    pub fn promised_charge(&self) -> Option<u64> {
        self.answer.clone()?.new_charge()
    }

    /// What the thread will be charged when its replay ends, if the replay changes that.
    pub fn final_charge(&self) -> Option<u64> {
        self.log.final_charge()
    }

    /// The highest charge that is granted in the rest of its replay.
    pub fn peak_charge(&self) -> u64 {
        self.log.unread().filter_map(Entry::new_charge).max().unwrap_or(0)
    }

    /// How many children the thread has been granted since its birth, heard of yet or not.
    pub fn promised_children(&self) -> u64 {
        let unheard = self.log.unread().chain(self.answer.clone());
        let unheard =
            unheard.filter(|entry| matches!(entry, &Entry::Child(Ok(it)) if !self.is_foreseen(it)));
        self.children.spawned() + unheard.count() as u64
    }

    pub(super) fn check_exists(&self, thread: ThreadId) -> Result<(), MailError> {
        match thread.rank() {
            Some(rank) if rank >= self.ranks => Err(MailError::NoSuchThread),
            _ => Ok(()),
        }
    }

    pub(super) fn call<T>(
        &mut self,
        fx: &mut Effects,
        call: impl FnOnce(&mut Self, &mut Effects) -> Poll<T>,
    ) -> Poll<T> {
        self.step(fx, call).unwrap_or(Poll::Pending)
    }

    fn ask_node(&mut self, mut need: Need, fx: &mut Effects) -> Poll<Entry> {
        if self.commits.is_some() {
            self.answer = self.answer.take().and_then(|answer| answer_for(need, answer));
        }
        let answer = match ready!(self.replayed(fx)) {
            // The answer stands, but this node has yet to set the memory aside.
            Some(Entry::Memory(charge_bytes, Ok(()))) => {
                need = Need::Regain { charge_bytes };
                self.answer.take().map(|_| Entry::Memory(charge_bytes, Ok(())))
            }
            logged => logged.or_else(|| self.answer.take()),
        };
        if let Some(answer) = answer {
            return Poll::Ready(self.commit(answer));
        }
        self.await_node(need, fx)
    }

    /// OS threads that run in parallel may each need something. They take turns, since every answer wakes them all.
    pub(super) fn await_node<T>(&mut self, need: Need, fx: &mut Effects) -> Poll<T> {
        let is_anothers_turn = self.commits.is_some() && self.need.is_some();
        if !is_anothers_turn && self.need.replace(need).is_none() {
            fx.events.push(Event::Need(need));
        }
        Poll::Pending
    }

    /// Logs `fresh` and returns it, unless a replay has the answer.
    pub(super) fn decide(&mut self, fresh: Entry, fx: &mut Effects) -> Poll<Entry> {
        let answer = ready!(self.replayed(fx)).unwrap_or(fresh);
        Poll::Ready(self.commit(answer))
    }

    /// The thread is about to be given this answer, which [`Self::replayed`] gave or made room for.
    pub(super) fn commit(&mut self, answer: Entry) -> Entry {
        self.is_preemptible = false;
        if self.log.is_replaying() {
            self.log.read();
        } else if answer == Entry::TimedOut && !self.is_v1 {
            self.log.append_timeout();
        } else {
            self.log.append(&answer);
        }
        answer
    }

    /// The answer that a replay has next, left unread. `None`: a new one may be logged. Blocks
    /// while the log is full.
    pub(super) fn replayed(&mut self, fx: &mut Effects) -> Poll<Option<Entry>> {
        // Its stop has let out lines that a new answer could contradict.
        if self.results.replays_mail && !self.is_replaying_an_answer() {
            return Poll::Pending;
        }
        if self.logged_output_hash != self.output.hash() {
            self.logged_output_hash = self.output.hash();
            let wrote = Entry::Wrote(self.output.hash());
            if !self.log.is_replaying() {
                self.log.append(&wrote);
            } else if self.log.read() != Some(wrote) {
                self.diverged(self.me(), "wrote other output", fx);
                return Poll::Pending;
            }
        }
        self.check_sends(fx);
        if self.is_broken() {
            return Poll::Pending;
        }
        if self.log.is_replaying() {
            let Some(entry) = self.log.unread().next() else { return self.asked_otherwise(fx) };
            if matches!(entry, Entry::Sent { .. }) {
                self.diverged(self.me(), "sent fewer messages", fx);
                return Poll::Pending;
            }
            if matches!(entry, Entry::Printed(_)) {
                self.diverged(self.me(), "wrote other output", fx);
                return Poll::Pending;
            }
            return Poll::Ready(Some(entry));
        }
        self.make_room_in_log(fx).map(|()| None)
    }

    /// Asks for a checkpoint if the log is long, and blocks while it is full.
    pub(super) fn make_room_in_log(&mut self, fx: &mut Effects) -> Poll<()> {
        let (length, bound) = (self.log.bytes_since_checkpoint(), log_bytes(self.size_bytes));
        let full = length >= 4 * bound;
        if length >= bound && !self.saves.is_under_way() {
            self.saves.ask(full, &mut fx.events);
        }
        let is_past_ration = fx.is_rationed() && self.log.buffered_bytes() >= RATION_BYTES;
        if is_past_ration {
            self.log.need();
        }
        if full || is_past_ration { Poll::Pending } else { Poll::Ready(()) }
    }

    pub(super) fn asked_otherwise<T>(&mut self, fx: &mut Effects) -> Poll<T> {
        self.diverged(self.me(), "made other calls", fx);
        Poll::Pending
    }
}

/// What this answer says about `need`, if it was another OS thread that asked.
fn answer_for(need: Need, answer: Entry) -> Option<Entry> {
    match (need, answer) {
        (Need::Memory { charge_bytes, .. }, Entry::Memory(asked, answer)) => {
            let applies = asked == charge_bytes || asked > charge_bytes && answer.is_ok();
            applies.then_some(Entry::Memory(charge_bytes, answer))
        }
        (Need::Extent { .. }, extents @ Entry::Extents(_)) => Some(extents),
        _ => None,
    }
}
