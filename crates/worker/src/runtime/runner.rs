//! A kernel thread that runs threads.
//!
//! Invariant: while a runner is `cleared`, its timer is running, and it has looked at the lease
//! since the last interrupt. A process that was stopped therefore finds an interrupt waiting when
//! it is continued, before any thread's next instruction. An idle runner stops its timer.
//!
//! The timer's period is a [`TICK`]. It grows while the runner's threads only compute, and falls back at any call.

mod parallel;

use super::World;
use super::bells::let_others_finish;
use super::courier::Courier;
use super::cpu_clock::CpuClock;
use super::pacer::{Hold, TICK};
use super::porter::{PORTER, Porter};
use super::slot::{Seat, Slot};
use crate::chute::Door;
use crate::cpu::{INTERRUPT_SIGNAL, Station, Vcpu};
use crate::kernel::{check, lease_clock, own_cpu_time, timespec};
use crate::probe::can_mask_cpuid;
use crate::thread::Standing;
use std::sync::{Arc, atomic::Ordering::*};
use std::{io, mem, ptr, time::Duration};
use tidewater_model::CpuNeed;

/// A thread that blocks this soon after waking another does best to hand it its own runner, which
/// costs far less than waking a second one.
const HANDOFF: Duration = Duration::from_micros(15);
/// A wrong guess leaves the woken thread waiting for a tick, so each costs this many right ones.
const HANDOFFS_TO_TRUST: u8 = 32;
/// A tick is at most this part of the time for which threads have only computed.
const CALM_TICKS: u32 = 8;
/// A runner writes to the node itself, which saves a wake-up, this often on average and in
/// bursts this long. Busier traffic is left to the control thread, which gathers it into fewer writes.
const DIRECT_WRITE_GAP: Duration = Duration::from_micros(20);
const DIRECT_WRITE_BURST: u32 = 8;
/// A write to a link counts as part of a burst if it comes this soon after the last.
const LINK_WRITE_GAP: Duration = Duration::from_micros(3);
/// The first runner looks at the links between a thread's calls, but no more often than this.
const LINK_POLL_GAP: Duration = Duration::from_micros(20);

pub struct Runner {
    world: &'static World,
    index: usize,
    station: &'static Station,
    courier: Courier,
    timer: libc::timer_t,
    /// The timer's period while it is `cleared`, and for how long its threads have only computed.
    tick: Duration,
    calm_time: Duration,
    cleared: bool,
    was_rest_long: bool,
    /// When its writes so far will have been paid for.
    writes_paid_at: Duration,
    links_polled_at: Duration,
    cpu_clock: CpuClock,
    links_flushed_at: Duration,
    /// The first runner has one, unless it needs a grant. The control thread then hears the mail.
    porter: Option<Porter>,
    needs_grant: bool,
    /// Set if the job's threads have several cores.
    vcpu: Option<&'static Vcpu>,
}

/// Why a thread leaves its runner.
#[derive(PartialEq)]
enum Leaving {
    Stopped,
    Interrupted,
    Yielded,
}

impl Runner {
    /// Makes the calling kernel thread a runner. The sandbox would not allow it later.
    pub fn new(world: &'static World, index: usize) -> io::Result<Self> {
        let must_mask = matches!(world.program.job.cpu, CpuNeed::Level(_));
        let station = Station::occupy(must_mask || can_mask_cpuid(), &world.program.job)?;
        world.queue.enrol(index);
        let mut timer = ptr::null_mut();
        // SAFETY: zeros are a valid `sigevent`, and the call writes only `timer`.
        unsafe {
            let mut event: libc::sigevent = mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, INTERRUPT_SIGNAL);
            event.sigev_notify_thread_id = libc::gettid();
            check(libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer))?;
        }
        let courier = Courier::new(world);
        let (writes_paid_at, porter) = (Duration::ZERO, (index == PORTER).then(Porter::default));
        Ok(Self {
            world,
            index,
            station,
            courier,
            timer,
            tick: TICK,
            calm_time: Duration::ZERO,
            cleared: false,
            was_rest_long: false,
            writes_paid_at,
            links_polled_at: Duration::ZERO,
            cpu_clock: CpuClock::default(),
            links_flushed_at: Duration::ZERO,
            porter,
            needs_grant: false,
            vcpu: world.program.is_wide().then(Vcpu::new),
        })
    }

    pub fn run(mut self) -> ! {
        loop {
            self.follow_arbiter();
            if self.needs_grant && self.world.queue.stand_aside_unless_granted(self.index) {
                self.rest();
                continue;
            }
            if !self.cleared && !self.world.queue.has_work_for(self.index) {
                self.rest();
                continue;
            }
            if self.station.take_interrupt() || !self.cleared {
                self.await_clearance();
                // That interrupt may have been the arbiter's.
                if !self.world.queue.may_run(self.index) {
                    continue;
                }
            }
            match self.world.queue.pop(self.index) {
                Some(slot) if let Some(vcpu) = self.vcpu => self.host_fibres(&slot, vcpu),
                Some(slot) => self.host(&slot),
                None => self.rest(),
            }
        }
    }

    fn follow_arbiter(&mut self) {
        let needs_grant = self.world.queue.are_grants_required();
        if mem::replace(&mut self.needs_grant, needs_grant) != needs_grant && self.index == PORTER {
            self.porter = (!needs_grant).then(Porter::default);
            self.shut_the_door();
            self.world.queue.find_runners(mem::take(&mut self.courier.woken));
        }
    }

    /// Leaves the mail to the control thread.
    fn shut_the_door(&mut self) {
        self.world.page.chute.set_door(Door::Shut);
        self.world.see_that_links_are_watched();
        self.fetch_mail();
    }

    fn await_clearance(&mut self) {
        self.send_mail_and_news();
        loop {
            if !mem::replace(&mut self.cleared, true) {
                self.tick = TICK;
                self.set_timer(TICK);
            }
            let awake = self.world.queue.awake_runners();
            if let Some(hold) = self.world.pacer.check(awake) {
                self.stand_aside(hold);
                continue;
            }
            let tick = match self.calm_time / CALM_TICKS {
                wanted if wanted > TICK => self.world.pacer.longest_tick(wanted, awake),
                _ => TICK,
            };
            if tick == self.tick {
                return;
            }
            // The lease must be looked at after the timer has been set.
            self.set_tick(tick);
        }
    }

    fn set_tick(&mut self, tick: Duration) {
        if mem::replace(&mut self.tick, tick) != tick && self.cleared {
            self.set_timer(tick);
        }
    }

    fn end_calm(&mut self) {
        self.calm_time = Duration::ZERO;
        self.set_tick(TICK);
    }

    fn stand_aside(&mut self, hold: Hold) {
        self.stand_down();
        if self.porter.is_some() {
            self.shut_the_door();
        }
        self.world.queue.find_runners(mem::take(&mut self.courier.woken));
        self.world.pacer.wait(hold);
    }

    fn rest(&mut self) {
        self.send_mail_and_news();
        // The timer is left on through rests that are likely to end before it fires.
        if self.was_rest_long {
            self.stand_down();
        }
        self.world.queue.ring_if_owed(self.index);
        let began = lease_clock();
        if let Some(porter) = &mut self.porter {
            porter.rest(self.world, &mut self.courier);
            self.world.queue.stop_resting(self.index);
            self.fetch_mail();
            self.stand_down_if_interrupted();
        } else {
            while !self.world.queue.rest(self.index, self.needs_grant) {
                self.stand_down_if_interrupted();
            }
            self.world.queue.stop_resting(self.index);
            if self.world.queue.is_granted(self.index) {
                let_others_finish();
            }
        }
        self.was_rest_long = lease_clock() - began > TICK;
    }

    fn stand_down_if_interrupted(&mut self) {
        if self.station.take_interrupt() {
            self.stand_down();
        }
    }

    fn fetch_mail(&mut self) {
        self.courier.empty_chute();
        self.courier.serve_links();
        self.courier.serve_timers();
        self.links_polled_at = self.courier.fx.now;
        self.courier.make_rounds();
        self.send_mail_and_news();
    }

    /// Before a thread runs: mail may lie in the chute meanwhile only if no thread is waiting.
    fn mind_the_door(&mut self) {
        let page = self.world.page;
        let nobody_waits = || page.runnable_now() >= self.world.slot_count.load(Relaxed);
        if self.porter.is_some() {
            page.chute.set_door(if nobody_waits() { Door::Ajar } else { Door::Shut });
            self.world.see_that_links_are_watched();
            self.courier.empty_chute();
        }
    }

    fn stand_down(&mut self) {
        if mem::take(&mut self.cleared) {
            self.set_timer(Duration::ZERO);
        }
    }

    fn set_timer(&self, period: Duration) {
        self.start_timer(period, period);
    }

    fn start_timer(&self, first: Duration, period: Duration) {
        let setting = libc::itimerspec { it_interval: timespec(period), it_value: timespec(first) };
        // SAFETY: the timer is this runner's, and the call only reads `setting`.
        let set = check(unsafe { libc::timer_settime(self.timer, 0, &setting, ptr::null_mut()) });
        set.expect("without its timer a runner could outrun its lease");
    }

    fn host(&mut self, slot: &Arc<Slot>) {
        // The thread before this one left others waiting, of which this runner can take only one.
        self.world.queue.find_runners(mem::take(&mut self.courier.woken).saturating_sub(1));
        let mut seat = slot.seat.lock();
        slot.runner.store(self.index, SeqCst);
        let leaving = self.run_thread(slot, &mut seat);
        slot.runner.store(Slot::NO_RUNNER, Release);
        let door = if self.porter.is_some() { Door::Watched } else { Door::Shut };
        if leaving == Leaving::Stopped && self.world.page.chute.change_door(Door::Ajar, door) {
            self.world.see_that_links_are_watched();
            self.courier.empty_chute();
        }
        seat.queued = leaving != Leaving::Stopped;
        let yielded = leaving == Leaving::Yielded;
        let is_calm = seat.queued
            && self.world.queue.push_displaced(slot.clone(), &mut seat.turn, yielded)
            && seat.thread().is_some_and(|it| !it.takes_turns());
        self.courier.woken += usize::from(seat.queued);
        if is_calm {
            self.calm_time += self.tick;
        } else {
            self.end_calm();
        }
        self.courier.leave(slot, seat);
        self.courier.make_rounds();
        self.send_unless_gathering();
    }

    fn run_thread(&mut self, slot: &Arc<Slot>, seat: &mut Seat) -> Leaving {
        let mut now = lease_clock();
        let (mut woke_at, mut has_run) = (None, false);
        // Such a worker is one of dozens on its core, so much of a turn's time may have gone to the others.
        let began = (!self.world.timers.slack.is_zero()).then(|| (seat.turn.used, own_cpu_time()));
        let leaving = loop {
            self.courier.fx.now = now;
            if self.porter.is_some() {
                self.courier.empty_chute();
                if now >= self.links_polled_at + LINK_POLL_GAP {
                    self.links_polled_at = now;
                    self.courier.poll_links(&self.world.poller.all);
                    self.courier.serve_links();
                }
            }
            self.courier.serve(slot, seat);
            let (true, Some(thread)) = (seat.wants_cpu(), seat.thread()) else {
                break Leaving::Stopped;
            };
            self.courier.offer_room();
            let standing = thread.advance(&mut self.courier.fx);
            if has_run && standing == Standing::Ready && self.station.is_interrupted() {
                thread.note_tick(self.tick);
            }
            seat.blocked = standing == Standing::Blocked;
            self.courier.dispatch(slot, seat);
            match standing {
                Standing::Blocked => continue,
                Standing::Yielded => break Leaving::Yielded,
                Standing::Ready if has_run && self.station.is_interrupted() => {
                    break Leaving::Interrupted;
                }
                Standing::Ready => {}
            }
            let woken_before = self.courier.woken;
            self.mind_the_door();
            self.courier.make_rounds();
            self.send_unless_gathering();
            if self.courier.woken > woken_before {
                if seat.handoffs < HANDOFFS_TO_TRUST || woke_at.is_some() || self.tick > TICK {
                    self.world.queue.find_runners(mem::take(&mut self.courier.woken));
                }
                woke_at = Some(if seat.handoffs < HANDOFFS_TO_TRUST { lease_clock() } else { now });
            }
            // Serving others may have brought this thread input, which it must not sit on.
            if slot.has_input() {
                continue;
            }
            let thread = seat.thread().expect("it was ready");
            thread.run(self.station);
            while thread.answer_clock(&mut self.courier.fx) {
                thread.run(self.station);
            }
            has_run = true;
            let time = {
                let before = mem::replace(&mut now, lease_clock());
                now - before
            };
            thread.add_cpu_time(self.cpu_clock.part_of(time));
            // Any more than a tick was time for which the kernel had taken the core away.
            let time = time.min(self.tick);
            thread.io.add_cpu_time(time);
            if !(thread.is_alive() && self.courier.fx.is_empty()) {
                self.courier.dispatch(slot, seat);
            }
            seat.turn.used += time;
            self.world.page.note_run(slot.id, &mut seat.stopwatch, time);
            if !self.station.is_interrupted() {
                self.end_calm();
            }
        };
        if let Some((used, cpu_time)) = began {
            seat.turn.used = seat.turn.used.min(used + (own_cpu_time() - cpu_time));
        }
        if let Some(woke_at) = woke_at {
            let prompt = now.saturating_sub(woke_at) < HANDOFF;
            seat.handoffs = match prompt {
                true => seat.handoffs.saturating_add(1),
                false => seat.handoffs.saturating_sub(HANDOFFS_TO_TRUST),
            };
        }
        leaving
    }

    /// A worker whose timers have slack is in no hurry, and writes only at each tick and before it rests.
    fn send_unless_gathering(&mut self) {
        if self.world.timers.slack.is_zero() {
            self.send_mail_and_news();
        }
    }

    fn send_mail_and_news(&mut self) {
        if self.courier.has_unflushed_links() {
            self.courier.flush_links(self.courier.fx.now < self.links_flushed_at + LINK_WRITE_GAP);
            self.links_flushed_at = lease_clock();
        }
        if mem::take(&mut self.courier.has_news) {
            let now = self.courier.fx.now;
            let limit = now + DIRECT_WRITE_GAP * DIRECT_WRITE_BURST;
            let busy = self.writes_paid_at > limit;
            self.writes_paid_at = self.writes_paid_at.clamp(now, limit) + DIRECT_WRITE_GAP;
            if busy || !self.world.uplink.flush() {
                self.world.uplink.ring_control();
            }
        }
    }
}
