//! Tells whether a process is dying, before it has exited.
//!
//! An out-of-memory killer frees its victim's pages early, and they then look like pages that were never touched.
//! It can do so only once the process is bound to exit. So what was read before a "no" from here is whole.

use super::check;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use std::os::fd::{AsRawFd, OwnedFd};

#[derive(Debug)]
pub struct DeathWatch {
    pid: Pid,
    pidfd: Option<OwnedFd>,
}

impl DeathWatch {
    /// `pid` must be a child that has not been waited for.
    pub fn of(pid: Pid) -> Self {
        Self { pid, pidfd: pidfd_open(pid, PidfdFlags::empty()).ok() }
    }

    /// If it is, this may free its pages. The answer means nothing once it has exited.
    pub fn is_dying(&self) -> bool {
        let Some(pidfd) = &self.pidfd else { return self.was_sent_sigkill() };
        // SAFETY: the call takes no pointer, and does nothing to a process that will run again.
        let released = unsafe { libc::syscall(libc::SYS_process_mrelease, pidfd.as_raw_fd(), 0) };
        match check(released).map_err(|error| error.raw_os_error()) {
            Err(Some(libc::EINVAL)) => false,
            Ok(_) | Err(Some(libc::ESRCH | libc::EAGAIN)) => true,
            // Linux before 5.15 lacks the call, and a container may deny it.
            Err(_) => self.was_sent_sigkill(),
        }
    }

    /// Slower, and blind to other deaths, but this is how the kernel's own killer kills.
    fn was_sent_sigkill(&self) -> bool {
        let path = format!("/proc/{}/status", self.pid.as_raw_pid());
        let status = std::fs::read_to_string(path).unwrap_or_default();
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
        let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        pending.is_some_and(|mask| mask & 1 << (libc::SIGKILL - 1) != 0)
    }
}

#[test]
fn a_process_is_dying_from_the_moment_that_it_is_killed() {
    let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
    let watch = DeathWatch::of(Pid::from_child(&child));
    let before = (watch.is_dying(), watch.was_sent_sigkill());
    child.kill().unwrap();
    let after = (watch.is_dying(), watch.was_sent_sigkill());
    child.wait().unwrap();
    assert_eq!((before, after), ((false, false), (true, true)));
}
