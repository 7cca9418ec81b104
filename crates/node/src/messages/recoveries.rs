//! Tells a worker that threads of its job have been given up for lost, at a pace that it can bear.
//!
//! Each of its threads then asks every receiver whether it has rolled back. If all nodes did that at
//! once, and again for each further loss, the mail could cost busy nodes their leases, which would be
//! further losses. So the news waits for a while that is drawn at random, and takes later news along.
//!
//! Invariant: the newest count is always told in the end. Until then mail is only delayed.

use crate::hosting::jobs::Hosted;
use crate::session::Session;
use std::time::{Duration, Instant};
use tidewater_model::JobId;
use tidewater_protocol::wire::worker::ToWorker;

/// Several times what one thread's questions and their answers cost.
const CPU_PER_THREAD: Duration = Duration::from_micros(400);
const LONGEST_SPREAD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Recoveries {
    /// The newest that a controller has said.
    pub count: u64,
    is_due: bool,
    told_at: Option<Instant>,
}

impl Session {
    /// The job must be hosted.
    pub fn on_recoveries(&mut self, job: JobId, count: u64) {
        let cpus = self.node.spec.cpus;
        let hosted = self.hosted(job);
        let news = &mut hosted.recoveries;
        if std::mem::replace(&mut news.count, count) == count
            || std::mem::replace(&mut news.is_due, true)
        {
            return;
        }
        let spread_s = CPU_PER_THREAD.as_secs_f64() * hosted.threads.len() as f64 / cpus;
        let spread = Duration::from_secs_f64(spread_s.min(LONGEST_SPREAD.as_secs_f64()));
        let rest = news.told_at.map_or(Duration::ZERO, |at| spread.saturating_sub(at.elapsed()));
        self.handle.post_after(rest.max(spread.mul_f64(rand::random())), move |session| {
            let Some(Hosted { recoveries: news, .. }) = session.jobs.get_mut(&job) else { return };
            (news.is_due, news.told_at) = (false, Some(Instant::now()));
            let count = news.count;
            session.tell_worker(job, ToWorker::Recoveries(count));
        });
    }
}
