//! Has a node unload the mail of exited threads, for a request that waits there, a thread that no node has room
//! for, or a job that is put on disk.
//!
//! Mail for which another node has room goes at once. The rest goes only once it has had its turn, and only if that
//! meets the request.

use crate::state::State;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::wire::control::{Remains, Report};

impl State {
    /// Returns those that must go now, and whether any are going to make room, now or later.
    pub(in crate::state) fn remains_to_unload(
        &self,
        id: NodeId,
        report: &Report,
    ) -> (Vec<(JobId, Remains)>, bool) {
        let loads =
            report.jobs.iter().filter(|it| !it.remains.is_empty() && self.may_run_on(it.job));
        let all = loads.flat_map(|load| load.remains.iter().map(|&it| (load.job, it)));
        let (mut going, others): (Vec<_>, Vec<_>) = all.partition(|it| self.is_held_on_disk(it.0));
        let free_bytes =
            self.members[id].member().spec.memory_bytes.saturating_sub(report.memory.used_bytes);
        // A job's own thread may be the receiver, which must be in memory together with the mail.
        let unhoused = self.memory.too_large.iter().filter_map(|&(job, bytes)| {
            (self.members[id].is_usable() && others.iter().all(|it| it.0 != job)).then_some(bytes)
        });
        let wants = report.memory.shortages.iter().map(|it| it.bytes).chain(unhoused);
        let lacks = wants.filter_map(|bytes| bytes.checked_sub(free_bytes));
        let Some(mut lack_bytes) = lacks.min().filter(|_| !others.is_empty()) else {
            return (going, false);
        };

        // Mail has a margin of half as much again.
        let takes = |it: &Remains| it.mail_bytes.saturating_add(it.mail_bytes / 2);
        let would_do =
            others.iter().fold(lack_bytes, |lack, it| lack.saturating_sub(takes(&it.1))) == 0;
        let calm = self
            .members
            .nodes()
            .filter(|it| it.id() != id && it.report().memory.shortages.is_empty());
        let mut rooms = Vec::from_iter(calm.map(|it| {
            (it, it.member().spec.memory_bytes.saturating_sub(it.report().memory.used_bytes))
        }));
        for (job, it) in others {
            let room = rooms
                .iter_mut()
                .find(|(node, free)| takes(&it) <= *free && self.could_run(node, job));
            if lack_bytes > 0 && (room.is_some() || would_do && it.has_had_turn) {
                room.into_iter().for_each(|(_, free_bytes)| *free_bytes -= takes(&it));
                lack_bytes = lack_bytes.saturating_sub(takes(&it));
                going.push((job, it));
            }
        }
        let makes_room = would_do || !going.is_empty();
        (going, makes_room)
    }
}
