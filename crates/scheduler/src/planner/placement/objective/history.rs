//! What has been measured over many plans, and corrects the price where prediction alone would be wrong.

use crate::parameters::{HORIZON_S, LAG_BOUND_S, MEMORY_S, TOLERANCE, ratio, smooth};
use crate::planner::survey::{Standing, Survey, Work};
use std::collections::BTreeMap;
use std::mem::take;
use tidewater_model::{JobId, NodeId, TenantId};

/// A job that uses less than this part of its due is held up by something that more room would not mend.
const LEAST_EFFICIENCY: f64 = 2.0 / 3.0;
/// How many times as long as they have lasted these are expected to go on.
const LACK_LASTS: f64 = 4.0;
const CROWDING_LASTS: f64 = 16.0;

/// Each map forgets what the last survey did not have.
#[derive(Debug, Default)]
pub struct History {
    /// The seconds of its share that each tenant has missed in about the last window. Its lag leaves out
    /// what all contenders miss alike, as they do when CPU stands idle.
    missed_s: BTreeMap<TenantId, f64>,
    efficiencies: BTreeMap<JobId, f64>,
    /// For how long each job has seemed to wait for its links.
    waited_s: BTreeMap<JobId, f64>,
    outlooks: BTreeMap<NodeId, Outlook>,
}

/// What the price says of a node in one plan.
pub struct Signs {
    pub lacks: bool,
    pub is_crowded: bool,
    pub is_short: bool,
}

/// How long a node's lack of CPU and its unevenness are expected to last.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlook {
    pub lack_s: f64,
    pub uneven_s: f64,
}

impl History {
    pub fn follow_service(&mut self, survey: &Survey, elapsed_s: f64) {
        let before = take(&mut self.missed_s);
        for tenant in survey.tenants.iter().filter(|it| it.demand > 0.0) {
            let mut missed_s = before.get(&tenant.id).copied().unwrap_or(0.0);
            let window_s = HORIZON_S * tenant.treatment.shortfall().max(-TOLERANCE);
            smooth(&mut missed_s, window_s, elapsed_s, HORIZON_S);
            self.missed_s.insert(tenant.id, missed_s);
        }
        let before = take(&mut self.efficiencies);
        for job in survey.jobs.iter().filter(|job| job.is_paced() && job.nodes > 1) {
            let mut efficiency = before.get(&job.id).copied().unwrap_or(1.0);
            let due_cpus = job.demand * survey.tenants[job.tenant].pace();
            let now = ratio(job.used, due_cpus).clamp(LEAST_EFFICIENCY, 1.0 + TOLERANCE);
            if !(job.young || job.is_unmeasured || job.is_disturbed) {
                smooth(&mut efficiency, now, elapsed_s, MEMORY_S / 2.0);
            }
            self.efficiencies.insert(job.id, efficiency);
        }
        let before = take(&mut self.waited_s);
        let waits = |job: &&Work| survey.unlinked_speed_up(job) > 1.0 + TOLERANCE / 2.0;
        for job in survey.jobs.iter().filter(waits) {
            self.waited_s.insert(job.id, before.get(&job.id).unwrap_or(&0.0) + elapsed_s);
        }
    }

    /// A trouble is expected to last a few times as long as it has. So a passing one moves nothing, and a lasting
    /// one costs little more than it had to. Its time counts only while it is felt: a tenant is short, and threads queue.
    pub fn follow_sites(
        &mut self,
        survey: &Survey,
        signs: impl Iterator<Item = Signs>,
        elapsed_s: f64,
    ) -> Vec<Outlook> {
        let before = take(&mut self.outlooks);
        for (site, signs) in survey.sites.iter().zip(signs) {
            let is_felt = signs.is_short && site.ready_threads > TOLERANCE / 2.0;
            let more_s = elapsed_s * if is_felt { 1.0 } else { -0.5 };
            let follow = |is_so: bool, lasts_s: f64, times: f64| {
                f64::from(is_so) * (lasts_s + times * more_s).clamp(0.0, 4.0 * HORIZON_S)
            };
            let was = before.get(&site.id).copied().unwrap_or_default();
            let lack_s = follow(signs.lacks, was.lack_s, LACK_LASTS);
            let uneven_s = follow(signs.is_crowded, was.uneven_s, CROWDING_LASTS);
            self.outlooks.insert(site.id, Outlook { lack_s, uneven_s });
        }
        self.outlooks.values().copied().collect()
    }

    /// The factor on what a tenant lacks. It is about 7 for one that is owed half of what P4 allows.
    pub fn weight(&self, tenant: &Standing) -> f64 {
        let missed_s = self.missed_s.get(&tenant.id).copied().unwrap_or(0.0);
        (2.0 * missed_s.max(tenant.lag_s).min(LAG_BOUND_S) / LAG_BOUND_S).exp()
    }

    /// From 0 to 1: how far a job's waiting for its links is expected to last.
    pub fn link_trust(&self, job: &Work) -> f64 {
        self.waited_s.get(&job.id).map_or(0.0, |so_far_s| (2.0 * so_far_s / MEMORY_S).min(1.0))
    }

    /// The part of its due that a job has lately used, if its ranks keep one pace.
    pub fn efficiency(&self, job: &Work) -> f64 {
        self.efficiencies.get(&job.id).map_or(1.0, |it| it.min(1.0))
    }
}
