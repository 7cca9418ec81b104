//! Finds out whether its neighbours in the order of ids can be reached, and tells the leader.
//!
//! A lease needs only a node's own calls to the controllers, so it says nothing of that. A cut may part just two nodes, so
//! those that it has sent mail are pinged too, one at a time.

use crate::session::Session;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tidewater_model::NodeId;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::wire::peer::{Reply, Request};

/// Each node pings so many of those that follow it, in the order of their ids and round again.
const FOLLOWERS: usize = 3;
const PING_EVERY: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);
/// Failures are counted, and not timed, so that a pause of this node is not held against another.
const FAILURES_IN_A_ROW: u32 = 5;

#[derive(Default)]
pub struct Pings {
    peers: BTreeMap<Seat, Peer>,
    /// The nodes that have been sent mail since they last answered a ping.
    unanswered: BTreeSet<NodeId>,
    /// The one of those that is pinged now.
    suspect: Option<NodeId>,
}

#[derive(Default)]
struct Peer {
    /// Since its last answer. `None` until the first ping has ended.
    failures: Option<u32>,
    is_in_flight: bool,
    pinged_at: Option<Instant>,
}

impl Pings {
    pub fn note_mail_to(&mut self, node: NodeId) {
        self.unanswered.insert(node);
    }

    fn note_answer(&mut self, node: NodeId) {
        self.unanswered.remove(&node);
        if self.suspect == Some(node) {
            self.choose_suspect();
        }
    }

    /// It stays with a node until that answers.
    fn choose_suspect(&mut self) -> Option<NodeId> {
        let onward = self.suspect.and_then(|it| self.unanswered.range(it..).next());
        self.suspect = onward.or(self.unanswered.first()).copied();
        self.suspect
    }

    pub fn reached(&self) -> Vec<NodeId> {
        self.with_failures(|failures| failures == 0)
    }

    pub fn unreached(&self) -> Vec<NodeId> {
        self.with_failures(|failures| failures >= FAILURES_IN_A_ROW)
    }

    fn with_failures(&self, is_it: impl Fn(u32) -> bool) -> Vec<NodeId> {
        let found = self.peers.iter().filter(|(_, peer)| peer.failures.is_some_and(&is_it));
        found.map(|(seat, _)| seat.node).collect()
    }
}

/// Whom a node pings, of the `ring` of live ones that begins after it. The one before it is among them, or the first node on
/// each side of a partition would be pinged only from the other.
fn peers_in<T>(mut ring: impl DoubleEndedIterator<Item = T>) -> impl Iterator<Item = T> {
    let predecessor = ring.next_back();
    ring.take(FOLLOWERS).chain(predecessor)
}

impl Session {
    /// Sends the pings that are due.
    pub fn ping_peers(&mut self) {
        let interval = crate::cpu::chore_interval(PING_EVERY, self.node.spec.cpus);
        let mut known = std::mem::take(&mut self.pings.peers);
        self.pings.unanswered.retain(|&node| self.roster.live(node).is_some());
        let suspect = self.pings.choose_suspect().and_then(|node| self.roster.live(node));
        for member in peers_in(self.roster.live_after(self.seat.node)).chain(suspect) {
            let seat = Seat { node: member.id, session: member.session.expect("it is live") };
            let peer =
                self.pings.peers.entry(seat).or_insert(known.remove(&seat).unwrap_or_default());
            if peer.is_in_flight || peer.pinged_at.is_some_and(|at| at.elapsed() < interval) {
                continue;
            }
            (peer.is_in_flight, peer.pinged_at) = (true, Some(Instant::now()));
            let (node, handle, to) =
                (self.node.clone(), self.handle.clone(), member.spec.contact());
            tokio::spawn(async move {
                let is_answered =
                    node.endpoint.call::<Reply>(&to, &Request::Ping, TIMEOUT).await.is_ok();
                handle.post(move |session| session.on_ping_ended(seat, is_answered));
            });
        }
    }

    fn on_ping_ended(&mut self, seat: Seat, is_answered: bool) {
        if is_answered {
            self.pings.note_answer(seat.node);
        }
        let Some(peer) = self.pings.peers.get_mut(&seat) else { return };
        let failures = if is_answered { 0 } else { peer.failures.unwrap_or(0).saturating_add(1) };
        (peer.failures, peer.is_in_flight) = (Some(failures), false);
    }
}

#[test]
fn every_node_is_pinged_from_its_own_side_of_a_partition() {
    let pings = |from: u32, to| peers_in((from + 1..12).chain(0..from)).any(|it| it == to);
    for side in (2..=10).flat_map(|cut| [0..cut, cut..12]) {
        assert!(side.clone().all(|to| side.clone().any(|from| pings(from, to))), "{side:?}");
    }
}
