//! Chooses which of a node's threads each of the planner's orders takes.
//!
//! A thread goes where it has a checkpoint whenever an order there has a place for it. The rest are
//! spread so that each order gets bytes in proportion to its threads, and all finish together.

use crate::wire::control::Order;
use tidewater_model::{NodeId, ThreadId};

#[derive(Clone, Debug)]
pub struct Candidate {
    pub thread: ThreadId,
    pub bytes: u64,
    /// It waits for memory that its node lacks, which `bytes` includes.
    pub is_cramped: bool,
    /// The nodes that hold a checkpoint of it.
    pub warm: Vec<NodeId>,
}

/// The threads for each order, largest first. The orders are all for one job.
pub fn deal(mut candidates: Vec<Candidate>, orders: &[Order]) -> Vec<Vec<ThreadId>> {
    let places = orders.iter().fold(0u64, |sum, order| sum.saturating_add(order.threads));
    // These make the most room for the fewest bytes, since they have yet to fill what they ask for.
    let takes_all =
        places >= candidates.len() as u64 && orders.iter().all(|order| order.bytes == u64::MAX);
    if !takes_all && candidates.iter().any(|candidate| candidate.is_cramped) {
        candidates.retain(|candidate| candidate.is_cramped);
        candidates.truncate(places as usize);
    } else if places < candidates.len() as u64 {
        let (warm, cold): (Vec<_>, Vec<_>) = candidates
            .into_iter()
            .partition(|candidate| orders.iter().any(|order| candidate.warm.contains(&order.to)));
        candidates = sample(warm, places as usize);
        candidates.extend(sample(cold, places as usize - candidates.len()));
    }
    let smallest_bytes = candidates.iter().map(|candidate| candidate.bytes).min().unwrap_or(0);
    candidates.sort_by_key(|candidate| (!candidate.is_cramped, std::cmp::Reverse(candidate.bytes)));

    let mut hands: Vec<(u64, Vec<(u64, ThreadId)>)> = vec![Default::default(); orders.len()];
    let mut warm_counts = Vec::new();
    for only_warm in [true, false] {
        warm_counts = hands.iter().map(|(_, hand)| hand.len()).collect();
        candidates.retain(|candidate| {
            let takes = |&at: &usize| {
                let (order, (bytes, hand)) = (&orders[at], &hands[at]);
                (hand.len() as u64) < order.threads
                    && (*bytes + candidate.bytes / 2 <= order.bytes
                        || (hand.is_empty() && candidate.bytes == smallest_bytes))
                    && (!only_warm || candidate.warm.contains(&order.to))
            };
            let load =
                |at: usize| (hands[at].0 + candidate.bytes) as f64 / orders[at].threads as f64;
            let Some(at) =
                (0..orders.len()).filter(takes).min_by(|&a, &b| load(a).total_cmp(&load(b)))
            else {
                return true;
            };
            hands[at].0 += candidate.bytes;
            hands[at].1.push((candidate.bytes, candidate.thread));
            false
        });
    }
    keep_neighbours_together(
        hands.iter_mut().zip(warm_counts).map(|((_, hand), warm)| &mut hand[warm..]).collect(),
    );
    let largest_first = |(_, mut hand): (u64, Vec<(u64, ThreadId)>)| {
        hand.sort_by_key(|(bytes, _)| std::cmp::Reverse(*bytes));
        hand.into_iter().map(|(_, thread)| thread).collect()
    };
    hands.into_iter().map(largest_first).collect()
}

/// Exchanges threads of equal size among the hands, so that each gets a run of consecutive ranks.
/// Dealt one by one, neighbours would all be parted, and their mail would cross the network.
fn keep_neighbours_together(hands: Vec<&mut [(u64, ThreadId)]>) {
    let mut places: Vec<_> = hands.into_iter().flatten().collect();
    places.sort_by_key(|place| place.0);
    let mut threads: Vec<_> = places.iter().map(|place| **place).collect();
    threads.sort_by_key(|&(bytes, thread)| (bytes, std::cmp::Reverse(thread)));
    places.into_iter().zip(threads).for_each(|(place, thread)| *place = thread);
}

/// Up to `count` of the threads, with sizes in the same mix as the whole, so that memory stays as
/// evenly spread as threads. Those of like size are neighbours in rank, which tend to talk.
fn sample(mut threads: Vec<Candidate>, count: usize) -> Vec<Candidate> {
    let class = |candidate: &Candidate| (candidate.bytes as f64).log(1.5) as u32;
    threads.sort_by_key(|candidate| std::cmp::Reverse((class(candidate), candidate.thread)));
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

    fn check(threads: &[(u64, Option<u32>)], orders: &[(u64, u64)], expected: &[&[u64]]) {
        let candidates = threads.iter().zip(0..).map(|(&(bytes, warm), id)| Candidate {
            thread: ThreadId(id),
            bytes,
            is_cramped: false,
            warm: warm.map(NodeId).into_iter().collect(),
        });
        let orders: Vec<_> = orders
            .iter()
            .zip(0..)
            .map(|(&(threads, bytes), to)| Order {
                id: 0,
                job: JobId(0),
                to: NodeId(to),
                threads,
                bytes,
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
            &[(2, u64::MAX), (2, u64::MAX)],
            &[&[0, 3], &[1, 2]],
        );
    }

    #[test]
    fn a_thread_goes_where_its_checkpoint_is() {
        check(
            &[(9, Some(1)), (8, Some(0)), (2, None)],
            &[(1, u64::MAX), (1, u64::MAX)],
            &[&[1], &[0]],
        );
    }

    #[test]
    fn an_order_for_room_stops_once_it_has_made_enough() {
        check(&[(9, None), (8, None), (2, None)], &[(u64::MAX, 10)], &[&[0, 2]]);
        check(&[(90, None), (8, None), (2, None)], &[(u64::MAX, 10)], &[&[1, 2]]);
        check(&[(90, None), (80, None)], &[(u64::MAX, 10)], &[&[1]]);
    }

    #[test]
    fn an_order_for_room_takes_no_full_thread_while_one_is_waiting() {
        let thread =
            |id| Candidate { thread: ThreadId(id), bytes: 64, is_cramped: id == 1, warm: vec![] };
        let order = Order { id: 0, job: JobId(0), to: NodeId(0), threads: 3, bytes: 200 };
        assert_eq!(deal(Vec::from_iter((0..3).map(thread)), &[order]), [[ThreadId(1)]]);
    }

    #[test]
    fn half_the_threads_take_half_the_memory() {
        let sizes = [1, 1, 1, 1, 100, 100].map(|bytes| (bytes, None));
        check(&sizes, &[(3, u64::MAX)], &[&[5, 3, 2]]);
    }
}
