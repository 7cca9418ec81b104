//! The small Linux that a thread sees. No kernel object stands behind any of it.
//!
//! Invariant: every answer is the same on every machine. A call that is not here fails with
//! ENOSYS, and says so once on the thread's standard error.

mod arrival;
mod cancellation;
mod clocks;
mod compat;
mod counter;
mod delivery;
mod exec;
mod fibres;
mod files;
mod folders;
mod inheriting_mutexes;
mod machine;
mod mappings;
mod modes;
mod preemption;
mod receiving;
mod robust_mutexes;
mod signals;
mod spinning;
mod transfers;
mod tree;

pub use counter::Counter;
pub(super) use delivery::Undelivered;
pub use modes::Modes;
pub use spinning::SpinDetector;

use super::{Outcome, Stop, Thread};
use crate::cpu::Reg;
use crate::program::USUAL_STACK_BYTES;
use crate::space::Access;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use syscalls::Sysno;
use tidewater_model::{Behaviour, Exit, Job, ThreadId};
use tidewater_protocol::thread_io::Effects;
use tree::Node;

pub const USER_ID: u64 = 1000;
pub const TICKS_PER_SECOND: u64 = 100;
const NSCD_SOCKET: (i32, i32) =
    (libc::AF_UNIX, libc::SOCK_STREAM | libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK);

/// What the kernel would keep for a process.
#[derive(Serialize, Deserialize)]
pub struct Process {
    pub clocks: clocks::Clocks,
    pub fibres: fibres::Fibres,
    pub random: machine::Random,
    /// The last call was `sched_yield`.
    pub yielded: bool,
    /// From the end of the program's data to the break.
    heap: Range<u64>,
    /// What `getrlimit` says. The stack may grow past it, since nobody can run `ulimit` for a job.
    soft_stack_bytes: u64,
    /// The most memory that it has had at any call.
    peak_bytes: u64,
    descriptors: files::Descriptors,
    /// How much the write in hand has already given to standard output or error.
    streamed_bytes: u64,
    tree: tree::Tree,
    signals: signals::Signals,
}

impl Process {
    pub fn new(job: &Job, me: ThreadId, heap_start: u64) -> Self {
        Self {
            clocks: Default::default(),
            fibres: Default::default(),
            random: machine::Random::new(&job.seed, me),
            yielded: false,
            heap: heap_start..heap_start,
            soft_stack_bytes: USUAL_STACK_BYTES,
            peak_bytes: 0,
            descriptors: files::Descriptors::standard(standard_input(job, me)),
            streamed_bytes: 0,
            tree: tree::Tree::new(),
            signals: Default::default(),
        }
    }
}

/// Rank 0 reads the input that the job names for that. Every other thread's is empty.
fn standard_input(job: &Job, me: ThreadId) -> Node {
    match job.spec.stdin_name().filter(|_| me.0 == 0) {
        None => Node::Stdin,
        Some(file) => {
            let input = job.spec.inputs.iter().position(|input| input.name == file);
            input.map_or(Node::UnsentStdin, Node::Input)
        }
    }
}

type Args = [u64; 6];

fn fail<T>(errno: i32) -> Outcome<T> {
    Err(Stop::Errno(errno))
}

/// Whether a call that succeeded is one that a program repeats while it waits for a file to change.
fn has_only_looked(call: Sysno, result: u64) -> bool {
    match call {
        Sysno::stat | Sysno::lstat | Sysno::fstat | Sysno::newfstatat => true,
        Sysno::access | Sysno::faccessat | Sysno::faccessat2 => true,
        Sysno::read | Sysno::pread64 => result == 0,
        _ => false,
    }
}

impl Thread {
    pub(super) fn syscall(&mut self, fx: &mut Effects) -> Outcome {
        let registers = &self.state.registers;
        let number = registers[Reg::Rax];
        let args =
            [Reg::Rdi, Reg::Rsi, Reg::Rdx, Reg::R10, Reg::R8, Reg::R9].map(|reg| registers[reg]);
        if number == tidewater_abi::PROBE_SYSCALL as u64 {
            return Ok(tidewater_abi::VERSION as u64);
        }
        let Some(call) = Sysno::new(number as usize) else {
            return self.unsupported(&format!("system call {number}"), libc::ENOSYS);
        };
        self.answer(call, args, fx)
    }

    fn answer(&mut self, call: Sysno, args: Args, fx: &mut Effects) -> Outcome {
        if !self.space.is_whole() {
            self.require_pages_for(call, args)?;
        }
        self.state.process.peak_bytes = self.state.process.peak_bytes.max(self.space.used_bytes());
        let families = [
            Self::fibre_call,
            Self::memory_call,
            Self::file_call,
            Self::path_call,
            Self::clock_call,
            Self::process_call,
        ];
        let result = match families.iter().find_map(|family| family(self, call, args, fx)) {
            Some(outcome) => outcome,
            None => self.unsupported(&format!("the system call `{call}`"), libc::ENOSYS),
        };
        let (result, has_only_looked) = match result {
            Err(Stop::Errno(errno)) => (-i64::from(errno) as u64, true),
            Err(other) => return Err(other),
            Ok(result) => (result, has_only_looked(call, result)),
        };
        self.state.process.fibres.count_call(has_only_looked);
        Ok(result)
    }

    fn memory_call(&mut self, call: Sysno, args: Args, fx: &mut Effects) -> Option<Outcome> {
        let [a, b, c, d, e, f] = args;
        if matches!(call, Sysno::mmap | Sysno::mprotect) && c as i32 & libc::PROT_EXEC != 0 {
            self.watch_counter();
        }
        if matches!(call, Sysno::mmap | Sysno::mprotect)
            && !Access::new(c as i32).is_plain()
            && let Err(stop) = self.require_mappings(fx)
        {
            return Some(Err(stop));
        }
        Some(match call {
            Sysno::brk => self.brk(a, fx),
            Sysno::mmap => self.mmap(a, b, c as i32, d as i32, (e, f), fx),
            Sysno::munmap => self.munmap(a, b, fx),
            Sysno::mremap => self.mremap(a, b, c, d as i32, fx),
            Sysno::mprotect => self.mprotect(a, b, c as i32, fx),
            Sysno::madvise => self.madvise(a, b, c as i32),
            Sysno::msync | Sysno::mlock | Sysno::munlock | Sysno::mlockall | Sysno::munlockall => {
                Ok(0)
            }
            _ => return None,
        })
    }

    fn file_call(&mut self, call: Sysno, args: Args, fx: &mut Effects) -> Option<Outcome> {
        let [a, b, c, d, ..] = args;
        Some(match call {
            Sysno::read => self.read(a, vec![[b, c]], None),
            Sysno::pread64 => self.read(a, vec![[b, c]], Some(d)),
            Sysno::readv => self.buffers(b, c).and_then(|list| self.read(a, list, None)),
            Sysno::preadv => self.buffers(b, c).and_then(|list| self.read(a, list, Some(d))),
            Sysno::write => self.write(a, vec![[b, c]], None, fx),
            Sysno::pwrite64 => self.write(a, vec![[b, c]], Some(d), fx),
            Sysno::writev => self.buffers(b, c).and_then(|list| self.write(a, list, None, fx)),
            Sysno::pwritev => self.buffers(b, c).and_then(|list| self.write(a, list, Some(d), fx)),
            Sysno::ftruncate => self.ftruncate(a, b, fx),
            Sysno::lseek => self.lseek(a, b as i64, c as i32),
            Sysno::close => self.close(a, fx),
            Sysno::dup => self.fcntl(a, libc::F_DUPFD, 0),
            Sysno::dup2 => self.dup2(a, b, fx),
            Sysno::dup3 => self.dup3(a, b, c as i32, fx),
            Sysno::fcntl => self.fcntl(a, b as i32, c),
            Sysno::fstat => self.fstat(a, b),
            Sysno::getdents64 => self.getdents(a, b, c),
            Sysno::ioctl => self.open_file(a).and(fail(libc::ENOTTY)),
            Sysno::fsync | Sysno::fdatasync | Sysno::fadvise64 | Sysno::readahead => {
                self.open_file(a).and(Ok(0))
            }
            Sysno::flock => self.flock(a, b as i32),
            Sysno::fchmod => self
                .open_file(a)
                .map(|it| it.node.clone())
                .and_then(|node| self.change_mode(node, b)),
            Sysno::fchown => self.open_file(a).and(Ok(0)),
            Sysno::fallocate if b == 0 => self.fallocate(a, c.saturating_add(d), fx),
            Sysno::fstatfs => self.open_file(a).map(drop).and_then(|()| self.statfs(b)),
            Sysno::fchdir => self.fchdir(a),
            Sysno::poll => {
                let timeout_ms = u64::try_from(c as i32).ok();
                self.poll(a, b, timeout_ms.map(|ms| ms * 1_000_000), fx)
            }
            Sysno::ppoll => self.timeout(c).and_then(|timeout_ns| self.poll(a, b, timeout_ns, fx)),
            _ => return None,
        })
    }

    fn path_call(&mut self, call: Sysno, args: Args, fx: &mut Effects) -> Option<Outcome> {
        const HERE: u64 = libc::AT_FDCWD as u64;
        const CREATE: i32 = libc::O_CREAT | libc::O_WRONLY | libc::O_TRUNC;
        let [a, b, c, d, ..] = args;
        Some(match call {
            Sysno::open => self.open((HERE, a), b as i32, c, fx),
            Sysno::openat => self.open((a, b), c as i32, d, fx),
            Sysno::creat => self.open((HERE, a), CREATE, b, fx),
            Sysno::stat => self.stat((HERE, a), b, 0),
            Sysno::lstat => self.stat((HERE, a), b, libc::AT_SYMLINK_NOFOLLOW),
            Sysno::newfstatat => self.stat((a, b), c, d as i32),
            Sysno::access => self.access((HERE, a), b as i32),
            Sysno::faccessat | Sysno::faccessat2 => self.access((a, b), c as i32),
            Sysno::chmod => self.chmod((HERE, a), b),
            Sysno::fchmodat => self.chmod((a, b), c),
            Sysno::utimensat if b == 0 => self.open_file(a).and(Ok(0)),
            Sysno::utimensat => self.access((a, b), libc::W_OK),
            Sysno::statfs => self.access((HERE, a), libc::F_OK).and_then(|_| self.statfs(b)),
            Sysno::truncate => self.truncate((HERE, a), b, fx),
            Sysno::readlink => self.readlink((HERE, a), b, c),
            Sysno::readlinkat => self.readlink((a, b), c, d),
            Sysno::mkdir => self.mkdir((HERE, a), b, fx),
            Sysno::mkdirat => self.mkdir((a, b), c, fx),
            Sysno::unlink => self.unlink((HERE, a), 0, fx),
            Sysno::rmdir => self.unlink((HERE, a), libc::AT_REMOVEDIR, fx),
            Sysno::unlinkat => self.unlink((a, b), c as i32, fx),
            Sysno::rename => self.rename((HERE, a), (HERE, b), fx),
            Sysno::renameat => self.rename((a, b), (c, d), fx),
            Sysno::getcwd => self.getcwd(a, b),
            Sysno::chdir => self.chdir((HERE, a)),
            _ => return None,
        })
    }

    fn clock_call(&mut self, call: Sysno, args: Args, fx: &mut Effects) -> Option<Outcome> {
        let [a, b, c, d, ..] = args;
        Some(match call {
            Sysno::clock_gettime => self.clock_gettime(a as i32, b, fx),
            Sysno::clock_getres => self.put_if_wanted(b, &[0, 1]),
            Sysno::gettimeofday => self.gettimeofday(a, b, fx),
            Sysno::time => self.time(a, fx),
            Sysno::times => self.times(a, fx),
            Sysno::getrusage => self.getrusage(a as i32, b, fx),
            Sysno::nanosleep => self.nanosleep(0, a, fx),
            Sysno::clock_nanosleep => self.nanosleep(b as i32, c, fx),
            Sysno::futex => self.futex(a, b as i32, c as u32, d, fx),
            Sysno::select | Sysno::pselect6 if a as i32 == 0 => self.select_nothing(call, fx),
            Sysno::pause => self.sleep_for(None, fx),
            Sysno::rt_sigsuspend => self.sigsuspend(a, fx),
            Sysno::rt_sigtimedwait => self.sigtimedwait(a, b, c, fx),
            _ => return None,
        })
    }

    fn process_call(&mut self, call: Sysno, args: Args, fx: &mut Effects) -> Option<Outcome> {
        let [a, b, c, d, ..] = args;
        Some(match call {
            Sysno::exit | Sysno::exit_group => {
                Err(Stop::Exit(Exit { status: a as u8, reason: None }))
            }
            Sysno::sched_yield => {
                self.state.process.yielded = true;
                Ok(0)
            }
            Sysno::execve if self.behaves_as(Behaviour::V2) => self.execve(a, b, c, fx),
            // Every shell asks these as it starts.
            Sysno::getpgrp if self.behaves_as(Behaviour::V2) => Ok(self.pid()),
            Sysno::getpeername if self.behaves_as(Behaviour::V2) => {
                self.open_file(a).and(fail(libc::ENOTSOCK))
            }
            // glibc tries a daemon of names like this whenever it looks a user up, and does without.
            Sysno::socket
                if (a as i32, b as i32) == NSCD_SOCKET && self.behaves_as(Behaviour::V2) =>
            {
                fail(libc::ENOSYS)
            }
            Sysno::getrandom => self.getrandom(a, b),
            Sysno::arch_prctl => self.arch_prctl(a, b),
            Sysno::getpid => Ok(self.pid()),
            Sysno::getppid => Ok(1),
            Sysno::getuid | Sysno::geteuid | Sysno::getgid | Sysno::getegid => Ok(USER_ID),
            Sysno::umask => self.umask(a),
            Sysno::uname => self.uname(a),
            Sysno::sysinfo => self.sysinfo(a),
            Sysno::getrlimit => self.prlimit(a, 0, b),
            Sysno::prlimit64 => self.prlimit(b, c, d),
            Sysno::sched_getaffinity => self.put_if_wanted(c, &[1]).and(Ok(8)),
            Sysno::getcpu => self.getcpu(a, b),
            Sysno::rt_sigaction => self.sigaction(a, b, c),
            Sysno::rt_sigprocmask => self.sigprocmask(a as i32, b, c),
            Sysno::sigaltstack => self.sigaltstack(a, b),
            Sysno::rt_sigpending => self.sigpending(a),
            Sysno::rt_sigreturn => self.sigreturn(),
            Sysno::kill => self.kill(a, None, b as i32),
            Sysno::tkill => self.kill(0, Some(a), b as i32),
            Sysno::tgkill => self.kill(a, Some(b), c as i32),
            Sysno::setrlimit => self.prlimit(a, b, 0),
            Sysno::sched_setaffinity => Ok(0),
            Sysno::getpriority => Ok(20),
            Sysno::setpriority | Sysno::sched_getscheduler => Ok(0),
            Sysno::prctl if a as i32 == libc::PR_SET_NAME => Ok(0),
            Sysno::prctl
                if (a as i32, b as i32) == (libc::PR_SET_TSC, libc::PR_TSC_ENABLE)
                    && self.behaves_as(Behaviour::V2) =>
            {
                self.counter = Counter::Native;
                Ok(0)
            }
            // Runtimes try these and do without, so they are not worth a line.
            Sysno::rseq | Sysno::statx | Sysno::clone3 | Sysno::membarrier => fail(libc::ENOSYS),
            Sysno::copy_file_range | Sysno::sendfile | Sysno::splice => fail(libc::ENOSYS),
            Sysno::prctl | Sysno::get_mempolicy => fail(libc::EINVAL),
            // A shell would go on with an empty value, and its job would succeed with a wrong answer.
            Sysno::clone | Sysno::fork | Sysno::vfork | Sysno::pipe | Sysno::pipe2
                if self.program.files.inputs.image.is_some() =>
            {
                let reason = format!(
                    "it called `{call}`, but a thread can have no pipes and no other processes; run each \
                     command as a job of its own"
                );
                Err(Stop::Exit(super::faults::killed(libc::SIGSYS, reason)))
            }
            Sysno::clone | Sysno::fork | Sysno::vfork => self.refuse_to_clone(call),
            _ => return None,
        })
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

    fn unsupported<T>(&mut self, what: &str, errno: i32) -> Outcome<T> {
        self.notice(what, || format!("{what} is not supported, and failed; see docs/PROGRAMS.md"));
        fail(errno)
    }

    /// Writes a result that the caller may have declined with a null pointer.
    fn put_if_wanted(&mut self, address: u64, words: &[u64]) -> Outcome {
        if address != 0 {
            self.space.put_words(address, words)?;
        }
        Ok(0)
    }
}
