//! Judges node by node whether a job's threads fit in an empty cluster.

use crate::planner::MOST_THREADS_OF_A_JOB;
use std::collections::BTreeMap;
use tidewater_model::{Cpu, CpuNeed, Job, MOST_FIXED_THREADS, NodeSpec};

/// How many nodes there are of each size and processor.
#[derive(Clone, Debug, Default)]
pub struct Sizes(BTreeMap<(u64, Cpu), u64>);

impl<'a> FromIterator<&'a NodeSpec> for Sizes {
    fn from_iter<I: IntoIterator<Item = &'a NodeSpec>>(nodes: I) -> Self {
        let mut counts = BTreeMap::new();
        nodes.into_iter().for_each(|it| *counts.entry((it.memory_bytes, it.cpu)).or_default() += 1);
        Self(counts)
    }
}

impl Sizes {
    /// How many of the job's threads could start.
    pub fn places(&self, job: &Job) -> u64 {
        let is_fixed = job.spec.ranks > MOST_FIXED_THREADS && job.spec.has_fixed_programs();
        let most = if is_fixed { MOST_FIXED_THREADS } else { MOST_THREADS_OF_A_JOB };
        let each = |bytes: u64| (bytes / job.birth_bytes.max(1)).min(most);
        self.meeting(job.cpu).map(|(bytes, nodes)| nodes * each(bytes)).sum()
    }

    /// How much other jobs may hold, wherever it lies, with room left for so many threads of this size.
    /// `None` if there is no room even without them.
    pub fn spare_bytes(&self, cpu: CpuNeed, threads: u64, each_bytes: u64) -> Option<u64> {
        let each_bytes = each_bytes.max(1);
        let large = || self.meeting(cpu).filter(|(bytes, _)| *bytes >= each_bytes);
        let places: u64 = large().map(|(bytes, nodes)| nodes * (bytes / each_bytes)).sum();
        // A node loses its first place once its remainder is passed, and each other to a whole thread's size.
        let mut to_lose = places.checked_sub(threads)? + 1;
        let mut remainders = Vec::from_iter(large().map(|(bytes, n)| (bytes % each_bytes, n)));
        remainders.sort();
        let mut spare_bytes = 0;
        for (bytes, nodes) in remainders {
            spare_bytes += bytes * nodes.min(to_lose);
            to_lose = to_lose.saturating_sub(nodes);
        }
        Some(spare_bytes + to_lose * each_bytes)
    }

    fn meeting(&self, need: CpuNeed) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter().filter(move |(it, _)| it.1.meets(need)).map(|(it, &nodes)| (it.0, nodes))
    }
}

#[test]
fn what_others_may_hold_leaves_room_however_it_lies() {
    let cpu = Cpu { kind: 1, level: 1, can_mask: false };
    let sizes = Sizes([((10, cpu), 2), ((23, cpu), 1), ((5, cpu), 9)].into());
    let spare = |threads| sizes.spare_bytes(CpuNeed::Kind(1), threads, 7);
    assert_eq!([6, 5, 4, 3, 2].map(spare), [None, Some(2), Some(5), Some(8), Some(15)]);
}
