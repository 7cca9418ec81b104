//! Ranks that spawn short children and join them, over and over.
//!
//! Invariant: a rank has its next children only once all of its last have ended.

use crate::node::Thread;
use crate::work::Habit;
use crate::world::{BIRTH_BYTES, World};
use std::collections::BTreeSet;
use tidewater_model::{JobId, ThreadId, ThreadKey};

impl World {
    pub(crate) fn spawn_and_join(&mut self) {
        let spawning = self.jobs.iter().filter_map(|(&job, running)| match running.habit {
            Habit::Spawning { children, cpu_s } => Some((job, children, cpu_s)),
            _ => None,
        });
        for (job, children, cpu_s) in Vec::from_iter(spawning) {
            self.turn_over(job, children, cpu_s);
        }
    }

    fn turn_over(&mut self, job: JobId, children: u64, cpu_s: f64) {
        let homeless = self.homeless.iter().filter(|(of, _)| *of == job);
        let mut joining = BTreeSet::from_iter(homeless.filter_map(|(_, thread)| thread.parent));
        let mut ranks = Vec::new();
        for node in &mut self.nodes {
            let is_up = node.is_up();
            let Some(worker) = node.workers.get_mut(&job) else { continue };
            for ended in
                worker.threads.extract_if(.., |it| it.parent.is_some() && it.cpu_s >= cpu_s)
            {
                self.planner.end(ThreadKey { job, thread: ended.id });
                worker.waits += 1.0;
            }
            for thread in &worker.threads {
                match thread.parent {
                    Some(parent) => drop(joining.insert(parent)),
                    None if is_up && thread.can_run(self.now) => {
                        ranks.push((thread.id, node.member.id));
                    }
                    None => {}
                }
            }
            if worker.threads.is_empty() {
                node.workers.remove(&job);
            }
        }
        for (rank, home) in ranks.into_iter().filter(|(rank, _)| !joining.contains(rank)) {
            for _ in 0..children {
                let Ok(node) = self.planner.place_spawn(self.now, job, home) else { break };
                self.next_child += 1;
                let id = ThreadId(self.next_child);
                self.house(
                    node,
                    job,
                    Thread { id, parent: Some(rank), ..Thread::newborn(BIRTH_BYTES) },
                );
            }
        }
    }
}
