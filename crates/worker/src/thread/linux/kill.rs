//! Sends signals, which reach only the thread's own processes.

use super::exits::CONTINUED;
use super::fail;
use super::fibres::{Awaited, Fibre, SYSCALL_INSTRUCTION_BYTES};
use super::processes::Life;
use super::signals::{Disposition, Info, SIGNAL_COUNT, STOPPING, bit};
use crate::cpu::Reg;
use crate::thread::{Outcome, Stop, Thread};
use syscalls::Sysno;

/// Any lower signal is pending at most once.
const FIRST_QUEUED_SIGNAL: i32 = 32;
/// For each process. They are in the record.
pub(super) const MOST_PENDING: usize = 2048;

impl Thread {
    pub(super) fn kill(&mut self, id: i32, signal: i32) -> Outcome {
        let (info, processes) = (self.info_from_me(signal, libc::SI_USER)?, &self.system.processes);
        let (me, number) = (&processes.running, self.number_of(id.unsigned_abs().into()));
        let meant = processes.all().filter(|it| match id {
            1.. => it.number == number,
            0 => it.group == me.group,
            -1 => it.number != me.number,
            _ => it.group == number,
        });
        let meant = Vec::from_iter(meant.map(|it| it.number));
        if signal == 0 && self.launcher_id() == Some(id as u64) {
            return Ok(0);
        } else if meant.is_empty()
            && id > 0
            && signal != 0
            && !self.state.process.fibres.has_had(number)
        {
            return self.unsupported("a signal to another rank's process", libc::ESRCH);
        } else if meant.is_empty() {
            return fail(libc::ESRCH);
        }
        meant
            .into_iter()
            .try_for_each(|process| self.try_send_signal(process, None, info))
            .and(Ok(0))
    }

    /// `process` is an id that the fibre's must have.
    pub(super) fn tgkill(&mut self, process: Option<u64>, fibre: u64, signal: i32) -> Outcome {
        self.signal_fibre(process, fibre, self.info_from_me(signal, libc::SI_TKILL)?)
    }

    pub(super) fn sigqueueinfo(
        &mut self,
        process: u64,
        fibre: Option<u64>,
        signal: i32,
        from: u64,
    ) -> Outcome {
        let [_, code, sender, value] = self.space.words(from)?;
        let info = Info { fields: [sender, value], ..self.info_from_me(signal, code as i32)? };
        let target = fibre.unwrap_or(process);
        if (info.code >= 0 || info.code == libc::SI_TKILL) && target != self.fibre_id() {
            return fail(libc::EPERM);
        } else if fibre.is_some() {
            return self.signal_fibre(Some(process), target, info);
        }
        let process =
            self.process_of_fibre(target).or(self.find_process(target).map(|it| it.number))?;
        self.try_send_signal(process, None, info).and(Ok(0))
    }

    fn signal_fibre(&mut self, process: Option<u64>, fibre: u64, info: Info) -> Outcome {
        if process.into_iter().chain([fibre]).any(|id| id as i32 <= 0) {
            return fail(libc::EINVAL);
        }
        let found = self.process_of_fibre(fibre)?;
        if process.is_some_and(|id| self.number_of(id) != found) {
            return fail(libc::ESRCH);
        }
        self.try_send_signal(found, Some(self.number_of(fibre)), info).and(Ok(0))
    }

    pub(super) fn process_of_fibre(&self, id: u64) -> Outcome<u32> {
        let number = self.number_of(id);
        let fibre = self.state.process.fibres.all().find(|it| it.number == number);
        fibre.map(|it| it.task.process).ok_or(Stop::Errno(libc::ESRCH))
    }

    fn info_from_me(&self, signal: i32, code: i32) -> Outcome<Info> {
        let fields = [self.id_and_user(self.system.processes.running.number), 0];
        if (0..=SIGNAL_COUNT).contains(&signal) {
            Ok(Info { signal, code, fields })
        } else {
            fail(libc::EINVAL)
        }
    }

    fn try_send_signal(&mut self, process: u32, fibre: Option<u32>, info: Info) -> Outcome<()> {
        let pending: usize = self.signal_queues(process).map(|queue| queue.len()).sum();
        match info.signal {
            0 => {}
            FIRST_QUEUED_SIGNAL.. if pending >= MOST_PENDING => return fail(libc::EAGAIN),
            _ => self.send_signal(process, fibre, info),
        }
        Ok(())
    }

    /// Signals the running fibre, for what its call has tried.
    pub(super) fn raise(&mut self, signal: i32) {
        let (process, fibre) = (self.task().process, self.state.process.fibres.running.number);
        let fields = [self.id_and_user(process), 0];
        self.send_signal(process, Some(fibre), Info { signal, code: libc::SI_USER, fields });
    }

    /// Without a `fibre`, it is for the first of the process's that waits for it or does not block it.
    pub(super) fn send_signal(&mut self, process: u32, fibre: Option<u32>, info: Info) {
        let (signal, life) = (info.signal, self.system.processes.get_mut(process).life);
        if matches!(life, Life::Killed(_) | Life::Ended) {
            return;
        } else if signal == libc::SIGCONT {
            self.continue_process(process);
        } else if bit(signal) & STOPPING != 0 {
            self.discard_signals(process, bit(libc::SIGCONT));
        }
        let meant = self.state.process.fibres.all().filter(|it| {
            it.task.process == process && fibre.is_none_or(|number| it.number == number)
        });
        let blocks = |it: &Fibre| it.signals.mask & bit(signal) != 0;
        let takers = meant.filter(|it| !blocks(it) || it.awaited_signals() & bit(signal) != 0);
        let (taker, is_blocked) = takers.map(|it| (it.number, blocks(it))).min().unzip();
        match (
            taker.filter(|_| is_blocked == Some(false)),
            self.signals_of(process).disposition(signal),
        ) {
            (Some(_), Disposition::Ignore) => return,
            (Some(_), Disposition::Stop) => return self.stop_process(process, signal),
            (Some(_), Disposition::Terminate) => {
                self.space.cpus.stop(|it| it.process == process);
                self.system.processes.get_mut(process).life = Life::Killed(signal);
                return self.state.process.fibres.wake_all(|it| it.task.process == process);
            }
            (Some(taker), Disposition::Handle([_, flags, ..])) => {
                self.interrupt(taker, flags as i32 & libc::SA_RESTART != 0);
            }
            (None, _) => {}
        }
        self.announce_signal(bit(signal));
        let fibres = &mut self.state.process.fibres;
        fibres.wake_all(|it| it.task.process == process && it.awaits(Awaited::Signal));
        let queue = match fibres.all_mut().find(|it| Some(it.number) == taker.or(fibre)) {
            Some(fibre) => &mut fibre.task.pending,
            None => &mut self.system.processes.get_mut(process).pending,
        };
        if signal >= FIRST_QUEUED_SIGNAL || queue.iter().all(|it| it.signal != signal) {
            queue.push(info);
        }
    }

    /// Ends the fibre's wait, so that it can run a handler.
    pub(super) fn interrupt(&mut self, number: u32, restarts: bool) {
        self.space.cpus.kick(|it| it.fibre == number);
        let fibres = &mut self.state.process.fibres;
        let (fibre, registers) = match fibres.others.iter_mut().find(|it| it.0.number == number) {
            Some((fibre, registers)) => (fibre, registers),
            None => (&mut fibres.running, &mut self.state.registers),
        };
        let Some(wait) =
            fibre.wait.take_if(|it| !matches!(it.on, Awaited::Vfork(_) | Awaited::Continue))
        else {
            return;
        };
        // Unlike any other call, one on a futex has returned by the time that it waits.
        match wait.on {
            Awaited::Futex(_) if !restarts || wait.until_ns.is_some() => {
                registers[Reg::Rax] = -libc::EINTR as u64
            }
            Awaited::Futex(_) | Awaited::Ownership(_) => {
                registers[Reg::Rip] -= SYSCALL_INSTRUCTION_BYTES;
                registers[Reg::Rax] = Sysno::futex.id() as u64;
            }
            _ => {}
        }
    }

    /// Each of its fibres begins to wait when it next has the turn.
    pub(super) fn stop_process(&mut self, process: u32, signal: i32) {
        self.space.cpus.stop(|it| it.process == process);
        let life = &mut self.system.processes.get_mut(process).life;
        if std::mem::replace(life, Life::Stopped) == Life::Living {
            self.tell_parent(process, libc::W_STOPCODE(signal));
        }
    }

    fn continue_process(&mut self, process: u32) {
        self.discard_signals(process, STOPPING);
        let life = &mut self.system.processes.get_mut(process).life;
        if std::mem::replace(life, Life::Living) == Life::Stopped {
            self.state
                .process
                .fibres
                .wake_all(|it| it.task.process == process && it.awaits(Awaited::Continue));
            self.tell_parent(process, CONTINUED);
        }
    }
}
