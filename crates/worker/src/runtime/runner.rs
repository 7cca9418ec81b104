//! A kernel thread that runs threads.
//!
//! Invariant: while a runner is `cleared`, its timer is running, and it has looked at the lease
//! since the last interrupt. A process that was stopped therefore finds an interrupt waiting when
//! it is continued, before any thread's next instruction. An idle runner stops its timer.

use super::World;
use super::courier::Courier;
use super::pacer::TICK;
use super::slot::{Seat, Slot};
use crate::cpu::{INTERRUPT_SIGNAL, Station};
use crate::kernel::{check, lease_clock, timespec};
use crate::probe::can_mask_cpuid;
use crate::thread::Standing;
use std::sync::{Arc, atomic::Ordering::SeqCst};
use std::{io, mem, ptr, time::Duration};
use tidewater_model::CpuNeed;

/// A thread that blocks this soon after waking another does best to hand it its own runner, which
/// costs far less than waking a second one.
const HANDOFF: Duration = Duration::from_micros(15);
/// A wrong guess leaves the woken thread waiting for a tick, so each costs this many right ones.
const HANDOFFS_TO_TRUST: u8 = 32;
/// A runner writes to the node itself, which saves a wake-up, at most this often. Busier traffic
/// is left to the control thread, which gathers it into fewer writes.
const DIRECT_WRITE_GAP: Duration = Duration::from_micros(50);

pub struct Runner {
    world: &'static World,
    index: usize,
    station: &'static Station,
    courier: Courier,
    timer: libc::timer_t,
    cleared: bool,
    wrote_at: Duration,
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
        let station = Station::occupy(must_mask || can_mask_cpuid())?;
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
        Ok(Self { world, index, station, courier, timer, cleared: false, wrote_at: Duration::ZERO })
    }

    pub fn run(mut self) -> ! {
        loop {
            if self.station.take_interrupt() || !self.cleared {
                self.await_clearance();
            }
            match self.world.queue.pop(self.index) {
                Some(slot) => self.host(&slot),
                None => self.rest(),
            }
        }
    }

    fn await_clearance(&mut self) {
        loop {
            if !self.cleared {
                self.set_timer(TICK);
            }
            let Some(hold) = self.world.pacer.check() else { return self.cleared = true };
            self.stand_down();
            self.world.pacer.wait(hold);
        }
    }

    fn rest(&mut self) {
        // The timer is left on until it fires, since most rests are shorter than a tick.
        while !self.world.queue.rest(self.index) {
            if self.station.take_interrupt() {
                self.stand_down();
            }
        }
    }

    fn stand_down(&mut self) {
        self.set_timer(Duration::ZERO);
        self.cleared = false;
    }

    fn set_timer(&self, period: Duration) {
        let setting =
            libc::itimerspec { it_interval: timespec(period), it_value: timespec(period) };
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
        slot.runner.store(Slot::NO_RUNNER, SeqCst);
        seat.queued = leaving != Leaving::Stopped;
        if seat.queued {
            self.world.queue.push_displaced(
                slot.clone(),
                &mut seat.turn,
                leaving == Leaving::Yielded,
            );
            self.courier.woken += 1;
        }
        self.courier.leave(slot, seat);
        self.courier.make_rounds();
        self.tell_node();
    }

    fn run_thread(&mut self, slot: &Arc<Slot>, seat: &mut Seat) -> Leaving {
        let mut now = lease_clock();
        let (mut woke_at, mut has_run) = (None, false);
        let leaving = loop {
            self.courier.fx.now = now;
            self.courier.serve(slot, seat);
            let (true, Some(thread)) = (seat.wants_cpu(), seat.thread()) else {
                break Leaving::Stopped;
            };
            let standing = thread.advance(&mut self.courier.fx);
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
            self.courier.make_rounds();
            self.tell_node();
            if self.courier.woken > woken_before {
                if seat.handoffs < HANDOFFS_TO_TRUST || woke_at.is_some() {
                    self.world.queue.find_runners(mem::take(&mut self.courier.woken));
                }
                woke_at = Some(lease_clock());
            }
            // Serving others may have brought this thread input, which it must not sit on.
            if !slot.inbox.lock().is_empty() {
                continue;
            }
            let thread = seat.thread().expect("it was ready");
            thread.run(self.station);
            has_run = true;
            let time = {
                let before = mem::replace(&mut now, lease_clock());
                now - before
            };
            thread.add_cpu_time(time);
            seat.turn.used += time;
        };
        if let Some(woke_at) = woke_at {
            let prompt = now.saturating_sub(woke_at) < HANDOFF;
            seat.handoffs = match prompt {
                true => seat.handoffs.saturating_add(1),
                false => seat.handoffs.saturating_sub(HANDOFFS_TO_TRUST),
            };
        }
        leaving
    }

    fn tell_node(&mut self) {
        if mem::take(&mut self.courier.has_news) {
            let now = self.courier.fx.now;
            let busy = now.saturating_sub(mem::replace(&mut self.wrote_at, now)) < DIRECT_WRITE_GAP;
            if busy || !self.world.uplink.flush() {
                self.world.uplink.ring_control();
            }
        }
    }
}
