//! What a node's arbiter does to one process's runners.
//!
//! Each change has two steps. The first only stores, and is made under the arbiter's lock, so changes keep their order.
//! The second makes the system calls, for whatever was stored last, so those may come in any order.
//!
//! Invariant: a runner's id is the worker's claim. Nothing is done to a kernel thread that the kernel does not show
//! to be that process's.

use crate::cpu::INTERRUPT_SIGNAL;
use crate::grants::RunnerState;
use crate::kernel::slice::{self, Slice};
use crate::shared_page::SharedPage;
use parking_lot::Mutex;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::*};
use std::time::Duration;

const NO_CORE: usize = usize::MAX;

/// What a worker needs to know of its node's arbiter.
#[derive(Debug)]
pub struct ArbiterSetup {
    /// The sending end of a datagram socket for each of the node's cores, in order.
    pub bells: Vec<OwnedFd>,
    /// The node could not raise a runner's priority again. So all start low, or new workers would starve old ones.
    pub starts_low: bool,
}

#[derive(Debug)]
pub struct Runners {
    pid: i32,
    page: Arc<SharedPage>,
    doorbell: OwnedFd,
    pins: Vec<Pin>,
    /// What runners go back to when they need no grants.
    pub(super) slice: Mutex<Slice>,
}

#[derive(Debug)]
struct Pin {
    due_core: AtomicUsize,
    /// The kernel thread that has been pinned, and its core.
    done: Mutex<Option<(i32, usize)>>,
}

impl Runners {
    pub(super) fn new(pid: i32, page: Arc<SharedPage>, doorbell: OwnedFd, count: usize) -> Self {
        let pin = |_| Pin { due_core: NO_CORE.into(), done: Mutex::default() };
        let (pins, slice) = ((0..count).map(pin).collect(), Slice::Short.into());
        Self { pid, page, doorbell, pins, slice }
    }

    pub fn pid(&self) -> i32 {
        self.pid
    }

    pub fn count(&self) -> usize {
        self.pins.len()
    }

    /// The process's, by the kernel's count.
    pub fn cpu_time(&self) -> Duration {
        crate::kernel::process_cpu_time(self.pid)
    }

    /// Call it at each tick. A worker that is not tended keeps to its rate, whatever it holds.
    pub fn note_tended(&self) {
        self.page.grants.note_tended(crate::lease_clock());
    }

    /// How many cores it says that it could use.
    pub fn wanted(&self) -> usize {
        self.count().min(self.page.grants.wanted.load(SeqCst) as usize)
    }

    /// How often it says that a thread has stopped to wait for another.
    pub fn waits(&self) -> u64 {
        self.page.waits.load(Relaxed)
    }

    /// Whether the runner has yet to give up what it was granted.
    pub fn has_grant(&self, runner: usize) -> bool {
        self.state(runner).is_granted()
    }

    /// Whether the kernel shows the runner to be running on its core, or waiting to.
    pub fn is_runnable(&self, runner: usize) -> bool {
        let (id, core) = (self.claimed_id(runner), self.pins[runner].due_core.load(SeqCst));
        slice::runnable_on(self.pid, id) == Some(core)
    }

    /// [`Runners::wake`] must follow.
    pub fn grant(&self, runner: usize, core: usize) {
        self.assign(runner, core);
        self.state(runner).grant();
    }

    /// [`Runners::move_to_due_core`] must follow.
    pub fn assign(&self, runner: usize, core: usize) {
        self.pins[runner].due_core.store(core, SeqCst);
    }

    pub fn wake(&self, runner: usize) {
        self.move_to_due_core(runner);
        self.state(runner).wake();
    }

    /// [`Runners::interrupt`] must follow.
    pub fn revoke(&self, runner: usize) {
        self.state(runner).revoke();
    }

    pub fn interrupt(&self, runner: usize) {
        signal(self.pid, self.claimed_id(runner), INTERRUPT_SIGNAL);
    }

    /// [`Runners::announce`] must follow.
    pub fn require_grants(&self, are_required: bool) {
        for (runner, pin) in self.pins.iter().enumerate() {
            pin.due_core.store(NO_CORE, SeqCst);
            self.state(runner).revoke();
        }
        self.note_tended();
        self.page.grants.are_required.store(are_required, SeqCst);
    }

    /// Wakes the first runner, which waits in another place under each rule, and those that may now run freely.
    pub fn announce(&self) {
        (0..self.count()).for_each(|runner| self.move_to_due_core(runner));
        let are_required = self.page.grants.are_required.load(SeqCst);
        for runner in 0..if are_required { 1 } else { self.wanted().max(1) } {
            self.state(runner).call();
            self.state(runner).wake();
        }
        self.page.chute.knock(&self.doorbell);
        if are_required {
            interrupt_busy(self.pid, &self.page);
        }
    }

    pub fn move_to_due_core(&self, runner: usize) {
        let Pin { due_core, done } = &self.pins[runner];
        let mut done = done.lock();
        let core = Some(due_core.load(SeqCst)).filter(|&it| it != NO_CORE);
        let id = done.map_or_else(|| self.claimed_id(runner), |it| it.0);
        if done.map(|it| it.1) == core || !signal(self.pid, id, 0) {
            return;
        }
        match core {
            Some(core) => slice::set_cores(id, &[core]),
            None => slice::unpin(id),
        }
        match (*done, core) {
            (None, _) => slice::give_way(id),
            (_, None) => slice::stop_giving_way(id, *self.slice.lock()),
            _ => {}
        }
        *done = core.map(|core| (id, core));
    }

    fn claimed_id(&self, runner: usize) -> i32 {
        self.state(runner).kernel_id.load(Relaxed)
    }

    fn state(&self, runner: usize) -> &RunnerState {
        &self.page.grants.runners[runner]
    }
}

/// Runners whose ticks are long would otherwise overrun a new limit, all together.
pub(super) fn interrupt_busy(pid: i32, page: &SharedPage) {
    let runners =
        page.grants.runners.iter().map(|it| (it.kernel_id.load(Relaxed), it.is_resting()));
    for (kernel_id, _) in runners.take_while(|it| it.0 > 0).filter(|it| !it.1) {
        signal(pid, kernel_id, INTERRUPT_SIGNAL);
    }
}

/// Says whether the kernel thread is that process's.
fn signal(pid: i32, kernel_id: i32, signal: i32) -> bool {
    // SAFETY: takes no pointer.
    unsafe { libc::syscall(libc::SYS_tgkill, pid, kernel_id, signal) == 0 }
}

#[test]
fn a_worker_that_names_a_strangers_kernel_thread_cannot_have_it_pinned() {
    let page = Arc::new(SharedPage::create().unwrap().0);
    let mut worker = std::process::Command::new("sleep").arg("60").spawn().unwrap();
    let doorbell = crate::chute::Chute::new_doorbell().unwrap();
    let runners = Runners::new(worker.id() as i32, page.clone(), doorbell, 1);
    let cores = slice::allowed_cores();
    page.grants.runners[0].kernel_id.store(rustix::thread::gettid().as_raw_pid(), Relaxed);

    runners.grant(0, cores[0]);
    runners.wake(0);

    let is_runnable = runners.is_runnable(0);
    worker.kill().and_then(|()| worker.wait()).unwrap();
    assert_eq!((slice::allowed_cores(), is_runnable), (cores, false));
    assert!(runners.pins[0].done.lock().is_none());
}
