//! Lets large jobs of several tenants that arrive together be placed together.
//!
//! Placed one by one, each would be spread for its share of that instant, and be shrunk as soon as
//! the next came. Those that follow another closely wait for a lull, and are then placed with one
//! another's demand in view. The first cannot be told from a lone job. It waits only if it would have
//! the cluster to itself, and for a tenth of the time that it would take to move its threads again.

use crate::parameters::{MOVE_CPU_S, TOLERANCE, ratio};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{JobId, TenantId};

/// Fewer threads than this are soon moved again.
pub const LARGE_JOB: u64 = 1000;
/// The crowd has all come when no large job has for this long,
const LULL: Duration = Duration::from_millis(150);
/// and nobody waits for longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Crowd {
    /// When the last large job came, and whose it was.
    latest: Option<(Duration, TenantId)>,
    members: BTreeMap<JobId, Member>,
}

#[derive(Debug)]
struct Member {
    tenant: TenantId,
    ranks: u64,
    /// It waits until then even if no other job comes.
    expects_others_until: Duration,
    /// `None` once it has been let go.
    waits_until: Option<Duration>,
}

impl Crowd {
    /// Whether a job that asks to be placed should ask again later. `idle_cpus` gives the cluster's
    /// CPUs if most of them are idle.
    pub fn holds_back(
        &mut self,
        now: Duration,
        (job, tenant): (JobId, TenantId),
        ranks: u64,
        idle_cpus: impl FnOnce() -> Option<f64>,
    ) -> bool {
        if ranks < LARGE_JOB {
            return false;
        }
        let arriving = |latest: Option<(Duration, _)>| latest.filter(|(at, _)| now < *at + LULL);
        let member = self.members.entry(job).or_insert_with(|| {
            let before = arriving(self.latest.replace((now, tenant)));
            let follows = before.is_some_and(|(_, other)| other != tenant);
            let moving_s = ratio(ranks as f64 * MOVE_CPU_S, idle_cpus().unwrap_or(0.0));
            let patience = Duration::from_secs_f64(TOLERANCE * moving_s);
            let waits_until = (follows || patience > LULL).then_some(now + LONGEST_WAIT);
            Member { tenant, ranks, expects_others_until: now + patience, waits_until }
        });
        let is_over = now >= member.expects_others_until && arriving(self.latest).is_none();
        member.waits_until.take_if(|until| now >= *until || is_over);
        member.waits_until.is_some()
    }

    pub fn forget(&mut self, job: JobId) {
        self.members.remove(&job);
    }

    /// The tenant and the ranks of each job that waits.
    pub fn waiting(&self) -> impl Iterator<Item = (TenantId, u64)> {
        let waiting = self.members.values().filter(|member| member.waits_until.is_some());
        waiting.map(|member| (member.tenant, member.ranks))
    }
}
