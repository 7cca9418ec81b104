//! One thread's arrival, as the session sees it: from the offer until it runs with all its pages.

use super::ARRIVALS_KEPT;
use super::receive::Receipts;
use crate::errand::{Errand, Kind, Waiting};
use crate::session::Session;
use crate::streams::{Offer, Receipt, Release};
use std::time::{Duration, Instant};
use tidewater_model::units::Size;
use tidewater_model::{Job, NodeId, PAGE_BYTES, ThreadKey};
use tidewater_protocol::durability::Keeper;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::wire::peer::Arrival;
use tidewater_protocol::wire::worker::Command;

/// A move that is over but for the worker's word.
pub struct Landing {
    /// Its `pause` is the source's part only, until the thread runs.
    arrival: Arrival,
    frozen_at: Duration,
    released_at: Instant,
    /// While pages are missing: how to ask for them, and how many more times an honest worker could.
    faults: Option<(Receipts, u64)>,
}

impl Landing {
    pub fn on_fault(&mut self, address: u64) {
        if let Some((receipts, left @ 1..)) = &mut self.faults {
            *left -= 1;
            receipts.send(Receipt::Fault(self.arrival.key.thread, address));
        }
    }
}

/// A thread this large has its checkpoint follow it at once. After a retreat it would otherwise go
/// back to the node that it was moved from to even things out.
const LARGE_BYTES: u64 = 64 << 20;

impl Session {
    /// Reserves room for an offered thread. A refusal has a reason if trying again will not help.
    pub(super) fn consider(
        &mut self,
        job: &Job,
        to: Seat,
        offer: &Offer,
    ) -> Result<Errand, Option<String>> {
        let (key, name) = (ThreadKey { job: job.id, thread: offer.thread }, &self.node.spec.name);
        if !self.node.spec.cpu.meets(job.cpu) {
            return Err(Some(format!(
                "{name} has a processor that job {} cannot run on; choose another node",
                job.id
            )));
        }
        if offer.charge_bytes > self.free_bytes() {
            let (free, wanted) = (Size(self.free_bytes()), Size(offer.charge_bytes));
            return Err(Some(format!(
                "{name} is full: it has {free} free, and thread {} needs {wanted}; \
                 choose another node",
                key.thread
            )));
        }
        // With a rival for its addresses, one of the two is stale, and time will tell which.
        let contested = self
            .jobs
            .get(&job.id)
            .is_some_and(|hosted| !hosted.claims.rivals(key.thread, &offer.extents).is_empty());
        if to != self.seat || contested || self.has_ended(job.id) {
            return Err(None);
        }
        self.admit(key, job);
        let ask = self.thread(key).custody.arrive(offer.epoch).ok_or(None)?;
        self.petition(key, ask);
        self.moves.note_traffic();
        self.evict(key);
        self.hand_over_quota(key);
        self.set_charge(key, offer.charge_bytes);
        self.claim_extents(key, offer.extents.clone());
        Ok(self.begin_errand(key, Kind::Arrival))
    }

    pub(super) fn land(
        &mut self,
        key: ThreadKey,
        from: NodeId,
        release: Release,
        size_bytes: u64,
        released_at: Instant,
        receipts: Receipts,
    ) {
        let Release { record, present, missing, effects, sent_bytes, frozen_at, frozen_for } =
            release;
        if effects.is_planned {
            self.count_planned_move(key.job);
        }
        self.bring_charge(key, effects.charge_bytes, effects.tickets);
        let (here, may_retreat) = (self.seat.node, !self.hosted(key.job).retreat.is_empty());
        let thread = self.thread(key);
        let commit = thread.custody.land();
        let (epoch, copy) = (thread.custody.epoch(), &mut thread.copy);
        copy.keeper = Keeper::new(effects.history);
        copy.tracker.lock().unsaved = effects.unsaved;
        copy.saving.begin(effects.checkpoint_age);
        let is_far_from_its_checkpoint =
            copy.warm_nodes().count() > 0 && copy.warm_nodes().all(|it| it != here);
        if may_retreat && is_far_from_its_checkpoint && present.bytes() >= LARGE_BYTES {
            copy.saving.want(false);
        }
        copy.wishes.extents.told.clone_from(&copy.extents);
        let arrival = Arrival {
            serial: 0,
            key,
            from,
            at: Duration::ZERO,
            size_bytes,
            sent_bytes,
            pause: frozen_for,
        };
        let faults = (!missing.is_empty()).then(|| (receipts, 2 * missing.bytes() / PAGE_BYTES));
        copy.arrival = Some(Landing { arrival, frozen_at, released_at, faults });
        let extents = copy.extents.clone();
        self.command(key, Command::Land { epoch, extents, record, present, missing, replay: None });
        self.petition(key, commit);
    }

    pub fn on_running(&mut self, key: ThreadKey) {
        let now = self.node.clock.now();
        let landing = self.thread(key).copy.arrival.as_mut().expect("it has landed");
        // The machines' own clocks miss the time in transit, and wall clocks may differ: take
        // the worse.
        let by_own_clocks = landing.arrival.pause + landing.released_at.elapsed();
        landing.arrival.pause = by_own_clocks.max(now.saturating_sub(landing.frozen_at));
        if landing.faults.is_none() {
            self.on_whole(key, Duration::ZERO);
        } else if let Some(Waiting::Landing(answer)) =
            self.take_waiting(key, |it| matches!(it, Waiting::Landing(_)))
        {
            let _ = answer.send(());
        }
    }

    pub fn on_whole(&mut self, key: ThreadKey, stalled: Duration) {
        let Some(Landing { mut arrival, released_at, .. }) = self.thread(key).copy.arrival.take()
        else {
            return;
        };
        self.end_errand(key);
        arrival.pause += stalled.min(released_at.elapsed());
        arrival.at = self.node.clock.now();
        arrival.serial = self.counters.threads_moved;
        self.counters.threads_moved += 1;
        self.counters.count_pause(arrival.pause);
        if self.moves.arrivals.len() == ARRIVALS_KEPT {
            self.moves.arrivals.pop_front();
        }
        self.moves.arrivals.push_back(arrival);
    }
}
