//! How a runner serves a thread of several cores: it holds the seat only between the traps of a fibre.
//!
//! Such a thread is alone in its worker, and is in the run queue once for each further runner that it can use.
//!
//! Invariant: a runner waits for a core or for work only while its vCPU is empty.

use super::Runner;
use crate::cpu::Vcpu;
use crate::kernel::lease_clock;
use crate::runtime::pacer::{Hold, TICK};
use crate::runtime::slot::{Seat, Slot};
use crate::thread::Loaded;
use parking_lot::MutexGuard;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{hint, mem};

/// Most calls are over sooner than a sleep for the seat would begin.
const SEAT_SPIN: Duration = Duration::from_micros(40);
/// The same, if nobody else wants the core. A seat that is handed to a sleeper is idle until that has woken.
const LONG_SEAT_SPIN: Duration = Duration::from_millis(1);
/// A runner whose fibre has begun to wait looks out for another for about as long as it would take to wake.
const LINGER: Duration = Duration::from_micros(100);
/// The ticks while fibres spin and others lack a CPU. One that has just been picked may well spin again at once.
/// Each is armed after the last was taken: signals that came faster than they are delivered would overflow their stack.
const SHORT_TICK: Duration = Duration::from_micros(50);
const FIRST_SHORT_TICK: Duration = Duration::from_micros(15);

/// What a runner keeps from one fibre to the next.
#[derive(Default)]
struct Shift {
    loaded: Option<Loaded>,
    /// The CPU time that the thread has yet to be shown to have had.
    ran: Duration,
    /// Set while its ticks are short, to when it last asked whether it may keep its core.
    checked_at: Option<Duration>,
    /// It has been interrupted since a short tick was last armed.
    has_ticked: bool,
}

impl Runner {
    pub(super) fn host_fibres(&mut self, slot: &Arc<Slot>, vcpu: &'static Vcpu) {
        if self.porter.is_some() {
            self.shut_the_door();
        }
        let (mut shift, mut hold) = (Shift::default(), None);
        loop {
            let (mut seat, has_run) = (self.take_seat(slot), shift.loaded.is_some());
            // Unless it has just run a fibre, it was counted as on its way.
            seat.width.coming_runners -= usize::from(!has_run);
            self.world.page.note_run(slot.id, &mut seat.stopwatch, mem::take(&mut shift.ran));
            let has_core = hold.is_none() && self.world.queue.may_run(self.index);
            let loaded = self.visit(slot, &mut seat, vcpu, has_core);
            let lingers = has_run
                && loaded.is_none()
                && has_core
                && seat.counted_runnable > 0
                && !self.world.page.is_contended.load(Relaxed);
            seat.width.coming_runners += usize::from(lingers);
            self.courier.leave(slot, seat);
            self.courier.make_rounds();
            self.send_mail_and_news();
            if let Some(hold) = hold {
                // Another runner would only be held back in its place.
                self.courier.woken = self.courier.woken.saturating_sub(1);
                return self.stand_aside(hold);
            }
            self.world.queue.find_runners(mem::take(&mut self.courier.woken));
            self.set_ticks(&mut shift, loaded);
            if loaded.is_some() {
                hold = self.run_fibre(slot, vcpu, &mut shift);
            } else if lingers {
                self.linger(slot);
            } else {
                return;
            }
        }
    }

    fn take_seat<'a>(&self, slot: &'a Slot) -> MutexGuard<'a, Seat> {
        let attempt = || if slot.seat.is_locked() { None } else { slot.seat.try_lock() };
        let spin = || {
            let is_contended = self.world.page.is_contended.load(Relaxed);
            let until = lease_clock() + if is_contended { SEAT_SPIN } else { LONG_SEAT_SPIN };
            while lease_clock() < until {
                (0..4).for_each(|_| hint::spin_loop());
                if let Some(seat) = attempt() {
                    return seat;
                }
            }
            slot.seat.lock()
        };
        attempt().unwrap_or_else(spin)
    }

    fn visit(
        &mut self,
        slot: &Arc<Slot>,
        seat: &mut Seat,
        vcpu: &'static Vcpu,
        may_load: bool,
    ) -> Option<Loaded> {
        self.courier.fx.now = lease_clock();
        self.courier.serve(slot, seat);
        let (true, Some(thread)) = (seat.may_run(), seat.thread()) else { return None };
        self.courier.offer_room();
        let loaded = thread.schedule(vcpu, self.station, may_load, &mut self.courier.fx);
        if loaded.is_some_and(|it| !it.may_spin) && self.station.is_interrupted() {
            thread.note_tick(TICK);
        }
        self.courier.dispatch(slot, seat);
        loaded
    }

    fn set_ticks(&mut self, shift: &mut Shift, loaded: Option<Loaded>) {
        let is_new = mem::replace(&mut shift.loaded, loaded) != loaded;
        if !loaded.is_some_and(|it| it.may_spin) {
            shift.checked_at.take().inspect(|_| self.start_timer(SHORT_TICK, TICK));
        } else if mem::take(&mut shift.has_ticked) || is_new {
            shift.checked_at.get_or_insert_default();
            self.start_timer(if is_new { FIRST_SHORT_TICK } else { SHORT_TICK }, TICK);
        }
    }

    /// Returns once the fibre needs the seat, or the runner must give up its core.
    fn run_fibre(&mut self, slot: &Slot, vcpu: &Vcpu, shift: &mut Shift) -> Option<Hold> {
        loop {
            let others_wait = || slot.hints.has_ready_fibres.load(Relaxed);
            let may_run_on = vcpu.run(self.station, others_wait, |stretch| {
                let time = self.cpu_clock.part_of(stretch);
                shift.ran += time;
                time
            });
            let has_ticked = self.station.take_interrupt();
            shift.has_ticked |= has_ticked;
            // A timer that is started again for each fibre may never fire.
            let is_due = has_ticked || shift.checked_at.is_some();
            let hold = is_due.then(|| self.check_core(shift)).flatten();
            // Or one long call would stop every fibre at its next tick.
            let runs_on = may_run_on && slot.seat.is_locked();
            if hold.is_some() || !runs_on || !self.world.queue.may_run(self.index) {
                return hold;
            }
            self.set_ticks(shift, shift.loaded);
        }
    }

    fn check_core(&self, shift: &mut Shift) -> Option<Hold> {
        if let Some(checked_at) = &mut shift.checked_at {
            let now = lease_clock();
            // The lease was then good for two ticks.
            if now < *checked_at + TICK / 2 {
                return None;
            }
            *checked_at = now;
        }
        self.world.pacer.check(self.world.queue.awake_runners())
    }

    fn linger(&mut self, slot: &Slot) {
        let (began, mut spun) = (lease_clock(), Duration::ZERO);
        while spun < LINGER && !slot.hints.has_vacant_cpu.load(Relaxed) {
            (0..16).for_each(|_| hint::spin_loop());
            spun = lease_clock() - began;
        }
        self.world.page.spun_ns.fetch_add(spun.min(LINGER).as_nanos() as u64, Relaxed);
    }
}
