//! A node's side of the table of reservations: the part of one tenant's quota that it has leased.
//!
//! Invariant: [`Purse::leased`] is never less than what the node's threads use, and quota that a
//! thread takes to another node is never spent again here.

use crate::reservation::{Class, Reservation, Usage};
use std::collections::BTreeMap;
use tidewater_model::{Amount, JobId, TenantId};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Purse {
    used: BTreeMap<JobId, Amount>,
    spare: Amount,
}

impl Purse {
    pub fn leased(&self) -> Amount {
        self.used() + self.spare
    }

    pub fn used(&self) -> Amount {
        self.used.values().fold(Amount::ZERO, |sum, it| sum + *it)
    }

    pub fn spare(&self) -> Amount {
        self.spare
    }

    pub fn deposit(&mut self, granted: Amount) {
        self.spare += granted;
    }

    /// That much must be spare.
    pub fn spend(&mut self, job: JobId, amount: Amount) {
        assert!(amount.fits_in(self.spare), "{amount:?} is more than the spare {:?}", self.spare);
        self.spare -= amount;
        self.bring(job, amount);
    }

    /// `amount` is no longer used, and may be spent again.
    pub fn refund(&mut self, job: JobId, amount: Amount) {
        self.hand_over(job, amount);
        self.spare += amount;
    }

    /// A thread has come with a charge that it was granted elsewhere.
    pub fn bring(&mut self, job: JobId, amount: Amount) {
        if amount != Amount::ZERO {
            *self.used.entry(job).or_default() += amount;
        }
    }

    /// Someone else accounts for `amount` now, or it goes back to the controller.
    pub fn hand_over(&mut self, job: JobId, amount: Amount) {
        let left = self.used.remove(&job).unwrap_or_default() - amount;
        self.bring(job, left);
    }

    /// Gives up what is unused.
    pub fn trim(&mut self) {
        self.spare = Amount::ZERO;
    }

    /// Divides all that is leased into classes. What a job uses is pinned, but for what is `releasable`.
    pub fn reservations(
        &self,
        tenant: TenantId,
        class_of_spare: Class,
        releasable: &BTreeMap<JobId, Usage>,
    ) -> Vec<Reservation> {
        let mut all = vec![(None, class_of_spare, self.spare)];
        for (&job, &used) in &self.used {
            let (releasable, mut rest) = (releasable.get(&job).copied().unwrap_or_default(), used);
            for class in [Class::MailRoom, Class::Peak, Class::InTransit] {
                let pinned = rest - releasable[class];
                all.push((Some(job), class, rest - pinned));
                rest = pinned;
            }
            all.push((Some(job), Class::Pinned, rest));
        }
        let held = all.into_iter().filter(|(.., amount)| *amount != Amount::ZERO);
        held.map(|(job, class, amount)| Reservation { tenant, job, class, amount }).collect()
    }
}
