//! What a call does when nothing comes: it eases flow control, or finds that nothing ever will.
//!
//! A program may not count on a standard send being buffered, but many do. So a send that waits for
//! its receive goes without it in four cases:
//!
//! - It is short, and fits in a reserve beyond the window. Its receive may be posted already, at a
//!   rank that is not listening.
//! - It is tiny, and has waited for a time that grows with the window. Other MPIs never hold those back.
//! - A [`Chase`] has proved that it waits for itself, so that nothing else could end the wait.
//! - The whole job has stood still for a long time, as when its receiver waits for a third rank. The program is
//!   then known to be wrong, so at every rank that hears of it, such sends go as soon as they stall.
//!
//! A rank that polls is neither blocked nor still, so for that see [`super::overflow`].
//!
//! Every time that this depends on is logged, so a replay decides the same.

use super::flow::{Link, SHORT_BYTES, WINDOW_BYTES, cost};
use super::progress::Goal;
use super::{Engine, Mode, Status};
use crate::process::{self, bytes_in, fatal};
use crate::wire::{self, Chase, Frame, Serial, Silence};
use alloc::vec::Vec;
use core::{mem, time::Duration};

const RESERVE_BYTES: usize = WINDOW_BYTES;
/// Sends that were only polled may have filled the reserve, so it grows for a send that goes on waiting.
const RESERVE_BYTES_A_SECOND: u64 = 16_000;
pub const TINY_BYTES: usize = 4 << 10;
/// How fast the window of a rank that is not heard widens, for tiny messages.
const WIDENING_BYTES_A_SECOND: u64 = 5_000_000;
const REPORTED_AFTER: Duration = Duration::from_millis(100);
const BETWEEN_ROLL_CALLS: Duration = Duration::from_secs(5);
/// Once one rank has ended, a roll call waits so long for each other to say that it has.
const ANSWER_TIME: Duration = Duration::from_millis(100);
/// A wait is woken about once a second while its job stands still. A job that only lacks room for
/// mail gets that well before so many wakes, and must not be made to send more.
const WAKES_OF_A_DEADLOCK: u32 = 20;
const MOST_BETWEEN_WAKES: Duration = Duration::from_secs(5);
const WIDE_BYTES: usize = 64 << 20;

/// Counts a wait's wakes in a row.
#[derive(Clone, Copy, Default)]
pub struct Standstill {
    wakes: u32,
    last_at: Duration,
}

impl Engine {
    /// A long wait has timed out. Returns whether one of its sends has gone.
    pub(super) fn end_standstill(&mut self, goal: &mut Goal) -> bool {
        let Some((to, serial)) = goal.requests.iter().find_map(|&it| self.unmatched_send(it))
        else {
            return false;
        };
        let (now, Standstill { wakes, last_at }) = (process::now(), goal.standstill);
        let wakes = if now < last_at + MOST_BETWEEN_WAKES { wakes + 1 } else { 0 };
        goal.standstill = Standstill { wakes, last_at: now };
        if wakes >= WAKES_OF_A_DEADLOCK {
            let len = self.link(to).send(serial).len;
            self.wire.note_deadlock(len.max(1));
            // Such a deadlock takes long to find, so the window is not widened step by step.
            self.link(to).widened_bytes += WIDE_BYTES;
            self.release(to, serial);
        }
        wakes >= WAKES_OF_A_DEADLOCK
    }

    /// A poll has failed for some time. Returns whether anything has changed.
    pub(super) fn check_poll(&mut self, goal: &Goal) -> bool {
        if self.ease_sends(goal) {
            return true;
        }
        let now = process::now();
        self.take_in_overflow(now);
        self.wake_waiters(now);
        if now < *self.polls.roll_call_at.get_or_insert(now + BETWEEN_ROLL_CALLS) {
            return false;
        }
        self.polls.roll_call_at = Some(now + BETWEEN_ROLL_CALLS);
        self.call_the_roll(goal)
    }

    /// Returns whether one of the goal's sends has gone.
    pub(super) fn ease_sends(&mut self, goal: &Goal) -> bool {
        let mut now = None;
        for &request in goal.requests {
            let Some((to, serial)) = self.unmatched_send(request) else { continue };
            if self.release_after_deadlock(to, serial) {
                return true;
            }
            let (now, link) = (*now.get_or_insert_with(process::now), self.link(to));
            let (window_bytes, used_bytes) = (link.window_bytes(), link.used_bytes);
            let send = link.send(serial);
            let (len, stalled) =
                (send.len, now.saturating_sub(*send.stalled_at.get_or_insert(now)));
            let reserve_bytes = RESERVE_BYTES + bytes_in(stalled, RESERVE_BYTES_A_SECOND);
            if len <= TINY_BYTES {
                if bytes_in(stalled, WIDENING_BYTES_A_SECOND) >= window_bytes {
                    self.release(to, serial);
                    return true;
                }
            } else if len <= SHORT_BYTES && used_bytes + cost(len) <= window_bytes + reserve_bytes {
                self.serve(to, serial, len);
                return true;
            }
            if goal.waits && goal.requests.len() == 1 && stalled >= 2 * send.chased_after {
                (send.chased_after, send.is_reported) = (stalled, true);
                let chase = Chase { origin: (wire::me(), serial), via: Some(serial), hops: 0 };
                self.post(to, Frame::Chase(chase), &[]);
            } else if !send.is_reported && stalled >= REPORTED_AFTER {
                self.report_stalled_sends();
            }
        }
        false
    }

    /// A call that tests several requests stops at the first that is pending, so this reports all.
    fn report_stalled_sends(&mut self) {
        for request in Vec::from_iter(self.links.values().flat_map(Link::sending)) {
            if let Some((to, serial)) = self.unmatched_send(request)
                && to != wire::me()
                && !mem::replace(&mut self.link(to).send(serial).is_reported, true)
            {
                self.post(to, Frame::Stalled { serial }, &[]);
            }
        }
    }

    /// Lets a send go if the like of it has stopped the job before. A window is widened only once for that.
    fn release_after_deadlock(&mut self, to: u32, serial: Serial) -> bool {
        let len = self.link(to).send(serial).len;
        let is_wide = len <= SHORT_BYTES && self.link(to).widened_bytes >= WIDE_BYTES;
        let goes = self.wire.has_deadlocked(len) && !is_wide;
        if goes {
            self.link(to).widened_bytes += if len <= SHORT_BYTES { WIDE_BYTES } else { 0 };
            self.release(to, serial);
        }
        goes
    }

    /// Passes a chase on if this rank can do nothing until its own wait ends. It follows an offer on
    /// its stream, so an offer that is still unmatched here does hold its sender up.
    pub(super) fn on_chase(&mut self, sender: u32, chase: Chase, goal: &Goal) {
        let Chase { origin, via, hops } = chase;
        if via.is_some_and(|serial| self.find_offer(sender, serial).is_none()) {
            return;
        }
        let (send, is_receiving) = match *goal.requests {
            [] => (None, true),
            [request] => {
                let is_posted = self.posted.iter().any(|&(_, posted)| posted == request);
                (self.unmatched_send(request), is_posted)
            }
            _ => return,
        };
        match send.map(|(to, serial)| (to, (wire::me(), serial))) {
            Some((to, own)) if own == origin => self.release(to, own.1),
            // Only the chase of a cycle's highest rank need get round it.
            Some((to, own)) if via.is_some() && origin.0 != own.0 && hops < wire::size() => {
                let (origin, hops) = if own > origin { (own, 0) } else { (origin, hops + 1) };
                self.post(to, Frame::Chase(Chase { origin, via: Some(own.1), hops }), &[]);
            }
            None if is_receiving && origin.0 == sender && self.only_rank(goal) == Some(sender) => {
                self.post(sender, Frame::Chase(Chase { via: None, ..chase }), &[]);
            }
            _ => {}
        }
    }

    /// The program counts on this send being buffered, and so most likely on the next.
    fn release(&mut self, to: u32, serial: Serial) {
        let link = self.link(to);
        match link.send(serial).len {
            ..=SHORT_BYTES => link.widened_bytes += link.window_bytes(),
            len => link.eager_bytes = len,
        }
        let len = link.send(serial).len;
        self.serve(to, serial, len);
        self.send_queued(to);
    }

    /// Fails if all who could end the wait have ended, but drops a standard send to one that has.
    /// Returns whether anything has changed.
    pub(super) fn call_the_roll(&mut self, goal: &Goal) -> bool {
        let (me, mut patience, mut last) = (wire::me(), Duration::ZERO, None);
        for peer in Vec::from_iter(self.peers(goal)) {
            let ranks = peer.ranks();
            if !goal.waits && ranks == [me] {
                return false;
            }
            for rank in ranks.into_iter().filter(|&rank| rank != me) {
                if !self.link(rank).has_ended && !self.has_left(rank, goal) {
                    match self.wire.next(Some(rank), Some(patience)) {
                        Ok(arrival) => {
                            self.take_in(arrival);
                            return true;
                        }
                        Err(Silence::TimedOut) => return false,
                        Err(Silence::Ended) => self.link(rank).has_ended = true,
                    }
                }
                (patience, last) = (ANSWER_TIME, Some(rank));
            }
        }
        for &request in goal.requests.iter().filter(|&&request| request != 0) {
            let request = self.requests.get(request);
            if let (Mode::Send | Mode::Buffered, Some((to, serial))) =
                (request.transfer.mode, request.offer)
            {
                self.drop_send(to, serial, Status::EMPTY);
                return true;
            }
        }
        match (last, self.only_rank(goal)) {
            (None, _) => fatal!("it waits for a message that only it could send"),
            (_, Some(rank)) => {
                fatal!("rank {rank} has ended without sending what this call waits for")
            }
            _ => fatal!("every rank that could send what this call waits for has ended"),
        }
    }
}
