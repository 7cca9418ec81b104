//! The side of a child that runs inline. Nothing leaves it but its last note to its parent.

use super::Note;
use crate::thread_io::exit::Life;
use crate::thread_io::limits::INLINE_MAIL_BYTES;
use crate::thread_io::log::Entry;
use crate::thread_io::post::{Key, cost};
use crate::thread_io::{Effects, ThreadIo};
use crate::wire::worker::{Event, Need};
use bytes::Bytes;
use std::mem;
use std::time::Duration;
use tidewater_abi::{join, port};
use tidewater_model::{Epoch, Exit, ThreadId};

#[derive(Clone, Debug, Default)]
pub struct Run {
    most_bytes: u64,
    /// What it has sent its parent, with each message's port.
    mail: Vec<(u64, Bytes)>,
    mail_bytes: u64,
    cpu_time: Duration,
}

impl ThreadIo {
    pub fn new_inline(
        me: ThreadId,
        ranks: u64,
        parent: ThreadId,
        most_bytes: u64,
        fx: &mut Effects,
    ) -> Self {
        let io = Self::new(me, ranks, Some(parent), Epoch::default(), None, fx);
        Self { inline_run: Some(Box::new(Run { most_bytes, ..Run::default() })), ..io }
    }

    pub fn is_inline(&self) -> bool {
        self.inline_run.is_some()
    }

    /// Whether all that it has done may yet be thrown away.
    pub fn is_tentative(&self) -> bool {
        self.is_inline() && self.life != Life::Stopped
    }

    pub fn add_cpu_time(&mut self, time: Duration) {
        self.inline_run.iter_mut().for_each(|run| run.cpu_time += time);
    }

    pub(in crate::thread_io) fn send_inline(&mut self, key: Key, message: &[u8], fx: &mut Effects) {
        let Some(run) = &mut self.inline_run else { return };
        run.mail_bytes += cost(message);
        if self.parent != Some(key.peer) || run.mail_bytes > INLINE_MAIL_BYTES {
            return self.fail_inline(0, fx);
        }
        run.mail.push((key.port, Bytes::copy_from_slice(message)));
    }

    pub(in crate::thread_io) fn exit_inline(&mut self, exit: &Exit, fx: &mut Effects) {
        let Some(run) = self.inline_run.as_mut().filter(|_| exit.reason.is_none()) else {
            return self.fail_inline(0, fx);
        };
        let mut mail = mem::take(&mut run.mail);
        mail.push((port::JOIN, vec![join::EXITED, exit.status].into()));
        let note = Note::Finished { cpu_time: run.cpu_time, child: self.me(), mail };
        self.end_inline(Life::Stopped, note, fx);
    }

    /// Takes back the events and packets of a step, and answers them if it can.
    pub(in crate::thread_io) fn confine(
        &mut self,
        first_event: usize,
        first_packet: usize,
        fx: &mut Effects,
    ) {
        let Some(run) = &self.inline_run else { return };
        // It may wait for more of its argument, but not for an answer.
        let waits_in_vain = self.wait.is_some() && !run.mail.is_empty();
        let (most_bytes, parent) = (run.most_bytes, self.parent);
        if fx.packets.drain(first_packet..).any(|it| Some(it.to) != parent) || waits_in_vain {
            self.fail_inline(0, fx);
        }
        for event in fx.events.split_off(first_event) {
            match event {
                Event::Need(Need::Memory { charge_bytes, .. }) if charge_bytes <= most_bytes => {
                    self.answered(Entry::Memory(charge_bytes, Ok(())), fx)
                }
                Event::Need(Need::Memory { charge_bytes, .. }) => {
                    self.fail_inline(charge_bytes, fx)
                }
                Event::Shrunk { .. } => {}
                _ => self.fail_inline(0, fx),
            }
        }
    }

    pub(in crate::thread_io) fn fail_inline(&mut self, charge_bytes: u64, fx: &mut Effects) {
        self.end_inline(Life::Broken, Note::Failed { child: self.me(), charge_bytes }, fx);
    }

    fn end_inline(&mut self, life: Life, note: Note, fx: &mut Effects) {
        if let (Life::Running, Some(parent)) = (&self.life, self.parent) {
            self.life = life;
            fx.notes.extend([(self.me(), Note::Cancel), (parent, note)]);
        }
    }
}
