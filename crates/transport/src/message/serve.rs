//! The answering end of a message connection.

use super::{Frame, Kind, Outbox, Watch, pool, pump};
use crate::inbox::{Inbound, Inbox};
use crate::pace::Meter;
use crate::tls::Channel;
use serde::Serialize;
use std::io;
use std::sync::{Arc, Weak};

/// Answers one call. Dropping it fails the call at once.
pub struct Responder {
    outbox: Weak<Outbox>,
    call: u64,
}

impl Responder {
    /// Never blocks. The reply is lost if the caller's connection has ended.
    pub fn reply(mut self, reply: &impl Serialize) {
        match Frame::encode(Kind::Reply, self.call, reply) {
            Ok(frame) => {
                if let Some(outbox) = std::mem::take(&mut self.outbox).upgrade() {
                    outbox.push(frame);
                }
            }
            Err(error) => tracing::error!("cannot send a reply: {error}"),
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(outbox) = self.outbox.upgrade()
            && let Ok(frame) = Frame::encode(Kind::Unanswered, self.call, &())
        {
            outbox.push(frame);
        }
    }
}

pub(crate) async fn serve(channel: Channel, inbox: Inbox, meter: &Meter) -> io::Result<()> {
    let (peer, outbox) = (channel.peer.clone(), Arc::new(Outbox::default()));
    // The dialler closes first, if it is alive, so that no frame is lost to our closing.
    let watch = Watch::Answering { idle: 2 * pool::IDLE };
    pump(channel, &outbox, watch, meter, |Frame { kind, call, body: bytes }| match kind {
        Kind::Notice => inbox.deliver(Inbound::Notice { peer: peer.clone(), bytes }),
        Kind::Call => {
            let responder = Responder { outbox: Arc::downgrade(&outbox), call };
            inbox.deliver(Inbound::Call { peer: peer.clone(), bytes, responder });
        }
        Kind::Reply | Kind::Unanswered => {}
    })
    .await
}
