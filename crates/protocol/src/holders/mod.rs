//! Chooses the nodes that keep a thread's chain.
//!
//! Invariant: two holders are never on one machine, and there is only one if the operator has said
//! that the cluster is one machine, and no other has ever joined.
//!
//! They are on nodes that are not draining, and in different racks, whenever the nodes that are up allow it.
//! While any node with a working disk stays, one copy is on a node that stays. [`leaving`] says when a node may go.
//!
//! One copy stays with the owner and the other goes where the thread would retreat to, so that a
//! move there, and the move back, need send only what has changed.

mod leaving;

use crate::ending::Obstacle;
use crate::entry::Holder;
use std::collections::BTreeMap;
use tidewater_model::{Member, NodeId, ThreadKey};

/// The cluster's nodes, as far as one node has heard.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    members: BTreeMap<NodeId, Member>,
    several_machines: bool,
    may_be_alone: bool,
    bad_disks: Vec<NodeId>,
    /// The best that the nodes which are up allow.
    attainable: Spread,
}

/// How well a thread's copies lie. More is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
struct Spread {
    /// How many are on nodes that are up and not draining.
    staying: usize,
    spans_racks: bool,
}

impl Roster {
    /// A cluster that is just starting looks like one of a single machine, so it takes the
    /// operator's word, `may_be_alone`, for one copy to be enough.
    pub fn new(may_be_alone: bool) -> Self {
        Self { may_be_alone, ..Self::default() }
    }

    pub fn update(&mut self, changed: impl IntoIterator<Item = Member>) {
        self.members.extend(changed.into_iter().map(|member| (member.id, member)));
        let remembered = self.members.values().filter(|member| !member.forgotten);
        let mut machines = remembered.map(|member| &member.spec.machine);
        let first = machines.next();
        self.several_machines = machines.any(|machine| Some(machine) != first);
        self.find_attainable();
    }

    pub fn set_may_be_alone(&mut self, may_be_alone: bool) {
        self.may_be_alone = may_be_alone;
    }

    /// Says whether they have changed.
    pub fn set_bad_disks(&mut self, nodes: Vec<NodeId>) -> bool {
        let have_changed = std::mem::replace(&mut self.bad_disks, nodes) != self.bad_disks;
        if have_changed {
            self.find_attainable();
        }
        have_changed
    }

    fn find_attainable(&mut self) {
        let good = || self.all_live().filter(|it| !it.draining && !self.bad_disks.contains(&it.id));
        let spread_from = |first: &Member| {
            let others = || good().filter(|it| it.spec.machine != first.spec.machine);
            let spans_racks = others().any(|it| !it.spec.shares_rack_with(&first.spec));
            Spread { staying: 1 + others().take(1).count(), spans_racks }
        };
        let attainable = good().next().map(spread_from).unwrap_or_default();
        self.attainable = attainable;
    }

    fn spread(&self, holders: &[Holder]) -> Spread {
        Spread {
            staying: holders
                .iter()
                .filter(|it| self.get(it.node).is_none() || self.counts(it))
                .count(),
            spans_racks: self.only_rack(holders).is_none(),
        }
    }

    /// The rack that has all these copies, if there is one.
    pub fn only_rack(&self, holders: &[Holder]) -> Option<&str> {
        let first = &self.get(holders.first()?.node)?.spec;
        let is_there =
            |it: &Holder| self.get(it.node).is_some_and(|it| it.spec.shares_rack_with(first));
        holders.iter().all(is_there).then_some(&first.rack)
    }

    /// Whether a copy is on a draining node, or in the other's rack, and need not be.
    pub fn could_improve(&self, holders: &[Holder]) -> bool {
        !holders.is_empty() && self.spread(holders) < self.attainable
    }

    pub fn is_improvement(&self, old: &[Holder], new: &[Holder]) -> bool {
        self.spread(old) < self.spread(new)
    }

    /// The other nodes that are up, in the order of their ids from this one, and round again.
    pub fn live_after(&self, node: NodeId) -> impl DoubleEndedIterator<Item = &Member> {
        let ring = self.members.range(node..).chain(self.members.range(..node));
        ring.map(|(_, member)| member).filter(move |it| it.id != node && it.session.is_some())
    }

    pub fn is_draining(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|member| member.draining)
    }

    /// Whether its disk is bad, and there are enough machines without it.
    fn is_passed_over(&self, node: NodeId) -> bool {
        let is_good = |it: &Member| it.session.is_some() && !self.bad_disks.contains(&it.id);
        self.bad_disks.contains(&node) && self.are_enough_machines(is_good)
    }

    fn are_enough_machines(&self, counts: impl Fn(&Member) -> bool) -> bool {
        let members = self.members.values().filter(|it| !it.forgotten && counts(it));
        let mut machines = members.map(|member| &member.spec.machine);
        machines.next().is_some_and(|first| self.copies() == 1 || machines.any(|it| it != first))
    }

    pub fn get(&self, node: NodeId) -> Option<&Member> {
        self.members.get(&node)
    }

    /// Whether the node goes by this name, if that is known.
    pub fn is_named(&self, node: NodeId, name: &str) -> Option<bool> {
        self.get(node).map(|member| member.spec.name == name)
    }

    /// The node, if it holds a lease.
    pub fn live(&self, node: NodeId) -> Option<&Member> {
        self.get(node).filter(|member| member.session.is_some())
    }

    pub fn all_live(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter(|member| member.session.is_some())
    }

    /// The most memory that any node has, up or not.
    pub fn largest_memory_bytes(&self) -> u64 {
        let remembered = self.members.values().filter(|member| !member.forgotten);
        remembered.map(|member| member.spec.memory_bytes).max().unwrap_or(0)
    }

    fn copies(&self) -> usize {
        if self.may_be_alone && !self.several_machines { 1 } else { 2 }
    }

    /// Whether it is up and has not restarted. A holder that this node has not heard of yet gets the
    /// benefit of the doubt.
    pub fn is_sound(&self, holder: &Holder) -> bool {
        self.get(holder.node)
            .is_none_or(|member| member.session.is_some() && as_holder(member) == *holder)
    }

    /// Whether there are enough of these holders, all are sound, and none should be passed over.
    pub fn are_sound(&self, holders: &[Holder]) -> bool {
        let will_do = |holder: &Holder| self.is_sound(holder) && !self.is_passed_over(holder.node);
        holders.len() >= self.copies() && holders.iter().all(will_do)
    }

    /// Why a checkpoint cannot be written, if too few machines that are up may have room for it.
    pub fn obstacle(&self, may_have_room: impl Fn(NodeId) -> bool) -> Option<Obstacle> {
        let are_enough = |may_hold: &dyn Fn(&Member) -> bool| {
            let members = self.members.values().filter(|it| !it.forgotten && may_hold(it));
            self.are_enough_machines(may_hold) && self.one_stays_if_any_can(members)
        };
        if self.members.is_empty() || are_enough(&|it| it.session.is_some() && may_have_room(it.id))
        {
            None
        } else if are_enough(&|it| it.session.is_none() || may_have_room(it.id)) {
            Some(Obstacle::Temporary)
        } else {
            Some(Obstacle::Permanent)
        }
    }

    fn one_stays_if_any_can<'a>(&self, mut members: impl Iterator<Item = &'a Member>) -> bool {
        self.attainable.staying == 0 || members.any(|it| !it.draining)
    }

    /// The best holders for a thread owned by `here`, in order of node. `None` if too few are up.
    /// Without a [billet](crate::billets), lots are drawn among the nodes of the retreat.
    pub fn choose(
        &self,
        key: ThreadKey,
        here: NodeId,
        current: &[Holder],
        billet: Option<NodeId>,
        retreat: &[(NodeId, f64)],
        usable: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<Holder>> {
        let mut retreat: Vec<_> =
            retreat.iter().map(|&(node, part)| (affinity(key, node, part), node)).collect();
        retreat.sort_by(|a, b| b.0.total_cmp(&a.0));
        let preferred = std::iter::once(here)
            .chain(billet)
            .chain(retreat.into_iter().map(|(_, node)| node))
            .chain(current.iter().map(|holder| holder.node));

        let mut chosen: Vec<&Member> = Vec::new();
        let fits = |member: &Member, chosen: &[&Member]| {
            member.session.is_some()
                && usable(member.id)
                && !self.is_passed_over(member.id)
                && chosen.iter().all(|other| other.spec.machine != member.spec.machine)
        };
        let is_apart = |member: &Member, chosen: &[&Member]| {
            !self.attainable.spans_racks
                || !chosen.iter().any(|other| other.spec.shares_rack_with(&member.spec))
        };
        for member in preferred.filter_map(|node| self.get(node)).filter(|it| !it.draining) {
            if chosen.len() < self.copies() && fits(member, &chosen) && is_apart(member, &chosen) {
                chosen.push(member);
            }
        }
        while chosen.len() < self.copies() {
            // Few partners for each node and job keep connections few, and writes batched.
            let lot = ThreadKey {
                thread: tidewater_model::ThreadId(u64::from(here.0) << 2 | key.thread.0 & 3),
                ..key
            };
            let rank = |member: &Member| {
                let has_a_copy = current.contains(&as_holder(member));
                let is_first_here = chosen.is_empty() && member.id == here;
                (
                    !member.draining,
                    is_apart(member, &chosen),
                    has_a_copy,
                    is_first_here,
                    mix(lot, member.id),
                )
            };
            chosen.push(
                self.members
                    .values()
                    .filter(|member| fits(member, &chosen))
                    .max_by_key(|member| rank(member))?,
            );
        }
        if !self.one_stays_if_any_can(chosen.iter().copied()) {
            return None;
        }
        let mut holders: Vec<_> = chosen.into_iter().map(as_holder).collect();
        holders.sort();
        Some(holders)
    }

    /// If these copies lack one, or could lie better: the node that should make one, and the present holder that
    /// it should not replace. Nodes that have `failed` at that come last, in that order.
    pub fn choose_repair(
        &self,
        key: ThreadKey,
        holders: &[Holder],
        failed: &[NodeId],
    ) -> Option<(Holder, Option<Holder>)> {
        let are_sound = self.are_sound(holders);
        if are_sound && !self.could_improve(holders) {
            return None;
        }
        let source = holders.iter().find(|it| self.live(it.node).is_some())?.node;
        let choose = |shunned: &[NodeId]| {
            let has_it = |node| holders.iter().any(|it| it.node == node && self.is_sound(it));
            let usable = |node| has_it(node) || !shunned.contains(&node);
            let chosen = self.choose(key, source, holders, None, &[], usable)?;
            let lacking = chosen.iter().filter(|it| !holders.contains(it));
            let target = *lacking.min_by_key(|it| self.is_draining(it.node))?;
            let kept = self.keep_beside(target, holders, |it| chosen.contains(it));
            let is_of_use = !are_sound || self.is_improvement(holders, &chosen);
            (is_of_use && self.may_replace(holders, target, kept)).then_some((target, kept))
        };
        (0..=failed.len()).find_map(|forgiven| choose(&failed[forgiven..]))
    }
}

/// Puts the node last among those that have failed at a repair. Says whether it is new there.
pub fn note_failure(failed: &mut Vec<NodeId>, node: NodeId) -> bool {
    let is_new = failed.extract_if(.., |it| *it == node).count() == 0;
    failed.push(node);
    is_new
}

pub fn as_holder(member: &Member) -> Holder {
    Holder { node: member.id, disk: member.spec.disk, boot: member.spec.boot }
}

fn mix(key: ThreadKey, node: NodeId) -> u64 {
    let words = [key.job.0, key.thread.0, node.0.into()].map(u64::to_le_bytes);
    twox_hash::XxHash3_64::oneshot(words.as_flattened())
}

/// Weighted rendezvous hashing: a node wins its `part` of the threads, and a small change in the
/// parts gives few threads a new winner.
fn affinity(key: ThreadKey, node: NodeId, part: f64) -> f64 {
    let uniform = ((mix(key, node) >> 11) as f64 + 0.5) / (1u64 << 53) as f64;
    -part / uniform.ln()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{JobId, NodeSpec, SessionId, ThreadId};

    pub(super) fn roster(nodes: &[(&str, bool)]) -> Roster {
        let mut roster = Roster::new(true);
        roster.update(nodes.iter().zip(0..).map(|(&(machine, up), id)| Member {
            id: NodeId(id),
            session: up.then_some(SessionId(id + 1)),
            draining: false,
            forgotten: false,
            spec: NodeSpec {
                name: format!("node-{id}"),
                machine: machine.into(),
                ..NodeSpec::default()
            },
        }));
        roster
    }

    fn choose(roster: &Roster, thread: u64, retreat: &[(NodeId, f64)]) -> Option<Vec<u32>> {
        let key = ThreadKey { job: JobId(1), thread: ThreadId(thread) };
        let holders = roster.choose(key, NodeId(0), &[], None, retreat, |_| true)?;
        Some(holders.iter().map(|holder| holder.node.0).collect())
    }

    #[test]
    fn copies_lie_on_distinct_machines_or_wait() {
        let neighbour = [(NodeId(1), 1.0)];
        assert_eq!(
            choose(&roster(&[("a", true), ("a", true), ("b", true)]), 0, &neighbour),
            Some(vec![0, 2])
        );
        assert_eq!(choose(&roster(&[("a", true), ("a", true), ("b", false)]), 0, &neighbour), None);
        assert_eq!(choose(&roster(&[("a", true), ("a", true)]), 0, &neighbour), Some(vec![0]));
    }

    /// Nodes 0 and 1 are in one rack, and 2 and 3 in another.
    fn two_racks(draining: &[u32]) -> Roster {
        let mut roster = roster(&[("a", true), ("b", true), ("c", true), ("d", true)]);
        roster.update(roster.members.clone().into_values().map(|mut member| {
            member.spec.rack = format!("rack{}", member.id.0 / 2);
            Member { draining: draining.contains(&member.id.0), ..member }
        }));
        roster
    }

    fn on(nodes: [u32; 2]) -> [Holder; 2] {
        nodes.map(|node| Holder { node: NodeId(node), disk: 0, boot: 0 })
    }

    #[test]
    fn copies_lie_in_different_racks_unless_one_would_be_on_a_draining_node() {
        let neighbour = [(NodeId(1), 1.0)];
        assert_eq!(choose(&two_racks(&[2]), 0, &neighbour), Some(vec![0, 3]));
        assert_eq!(choose(&two_racks(&[2, 3]), 0, &neighbour), Some(vec![0, 1]));
    }

    #[test]
    fn copies_are_moved_only_if_there_is_a_better_place() {
        assert!(two_racks(&[]).could_improve(&on([0, 1])));
        assert!(!two_racks(&[]).could_improve(&on([0, 2])));
        assert!(two_racks(&[2, 3]).could_improve(&on([0, 2])));
        assert!(!two_racks(&[2, 3]).could_improve(&on([0, 1])));
        assert!(two_racks(&[1, 2, 3]).could_improve(&on([1, 2])));
        assert!(!two_racks(&[1, 2, 3]).could_improve(&on([0, 2])));
    }

    #[test]
    fn a_bad_disk_holds_copies_only_if_no_other_will_do() {
        for (third_is_up, holders) in [(true, vec![1, 2]), (false, vec![0, 1])] {
            let mut roster = roster(&[("a", true), ("b", true), ("c", third_is_up)]);
            roster.set_bad_disks(vec![NodeId(0)]);
            assert_eq!(choose(&roster, 0, &[]), Some(holders));
        }
    }

    #[test]
    fn a_checkpoint_is_hopeless_only_if_no_machine_that_is_down_could_take_it() {
        let roster = roster(&[("a", true), ("b", true), ("c", false)]);
        let obstacles = [2, 1, 0].map(|with_room| roster.obstacle(|node| node.0 < with_room));
        assert_eq!(obstacles, [None, Some(Obstacle::Temporary), Some(Obstacle::Permanent)]);
    }

    #[test]
    fn the_first_node_to_join_does_not_make_do_with_one_copy() {
        let first = Roster { may_be_alone: false, ..roster(&[("a", true)]) };
        assert_eq!(choose(&first, 0, &[]), None);
    }

    #[test]
    fn second_copies_follow_the_retreat_in_proportion() {
        let roster = roster(&[("a", true), ("b", true), ("c", true), ("d", true)]);
        let retreat = [(NodeId(1), 0.75), (NodeId(2), 0.25)];
        let on = |node| {
            (0..1000)
                .filter(|&thread| choose(&roster, thread, &retreat) == Some(vec![0, node]))
                .count()
        };
        assert!((700..800).contains(&on(1)));
        assert_eq!(on(1) + on(2), 1000);
    }
}
