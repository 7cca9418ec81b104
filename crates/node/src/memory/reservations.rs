//! Tells the leader what this node holds of each tenant's quota, class by class, and releases what it reclaims.

use crate::session::Session;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{Amount, JobId, TenantId};
use tidewater_protocol::reservation::{Class, Reservation, Usage};

impl Session {
    pub fn reservations(&mut self) -> Vec<Reservation> {
        let (in_transit, debts) = (self.quota_in_transit(), self.report_mail_debts());
        let mut releasable = BTreeMap::<JobId, Usage>::new();
        let mut add = |job, class, amount| releasable.entry(job).or_default()[class] += amount;
        in_transit.iter().for_each(|(&job, &amount)| add(job, Class::InTransit, amount));
        self.peak_bytes().for_each(|(job, bytes)| add(job, Class::Peak, Amount::bytes(bytes)));
        // A room grows only while quota lies spare beside it, so that is the room's to give back.
        let mut with_rooms = BTreeSet::new();
        for (job, bytes) in self.releasable_mail_room() {
            add(job, Class::MailRoom, Amount::bytes(bytes));
            with_rooms.insert(self.jobs[&job].job.tenant);
        }

        let leased = self.quota.purses().flat_map(|(tenant, purse)| {
            let spare = if with_rooms.contains(&tenant) { Class::MailRoom } else { Class::Spare };
            purse.reservations(tenant, spare, &releasable)
        });
        let unrecorded = in_transit.keys().map(|&job| (job, Class::InTransit, Amount::ZERO));
        let debts =
            debts.into_iter().map(|(job, bytes)| (job, Class::MailDebt, Amount::bytes(bytes)));
        let unleased = unrecorded.chain(debts).map(|(job, class, amount)| Reservation {
            tenant: self.jobs[&job].job.tenant,
            job: Some(job),
            class,
            amount,
        });
        leased.chain(unleased).collect()
    }

    pub fn reclaim(&mut self, reclaimed: &[(TenantId, Class)]) {
        let of = |class| Vec::from_iter(reclaimed.iter().filter(|it| it.1 == class).map(|it| it.0));
        for tenant in of(Class::Spare) {
            self.recall_loans(tenant);
            self.trim_quota(tenant);
        }
        self.on_pressed(of(Class::Peak));
        self.on_pressed_for_mail_room(&of(Class::MailRoom));
    }
}
