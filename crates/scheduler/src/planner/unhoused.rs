//! Chooses a node for a lost thread that has proved too large for the one that it was given.
//!
//! Invariant: the thread is not left waiting merely because free memory is scattered. Only a node
//! that owns a thread asks for room to be made, so the thread goes to one even if none has room yet.

use super::{Planner, Wait};
use std::cmp::Reverse;
use std::time::Duration;
use tidewater_model::units::Size;
use tidewater_model::{Epoch, JobId, NodeId};

impl Planner {
    /// `epoch` is the thread's, which rises with each try.
    pub fn place_unhoused(
        &mut self,
        now: Duration,
        job: JobId,
        bytes: u64,
        epoch: Epoch,
    ) -> Result<NodeId, Wait> {
        let need = self.books.jobs.get(&job).ok_or(Wait::Unknown)?.need;
        let mut nodes = Vec::from_iter(self.books.nodes.iter().filter(|(_, node)| {
            let is_large_enough = node.spec.memory_bytes >= bytes && node.threads_left(job) > 0;
            is_large_enough && !node.draining && node.spec.cpu.meets(need)
        }));
        nodes.sort_by_cached_key(|(_, node)| Reverse(node.free_bytes()));
        let none = Wait::NoMemory { threads: 1, each: Size(bytes), fit: 0 };
        let (_, roomiest) = nodes.first().ok_or(none)?;
        // The roomiest may be full of threads that fit nowhere else, so others get their turns.
        let turn = if roomiest.has_room(job, bytes) { 0 } else { scatter(epoch, nodes.len()) };
        let node = *nodes[turn].0;
        self.books.book(now, job, node, 1, bytes);
        Ok(node)
    }
}

/// A number below `count`. Epochs rise by a fixed step, which must not keep to a few of them.
fn scatter(epoch: Epoch, count: usize) -> usize {
    (epoch.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % count
}
