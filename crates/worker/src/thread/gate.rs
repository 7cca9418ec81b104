//! The calls that a thread makes at the gate, as `tidewater_abi` defines them.

use super::{Outcome, Stop, Thread, ready};
use crate::cpu::Reg;
use std::mem::offset_of;
use std::sync::atomic::Ordering::Relaxed;
use tidewater_abi::{Receive, call, error};
use tidewater_model::ThreadId;
use tidewater_protocol::thread_io::{Effects, MailError};

impl Thread {
    pub(super) fn gate_call(&mut self, fx: &mut Effects) -> Outcome<i64> {
        let args =
            [Reg::Rdi, Reg::Rsi, Reg::Rdx, Reg::Rcx, Reg::R8].map(|reg| self.state.registers[reg]);
        let result = match self.answer_at_gate(args, fx) {
            Err(Stop::Errno(_)) if let Some(exit) = self.exit_for_doubt(0..u64::MAX) => {
                Err(Stop::Exit(exit))?
            }
            Err(Stop::Errno(_)) => error::INVALID,
            other => other?,
        };
        self.state.process.fibres.count_call(false);
        Ok(result)
    }

    fn answer_at_gate(&mut self, [number, a, b, c, d]: [u64; 5], fx: &mut Effects) -> Outcome<i64> {
        let id = |thread: ThreadId| thread.0 as i64;
        Ok(match number {
            call::ME => id(self.io.me()),
            call::SIZE => self.io.ranks() as i64,
            call::PARENT => self.io.parent().map_or(error::NO_SUCH_THREAD, id),
            call::SEND => {
                self.require_mapped(&[[c, d]])?;
                self.send_note(ThreadId(a), b, fx)?;
                let sent = ready(self.io.try_send(ThreadId(a), b, self.space.bytes(c, d)?, fx))?;
                sent.map_or_else(MailError::code, |()| 0)
            }
            call::RECEIVE => self.receive(a, fx)?,
            call::SPAWN => self.spawn(fx)?.map_or(error::REFUSED, id),
            call::CHECKPOINT => ready(self.io.try_checkpoint(fx)).map(|()| 0)?,
            call::PROGRESS => {
                self.progress = self.progress.saturating_add(a);
                0
            }
            call::REFUSAL => {
                let text = self.io.refusal().as_bytes();
                let text = &text[..text.len().min(b as usize)];
                self.space.put(a, text)?;
                text.len() as i64
            }
            call::MACHINE => {
                // Keyed by the job, so that two jobs cannot tell whether they are neighbours.
                let machine = self.program.page.machine.load(Relaxed).to_le_bytes();
                let hash = blake3::keyed_hash(&self.program.job.seed, &machine);
                let number = u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]);
                ready(self.io.try_observe(number.into(), fx))? as i64
            }
            call::PROGRAM => self.program_number() as i64,
            call::BEGIN_RUN => self.begin_run().map_or(error::REFUSED, |number| number as i64),
            call::END_RUN => {
                self.end_run();
                0
            }
            _ => error::INVALID,
        })
    }

    fn receive(&mut self, request: u64, fx: &mut Effects) -> Outcome<i64> {
        let [from, port, timeout_ns, peek, address, capacity] = self.space.words(request)?;
        // Checked first, so that a call which fails has changed nothing.
        self.space.bytes_mut(request, size_of::<Receive>() as u64)?;
        self.space.bytes_mut(address, if peek == 0 { capacity } else { 0 })?;
        let from = (from != Receive::ANYONE).then_some(ThreadId(from));
        let envelope = loop {
            match self.find_message(from, port, timeout_ns, fx)? {
                Ok(envelope) if self.take_note(envelope, port, fx) => {}
                Ok(envelope) => break envelope,
                Err(error) => return Ok(error.code()),
            }
        };
        let len = envelope.len as u64;
        let takes = peek == 0 && len <= capacity;
        if takes {
            self.io.take(envelope.from, port, self.space.bytes_mut(address, len)?, fx);
        }
        self.space
            .put_words(request + offset_of!(Receive, sender) as u64, &[envelope.from.0, len])?;
        Ok(takes.into())
    }
}
