//! One thread's arrival, as the session sees it: from the offer until it has all its pages in memory.

use super::receive::Receipts;
use super::{ARRIVALS_KEPT, Respite};
use crate::cpu::spending::Work;
use crate::hosting::workers::Running;
use crate::session::Session;
use crate::transfers::errand::{Errand, Kind, Waiting};
use crate::transfers::streams::{Offer, OfferId, Receipt, Release};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::units::Size;
use tidewater_model::{Job, JobId, NodeId, PAGE_BYTES, PageSet, ThreadKey};
use tidewater_protocol::durability::Keeper;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::wire::peer::Arrival;
use tidewater_protocol::wire::worker::Command;
use tidewater_storage::Checkpoint;

/// A move that has been released, and is not yet listed among the node's arrivals.
pub struct Landing {
    /// Its `pause` is the source's part only, until the thread runs.
    arrival: Arrival,
    frozen_at: Duration,
    released_at: Instant,
    /// Until the thread runs, and the source has sent it all that it has to.
    is_in_transit: bool,
    postcopy: Option<Postcopy>,
    /// How long the thread has waited for pages, by its worker's word.
    stalled: Duration,
}

/// The pages that follow the release.
struct Postcopy {
    offer: OfferId,
    pages: PageSet,
    receipts: Receipts,
    /// How many more times an honest worker could ask for some.
    faults_left: u64,
}

/// All that a destination has of a thread once it is released.
pub(super) struct Released {
    pub offer: OfferId,
    pub release: Release,
    pub size_bytes: u64,
    pub at: Instant,
    /// The pages that were neither sent nor preloaded, and the checkpoint that has them.
    pub on_disk: Option<(Arc<Checkpoint>, PageSet)>,
}

impl Landing {
    pub fn is_in_transit(&self) -> bool {
        self.is_in_transit
    }

    pub fn on_fault(&mut self, wanted: &Range<u64>, stalled: Duration) {
        self.stalled = stalled;
        if let Some(Postcopy { offer, pages, receipts, faults_left: left @ 1.. }) =
            &mut self.postcopy
            && let Some(run) =
                PageSet::from_iter([wanted.clone()]).intersection(pages).runs().first()
        {
            *left -= 1;
            receipts.send(Receipt::Fault(*offer, run.start));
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
        let (key, name) =
            (ThreadKey { job: job.id, thread: offer.id.thread }, &self.node.spec.name);
        if !self.node.spec.cpu.meets(job.cpu) {
            return Err(Some(format!(
                "{name} has a processor that job {} cannot run on; choose another node",
                job.id
            )));
        }
        if let Some(why) = self.unfit.why(job.id) {
            return Err(Some(format!("{why}; choose another node")));
        }
        if offer.charge_bytes > self.soon_free_bytes() {
            let (free, wanted) = (Size(self.soon_free_bytes()), Size(offer.charge_bytes));
            return Err(Some(format!(
                "{name} is full: it has {free} free, and thread {} needs {wanted}; \
                 choose another node",
                key.thread
            )));
        }
        if self.worker(job.id).is_some_and(Running::is_full) {
            return Err(Some(format!(
                "{name} is full: more threads of job {} would pass its vm.max_map_count; choose \
                 another node",
                job.id
            )));
        }
        let needed_bytes = offer.charge_bytes + offer.mail_bytes;
        if needed_bytes > self.soon_free_bytes() {
            return Err(Some(self.no_room_for_mail(key)));
        }
        // With a rival for its addresses, one of the two is stale, and time will tell which.
        let contested = self
            .jobs
            .get(&job.id)
            .is_some_and(|hosted| !hosted.claims.rivals(key.thread, &offer.extents).is_empty());
        let is_early = needed_bytes > self.free_bytes()
            || !self.is_within_overdraft(job.id, offer.charge_bytes);
        if to != self.seat || contested || is_early || self.has_ended(job.id) {
            return Err(None);
        }
        if !self.vacate_for(key, needed_bytes) {
            return Err(None);
        }
        self.admit(key, job);
        let ask = self.thread(key).custody.arrive(offer.id.epoch).ok_or(None)?;
        self.petition(key, ask);
        self.moves.note_traffic();
        self.node.loader.stand_aside();
        self.evict(key);
        self.hand_over_quota(key);
        self.set_charge(key, offer.charge_bytes);
        self.lease_for_arriving_mail(key, offer.mail_bytes);
        self.claim_extents(key, offer.extents.clone());
        Ok(self.begin_errand(key, Kind::Arrival))
    }

    /// Whether more of the job's threads want a CPU here than there are CPUs.
    pub(super) fn has_queue_for_cpus(&self, job: JobId) -> bool {
        let runnable = self.worker(job).map_or(0, |it| it.process.load().runnable_now);
        runnable as f64 > self.node.spec.cpus
    }

    /// For mail beyond what the offer foresaw.
    pub(super) fn reserve_for_mail(&mut self, key: ThreadKey, bytes: u64) -> Result<(), String> {
        if bytes > self.free_bytes() {
            return Err(self.no_room_for_mail(key));
        }
        self.lease_for_arriving_mail(key, bytes);
        Ok(())
    }

    fn no_room_for_mail(&self, key: ThreadKey) -> String {
        let (name, thread) = (&self.node.spec.name, key.thread);
        format!("{name} is full: it has no room for thread {thread}'s mail; choose another node")
    }

    pub(super) fn land(
        &mut self,
        key: ThreadKey,
        from: NodeId,
        Released { offer, release, size_bytes, at: released_at, on_disk }: Released,
        receipts: Receipts,
    ) {
        let Release {
            record,
            present,
            mut missing,
            effects,
            sent_bytes,
            frozen_at,
            frozen_for,
            ..
        } = release;
        if effects.is_planned {
            self.count_planned_move(key.job);
        } else {
            self.count_work(key.job, Work::Move, sent_bytes);
        }
        self.bring_charge(key, effects.charge_bytes, effects.tickets);
        self.bring_peak(key, effects.peak);
        self.set_replay(key, effects.replay);
        let thread = self.thread(key);
        let commit = thread.custody.land();
        let (epoch, copy) = (thread.custody.epoch(), &mut thread.copy);
        copy.keeper = Keeper::new(effects.history);
        copy.tracker.lock().unsaved = effects.unsaved;
        copy.saving.begin(effects.checkpoint_age);
        copy.saving.note_restore(effects.since_restore);
        copy.saving.should_follow = effects.is_planned && present.bytes() >= LARGE_BYTES;
        copy.wishes.extents.told.clone_from(&copy.extents);
        let arrival = Arrival {
            serial: 0,
            key,
            from,
            at: Duration::ZERO,
            resident_at: None,
            size_bytes,
            sent_bytes,
            pause: frozen_for,
        };
        let faults_left = 2 * missing.bytes() / PAGE_BYTES;
        let postcopy = (!missing.is_empty()).then(|| Postcopy {
            offer,
            pages: missing.clone(),
            receipts,
            faults_left,
        });
        let (is_in_transit, stalled) = (true, Duration::ZERO);
        copy.arrival =
            Some(Landing { arrival, frozen_at, released_at, is_in_transit, postcopy, stalled });
        let extents = copy.extents.clone();
        if let Some((checkpoint, pages)) = on_disk {
            missing = missing.union(&pages);
            self.leave_unloaded(key, checkpoint, pages);
        }
        self.note_handed(key, record.len());
        let (replay, stop, is_planned) = (None, None, effects.is_planned);
        self.command(
            key,
            Command::Land { epoch, extents, record, present, missing, replay, stop, is_planned },
        );
        self.petition(key, commit);
    }

    pub fn on_running(&mut self, key: ThreadKey) {
        let now = self.node.clock.now();
        let landing = self.thread(key).copy.arrival.as_mut().expect("it has landed");
        // The machines' own clocks miss the time in transit, and wall clocks may differ: take
        // the worse.
        let by_own_clocks = landing.arrival.pause + landing.released_at.elapsed();
        landing.arrival.pause = by_own_clocks.max(now.saturating_sub(landing.frozen_at));
        let (respite, has_postcopy) =
            (Respite::after(landing.arrival.pause), landing.postcopy.is_some());
        self.thread(key).copy.respite = Some(respite);
        self.extend_respite(key, Duration::ZERO);
        if !has_postcopy {
            self.on_transferred(key);
            if self.thread(key).copy.demand.is_none() {
                self.on_whole(key, Duration::ZERO);
            }
        } else if let Some(Waiting::Landing(answer)) =
            self.take_waiting(key, |it| matches!(it, Waiting::Landing(_)))
        {
            let _ = answer.send(());
        }
    }

    /// The thread runs, and needs nothing more from its source.
    pub(super) fn on_transferred(&mut self, key: ThreadKey) {
        let now = self.node.clock.now();
        let Some(landing) = &mut self.thread(key).copy.arrival else { return };
        (landing.is_in_transit, landing.postcopy, landing.arrival.at) = (false, None, now);
        self.counters.threads_moved += 1;
        self.end_errand(key);
    }

    /// The thread has waited so long for pages since it arrived.
    pub fn extend_respite(&mut self, key: ThreadKey, stalled: Duration) {
        let Some(respite) = &mut self.thread(key).copy.respite else { return };
        respite.stalled = stalled;
        respite.end(Instant::now()).into_iter().for_each(|end| self.stir_at(key, end));
    }

    pub fn on_whole(&mut self, key: ThreadKey, stalled: Duration) {
        let arrival = self.thread(key).copy.arrival.as_mut();
        let Some(landing) = arrival.filter(|landing| !landing.is_in_transit) else { return };
        landing.stalled = stalled;
        self.list_arrival(key, Some(self.node.clock.now()));
    }

    /// Records the move that brought the thread, now that it can cost it no more waiting.
    pub fn list_arrival(&mut self, key: ThreadKey, resident_at: Option<Duration>) {
        let landing = self.thread(key).copy.arrival.take_if(|landing| !landing.is_in_transit);
        let Some(Landing { mut arrival, released_at, stalled, .. }) = landing else { return };
        arrival.pause += stalled.min(released_at.elapsed());
        (arrival.serial, arrival.resident_at) = (self.moves.listed, resident_at);
        self.moves.listed += 1;
        self.counters.count_pause(arrival.pause);
        if self.moves.arrivals.len() == ARRIVALS_KEPT {
            self.moves.arrivals.pop_front();
        }
        self.moves.arrivals.push_back(arrival);
    }
}
