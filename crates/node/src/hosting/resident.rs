//! One thread on this node: how it comes to be here, and how it is cleared away.

use crate::hosting::wishes::Wishes;
use crate::session::Session;
use crate::transfers::errand::{Duty, Tracker};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{Amount, Epoch, Extent, Job, NodeId, ThreadKey};
use tidewater_protocol::chain::Stamp;
use tidewater_protocol::custody::{Custody, Petition, Phase, Verdict};
use tidewater_protocol::durability::{History, Keeper};
use tidewater_protocol::entry::{CatchUp, Entry};
use tidewater_protocol::peak::Peak;
use tidewater_protocol::wire::worker::{Command, Packet, Purpose};

pub struct Resident {
    pub custody: Custody,
    /// The newest entry that named this node as the owner.
    pub entry: Option<Entry>,
    /// The owner in the newest entry of all.
    pub owner: Option<NodeId>,
    /// What the thread holds of its tenant's quota. It outlasts the copy, until the directory
    /// shows that someone else accounts for it.
    pub quota: Amount,
    pub alarm: Option<Instant>,
    /// The state in which its job's clock counts it.
    pub counted_state: Option<tidewater_model::thread_time::State>,
    pub copy: LocalCopy,
}

/// What is thrown away when the thread's memory is.
pub struct LocalCopy {
    /// The worker has been told of the thread.
    pub in_worker: bool,
    /// The worker has said that it runs.
    pub started: bool,
    /// For how long it has been expected to, as the warden counts time.
    pub awaited_for: Duration,
    /// Where its log began at the last capture, or when it first sent any here, and where it ends.
    pub logged: Option<Range<u64>>,
    pub extents: Vec<Extent>,
    /// Its part of the node's memory, `birth_bytes` included.
    pub charge_bytes: u64,
    /// What its worker lets it use. That is less than its charge until it has used its reserve.
    pub budget_bytes: u64,
    /// When it started here.
    pub started_at: Option<Instant>,
    pub peak: Peak,
    /// Set while it has a replay ahead that changes its charge.
    pub replay: Option<crate::replicas::restore::Replay>,
    pub tracker: Arc<Mutex<Tracker>>,
    pub keeper: Keeper,
    pub releases: tidewater_protocol::chunks::Releases,
    pub duty: Option<Duty>,
    /// Why it has been told to freeze, if it has not been told to thaw since.
    pub frozen: Option<Purpose>,
    /// The errands whose `Freeze` the worker has yet to answer.
    pub freezes: VecDeque<(u64, Purpose)>,
    pub wishes: Wishes,
    pub suspension: tidewater_protocol::suspension::Agent,
    /// Until when its suspension waits for its output.
    pub flush_by: Option<Instant>,
    /// The numbers set aside for its children, and how many of them are used.
    pub child_numbers: (Range<u64>, u64),
    /// Mail that came while the thread could not take it.
    pub parked: Vec<Packet>,
    /// About how much mail it holds, by its worker's word.
    pub mail_bytes: u64,
    /// Its mail has been packed here before, so its records for moves may leave some out.
    pub has_luggage: bool,
    /// Room for the mail that has come ahead of it, until it runs.
    pub mail_leases: Vec<crate::memory::overhead::Lease>,
    pub saving: crate::replicas::saves::Schedule,
    /// It has been released, and its pages are still being sent.
    pub lending: bool,
    /// Its move is to put its pages on the disk.
    pub is_parking: bool,
    /// The move that brought it, until it has all its pages in memory.
    pub arrival: Option<crate::transfers::moves::Landing>,
    /// Set if a move brought it.
    pub respite: Option<crate::transfers::moves::Respite>,
    /// While some of its pages are only on this node's disk.
    pub demand: Option<Box<crate::transfers::lazy::Demand>>,
    /// What restoring it has been found to need, and since when there has been no room for that.
    pub unhoused: Option<(crate::replicas::restore::Footprint, Instant)>,
    /// Nothing that has failed is tried again before this.
    pub not_before: Option<Instant>,
}

impl LocalCopy {
    fn blank() -> Self {
        Self {
            in_worker: false,
            started: false,
            awaited_for: Duration::ZERO,
            logged: None,
            child_numbers: (0..0, 0),
            extents: Vec::new(),
            charge_bytes: 0,
            budget_bytes: 0,
            started_at: None,
            peak: Peak::default(),
            replay: None,
            tracker: Arc::default(),
            keeper: Keeper::new(History::newborn(Epoch(0))),
            releases: Default::default(),
            duty: None,
            frozen: None,
            freezes: VecDeque::new(),
            wishes: Wishes::default(),
            suspension: Default::default(),
            parked: Vec::new(),
            mail_bytes: 0,
            has_luggage: false,
            mail_leases: Vec::new(),
            saving: Default::default(),
            lending: false,
            is_parking: false,
            arrival: None,
            respite: None,
            demand: None,
            unhoused: None,
            flush_by: None,
            not_before: None,
        }
    }

    /// When it may be moved again, if not yet.
    pub fn stays_until(&self, now: Instant) -> Option<Instant> {
        self.respite?.end(now)
    }

    /// Whether the worker takes no mail and no answers for it, or is about to forget what it asked.
    pub fn is_packed(&self) -> bool {
        self.frozen == Some(Purpose::Move)
            || self.freezes.iter().any(|(_, purpose)| *purpose == Purpose::Move)
    }
}

impl Resident {
    pub fn revoke_pages(&self) {
        self.copy.tracker.lock().revoke();
    }

    pub fn entry(&self) -> &Entry {
        self.entry.as_ref().expect("an owner has seen its entry")
    }

    /// Whether one more lost disk could lose it.
    pub fn is_exposed(&self) -> bool {
        let restoring =
            self.custody.phase() == Phase::Starting && !self.entry().restored_from().is_empty();
        (restoring && self.copy.unhoused.is_none()) || self.copy.keeper.must_save()
    }

    /// Whether it counts as one of its job's threads here.
    pub fn is_living(&self) -> bool {
        self.is_here() && self.copy.wishes.exit.is_none()
    }

    /// Whether it can be moved, and must be before this node is stopped. So must a rank that has
    /// exited, if its job recovers as a whole: a rollback may revive it, and its loss would cause one.
    pub fn is_movable(&self) -> bool {
        let is_coupled = self.entry.as_ref().is_some_and(|entry| entry.committed().is_some());
        self.is_living() || self.is_here() && is_coupled
    }

    fn is_here(&self) -> bool {
        let here = self.custody.is_live()
            || self.custody.phase() == Phase::Starting
            || (self.custody.phase() == Phase::Released && self.copy.in_worker);
        here && !self.entry.as_ref().is_some_and(|entry| entry.exited)
    }
}

impl Session {
    /// Makes sure that there is a resident for the key.
    pub fn admit(&mut self, key: ThreadKey, job: &Job) {
        self.host(job).threads.insert(key.thread);
        self.threads.entry(key).or_insert_with(|| Resident {
            custody: Custody::new(self.seat),
            entry: None,
            owner: None,
            quota: Amount::ZERO,
            alarm: None,
            counted_state: None,
            copy: LocalCopy::blank(),
        });
    }

    pub fn on_entry(&mut self, key: ThreadKey, entry: Option<Entry>) {
        let seat = self.seat;
        let thread = self.thread(key);
        if thread.copy.lending && entry.as_ref().is_none_or(|entry| entry.owner != Some(seat)) {
            return;
        }
        thread.owner = entry.as_ref().and_then(|entry| Some(entry.owner?.node));
        let verdict = thread.custody.observe(entry.as_ref());
        if entry.is_none() {
            let holders = thread.copy.keeper.holders().to_vec();
            self.dismiss_holders(key, &holders, Stamp::LAST);
        }
        if let Some(Entry { owner: Some(owner), epoch, .. }) = entry
            && owner != seat
        {
            self.locations.learn(key, owner.node, epoch);
        }
        match verdict {
            Some(Verdict::Keep) => self.keep(key),
            Some(Verdict::Start | Verdict::Discard) => {
                self.evict(key);
                self.hand_over_quota(key);
            }
            None => {}
        }
        self.wake_if_intent_recorded(key);
        let custody = &self.thread(key).custody;
        match entry {
            _ if custody.phase() == Phase::Absent => self.forget(key),
            Some(entry) if entry.owner == Some(seat) && entry.epoch == custody.epoch() => {
                self.adopt_entry(key, entry)
            }
            _ => {}
        }
    }

    fn adopt_entry(&mut self, key: ThreadKey, entry: Entry) {
        let thread = self.thread(key);
        let old_holders = thread.copy.keeper.holders().to_vec();
        let safe = thread.copy.keeper.observe(&entry);
        let extents =
            (thread.copy.in_worker && thread.custody.is_live()).then(|| entry.extents.clone());
        // A job's end acts only on refusals that are fresh.
        let is_asked = |entry: &Entry| entry.catch_up != CatchUp::NotAsked;
        if is_asked(&entry) && !thread.entry.as_ref().is_some_and(is_asked) {
            thread.copy.saving.forget_refusals();
        }
        thread.entry = Some(entry);
        if let Some(extents) = extents {
            self.claim_extents(key, extents);
        }
        if let Some(safe) = safe {
            self.on_holders_changed(key, old_holders, safe);
        }
        self.stir(key);
    }

    /// The thread stays here after all, or has arrived in a way that the directory had to settle.
    fn keep(&mut self, key: ThreadKey) {
        if self.thread(key).copy.duty.as_ref().is_some_and(Duty::is_departure) {
            self.call_off_departure(key);
        }
        let thread = self.thread(key);
        thread.copy.wishes.forget_petitions();
        let epoch = thread.custody.epoch();
        self.command(key, Command::Epoch(epoch));
    }

    /// Throws away the copy, and tells the directory if it must know.
    pub fn lose(&mut self, key: ThreadKey) {
        self.lose_by(key, Custody::lose_copy);
    }

    /// As [`Session::lose`], for a cause that is not held against the job.
    pub fn abandon(&mut self, key: ThreadKey) {
        self.lose_by(key, Custody::give_back);
    }

    pub fn lose_by(&mut self, key: ThreadKey, how: impl FnOnce(&mut Custody) -> Option<Petition>) {
        let petition = how(&mut self.thread(key).custody);
        self.evict(key);
        petition.into_iter().for_each(|petition| self.petition(key, petition));
    }

    /// Ends any errand and frees the thread's memory.
    pub fn evict(&mut self, key: ThreadKey) {
        self.thread(key).copy.tracker.lock().close();
        self.list_arrival(key, None);
        self.stop_lending(key);
        self.leave_batch(key);
        let charge_bytes = self.thread(key).copy.charge_bytes;
        self.set_replay(key, None);
        self.end_loan(key, false);
        self.forget_peak(key);
        self.set_charge(key, 0);
        self.claim_extents(key, Vec::new());
        self.stop_waiting_for_room(key);
        let copy = std::mem::replace(&mut self.thread(key).copy, LocalCopy::blank());
        self.count_state(key, None);
        if copy.suspension.is_paused() {
            // Somebody waits for its memory.
            self.sync.request();
            self.urge_heartbeat.notify_one();
        }
        if copy.in_worker {
            self.drop_from_worker(key, charge_bytes);
        }
        if !copy.parked.is_empty() {
            self.route(key.job, copy.parked, None);
        }
    }

    pub fn forget(&mut self, key: ThreadKey) {
        self.count_state(key, None);
        let thread = self.threads.remove(&key).expect("the thread is resident");
        self.cancel_alarm(key, thread.alarm);
        let hosted = self.hosted(key.job);
        hosted.threads.remove(&key.thread);
        if hosted.threads.is_empty() {
            self.unhost(key.job);
        }
    }

    /// Takes a thread as far as it can go without waiting.
    pub fn advance(&mut self, key: ThreadKey, now: Instant) {
        let Some(thread) = self.threads.get_mut(&key) else { return };
        thread.copy.not_before.take_if(|when| *when <= now);
        let (phase, live, held_back) =
            (thread.custody.phase(), thread.custody.is_live(), thread.copy.not_before);
        if let Some(when) = held_back {
            self.stir_at(key, when);
        }
        if phase == Phase::Starting && held_back.is_none() {
            if !self.puts_off(key) {
                self.start(key);
            }
        } else if live && !self.thread(key).copy.is_packed() {
            self.lower_peak(key);
            self.serve_chunks(key, now);
            self.note_need_of_checkpoint(key, now);
            if self.serve_suspension(key, now) && self.serve_job_recovery(key) {
                self.serve_wishes(key, now);
                self.schedule_writes(key, now);
                self.offer_to_batch(key, now);
                self.give_way_if_deadlocked(key, now);
            }
        }
    }
}
