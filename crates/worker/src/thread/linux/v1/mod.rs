//! The answers that a job of [`Behaviour::V1`] gets, where they differ from [today's](super::table). Such a
//! thread has one process, no timers, and nothing to wait for on a descriptor.

mod cancellation;
mod signals;

pub use signals::{FibreSignals, Signals};

use super::fibres::{Awaited, THREAD_FLAGS};
use super::files::MOST_DESCRIPTORS;
use super::polling::milliseconds;
use super::{Args, fail, table};
use crate::thread::{Outcome, Thread};
use syscalls::Sysno;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

impl Thread {
    pub(super) fn dispatch_as_v1(&mut self, call: Sysno, args: Args, fx: &mut Effects) -> Outcome {
        let [a, b, c, d, ..] = args;
        match call {
            Sysno::munmap => self.munmap(a, b, fx),
            Sysno::msync | Sysno::mlock | Sysno::munlock | Sysno::setpriority => Ok(0),
            Sysno::getpriority => Ok(20),
            Sysno::getrandom => self.getrandom(a, b),
            Sysno::getrlimit => self.v1_prlimit(a, 0, b),
            Sysno::setrlimit => self.v1_prlimit(a, b, 0),
            Sysno::prlimit64 => self.v1_prlimit(b, c, d),
            Sysno::prctl if a as i32 == libc::PR_SET_NAME => Ok(0),
            Sysno::prctl => fail(libc::EINVAL),
            Sysno::clone if a as i32 & THREAD_FLAGS == THREAD_FLAGS => self.start_fibre(args),
            Sysno::clone | Sysno::fork | Sysno::vfork => self.refuse_to_clone(call),

            Sysno::fcntl => self.v1_fcntl(a, b as i32, c, fx),
            Sysno::ioctl => self.open_file(a).and(fail(libc::ENOTTY)),
            Sysno::fsync
            | Sysno::fdatasync
            | Sysno::fadvise64
            | Sysno::readahead
            | Sysno::fchown => self.open_file(a).and(Ok(0)),
            Sysno::fallocate if b == 0 => self.extend_file(a, c.saturating_add(d), fx),
            Sysno::fallocate => self.refuse_call(call),
            Sysno::faccessat2 => self.access((a, b), c as i32, 0),
            Sysno::utimensat if b == 0 => self.open_file(a).and(Ok(0)),
            Sysno::utimensat => self.access((a, b), libc::W_OK, 0),
            Sysno::statx | Sysno::copy_file_range | Sysno::sendfile | Sysno::splice => {
                fail(libc::ENOSYS)
            }

            Sysno::poll => self.v1_poll(a, b, milliseconds(c), fx),
            Sysno::ppoll => {
                self.timeout(c).and_then(|timeout_ns| self.v1_poll(a, b, timeout_ns, fx))
            }
            Sysno::select | Sysno::pselect6 if a as i32 == 0 => self.select_nothing(call, fx),
            Sysno::pause => self.sleep_for(None, fx),
            Sysno::nanosleep => self.nanosleep(0, a, fx),
            Sysno::clock_nanosleep
                if b as i32 & libc::TIMER_ABSTIME != 0
                    && self.state.process.fibres.are_several() =>
            {
                self.timeout(c).and_then(|at_ns| self.wait_as_fibre(Awaited::Time, at_ns, true, fx))
            }
            Sysno::clock_nanosleep => self.nanosleep(b as i32, c, fx),
            Sysno::clock_getres => self.put_if_wanted(b, &[0, 1]),
            Sysno::getrusage => {
                self.getrusage(a as i32, b, fx).inspect(|_| self.count_clock_read())
            }

            _ if let Some(outcome) = self.v1_signal_call(call, args, fx) => outcome,
            _ if table::level_of(call) == Some(Behaviour::V1) => {
                table::dispatch(self, call, args, fx)
            }
            _ => self.refuse_call(call),
        }
    }

    fn refuse_to_clone(&mut self, call: Sysno) -> Outcome {
        self.notice("clone", || {
            format!(
                "the system call `{call}` is not supported: a thread cannot start \
                 processes; run more ranks with -n, or use `tidewater::spawn`"
            )
        });
        fail(libc::ENOSYS)
    }

    fn v1_fcntl(&mut self, descriptor: u64, command: i32, value: u64, fx: &mut Effects) -> Outcome {
        self.open_file(descriptor)?;
        match command {
            libc::F_DUPFD..=libc::F_SETFL | libc::F_DUPFD_CLOEXEC => {
                self.fcntl(descriptor, command, value, fx)
            }
            libc::F_SETLK | libc::F_SETLKW => Ok(0),
            libc::F_GETLK => {
                Ok(self.space.put(value, &(libc::F_UNLCK as i16).to_le_bytes()).map(|()| 0)?)
            }
            _ => self.unsupported(&format!("`fcntl` command {command}"), libc::EINVAL),
        }
    }

    fn v1_prlimit(&mut self, resource: u64, new: u64, old: u64) -> Outcome {
        let limits = self.limits(resource as u32);
        let soft = if new == 0 { limits[0] } else { self.space.words::<1>(new)?[0] };
        if soft > limits[1] && resource != libc::RLIMIT_CORE as u64 {
            return self.unsupported("raising a limit", libc::EPERM);
        }
        self.put_if_wanted(old, &limits)?;
        if resource == libc::RLIMIT_STACK as u64 {
            self.state.process.soft_stack_bytes = soft;
        }
        Ok(0)
    }

    /// Nothing here can block, so whatever is asked about is ready.
    fn v1_poll(
        &mut self,
        list: u64,
        count: u64,
        timeout_ns: Option<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        if count > MOST_DESCRIPTORS.into() {
            return fail(libc::EINVAL);
        }
        let mut ready = 0;
        for address in (0..count).map(|nth| list.wrapping_add(8 * nth)) {
            let [entry] = self.space.words(address)?;
            let events = match self.open_file(entry) {
                _ if (entry as i32) < 0 => 0,
                Ok(_) => (entry >> 32) as i16 & (libc::POLLIN | libc::POLLOUT),
                Err(_) => libc::POLLNVAL,
            };
            self.space.put(address + 6, &events.to_le_bytes())?;
            ready += u64::from(events != 0);
        }
        if ready == 0 { self.sleep_for(timeout_ns, fx) } else { Ok(ready) }
    }
}
