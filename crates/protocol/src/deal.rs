//! Chooses which of a node's threads each of the planner's orders takes.
//!
//! An order takes the threads that it names. Any other thread goes where it has a checkpoint whenever an order there has a place for it. The rest are
//! spread so that each order gets bytes in proportion to its threads, and all finish together.

use crate::wire::control::{Order, ThreadLoad};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use tidewater_model::{NodeId, NodeSpec, ThreadId};

/// A node reports at most this many threads by name for their memory, and half as many for their work.
const MOST_NOTABLE: u64 = 64;

#[derive(Clone, Debug)]
pub struct Candidate {
    pub thread: ThreadId,
    pub bytes: u64,
    /// It waits for memory that its node lacks, which `bytes` includes.
    pub is_cramped: bool,
    /// The planner knows of it by name. It goes unnamed only if there is no other.
    pub is_notable: bool,
    /// The nodes that hold a checkpoint of it.
    pub warm: Vec<NodeId>,
}

/// Whether a thread is so large a part of its node that the planner should hear of it by name.
pub fn is_notable(cpus: f64, bytes: u64, node: &NodeSpec) -> bool {
    cpus * (MOST_NOTABLE / 2) as f64 >= node.cpus || bytes >= node.memory_bytes / MOST_NOTABLE
}

impl Candidate {
    pub fn new(load: ThreadLoad, node: &NodeSpec) -> Self {
        let bytes = load.bytes.saturating_add(load.wanted_bytes);
        Self {
            thread: load.thread,
            bytes,
            is_cramped: load.wanted_bytes > 0,
            is_notable: is_notable(load.cpus, bytes, node),
            warm: load.warm,
        }
    }
}

/// The threads for each order, largest first. The orders are all for one job.
pub fn deal(mut candidates: Vec<Candidate>, orders: &[Order]) -> Vec<Vec<ThreadId>> {
    let mut hands: Vec<(u64, Vec<(u64, ThreadId)>)> = vec![Default::default(); orders.len()];
    // The place of a named thread that has gone is not filled.
    let mut places =
        Vec::from_iter(orders.iter().map(|it| it.threads.saturating_sub(it.named.len() as u64)));
    candidates.retain(|candidate| {
        let at = orders.iter().position(|order| order.named.contains(&candidate.thread));
        at.inspect(|&at| hands[at].0 += candidate.bytes)
            .inspect(|&at| hands[at].1.push((candidate.bytes, candidate.thread)))
            .is_none()
    });
    let mut candidates = choose(candidates, places.clone(), orders);
    candidates.sort_by_key(|candidate| (!candidate.is_cramped, Reverse(candidate.bytes)));

    let mut warm_counts = Vec::new();
    for only_warm in [true, false] {
        warm_counts = hands.iter().map(|(_, hand)| hand.len()).collect();
        candidates.retain(|candidate| {
            let takes = |&at: &usize| {
                places[at] > 0 && (!only_warm || candidate.warm.contains(&orders[at].to))
            };
            let load =
                |at: usize| (hands[at].0 + candidate.bytes) as f64 / orders[at].threads as f64;
            let Some(at) =
                (0..orders.len()).filter(takes).min_by(|&a, &b| load(a).total_cmp(&load(b)))
            else {
                return true;
            };
            places[at] -= 1;
            hands[at].0 += candidate.bytes;
            hands[at].1.push((candidate.bytes, candidate.thread));
            false
        });
    }
    keep_neighbours_together(
        hands.iter_mut().zip(warm_counts).map(|((_, hand), warm)| &mut hand[warm..]).collect(),
    );
    let largest_first = |(_, mut hand): (u64, Vec<(u64, ThreadId)>)| {
        hand.sort_by_key(|(bytes, _)| Reverse(*bytes));
        hand.into_iter().map(|(_, thread)| thread).collect()
    };
    hands.into_iter().map(largest_first).collect()
}

/// A thread for each of the orders' places. Those that wait for memory go first, since they make the most room for
/// the fewest bytes. Each order then chooses among those that have a checkpoint where it goes. One that is warm
/// only for an order that is full would be sent whole, in the place of one that is warm for another.
fn choose(
    mut candidates: Vec<Candidate>,
    mut places: Vec<u64>,
    orders: &[Order],
) -> Vec<Candidate> {
    let count = places.iter().sum::<u64>() as usize;
    let rank = |it: &Candidate| (it.is_notable, !it.is_cramped);
    candidates.sort_by_key(rank);
    let mut chosen = Vec::new();
    for alike in candidates.chunk_by(|a, b| rank(a) == rank(b)) {
        let mut others = alike.to_vec();
        for (order, places) in orders.iter().zip(&mut places) {
            let warm = others.iter().filter(|it| it.warm.contains(&order.to)).cloned().collect();
            let taken = sample(warm, (*places as usize).min(count - chosen.len()));
            let ids = BTreeSet::from_iter(taken.iter().map(|it| it.thread));
            others.retain(|it| !ids.contains(&it.thread));
            *places -= taken.len() as u64;
            chosen.extend(taken);
        }
        chosen.extend(sample(others, count - chosen.len()));
    }
    chosen
}

/// Exchanges threads of equal size among the hands, so that each gets a run of consecutive ranks.
/// Dealt one by one, neighbours would all be parted, and their mail would cross the network.
fn keep_neighbours_together(hands: Vec<&mut [(u64, ThreadId)]>) {
    let mut places: Vec<_> = hands.into_iter().flatten().collect();
    places.sort_by_key(|place| place.0);
    let mut threads: Vec<_> = places.iter().map(|place| **place).collect();
    threads.sort_by_key(|&(bytes, thread)| (bytes, Reverse(thread)));
    places.into_iter().zip(threads).for_each(|(place, thread)| *place = thread);
}

/// Up to `count` of the threads, with sizes in the same mix as the whole, so that memory stays as
/// evenly spread as threads. Those of like size are neighbours in rank, which tend to talk.
fn sample(mut threads: Vec<Candidate>, count: usize) -> Vec<Candidate> {
    let count = count.min(threads.len());
    let class = |candidate: &Candidate| (candidate.bytes as f64).log(1.5) as u32;
    threads.sort_by_key(|candidate| Reverse((class(candidate), candidate.thread)));
    let (mut seen, mut chosen) = (0, Vec::new());
    for alike in threads.chunk_by(|a, b| class(a) == class(b)) {
        seen += alike.len();
        let due = (seen * count + threads.len() / 2) / threads.len();
        chosen.extend(alike.iter().take(due - chosen.len()).cloned());
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::JobId;

    fn check(threads: &[(u64, Option<u32>)], orders: &[(u64, &[u64])], expected: &[&[u64]]) {
        let candidates = threads.iter().zip(0..).map(|(&(bytes, warm), id)| Candidate {
            thread: ThreadId(id),
            bytes,
            is_cramped: false,
            is_notable: bytes >= 1000,
            warm: warm.map(NodeId).into_iter().collect(),
        });
        let orders: Vec<_> = orders
            .iter()
            .zip(0..)
            .map(|(&(threads, named), to)| Order {
                id: 0,
                job: JobId(0),
                to: NodeId(to),
                threads,
                named: named.iter().copied().map(ThreadId).collect(),
                is_exact: false,
            })
            .collect();
        let hands: Vec<Vec<_>> = deal(candidates.collect(), &orders)
            .iter()
            .map(|hand| hand.iter().map(|id| id.0).collect())
            .collect();
        assert_eq!(hands, expected);
    }

    #[test]
    fn an_emptied_node_spreads_its_bytes_evenly() {
        check(
            &[(9, None), (8, None), (2, None), (1, None)],
            &[(2, &[]), (2, &[])],
            &[&[0, 3], &[1, 2]],
        );
    }

    #[test]
    fn a_thread_goes_where_its_checkpoint_is() {
        check(&[(9, Some(1)), (8, Some(0)), (2, None)], &[(1, &[]), (1, &[])], &[&[1], &[0]]);
    }

    #[test]
    fn an_order_for_few_of_its_warm_threads_makes_no_other_send_a_cold_one() {
        let threads = [0, 0, 1, 1, 1, 1].map(|warm| (8, Some(warm)));
        check(&threads, &[(2, &[]), (1, &[])], &[&[1, 0], &[5]]);
    }

    #[test]
    fn a_notable_thread_goes_only_by_name_or_as_a_last_resort() {
        let threads = [(2000, None), (1000, None), (2, None)];
        check(&threads, &[(1, &[])], &[&[2]]);
        check(&threads, &[(1, &[1]), (1, &[])], &[&[1], &[2]]);
        check(&threads, &[(3, &[])], &[&[0, 1, 2]]);
        check(&threads, &[(1, &[7])], &[&[]]);
    }

    #[test]
    fn an_order_for_room_takes_no_full_thread_while_one_is_waiting() {
        let thread = |id| Candidate {
            thread: ThreadId(id),
            bytes: 64,
            is_cramped: id == 1,
            is_notable: false,
            warm: vec![],
        };
        let order = Order {
            id: 0,
            job: JobId(0),
            to: NodeId(0),
            threads: 1,
            named: vec![],
            is_exact: false,
        };
        assert_eq!(deal(Vec::from_iter((0..3).map(thread)), &[order]), [[ThreadId(1)]]);
    }

    #[test]
    fn half_the_threads_take_half_the_memory() {
        let sizes = [1, 1, 1, 1, 100, 100].map(|bytes| (bytes, None));
        check(&sizes, &[(3, &[])], &[&[5, 3, 2]]);
    }
}
