//! One node, as the rest of the leader may read it.

use super::drains::Drain;
use super::routes::Route;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{JobId, Member, NodeId};
use tidewater_protocol::entry::Seat;
use tidewater_protocol::time::Transit;
use tidewater_protocol::wire::control::Report;

/// A node that has been down for less than this is expected back.
const ABSENCE: Duration = Duration::from_secs(300);

pub struct Node {
    pub(super) member: Member,
    pub(super) lease: Duration,
    /// When its session began or ended, or this leader took over.
    pub(super) since: Duration,
    /// It joined under this leader and has said nothing since, so the reply may have been lost.
    pub(super) unheard: bool,
    pub(super) route: Route,
    pub(super) last_heartbeat: u64,
    pub(super) reports: u64,
    /// How many reports it had made when it last began to move a thread away.
    pub(super) reports_before_move: u64,
    pub(super) last_sync: Option<u64>,
    /// The jobs that it may have workers for. `None`: any.
    pub(super) hosted: Option<BTreeSet<JobId>>,
    pub(super) report: Report,
    pub(super) reported_at: f64,
    pub(super) heard_at: Duration,
    /// The Unix time at which this leader's steady clock read zero, by the node's wall clock.
    pub(super) clock_origin: Option<Duration>,
    pub(super) transit: Transit,
    /// When it last had an order to carry out, or began to drain.
    pub(super) last_ordered: Duration,
    pub(super) drain: Drain,
}

impl Node {
    pub(super) fn new(member: Member, lease: Duration, now: Duration) -> Self {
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
            drain: Drain::default(),
        }
    }

    pub fn id(&self) -> NodeId {
        self.member.id
    }

    pub fn member(&self) -> &Member {
        &self.member
    }

    pub fn seat(&self) -> Option<Seat> {
        Some(Seat { node: self.member.id, session: self.member.session? })
    }

    /// What its session was promised.
    pub fn lease(&self) -> Duration {
        self.lease
    }

    /// Its newest. It is empty while the node is down.
    pub fn report(&self) -> &Report {
        &self.report
    }

    /// How many it has made in this session, under this leader.
    pub fn reports(&self) -> u64 {
        self.reports
    }

    /// When its newest report came, in seconds since the Unix epoch.
    pub fn reported_at(&self) -> f64 {
        self.reported_at
    }

    /// The same, by this leader's steady clock.
    pub fn heard_at(&self) -> Duration {
        self.heard_at
    }

    pub fn last_sync(&self) -> Option<u64> {
        self.last_sync
    }

    /// Whether it can be given threads.
    pub fn is_usable(&self) -> bool {
        self.member.session.is_some() && !self.member.draining
    }

    pub fn is_absent(&self, now: Duration) -> bool {
        self.member.session.is_none() && !self.member.draining && now < self.since + ABSENCE
    }

    /// Whether its newest report left it with something to carry out.
    pub fn has_orders(&self) -> bool {
        self.last_ordered >= self.heard_at
    }

    /// Whether it may have a worker for the job.
    pub fn may_host(&self, job: JobId) -> bool {
        let may_have_any = !self.report.control.awaits_time;
        self.seat().is_some() && self.hosted.as_ref().map_or(may_have_any, |it| it.contains(&job))
    }

    /// Whether its newest report may lack a move from it that is under way.
    pub fn may_have_unreported_moves(&self) -> bool {
        self.reports < self.reports_before_move + 2
    }

    /// By its newest report.
    pub(super) fn free_bytes(&self) -> u64 {
        self.member.spec.memory_bytes.saturating_sub(self.report.memory.used_bytes)
    }
}
