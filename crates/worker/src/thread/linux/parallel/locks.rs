//! The locks that a blocked call keeps, so that no other call disturbs what it has begun.
//!
//! A call that blocks is made again from the start, and finds its progress in state that the whole thread has once.
//! Calls that use none of that state need no lock: futexes, signals, clocks, pipes, and reading the job's inputs.
//!
//! Invariant: whoever has [`Lock::Output`] needs no other lock, and [`Lock::Memory`] comes only with [`Lock::Files`].
//! So no two calls wait for each other.

use super::super::fibres::THREAD_FLAGS;
use super::super::shared_mappings::overlap;
use super::super::{Args, tree::Node};
use crate::cpu::Reg;
use crate::thread::{Next, Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::mem;
use syscalls::Sysno;

#[derive(Clone, Copy, PartialEq)]
pub(in crate::thread) enum Lock {
    /// For the thread's names and written files, and for its one request to the node.
    Files,
    /// That request is for memory or addresses, so what the thread uses must stay as it is.
    Memory,
    /// For a write to standard output or error.
    Output,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Locks {
    /// The fibre that has each.
    owners: [Option<u32>; 3],
    /// A call has been refused one since any was last freed.
    #[serde(skip)]
    is_contended: bool,
}

impl Locks {
    pub fn are_free(&self) -> bool {
        self.owners == [None; 3]
    }

    pub fn has_any(&self, fibre: u32) -> bool {
        self.owners.contains(&Some(fibre))
    }
}

/// What a step needs before it begins.
#[derive(PartialEq)]
enum Need {
    Nothing,
    /// To change the thread's anonymous memory.
    Mappings,
    Files,
    /// To end fibres, or to take their memory away.
    Everything,
}

impl Thread {
    /// Whether another fibre has it. That is never so while fibres take turns.
    pub(in crate::thread) fn is_locked(&self, lock: Lock) -> bool {
        let owner = self.system.v4.parallel.locks.owners[lock as usize];
        owner.is_some_and(|it| it != self.parallel.caller)
    }

    pub(in crate::thread) fn has_lock(&self, lock: Lock) -> bool {
        self.system.v4.parallel.locks.owners[lock as usize] == Some(self.parallel.caller)
    }

    pub(in crate::thread) fn await_unlocked(&mut self, lock: Lock) -> Outcome<()> {
        let is_locked = self.is_locked(lock);
        self.system.v4.parallel.locks.is_contended |= is_locked;
        if is_locked { Err(Stop::Blocked) } else { Ok(()) }
    }

    /// It is kept until the step in hand is over.
    pub(in crate::thread) fn lock(&mut self, lock: Lock) -> Outcome<()> {
        if lock == Lock::Memory {
            self.lock(Lock::Files)?;
        }
        if self.is_parallel() {
            self.await_unlocked(lock)?;
            self.system.v4.parallel.locks.owners[lock as usize] = Some(self.parallel.caller);
        }
        Ok(())
    }

    /// A call that copies may write again.
    pub(in crate::thread) fn unlock_output(&mut self) {
        let locks = &mut self.system.v4.parallel.locks;
        if locks.owners[Lock::Output as usize].take().is_some() && locks.is_contended {
            self.parallel.must_give_way = true;
            self.unblock_fibres();
        }
    }

    pub(in crate::thread) fn unlock(&mut self) {
        if !self.system.v4.parallel.locks.has_any(self.parallel.caller) {
            return;
        }
        // A call that fails early on a later try has left these, if another fibre unmapped its buffer meanwhile.
        if self.has_lock(Lock::Output) {
            self.state.process.streamed_bytes = 0;
        }
        if self.has_lock(Lock::Files) {
            self.system.additions.copy_bytes = None;
            self.system.chunks.iter_mut().for_each(|it| it.call.done_bytes = 0);
        }
        let locks = &mut self.system.v4.parallel.locks;
        locks.owners.iter_mut().for_each(|it| _ = it.take_if(|it| *it == self.parallel.caller));
        if mem::take(&mut locks.is_contended) {
            self.parallel.must_give_way = true;
            self.unblock_fibres();
        }
    }

    /// Whether the call in hand, which has blocked, may have written a part of its bytes that other calls could have it write again.
    pub(in crate::thread) fn may_be_partly_written(&self, call: Sysno) -> bool {
        let copies = matches!(call, Sysno::sendfile | Sysno::splice | Sysno::copy_file_range);
        self.has_lock(Lock::Output) || copies && self.has_lock(Lock::Files)
    }

    /// Must come before each step.
    pub(in crate::thread) fn prepare_parallel_step(&mut self) -> Outcome<()> {
        self.parallel.is_held_up = true;
        if self.is_parked() {
            return Err(Stop::Blocked);
        }
        let number = self.state.process.fibres.running.number;
        // No fibre has this number. The one that was current last may be blocked, with its locks.
        self.parallel.caller = if matches!(self.state.next, Next::Switch) { !0 } else { number };
        self.check_not_halted()?;
        self.stop_fibres_with_stale_views();
        let need = match self.state.next {
            Next::Syscall => self.need_of_call()?,
            Next::Gate | Next::Syscall32 => Need::Files,
            Next::BeginTurn if !self.is_memory_in_place() => Need::Everything,
            Next::EndProcess(_) | Next::Exit(_) => Need::Everything,
            Next::Stop | Next::Deliver | Next::Stopped | Next::Nothing => {
                self.system.v4.parallel = Default::default();
                Need::Nothing
            }
            Next::Resume => {
                self.require_mirrors()?;
                self.arrange_guards();
                Need::Nothing
            }
            _ => Need::Nothing,
        };
        if matches!(need, Need::Mappings | Need::Everything) {
            self.parallel.counter_readers = Default::default();
        }
        match need {
            Need::Nothing => {}
            Need::Mappings if self.mapping_in_hand().is_none() => {
                self.await_unlocked(Lock::Memory)?
            }
            Need::Mappings | Need::Files => self.lock(Lock::Files)?,
            Need::Everything => {
                self.await_unlocked(Lock::Output).and_then(|()| self.lock(Lock::Files))?
            }
        }
        if matches!(self.state.next, Next::Exit(_)) {
            self.recall_fibres();
        }
        Ok(())
    }

    fn call_and_args(&self) -> Option<(Sysno, Args)> {
        let registers = &self.state.registers;
        let call = Sysno::new(registers[Reg::Rax] as usize)?;
        let args = [Reg::Rdi, Reg::Rsi, Reg::Rdx, Reg::R10, Reg::R8, Reg::R9];
        matches!(self.state.next, Next::Syscall).then(|| (call, args.map(|reg| registers[reg])))
    }

    /// Whether the call that has the lock on files holds this one, and so may have copied bytes that it has yet to take.
    fn is_being_copied(&self, node: &Node) -> bool {
        let owner = self.system.v4.parallel.locks.owners[Lock::Files as usize];
        owner.is_some_and(|fibre| self.is_held_by(fibre, node))
    }

    /// A call that is not named here gets the lock on files.
    fn need_of_call(&mut self) -> Outcome<Need> {
        use Sysno::*;
        let Some((call, args @ [a, b, _, d, ..])) = self.call_and_args() else {
            return Ok(Need::Nothing);
        };
        // So that it waits for its pages with no lock.
        if !self.space.is_whole() {
            self.require_pages_for(call, args)?;
        }
        let node = || self.state.process.descriptors.get(a).ok().map(|it| &it.node);
        let touches_shared = || {
            let (mut shared, range) =
                (self.system.address_spaces.running.shared.iter(), a..a.saturating_add(b));
            shared.any(|it| overlap(&it.range, &range)) || !self.mirrors_among(&[range]).is_empty()
        };
        let is_anonymous =
            d as i32 & (libc::MAP_ANONYMOUS | libc::MAP_SHARED) == libc::MAP_ANONYMOUS;
        Ok(match call {
            _ if self.has_lock(Lock::Output) => Need::Nothing,
            _ if self.holds_a_closed_file() => Need::Files,
            read | readv if node().is_some_and(|it| self.is_being_copied(it)) => Need::Files,
            futex | sched_yield | sched_getaffinity | sched_setaffinity | getcpu => Need::Nothing,
            gettid | getpid | getppid | getuid | geteuid | getgid | getegid => Need::Nothing,
            set_tid_address | set_robust_list | arch_prctl | prctl => Need::Nothing,
            rseq | clone3 | membarrier | getrandom | sysinfo | uname => Need::Nothing,
            clone if a as i32 & THREAD_FLAGS == THREAD_FLAGS => Need::Nothing,
            exit | exit_group => Need::Nothing,
            clock_gettime | gettimeofday | time | times | getrusage | clock_getres => Need::Nothing,
            nanosleep | clock_nanosleep | pause | alarm | setitimer => Need::Nothing,
            timer_settime | timerfd_settime => Need::Nothing,
            rt_sigaction | rt_sigprocmask | rt_sigreturn | sigaltstack => Need::Nothing,
            rt_sigsuspend | rt_sigtimedwait | kill | tkill | tgkill => Need::Nothing,
            poll | ppoll | select | pselect6 | epoll_wait | epoll_pwait | epoll_ctl => {
                Need::Nothing
            }
            read | readv | write | writev if matches!(node(), Some(Node::Object(_))) => {
                Need::Nothing
            }
            read | readv | pread64 | preadv if matches!(node(), Some(Node::Input(_))) => {
                Need::Nothing
            }
            write | writev if matches!(node(), Some(Node::Stdout | Node::Stderr | Node::Null)) => {
                Need::Nothing
            }
            brk | wait4 | waitid => Need::Mappings,
            mmap if is_anonymous && !touches_shared() => Need::Mappings,
            munmap | mremap | mprotect | madvise if !touches_shared() => Need::Mappings,
            clone | fork | vfork | execve | execveat => Need::Everything,
            _ => Need::Files,
        })
    }

    /// Whether the blocked call has changed nothing, and only waits for one of the user's files or listings.
    pub(super) fn only_awaits_input(&self) -> bool {
        use Sysno::*;
        let only_reads =
            |flags: u64| flags as i32 & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) == 0;
        self.awaits_input()
            && !self.has_lock(Lock::Memory)
            && self.call_and_args().is_some_and(|(call, [_, b, c, d, ..])| match call {
                stat | lstat | newfstatat | statx | access | faccessat | faccessat2 => true,
                readlink | readlinkat => true,
                open => only_reads(b),
                openat => only_reads(c),
                mmap => d as i32 & libc::MAP_SHARED == 0 && self.mapping_in_hand().is_none(),
                _ => false,
            })
    }
}
