//! Says which jobs wait for the cluster, so that their time limits do not count that.
//!
//! Any thread may be waiting for the one that is held up, so one is enough. The others may also compute on, so
//! such a time still counts as far as the job uses CPU in it.

use super::State;
use super::job_views::Loads;
use std::collections::BTreeSet;
use tidewater_model::JobId;

/// A job's status names no more nodes than this.
const MOST_NAMED: usize = 3;

impl State {
    pub(super) fn held_up_jobs(&self, loads: &Loads) -> BTreeSet<JobId> {
        let (cut_off, mut jobs) = (self.members.unreached_nodes(), BTreeSet::new());
        for node in self.members.nodes() {
            let is_away =
                self.now >= node.heard_at() + node.lease() / 3 || cut_off.contains_key(&node.id());
            let held_up = node.report().jobs.iter().filter(|it| {
                is_away && (it.threads > 0 || !it.remains.is_empty())
                    || it.is_loading
                    || it.file_waits > 0
                    || it.unsaved_threads > 0
                    || it.awaits_checkpoint
            });
            jobs.extend(held_up.map(|load| load.job));
        }
        let held_up = self.directory.jobs().filter(|&(id, tally)| {
            let owner = self.jobs[&id].submission.job.reference().job;
            tally.restoring + tally.suspended > 0
                || self.has_unplaced_thread(id)
                || loads.get(&id).is_some_and(|it| it.is_cramped || it.short_bytes > 0)
                || self.ledger.awaited(id, self.now).is_some()
                || !self.ledger.have_all_reported()
                || self.store_trouble(id).is_some()
                || self.late_files.explain_wait(owner, self.now).is_some()
                || self.jobs[&owner].output_trouble.is_some()
        });
        jobs.extend(held_up.map(|(id, _)| id));
        jobs
    }

    pub(super) fn awaited_files(&self, threads: u64) -> Option<String> {
        (threads > 0).then(|| {
            let down = self.members.nodes().filter(|node| node.member().session.is_none());
            let names = Vec::from_iter(down.map(|node| node.member().spec.name.as_str()));
            let aside = match names.len() {
                0 => String::new(),
                1..=MOST_NAMED => format!(" (down: {})", names.join(", ")),
                many => format!(" ({many} nodes are down)"),
            };
            format!(
                "{threads} threads wait for the nodes' disks to read or write their large files{aside}; \
                 see `tidewater nodes`"
            )
        })
    }
}
