//! Mail that is sent ahead of a move, so that it is not copied while the thread is stopped.
//!
//! A fragment's bytes never change. Packing gives each a ticket, and the record for the move then
//! has only the tickets of those that are still there.
//!
//! Invariant: a checkpoint's record leaves nothing out, and a move's is only ever completed from
//! the very luggage that its tickets were given for.

use super::ThreadIo;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::num::NonZeroU32;
use std::ops::Deref;

/// Shorter bodies weigh less than what the record says about them anyway.
const LEAST_BYTES: usize = 16;

/// The payload of a fragment in a mailbox.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Body {
    bytes: Bytes,
    /// Its place in the latest luggage, from 1.
    ticket: Option<NonZeroU32>,
}

impl From<Bytes> for Body {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, ticket: None }
    }
}

impl Deref for Body {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.bytes
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Luggage {
    packing: u64,
    bodies: Vec<Bytes>,
}

#[derive(Debug, thiserror::Error)]
#[error("the mail that was sent ahead of it has not arrived")]
pub struct LostLuggage;

impl ThreadIo {
    /// From now until it lands, the thread's records for moves need the latest of these.
    pub fn pack(&mut self) -> Luggage {
        self.packings += 1;
        let mut bodies = Vec::new();
        for body in self.bodies().filter(|body| body.len() >= LEAST_BYTES) {
            bodies.push(body.bytes.clone());
            body.ticket = NonZeroU32::new(bodies.len() as u32);
        }
        self.packed = !bodies.is_empty();
        Luggage { packing: self.packings, bodies }
    }

    /// What to serialise for a move.
    pub fn without_luggage(&self) -> Cow<'_, Self> {
        let mut light = Cow::Borrowed(self);
        if self.packed {
            let packed = light.to_mut().bodies().filter(|body| body.ticket.is_some());
            packed.for_each(|body| body.bytes = Bytes::new());
        }
        light
    }

    /// Completes a value that was deserialised, before it lands.
    pub fn unpack(&mut self, luggage: &Luggage) -> Result<(), LostLuggage> {
        let bodies = if luggage.packing == self.packings { &luggage.bodies[..] } else { &[] };
        self.packed = false;
        for body in self.bodies() {
            if let Some(ticket) = body.ticket.take().filter(|_| body.is_empty()) {
                body.bytes = bodies.get(ticket.get() as usize - 1).ok_or(LostLuggage)?.clone();
            }
        }
        Ok(())
    }

    fn bodies(&mut self) -> impl Iterator<Item = &mut Body> {
        self.inbox.bodies().chain(self.outbox.bodies())
    }
}
