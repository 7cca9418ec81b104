//! Whose frames a call reads while it waits.
//!
//! MPI promises that a send and a receive that match will finish, whatever else their ranks wait
//! for. But listening to anyone is logged, and listening to one named rank is not. So a call listens
//! to anyone only if it awaits several ranks, or if another may be waiting for this one.

use super::behind_a_poll::Wakes;
use super::flow::{SHORT_BYTES, WINDOW_BYTES, cost};
use super::stall::Standstill;
use super::{Engine, Mode, Peer, Phase};
use crate::process::give_way;
use crate::wire::{self, Frame, Silence};
use alloc::collections::BTreeMap;
use core::time::Duration;
use tidewater_abi::Receive;

/// Every poll looks for mail. After `n` have failed in a row, one in `n / POLL_PATIENCE` also lets other
/// threads run, which takes a system call.
const POLL_PATIENCE: u32 = 64;
const MOST_POLLS_BETWEEN_YIELDS: u32 = 255;
/// How many calls may pass over a pending request before one looks for its message.
const CALLS_BETWEEN_LOOKS: u32 = 16;
/// One in so many looks that find nothing asks why.
const LOOKS_BETWEEN_CHECKS: u32 = 16;
/// A wait asks why after as long again as it has lasted. From its first roll call on, it does so
/// only when the job stands still, or a minute has passed.
const FIRST_CHECK: Duration = Duration::from_millis(20);
const FIRST_ROLL_CALL: Duration = Duration::from_secs(1);
const UNTIL_STALLED: Duration = Duration::from_nanos(Receive::UNTIL_STALLED);
/// Posted receives for this much need no attention: a sender can finish them without an answer.
const UNATTENDED_BYTES: usize = WINDOW_BYTES / 2;

/// What a call waits for: one of some requests, or a message to probe.
pub struct Goal<'a> {
    pub requests: &'a [i32],
    pub probed: Option<&'a Peer>,
    /// Otherwise the call is a poll.
    pub waits: bool,
    /// The sum of its timeouts, up to the first roll call.
    waited: Duration,
    pub standstill: Standstill,
    pub wakes: Wakes,
}

impl<'a> Goal<'a> {
    pub fn requests(requests: &'a [i32], waits: bool) -> Self {
        Self {
            requests,
            probed: None,
            waits,
            waited: Duration::ZERO,
            standstill: Standstill::default(),
            wakes: Wakes::None,
        }
    }

    pub fn message(from: &'a Peer, waits: bool) -> Self {
        Self { probed: Some(from), ..Self::requests(&[], waits) }
    }
}

/// Weighs the pending requests, by the rank at their other end if they name one.
pub struct Duties {
    by_rank: BTreeMap<u32, usize>,
    total_bytes: usize,
}

impl Duties {
    pub const fn new() -> Self {
        Self { by_rank: BTreeMap::new(), total_bytes: 0 }
    }

    fn add(&mut self, (rank, bytes): (Option<u32>, usize)) {
        self.total_bytes += bytes;
        rank.inspect(|&rank| *self.by_rank.entry(rank).or_default() += bytes);
    }

    pub fn remove(&mut self, duty: Option<(Option<u32>, usize)>) {
        let Some((rank, bytes)) = duty else { return };
        self.total_bytes -= bytes;
        rank.inspect(|&rank| *self.by_rank.entry(rank).or_default() -= bytes);
    }

    fn bytes_beyond(&self, rank: u32) -> usize {
        self.total_bytes - self.by_rank.get(&rank).unwrap_or(&0)
    }
}

pub struct Polls {
    failed: u32,
    until_yield: u32,
    passed_over: u32,
    empty_looks: u32,
    /// When a poll next asks whether its ranks have ended, in seconds.
    pub roll_call_at: Option<Duration>,
}

impl Polls {
    pub const fn new() -> Self {
        Self { failed: 0, until_yield: 0, passed_over: 0, empty_looks: 0, roll_call_at: None }
    }

    pub fn begin_afresh(&mut self) {
        (self.failed, self.until_yield) = (0, 0);
    }
}

impl Engine {
    /// The request is pending, and has been posted, made an offer or matched one.
    pub(super) fn note_duty(&mut self, request: i32) {
        let request = self.requests.get(request);
        let (len, rank) = (request.transfer.buffer.len(), request.peer().rank());
        let needs_answers =
            request.offer.is_some() || len > SHORT_BYTES || self.links_synchronous_sends;
        let duty = (rank, if needs_answers { UNATTENDED_BYTES + 1 } else { cost(len) });
        self.duties.remove(request.duty.take());
        if rank != Some(wire::me()) {
            self.duties.add(*request.duty.insert(duty));
        }
    }

    /// Now and then looks for mail for the pending requests, although others are complete. Most
    /// sends complete at once, so a receive that shares a list with them would otherwise never do so.
    pub fn catch_up(&mut self, requests: &[i32]) {
        if requests.iter().any(|&request| matches!(self.phase(request), Phase::Pending)) {
            self.polls.passed_over = (self.polls.passed_over + 1) % CALLS_BETWEEN_LOOKS;
            if self.polls.passed_over == 0
                && let Ok(arrival) = self.wire.next(None, Some(Duration::ZERO))
            {
                self.take_in(arrival);
            }
        }
    }

    /// Takes one step towards a goal that has not been reached. False if a poll can take none.
    pub(super) fn advance(&mut self, goal: &mut Goal) -> bool {
        if self.copy_own_send(goal) {
            return true;
        }
        if !goal.waits {
            return self.poll(goal);
        }
        let only_rank = self.only_rank(goal);
        if only_rank.is_some_and(|rank| self.has_left(rank, goal)) {
            return self.call_the_roll(goal);
        }
        let has_unmatched_send = goal.requests.iter().any(|&it| self.unmatched_send(it).is_some());
        // A chase or a watch may come from anyone.
        let hears_all = (has_unmatched_send && goal.waited > Duration::ZERO)
            || self.parting.is_some()
            || (self.links_synchronous_sends && self.links_cancel);
        let from = only_rank.filter(|&rank| {
            rank == wire::me() || !hears_all && self.duties.bytes_beyond(rank) <= UNATTENDED_BYTES
        });
        let first = has_unmatched_send.then_some(FIRST_CHECK);
        let first = first.or(from.is_none().then_some(FIRST_ROLL_CALL));
        let is_long = goal.waited >= FIRST_ROLL_CALL;
        let timeout =
            first.map(|first| if is_long { UNTIL_STALLED } else { goal.waited.max(first) });
        let is_woken = goal.wakes == Wakes::Fresh;
        let (from, timeout) = if is_woken { (None, Some(Duration::ZERO)) } else { (from, timeout) };
        match self.wire.next(from, timeout) {
            Ok(arrival) => {
                let (sender, frame) = (arrival.sender, arrival.frame);
                self.polls.begin_afresh();
                self.take_in(arrival);
                match frame {
                    Frame::Chase(chase) => self.on_chase(sender, chase, goal),
                    Frame::Polling if goal.wakes == Wakes::None => goal.wakes = Wakes::Some,
                    Frame::Polling => goal.wakes = Wakes::Fresh,
                    _ => {}
                }
                if is_long
                    && matches!(frame, Frame::Polling | Frame::Chase(_) | Frame::Stalled { .. })
                {
                    self.watch_for_polls(goal);
                }
            }
            Err(_) if is_woken => self.finish_wake(goal),
            Err(Silence::TimedOut) if is_long => {
                let _ =
                    self.ease_sends(goal) || self.call_the_roll(goal) || self.end_standstill(goal);
            }
            Err(Silence::TimedOut) => {
                goal.waited += timeout.unwrap_or_default();
                if !self.ease_sends(goal) && goal.waited >= FIRST_ROLL_CALL {
                    self.watch_for_polls(goal);
                    self.call_the_roll(goal);
                }
            }
            Err(Silence::Ended) => {
                self.link(from.unwrap_or_else(wire::me)).has_ended = true;
                self.call_the_roll(goal);
            }
        }
        true
    }

    /// A poll is logged anyway, and polls of several ranks in turn must not starve one.
    fn poll(&mut self, goal: &Goal) -> bool {
        let polls = &mut self.polls;
        if let Ok(arrival) = self.wire.next(None, Some(Duration::ZERO)) {
            polls.begin_afresh();
            self.take_in(arrival);
            return true;
        }
        polls.failed = polls.failed.saturating_add(1);
        if polls.until_yield > 0 {
            polls.until_yield -= 1;
            return false;
        }
        polls.until_yield = (polls.failed / POLL_PATIENCE).min(MOST_POLLS_BETWEEN_YIELDS);
        polls.empty_looks = (polls.empty_looks + 1) % LOOKS_BETWEEN_CHECKS;
        if polls.until_yield > 0 {
            give_way();
        }
        polls.empty_looks == 0 && self.check_poll(goal)
    }

    /// A standard send of a rank to itself that is waited for unmatched must be buffered.
    fn copy_own_send(&mut self, goal: &Goal) -> bool {
        let is_own =
            |&request: &i32| self.unmatched_send(request).is_some_and(|it| it.0 == wire::me());
        let own = goal.requests.iter().copied().find(is_own);
        own.inspect(|&request| self.complete_with_copy(request)).is_some()
    }

    /// The receiver and the offer of a send that only flow control holds back.
    pub(super) fn unmatched_send(&mut self, request: i32) -> Option<(u32, wire::Serial)> {
        let request = (request != 0).then(|| self.requests.get(request))?;
        let is_standard = matches!(request.transfer.mode, Mode::Send | Mode::Buffered);
        let (to, serial) = request.offer.filter(|_| is_standard)?;
        (!self.link(to).send(serial).is_matched).then_some((to, serial))
    }

    /// Whose frames could reach the goal.
    pub(super) fn peers<'a>(&'a mut self, goal: &'a Goal) -> impl Iterator<Item = Peer> + 'a {
        let pending = goal.requests.iter().filter_map(|&request| match self.phase(request) {
            Phase::Pending => Some(self.requests.get(request).peer()),
            _ => None,
        });
        pending.chain(goal.probed.cloned())
    }

    pub(super) fn only_rank(&mut self, goal: &Goal) -> Option<u32> {
        let mut ranks = self.peers(goal).map(|peer| peer.rank());
        let first = ranks.next()??;
        ranks.all(|rank| rank == Some(first)).then_some(first)
    }
}
