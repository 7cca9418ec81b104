//! One thread's departure, as the session sees it: from the intent to the freeing of its copy.
//!
//! A released copy is kept until the destination says that it has landed, in case it never does.
//! After a post-copy's release it is also kept while it is *lending* its pages.

use super::send::Cargo;
use crate::errand::{Kind, Waiting};
use crate::session::Session;
use crate::streams::{Effects, Offer};
use tidewater_model::{NodeId, PageSet, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::entry::{Op, Seat};

impl Session {
    pub(super) fn begin_departure(&mut self, key: ThreadKey, to: Seat) -> Cargo {
        if self.thread(key).copy.duty.is_some() {
            self.call_off_save(key);
        }
        self.moves.note_traffic();
        self.node.loader.stand_aside();
        let errand = self.begin_errand(key, Kind::Departure);
        let thread = self.thread(key);
        let intend = thread.custody.leave(to);
        let copy = &thread.copy;
        let offer = Offer {
            thread: key.thread,
            epoch: thread.custody.epoch(),
            extents: copy.extents.clone(),
            charge_bytes: copy.charge_bytes,
            history: copy.keeper.history(),
            unchanged: PageSet::default(),
        };
        let warm = copy.warm_nodes().any(|node| node == to.node);
        self.petition(key, intend);
        Cargo { errand, offer, warm }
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
        let is_planned = self.is_moving_by_plan(key);
        if is_planned {
            self.count_planned_move(key.job);
        }
        let thread = self.thread(key);
        thread.custody.release();
        thread.copy.lending = lending;
        let copy = &thread.copy;
        Effects {
            is_planned,
            history: copy.keeper.history(),
            unsaved: copy.tracker.lock().unsaved.clone(),
            checkpoint_age: copy.saving.age().unwrap_or_default(),
            charge_bytes: copy.charge_bytes,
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
        if let Some(id) = self.thread(key).copy.convoy
            && why.is_some()
        {
            self.moves.convoys.get_mut(&id).expect("a convoy outlasts its threads").refusal = why;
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
        self.stop_lending(key);
        self.leave_convoy(key);
        self.end_errand(key);
    }
}
