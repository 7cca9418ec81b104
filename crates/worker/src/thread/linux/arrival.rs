//! Which pages a system call needs, while some of the thread's are missing.
//!
//! Invariant: a call that meets a missing page has done nothing yet, since it will be made again from
//! the start. So each call first waits for all that it could touch, and at worst for a little more.

use super::{Args, table};
use crate::thread::{Outcome, Thread};
use syscalls::Sysno;
use tidewater_model::{Behaviour, PAGE_BYTES};

/// More than any path or structure that an argument can point to.
const POINTEE_BYTES: u64 = libc::PATH_MAX as u64 + 1;

impl Thread {
    pub(super) fn require_pages_for(&mut self, call: Sysno, args: Args) -> Outcome<()> {
        // Many calls put something at free addresses, or give up an extent that has only those.
        self.require_free_addresses()?;
        let [a, b, c, d, ..] = args;
        // Mappings change by whole pages.
        let pages_of = |len: u64| len.saturating_add(PAGE_BYTES - 1) & !(PAGE_BYTES - 1);
        match call {
            // A sleep that a signal ends says how much of it was left.
            Sysno::nanosleep | Sysno::clock_nanosleep if self.pending_signals() != 0 => {}
            // These are frequent, and meet any missing page before they do anything.
            Sysno::nanosleep | Sysno::clock_nanosleep | Sysno::futex | Sysno::pause => {
                return Ok(());
            }
            Sysno::sched_yield | Sysno::getrandom | Sysno::lseek | Sysno::mprotect => return Ok(()),
            Sysno::clock_gettime => return self.require(b, 16),
            Sysno::brk if a < self.state.process.heap.start => return Ok(()),
            Sysno::brk => {
                return self.require(a, pages_of(self.state.process.heap.end).saturating_sub(a));
            }
            Sysno::munmap | Sysno::mremap => return self.require(a, pages_of(b)),
            Sysno::madvise if matches!(c as i32, libc::MADV_DONTNEED | libc::MADV_FREE) => {
                return self.require(a, pages_of(b));
            }
            Sysno::madvise => return Ok(()),
            Sysno::mmap => {
                self.require(a, if d as i32 & libc::MAP_FIXED == 0 { 0 } else { pages_of(b) })?;
                if d as i32 & libc::MAP_ANONYMOUS != 0 {
                    return Ok(());
                }
            }
            Sysno::read | Sysno::pread64 | Sysno::write | Sysno::pwrite64 => self.require(b, c)?,
            Sysno::getdents64 | Sysno::readlink => self.require(b, c)?,
            Sysno::readlinkat => self.require(c, d)?,
            Sysno::getcwd => self.require(a, b)?,
            Sysno::poll | Sysno::ppoll => self.require(a, b.saturating_mul(8))?,
            Sysno::readv | Sysno::preadv | Sysno::writev | Sysno::pwritev => {
                self.require(b, c.saturating_mul(16))?;
                // A bad list is for the call itself to refuse.
                let buffers = self.buffers(b, c).unwrap_or_default();
                buffers.into_iter().try_for_each(|[address, len]| self.require(address, len))?;
            }
            Sysno::exit => self.require(self.state.process.fibres.id_address(), 4)?,
            // Some of these follow pointers that are not among their arguments.
            _ if table::level_of(call) > Some(Behaviour::V1) => return self.require(0, u64::MAX),
            _ => {}
        }
        args.into_iter().try_for_each(|address| self.require(address, POINTEE_BYTES))?;
        self.require_files()
    }
}
