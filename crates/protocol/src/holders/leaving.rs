//! The one rule for whether a machine may go, for checkpoints, logs and large files alike.
//!
//! A copy *counts* only if it is sound, on a working disk, and on a node that is up and stays. A node may go only
//! if, of all that it holds, another copy counts.

use super::{Roster, as_holder};
use crate::entry::Holder;
use tidewater_model::NodeId;

impl Roster {
    /// Whether the copy is sound and can be read, though its node may be about to go.
    pub fn is_readable(&self, holder: &Holder) -> bool {
        self.live(holder.node).is_some_and(|it| as_holder(it) == *holder)
            && !self.bad_disks.contains(&holder.node)
    }

    pub fn counts(&self, holder: &Holder) -> bool {
        self.is_readable(holder) && !self.is_draining(holder.node)
    }

    pub fn may_go(&self, node: NodeId, holders: &[Holder]) -> bool {
        holders.iter().all(|it| it.node != node)
            || holders.iter().any(|it| it.node != node && self.counts(it))
    }

    /// Whether the data would outlive any one machine. If all machines but one have been drained, no wait could give
    /// it a second copy that counts, so one that can be read will do.
    pub fn any_may_go(&self, holders: &[Holder]) -> bool {
        holders.iter().all(|it| self.may_go(it.node, holders))
            || holders.iter().filter(|it| self.is_readable(it)).count() > 1
                && holders.iter().any(|it| self.counts(it))
                && !self.are_enough_machines(|it| !it.draining)
    }

    /// A drain also waits for a second copy, if there is a place for one.
    pub fn holds_up_drain(&self, node: NodeId, holders: &[Holder]) -> bool {
        !self.may_go(node, holders)
            || holders.iter().any(|it| it.node == node) && self.could_improve(holders)
    }

    /// Which present holder stays beside a new copy on `target`. Among equals it is one that is `wanted`.
    ///
    /// Ask again when the copy has been made, since nodes may have failed or been drained meanwhile.
    pub fn keep_beside(
        &self,
        target: Holder,
        holders: &[Holder],
        is_wanted: impl Fn(&Holder) -> bool,
    ) -> Option<Holder> {
        let machine = |it: &Holder| self.get(it.node).map(|member| &member.spec.machine);
        let others = holders.iter().copied().filter(|it| machine(it) != machine(&target));
        others.max_by_key(|it| {
            (self.counts(it), self.is_readable(it), is_wanted(it), self.live(it.node).is_some())
        })
    }

    /// A copy that does not count replaces none, unless one that counts is kept.
    pub fn may_replace(&self, holders: &[Holder], target: Holder, kept: Option<Holder>) -> bool {
        holders.iter().all(|it| it.node == target.node || Some(*it) == kept)
            || kept.iter().chain([&target]).any(|it| self.counts(it))
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::roster;
    use super::*;
    use tidewater_model::{JobId, Member, SessionId, ThreadId, ThreadKey};

    /// One file on four nodes.
    #[derive(Clone)]
    struct World {
        roster: Roster,
        holders: Vec<Holder>,
        repair: Option<Holder>,
    }

    impl World {
        fn change(&self, node: u32, change: impl Fn(&mut Member)) -> Self {
            let (mut next, mut member) = (self.clone(), self.roster.members[&NodeId(node)].clone());
            change(&mut member);
            next.roster.update([member]);
            next
        }

        fn begin_or_end_repair(mut self) -> Self {
            let Some(target) = self.repair.take() else {
                let key = ThreadKey { job: JobId(1), thread: ThreadId(0) };
                self.repair = self.roster.choose_repair(key, &self.holders, &[]).map(|it| it.0);
                return self;
            };
            let kept = self.roster.keep_beside(target, &self.holders, |_| false);
            if self.roster.may_replace(&self.holders, target, kept) {
                self.holders = kept.into_iter().chain([target]).collect();
            }
            self
        }

        /// `drained` marks the nodes whose drains have returned, which may all be switched off.
        fn explore(&self, mut drained: [bool; 4], depth: u32) {
            for (is_drained, node) in drained.iter_mut().zip((0..).map(NodeId)) {
                *is_drained |= self.roster.is_draining(node)
                    && !self.roster.holds_up_drain(node, &self.holders);
            }
            assert!(self.holders.iter().any(|it| !drained[it.node.0 as usize]));
            let Some(depth) = depth.checked_sub(1) else { return };
            self.clone().begin_or_end_repair().explore(drained, depth);
            for node in 0..4 {
                self.change(node, |it| it.draining = true).explore(drained, depth);
                self.change(node, |it| it.session = it.session.xor(Some(SessionId(9))))
                    .explore(drained, depth);
            }
        }
    }

    #[test]
    fn no_order_of_drains_repairs_and_outages_leaves_every_copy_on_drained_nodes() {
        let roster = roster(&[("a", true), ("b", true), ("c", true), ("d", true)]);
        let holders = roster.members.values().take(2).map(as_holder).collect();
        let world = World { roster, holders, repair: None };
        world.change(0, |it| it.draining = true).explore([false; 4], 5);
    }
}
