//! Puts a job that always prints the same through moves, and then through crashes.

use super::TestCluster;
use tidewater_client::Launch;

const MOVES: u64 = 100;
/// Printed before a crash, so that there is something to replay.
const LINES_BEFORE_CRASH: usize = 12;

impl TestCluster {
    /// Returns what the job prints in a calm run, which every other run must print too.
    pub fn repeats_through_moves_and_crashes(&self, job: &Launch) -> String {
        let calm = self.succeeded(self.submit(job));
        let mut moves = 0;
        while moves < MOVES {
            let id = self.submit(job);
            moves += self.shuffle(id).moves;
            assert_eq!(self.succeeded(id), calm);
        }
        for rank in 0..job.ranks.min(2) {
            while !self.crashes_under(job, rank, &calm) {}
        }
        calm
    }

    /// Runs the job and kills the node of one rank. Returns whether that was in time to matter.
    fn crashes_under(&self, job: &Launch, rank: u64, expected: &str) -> bool {
        let id = self.submit(job);
        self.lines(id, LINES_BEFORE_CRASH);
        let threads = self.client().threads(id).unwrap();
        let node = threads.into_iter().find(|it| it.rank == Some(rank)).and_then(|it| it.node);
        node.iter().for_each(|node| self.kill(node).unwrap());
        let was_running = self.stdout(id).len() < expected.len();
        node.iter().for_each(|node| self.restart(node).unwrap());
        assert_eq!(self.succeeded(id), expected);
        self.wait_until_up().unwrap();
        node.is_some() && was_running
    }
}
