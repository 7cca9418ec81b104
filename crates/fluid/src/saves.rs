//! Checkpoints on the holders that real nodes would choose. They take no time.

use crate::node::Thread;
use crate::world::World;
use tidewater_model::{JobId, NodeId, ThreadKey};
use tidewater_protocol::billets::{Lodger, billets};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::holders::Roster;

impl World {
    /// Checkpoints each of the job's threads that is not on its way to another node.
    pub fn save(&mut self, job: JobId) {
        let mut roster = Roster::new(false);
        roster.update(self.nodes.iter().map(|node| node.member.clone()));
        for node in &mut self.nodes {
            let Some(worker) = node.workers.get_mut(&job) else { continue };
            let (here, retreat) = (node.member.id, self.planner.retreat(node.member.id, job));
            let lodger = |thread: &Thread| Lodger {
                thread: thread.id,
                bytes: thread.bytes,
                warm: retreat.iter().map(|(to, _)| *to).find(|to| thread.holders.contains(to)),
            };
            let billets = billets(worker.threads.iter().map(lodger).collect(), &retreat);
            for thread in worker.threads.iter_mut().filter(|thread| thread.bound_for.is_none()) {
                let (key, billet) = (ThreadKey { job, thread: thread.id }, billets.get(&thread.id));
                let holder = |&node: &NodeId| Holder { node, disk: 0, boot: 0 };
                let current = Vec::from_iter(thread.holders.iter().map(holder));
                let chosen =
                    roster.choose(key, here, &current, billet.copied(), &retreat, |_| true);
                let Some(chosen) = chosen else { continue };
                for holder in chosen.iter().filter(|holder| holder.node != here) {
                    let part =
                        if current.contains(holder) { self.jobs[&job].rewritten } else { 1.0 };
                    node.sent.bytes_replicated += (part * thread.bytes as f64) as u64;
                }
                thread.saved_cpu_s = thread.cpu_s;
                thread.holders = chosen.iter().map(|holder| holder.node).collect();
            }
        }
    }
}
