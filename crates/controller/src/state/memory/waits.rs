//! Says what a job that is short of memory waits for, and what would end the wait.

use crate::state::State;
use tidewater_model::JobId;
use tidewater_model::units::Size;
use tidewater_protocol::directory::Tally;
use tidewater_protocol::reservation::{Awaited, Class};

impl State {
    pub(in crate::state) fn why_suspended(&self, job: JobId, tally: Tally) -> Option<String> {
        if self.need_to_come_back(job).is_some() {
            return Some(format!(
                "it has made way on disk, with no work lost, and {}",
                describe(Awaited::Quota)
            ));
        } else if self.is_held_on_disk(job) {
            return Some(match tally.living - tally.suspended - tally.unplaced {
                0 => format!("it is suspended, and goes on after `tidewater resume {job}`"),
                left => format!("it is being suspended, and {left} threads have yet to be saved"),
            });
        }
        (tally.suspended > 0 && self.may_run_on(job)).then(|| {
            format!(
                "{} threads with {} are suspended for want of memory, and have lost no work; they go \
                 on when there is room or their turn comes (see `tidewater jobs`)",
                tally.suspended,
                Size(self.entries_of(job, tally).on_disk_bytes)
            )
        })
    }

    /// `is_cramped`: a thread of the job waits because its node is full.
    pub(in crate::state) fn awaited_memory(&self, job: JobId, is_cramped: bool) -> Option<String> {
        if is_cramped && let Some((_, cut)) = self.members.unreached_nodes().pop_first() {
            return Some(format!("a request for memory finds no room while {cut}"));
        }
        let awaited = self.ledger.awaited(job, self.now);
        let may_need_node = is_cramped || awaited == Some(Awaited::Nodes);
        if let Some(away) = self.members.nodes().find(|it| may_need_node && it.member().is_away()) {
            let (name, draining) = (&away.member().spec.name, away.member().draining);
            return Some(format!(
                "a request for memory finds no room while {name} is {}; it goes on when room is made \
                 or that node is back, and no longer counts on it after `tidewater forget {name}` \
                 (see `tidewater nodes`)",
                if draining { "drained" } else { "down" }
            ));
        }
        let on_node = "a request for memory waits for room on its node, which moves, suspensions or \
                       the end of another job will make (see `tidewater nodes`)";
        let in_cluster =
            awaited.map(|it| format!("a request for memory or threads {}", describe(it)));
        in_cluster.or(is_cramped.then(|| on_node.into()))
    }
}

pub(in crate::state) fn describe(awaited: Awaited) -> &'static str {
    match awaited {
        Awaited::Reports => {
            "waits until every node has told a new leader what it holds; see `tidewater nodes`"
        }
        Awaited::Restores => {
            "waits until lost threads are restored, since their memory is held back for them"
        }
        Awaited::Reclaim(Class::Peak) => {
            "waits for checkpoints, which release memory that has been freed"
        }
        Awaited::Reclaim(Class::MailRoom) => "waits for its tenant's mail to be received and saved",
        Awaited::Reclaim(_) => "waits for nodes to return unused quota; see `tidewater nodes`",
        Awaited::Remains => {
            "waits because threads that have exited and keep mail take as much as the tenant's quota of \
             memory; it goes on when some of that mail is received, or after `tidewater tenant set NAME \
             --max-memory SIZE`"
        }
        Awaited::Quota => {
            "waits for quota that its tenant's other jobs hold; it goes on when they end (see `tidewater \
             jobs`), or after `tidewater tenant set NAME --max-memory SIZE`"
        }
        Awaited::Nodes => "waits for nodes that are down; see `tidewater nodes`",
        Awaited::Jobs => {
            "waits because the cluster's memory is full; it goes on when other jobs end or are suspended \
             (see `tidewater jobs`), or a node is added"
        }
    }
}
