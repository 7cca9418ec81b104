//! Forces moves at random instants.

use super::{DEADLINE, TestCluster};
use rand::{Rng, seq::IndexedRandom};
use std::{
    thread,
    time::{Duration, Instant},
};
use tidewater_model::{JobId, api::JobInfo};

const MOST_MOVERS: u64 = 8;

impl TestCluster {
    /// Sends each rank to one random node after another until the job ends, and returns the job,
    /// whose `moves` says how often that worked. Every move must succeed.
    pub fn shuffle(&self, job: JobId) -> JobInfo {
        let ranks = self.client().job(job).unwrap().ranks;
        let movers = ranks.min(MOST_MOVERS);
        thread::scope(|scope| {
            for mover in 0..movers {
                // No two movers share a rank, or they would fight over where it goes.
                let ranks: Vec<_> = (mover..ranks).step_by(movers as usize).collect();
                let rng = tidewater_seed::rng();
                scope.spawn(move || self.keep_moving(job, &ranks, rng));
            }
        });
        self.ended(job)
    }

    fn keep_moving(&self, job: JobId, ranks: &[u64], mut rng: impl Rng) {
        let (client, deadline) = (self.client(), Instant::now() + DEADLINE);
        let has_ended = || client.job(job).unwrap().state.has_ended();
        while !has_ended() {
            assert!(
                Instant::now() < deadline,
                "job {job} has not ended: {:?}",
                client.threads(job)
            );
            thread::sleep(Duration::from_micros(rng.random_range(0..3000)));
            let rank = *ranks.choose(&mut rng).unwrap();
            let to = &self.layout().nodes.choose(&mut rng).unwrap().name;
            if let Err(error) = client.move_threads(job, to, Some(vec![rank])) {
                assert!(has_ended(), "cannot move rank {rank} to {to}: {error}");
            }
        }
    }
}
