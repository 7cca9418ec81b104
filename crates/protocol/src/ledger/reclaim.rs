//! Tells nodes which classes of whose reservations to release.
//!
//! Spare quota is [recalled](super::recall) once for each round. Peaks and rooms for mail take a checkpoint
//! to release, so their holders are *pressed* for as long as somebody waits for them.

use super::Ledger;
use super::table::Scope;
use crate::reservation::Class;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{SessionId, TenantId};

/// Holders are pressed for this long after somebody last had to wait for them.
pub(super) const PRESS_LIFE: Duration = Duration::from_millis(500);

impl Ledger {
    /// What the reply to this heartbeat should reclaim. One that has been overtaken advances no recall.
    pub fn heartbeat(
        &mut self,
        session: SessionId,
        is_newest: bool,
        now: Duration,
    ) -> Vec<(TenantId, Class)> {
        let recalled = if is_newest { self.recalls.heartbeat(session) } else { BTreeSet::new() };
        let is_pressed =
            |scope, class| self.pressed_until.get(&(scope, class)).is_some_and(|it| now < *it);
        let here = self.table.rows(session).iter().map(|row| row.tenant);
        let mut reclaimed = Vec::new();
        for tenant in BTreeSet::from_iter(here.chain(recalled.iter().flatten().copied())) {
            let Some(account) = self.accounts.get(&tenant) else { continue };
            let (own, held) = (Some(tenant), self.held(tenant));
            let is_past = !held.fits_in(account.quota) || account.has_too_many_remains();
            let spare = is_past || recalled.contains(&own) || recalled.contains(&None);
            let peaks = held.bytes > account.quota.bytes
                || is_pressed(own, Class::Peak)
                || is_pressed(None, Class::Peak) && self.table.usage(own)[Class::Peak].bytes > 0;
            let mail = is_pressed(own, Class::MailRoom);
            let classes = [(Class::Spare, spare), (Class::Peak, peaks), (Class::MailRoom, mail)];
            reclaimed.extend(classes.iter().filter(|it| it.1).map(|&(class, _)| (tenant, class)));
        }
        reclaimed
    }

    /// Has nodes return the tenant's spare quota, and say what they hold now.
    pub fn recall(&mut self, tenant: TenantId) {
        self.recalls.request(Some(tenant));
        self.recalls.start(&self.table);
    }

    pub fn have_all_reported(&self) -> bool {
        self.unreported.is_empty()
    }

    /// Whether the ledger is waiting for this session to sync.
    pub fn awaits_report(&self, session: SessionId) -> bool {
        self.unreported.contains_key(&session) || self.recalls.awaits_report(session)
    }

    /// Sessions that have news or are waited for: to sync if [`Ledger::awaits_report`], else to heartbeat.
    pub fn take_pokes(&mut self) -> BTreeSet<SessionId> {
        self.recalls.take_pokes()
    }

    pub(super) fn press(&mut self, scope: Scope, class: Class, now: Duration) {
        if self.table.usage(scope)[class].bytes == 0
            || self.pressed_until.insert((scope, class), now + PRESS_LIFE) > Some(now)
        {
            return;
        }
        for session in self.table.holders(scope) {
            if self.table.rows(session).iter().any(|row| row.class == class) {
                self.recalls.poke(session);
            }
        }
    }
}
