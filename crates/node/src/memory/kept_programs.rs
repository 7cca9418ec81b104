//! Bounds the memory that programs take on a node without userfaultfd, where workers hold them for good.
//!
//! A worker may keep as much of its program as any worker may cache. The rest must fit in the node's free
//! memory, and for all of a tenant's workers here together, in that tenant's quota.

use crate::hosting::jobs::Hosted;
use crate::session::Session;
use tidewater_model::JobId;
use tidewater_worker::host::{LEAST_CACHE_ROOM_BYTES, most_kept_bytes};

impl Hosted {
    /// What a worker of this job keeps of its program and libraries, beyond what it has for nothing.
    fn program_surplus_bytes(&self) -> u64 {
        let program = self.files.as_ref().map(|files| &files.program.checksums);
        let kept_bytes = program.map_or(0, |program| most_kept_bytes(&self.job.spec, program));
        let surplus_bytes = kept_bytes.saturating_sub(LEAST_CACHE_ROOM_BYTES);
        if surplus_bytes == 0 || tidewater_worker::probe().userfault { 0 } else { surplus_bytes }
    }

    pub fn program_awaits_quota(&self) -> bool {
        !self.is_advised && self.program_surplus_bytes() > 0
    }
}

impl Session {
    /// Why a worker of this job cannot start here, if its program is the reason.
    pub fn why_program_has_no_room(&self, job: JobId) -> Option<&'static str> {
        let hosted = &self.jobs[&job];
        let surplus_bytes = Some(hosted.program_surplus_bytes()).filter(|&bytes| bytes > 0)?;
        let own = || self.jobs.values().filter(|it| it.job.tenant == hosted.job.tenant);
        let kept = own().filter_map(|it| Some(it.worker.as_ref()?.process.kept_program_bytes()));
        let others_bytes: u64 = kept.map(|it| it.saturating_sub(LEAST_CACHE_ROOM_BYTES)).sum();
        let quota_bytes = own().filter(|it| it.is_advised).map(|it| it.most_bytes).max();
        if quota_bytes.is_some_and(|most| others_bytes + surplus_bytes > most) {
            Some("without userfaultfd its tenant's programs here must fit in that tenant's quota")
        } else {
            (surplus_bytes > self.free_bytes())
                .then_some("without userfaultfd it needs free memory for all of the program's code")
        }
    }
}
