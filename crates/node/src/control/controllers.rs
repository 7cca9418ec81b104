//! Finds the leading controller, and asks it things: directly, or by way of the steward that it has
//! sent this node to. At the first sign of trouble the node goes back to the leader.

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use std::ops::Range;
use std::time::{Duration, Instant};
use tidewater_protocol::lineage::{Affiliation, Position};
use tidewater_protocol::wire::cell::Question;
use tidewater_protocol::wire::control::{Heartbeat, Reply, Request, Synced};
use tidewater_transport::Endpoint;
use tokio::sync::watch;

/// How long to wait before asking again after [`Controllers::ask`] has failed.
pub const RETRY: Duration = Duration::from_millis(100);

const PATIENCE: Duration = Duration::from_secs(15);
const WARN_EVERY: Duration = Duration::from_secs(60);
const SHUN_LEASES: u32 = 2;
/// More output than this goes straight to the leader. Batching it would save nothing.
const BATCHED_OUTPUT_BYTES: usize = 64 << 10;

pub struct Controllers {
    endpoint: Endpoint,
    addresses: Vec<String>,
    affiliation: Mutex<Affiliation>,
    /// When the log last spoke of a stranger.
    warned_at: Mutex<Option<Instant>>,
    leader: Mutex<Option<String>>,
    steward: watch::Sender<Option<String>>,
    /// The last steward that failed this node, and until when it is not gone back to.
    shunned: Mutex<Option<(String, Instant)>>,
    /// When a call first failed, if none has been answered since.
    silent_since: Mutex<Option<Instant>>,
    /// The time over which direct calls have found no leader, if none has found one since.
    leaderless: Mutex<Option<Range<Instant>>>,
}

impl Controllers {
    pub fn new(endpoint: Endpoint, addresses: Vec<String>, affiliation: Affiliation) -> Self {
        let (warned_at, leader, steward, shunned, silent_since, leaderless) = Default::default();
        let affiliation = Mutex::new(affiliation);
        Self {
            endpoint,
            addresses,
            affiliation,
            warned_at,
            leader,
            steward,
            shunned,
            silent_since,
            leaderless,
        }
    }

    /// For how long every call to a controller has failed.
    pub fn silent_for(&self) -> Duration {
        self.silent_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Whether the last direct call found no leader. One that is only slow to answer has not failed yet.
    pub fn is_leaderless(&self) -> bool {
        self.leaderless.lock().is_some()
    }

    fn note_call(&self, was_answered: bool) {
        let mut since = self.silent_since.lock();
        *since = (!was_answered).then(|| since.unwrap_or_else(Instant::now));
    }

    pub fn affiliation(&self) -> MutexGuard<'_, Affiliation> {
        self.affiliation.lock()
    }

    /// A node that has not joined has a position that no catalog includes.
    pub fn seen(&self) -> Position {
        self.affiliation().seen.unwrap_or_default()
    }

    /// A renewal comes as [`Reply::Renewed`], whoever gave it.
    pub async fn heartbeat(&self, heartbeat: Heartbeat, lease: Duration) -> Option<Reply> {
        // Some calls go only to the leader, so a steward must not keep up a node that cannot make them.
        if self.leaderless.lock().as_ref().is_some_and(|it| it.end - it.start > lease)
            && self.steward.borrow().is_some()
        {
            self.doubt_all(lease);
        }
        let Some(steward) = self.steward.borrow().clone() else {
            return match self.ask(&Request::Heartbeat(heartbeat), lease).await? {
                Reply::Heartbeat(advice) => Some(Reply::Renewed { lease, advice: Some(advice) }),
                other => Some(other),
            };
        };
        match self.endpoint.call(&steward, &Request::StewardHeartbeat(heartbeat), lease).await {
            Ok(renewed @ Reply::Renewed { .. }) => {
                self.note_call(true);
                return Some(renewed);
            }
            _ if self.steward.borrow().as_ref() == Some(&steward) => self.doubt_all(lease),
            _ => {}
        }
        None
    }

    /// The leader's reply, as from [`Controllers::ask_patiently`].
    pub async fn put(&self, question: &Question) -> Option<Reply> {
        let seen = self.seen();
        let reply = self.put_at(seen, question).await?;
        if let Reply::Sync(Synced { position, .. }) | Reply::Stored(_, position) = reply {
            self.affiliation().advance(seen, position);
        }
        Some(reply)
    }

    async fn put_at(&self, seen: Position, question: &Question) -> Option<Reply> {
        let mut steward = self.steward.subscribe();
        let address = steward.borrow_and_update().clone().filter(|_| !is_bulky(question));
        let Some(address) = address else {
            return self.ask_patiently(&Request::Ask(seen, question.clone())).await;
        };
        let request = Request::StewardAsk(seen, question.clone());
        let reply = tokio::select! {
            reply = self.endpoint.call(&address, &request, PATIENCE) => reply.ok(),
            _ = steward.changed() => None,
        };
        reply.filter(|reply| !matches!(reply, Reply::NotLeader | Reply::Busy(_)))
    }

    /// Follows the leader's advice on whom to talk to.
    pub fn be_sent_to(&self, steward: Option<&str>) {
        let shunned = self.shunned.lock().clone().filter(|(_, until)| Instant::now() < *until);
        let steward = steward.filter(|it| shunned.is_none_or(|(shunned, _)| shunned != *it));
        self.steward.send_if_modified(|known| {
            let is_new = known.as_deref() != steward;
            if is_new {
                tracing::info!("now served by {}", steward.unwrap_or("the leader"));
                *known = steward.map(String::from);
                // Who leads may change unseen from now on.
                self.leader.lock().take_if(|_| steward.is_some());
            }
            is_new
        });
    }

    /// The leader's reply. `None` leaves open whether the request took effect.
    ///
    /// With no known leader it asks them all at once, so that a silent one costs no time. A stranger's
    /// reply is passed on only if no other leader has answered, and the node may leave for it.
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
        let (mut stranger, began) = (None, Instant::now());
        while let Some((address, reply)) = calls.next().await {
            self.note_call(reply.is_ok());
            match reply {
                Ok(reply @ Reply::Stranger { cluster, controllers }) => {
                    self.warn_of_stranger(address);
                    let listed = self.addresses.len();
                    let may_leave = self.affiliation().may_leave_for(cluster, controllers, listed);
                    stranger = stranger.or((may_leave && known.is_none()).then_some(reply));
                }
                Ok(Reply::NotLeader) => {}
                Ok(Reply::Busy(why)) => {
                    tracing::debug!("controller {address} is busy: {why}");
                    *self.leaderless.lock() = None;
                    return None;
                }
                Ok(reply) => {
                    // Any controller may answer for a blob.
                    if !matches!(reply, Reply::Blob { .. }) {
                        *self.leader.lock() = Some(address.clone());
                        *self.leaderless.lock() = None;
                    }
                    return Some(reply);
                }
                Err(error) => tracing::debug!("no answer from controller {address}: {error}"),
            }
        }
        self.leader.lock().take_if(|leader| known.as_ref() == Some(leader));
        self.leaderless.lock().get_or_insert(began..began).end = Instant::now();
        stranger
    }

    /// The leader's reply to [`Request::ReadBlob`]. If it has no piece to give, every controller is asked.
    pub async fn read_blob(&self, request: &Request) -> Option<Reply> {
        if let Some(piece @ Reply::Blob { .. }) = self.ask_patiently(request).await {
            return Some(piece);
        }
        let ask = |address| self.endpoint.call(address, request, PATIENCE);
        let mut calls = FuturesUnordered::from_iter(self.addresses.iter().map(|it| ask(it)));
        while let Some(reply) = calls.next().await {
            if let Ok(piece @ Reply::Blob { .. }) = reply {
                return Some(piece);
            }
        }
        None
    }

    fn warn_of_stranger(&self, address: &str) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() > WARN_EVERY) {
            *warned_at = Some(Instant::now());
            tracing::warn!("the controller at {address} leads from another catalog, or an old one");
        }
    }

    /// Counts a call as failed that is still listened for. The next request goes to every controller.
    pub fn note_overdue(&self) {
        self.note_call(false);
        *self.leader.lock() = None;
    }

    /// Has the next request go to every controller, and keeps away from the steward for a while.
    pub fn doubt_all(&self, lease: Duration) {
        let steward = self.steward.borrow().clone();
        if let Some(steward) = steward {
            *self.shunned.lock() = Some((steward, Instant::now() + SHUN_LEASES * lease));
            self.be_sent_to(None);
        }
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
            reply = self.ask(request, PATIENCE) => reply,
            () = superseded, if asked.is_some() => None,
        }
    }
}

fn is_bulky(question: &Question) -> bool {
    let Question::Output(chunks) = question else { return false };
    chunks.iter().map(|(.., chunk)| chunk.bytes.len()).sum::<usize>() > BATCHED_OUTPUT_BYTES
}
