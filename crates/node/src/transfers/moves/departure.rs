//! One thread's departure, as the session sees it: from the intent to the freeing of its copy.
//!
//! A released copy is kept until the destination says that it has landed, in case it never does.
//! After a post-copy's release it is also kept while it is *lending* its pages.

use super::send::Cargo;
use crate::session::Session;
use crate::transfers::errand::{Kind, Waiting};
use crate::transfers::streams::{Effects, Offer, OfferId};
use std::time::Duration;
use tidewater_model::{NodeId, PageSet, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::entry::{Op, Seat};
use tidewater_protocol::migration::Urgency;
use tidewater_protocol::wire::worker::MAIL_REPORT_BYTES;

impl Session {
    pub(super) fn begin_departure(&mut self, key: ThreadKey, to: Seat) -> Cargo {
        if self.thread(key).copy.duty.is_some() {
            self.call_off_save(key);
        }
        self.moves.note_traffic();
        self.node.loader.stand_aside();
        let errand = self.begin_errand(key, Kind::Departure);
        let mail_bytes = self.mail_to_offer(key);
        let urgency = self.urgency(key);
        let thread = self.thread(key);
        let intend = thread.custody.leave(to);
        let copy = &thread.copy;
        let offer = Offer {
            id: OfferId { thread: key.thread, epoch: thread.custody.epoch() },
            extents: copy.extents.clone(),
            charge_bytes: copy.charge_bytes,
            mail_bytes,
            history: copy.keeper.history(),
            unchanged: PageSet::default(),
            huge: PageSet::default(),
            urgency,
        };
        let warm = copy.warm_nodes().any(|node| node == to.node);
        self.petition(key, intend);
        Cargo { errand, offer, warm, timeout: self.hosted(key.job).offer_timeout }
    }

    fn urgency(&mut self, key: ThreadKey) -> Urgency {
        let threads = self.worker(key.job).map_or(0, |worker| worker.threads);
        match self.quota.wanted_bytes() {
            0 => self.dispatcher().urgency(key, threads),
            _ => Urgency::MakesRoom,
        }
    }

    pub(super) fn on_slow_offer(&mut self, key: ThreadKey) {
        if self.thread(key).copy.saving.is_awaited() {
            self.abort_departure(key);
        }
    }

    /// The destination may only be slow to fetch the job's files, so the next offer gets longer.
    pub(super) fn on_unanswered_offer(&mut self, key: ThreadKey, waited: Duration) {
        tracing::warn!("the offer of thread {key} was not answered in {waited:.0?}");
        let timeout = &mut self.hosted(key.job).offer_timeout;
        *timeout = (2 * waited).max(*timeout);
    }

    /// It errs on the high side, so that a refusal comes before the mail is packed and not after. The
    /// worker is believed only as far as the kernel agrees, or it could make its thread fit nowhere.
    fn mail_to_offer(&mut self, key: ThreadKey) -> u64 {
        let reported_bytes = self.thread(key).copy.mail_bytes;
        if reported_bytes <= MAIL_REPORT_BYTES {
            return 0;
        }
        let held_bytes = self.worker(key.job).map_or(0, |worker| worker.process.footprint_bytes());
        reported_bytes.min(held_bytes) + MAIL_REPORT_BYTES
    }

    pub fn wake_if_intent_recorded(&mut self, key: ThreadKey) {
        let recorded = self.thread(key).custody.has_seen_intent();
        if let Some(Waiting::Intent(answer)) =
            self.take_waiting(key, |it| recorded && matches!(it, Waiting::Intent(_)))
        {
            let _ = answer.send(());
        }
    }

    /// Point of no return. The thread is frozen, and its pages have been sent or will be lent.
    pub(super) fn release(&mut self, key: ThreadKey, lending: bool) -> Effects {
        let is_planned = self.dispatcher().route(key).is_some_and(|route| route.order.is_some());
        if is_planned {
            self.count_planned_move(key.job);
        }
        if let Phase::Leaving { to, .. } = self.thread(key).custody.phase() {
            self.tell_holders_of_release(key, to.node);
        }
        self.quota.released.insert(key);
        let thread = self.thread(key);
        thread.custody.release();
        thread.copy.lending = lending;
        let copy = &thread.copy;
        Effects {
            is_planned,
            history: copy.keeper.history(),
            unsaved: copy.tracker.lock().unsaved.clone(),
            checkpoint_age: copy.saving.age().unwrap_or_default(),
            since_restore: copy.saving.since_restore(),
            charge_bytes: copy.charge_bytes,
            peak: copy.peak,
            replay: copy.replay,
            tickets: thread.quota.threads,
        }
    }

    /// The destination runs the thread, so the copy here can go.
    pub(super) fn on_landed(&mut self, key: ThreadKey, to: NodeId) {
        let custody = &self.thread(key).custody;
        if custody.phase() == Phase::Released {
            let epoch = custody.epoch().moved();
            self.locations.learn(key, to, epoch);
            // It can never thaw now, and its mail is forwarded instead of parked.
            self.thread(key).copy.frozen = None;
            self.recount_state(key);
            self.unpark(key);
            if !self.thread(key).copy.lending {
                self.lose(key);
            }
        }
    }

    /// No more pages will be read from the released copy.
    pub fn stop_lending(&mut self, key: ThreadKey) {
        if std::mem::take(&mut self.thread(key).copy.lending) {
            // Entries that would have taken the copy away were passed over meanwhile.
            self.petition_now(key, Op::Ask);
        }
    }

    pub(super) fn on_refused(&mut self, key: ThreadKey, why: Option<String>) {
        if let Some(why) = why {
            self.dispatcher().on_refused(key, why);
        }
        self.abort_departure(key);
    }

    /// Keeps the thread here, unless it has been released.
    pub(super) fn abort_departure(&mut self, key: ThreadKey) {
        if let Some(abort) = self.thread(key).custody.abort() {
            self.petition(key, abort);
            self.call_off_departure(key);
        }
    }

    pub fn call_off_departure(&mut self, key: ThreadKey) {
        self.thread(key).copy.is_parking = false;
        self.stop_lending(key);
        self.leave_batch(key);
        self.end_errand(key);
    }
}
