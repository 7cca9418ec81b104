//! What has arrived and waits for the endpoint's owner.
//!
//! The queue is bounded in bytes. When it is full a notice is lost, a call fails as unanswered and a
//! stream is closed: a connection is never left unread, so replies and liveness keep flowing.

use crate::{BulkStream, DirectLink, Identity, Invitation, MAX_MESSAGE_BYTES, Responder};
use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::mpsc;

const MAX_QUEUED_BYTES: usize = MAX_MESSAGE_BYTES;

pub enum Inbound {
    Notice { peer: Identity, bytes: Bytes },
    Call { peer: Identity, bytes: Bytes, responder: Responder },
    Stream(BulkStream),
    Direct { peer: Identity, invitation: Invitation, link: DirectLink },
}

impl Inbound {
    fn cost_bytes(&self) -> usize {
        match self {
            Self::Notice { bytes, .. } | Self::Call { bytes, .. } => {
                size_of::<Self>() + bytes.len()
            }
            Self::Stream(_) | Self::Direct { .. } => 256 << 10,
        }
    }
}

pub struct Incoming {
    queue: mpsc::UnboundedReceiver<Inbound>,
    queued_bytes: Arc<AtomicUsize>,
}

impl Incoming {
    /// `None` once every clone of the endpoint is gone. It is safe to cancel.
    pub async fn recv(&mut self) -> Option<Inbound> {
        let inbound = self.queue.recv().await?;
        self.queued_bytes.fetch_sub(inbound.cost_bytes(), Relaxed);
        Some(inbound)
    }
}

#[derive(Clone)]
pub(crate) struct Inbox {
    queue: mpsc::UnboundedSender<Inbound>,
    queued_bytes: Arc<AtomicUsize>,
}

impl Inbox {
    pub fn new() -> (Self, Incoming) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let queued_bytes = Arc::<AtomicUsize>::default();
        let inbox = Self { queue: sender, queued_bytes: queued_bytes.clone() };
        (inbox, Incoming { queue: receiver, queued_bytes })
    }

    pub fn deliver(&self, inbound: Inbound) {
        if self.queued_bytes.load(Relaxed) < MAX_QUEUED_BYTES {
            self.queued_bytes.fetch_add(inbound.cost_bytes(), Relaxed);
            // An owner that dropped its `Incoming` wants nothing.
            let _ = self.queue.send(inbound);
        }
    }
}
