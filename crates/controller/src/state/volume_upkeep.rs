//! Keeps every volume on two machines, judges which are not, and finds those whose threads have ended.

use super::State;
use crate::store::Standing;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;
use tidewater_model::{JobId, NodeId, ThreadKey};
use tidewater_protocol::chunks::{ChunkId, LOST, Runs, Volume, VolumeId, VolumeName, Writer};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;
use tidewater_protocol::entry::Holder;
use tidewater_protocol::wire::chunks::{Repaired, VolumeRepair};

/// How many volumes one decision looks at.
const SCANNED_AT_ONCE: usize = 512;
const REPAIRS_PER_NODE: usize = 2;
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A disk may yet turn up.
const RETRY_LOST_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct VolumeUpkeep {
    scanned_to: VolumeId,
    failures: BTreeMap<VolumeId, Failure>,
}

/// Of the repairs of one volume since its last success.
#[derive(Default)]
struct Failure {
    retry_at: Duration,
    nodes: BTreeSet<NodeId>,
    /// What no replica had when all of them last answered.
    lost: Vec<ChunkId>,
}

#[derive(Default)]
pub struct VolumeChores {
    /// Each must be passed to [`State::end_volume_repair`].
    pub repairs: Vec<PendingVolumeRepair>,
    /// Each must be passed to [`State::finish_volumes`].
    pub ended: BTreeSet<Writer>,
    /// With the address of the node to tell.
    pub news: Vec<(String, Vec<VolumeName>)>,
    /// The threads whose [garbage](super::garbage) is wanted, each with its owner's address and a number.
    pub sweeps: Vec<(String, ThreadKey, u64)>,
}

pub struct PendingVolumeRepair {
    pub contact: String,
    pub request: VolumeRepair,
    target: Holder,
    kept: Option<NodeId>,
}

impl State {
    pub fn take_volume_chores(&mut self) -> VolumeChores {
        let rest = self.volumes.range((Excluded(self.volume_upkeep.scanned_to), Unbounded));
        let next = rest.take(SCANNED_AT_ONCE).map(|it| (it.name.id, it.writer, it.is_final));
        let (next, mut chores) = (Vec::from_iter(next), VolumeChores::default());
        self.volume_upkeep.scanned_to =
            next.get(SCANNED_AT_ONCE - 1).map_or(VolumeId(0), |it| it.0);
        self.volume_upkeep.failures.retain(|id, _| self.volumes.get(*id).is_some());
        for (id, writer, is_final) in next {
            if !is_final && self.directory.entry(writer.key).is_none_or(|entry| entry.exited) {
                chores.ended.insert(writer);
            }
            chores.repairs.extend(self.begin_volume_repair(id));
        }
        for (node, names) in self.volumes.take_news() {
            chores.news.extend(self.contact_of(node).map(|at| (at, Vec::from_iter(names))));
        }
        VolumeChores { sweeps: self.continue_sweeps(), ..chores }
    }

    pub fn finish_volumes(&mut self, writer: Writer, delivered: Runs<()>) {
        self.volumes.finish(writer, delivered);
    }

    pub fn chunks_of(&self, writer: Writer) -> Runs<()> {
        self.volumes.chunks_of(writer)
    }

    fn begin_volume_repair(&mut self, id: VolumeId) -> Option<PendingVolumeRepair> {
        let (volume, failure) = (self.volumes.get(id)?, self.volume_upkeep.failures.get(&id));
        let (repairers, retry_at) = (self.volumes.repairers(), failure.map(|it| it.retry_at));
        if repairers.contains_key(&id) || Some(self.now) < retry_at.max(Some(self.gather_until)) {
            return None;
        }
        let has_failed = |node| failure.is_some_and(|it| it.nodes.contains(&node));
        let (target, kept) =
            self.roster.choose_repair(volume.writer.lot(id), &volume.replicas, has_failed)?;
        if repairers.values().filter(|it| **it == target.node).count() >= REPAIRS_PER_NODE {
            return None;
        }
        let tenant = self.jobs.get(&volume.writer.job)?.submission.job.tenant;
        let weight = self.tenants.get(&tenant).map_or(1.0, |it| it.weight);
        let (contact, copies) = (self.contact_of(target.node)?, self.copies(volume));
        let chunks = self.volumes.begin_repair(id, target.node)?.chunks.clone();
        let request = VolumeRepair { copies, chunks, tenant, weight };
        Some(PendingVolumeRepair { contact, request, target, kept: kept.map(|it| it.node) })
    }

    pub fn end_volume_repair(&mut self, repair: PendingVolumeRepair, mut outcome: Repaired) {
        let PendingVolumeRepair { request, target, kept, .. } = repair;
        let (id, name) = (request.copies.name.id, self.name_of(target.node));
        if let Repaired::Synced { missing, .. } = &mut outcome {
            // The rest have been released meanwhile.
            missing.retain(|chunk| self.volumes.has(*chunk));
        }
        let is_whole = outcome == Repaired::Synced { boot: target.boot, missing: Vec::new() };
        self.volumes.end_repair(id, is_whole.then_some(target), kept);
        if is_whole {
            return drop(self.volume_upkeep.failures.remove(&id));
        }
        let failure = self.volume_upkeep.failures.entry(id).or_default();
        let is_news = failure.nodes.insert(target.node);
        failure.retry_at = self.now + RETRY_AFTER;
        match outcome {
            Repaired::Synced { missing, .. } if !missing.is_empty() => {
                (failure.lost, failure.retry_at) = (missing, self.now + RETRY_LOST_AFTER);
                self.fail_for_lost_volume(id);
            }
            Repaired::Failed(why) if is_news => {
                tracing::info!("{name} cannot take a copy of volume {}: {why}", id.0)
            }
            _ => {}
        }
    }

    /// The node has been forgotten.
    pub(super) fn write_off_volumes(&mut self, node: NodeId) {
        let lost = self.volumes.on(node).filter(|it| self.standing_of(it) == Standing::Lost);
        let lost = Vec::from_iter(lost.map(|volume| volume.name.id));
        lost.into_iter().for_each(|id| self.fail_for_lost_volume(id));
    }

    fn fail_for_lost_volume(&mut self, id: VolumeId) {
        let job = self.volumes.get(id).map(|volume| volume.writer.key.job);
        if let Some(job) = job.filter(|&job| self.is_running(job)) {
            self.step_ending(job, &Event::Discard(Outcome::Broken(LOST.into())));
        }
    }

    pub(super) fn is_chunk_lost(&self, volume: &Volume, chunk: ChunkId) -> bool {
        self.lost_chunks(volume).contains(&chunk) || self.copies(volume).replicas.is_empty()
    }

    pub(super) fn lost_chunks(&self, volume: &Volume) -> &[ChunkId] {
        self.volume_upkeep.failures.get(&volume.name.id).map_or(&[], |failure| &failure.lost)
    }

    fn standing_of(&self, volume: &Volume) -> Standing {
        let replicas = &volume.replicas;
        if volume.chunks.is_empty() {
            Standing::Safe
        } else if self.lost_chunks(volume).iter().any(|chunk| self.volumes.has(*chunk))
            || replicas.iter().all(|it| !self.nodes.contains_key(&it.node))
        {
            Standing::Lost
        } else if replicas.len() > 1 && self.roster.are_sound(replicas) {
            Standing::Safe
        } else {
            Standing::AtRisk
        }
    }

    /// The worst of the job's volumes, while these nodes do not answer.
    pub(super) fn standing_of_files(
        &self,
        job: JobId,
        silent: &BTreeSet<NodeId>,
    ) -> Option<Standing> {
        let judge = |volume: &Volume| match self.standing_of(volume) {
            Standing::Safe if silent.iter().any(|&node| volume.is_on(node)) => Standing::AtRisk,
            standing => standing,
        };
        self.volumes.of_job(job).map(judge).max()
    }

    /// The jobs with a volume of which no other node is known to have a whole copy.
    pub(super) fn jobs_with_files_only_on(&self, node: NodeId) -> BTreeSet<JobId> {
        let is_whole = |it: &Holder| {
            self.nodes.get(&it.node).is_some_and(|other| other.member.spec.boot == it.boot)
        };
        let is_last = |volume: &&Volume| {
            !volume.chunks.is_empty()
                && !volume.replicas.iter().any(|it| it.node != node && is_whole(it))
        };
        self.volumes.on(node).filter(is_last).map(|volume| volume.writer.job).collect()
    }
}
