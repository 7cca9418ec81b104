//! Finds the leading controller, and asks it things.

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::time::Duration;
use tidewater_protocol::wire::control::{Reply, Request};
use tidewater_transport::Endpoint;

/// How long to wait before asking again after [`Controllers::ask`] has failed.
pub const RETRY: Duration = Duration::from_millis(100);

pub struct Controllers {
    endpoint: Endpoint,
    addresses: Vec<String>,
    leader: Mutex<Option<String>>,
}

impl Controllers {
    pub fn new(endpoint: Endpoint, addresses: Vec<String>) -> Self {
        Self { endpoint, addresses, leader: Mutex::new(None) }
    }

    /// The leader's reply. `None` leaves open whether the request took effect.
    ///
    /// With no known leader it asks them all at once, so that a silent one costs no time.
    pub async fn ask(&self, request: &Request, timeout: Duration) -> Option<Reply> {
        let known = self.leader.lock().clone();
        let candidates = if known.is_some() { known.as_slice() } else { &self.addresses };
        let mut calls: FuturesUnordered<_> =
            candidates
                .iter()
                .map(|address| async move {
                    (address, self.endpoint.call(address, request, timeout).await)
                })
                .collect();
        while let Some((address, reply)) = calls.next().await {
            match reply {
                Ok(Reply::NotLeader) => {}
                Ok(Reply::Busy(why)) => {
                    tracing::debug!("controller {address} is busy: {why}");
                    return None;
                }
                Ok(reply) => {
                    // Any controller may answer for a blob.
                    if !matches!(reply, Reply::Blob { .. }) {
                        *self.leader.lock() = Some(address.clone());
                    }
                    return Some(reply);
                }
                Err(error) => tracing::debug!("no answer from controller {address}: {error}"),
            }
        }
        self.leader.lock().take_if(|leader| known.as_ref() == Some(leader));
        None
    }

    /// Has the next request go to every controller.
    pub fn doubt_leader(&self) {
        *self.leader.lock() = None;
    }

    /// Like [`Controllers::ask`], but gives up as soon as another request has found a new leader.
    pub async fn ask_patiently(&self, request: &Request) -> Option<Reply> {
        let asked = self.leader.lock().clone();
        let superseded = async {
            while self.leader.lock().as_ref().is_none_or(|leader| Some(leader) == asked.as_ref()) {
                tokio::time::sleep(RETRY).await;
            }
        };
        tokio::select! {
            reply = self.ask(request, Duration::from_secs(15)) => reply,
            () = superseded, if asked.is_some() => None,
        }
    }
}
