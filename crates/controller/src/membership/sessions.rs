//! How sessions begin and end, and how a new leader takes them over.

use super::{Change, Membership, Node, Route};
use crate::lease_table::LeaseTable;
use crate::records::{self, LastIds};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Member, NodeId, NodeSpec, SessionId};
use tidewater_protocol::entry::Seat;
use tidewater_protocol::leases::{Leases, StillLive};
use tidewater_protocol::wire::control::Report;

/// When most nodes are down, placing waits this long after the last one went or came. Otherwise
/// the first to return would be given every thread, and hold none of their checkpoints.
const GATHERING: Duration = Duration::from_millis(1500);

#[derive(Debug)]
#[must_use]
pub enum Joining {
    New(Seat, Box<Change>),
    /// This very process has the session already, and the last reply was lost.
    Repeated(Seat),
    Busy(String),
}

impl Membership {
    /// No session above `last` has ever existed. This comes before any node is inherited.
    pub fn inherit_last_session(&mut self, now: Duration, last: SessionId) {
        let mut leases = self.leases.lock();
        *leases = Leases::new(leases.lease(), last, now);
    }

    /// Takes a node over from the catalog. Returns it, unless it has been forgotten.
    pub fn inherit(&mut self, now: Duration, record: &records::Membership) -> Option<&Node> {
        let records::Membership { ref member, lease, drains_itself, .. } = *record;
        let id = member.id;
        if member.forgotten {
            return None;
        }
        let route = if self.cells.is_leaders(id) { Route::Direct } else { Route::Unknown };
        let mut node = Node { route, hosted: None, ..Node::new(member.clone(), lease, now) };
        node.drain.is_its_own = drains_itself;
        if let Some(seat) = node.seat() {
            self.leases.lock().inherit(seat, lease);
            self.sessions.insert(seat.session, id);
        }
        self.leases.set_member(member, lease);
        self.names.insert(member.spec.name.clone(), id);
        self.nodes.insert(id, node);
        self.get(id)
    }

    /// `recorded` is every member that the catalog has, the forgotten ones too.
    pub fn finish_inheriting(&mut self, now: Duration, recorded: impl Iterator<Item = Member>) {
        self.roster.update(recorded);
        self.expect_absent_nodes(now);
    }

    /// For renewing a lease while the leader decides something slow.
    pub fn lease_table(&self) -> Arc<LeaseTable> {
        self.leases.clone()
    }

    /// The name of another node whose folder this one has started on, for as long as either has copies. To admit
    /// it would write off those of both.
    pub fn rightful_owner_of_folder(
        &self,
        spec: &NodeSpec,
        has_copies: impl Fn(NodeId) -> bool,
    ) -> Option<String> {
        let known = self.named(&spec.name).ok();
        if known.is_some_and(|it| it.member.spec.disk == spec.disk) {
            return None;
        }
        let owner = self.nodes().find(|it| it.member.spec.disk == spec.disk)?;
        (has_copies(owner.id()) || known.is_some_and(|it| has_copies(it.id())))
            .then(|| owner.member.spec.name.clone())
    }

    pub fn join(&mut self, now: Duration, spec: NodeSpec, last_ids: &mut LastIds) -> Joining {
        let known = self.named(&spec.name).ok();
        let id = known.map_or(NodeId(last_ids.node.0 + 1), Node::id);
        let draining = known.is_some_and(|node| node.member.draining && !node.drain.is_its_own);
        let lease = self.leases.lock().lease();
        let joined = self.leases.lock().join(id, now);
        let seat = match joined {
            Ok(seat) => seat,
            Err(StillLive(seat)) => return self.join_again(now, seat, &spec),
        };
        tracing::info!("{} joined as {id} in session {}", spec.name, seat.session);
        (last_ids.node, last_ids.session) = (last_ids.node.max(id), seat.session);
        self.names.insert(spec.name.clone(), id);
        let member = Member { id, spec, session: Some(seat.session), draining, forgotten: false };
        self.nodes.insert(id, Node { unheard: true, ..Node::new(member, lease, now) });

        let gathering = self.sessions.is_empty() || self.is_gathering(now);
        let more_to_come = gathering && self.nodes().any(|node| node.is_absent(now));
        self.gather_until = now + if more_to_come { GATHERING } else { Duration::ZERO };
        self.sessions.insert(seat.session, id);
        Joining::New(seat, self.note_change(id).into())
    }

    /// The name has a live session. It may be this very process's, if the last reply was lost.
    fn join_again(&mut self, now: Duration, seat: Seat, spec: &NodeSpec) -> Joining {
        let node = &self[seat.node];
        if node.unheard && node.member.spec == *spec && self.renew(now, seat) {
            return Joining::Repeated(seat);
        }
        Joining::Busy(format!(
            "a node named {} (pid {} at {}) may still hold a lease; if that was this one it runs \
             out within seconds, and otherwise give this node a certificate of its own",
            spec.name, node.member.spec.pid, node.member.spec.address
        ))
    }

    /// False if the session is over.
    pub fn renew(&self, now: Duration, seat: Seat) -> bool {
        self.leases.lock().renew(seat, now)
    }

    /// Returns whether that has ended the sender's lease. If so, call [`Membership::end_session`].
    #[must_use]
    pub fn give_up_lease(&mut self, sender: &str, seat: Seat) -> bool {
        self.is_named(seat.node, sender) && self.leases.lock().leave(seat)
    }

    /// Returns the sessions whose leases are certainly over. Pass each to [`Membership::end_session`].
    #[must_use]
    pub fn expire_leases(&mut self, now: Duration) -> Vec<Seat> {
        self.cells.forget_silent(now);
        self.leases.lock().expire(now)
    }

    /// Until this is called, the node's last report can still be read, to find out what was lost with it.
    pub fn end_session(&mut self, now: Duration, seat: Seat) -> Change {
        self.sessions.remove(&seat.session);
        let node = self.node_mut(seat.node);
        (node.member.session, node.since, node.report) = (None, now, Report::default());
        self.expect_absent_nodes(now);
        self.note_change(seat.node)
    }

    fn expect_absent_nodes(&mut self, now: Duration) {
        if self.nodes().filter(|node| node.is_absent(now)).count() > self.sessions.len() {
            self.gather_until = now + GATHERING;
        }
    }

    /// Whether nothing may be placed yet, because most of the cluster is expected back.
    pub fn is_gathering(&self, now: Duration) -> bool {
        now < self.gather_until
    }
}
