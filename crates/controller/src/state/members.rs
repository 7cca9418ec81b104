//! Nodes: how they join, leave and die.

use super::State;
use super::rounds::Route;
use crate::error::{Error, Result};
use crate::records::{Key, Membership};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{JobId, Member, NodeId, NodeSpec};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::leases::StillLive;
use tidewater_protocol::ledger::Capacity;
use tidewater_protocol::lineage::Affiliation;
use tidewater_protocol::time::Transit;
use tidewater_protocol::wire::control::{Reply, Report};

/// A node that has been down for less than this is expected back.
const ABSENCE: Duration = Duration::from_secs(300);
/// When most nodes are down, placing waits this long after the last one went or came. Otherwise
/// the first to return would be given every thread, and hold none of their checkpoints.
const GATHERING: Duration = Duration::from_millis(1500);
const CAPACITY_CHECK_EVERY: Duration = Duration::from_secs(1);

const CATALOG_IS_OLD: &str = "the controllers came back with an old copy of the catalog, which \
                              lacks what the job had done since; run it again";

pub(super) struct Node {
    pub member: Member,
    pub lease: Duration,
    /// When its session began or ended, or this leader took over.
    pub since: Duration,
    /// It joined under this leader and has said nothing since, so the reply may have been lost.
    pub unheard: bool,
    pub route: Route,
    pub last_heartbeat: u64,
    /// How many it has made in this session, under this leader.
    pub reports: u64,
    /// How many of those it had made when it last began to move a thread away.
    pub reports_before_move: u64,
    pub last_sync: Option<u64>,
    /// The jobs that it may have workers for. `None`: any.
    pub hosted: Option<BTreeSet<JobId>>,
    pub report: Report,
    pub reported_at: f64,
    /// The same, by this leader's steady clock.
    pub heard_at: Duration,
    /// The Unix time at which this leader's steady clock read zero, by the node's wall clock.
    pub clock_origin: Option<Duration>,
    pub transit: Transit,
    /// When it last had an order to carry out, or began to drain.
    pub last_ordered: Duration,
    pub drain: super::drains::Drain,
}

impl Node {
    pub fn new(member: Member, lease: Duration, now: Duration) -> Self {
        Self {
            member,
            lease,
            since: now,
            unheard: false,
            route: Route::Direct,
            last_heartbeat: 0,
            heard_at: now,
            reports: 0,
            reports_before_move: 0,
            last_sync: None,
            hosted: Some(BTreeSet::new()),
            report: Report::default(),
            reported_at: 0.0,
            clock_origin: None,
            transit: Transit::default(),
            last_ordered: now,
            drain: Default::default(),
        }
    }

    pub fn seat(&self) -> Option<Seat> {
        Some(Seat { node: self.member.id, session: self.member.session? })
    }

    /// Whether it can be given threads.
    pub fn is_usable(&self) -> bool {
        self.member.session.is_some() && !self.member.draining
    }

    pub fn is_absent(&self, now: Duration) -> bool {
        self.member.session.is_none() && !self.member.draining && now < self.since + ABSENCE
    }
}

impl State {
    pub fn join(&mut self, spec: NodeSpec, affiliation: &Affiliation) -> Reply {
        if !(spec.cpus.is_finite() && spec.cpus > 0.0 && (1..1 << 50).contains(&spec.memory_bytes))
        {
            return Reply::Busy("a node must declare some CPU and some memory".into());
        }
        if let Some(owner) = self.rightful_owner_of_folder(&spec) {
            return Reply::ForeignFolder(owner);
        }
        self.fail_jobs_of_a_lost_history(affiliation);
        let known = self.node_names.get(&spec.name).map(|id| &self.nodes[id]);
        let id = known.map_or(NodeId(self.last_ids.node.0 + 1), |node| node.member.id);
        let draining = known.is_some_and(|node| node.member.draining && !node.drain.is_its_own);
        let lease = self.leases.lock().lease();
        let joined = self.leases.lock().join(id, self.now);
        let seat = match joined {
            Ok(seat) => seat,
            Err(StillLive(seat)) => return self.join_again(seat, &spec, affiliation),
        };
        tracing::info!("{} joined as {id} in session {}", spec.name, seat.session);
        (self.last_ids.node, self.last_ids.session) = (self.last_ids.node.max(id), seat.session);
        self.node_names.insert(spec.name.clone(), id);
        let member = Member { id, spec, session: Some(seat.session), draining, forgotten: false };
        let node = Node { unheard: true, ..Node::new(member, lease, self.now) };
        self.nodes.insert(id, node);

        let gathering = self.sessions.is_empty() || self.now < self.gather_until;
        let more_to_come = gathering && self.nodes.values().any(|node| node.is_absent(self.now));
        self.gather_until = self.now + if more_to_come { GATHERING } else { Duration::ZERO };
        self.sessions.insert(seat.session, id);
        self.directory.open_session(seat);
        self.save_member(id);
        self.joined(seat, affiliation)
    }

    /// The name of another node whose folder this one has started on, for as long as either has copies. To admit
    /// it would write off those of both.
    fn rightful_owner_of_folder(&self, spec: &NodeSpec) -> Option<String> {
        let known = self.node_named(&spec.name).ok();
        if known.is_some_and(|it| it.member.spec.disk == spec.disk) {
            return None;
        }
        let owner = self.nodes.values().find(|it| it.member.spec.disk == spec.disk)?;
        let has_copies = |node: &Node| self.holdings(node.member.id).next().is_some();
        (has_copies(owner) || known.is_some_and(has_copies)).then(|| owner.member.spec.name.clone())
    }

    fn joined(&self, seat: Seat, affiliation: &Affiliation) -> Reply {
        let positions =
            affiliation.set_aside.keys().chain(affiliation.volumes_set_aside.keys()).copied();
        let included = positions.filter(|&position| self.lineage.includes(position)).collect();
        let lease = self.nodes[&seat.node].lease;
        Reply::Joined { seat, lease, position: self.position(), included }
    }

    /// A job that went on after this catalog was copied cannot go on from the copy.
    fn fail_jobs_of_a_lost_history(&mut self, affiliation: &Affiliation) {
        let lost = affiliation.set_aside.iter().filter(|(at, _)| !self.lineage.includes(**at));
        for &job in Vec::from_iter(lost.flat_map(|(_, jobs)| jobs)) {
            if self.is_running(job) {
                self.directory.end_job(job, Outcome::Broken(CATALOG_IS_OLD.into()));
                self.absorb_directory();
            }
        }
    }

    /// The name has a live session. It may be this very process's, if the last reply was lost.
    fn join_again(&mut self, seat: Seat, spec: &NodeSpec, affiliation: &Affiliation) -> Reply {
        let node = &self.nodes[&seat.node];
        if node.unheard && node.member.spec == *spec && self.leases.lock().renew(seat, self.now) {
            return self.joined(seat, affiliation);
        }
        Reply::Busy(format!(
            "a node named {} (pid {} at {}) may still hold a lease; if that was this one it runs \
             out within seconds, and otherwise give this node a certificate of its own",
            spec.name, node.member.spec.pid, node.member.spec.address
        ))
    }

    pub fn leave(&mut self, sender: &str, seat: Seat) -> Reply {
        if self.is_named(seat.node, sender) && self.leases.lock().leave(seat) {
            self.end_session(seat, "it left");
        }
        Reply::Left
    }

    pub(super) fn end_session(&mut self, seat: Seat, why: &str) {
        let threads = self.directory.named_in(seat).count();
        for job in BTreeSet::from_iter(self.directory.named_in(seat).map(|key| key.job)) {
            self.keep_quota(job, seat);
            self.note_undone_work(job, seat);
        }
        self.directory.end_session(seat);
        self.absorb_directory();
        self.ledger.end_session(seat.session);
        self.sessions.remove(&seat.session);
        let node = self.nodes.get_mut(&seat.node).expect("a session belongs to a member");
        tracing::warn!("{} is down, with {threads} threads: {why}", node.member.spec.name);
        (node.member.session, node.since, node.report) = (None, self.now, Report::default());
        self.save_member(seat.node);
        self.review_successes_held_for(seat.node);
        self.expect_absent_nodes();
    }

    pub(super) fn expect_absent_nodes(&mut self) {
        if self.nodes.values().filter(|node| node.is_absent(self.now)).count() > self.sessions.len()
        {
            self.gather_until = self.now + GATHERING;
        }
    }

    pub(super) fn node_named(&self, name: &str) -> Result<&Node> {
        self.node_names.get(name).map(|id| &self.nodes[id]).ok_or_else(|| {
            Error::NotFound(format!("there is no node named {name}; `tidewater nodes` lists them"))
        })
    }

    pub(super) fn is_named(&self, id: NodeId, name: &str) -> bool {
        self.node_names.get(name) == Some(&id)
    }

    /// `None` while the node is down.
    pub fn contact_of(&self, id: NodeId) -> Option<String> {
        let member = &self.nodes.get(&id)?.member;
        member.session.map(|_| member.spec.contact())
    }

    pub fn name_of(&self, id: NodeId) -> String {
        self.nodes.get(&id).map_or_else(|| id.to_string(), |node| node.member.spec.name.clone())
    }

    pub(super) fn check_capacity(&mut self) {
        let mut capacity = Capacity::default();
        for node in self.nodes.values() {
            let bytes = node.member.spec.memory_bytes;
            if node.member.is_away() {
                capacity.away_bytes += bytes;
                capacity.largest_away_bytes = capacity.largest_away_bytes.max(bytes);
            }
            if node.is_usable() {
                capacity.usable_bytes += bytes;
            } else if node.is_absent(self.now) {
                capacity.absent_bytes += bytes;
            } else {
                continue;
            }
            capacity.nodes += 1;
            capacity.largest_node_bytes = capacity.largest_node_bytes.max(bytes);
        }
        self.ledger.set_capacity(capacity);
        self.next_capacity_check = self.now + CAPACITY_CHECK_EVERY;
    }

    pub(super) fn save_member(&mut self, id: NodeId) {
        self.last_ids.members_version += 1;
        self.writes.put(Key::LastIds, &self.last_ids);
        let (Node { member, lease, drain, .. }, version) =
            (&self.nodes[&id], self.last_ids.members_version);
        let membership = Membership {
            member: member.clone(),
            lease: *lease,
            version,
            drains_itself: drain.is_its_own,
        };
        self.leases.set_member(member, *lease);
        self.roster.update([member.clone()]);
        self.writes.put(Key::Node(id), &membership);
        self.batch.members.insert(id, (version, membership.member));
        self.show_member_to_planner(id);
        self.check_capacity();
    }
}
