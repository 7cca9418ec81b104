//! Lets a request wait for the quota that its tenant's rooms for mail can give back.
//!
//! How much a room holds depends on when checkpoints were taken, on moves and on faults, and none of
//! those may decide whether an allocation fits. A room's size is its worker's word, so only its own
//! tenant ever waits for it.

use super::{Account, Ledger, PRESS_LIFE};
use crate::wire::control::Want;
use std::time::Duration;
use tidewater_model::{JobId, SessionId, TenantId};

impl Ledger {
    pub fn set_transient_mail_room(&mut self, session: SessionId, bytes: &[(TenantId, u64)]) {
        match bytes {
            [] => self.transient_mail_room.remove(&session),
            _ => self.transient_mail_room.insert(session, bytes.into()),
        };
    }

    /// Takes a session's word for the mail that it has no quota for, and returns that of all the others.
    pub fn exchange_mail_debts(
        &mut self,
        session: SessionId,
        debts: &[(JobId, u64)],
    ) -> Vec<(JobId, u64)> {
        self.mail_debts.remove(&session);
        let others = self.mail_debts.values().flatten().copied().collect();
        self.mail_debts.extend((!debts.is_empty()).then(|| (session, debts.into())));
        others
    }

    /// The session reports it only in its next sync, and a refusal might come first.
    pub(super) fn note_grant_to_mail(&mut self, session: SessionId, want: &Want, bytes: u64) {
        if !want.outranks_mail && bytes > 0 {
            self.transient_mail_room.entry(session).or_default().push((want.tenant, bytes));
        }
    }

    /// The tenants whose rooms there should shrink.
    pub fn pressed_for_mail_room(&self, session: SessionId, now: Duration) -> Vec<TenantId> {
        self.tenants_at(session, |it: &Account| now < it.mail_pressed_until).collect()
    }

    /// What rooms would give back for this request.
    pub(super) fn mail_room_bytes_for(&self, want: &Want) -> u64 {
        let all = self.transient_mail_room.values().flatten();
        let own = all.filter(|(tenant, _)| want.outranks_mail && *tenant == want.tenant);
        own.map(|(_, bytes)| bytes).sum()
    }

    pub(super) fn press_for_mail_room(&mut self, tenant: TenantId, now: Duration) {
        let Some(account) = self.accounts.get_mut(&tenant) else { return };
        if std::mem::replace(&mut account.mail_pressed_until, now + PRESS_LIFE) <= now {
            for (&session, rooms) in &self.transient_mail_room {
                if rooms.iter().any(|(of, _)| *of == tenant) {
                    self.recall.poke(session);
                }
            }
        }
    }
}
