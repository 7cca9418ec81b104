//! A tenant, `mallory`, whose program has taken over its worker. `SECURITY.md` lists what must hold.
//!
//! Each test ends by checking on a bystander, who has been running on the same nodes throughout.

mod api;
mod channel;
mod deadlines;
mod lies;
mod links;
mod peers;
mod resources;
mod sandbox;

use crate::support::{
    TestCluster, launch,
    programs::{behave, compiled},
    until,
};
use std::{fs, time::Duration};
use tidewater_client::Launch;
use tidewater_local::Layout;
use tidewater_model::JobId;

struct Scene {
    cluster: TestCluster,
    /// Two threads that count.
    bystander: JobId,
    sessions: Vec<Option<u32>>,
}

impl Scene {
    /// One node, and a small quota for mallory.
    fn start() -> Self {
        Self::with(1, "--max-threads 8 --max-memory 64MiB --max-storage 64MiB", |_| ())
    }

    fn with(nodes: usize, quota: &str, adjust: impl FnOnce(&mut Layout)) -> Self {
        let cluster = TestCluster::with(nodes, adjust).letting_workers_crash();
        cluster.tidewater(&format!("tenant add mallory {quota}")).ok();
        let counting = launch(&behave(), 2, &["count", "1000000", "20"]);
        let checkpoint_every = Some(Duration::from_secs(1));
        let bystander = cluster.submit(&Launch { checkpoint_every, ..counting });
        cluster.running(bystander);
        Self { sessions: sessions(&cluster), cluster, bystander }
    }

    fn attack(&self, args: &[&str]) -> JobId {
        self.cluster.submit(&hostile(args))
    }

    /// The pids of the job's workers.
    fn workers(&self, job: JobId) -> Vec<u32> {
        let is_its = |pid: &u32| {
            let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            command.contains(&job.to_string())
        };
        let nodes = self.cluster.layout().nodes.iter();
        nodes.flat_map(|node| self.cluster.workers(&node.name)).filter(is_its).collect()
    }

    fn has_logged(&self, words: &str) -> bool {
        let log = |name| fs::read_to_string(self.cluster.log_of(name)).unwrap();
        self.cluster.layout().nodes.iter().any(|node| log(&node.name).contains(words))
    }

    /// Waits until a node says that it has killed the job's worker for this, and ends the job.
    #[track_caller]
    fn caught(&self, job: JobId, offence: &str) {
        let sentence = format!("the worker of job {job} {offence}");
        until(&sentence, || self.has_logged(&sentence));
        self.end(job);
    }

    /// It takes a second cancel, since a worker may have sent output that can never be stored.
    #[track_caller]
    fn end(&self, job: JobId) {
        self.cluster.client().begin_cancel(job, false).unwrap();
        self.cluster.client().cancel(job).unwrap();
        until("its workers are gone", || self.workers(job).is_empty());
    }

    /// The bystander can still start, message, checkpoint and spawn, and has counted without a slip.
    #[track_caller]
    fn assert_unharmed(&self) {
        let cluster = &self.cluster;
        let ring = cluster.submit(&launch(&compiled("ring.c"), 3, &["50"]));
        assert_eq!(cluster.succeeded(ring).matches("ok\n").count(), 3);
        cluster.next_lines(self.bystander, 10);
        for rank in 0..2 {
            let count = String::from_utf8(cluster.stdout_of(self.bystander, rank)).unwrap();
            assert!(count.lines().zip(0..).all(|(line, n)| line == n.to_string()), "{count}");
        }
        for thread in cluster.running(self.bystander) {
            assert!(thread.moves > 0 || thread.epoch == 2, "it was restored: {thread:?}");
        }
        assert_eq!(sessions(cluster), self.sessions, "a node lost its lease");
        assert!(cluster.take_exits().is_empty());
    }
}

fn hostile(args: &[&str]) -> Launch {
    let tenant = Some("mallory".into());
    Launch { tenant, checkpoint_every: None, ..launch(&compiled("hostile.c"), 1, args) }
}

fn sessions(cluster: &TestCluster) -> Vec<Option<u32>> {
    cluster.client().nodes().unwrap().iter().map(|node| node.session).collect()
}
