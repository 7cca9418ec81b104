//! The node's one conversation with the directory.
//!
//! Invariant: one request is in flight at a time, and ops are sent again, in order, until a reply
//! covers them. So the node sees each entry's states in order, and ops batch themselves.

use crate::control::controllers::RETRY;
use crate::memory::quota::Asker;
use crate::session::Session;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::mem::{Discriminant, discriminant};
use tidewater_model::{Epoch, ThreadKey};
use tidewater_protocol::custody::Petition;
use tidewater_protocol::entry::Op;
use tidewater_protocol::job_recovery::Report;
use tidewater_protocol::wire::cell::Question;
use tidewater_protocol::wire::control::{Reply, Sync, Synced};

pub struct State {
    /// Bounded by the threads here: each has only so much to ask before it needs an answer.
    ops: Vec<(ThreadKey, Epoch, Op)>,
    /// Where in `ops` each rank's latest report of each kind is.
    reports: HashMap<(ThreadKey, Epoch, Discriminant<Report>), usize>,
    /// Children that have exited since the last request. Bounded by the threads here.
    finished: BTreeSet<ThreadKey>,
    sequence: u64,
    answered: u64,
    in_flight: bool,
    requested: bool,
    missed_reply: bool,
}

impl Default for State {
    fn default() -> Self {
        let (ops, reports, finished) = Default::default();
        Self {
            ops,
            reports,
            finished,
            sequence: 0,
            answered: 0,
            in_flight: false,
            requested: true,
            missed_reply: true,
        }
    }
}

impl State {
    /// Has a request sent even if there are no ops.
    pub fn request(&mut self) {
        self.requested = true;
    }

    /// The last request whose reply has been acted on.
    pub fn answered(&self) -> u64 {
        self.answered
    }

    /// Tells the planner at once that a child needs no more CPU.
    pub fn note_finish(&mut self, key: ThreadKey) {
        self.finished.insert(key);
        self.request();
    }

    /// A report states how things are, so it takes the place of an unsent one of its kind. A worker that
    /// kept changing its story could otherwise pile them up faster than the leader takes them.
    fn push(&mut self, key: ThreadKey, epoch: Epoch, op: Op) {
        if let Op::Report(report) = &op {
            let kind = (key, epoch, discriminant(report));
            let at = *self.reports.entry(kind).or_insert(self.ops.len());
            if let Some((.., earlier)) = self.ops.get_mut(at) {
                return *earlier = op;
            }
        }
        self.ops.push((key, epoch, op));
    }

    fn take_ops(&mut self) -> Vec<(ThreadKey, Epoch, Op)> {
        self.reports.clear();
        std::mem::take(&mut self.ops)
    }
}

impl Session {
    pub fn petition(&mut self, key: ThreadKey, (epoch, op): Petition) {
        self.sync.push(key, epoch, op);
    }

    pub fn send_sync(&mut self) {
        // No thread starts or lands here without a sync.
        if self.sync.in_flight
            || !self.node.clock.is_confirmed()
            || !(self.sync.requested || !self.sync.ops.is_empty() || self.quota.is_short())
        {
            return;
        }
        self.sync.sequence += 1;
        // These may end their jobs.
        let ops = self.sync.ops.iter();
        let ops =
            ops.filter(|it| it.0.thread.rank().is_some() && !matches!(it.2, Op::Spawn { .. }));
        for job in std::collections::BTreeSet::from_iter(ops.map(|it| it.0.job)) {
            self.account_time_of(job);
        }
        let (askers, wants): (Vec<_>, Vec<_>) =
            self.take_wants(self.sync.sequence).into_iter().unzip();
        (self.sync.in_flight, self.sync.requested) = (true, false);
        let request = Question::Sync(Sync {
            seat: self.seat,
            sequence: self.sync.sequence,
            everything: self.sync.missed_reply,
            spent: self.spent_by(self.sync.ops.iter().map(|(key, ..)| key.job)),
            ops: self.sync.take_ops(),
            reservations: self.reservations(),
            wants,
            finished: Vec::from_iter(std::mem::take(&mut self.sync.finished)),
            hosted: Vec::from_iter(self.jobs.keys().copied()),
        });
        let (node, handle) = (self.node.clone(), self.handle.clone());
        tokio::spawn(async move {
            let reply = node.controllers.put(&request).await;
            if reply.is_none() {
                tokio::time::sleep(RETRY).await;
            }
            let Question::Sync(sent) = request else { unreachable!("built above") };
            handle.post(move |session| session.on_sync_reply(sent, askers, reply));
        });
    }

    fn on_sync_reply(&mut self, mut sent: Sync, askers: Vec<Asker>, reply: Option<Reply>) {
        self.sync.in_flight = false;
        self.sync.missed_reply = !matches!(reply, Some(Reply::Sync(_)));
        let grants = match reply {
            Some(Reply::Sync(mut synced)) => {
                let grants = std::mem::take(&mut synced.grants);
                self.on_synced(synced);
                self.sync.answered = sent.sequence;
                grants
            }
            Some(Reply::Expired) => return self.expired = true,
            _ => {
                sent.ops.append(&mut self.sync.take_ops());
                (self.sync.ops, self.sync.requested) = (sent.ops, true);
                Vec::new()
            }
        };
        let mut grants = grants.into_iter();
        for (asker, want) in askers.into_iter().zip(sent.wants) {
            self.on_grant(asker, want.tenant, grants.next());
        }
    }

    fn on_synced(&mut self, synced: Synced) {
        self.on_mail_debts(synced.mail_debts);
        if synced.everything {
            let shown: HashSet<_> = synced.entries.iter().map(|(key, _)| *key).collect();
            let unshown = self.threads.keys().filter(|key| !shown.contains(key));
            self.sync.ops.extend(unshown.map(|key| (*key, Epoch(0), Op::Ask)));
            self.threads.values_mut().for_each(|thread| thread.copy.wishes.repeat_unsaved_ops());
        }
        let jobs: BTreeMap<_, _> = synced.jobs.into_iter().map(|job| (job.id, job)).collect();
        for (key, entry) in synced.entries {
            let mine = entry.as_ref().is_some_and(|entry| entry.owner == Some(self.seat));
            if let Some(job) = jobs.get(&key.job).filter(|_| mine && !self.has_ended(key.job)) {
                self.admit(key, job);
            }
            if self.threads.contains_key(&key) {
                self.on_entry(key, entry);
            }
        }
    }
}

#[test]
fn a_worker_that_repeats_an_exit_adds_nothing_to_the_next_request() {
    use tidewater_model::{JobId, ThreadId};
    let mut state = State::default();
    for _ in 0..1000 {
        state.note_finish(ThreadKey { job: JobId(1), thread: ThreadId(u64::MAX) });
    }
    assert_eq!(state.finished.len(), 1);
}

#[test]
fn a_worker_that_keeps_changing_its_report_adds_one_op_to_the_next_request() {
    use tidewater_model::{JobId, ThreadId};
    let (mut state, key) = (State::default(), ThreadKey { job: JobId(1), thread: ThreadId(0) });
    let (saved, want) = (Report::Saved { cut: 1 }, |after| Report::WantRound { after });
    for report in [want(0), saved.clone()].into_iter().chain((1..=1000).map(want)) {
        state.push(key, Epoch(2), Op::Report(report));
    }
    assert_eq!(state.take_ops(), [want(1000), saved].map(|it| (key, Epoch(2), Op::Report(it))));
}
