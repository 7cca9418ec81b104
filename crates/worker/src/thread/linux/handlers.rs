//! Acts on the signals that a fibre takes. A handler gets the frame that Linux would give it:
//!
//! ```text
//! stack pointer ▶ return address │ ucontext │ siginfo │ vector registers │ red zone │ ◀ the stack pointer before
//! ```
//!
//! Nothing of the frame is kept elsewhere, so a handler may change it, or leave it by a jump.

use super::fibres::{Awaited, Wait};
use super::processes::Life;
use super::signals::{Action, Disposition, Info, UNBLOCKABLE, bit, describe_alternate_stack};
use crate::cpu::{FRAME_VECTOR_BYTES, Fault, Reg};
use crate::space::BadAddress;
use crate::thread::faults::{RED_ZONE_BYTES, killed};
use crate::thread::{Next, Outcome, Stop, Thread};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// Places in the frame, in words.
pub(super) const CONTEXT: usize = 1;
const STACK: usize = CONTEXT + 2;
pub(super) const REGISTERS: usize = CONTEXT + 5;
const CAUSE: usize = REGISTERS + 19;
const FAULT_ADDRESS: usize = REGISTERS + 22;
const VECTORS_ADDRESS: usize = REGISTERS + 23;
/// Linux leaves these unused.
const RECEIVE: usize = REGISTERS + 24;
const MASK: usize = CONTEXT + 37;
pub(super) const INFO: usize = CONTEXT + 38;
pub(super) const FRAME_WORDS: usize = INFO + 16;

impl Thread {
    /// What the running fibre does next, when it is in no call.
    pub(in crate::thread) fn signal_or_resume(&self) -> Next {
        let has_signal = self.system.processes.running.life != Life::Living
            || self.pending_signals() & !self.state.process.fibres.running.signals.mask != 0;
        if has_signal { Next::Signal } else { Next::Resume }
    }

    /// The fault goes to its handler, or else ends the process.
    pub(in crate::thread) fn signal_fault(&mut self, fault: Fault, reason: String) -> Next {
        let Fault { signal, code, address, .. } = fault;
        let is_handled = self.behaves_as(Behaviour::V2)
            && matches!(self.state.process.signals.disposition(signal), Disposition::Handle(_))
            && self.state.process.fibres.running.signals.mask & bit(signal) == 0;
        if !is_handled {
            return self.on_exit(killed(signal, reason));
        }
        self.task().pending.push(Info { signal, code, fields: [address, 0] });
        self.task().last_fault = Some((signal, reason));
        self.system.additions.fault_cause = self.behaves_as(Behaviour::V3).then_some(fault.cause);
        Next::Signal
    }

    pub(in crate::thread) fn act_on_signal(&mut self, fx: &mut Effects) -> Outcome<()> {
        let (process, fibres) = (&self.system.processes.running, &mut self.state.process.fibres);
        if let Life::Killed(signal) = process.life {
            return Err(self.death_by(signal));
        } else if process.life == Life::Stopped {
            fibres.wait(Wait { on: Awaited::Continue, until_ns: None });
            self.state.next = Next::Switch;
            return Ok(());
        }
        let (number, unblocked) = (process.number, !fibres.running.signals.mask);
        if let Some(info) = self.first_signal(unblocked) {
            match self.state.process.signals.disposition(info.signal) {
                Disposition::Ignore => {}
                Disposition::Stop => self.stop_process(number, info.signal),
                Disposition::Terminate => return Err(self.death_by(info.signal)),
                Disposition::Handle(action) => match self.enter_handler(info, action, fx) {
                    Err(Stop::Errno(_)) => return Err(self.death_by(libc::SIGSEGV)),
                    entered => entered?,
                },
            }
            self.take_signal(bit(info.signal));
        }
        self.state.next = self.signal_or_resume();
        Ok(())
    }

    fn death_by(&mut self, signal: i32) -> Stop {
        let reason = match (self.task().last_fault.take(), signal) {
            (Some((faulted, reason)), _) if faulted == signal => reason,
            (_, libc::SIGABRT) => format!("aborted, {}", self.whereabouts()),
            _ => format!("ended by signal {signal}, {}", self.whereabouts()),
        };
        Stop::Exit(killed(signal, reason))
    }

    fn enter_handler(&mut self, info: Info, action: Action, fx: &mut Effects) -> Outcome<()> {
        let [handler, flags, return_address, mask] = action;
        let has = |flag: i32| flags as i32 & flag != 0;
        let (fibre, registers) = (&self.state.process.fibres.running, &self.state.registers);
        let alternate = describe_alternate_stack(fibre.task.alternate_stack, registers);
        let top = match alternate {
            [start, 0, len] if has(libc::SA_ONSTACK) => start.wrapping_add(len),
            _ => registers[Reg::Rsp].wrapping_sub(RED_ZONE_BYTES),
        };
        let vectors_at = top.wrapping_sub(FRAME_VECTOR_BYTES as u64) & !63;
        let at = (vectors_at.wrapping_sub(8 * FRAME_WORDS as u64) & !15).wrapping_sub(8);
        let [start, state, len] = alternate;
        let uses_alternate =
            state == libc::SS_ONSTACK as u64 || state == 0 && has(libc::SA_ONSTACK);
        if uses_alternate && at.wrapping_sub(start) > len && self.behaves_as(Behaviour::V3) {
            return Err(Stop::Errno(libc::EFAULT));
        }

        let (mut frame, (general, vectors)) = ([0; FRAME_WORDS], registers.to_frame());
        frame[0] = return_address;
        frame[STACK..][..3].copy_from_slice(&alternate);
        frame[REGISTERS..][..general.len()].copy_from_slice(&general);
        frame[FAULT_ADDRESS] = if info.signal == libc::SIGSEGV { info.fields[0] } else { 0 };
        frame[VECTORS_ADDRESS] = vectors_at;
        frame[MASK] = fibre.task.usual_mask.unwrap_or(fibre.signals.mask);
        frame[INFO..].copy_from_slice(&info.words());
        frame[CAUSE..][..2].copy_from_slice(&self.system.additions.fault_cause.unwrap_or_default());
        frame[RECEIVE..][..2].copy_from_slice(&self.receive_in_hand());
        self.cover_stack(at, fx)?;
        self.space.put_words(at, &frame)?;
        self.space.put(vectors_at, &vectors)?;
        self.system.additions.fault_cause = None;
        self.set_receive_in_hand([0; 2]);

        let (process, registers) = (&mut self.state.process, &mut self.state.registers);
        registers.begin_handler(handler, at);
        (registers[Reg::Rdi], registers[Reg::Rsi], registers[Reg::Rdx]) =
            (info.signal as u64, at + 8 * INFO as u64, at + 8 * CONTEXT as u64);
        let itself = if has(libc::SA_NODEFER) { 0 } else { bit(info.signal) };
        process.fibres.running.signals.mask |= (mask | itself) & !UNBLOCKABLE;
        process.fibres.running.task.usual_mask = None;
        if has(libc::SA_RESETHAND) {
            process.signals.actions.insert(info.signal as u8, [0, flags, return_address, mask]);
        }
        Ok(())
    }

    pub(super) fn sigreturn(&mut self) -> Outcome {
        let read = self.space.words(self.state.registers[Reg::Rsp].wrapping_sub(8)).and_then(
            |frame: [u64; INFO]| {
                Ok((frame, self.space.bytes(frame[VECTORS_ADDRESS], FRAME_VECTOR_BYTES as u64)?))
            },
        );
        match read {
            Err(missing @ BadAddress::Missing(_)) => Err(missing.into()),
            Ok((frame, vectors)) => {
                self.state.registers.return_to_frame(&frame[REGISTERS..], vectors);
                self.state.process.fibres.running.signals.mask = frame[MASK] & !UNBLOCKABLE;
                self.set_receive_in_hand([frame[RECEIVE], frame[RECEIVE + 1]]);
                Ok(self.state.registers[Reg::Rax])
            }
            _ => Err(Stop::Exit(killed(
                libc::SIGSEGV,
                "a signal handler returned through a bad frame".into(),
            ))),
        }
    }
}
