//! Puts aside a step that is blocked, so that it holds up only its own fibre.

use super::super::{processes::Life, tree::Node};
use super::{Activity, Lock};
use crate::cpu::Reg;
use crate::thread::{Next, Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::mem;
use tidewater_protocol::thread_io::Effects;

/// What a fibre goes on with when it is next picked.
#[derive(Serialize, Deserialize)]
pub(super) struct Unfinished {
    next: Next,
    /// Its memory is then still in place, and nothing may come between its tries.
    has_locks: bool,
    fault_cause: Option<[u64; 2]>,
    #[serde(skip)]
    input: InputProgress,
}

#[derive(Default)]
struct InputProgress {
    read_bytes: Option<u64>,
    ranges_seen: usize,
    /// What its descriptor led to, which another fibre may change.
    source: Option<(Node, u64)>,
}

impl Thread {
    /// Says whether other fibres may go on.
    pub(super) fn block_fibre(&mut self) -> bool {
        match self.state.next {
            Next::Switch | Next::Execute => return false,
            Next::Nothing | Next::Stop | Next::Deliver | Next::Stopped => return false,
            Next::Exit(_) if self.has_lock(Lock::Files) => return false,
            _ => {}
        }
        self.halt_others_if_ending();
        let activity = match self.take_parking() {
            Some((wanted, since)) => Activity::Parked(wanted, since),
            None => Activity::Blocked(self.wait_state()),
        };
        if self.only_awaits_input() {
            self.unlock();
        }
        let number = self.state.process.fibres.running.number;
        let has_locks = self.system.v4.parallel.locks.has_any(number);
        let input = InputProgress {
            read_bytes: self.remote_wait.take(),
            ranges_seen: mem::take(&mut self.remote_ranges_seen),
            source: self.source_of_call(),
        };
        let (next, fault_cause) =
            (self.state.next.clone(), self.system.additions.fault_cause.take());
        // Its next turn comes to these by itself.
        if !matches!(next, Next::BeginTurn) && (has_locks || !matches!(next, Next::Resume)) {
            let unfinished = Unfinished { next, has_locks, fault_cause, input };
            self.system.v4.parallel.unfinished.insert(number, unfinished);
        }
        self.state.process.fibres.running.activity = activity;
        self.leave_fibre();
        true
    }

    fn source_of_call(&self) -> Option<(Node, u64)> {
        let file = self.state.process.descriptors.get(self.state.registers[Reg::Rdi]).ok()?;
        Some((file.node.clone(), file.position))
    }

    /// Whether the next step only leads up to a call that has begun, which must keep its locks and its progress.
    pub(in crate::thread) fn only_prepares_another_try(&self) -> bool {
        let number = self.state.process.fibres.running.number;
        match &self.state.next {
            Next::BeginTurn => {
                self.system.v4.parallel.unfinished.get(&number).is_some_and(|it| it.has_locks)
            }
            next => next.may_use_memory() && self.has_hidden_views(),
        }
    }

    /// In place of `begin_turn`.
    pub(in crate::thread) fn resume_fibre(&mut self, fx: &mut Effects) -> Outcome<()> {
        let number = self.state.process.fibres.running.number;
        if !self.system.v4.parallel.unfinished.get(&number).is_some_and(|it| it.has_locks) {
            if !self.is_memory_in_place() {
                self.take_turn_in_memory(fx)?;
            }
            self.begin_turn(fx)?;
            // A signal does not change how a process ends that has already died.
            if self.system.processes.running.life != Life::Living
                && !self.system.v4.parallel.endings.is_ending(number)
            {
                return Ok(());
            }
        }
        if let Some(Unfinished { next, fault_cause, input, .. }) =
            self.system.v4.parallel.unfinished.remove(&number)
        {
            (self.state.next, self.system.additions.fault_cause) = (next, fault_cause);
            self.remote_wait =
                input.read_bytes.filter(|&it| it > 0 && input.source == self.source_of_call());
            self.remote_ranges_seen = input.ranges_seen;
        }
        Ok(())
    }

    /// Something has happened that a fibre may have been blocked for, or its alarm has rung.
    pub fn wake_fibres(&mut self) {
        (self.parallel.is_woken, self.parallel.is_held_up) = (true, false);
        self.unblock_fibres();
        if matches!(self.state.next, Next::Switch) {
            self.end_due_waits();
        }
        self.set_alarm();
    }

    pub(super) fn unblock_fibres(&mut self) {
        let fibres = self.state.process.fibres.all_mut();
        let blocked = fibres.filter(|it| matches!(it.activity, Activity::Blocked(_)));
        blocked.for_each(|it| it.activity = Activity::Idle);
    }

    /// Some pages have come.
    pub(in crate::thread) fn unpark_fibres(&mut self, fx: &mut Effects) {
        let (mut stalls, mut oldest) = (Vec::new(), None);
        for fibre in self.state.process.fibres.all_mut() {
            let Activity::Parked(wanted, since) = &fibre.activity else { continue };
            match self.space.missing_in(wanted.clone()) {
                Some(wanted) => oldest = oldest.or(Some(wanted)),
                None => {
                    stalls.push(fx.now.saturating_sub(*since));
                    fibre.activity = Activity::Idle;
                }
            }
        }
        // The node hurries only the pages that it last heard of.
        if let Some(wanted) = oldest.filter(|_| !stalls.is_empty()) {
            self.ask_for_pages(wanted, fx);
        }
        stalls.into_iter().for_each(|time| self.count_stall(time / self.cpus() as u32));
    }
}
