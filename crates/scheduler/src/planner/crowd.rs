//! Lets large jobs of several tenants that arrive together be placed together.
//!
//! Placed one by one, each would be spread for its share of that instant, and be shrunk as soon as
//! the next came. The first cannot be told from a lone job, and never waits. Those that follow it
//! closely wait for a lull, and are then placed with one another's demand in view.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{JobId, TenantId};

/// Fewer threads than this are soon moved again.
const LARGE_JOB: u64 = 1000;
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
    /// `None` once it has been let go.
    waits_until: Option<Duration>,
}

impl Crowd {
    /// Whether a job that asks to be placed should ask again later.
    pub fn holds_back(&mut self, now: Duration, job: JobId, tenant: TenantId, ranks: u64) -> bool {
        if ranks < LARGE_JOB {
            return false;
        }
        let arriving = |latest: Option<(Duration, _)>| latest.filter(|(at, _)| now < *at + LULL);
        let member = self.members.entry(job).or_insert_with(|| {
            let before = arriving(self.latest.replace((now, tenant)));
            let follows = before.is_some_and(|(_, other)| other != tenant);
            Member { tenant, ranks, waits_until: follows.then_some(now + LONGEST_WAIT) }
        });
        member.waits_until.take_if(|until| now >= *until || arriving(self.latest).is_none());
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
