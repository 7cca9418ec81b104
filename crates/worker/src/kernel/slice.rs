//! How long the kernel lets one of its threads keep a core while another wants it.
//!
//! A short slice buys no more CPU, only an earlier turn: on waking, such a thread takes the core from
//! one with the usual slice instead of waiting milliseconds for it. It needs no privilege. Kernels
//! before 6.12 ignore it, and then so do we.

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

const SHORT_NS: u64 = 100_000;
const FAVOURED_NICE: i32 = -9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slice {
    Usual,
    Short,
    /// Threads and processes that it starts get the usual one.
    ShortAlone,
}

/// Changes nothing else about how the thread is scheduled. Zero names the caller.
pub fn set_slice(kernel_id: i32, slice: Slice) {
    // SAFETY: zeros are a valid `sched_attr`, and the kernel touches only `size` bytes of it.
    unsafe {
        let mut attr: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attr);
        let known = libc::syscall(libc::SYS_sched_getattr, kernel_id, &mut attr, size, 0) == 0;
        if known && attr.sched_policy == libc::SCHED_OTHER as u32 {
            attr.sched_runtime = if slice == Slice::Usual { 0 } else { SHORT_NS };
            if slice == Slice::ShortAlone {
                attr.sched_flags |= libc::SCHED_FLAG_RESET_ON_FORK as u64;
            }
            libc::syscall(libc::SYS_sched_setattr, kernel_id, &attr, 0);
        }
    }
}

/// Puts the thread into the idle class, in which any other thread takes its core at once, or back
/// into the usual one. Says whether the kernel allowed it.
pub fn set_idle_class(kernel_id: i32, is_idle: bool) -> bool {
    let policy = if is_idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
    // SAFETY: zeros are a valid `sched_param`, which the call only reads.
    unsafe { libc::sched_setscheduler(kernel_id, policy, &std::mem::zeroed()) == 0 }
}

/// Gives the thread seven times the usual weight on a core, or the usual weight again. Zero names
/// the caller. Without `CAP_SYS_NICE` or an `RLIMIT_NICE` of 30, nothing changes.
pub fn set_favoured(kernel_id: i32, is_favoured: bool) {
    let nice = if is_favoured { FAVOURED_NICE } else { 0 };
    // SAFETY: neither call takes a pointer.
    unsafe {
        // Any other priority was the operator's choice.
        let id = kernel_id as libc::id_t;
        if [0, FAVOURED_NICE].contains(&libc::getpriority(libc::PRIO_PROCESS, id)) {
            libc::setpriority(libc::PRIO_PROCESS, id, nice);
        }
    }
}

/// The cores that the calling thread may run on.
pub fn allowed_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

/// Nothing changes if the thread has ended, or the cores have been taken from its cpuset.
pub fn set_cores(kernel_id: i32, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    _ = sched_setaffinity(Pid::from_raw(kernel_id), &set);
}

/// Lets the thread run wherever this process's first thread may.
pub fn unpin(kernel_id: i32) {
    if let Ok(cores) = sched_getaffinity(Some(rustix::process::getpid())) {
        _ = sched_setaffinity(Pid::from_raw(kernel_id), &cores);
    }
}

/// Has the thread take no core from another when it wakes, and lose its own at once to any other that does.
/// The kernel wakes others onto its core as if that were idle. See [`can_leave_idle_class`].
pub fn give_way(kernel_id: i32) {
    set_slice(kernel_id, Slice::Usual);
    change_policy(kernel_id, libc::SCHED_OTHER, libc::SCHED_IDLE);
}

/// Schedules the thread like this process's first again, as far as the kernel allows.
pub fn stop_giving_way(kernel_id: i32, slice: Slice) {
    let first = rustix::process::getpid().as_raw_pid();
    // SAFETY: takes no pointer.
    let usual = unsafe { libc::sched_getscheduler(first) } & !libc::SCHED_RESET_ON_FORK;
    change_policy(kernel_id, libc::SCHED_IDLE, usual);
    set_slice(kernel_id, slice);
}

/// Any policy but `from` was the operator's choice, and stays.
fn change_policy(kernel_id: i32, from: i32, to: i32) {
    // SAFETY: zeros are a valid `sched_param`, which the second call only reads.
    unsafe {
        if libc::sched_getscheduler(kernel_id) == from {
            libc::sched_setscheduler(kernel_id, to, &std::mem::zeroed());
        }
    }
}

/// The core on which one of the process's threads is running or waiting to. `None` if it is blocked or gone.
pub fn runnable_on(pid: i32, kernel_id: i32) -> Option<usize> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/task/{kernel_id}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    fields.next().filter(|&state| state == "R").and(fields.nth(35)?.parse().ok())
}

/// The CPU time of one of this process's threads.
pub fn thread_cpu_time(kernel_id: i32) -> std::time::Duration {
    // The kernel's encoding of "the scheduler's clock of that thread".
    super::read_clock(!kernel_id << 3 | 6).unwrap_or_default()
}

/// Leaving the idle class takes `CAP_SYS_NICE`, or an `RLIMIT_NICE` of 20.
pub fn can_leave_idle_class() -> bool {
    // SAFETY: takes no pointer.
    let is_usual = || unsafe { libc::sched_getscheduler(0) == libc::SCHED_OTHER };
    let trial = move || is_usual() && set_idle_class(0, true) && set_idle_class(0, false);
    std::thread::Builder::new().spawn(trial).is_ok_and(|trial| trial.join().unwrap_or(false))
}
