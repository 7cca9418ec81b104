//! One thread's part in finding that its whole job stands still.
//!
//! Invariant: a thread counts as waiting only if time alone will never help it. So it has no timeout,
//! waits for no log, checkpoint or grant, and can reach its receivers. If all a job's threads wait
//! while no mail moves, only a larger bound or more room can let the job go on.

use super::exit::{Life, Told};
use super::{Effects, ThreadIo};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    ToSend,
    /// Or it has exited, and keeps mail for others.
    ToReceive,
    /// To receive, but it may be able to help if the job stands still, and is woken then.
    ForStall,
}

impl ThreadIo {
    /// What the thread waits for, if only other threads or more room for mail can end that.
    pub fn waiting(&self) -> Option<Waiting> {
        // Its receivers' next checkpoints will let it retire.
        let is_retiring = self.outbox.is_finished()
            && self.outbox.owes_farewells()
            && self.outbox.bytes() == 0
            && !self.mode().rolls_back();
        let is_settled = self.held.is_empty()
            && !is_retiring
            && self.outbox.is_settled()
            && self.children.are_recorded(self.children.spawned())
            && !self.awaits_fresh_checkpoint();
        match self.life {
            _ if !is_settled => None,
            Life::Running if self.sending => Some(Waiting::ToSend),
            Life::Running if self.waits_for_stall() => Some(Waiting::ForStall),
            Life::Running if self.waits_for_ever() => Some(Waiting::ToReceive),
            Life::Ended(_, Told::Nothing | Told::Exited) if self.exit_message.is_none() => {
                Some(Waiting::ToReceive)
            }
            _ => None,
        }
    }

    /// Whether anything may yet come of a thread that waits: it has mail that is still to be admitted,
    /// it waits for a named sender, which will tell it if it has ended, or it has yet to tell of its own exit.
    pub fn awaits_answer(&self) -> bool {
        self.outbox.has_backlog()
            || self.awaited_stream().is_some()
            || matches!(self.life, Life::Ended(_, Told::Nothing))
    }

    /// A number that changes whenever any of its mail is sent, received, read or let go.
    pub fn mail_changes(&self) -> u64 {
        self.inbox.changes + self.outbox.changes
    }

    /// The whole job stands still. A blocked sender may get further ahead, mail that a checkpoint
    /// would free is let go, and a receiver makes sure that its sender has not ended.
    pub fn break_stall(&mut self, fx: &mut Effects) {
        self.step(fx, |io, fx| {
            let mut post = fx.post(io.identity);
            io.outbox.break_stall(&mut post);
            if let Some(key) = io.awaited_stream() {
                io.inbox.poll(key, &mut post);
            }
            fx.wake |= io.sending;
            io.end_wait_for_stall(fx);
        });
    }
}
