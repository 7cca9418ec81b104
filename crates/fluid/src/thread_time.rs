//! What the model's threads do with their time, by the rules that real nodes and leaders use.

use crate::World;
use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_model::thread_time::{State, Times};
use tidewater_protocol::contention::Contention;
use tidewater_protocol::wire::control::Spare;

#[derive(Default)]
pub struct ThreadTimes {
    read_at: Duration,
    /// By node and job, a worker's CPU time and runnable time at the last reading.
    workers: BTreeMap<(usize, JobId), [Duration; 2]>,
    totals: Vec<Times>,
}

impl ThreadTimes {
    /// Each tenant's totals. A thread that is not runnable is taken to have waited as it does now.
    pub fn read(&mut self, world: &World) -> &[Times] {
        let period_us = (world.now - replace(&mut self.read_at, world.now)).as_micros() as u64;
        let (before, mut spare) = (take(&mut self.workers), Spare::default());
        let mut grown = vec![Times::default(); world.weights.len()];
        for (index, node) in world.nodes.iter().enumerate() {
            let (mut contention, mut queues) = (Contention::default(), Vec::new());
            for (&job, worker) in &node.workers {
                let (tenant, now) =
                    (world.jobs[&job].job.tenant, [worker.cpu_time, worker.runnable_time]);
                let was = before.get(&(index, job)).copied().unwrap_or_default();
                self.workers.insert((index, job), now);
                let [cpu_us, runnable_us] =
                    [0, 1].map(|at| now[at].saturating_sub(was[at]).as_micros() as u64);
                let (times, queued_us) =
                    (&mut grown[tenant.0 as usize], runnable_us.saturating_sub(cpu_us));
                times[State::Running] += cpu_us;
                let mut free_us = 0;
                for thread in &worker.threads {
                    match thread.wanted_bytes {
                        _ if node.is_struck => times[State::Recovery] += period_us,
                        _ if thread.can_run(world.now) => free_us += period_us,
                        0 => times[State::Move] += period_us,
                        _ => times[State::Memory] += period_us,
                    }
                }
                times[State::Peer] += free_us.saturating_sub(cpu_us + queued_us);
                contention.add(tenant, cpu_us, queued_us);
                queues.push((tenant, queued_us));
            }
            let is_up = node.member.session.is_some() && !node.is_struck;
            let here = contention.close(
                period_us,
                f64::from(is_up) * node.member.spec.cpus * node.delivers,
                0,
            );
            spare.idle_millicpus += here.idle_millicpus;
            spare.queued_millithreads += here.queued_millithreads;
            for (tenant, queued_us) in queues {
                grown[tenant.0 as usize] += contention.blame(tenant, queued_us);
            }
        }
        for (job, thread) in &world.homeless {
            let state = if thread.cpu_s > 0.0 { State::Recovery } else { State::Start };
            grown[world.jobs[job].job.tenant.0 as usize][state] += period_us;
        }
        self.totals.resize(grown.len(), Times::default());
        self.totals.iter_mut().zip(grown).for_each(|(sum, it)| *sum += spare.blame_placement(it));
        &self.totals
    }
}
