//! How processes end, and how their parents learn of it.
//!
//! A thread ends with its first process. But the others first run for as long as any can without waiting, so
//! that `tee >(gzip > file)` finishes its file. After a [`Failure`], that time is bounded.

use super::fibres::{Awaited, Leaving};
use super::processes::{Life, Member, OVERHEAD_BYTES};
use super::signals::Info;
use super::waiting::{RESTART, Timeout};
use super::{fail, timers::SECOND_NS};
use crate::thread::{Next, Outcome, Stop, Thread, ready};
use serde::{Deserialize, Serialize};
use tidewater_model::{Behaviour, Exit};
use tidewater_protocol::thread_io::Effects;

/// The status, as `wait` gives it, of a process that has been continued.
pub(super) const CONTINUED: i32 = 0xffff;
const SUCCESS: Exit = Exit { status: 0, reason: None };
const EVERY_KIND: i32 = libc::__WALL | libc::__WCLONE | libc::__WNOTHREAD;
/// After a failure, the other processes may run for this long, and for at least so many turns each.
const GRACE_NS: u64 = 3 * SECOND_NS;
const GRACE_TURNS: usize = 4;

/// The first process has failed while others lived.
#[derive(Serialize, Deserialize)]
pub(super) struct Failure {
    exit: Exit,
    /// It counts as a timer, so that a process which only computes loses its turn.
    pub until_ns: Option<u64>,
    turns_left: usize,
}

/// Which children a call waits for.
#[derive(Clone, Copy)]
enum Children {
    Any,
    One(u32),
    Group(u32),
}

impl Thread {
    pub(super) fn exit_group(&mut self, status: u64) -> Outcome {
        Err(Stop::Exit(Exit { status: status as u8, reason: None }))
    }

    /// What follows when the running process ends in this way.
    pub(in crate::thread) fn on_exit(&mut self, exit: Exit) -> Next {
        if let Some(exit) = self.exit_in_a_run(&exit) {
            return Next::Exit(exit);
        }
        let processes = &self.system.processes;
        let is_first = processes.running.number == 0;
        let others_go_on = processes.others.values().any(|it| it.life != Life::Ended)
            && (exit == SUCCESS || self.behaves_as(Behaviour::V3));
        let status = match exit {
            _ if !self.is_memory_in_place() || is_first && !others_go_on => {
                return Next::Exit(exit);
            }
            Exit { status, reason: None } => i32::from(status) << 8,
            Exit { status: status @ 129.., .. } => i32::from(status) - 128,
            // The runtime has found that the thread cannot go on.
            _ => return Next::Exit(exit),
        };
        if is_first && exit != SUCCESS {
            let turns_left = GRACE_TURNS * self.state.process.fibres.others.len();
            self.system.additions.failure = Some(Failure { exit, until_ns: None, turns_left });
        }
        Next::EndProcess(status)
    }

    /// Gives the running process's backtrace, unless the one that died is gone.
    pub(in crate::thread) fn explain_death(&mut self, exit: &Exit) {
        if exit.reason.is_some()
            && self.system.additions.failure.as_ref().is_none_or(|it| it.until_ns.is_none())
            && let Some(frames) = self.backtrace()
        {
            self.notice_at_once("backtrace", || format!("backtrace:{frames}"));
        }
    }

    fn begin_grace(&mut self, fx: &mut Effects) -> Outcome<()> {
        if let Some(Failure { exit, until_ns: None, turns_left }) = &self.system.additions.failure {
            let (exit, turns_left) = (exit.clone(), *turns_left);
            let until_ns = Some(self.now_ns(fx)? + GRACE_NS);
            self.explain_death(&exit);
            self.system.additions.failure = Some(Failure { exit, until_ns, turns_left });
            self.note_next_expiry();
        }
        Ok(())
    }

    pub(super) fn is_grace_over(&self) -> bool {
        let until_ns = self.system.additions.failure.as_ref().and_then(|it| it.until_ns);
        until_ns.is_some_and(|ns| ns <= self.peek_ns())
    }

    /// A turn has ended. Says whether it was the last that a failure allows.
    pub(super) fn use_up_grace(&mut self, now_ns: u64) -> bool {
        let Some(failure) = &mut self.system.additions.failure else { return false };
        failure.turns_left = failure.turns_left.saturating_sub(1);
        failure.turns_left == 0 && failure.until_ns.is_some_and(|ns| ns <= now_ns)
    }

    /// `status` is as `wait` gives it.
    pub(in crate::thread) fn end_process(&mut self, status: i32, fx: &mut Effects) -> Outcome<()> {
        self.require(0, u64::MAX)?;
        self.begin_grace(fx)?;
        let number = self.system.processes.running.number;
        self.end_other_fibres()?;
        self.end_fibre()?;
        self.release_abandoned_files(fx)?;
        self.delete_timers(true);
        self.system.additions.commands.remove(&number);
        let unmapped = self.release_memory()?;
        self.free_unmapped_files(unmapped, fx)?;
        self.close_range(0, u32::MAX, 0, fx)?;
        self.state.process.fibres.wake_all(|fibre| fibre.awaits(Awaited::Vfork(number)));
        self.launches.on_end(number);

        self.send_death_signals(number);
        let processes = &mut self.system.processes;
        self.system.additions.peaks.retain(|number, _| processes.get(*number).is_some());
        self.system.v4.transfer_counts.keep_only(processes);
        let is_unclaimed = |it: &Member| it.parent == Some(number) && it.life == Life::Ended;
        let mut forgotten = processes.others.extract_if(.., |_, it| is_unclaimed(it)).count();
        processes.others.values_mut().for_each(|it| _ = it.parent.take_if(|it| *it == number));
        processes.running.life = Life::Ended;
        processes.are_leftovers |= number == 0;
        self.tell_parent(number, status);
        if let Some(parent) = self.system.processes.running.parent {
            let [handler, flags, ..] = self.signals_of(parent).action(libc::SIGCHLD);
            if handler == libc::SIG_IGN as u64 || flags as i32 & libc::SA_NOCLDWAIT != 0 {
                self.system.processes.running.parent = None;
            }
        }
        forgotten += usize::from(number != 0 && self.system.processes.running.parent.is_none());
        self.space.add_overhead(-(OVERHEAD_BYTES as i64) * forgotten as i64);
        self.settle(fx);
        (self.state.process.fibres.leaving, self.state.next) =
            (Some(Leaving::ForGood), Next::Switch);
        Ok(())
    }

    /// The first process has ended, and no other can or may run.
    pub(super) fn end_leftovers(&mut self) {
        let failure = self.system.additions.failure.as_ref().map(|it| it.exit.clone());
        if self.system.processes.all().any(|it| it.life != Life::Ended) {
            let doing = if failure.is_some() { "running or waiting" } else { "waiting" };
            self.notice("leftovers", || {
format!("its first process has exited, so others that were still {doing} were ended; a script \
                     keeps them with `wait`")
            });
        }
        self.state.next = Next::Exit(failure.unwrap_or(SUCCESS));
    }

    /// The process has ended, stopped or been continued.
    pub(super) fn tell_parent(&mut self, number: u32, status: i32) {
        let child = self.system.processes.get_mut(number);
        child.news = Some(status);
        let (Some(parent), life, exit_signal) = (child.parent, child.life, child.exit_signal)
        else {
            return;
        };
        let flags = self.signals_of(parent).action(libc::SIGCHLD)[1] as i32;
        let signal = match life {
            Life::Ended => exit_signal,
            _ if flags & libc::SA_NOCLDSTOP == 0 => libc::SIGCHLD,
            _ => 0,
        };
        self.state
            .process
            .fibres
            .wake_all(|it| it.task.process == parent && it.awaits(Awaited::Child));
        if signal != 0 {
            self.send_signal(parent, None, Info { signal, ..self.child_info(number, status) });
        }
    }

    fn child_info(&self, number: u32, status: i32) -> Info {
        let (code, detail) = match status {
            CONTINUED => (libc::CLD_CONTINUED, libc::SIGCONT),
            _ if libc::WIFSTOPPED(status) => (libc::CLD_STOPPED, libc::WSTOPSIG(status)),
            _ if libc::WIFEXITED(status) => (libc::CLD_EXITED, libc::WEXITSTATUS(status)),
            _ => (libc::CLD_KILLED, libc::WTERMSIG(status)),
        };
        Info { signal: libc::SIGCHLD, code, fields: [self.id_and_user(number), detail as u64] }
    }

    pub(super) fn wait4(
        &mut self,
        id: i32,
        into: u64,
        options: i32,
        usage: u64,
        fx: &mut Effects,
    ) -> Outcome {
        if options & !(libc::WNOHANG | libc::WSTOPPED | libc::WCONTINUED | EVERY_KIND) != 0 {
            return fail(libc::EINVAL);
        }
        let children = match id {
            i32::MIN => return fail(libc::ESRCH),
            -1 => Children::Any,
            0 => Children::Group(self.system.processes.running.group),
            1.. => Children::One(self.number_of(id as u64)),
            _ => Children::Group(self.number_of(-id as u64)),
        };
        let Some((number, status)) =
            self.take_news(children, options | libc::WEXITED, usage, fx)?
        else {
            return Ok(0);
        };
        if into != 0 {
            self.space.put(into, &status.to_le_bytes())?;
        }
        Ok(self.id_of(number))
    }

    pub(super) fn waitid(
        &mut self,
        [kind, id, into, options, usage, _]: super::Args,
        fx: &mut Effects,
    ) -> Outcome {
        const CHANGES: i32 = libc::WEXITED | libc::WSTOPPED | libc::WCONTINUED;
        let options = options as i32;
        if options & CHANGES == 0
            || options & !(CHANGES | libc::WNOHANG | libc::WNOWAIT | EVERY_KIND) != 0
        {
            return fail(libc::EINVAL);
        }
        let children = match (kind as u32, id as i32) {
            (libc::P_ALL, _) => Children::Any,
            (libc::P_PID, 1..) => Children::One(self.number_of(id)),
            (libc::P_PGID, 0) => Children::Group(self.system.processes.running.group),
            (libc::P_PGID, 1..) => Children::Group(self.number_of(id)),
            _ => return fail(libc::EINVAL),
        };
        let news = self.take_news(children, options, usage, fx)?;
        let info = news.map(|(number, status)| self.child_info(number, status));
        self.put_if_wanted(into, &info.unwrap_or_default().words())
    }

    /// A child's number and status. `None` only with `WNOHANG`.
    fn take_news(
        &mut self,
        children: Children,
        options: i32,
        usage: u64,
        fx: &mut Effects,
    ) -> Outcome<Option<(u32, i32)>> {
        let processes = &self.system.processes;
        let is_meant = |it: &&Member| match children {
            _ if it.parent != Some(processes.running.number) => false,
            _ if it.life == Life::Ended && options & libc::WEXITED == 0 => false,
            Children::Any => true,
            Children::One(number) => it.number == number,
            Children::Group(group) => it.group == group,
        };
        let is_wanted = |status: &i32| match *status {
            CONTINUED => options & libc::WCONTINUED != 0,
            status if libc::WIFSTOPPED(status) => options & libc::WSTOPPED != 0,
            _ => options & libc::WEXITED != 0,
        };
        let mut meant = processes.others.values().filter(is_meant).peekable();
        meant.peek().ok_or(Stop::Errno(libc::ECHILD))?;
        let Some((child, status)) = meant.find_map(|it| Some((it, it.news.filter(is_wanted)?)))
        else {
            let timeout =
                if options & libc::WNOHANG == 0 { Timeout::Never } else { Timeout::After(0) };
            return self.wait(Awaited::Child, timeout, RESTART, fx).and(Ok(None));
        };
        let (number, mut cpu_ns) = (child.number, child.context.cpu_ns + child.children_cpu_ns);
        let system_ns = self.system_ns_of_child(number, fx)?;
        if usage != 0 || self.behaves_as(Behaviour::V3) {
            cpu_ns = ready(self.io.try_observe(cpu_ns, fx))?;
        }
        let time = super::system_time::CpuTime::new(cpu_ns, system_ns);
        if usage != 0 {
            let counts = self.system.v4.transfer_counts.with_children(number);
            self.put_usage(usage, time, self.peak_with_children(number), counts)?;
        }
        let processes = &mut self.system.processes;
        if options & libc::WNOWAIT == 0 {
            processes.get_mut(number).news = None;
            if processes.get_mut(number).life == Life::Ended {
                processes.others.remove(&number);
                processes.running.children_cpu_ns += cpu_ns;
                self.system.v4.transfer_counts.inherit(processes.running.number, number);
                self.space.add_overhead(-(OVERHEAD_BYTES as i64));
                self.inherit_peak(number);
                self.inherit_system_time(number, time.system_ns);
            }
        }
        Ok(Some((number, status)))
    }
}
