//! Chooses the node of its retreat on which each of a job's threads keeps its second copy.
//!
//! A warm handover lasts as long as its fullest destination loads, so each is given its part of the
//! *bytes*. Drawing lots gives it its part of the threads, and sizes are heavy-tailed.
//!
//! Invariant: a copy that is moved must be written again in full, so it moves only off a node that
//! has clearly too much, and choosing again after that changes nothing.

use std::collections::BTreeMap;
use tidewater_model::{NodeId, ThreadId};

/// Smaller threads are many or do not matter. Either way [lots](crate::holders) do for them.
const LEAST_BYTES: u64 = 1 << 20;
/// A node may have this part more than its due, and this many bytes, before copies are moved off it.
const SLACK: f64 = 0.1;
const SLACK_BYTES: f64 = 8e6;

#[derive(Clone, Copy, Debug)]
pub struct Lodger {
    pub thread: ThreadId,
    pub bytes: u64,
    /// The node of the retreat that has a checkpoint of it, or is being sent one.
    pub warm: Option<NodeId>,
}

/// The largest thread that is free to go anywhere gets the first node of `retreat`.
pub fn billets(mut lodgers: Vec<Lodger>, retreat: &[(NodeId, f64)]) -> BTreeMap<ThreadId, NodeId> {
    if retreat.is_empty() {
        return BTreeMap::new();
    }
    lodgers.retain(|lodger| lodger.bytes >= LEAST_BYTES);
    lodgers.sort_by_key(|lodger| std::cmp::Reverse(lodger.bytes));
    let parts: f64 = retreat.iter().map(|(_, part)| part).sum();
    let all_bytes: f64 = lodgers.iter().map(|lodger| lodger.bytes as f64).sum();
    let due = |at: usize| all_bytes * retreat[at].1 / parts;
    let roomiest = |held: &[f64]| {
        let excess = |at: usize| held[at] - due(at);
        (0..held.len()).min_by(|&a, &b| excess(a).total_cmp(&excess(b))).expect("there are some")
    };

    let place = |lodger: &Lodger| retreat.iter().position(|(node, _)| Some(*node) == lodger.warm);
    let mut held = vec![0.0; retreat.len()];
    for lodger in &lodgers {
        place(lodger).into_iter().for_each(|at| held[at] += lodger.bytes as f64);
    }
    let mut places = Vec::new();
    for lodger in &lodgers {
        places.push(place(lodger).unwrap_or_else(|| {
            let at = roomiest(&held);
            held[at] += lodger.bytes as f64;
            at
        }));
    }
    // The smallest go first, since they write no more than is needed.
    for (lodger, at) in lodgers.iter().zip(&mut places).rev() {
        let (bytes, to) = (lodger.bytes as f64, roomiest(&held));
        let most = |at: usize| (1.0 + SLACK) * due(at) + SLACK_BYTES;
        if held[*at] > most(*at) && held[to] + bytes <= most(to) {
            (held[*at], held[to], *at) = (held[*at] - bytes, held[to] + bytes, to);
        }
    }
    lodgers.iter().zip(places).map(|(lodger, at)| (lodger.thread, retreat[at].0)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALVES: [(NodeId, f64); 2] = [(NodeId(0), 0.5), (NodeId(1), 0.5)];

    fn choose(threads: &[(u64, Option<u32>)], retreat: &[(NodeId, f64)]) -> Vec<u32> {
        let lodger = |(&(mib, warm), id): (&(u64, Option<u32>), u64)| Lodger {
            thread: ThreadId(id),
            bytes: mib << 20,
            warm: warm.map(NodeId),
        };
        let billets = billets(threads.iter().zip(0..).map(lodger).collect(), retreat);
        billets.into_values().map(|node| node.0).collect()
    }

    #[test]
    fn each_node_gets_its_part_of_the_bytes() {
        let threads = [10, 10, 30, 10].map(|mib| (mib, None));
        assert_eq!(choose(&threads, &HALVES), [1, 1, 0, 1]);
        let unequal = [(NodeId(0), 5.0), (NodeId(1), 1.0)];
        assert_eq!(choose(&threads, &unequal).iter().sum::<u32>(), 1);
    }

    #[test]
    fn copies_stay_where_they_are_while_that_is_nearly_even() {
        let threads = [(100, Some(1)), (20, Some(1)), (100, Some(0)), (2, Some(1))];
        assert_eq!(choose(&threads, &HALVES), [1, 1, 0, 1]);
    }

    #[test]
    fn small_copies_make_way_once_for_a_thread_that_has_grown() {
        let threads = [(300, 0), (50, 0), (50, 0), (50, 1), (50, 1)].map(|(m, at)| (m, Some(at)));
        let chosen = choose(&threads, &HALVES);
        assert_eq!(chosen, [0, 1, 1, 1, 1]);
        let moved = Vec::from_iter(threads.iter().zip(&chosen).map(|(it, &at)| (it.0, Some(at))));
        assert_eq!(choose(&moved, &HALVES), chosen);
    }
}
