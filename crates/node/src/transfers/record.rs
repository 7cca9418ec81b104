//! Takes a captured record from a worker a part at a time, since it has all the thread's mail.
//!
//! Invariant: the node never holds more than a few parts of one, whatever the worker sends.

use crate::session::Session;
use crate::transfers::errand::{CalledOff, Errand, Waiting};
use bytes::Bytes;
use std::collections::VecDeque;
use tidewater_model::ThreadKey;
use tidewater_protocol::wire::worker::{Command, PART_BYTES, PARTS_AHEAD};

/// How far an errand has got with its latest capture.
pub enum Import {
    Idle,
    /// Any parts that come are of an earlier errand's capture.
    Asked,
    /// The parts that have come and have not been taken, and the bytes that are still to come.
    Streaming {
        parts: VecDeque<Bytes>,
        left_bytes: u64,
    },
}

impl Import {
    /// Whether the worker may be keeping a record for the errand.
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Asked | Self::Streaming { left_bytes: 1.., .. })
    }
}

impl Errand {
    /// Shows `sink` every part of the latest capture's record but the last, and returns that one.
    pub async fn stream_record<E: From<CalledOff>>(
        &self,
        first: Bytes,
        mut left_bytes: u64,
        mut sink: impl AsyncFnMut(Bytes) -> Result<(), E>,
    ) -> Result<Bytes, E> {
        let mut part = first;
        while left_bytes > 0 {
            sink(part).await?;
            part = self
                .wait(|session, key, answer| {
                    session.await_on(key, Waiting::Part(answer));
                    session.pass_part_on(key);
                })
                .await?;
            left_bytes -= part.len() as u64;
        }
        Ok(part)
    }
}

impl Session {
    pub fn on_part(&mut self, key: ThreadKey, part: Bytes) -> Result<(), &'static str> {
        let import = self.thread(key).copy.duty.as_mut().map(|duty| &mut duty.import);
        let Some(Import::Streaming { parts, left_bytes }) = import else { return Ok(()) };
        if parts.len() == PARTS_AHEAD || !is_next_part(&part, *left_bytes) {
            return Err("sent a part of a record unasked");
        }
        *left_bytes -= part.len() as u64;
        parts.push_back(part);
        self.pass_part_on(key);
        Ok(())
    }

    fn pass_part_on(&mut self, key: ThreadKey) {
        let duty = self.thread(key).copy.duty.as_mut().expect("the errand is on");
        if let Import::Streaming { parts, .. } = &mut duty.import
            && !parts.is_empty()
            && let Some(Waiting::Part(answer)) =
                duty.waiting.take_if(|it| matches!(it, Waiting::Part(_)))
        {
            let _ = answer.send(parts.pop_front().expect("there is one"));
            duty.wait.note_part();
            self.command(key, Command::NextPart);
        }
    }
}

/// Parts must be full, or a worker could meet every deadline with a byte at a time.
fn is_next_part(part: &[u8], left_bytes: u64) -> bool {
    left_bytes > 0 && part.len() as u64 == left_bytes.min(PART_BYTES)
}
