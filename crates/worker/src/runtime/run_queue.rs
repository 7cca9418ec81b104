//! Which thread runs next, and on which runner.
//!
//! Threads take turns of one slice. A thread that wakes with part of its slice left goes ahead of
//! those that are merely ready, so one that mostly waits is served at once. Its slice is renewed
//! only once the others have had theirs, so threads that keep waking each other starve nobody.
//! Slices are longer while all the threads only compute, since each switch empties the core's caches.
//!
//! A *newcomer* has been moved here without all its pages, and has not run yet. None begins while a few threads
//! wait for pages. Each would only stop and let the next begin, until they all queued for the disk together.
//!
//! While the node requires [grants](crate::grants), the worker calls no runner itself. It says how many it wants.

use super::bells::Bells;
use super::pacer::TICK;
use super::poller::Poller;
use super::porter::PORTER;
use super::slot::Slot;
use crate::cpu::INTERRUPT_SIGNAL;
use crate::grants::RunnerState;
use crate::shared_page::SharedPage;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::*};
use std::time::Duration;

const SLICE: Duration = Duration::from_millis(8);
const LONG_SLICE: Duration = Duration::from_millis(128);
/// A long slice is cut so that every thread has one within this much of a runner's time.
const LONGEST_ROUND: Duration = Duration::from_secs(8);
/// Slices are long once a round and this many more have been used up with no thread waiting for another, yielding or napping.
const CALM_SLICES: u64 = 128;
/// A thread that wakes this often in one slice is napping. Moves and checkpoints wake any thread once.
const NAPPING_WAKINGS: u32 = 3;
/// A thread that was cut short lets this many woken ones by. Where those never let up, it would
/// otherwise wait until they had all used up their slices.
const MOST_PASSING: u32 = 16;
/// With this many threads for each runner waiting for pages, the disk has enough to do.
const MOST_PARKED: usize = 2;

/// One thread's use of its slice.
#[derive(Default)]
pub struct Turn {
    pub used: Duration,
    /// The value of `Lines::slices` from which it has a new one.
    renewed_at: u64,
    /// How often it has woken during this slice.
    wakings: u32,
    /// It has stopped only for a page, which says nothing of its habits.
    pub is_parked: bool,
    is_newcomer: bool,
}

impl Turn {
    /// It is to wait behind all that are ready.
    pub fn of_newcomer() -> Self {
        Self { used: SLICE, renewed_at: u64::MAX, is_newcomer: true, ..Self::default() }
    }
}

pub struct RunQueue {
    lines: Mutex<Lines>,
    runners: Vec<Handle>,
    pid: i32,
    page: &'static SharedPage,
    poller: &'static Poller,
    bells: Bells,
}

/// A thread of one core is in at most one line, once.
#[derive(Default)]
struct Lines {
    woken: VecDeque<Arc<Slot>>,
    /// Woken threads that a tick has cut short. Among the ready, each would wait a whole round.
    cut_short: VecDeque<Arc<Slot>>,
    /// How many have passed the first of those.
    passed: u32,
    ready: VecDeque<Arc<Slot>>,
    /// Those of `ready` that are newcomers, in the same order, and whether they must stay there for now.
    newcomers: VecDeque<Arc<Slot>>,
    holds_newcomers: bool,
    /// How many threads wait for pages.
    parked: usize,
    /// Counts the slices that were used up.
    slices: u64,
    /// The count of waits when that last changed, and the value of `slices` from which they are long.
    waits: u64,
    long_from: u64,
    idle_runners: Vec<usize>,
    /// On a node with an arbiter: how many runners have threads, and how many cores it knows to be wanted.
    busy: usize,
    asked: usize,
}

#[derive(Default)]
#[repr(align(64))]
struct Handle {
    kernel_id: AtomicI32,
    /// It is counted in `Lines::busy`.
    is_busy: AtomicBool,
    /// It must ring before it sleeps.
    owes_ring: AtomicBool,
    /// Its thread is a long runner, which a woken one may displace.
    displaceable: AtomicBool,
}

impl Lines {
    fn len(&self) -> usize {
        self.woken.len() + self.cut_short.len() + self.ready.len() - self.held()
    }

    fn held(&self) -> usize {
        if self.holds_newcomers { self.newcomers.len() } else { 0 }
    }

    fn pop(&mut self) -> Option<Arc<Slot>> {
        if self.passed < MOST_PASSING && !self.woken.is_empty() {
            self.passed += u32::from(!self.cut_short.is_empty());
            return self.woken.pop_front();
        }
        self.passed = 0;
        self.cut_short.pop_front().or_else(|| self.pop_ready())
    }

    fn pop_ready(&mut self) -> Option<Arc<Slot>> {
        let pairs = self.ready.iter().zip(&self.newcomers).take(self.held());
        let passed_over = pairs.take_while(|(slot, newcomer)| Arc::ptr_eq(slot, newcomer)).count();
        let slot = self.ready.remove(passed_over)?;
        self.newcomers.pop_front_if(|newcomer| Arc::ptr_eq(newcomer, &slot));
        Some(slot)
    }

    /// Returns how many newcomers are no longer held.
    fn count_parked(&mut self, more: bool, runners: usize) -> usize {
        let held = self.held();
        self.parked = if more { self.parked + 1 } else { self.parked - 1 };
        self.holds_newcomers = self.parked >= MOST_PARKED * runners;
        held.saturating_sub(self.held())
    }

    /// `waits` counts the times that a thread has stopped to wait for another.
    fn slice(&mut self, waits: u64, runners: usize) -> Duration {
        if std::mem::replace(&mut self.waits, waits) != waits {
            self.shorten_slices();
        }
        let longest = if self.slices < self.long_from { SLICE } else { LONG_SLICE };
        (LONGEST_ROUND / (self.ready.len() / runners + 1) as u32).clamp(SLICE, longest)
    }

    fn shorten_slices(&mut self) {
        self.long_from = self.slices + CALM_SLICES + self.ready.len() as u64;
    }

    fn push_woken(&mut self, slot: Arc<Slot>, turn: &mut Turn) {
        let was_parked = std::mem::take(&mut turn.is_parked);
        if self.slices >= turn.renewed_at {
            self.renew(turn);
        }
        turn.wakings = turn.wakings.saturating_add((!was_parked).into());
        if turn.used < SLICE { self.woken.push_back(slot) } else { self.send_to_back(slot, turn) }
    }

    fn send_to_back(&mut self, slot: Arc<Slot>, turn: &mut Turn) {
        self.slices += 1;
        if turn.wakings >= NAPPING_WAKINGS {
            self.shorten_slices();
        }
        self.newcomers.extend(turn.is_newcomer.then(|| slot.clone()));
        self.renew(turn);
        self.ready.push_back(slot);
    }

    fn renew(&self, turn: &mut Turn) {
        *turn = Turn { renewed_at: self.slices + self.ready.len() as u64 + 1, ..Turn::default() };
    }
}

/// A worker that gets a sliver of a CPU would keep its other threads waiting for seconds during one long slice.
/// The program can write over the rate, so that may be no number at all.
fn paced_slice(slice: Duration, rate_cpus: f64) -> Duration {
    let paced = Duration::try_from_secs_f64(2.0 * rate_cpus * LONG_SLICE.as_secs_f64());
    slice.min(paced.unwrap_or(SLICE).max(SLICE))
}

impl RunQueue {
    pub fn new(
        runners: usize,
        page: &'static SharedPage,
        poller: &'static Poller,
        bells: Bells,
    ) -> Self {
        let runners = (0..runners).map(|_| Handle::default()).collect();
        Self {
            lines: Mutex::default(),
            runners,
            pid: std::process::id() as i32,
            page,
            poller,
            bells,
        }
    }

    fn state(&self, runner: usize) -> &RunnerState {
        &self.page.grants.runners[runner]
    }

    /// Called on each runner, before any thread arrives.
    pub fn enrol(&self, runner: usize) {
        let id = rustix::thread::gettid().as_raw_pid();
        self.runners[runner].kernel_id.store(id, SeqCst);
        self.state(runner).kernel_id.store(id, SeqCst);
    }

    pub fn push_woken(&self, slot: Arc<Slot>, turn: &mut Turn) {
        self.lines.lock().push_woken(slot, turn);
    }

    /// Asks for one more runner for a thread of several cores.
    pub fn push_again(&self, slot: Arc<Slot>) {
        self.lines.lock().ready.push_back(slot);
    }

    /// Puts back a thread that could have gone on. It keeps its place if it has slice left.
    /// Says whether no other thread is due a turn soon.
    pub fn push_displaced(&self, slot: Arc<Slot>, turn: &mut Turn, yielded: bool) -> bool {
        let mut lines = self.lines.lock();
        if yielded {
            lines.shorten_slices();
        }
        let slice = lines.slice(self.page.waits.load(Relaxed), self.runners.len());
        let slice = paced_slice(slice, self.page.rate());
        let turns = if slice > SLICE { lines.ready.len() / self.runners.len() } else { 0 };
        self.page.calm_round_ms.store(turns as u64 * slice.as_millis() as u64, Relaxed);
        let is_calm = lines.woken.is_empty()
            && lines.cut_short.is_empty()
            && (lines.ready.is_empty() || slice >= LONG_SLICE / 4);
        if turn.used >= if turn.wakings > 0 { SLICE } else { slice } || yielded {
            lines.send_to_back(slot, turn)
        } else if turn.wakings > 0 && turn.used < TICK {
            // The tick just happened to fall in its turn.
            lines.woken.push_back(slot)
        } else if turn.wakings > 0 {
            lines.cut_short.push_back(slot)
        } else {
            lines.ready.push_front(slot)
        }
        is_calm
    }

    /// The next thread, or else the runner is listed as idle and should [`RunQueue::rest`].
    pub fn pop(&self, runner: usize) -> Option<Arc<Slot>> {
        let (mut lines, handle) = (self.lines.lock(), &self.runners[runner]);
        handle.displaceable.store(lines.woken.is_empty() && lines.len() > 0, Relaxed);
        let next = lines.pop();
        match next {
            Some(_) => self.count_busy(&mut lines, runner, true),
            None => self.list_as_idle(&mut lines, runner),
        }
        next
    }

    /// If not, the runner is listed as idle and should [`RunQueue::rest`].
    pub fn has_work_for(&self, runner: usize) -> bool {
        let mut lines = self.lines.lock();
        if lines.len() == 0 {
            self.runners[runner].displaceable.store(false, Relaxed);
            self.list_as_idle(&mut lines, runner);
        }
        lines.len() > 0
    }

    fn list_as_idle(&self, lines: &mut Lines, runner: usize) {
        lines.idle_runners.push(runner);
        self.count_busy(lines, runner, false);
        self.runners[runner].owes_ring.store(self.state(runner).begin_rest(), Relaxed);
    }

    pub fn are_grants_required(&self) -> bool {
        self.bells.are_grants_required()
    }

    pub fn is_granted(&self, runner: usize) -> bool {
        self.state(runner).is_granted()
    }

    /// If not, the runner must put its thread back at once.
    pub fn may_run(&self, runner: usize) -> bool {
        !self.are_grants_required() || self.is_granted(runner)
    }

    /// If it has no core, it says so. The runner is then listed as idle, and should [`RunQueue::rest`].
    pub fn stand_aside_unless_granted(&self, runner: usize) -> bool {
        if !self.state(runner).begin_rest_unless_granted() {
            return false;
        }
        let (mut lines, handle) = (self.lines.lock(), &self.runners[runner]);
        lines.idle_runners.push(runner);
        handle.displaceable.store(false, Relaxed);
        self.count_busy(&mut lines, runner, false);
        handle.owes_ring.store(self.has_more_to_ask(&mut lines), Relaxed);
        true
    }

    pub fn ring_if_owed(&self, runner: usize) {
        if self.runners[runner].owes_ring.swap(false, Relaxed) {
            self.bells.ring();
        }
    }

    fn count_busy(&self, lines: &mut Lines, runner: usize, is_busy: bool) {
        if self.bells.has_arbiter() {
            let was_busy = self.runners[runner].is_busy.swap(is_busy, Relaxed);
            lines.busy = lines.busy + usize::from(is_busy) - usize::from(was_busy);
            self.publish_wanted(lines);
        }
    }

    fn publish_wanted(&self, lines: &mut Lines) -> usize {
        let wanted = (lines.len() + lines.busy).min(self.runners.len());
        lines.asked = lines.asked.min(wanted);
        self.page.grants.wanted.store(wanted as u32, SeqCst);
        wanted
    }

    /// If so, the caller must ring.
    fn has_more_to_ask(&self, lines: &mut Lines) -> bool {
        let wanted = self.publish_wanted(lines);
        self.are_grants_required() && std::mem::replace(&mut lines.asked, wanted) < wanted
    }

    /// Says whether it falls to the arbiter to find runners for `count` more threads.
    fn ask_for_cores(&self, count: usize) -> bool {
        let mut lines = self.lines.lock();
        let (must_ring, woken) = (self.has_more_to_ask(&mut lines), lines.woken.len());
        drop(lines);
        let are_required = self.are_grants_required();
        if are_required {
            (0..woken.min(count)).for_each(|_| self.displace_long_runner());
        }
        if must_ring {
            self.bells.ring();
        }
        are_required
    }

    pub fn awake_runners(&self) -> usize {
        self.runners.len() - self.lines.lock().idle_runners.len()
    }

    /// Sleeps until the runner is called for, and says so, or until a signal.
    pub fn rest(&self, runner: usize, needs_grant: bool) -> bool {
        if !self.is_called_for(runner, needs_grant) {
            self.state(runner).sleep();
        }
        self.is_called_for(runner, needs_grant)
    }

    /// A runner is also called for if it no longer needs a grant, or now does.
    pub fn is_called_for(&self, runner: usize, needs_grant: bool) -> bool {
        !self.state(runner).is_resting() || needs_grant != self.are_grants_required()
    }

    /// An idle runner has woken, which need not have been at this worker's call.
    pub fn stop_resting(&self, runner: usize) {
        let mut lines = self.lines.lock();
        lines.idle_runners.retain(|&idle| idle != runner);
        self.state(runner).call();
    }

    /// Calls idle runners for up to `count` waiting threads. Failing that, displaces long runners.
    pub fn find_runners(&self, count: usize) {
        if count > 0 && self.bells.has_arbiter() && self.ask_for_cores(count) {
            return;
        }
        for nth in 0..count.min(self.runners.len()) {
            let mut lines = self.lines.lock();
            if nth >= lines.len() {
                return;
            }
            let (idle, any_woken) = (lines.idle_runners.pop(), !lines.woken.is_empty());
            idle.inspect(|&runner| self.state(runner).call());
            drop(lines);
            if idle == Some(PORTER) {
                self.poller.knock(&self.page.chute);
            } else if let Some(runner) = idle {
                self.state(runner).wake();
            } else if any_woken {
                self.displace_long_runner();
            }
        }
    }

    fn displace_long_runner(&self) {
        let take =
            |it: &Handle| it.displaceable.load(Relaxed) && it.displaceable.swap(false, Relaxed);
        if let Some(runner) = self.runners.iter().position(take) {
            self.interrupt(runner);
        }
    }

    pub fn interrupt(&self, runner: usize) {
        let kernel_id = self.runners[runner].kernel_id.load(SeqCst);
        // SAFETY: takes no pointer, and runners handle this signal.
        unsafe { libc::syscall(libc::SYS_tgkill, self.pid, kernel_id, INTERRUPT_SIGNAL) };
    }

    /// Adds a thread to those that wait for pages, or takes one away.
    pub fn count_parked(&self, more: bool) {
        let freed = self.lines.lock().count_parked(more, self.runners.len());
        self.find_runners(freed);
    }

    /// Changes the count of CPUs that threads want.
    pub fn count_runnable(&self, change: i64, now: Duration) {
        let _one_at_a_time = self.lines.lock();
        self.page.add_runnable(change, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::ThreadId;

    #[test]
    fn slices_are_long_only_while_no_thread_waits_and_a_round_of_them_is_short() {
        let mut lines = Lines::default();
        assert_eq!([0, 1, 1].map(|waits| lines.slice(waits, 2)), [LONG_SLICE, SLICE, SLICE]);
        lines.slices += CALM_SLICES;
        assert_eq!(lines.slice(1, 2), LONG_SLICE);
        lines.ready.extend((0..798).map(|id| Arc::new(Slot::new(ThreadId(id)))));
        assert_eq!(lines.slice(1, 2), LONGEST_ROUND / 400);
    }

    #[test]
    fn an_arrival_waits_its_turn_and_its_waits_for_pages_do_not_shorten_slices() {
        let (mut lines, slot) = (Lines::default(), |id| Arc::new(Slot::new(ThreadId(id))));
        let mut turn = Turn::of_newcomer();
        lines.ready.push_back(slot(0));
        lines.push_woken(slot(1), &mut turn);
        assert_eq!([(); 2].map(|()| lines.pop().unwrap().id.0), [0, 1]);
        for _ in 0..NAPPING_WAKINGS {
            turn.is_parked = true;
            lines.push_woken(slot(1), &mut turn);
        }
        lines.send_to_back(slot(1), &mut turn);
        assert_eq!(lines.slice(0, 1), LONG_SLICE);
    }

    #[test]
    fn newcomers_keep_their_places_but_do_not_begin_while_the_disk_has_enough_to_do() {
        let (mut lines, slot) = (Lines::default(), |id| Arc::new(Slot::new(ThreadId(id))));
        let pop_all = |lines: &mut Lines| {
            let count = lines.len();
            let ids = Vec::from_iter(std::iter::from_fn(|| lines.pop()).map(|slot| slot.id.0));
            assert_eq!(ids.len(), count);
            ids
        };
        for id in 0..5 {
            let mut turn = if id % 2 == 0 { Turn::of_newcomer() } else { Turn::default() };
            lines.send_to_back(slot(id), &mut turn);
        }
        (0..MOST_PARKED).for_each(|_| assert_eq!(lines.count_parked(true, 1), 0));
        assert_eq!(pop_all(&mut lines), [1, 3]);
        lines.send_to_back(slot(1), &mut Turn::default());
        assert_eq!(lines.count_parked(false, 1), 3);
        assert_eq!(pop_all(&mut lines), [0, 2, 4, 1]);
    }

    #[test]
    fn a_long_slice_lasts_at_most_a_quarter_of_a_second_by_the_clock() {
        let slices = [0.0, 0.125, 0.5, 8.0].map(|rate| paced_slice(LONG_SLICE, rate));
        assert_eq!(slices, [SLICE, LONG_SLICE / 4, LONG_SLICE, LONG_SLICE]);
    }

    #[test]
    fn a_forged_rate_gives_a_short_slice() {
        let slices = [f64::NAN, -1.0, f64::INFINITY].map(|rate| paced_slice(LONG_SLICE, rate));
        assert_eq!(slices, [SLICE; 3]);
    }

    #[test]
    fn an_endless_line_of_woken_threads_does_not_starve_one_that_was_cut_short() {
        let (mut lines, slot) = (Lines::default(), |id| Arc::new(Slot::new(ThreadId(id))));
        lines.cut_short.push_back(slot(0));
        lines.woken.extend((1..100).map(slot));
        let order = Vec::from_iter(std::iter::from_fn(|| lines.pop()).map(|slot| slot.id.0));
        assert_eq!((order.len(), order[MOST_PASSING as usize]), (100, 0));
    }
}
