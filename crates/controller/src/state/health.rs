//! Judges what could be lost with one more machine, and what is lost already.

use super::{Node, State};
use crate::membership::RollCall;
use crate::store::{Item, Standing, Survey};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::api::PartHealth;
use tidewater_model::{JobRef, NodeId, ThreadKey};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;
use tidewater_protocol::entry::Entry;
use tidewater_protocol::holders::as_holder;

/// A sentence names this many things, and counts the rest.
const MOST_NAMED: usize = 10;

pub(super) const OUTPUT_LOST: &str =
    "its output is lost, because every controller that had a copy has lost its disk; run it again";

impl State {
    /// Of one node, or of all. One that has no session is not asked.
    pub fn begin_roll_call(&self, only: Option<NodeId>) -> RollCall {
        self.members.begin_roll_call(only)
    }

    /// Strikes off the nodes that have answered, and pokes the rest.
    pub fn continue_roll_call(&mut self, roll_call: &mut RollCall) {
        self.members.strike_off_answered(roll_call);
        self.poke_to_heartbeat.extend(roll_call.keys());
    }

    /// The node, unless its last report is sure to show any move from it that is under way.
    pub fn node_to_ask_about_moves(&self, name: &str) -> Option<NodeId> {
        let node = self.members.named(name).ok()?;
        node.may_have_unreported_moves().then_some(node.id())
    }

    pub fn has_nodes_or_jobs(&self) -> bool {
        self.members.nodes().next().is_some() || !self.jobs.is_empty()
    }

    /// Whether the cluster is one machine, and is meant to be.
    pub fn is_single_machine(&self) -> bool {
        self.members.is_single_machine()
    }

    pub fn thread_health(&self, silent: &BTreeSet<NodeId>) -> PartHealth {
        // A thread with no holders has confirmed nothing, and can be born again.
        let is_at_risk = |key, entry: &Entry| {
            let holders = entry.relied_on();
            let too_few = !self.members.roster().any_may_go(holders)
                || holders.iter().any(|it| silent.contains(&it.node));
            let awaits_room = entry.owner.is_none() || self.directory.unhoused_bytes(key).is_some();
            !holders.is_empty() && (too_few || (entry.restoring && !awaits_room))
        };
        let mut part = PartHealth::default();
        for &job in self.jobs.keys() {
            for (thread, entry) in self.directory.entries(job) {
                part.total += 1;
                part.at_risk += u64::from(is_at_risk(ThreadKey { job, thread }, entry));
            }
        }
        // Only a thread's owner knows that a copy has rotted.
        let reported =
            self.members.nodes().map(|node| node.report().replicas.exposed_threads).sum();
        part.at_risk = part.at_risk.max(reported);
        if !silent.is_empty() {
            let names = name_some(silent.iter().map(|&id| self.name_of(id)));
            part.risks.push(format!("these nodes hold a lease, and do not answer: {names}"));
        }
        part.risks.extend(self.members.unreached_nodes().into_values().take(MOST_NAMED));
        let has_copies = |node: &Node| self.holdings(node.id()).next().is_some();
        let hung = self.members.nodes().filter(|node| node.report().replicas.is_disk_hung);
        part.risks.extend(
            hung.take(MOST_NAMED)
                .map(|node| format!("the disk of {} does not answer", node.member().spec.name)),
        );
        let failing = self
            .members
            .nodes()
            .filter(|node| node.report().replicas.is_disk_failing && has_copies(node));
        part.risks.extend(failing.take(MOST_NAMED).map(|node| {
            format!("the disk of {} gives errors, and holds copies", node.member().spec.name)
        }));
        let is_sending =
            |node: &&Node| node.member().draining && node.report().transfers.outgoing_lanes > 0;
        let sending = self.members.nodes().filter(is_sending).map(|node| &node.member().spec.name);
        let sending = Vec::from_iter(sending);
        if !sending.is_empty() {
            let names = name_some(sending.into_iter());
            part.risks
                .push(format!("these draining nodes are still sending threads' pages: {names}"));
        }
        if part.at_risk > 0 {
            part.risks.push(format!(
                "{} threads do not have their checkpoint on two machines that are up",
                part.at_risk
            ));
            part.risks.extend(self.uncounted_nodes());
            let lossy = self.members.nodes().filter(|it| it.report().replicas.keeps_losing_copies);
            part.risks.extend(lossy.take(MOST_NAMED).map(|node| {
                format!("the disk of {} keeps losing checkpoints", node.member().spec.name)
            }));
        }
        part
    }

    fn uncounted_nodes(&self) -> Option<String> {
        let uncounted = self.members.roster().all_live().filter(|it| {
            !self.members.roster().counts(&as_holder(it)) && self.holdings(it.id).next().is_some()
        });
        let names = name_some(Vec::from_iter(uncounted.map(|it| &it.spec.name)).into_iter());
        let why = "copies do not count on these nodes, which are drained or have bad disks";
        (!names.is_empty()).then(|| format!("{why}: {names}"))
    }

    /// Why the loss of a whole rack would lose threads or leave them nowhere to run. `None` if none is declared.
    pub fn rack_risks(&self) -> Option<Vec<String>> {
        let Some(declared) = self.members.roster().all_live().find(|it| !it.spec.rack.is_empty())
        else {
            self.members.nodes().find(|node| !node.member().spec.rack.is_empty())?;
            return Some(vec!["every node that declares a rack is down".into()]);
        };
        if self
            .members
            .roster()
            .all_live()
            .all(|member| member.spec.shares_rack_with(&declared.spec))
        {
            return Some(vec![format!("all nodes that are up are in {}", declared.spec.rack)]);
        }
        let mut racks = BTreeMap::<_, u64>::new();
        let entries = self.jobs.keys().flat_map(|&job| self.directory.entries(job));
        for rack in
            entries.filter_map(|(_, entry)| self.members.roster().only_rack(entry.restored_from()))
        {
            *racks.entry(rack).or_default() += 1;
        }
        let describe =
            |(rack, threads)| format!("{threads} threads have all their copies in {rack}");
        let volumes = self.volumes.range(..).filter(|it| !it.chunks.is_empty());
        let of_files = BTreeSet::from_iter(
            volumes.filter_map(|it| self.members.roster().only_rack(&it.replicas)),
        );
        let of_files =
            of_files.into_iter().map(|rack| format!("some files have all their copies in {rack}"));
        Some(racks.into_iter().map(describe).chain(of_files).take(MOST_NAMED).collect())
    }

    /// The health of the output, and of the uploads.
    pub fn store_health(
        &self,
        survey: &Survey,
        silent: &BTreeSet<NodeId>,
    ) -> (PartHealth, PartHealth) {
        let jobs = self.jobs.iter().filter(|(_, job)| !job.history.output.is_empty());
        let jobs = jobs.map(|(id, job)| {
            let segments = job.history.output.iter().map(|&it| survey.standing(Item::Output(it)));
            (id, segments.max().unwrap_or(Standing::Safe))
        });
        let mut output = count(jobs, "controller", "the output of these jobs");
        let of_job = |&id| self.standings_of_files(id, silent).into_iter().map(move |it| (id, it));
        let mut files =
            count(self.jobs.keys().flat_map(of_job), "node", "the large files of these jobs");
        files.risks.extend(self.uncounted_nodes().filter(|_| files.at_risk > 0));
        (output.at_risk, output.lost) =
            (output.at_risk.max(files.at_risk), output.lost.max(files.lost));
        output.risks.extend(files.risks);
        output.losses.extend(files.losses);
        output.risks.splice(..0, survey.troubles.iter().cloned());
        let blobs = self.stored_blobs().into_iter().map(|it| (it, survey.standing(Item::Blob(it))));
        (output, count(blobs, "controller", "these uploads"))
    }

    /// Fails the running jobs and tasks whose output is lost.
    pub fn note_losses(&mut self, survey: &Survey) {
        self.storage.note_losses(|item| survey.is_missing(item), survey.lost());
        let running = self.jobs.iter().filter(|(_, job)| job.history.end.is_none());
        let broken = running
            .filter(|(_, job)| self.storage.has_lost_output(&job.history.output, 0..u64::MAX));
        let victims = broken.flat_map(|(&id, job)| {
            let Some(tasks) = &job.tasks else { return vec![id] };
            let is_hit = |task| {
                self.storage.has_lost_output(
                    &job.history.output,
                    self.output_span(JobRef { job: id, task }).0,
                )
            };
            tasks
                .running
                .iter()
                .filter(|(index, _)| is_hit(Some(**index)))
                .map(|it| *it.1)
                .collect()
        });
        for job in Vec::from_iter(victims) {
            self.step_ending(job, &Event::Discard(Outcome::Broken(OUTPUT_LOST.into())));
        }
    }

    /// What an ended job or task shows as, whatever its end was, if some of its results are lost.
    pub(super) fn loss_of(&self, target: JobRef) -> Option<Outcome> {
        let job = self.jobs.get(&target.job)?;
        if self.storage.has_losses()
            && self.storage.has_lost_output(&job.history.output, self.output_span(target).0)
        {
            return Some(Outcome::Broken(OUTPUT_LOST.into()));
        }
        let why = tidewater_protocol::chunks::LOST;
        self.volumes.has_lost_files(target).then(|| Outcome::Broken(why.into()))
    }

    /// The job goes on wherever nodes have the file, and is mended by any upload of it.
    pub(super) fn lost_upload(&self, job: &super::JobState) -> Option<String> {
        if !self.storage.has_losses() {
            return None;
        }
        let spec = &job.submission.job.spec;
        let inputs = spec.inputs.iter().map(|input| (&*input.name, input.digest));
        let late = self.late_files.of(job.submission.job.reference().job);
        let late = late.map(|file| (file.want.path(), file.digest));
        let mut files = inputs.chain([(&*spec.name, spec.program)]).chain(late);
        let (name, _) = files.find(|(_, digest)| self.storage.has_lost_upload(*digest))?;
        Some(format!(
            "the controllers have lost {name}, so its threads cannot go to other nodes; start any \
             job with that file to upload it again"
        ))
    }
}

fn count<T: ToString>(
    things: impl Iterator<Item = (T, Standing)>,
    keeper: &str,
    what: &str,
) -> PartHealth {
    let (mut part, mut at_risk, mut lost) = (PartHealth::default(), Vec::new(), Vec::new());
    for (thing, standing) in things {
        part.total += 1;
        match standing {
            Standing::Safe => {}
            Standing::AtRisk => at_risk.push(thing),
            Standing::Lost => lost.push(thing),
        }
    }
    (part.at_risk, part.lost) = (at_risk.len() as u64, lost.len() as u64);
    if !at_risk.is_empty() {
        let names = name_some(at_risk.into_iter());
        part.risks.push(format!("too few {keeper}s that are up hold {what}: {names}"));
    }
    if !lost.is_empty() {
        part.losses.push(format!("no {keeper} holds {what}: {}", name_some(lost.into_iter())));
    }
    part
}

fn name_some(things: impl ExactSizeIterator<Item: ToString>) -> String {
    let more = things.len().saturating_sub(MOST_NAMED);
    let names = Vec::from_iter(things.take(MOST_NAMED).map(|thing| thing.to_string())).join(", ");
    if more == 0 { names } else { format!("{names} and {more} more") }
}
