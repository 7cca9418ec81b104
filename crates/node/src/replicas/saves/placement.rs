//! Chooses a thread's holders, and finds the threads whose copies should be elsewhere.

use super::SHUNNED_FOR;
use crate::session::Session;
use std::time::Instant;
use tidewater_model::{NodeId, ThreadKey};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::holders::as_holder;

impl Session {
    /// Where the thread's chain should be. If nowhere will do, the thread is tried again later.
    pub(super) fn choose_holders(&mut self, key: ThreadKey) -> Option<Vec<Holder>> {
        if self.threads[&key].is_saved_unsettled() {
            return Some(self.threads[&key].copy.keeper.holders().to_vec());
        }
        let holders = self.best_holders(key, Instant::now());
        if holders.is_none() {
            self.hold_back(key);
        }
        holders
    }

    pub(super) fn best_holders(&mut self, key: ThreadKey, now: Instant) -> Option<Vec<Holder>> {
        self.saves.shunned.retain(|_, until| *until > now);
        let billet = self.billet(key, now);
        let (current, retreat) =
            (self.threads[&key].copy.keeper.holders(), &self.jobs[&key.job].retreat);
        let choose = |usable: &dyn Fn(NodeId) -> bool| {
            self.roster.choose(key, self.seat.node, current, billet, retreat, usable)
        };
        let too_full = &self.threads[&key].copy.saving.too_full;
        let is_well = |node| {
            self.roster.get(node).is_none_or(|it| !self.saves.shunned.contains_key(&as_holder(it)))
        };
        let will_do = |node| is_well(node) && !too_full.contains(&node);
        let has_room = |node| {
            !self.saves.crowded_disks.contains(&node)
                || self.threads[&key].copy.warm_nodes().any(|it| it == node)
        };
        // Even disks are not worth two copies in one rack, or one on a draining node.
        choose(&|node| will_do(node) && has_room(node))
            .filter(|holders| !self.roster.could_improve(holders))
            .or_else(|| choose(&will_do))
            .or_else(|| choose(&is_well))
            .or_else(|| choose(&|_| true))
    }

    /// Whether enough nodes could hold the chain that have neither failed us nor answered late.
    pub(super) fn has_prompt_holders(&self, key: ThreadKey, now: Instant) -> bool {
        let is_prompt = |node| {
            self.roster.get(node).is_some_and(|it| {
                self.saves.shunned.get(&as_holder(it)).is_none_or(|until| *until <= now)
                    && self.node.late_answers.needed_by(&it.spec.contact(), now).is_none()
            })
        };
        self.roster.choose(key, self.seat.node, &[], None, &[], is_prompt).is_some()
    }

    /// Whether a checkpoint now would take a copy off a draining node, or into another rack.
    pub(super) fn has_better_holders(&mut self, key: ThreadKey, now: Instant) -> bool {
        let thread = &self.threads[&key];
        // A move sends the pages from here once at most, and a checkpoint might send them twice.
        if !self.roster.could_improve(thread.copy.keeper.holders())
            || (thread.is_movable() && self.roster.is_draining(self.seat.node))
        {
            return false;
        }
        // The better nodes may be shunned just now.
        self.stir_at(key, now + SHUNNED_FOR / 4);
        let best = self.best_holders(key, now);
        best.is_some_and(|it| {
            self.roster.is_improvement(self.threads[&key].copy.keeper.holders(), &it)
        })
    }

    /// The membership has changed, so some chains may have lost a holder, or have better ones to go to.
    pub fn check_holders(&mut self) {
        let should_change = |holders: &[Holder]| {
            !holders.is_empty() && !self.roster.are_sound(holders)
                || self.roster.could_improve(holders)
        };
        let due = self.threads.iter().filter(|(_, it)| should_change(it.copy.keeper.holders()));
        Vec::from_iter(due.map(|(key, _)| *key)).into_iter().for_each(|key| self.stir(key));
    }
}
