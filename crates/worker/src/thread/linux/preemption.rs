//! Ends a fibre's turn wherever it has got to, once it has kept another fibre waiting for too long.
//!
//! Invariant: no replay could find that moment again, so the thread does nothing more until a
//! checkpoint of it is safe. No replay then starts from before it. `thread_io::preemption` sees to it
//! that a replay is not preempted where the first run was not. If the checkpoint is overdue, the fibre
//! keeps its turn after all, since it may never have needed to give it up.
//!
//! That is dear, and a fibre that only computes gains nothing by it. So turns get longer for as long
//! as the fibres that are preempted do not seem to be waiting for others. But a fibre that sleeps or receives
//! does not wait for those longer turns. Nothing that is measured here reaches the program,
//! except through the moment of a preemption, or the log.
//!
//! A fibre that makes calls has far shorter turns than one that computes. So after each preemption the others have
//! the [`Favour`] for as long as a slice, however many turns that is.

use super::fibres::Leaving;
use crate::thread::{Next, Outcome, Thread, ready};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

const SHORTEST_SLICE: Duration = Duration::from_millis(100);
const LONGEST_SLICE: Duration = Duration::from_secs(300);
/// A thread is interrupted more often than this, so the rest was time for which it had no core.
const LONGEST_RUN: Duration = Duration::from_millis(3);
/// A larger thread takes longer to save.
const SLICE_PER_MIB: Duration = Duration::from_millis(1);
/// A slice is at least this many times as long as the last preemption took.
const SLICE_PER_WAIT: u32 = 10;
/// A preemption waits for its checkpoint for this long, or for twice as long as the last one did.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
/// Fibres have computed in turns for this long before the user is told of `--cpus`.
const NOTICED_CONTENTION: Duration = Duration::from_secs(10);

/// How long a turn may last while another fibre could use it.
#[derive(Default, Serialize, Deserialize)]
pub struct TimeSlice {
    used: Duration,
    /// What it has grown to, through preemptions that did no good.
    grown: Duration,
    /// How long the last preemption waited for its checkpoint.
    wait: Duration,
    #[serde(skip)]
    waiting_since: Option<Duration>,
    /// The last preemption came early, for a fibre that was overdue. So it says nothing of longer turns.
    #[serde(skip)]
    was_cut_short: bool,
    /// How much longer the [`Favour`] lasts.
    #[serde(skip)]
    owed: Duration,
}

/// Whether fibres that have not been preempted go before those that have.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Favour {
    #[default]
    Over,
    /// It held in the last turn, and the log will say whether it does in the next.
    Undecided,
    Granted,
}

/// Some of the words that a fibre was using when it was preempted, each with its value then.
pub(super) type Watched = Vec<(u64, [u64; 1])>;

impl TimeSlice {
    fn length(&self, thread_bytes: u64) -> Duration {
        self.least_length(thread_bytes).max(self.grown.min(LONGEST_SLICE))
    }

    fn least_length(&self, thread_bytes: u64) -> Duration {
        let for_size = SHORTEST_SLICE + SLICE_PER_MIB * (thread_bytes >> 20) as u32;
        for_size.min(LONGEST_SLICE).max(self.wait * SLICE_PER_WAIT)
    }

    fn patience(&self) -> Duration {
        LEAST_PATIENCE.max(self.wait * 2)
    }
}

impl Thread {
    /// To be called before the thread's own code runs.
    pub(in crate::thread) fn allow_preemption(&mut self) {
        if self.state.process.fibres.has_rival() {
            self.io.note_preemptible();
        }
    }

    /// Whether its own OS threads want turns, which only frequent interrupts can end on time.
    pub fn takes_turns(&self) -> bool {
        self.state.process.fibres.has_rival()
    }

    pub(in crate::thread) fn use_time_slice(&mut self, time: Duration) {
        let fibres = &mut self.state.process.fibres;
        if !fibres.are_parallel && fibres.has_rival() {
            if self.program.job.behaviour >= Behaviour::V4 && fibres.is_one_preempted() {
                self.system.v4.contended_time += time;
            }
            fibres.slice.used += time.min(LONGEST_RUN);
            fibres.slice.owed = fibres.slice.owed.saturating_sub(time.min(LONGEST_RUN));
        }
    }

    /// About how long the running fibre would wait for its next turn, if all that are ready had to be
    /// preempted in their last. Otherwise nothing.
    pub(super) fn cost_of_giving_way(&self) -> Duration {
        let fibres = &self.state.process.fibres;
        let mut ready = fibres.others.iter().map(|(fibre, _)| fibre).filter(|it| it.wait.is_none());
        match ready.all(|fibre| fibre.preempted.is_some()) {
            true => fibres.slice.least_length(self.space.used_bytes()) + fibres.slice.wait,
            false => Duration::ZERO,
        }
    }

    pub(in crate::thread) fn on_interrupt(&mut self) -> Next {
        let (fibres, thread_bytes) = (&self.state.process.fibres, self.space.used_bytes());
        let is_early = fibres.slice.used < fibres.slice.length(thread_bytes);
        let is_due = !fibres.are_parallel
            && self.io.may_be_preempted()
            && fibres.slice.used >= fibres.slice.least_length(thread_bytes)
            && match is_early {
                true if self.behaves_as(Behaviour::V3) && fibres.has_one_making_calls() => true,
                true => fibres.is_one_overdue(self.peek_ns()),
                false => fibres.has_rival_by(self.peek_ns()),
            };
        if !is_due {
            return Next::Resume;
        }
        let words = std::mem::take(&mut self.spins).into_traced_words().into_iter();
        let watched = words.filter_map(|word| Some((word, self.space.words(word).ok()?)));
        self.state.process.fibres.running.preempted = Some(watched.collect());
        self.state.process.fibres.slice.was_cut_short = is_early;
        Next::Preempt
    }

    pub(in crate::thread) fn preempt(&mut self, fx: &mut Effects) -> Outcome<()> {
        let fibres = &mut self.state.process.fibres;
        let since = *fibres.slice.waiting_since.get_or_insert(fx.now);
        let goes_ahead = ready(self.io.try_preempt(since + fibres.slice.patience(), fx))?;
        let wait = fx.now.saturating_sub(since).min(fibres.slice.patience());
        (fibres.slice.wait, fibres.slice.waiting_since) = (wait, None);
        if goes_ahead {
            fibres.allow_more_calls();
            fibres.has_preempted = true;
            (fibres.leaving, self.state.next) = (Some(Leaving::ForNow), Next::Switch);
            fibres.slice.owed = fibres.slice.least_length(self.space.used_bytes());
            if self.behaves_as(Behaviour::V3) {
                self.system.additions.favour = Favour::Undecided;
            }
            self.suggest_cpus();
        } else {
            (fibres.running.preempted, fibres.slice.used) = (None, Duration::ZERO);
            self.state.next = Next::Resume;
        }
        Ok(())
    }

    /// No replay begins before a preemption, so what was measured until then may decide this.
    fn suggest_cpus(&mut self) {
        let busy = self.state.process.fibres.all().filter(|it| it.preempted.is_some()).count();
        let is_lone = self.io.ranks() == 1 && self.io.parent().is_none();
        if busy > 1 && is_lone && self.system.v4.contended_time >= NOTICED_CONTENTION {
            self.notice("cpus", || {
                format!(
                    "{busy} of its OS threads or processes take turns on one core; with `--cpus {busy}` they would run at once"
                )
            });
        }
    }

    /// Whether the next turn goes to a fibre that has not been preempted, if one is ready.
    pub(super) fn decide_favour(&mut self, fx: &mut Effects) -> Outcome<bool> {
        let (favour, owed) =
            (&mut self.system.additions.favour, self.state.process.fibres.slice.owed);
        if *favour == Favour::Undecided {
            let is_over = ready(self.io.try_observe(owed.is_zero().into(), fx))? == 1;
            *favour = if is_over { Favour::Over } else { Favour::Granted };
        }
        Ok(*favour == Favour::Granted)
    }

    /// The running fibre gives up its turn because it needs others to run.
    pub(super) fn give_way(&mut self) {
        self.state.process.fibres.leaving = Some(Leaving::ForNow);
        self.system.additions.favour = Favour::Over;
    }

    /// A fibre has been given the turn. If it was preempted, and others have since changed what it
    /// was using, it may well have been waiting for that. And if no other had to be preempted, the
    /// others need many turns and not long ones.
    pub(super) fn begin_time_slice(&mut self) {
        let fibres = &mut self.state.process.fibres;
        fibres.slice.used = Duration::ZERO;
        let favour = &mut self.system.additions.favour;
        let goes_on = *favour == Favour::Granted && fibres.running.preempted.is_none();
        *favour = if goes_on { Favour::Undecided } else { Favour::Over };
        let Some(watched) = fibres.running.preempted.take() else { return };
        let has_changed = |(word, was)| self.space.words(word).is_ok_and(|now| now != was);
        let has_helped = !fibres.is_one_preempted() || watched.into_iter().any(has_changed);
        fibres.slice.grown = match has_helped {
            true => Duration::ZERO,
            false if fibres.slice.was_cut_short => fibres.slice.grown,
            false => fibres.slice.length(self.space.used_bytes()) * 5 / 4,
        };
    }
}
