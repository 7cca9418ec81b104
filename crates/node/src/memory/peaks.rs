//! Keeps each thread's [`Peak`] leased, and gives it back once a checkpoint has made it needless.
//!
//! That happens by itself at the next checkpoint. Only while the controller *presses* a tenant, because
//! somebody waits for that memory or the tenant is past its quota, is one taken for the purpose.

use crate::hosting::resident::{LocalCopy, Resident};
use crate::session::Session;
use std::collections::BTreeSet;
use tidewater_model::{Amount, JobId, TenantId, ThreadKey};
use tidewater_protocol::peak::Peak;

#[derive(Default)]
pub struct State {
    /// Every thread whose peak is above its charge, and perhaps some whose peak has been.
    raised: BTreeSet<ThreadKey>,
    pressed: Vec<TenantId>,
}

impl LocalCopy {
    /// What the thread counts for against its tenant's quota, once it has started.
    pub fn quota_bytes(&self) -> u64 {
        self.charge_bytes.max(self.peak.bytes())
    }

    /// The part of that which it will not hold for long.
    fn transient_bytes(&self) -> u64 {
        let final_bytes = self.replay.map_or(self.charge_bytes, |replay| replay.final_bytes);
        self.quota_bytes().saturating_sub(final_bytes)
    }
}

impl Resident {
    pub fn is_checkpoint_committed(&self) -> bool {
        self.entry().would_restore_cut(self.copy.keeper.history().cut)
    }
}

impl Session {
    /// A rank that a rollback revives has kept its quota, and finds its room as a lost one does.
    pub fn least_charge(&self, key: ThreadKey, has_exited: bool) -> u64 {
        let job = &self.jobs[&key.job].job;
        if has_exited { job.exited_bytes() } else { job.birth_bytes }
    }

    /// To 0, if the thread has exited.
    pub fn shrink_charge(&mut self, key: ThreadKey, charge_bytes: u64) {
        let least_bytes = self.least_charge(key, charge_bytes == 0);
        let copy = &mut self.thread(key).copy;
        copy.budget_bytes = charge_bytes;
        let (old, new) = (copy.charge_bytes, charge_bytes.max(least_bytes));
        if new < old {
            copy.peak.note(old);
            self.peaks.raised.insert(key);
            self.set_charge(key, new);
        }
    }

    /// Leases the peak of a thread that has come here, and whose charge is in the purse.
    pub fn bring_peak(&mut self, key: ThreadKey, peak: Peak) {
        let thread = self.thread(key);
        let beyond = Amount::bytes(peak.bytes().saturating_sub(thread.copy.charge_bytes));
        thread.copy.peak = peak;
        thread.quota += beyond;
        self.purse(key).bring(key.job, beyond);
        self.peaks.raised.extend((peak.bytes() > 0).then_some(key));
    }

    /// Gives back what no crash can need any more, and asks for a checkpoint if that would free more.
    pub fn lower_peak(&mut self, key: ThreadKey) {
        if !self.peaks.raised.contains(&key) || !self.thread(key).custody.is_settled() {
            return;
        }
        let is_pressed = self.is_pressed(key) && !self.thread(key).entry().must_stop;
        let thread = self.thread(key);
        let held_bytes = thread.copy.quota_bytes();
        if thread.entry().exited || thread.copy.wishes.ending.has_stopped() {
            thread.copy.peak = Peak::default();
        } else if thread.is_checkpoint_committed() {
            thread.copy.peak.commit();
        }
        let copy = &mut thread.copy;
        if is_pressed
            && copy.replay.is_none()
            && copy.peak.needs_capture(copy.charge_bytes, copy.saving.is_captured())
        {
            copy.saving.want(true);
        }
        let freed = Amount::bytes((held_bytes - copy.quota_bytes()).min(thread.quota.bytes));
        thread.quota -= freed;
        if copy.peak.bytes() == 0 {
            self.peaks.raised.remove(&key);
        }
        // It does not stay here as spare, since the controller has been promised it.
        if freed != Amount::ZERO {
            self.purse(key).hand_over(key.job, freed);
            self.sync.request();
        }
    }

    pub fn forget_peak(&mut self, key: ThreadKey) {
        if self.peaks.raised.remove(&key) {
            self.sync.request();
        }
    }

    /// Whether the thread must give up its peak before it may grow again.
    pub fn owes_peak(&self, key: ThreadKey) -> bool {
        self.is_pressed(key) && self.threads[&key].copy.transient_bytes() > 0
    }

    fn is_pressed(&self, key: ThreadKey) -> bool {
        self.peaks.pressed.contains(&self.jobs[&key.job].job.tenant)
    }

    pub fn on_pressed(&mut self, tenants: Vec<TenantId>) {
        if std::mem::replace(&mut self.peaks.pressed, tenants) != self.peaks.pressed {
            self.peaks.raised.clone().into_iter().for_each(|key| self.stir(key));
        }
    }

    /// What threads hold now, and will have given back after their replays and a checkpoint.
    pub fn peak_bytes(&self) -> impl Iterator<Item = (JobId, u64)> {
        self.peaks.raised.iter().map(|key| {
            let thread = &self.threads[key];
            (key.job, thread.copy.transient_bytes().min(thread.quota.bytes))
        })
    }
}
