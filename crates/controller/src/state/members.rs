//! Carries the coming and going of nodes into the directory, the ledger, the planner and the catalog.

use super::State;
use crate::lease_table::LeaseTable;
use crate::membership::{Change, Joining};
use crate::records::{self, Key};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Member, NodeId, NodeSpec};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::lineage::Affiliation;
use tidewater_protocol::wire::control::Reply;

const CAPACITY_CHECK_EVERY: Duration = Duration::from_secs(1);

const CATALOG_IS_OLD: &str = "the controllers came back with an old copy of the catalog, which \
                              lacks what the job had done since; run it again";

impl State {
    pub fn join(&mut self, spec: NodeSpec, affiliation: &Affiliation) -> Reply {
        if !(spec.cpus.is_finite() && spec.cpus > 0.0 && (1..1 << 50).contains(&spec.memory_bytes))
        {
            return Reply::Busy("a node must declare some CPU and some memory".into());
        }
        let has_copies = |id| self.holdings(id).next().is_some();
        if let Some(owner) = self.members.rightful_owner_of_folder(&spec, has_copies) {
            return Reply::ForeignFolder(owner);
        }
        self.fail_jobs_of_a_lost_history(affiliation);
        match self.members.join(self.now, spec, &mut self.last_ids) {
            Joining::New(seat, change) => {
                self.directory.open_session(seat);
                self.save_member(*change);
                self.joined(seat, affiliation)
            }
            Joining::Repeated(seat) => self.joined(seat, affiliation),
            Joining::Busy(why) => Reply::Busy(why),
        }
    }

    fn joined(&self, seat: Seat, affiliation: &Affiliation) -> Reply {
        let positions =
            affiliation.set_aside.keys().chain(affiliation.volumes_set_aside.keys()).copied();
        let included = positions.filter(|&position| self.lineage.includes(position)).collect();
        let lease = self.members[seat.node].lease();
        Reply::Joined { seat, lease, position: self.position(), included }
    }

    /// A job that went on after this catalog was copied cannot go on from the copy.
    fn fail_jobs_of_a_lost_history(&mut self, affiliation: &Affiliation) {
        let lost = affiliation.set_aside.iter().filter(|(at, _)| !self.lineage.includes(**at));
        for &job in Vec::from_iter(lost.flat_map(|(_, jobs)| jobs)) {
            if self.is_running(job) {
                self.directory.end_job(job, Outcome::Broken(CATALOG_IS_OLD.into()));
                self.absorb_directory();
            }
        }
    }

    pub fn leave(&mut self, sender: &str, seat: Seat) -> Reply {
        if self.members.give_up_lease(sender, seat) {
            self.end_session(seat, "it left");
        }
        Reply::Left
    }

    pub(super) fn end_session(&mut self, seat: Seat, why: &str) {
        let threads = self.directory.named_in(seat).count();
        for job in BTreeSet::from_iter(self.directory.named_in(seat).map(|key| key.job)) {
            self.keep_quota(job, seat);
            self.note_undone_work(job, seat);
        }
        self.thread_times.end_session(self.now, seat.session);
        self.directory.end_session(seat);
        self.absorb_directory();
        self.ledger.end_session(seat.session);
        self.read_backs.remove(&seat.node);
        tracing::warn!("{} is down, with {threads} threads: {why}", self.name_of(seat.node));
        let change = self.members.end_session(self.now, seat);
        self.save_member(change);
        self.review_successes_held_for(seat.node);
    }

    pub fn lease_table(&self) -> Arc<LeaseTable> {
        self.members.lease_table()
    }

    /// `None` while the node is down.
    pub fn contact_of(&self, id: NodeId) -> Option<String> {
        self.members.contact_of(id)
    }

    pub fn name_of(&self, id: NodeId) -> String {
        self.members.name_of(id)
    }

    /// Seconds since the Unix epoch. This machine's own clock counts only until the nodes' have agreed.
    pub fn agreed_unix_s(&self) -> f64 {
        let agreed = self.members.wall_clocks().best_unix_at(self.now);
        agreed.map_or_else(|| self.clock.unix_s(), |it| it.as_secs_f64())
    }

    pub(super) fn check_capacity(&mut self) {
        self.ledger.set_capacity(self.members.capacity(self.now));
        self.next_capacity_check = self.now + CAPACITY_CHECK_EVERY;
    }

    pub(super) fn save_member(&mut self, Change { member, lease, drains_itself }: Change) {
        self.last_ids.members_version += 1;
        self.writes.put(Key::LastIds, &self.last_ids);
        let (id, version) = (member.id, self.last_ids.members_version);
        self.show_member_to_planner(self.members.for_planner(&member));
        let record = records::Membership { member, lease, version, drains_itself };
        self.writes.put(Key::Node(id), &record);
        self.batch.members.insert(id, (version, record.member));
        self.check_capacity();
    }

    pub(super) fn show_member_to_planner(&mut self, member: Member) {
        self.planner.tell(move |planner| planner.set_member(&member));
        self.plan_soon();
    }
}
