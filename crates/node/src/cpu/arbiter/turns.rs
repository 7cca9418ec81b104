//! How a thread of the node takes turns on the cores while it works for a tenant.
//!
//! Charging the tenant is not enough. The thread would land on the core of some rank in lockstep, and stall its whole job.
//! It is never interrupted, so it looks at its grant before each piece of work.

use super::client::Client;
use super::{Driver, Ticket};
use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tidewater_model::TenantId;
use tidewater_scheduler::Order;
use tidewater_worker::{runnable_on, set_cores, thread_cpu_time, unpin};

/// However light its tenant is, a thread that has waited this long works for a moment. Checkpoints must go on.
const LONGEST_WAIT: Duration = Duration::from_millis(20);
const MOMENT: Duration = Duration::from_millis(1);
const NO_CORE: usize = usize::MAX;

thread_local! {
    static SEAT: RefCell<Option<Seat>> = const { RefCell::new(None) };
}

/// What the thread shares with the arbiter.
pub struct Turn {
    thread: std::thread::Thread,
    kernel_id: i32,
    needs_grant: AtomicBool,
    is_wanted: AtomicBool,
    /// A position among the node's.
    core: AtomicUsize,
}

struct Seat {
    ticket: Ticket,
    turn: Arc<Turn>,
    pinned_to: Option<usize>,
    /// Until when it works without a grant.
    excused_until: Instant,
}

/// While it lasts, this kernel thread has a seat, and what it uses comes out of a tenant's credit.
pub struct Seated(());

pub fn sit(driver: &Arc<Driver>, tenant: TenantId) -> Seated {
    let turn = Arc::new(Turn {
        thread: std::thread::current(),
        kernel_id: rustix::thread::gettid().as_raw_pid(),
        needs_grant: false.into(),
        is_wanted: false.into(),
        core: NO_CORE.into(),
    });
    let ticket = driver.join((tenant, None), Client::NodeThread(turn.clone()), turn.cpu_time());
    SEAT.set(Some(Seat { ticket, turn, pinned_to: None, excused_until: Instant::now() }));
    Seated(())
}

/// Waits for a core, if this thread has a seat and needs one, and goes there.
pub fn take_turn() {
    SEAT.with_borrow_mut(|seat| seat.as_mut().map(Seat::take_turn));
}

/// Call it before the thread blocks.
pub fn end_turn() {
    SEAT.with_borrow(|seat| seat.as_ref().map(Seat::end_turn));
}

impl Seat {
    fn take_turn(&mut self) {
        let turn = &self.turn;
        let must_wait = || turn.needs_grant.load(SeqCst) && turn.core().is_none();
        if !turn.is_wanted() {
            // Any grant is left from its last turn.
            turn.core.store(NO_CORE, SeqCst);
            turn.is_wanted.store(true, SeqCst);
            self.ring();
        }
        if must_wait() && Instant::now() >= self.excused_until {
            let deadline = Instant::now() + LONGEST_WAIT;
            while must_wait()
                && let Some(left) = deadline.checked_duration_since(Instant::now())
            {
                std::thread::park_timeout(left);
            }
            if must_wait() {
                self.excused_until = Instant::now() + MOMENT;
            }
        }
        let core = turn.core();
        if std::mem::replace(&mut self.pinned_to, core) != core {
            match core {
                Some(core) => set_cores(0, &[self.ticket.driver.cores[core]]),
                None => unpin(0),
            }
        }
    }

    fn end_turn(&self) {
        if self.turn.is_wanted.swap(false, SeqCst) {
            self.ring();
        }
    }

    fn ring(&self) {
        let Ticket { driver, id, .. } = &self.ticket;
        if self.turn.needs_grant.load(SeqCst) {
            let here = driver.cores.binary_search(&rustix::thread::sched_getcpu());
            driver.ring(here.unwrap_or(0), *id);
        }
    }
}

impl Drop for Seated {
    fn drop(&mut self) {
        if SEAT.take().is_some_and(|seat| seat.pinned_to.is_some()) {
            unpin(0);
        }
    }
}

impl Turn {
    pub fn cpu_time(&self) -> Duration {
        thread_cpu_time(self.kernel_id)
    }

    pub fn is_runnable(&self) -> bool {
        runnable_on(std::process::id() as i32, self.kernel_id).is_some()
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted.load(SeqCst)
    }

    pub fn core(&self) -> Option<usize> {
        Some(self.core.load(SeqCst)).filter(|&it| it != NO_CORE && self.is_wanted())
    }

    pub fn record(&self, order: Order) {
        match order {
            Order::Grant { core, .. } => self.core.store(core, SeqCst),
            Order::Move { core, .. } => {
                _ = self.core.fetch_update(SeqCst, SeqCst, |it| (it != NO_CORE).then_some(core))
            }
            Order::Revoke { .. } | Order::RequireGrants(_) => self.core.store(NO_CORE, SeqCst),
        }
        if let Order::RequireGrants(is_required) = order {
            self.needs_grant.store(is_required, SeqCst);
        }
    }

    pub fn wake(&self) {
        self.thread.unpark();
    }
}
