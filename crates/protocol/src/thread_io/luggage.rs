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

#[derive(Debug, Default)]
pub struct Luggage {
    pub packing: u64,
    pub bodies: Vec<Bytes>,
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

    /// What to serialise for a move, if that is not the value itself.
    pub fn without_luggage(&self) -> Option<Self> {
        let mut light = self.packed.then(|| self.clone())?;
        let packed = light.bodies().filter(|body| body.ticket.is_some());
        packed.for_each(|body| body.bytes = Bytes::new());
        Some(light)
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

    /// Takes the payloads out, so that the rest can be serialised without a copy of them. Nothing else
    /// may be done with the value until [`ThreadIo::attach`] has put them back.
    pub fn detach(&mut self) -> Vec<Bytes> {
        // Those that are empty already go too, since that is how `attach` finds the gaps.
        let detached = self.bodies().filter(|body| body.is_empty() || body.len() >= LEAST_BYTES);
        detached.map(|body| std::mem::take(&mut body.bytes)).collect()
    }

    pub fn attach(&mut self, payloads: impl IntoIterator<Item = Bytes>) -> Result<(), LostLuggage> {
        let mut payloads = payloads.into_iter();
        for body in self.bodies().filter(|body| body.is_empty()) {
            body.bytes = payloads.next().ok_or(LostLuggage)?;
        }
        Ok(())
    }

    fn bodies(&mut self) -> impl Iterator<Item = &mut Body> {
        self.inbox.bodies().chain(self.outbox.bodies())
    }
}
