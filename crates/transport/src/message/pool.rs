//! The asking ends of message connections: at most one to each address, and only so many in all.
//!
//! A connection is dialled by the first frame for it. When it fails, all that it had queued is
//! dropped and its calls fail; the next frame dials again. At the cap, the least recently used
//! connection with nothing outstanding is closed, or failing that the least recently used of all.

use super::{Frame, Kind, Outbox, Watch, pump};
use crate::pace::Meter;
use crate::tls::{self, Purpose};
use crate::{Credentials, Error};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{io, time::Duration};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

pub(super) const IDLE: Duration = Duration::from_secs(120);
const PATIENCE: Duration = Duration::from_secs(2);
/// The least time between dials to an address that is failing.
const REDIAL: Duration = Duration::from_millis(25);

pub(crate) struct Pool {
    credentials: Credentials,
    runtime: Handle,
    meter: Arc<Meter>,
    max_connections: usize,
    slots: Mutex<HashMap<String, Slot>>,
    /// Numbers calls, and orders uses.
    serial: AtomicU64,
}

struct Slot {
    connection: Arc<Connection>,
    task: AbortHandle,
    last_use: u64,
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[derive(Default)]
struct Connection {
    outbox: Outbox,
    /// A call whose sender is dropped has failed, for the reason in `ended`.
    calls: Mutex<HashMap<u64, oneshot::Sender<Option<Bytes>>>>,
    ended: OnceLock<(Instant, Error)>,
}

impl Pool {
    pub fn new(
        credentials: Credentials,
        runtime: Handle,
        meter: Arc<Meter>,
        max_connections: usize,
    ) -> Self {
        let (slots, serial) = Default::default();
        Self { credentials, runtime, meter, max_connections, slots, serial }
    }

    pub fn send(&self, to: &str, notice: &impl Serialize) {
        match Frame::encode(Kind::Notice, 0, notice) {
            Ok(frame) => {
                if !self.connection(to).outbox.push(frame) {
                    tracing::debug!("dropped a notice, because the queue to {to} is full");
                }
            }
            Err(error) => tracing::error!("cannot send a notice to {to}: {error}"),
        }
    }

    /// Queues the call now. The future gives the reply.
    pub fn call<M: Serialize>(
        &self,
        to: &str,
        request: &M,
    ) -> Result<impl Future<Output = Result<Bytes, Error>> + use<M>, Error> {
        let call = self.serial.fetch_add(1, Relaxed);
        let frame = Frame::encode(Kind::Call, call, request)?;
        let pending = Pending { connection: self.connection(to), call };
        let (sender, reply) = oneshot::channel();
        pending.connection.calls.lock().insert(call, sender);
        // It may have ended, and cleared its calls, since it was looked up.
        if let Some((_, error)) = pending.connection.ended.get() {
            return Err(error.clone());
        }
        let to = to.to_owned();
        if !pending.connection.outbox.push(frame) {
            return Err(Error::Backlogged { to });
        }
        Ok(async move {
            let reply = reply.await;
            match (reply, pending.failure()) {
                (Ok(Some(bytes)), _) => Ok(bytes),
                (Err(_), Some(error)) => Err(error),
                _ => Err(Error::Unanswered { to }),
            }
        })
    }

    fn connection(&self, to: &str) -> Arc<Connection> {
        let now = self.serial.fetch_add(1, Relaxed);
        let mut slots = self.slots.lock();
        let mut not_before = None;
        if let Some(slot) = slots.get_mut(to) {
            slot.last_use = now;
            match slot.connection.ended.get() {
                Some((at, _)) => not_before = Some(*at + REDIAL),
                None => return slot.connection.clone(),
            }
        } else {
            self.make_room(&mut slots);
        }
        let connection = Arc::new(Connection::default());
        let driver = Driver { connection: connection.clone(), to: to.to_owned() };
        let task = self.runtime.spawn(driver.run(
            self.credentials.clone(),
            self.meter.clone(),
            not_before,
        ));
        let slot =
            Slot { connection: connection.clone(), task: task.abort_handle(), last_use: now };
        slots.insert(to.to_owned(), slot);
        connection
    }

    /// A peer that restarts may have a new address, and then its old one is never used again.
    fn make_room(&self, slots: &mut HashMap<String, Slot>) {
        slots.retain(|_, slot| {
            slot.connection.ended.get().is_none_or(|(at, _)| at.elapsed() < REDIAL)
        });
        if slots.len() >= self.max_connections {
            let spare = slots.iter().min_by_key(|(_, slot)| (slot.worth(), slot.last_use));
            if let Some(address) = spare.map(|(address, _)| address.clone()) {
                slots.remove(&address);
            }
        }
    }
}

impl Slot {
    /// Orders connections by what closing them would lose.
    fn worth(&self) -> (bool, bool) {
        let Connection { outbox, calls, ended } = &*self.connection;
        let alive = ended.get().is_none();
        (alive, alive && !(outbox.is_empty() && calls.lock().is_empty()))
    }
}

/// Forgets a call whose caller stopped waiting.
struct Pending {
    connection: Arc<Connection>,
    call: u64,
}

impl Pending {
    fn failure(&self) -> Option<Error> {
        self.connection.ended.get().map(|(_, error)| error.clone())
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.connection.calls.lock().remove(&self.call);
    }
}

/// However its task ends, the connection is marked as ended and its calls fail.
struct Driver {
    connection: Arc<Connection>,
    to: String,
}

impl Driver {
    async fn run(self, credentials: Credentials, meter: Arc<Meter>, not_before: Option<Instant>) {
        if let Some(time) = not_before {
            sleep_until(time).await;
        }
        let (to, Connection { outbox, calls, .. }) = (self.to.clone(), &*self.connection);
        let channel = match tls::dial(&to, &credentials, Purpose::Messages).await {
            Ok((channel, ())) => channel,
            Err(error) => {
                if matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::InvalidData) {
                    crate::error::warn_sparingly(format_args!("cannot talk to {to}: {error}"));
                }
                return self.end(Error::Unreachable { to, reason: error.to_string() });
            }
        };
        let awaiting = || !calls.lock().is_empty();
        let watch = Watch::Asking { patience: PATIENCE, idle: IDLE, awaiting: &awaiting };
        let outcome = pump(channel, outbox, watch, &meter, |frame| {
            if let Some(caller) = calls.lock().remove(&frame.call) {
                let _ = caller.send((frame.kind == Kind::Reply).then_some(frame.body));
            }
        });
        if let Err(error) = outcome.await {
            self.end(Error::Disconnected { to, reason: error.to_string() });
        }
    }

    fn end(&self, error: Error) {
        if self.connection.ended.set((Instant::now(), error)).is_ok() {
            self.connection.calls.lock().clear();
            self.connection.outbox.clear();
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let reason = "we closed it, as idle or to make room for another".into();
        self.end(Error::Disconnected { to: self.to.clone(), reason });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Role};

    #[tokio::test]
    async fn an_address_whose_connection_has_ended_is_forgotten() {
        let credentials = Authority::generate().unwrap().issue(Role::Node, "test").unwrap();
        let pool = Pool::new(credentials, Handle::current(), Arc::default(), 100);
        for host in 1..5 {
            pool.call(&format!("127.0.0.{host}:1"), &()).unwrap().await.unwrap_err();
            assert_eq!(pool.slots.lock().len(), 1);
            tokio::time::sleep(2 * REDIAL).await;
        }
    }
}
