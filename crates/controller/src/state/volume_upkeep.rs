//! Keeps every volume on two machines, judges which are not, and finds those whose threads have ended.

use super::State;
use crate::store::Standing;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;
use tidewater_model::{JobId, NodeId, ThreadKey};
use tidewater_protocol::chunks::{ChunkId, Fate, LOST, Runs, Volume, VolumeId, VolumeName, Writer};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;
use tidewater_protocol::entry::Holder;
use tidewater_protocol::holders::note_failure;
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
    /// Nodes that have some of a volume and are not its replicas, as after a restore or a repair that broke off.
    spares: BTreeMap<VolumeId, BTreeSet<NodeId>>,
    /// The copies that have been damaged. One that is so again goes to another disk.
    damaged: BTreeSet<(VolumeId, NodeId)>,
}

/// Of the repairs of one volume since its last success.
#[derive(Default)]
struct Failure {
    retry_at: Duration,
    search_at: Duration,
    nodes: Vec<NodeId>,
    /// What no disk gave at the last try. An error may pass, so it takes two tries to call a chunk lost.
    missing: Vec<ChunkId>,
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
    kept: Option<Holder>,
    /// The target is a sound replica, and looks only for what is lost.
    is_search: bool,
}

impl State {
    pub fn take_volume_chores(&mut self) -> VolumeChores {
        let rest = self.volumes.range((Excluded(self.volume_upkeep.scanned_to), Unbounded));
        let next = rest.take(SCANNED_AT_ONCE).map(|it| (it.name.id, it.writer, it.is_final));
        let (next, mut chores) = (Vec::from_iter(next), VolumeChores::default());
        self.volume_upkeep.scanned_to =
            next.get(SCANNED_AT_ONCE - 1).map_or(VolumeId(0), |it| it.0);
        self.volume_upkeep.failures.retain(|id, _| self.volumes.get(*id).is_some());
        self.volume_upkeep.damaged.retain(|(id, _)| self.volumes.get(*id).is_some());
        self.volume_upkeep.spares.retain(|id, _| self.volumes.get(*id).is_some());
        // Nodes that are stopping may be gone at any moment, so their links carry the last copies first.
        for &(id, ..) in &next {
            chores
                .repairs
                .extend(self.needs_rescue(id).then(|| self.begin_volume_repair(id)).flatten());
        }
        let is_rescuing = self.volumes.repairers().keys().any(|&id| self.needs_rescue(id));
        for (id, writer, is_final) in next {
            if !is_final && self.directory.entry(writer.key).is_none_or(|entry| entry.exited) {
                chores.ended.insert(writer);
            }
            if !is_rescuing {
                chores.repairs.extend(self.begin_volume_repair(id));
            }
            chores.news.extend(self.dismiss_spares(id).into_iter().flatten());
        }
        for (node, names) in self.volumes.take_news() {
            chores.news.extend(self.contact_of(node).map(|at| (at, Vec::from_iter(names))));
        }
        VolumeChores { sweeps: self.continue_sweeps(), ..chores }
    }

    /// Whether its only sound copies are on draining nodes. One that has failed to be copied holds up no other.
    fn needs_rescue(&self, id: VolumeId) -> bool {
        let replicas = self.volumes.get(id).map_or(&[][..], |it| &it.replicas);
        replicas.iter().any(|it| self.members.roster().is_readable(it))
            && !replicas.iter().any(|it| self.members.roster().counts(it))
            && !self.volume_upkeep.failures.contains_key(&id)
    }

    pub fn finish_volumes(&mut self, writer: Writer, delivered: Runs<()>) {
        self.volumes.finish(writer, delivered);
    }

    pub fn chunks_of(&self, writer: Writer) -> Runs<()> {
        self.volumes.chunks_of(writer)
    }

    /// No copy is deleted while its volume lacks one, whoever has it.
    pub(super) fn fate_of_volume(&mut self, node: NodeId, name: VolumeName) -> Fate {
        if !self.lineage.includes(name.opened_at) {
            return Fate::LeaveAlone;
        }
        let fate = self.volumes.fate(node, name);
        let volume = self.volumes.get(name.id).filter(|it| it.name == name);
        if fate != Fate::Delete || !volume.is_some_and(|it| self.needs_spares(it)) {
            return fate;
        }
        if self.volume_upkeep.spares.entry(name.id).or_default().insert(node)
            && let Some(failure) = self.volume_upkeep.failures.get_mut(&name.id)
        {
            failure.search_at = self.now;
        }
        Fate::LeaveAlone
    }

    fn needs_spares(&self, volume: &Volume) -> bool {
        // A lease that this leader has only inherited proves nothing.
        let is_there = |it: &Holder| {
            self.members.roster().is_readable(it) && self.members[it.node].reports() > 0
        };
        !(volume.chunks.is_empty()
            || volume.lost.is_empty() && volume.replicas.iter().all(is_there))
    }

    fn dismiss_spares(&mut self, id: VolumeId) -> Option<Vec<(String, Vec<VolumeName>)>> {
        self.volume_upkeep.spares.get(&id)?;
        let name = self.volumes.get(id).filter(|it| !self.needs_spares(it))?.name;
        let spares = self.volume_upkeep.spares.remove(&id)?.into_iter();
        Some(spares.filter_map(|node| Some((self.contact_of(node)?, vec![name]))).collect())
    }

    pub fn note_damaged_chunk(&mut self, node: NodeId, name: VolumeName, chunk: ChunkId) {
        let replicas = |state: &Self| state.volumes.get(name.id).map(|it| it.replicas.clone());
        let before = replicas(self);
        self.volumes.note_damage(node, name, chunk);
        if replicas(self) != before && !self.volume_upkeep.damaged.insert((name.id, node)) {
            note_failure(&mut self.volume_upkeep.failures.entry(name.id).or_default().nodes, node);
        }
    }

    fn begin_volume_repair(&mut self, id: VolumeId) -> Option<PendingVolumeRepair> {
        let (volume, failure) = (self.volumes.get(id)?, self.volume_upkeep.failures.get(&id));
        let (repairers, retry_at) = (self.volumes.repairers(), failure.map(|it| it.retry_at));
        if repairers.contains_key(&id)
            || Some(self.now) < retry_at
            || self.members.is_gathering(self.now)
        {
            return None;
        }
        let spares = self.volume_upkeep.spares.get(&id).into_iter().flatten().copied();
        let spares =
            spares.filter(|&it| !volume.is_on(it) && self.members.roster().live(it).is_some());
        let (lot, failed) = (volume.writer.lot(id), failure.map_or(&[][..], |it| &it.nodes));
        let repair =
            match volume.replicas.iter().any(|it| self.members.roster().live(it.node).is_some()) {
                true => self.members.roster().choose_repair(lot, &volume.replicas, failed),
                false => {
                    let unchecked = Holder { node: spares.clone().next()?, disk: 0, boot: 0 };
                    self.members.roster().choose_repair(lot, &[unchecked], failed)
                }
            };
        let is_search_due =
            !volume.lost.is_empty() && failure.is_none_or(|it| self.now >= it.search_at);
        let searcher =
            volume.replicas.iter().find(|it| is_search_due && self.members.roster().counts(it));
        let (target, kept) = repair.or(searcher.map(|it| (*it, None)))?;
        if repairers.values().filter(|it| **it == target.node).count() >= REPAIRS_PER_NODE {
            return None;
        }
        let mut request = self.request_for(volume)?;
        request
            .copies
            .replicas
            .extend(spares.filter(|&it| it != target.node).map(|it| (it, self.contact_of(it))));
        let is_search = repair.is_none();
        if is_search {
            volume.sound_chunks().iter().for_each(|(run, _)| request.chunks.remove(run.clone()));
        }
        self.volumes.begin_repair(id, target.node)?;
        Some(PendingVolumeRepair {
            contact: self.contact_of(target.node)?,
            request,
            target,
            kept,
            is_search,
        })
    }

    pub(super) fn request_for(&self, volume: &Volume) -> Option<VolumeRepair> {
        let tenant = self.jobs.get(&volume.writer.job)?.submission.job.tenant;
        let weight = self.tenants.get(&tenant).map_or(1.0, |it| it.weight);
        Some(VolumeRepair {
            copies: self.copies(volume),
            chunks: volume.chunks.clone(),
            tenant,
            weight,
        })
    }

    pub fn end_volume_repair(&mut self, repair: PendingVolumeRepair, outcome: Repaired) {
        let PendingVolumeRepair { request, target, kept, is_search, .. } = repair;
        let id = request.copies.name.id;
        let Some(missing) = self.judge_volume_repair(id, target, outcome) else {
            return self.volumes.end_repair(id, None, None);
        };
        let replicas = &self.volumes.get(id).expect("it was just judged").replicas;
        let kept = self.members.roster().keep_beside(target, replicas, |it| Some(*it) == kept);
        let is_made = !is_search && self.members.roster().may_replace(replicas, target, kept);
        self.volumes.end_repair(id, is_made.then_some(target), kept.map(|it| it.node));
        self.volume_upkeep.failures.remove(&id);
        if is_made || is_search {
            self.volumes.note_lost(id, target.node, &missing);
        }
        if is_search && missing.len() == request.chunks.numbers().count() {
            self.volume_upkeep.failures.entry(id).or_default().search_at =
                self.now + RETRY_LOST_AFTER;
        }
        if !missing.is_empty() {
            self.fail_for_lost_volume(id);
        }
    }

    /// Returns the chunks that are lost, if the target has all the others. Otherwise notes the failure.
    fn judge_volume_repair(
        &mut self,
        id: VolumeId,
        target: Holder,
        outcome: Repaired,
    ) -> Option<Vec<ChunkId>> {
        let (volume, name) = (self.volumes.get(id)?, self.name_of(target.node));
        let failure = self.volume_upkeep.failures.entry(id).or_default();
        failure.retry_at = self.now + RETRY_AFTER;
        let why = match outcome {
            Repaired::Synced { boot, mut missing } if boot == target.boot => {
                // The rest have been released meanwhile.
                missing.retain(|chunk| volume.chunks.contains_key(&chunk.0));
                let before = std::mem::replace(&mut failure.missing, missing.clone());
                let is_lost = |it: &ChunkId| {
                    volume.lost.contains_key(&it.0) || before.binary_search(it).is_ok()
                };
                return missing.iter().all(is_lost).then_some(missing);
            }
            Repaired::Synced { .. } => "it has restarted".into(),
            Repaired::Failed(why) => why,
        };
        if note_failure(&mut failure.nodes, target.node) {
            tracing::info!("{name} cannot take a copy of volume {}: {why}", id.0);
        }
        None
    }

    /// The node has been forgotten.
    pub(super) fn write_off_volumes(&mut self, node: NodeId) {
        let lost = self
            .volumes
            .on(node)
            .filter(|it| !it.chunks.is_empty() && self.copies(it).replicas.is_empty());
        let lost = lost.map(|it| (it.name.id, Vec::from_iter(it.chunks.numbers().map(ChunkId))));
        for (id, chunks) in Vec::from_iter(lost) {
            self.volumes.note_lost(id, node, &chunks);
            self.fail_for_lost_volume(id);
        }
    }

    fn fail_for_lost_volume(&mut self, id: VolumeId) {
        let job = self.volumes.get(id).map(|volume| volume.writer.key.job);
        if let Some(job) = job.filter(|&job| self.is_running(job)) {
            self.step_ending(job, &Event::Discard(Outcome::Broken(LOST.into())));
        }
    }

    /// How the job's large files stand while these nodes do not answer. A loss hides no risk to the rest.
    pub(super) fn standings_of_files(
        &self,
        job: JobId,
        silent: &BTreeSet<NodeId>,
    ) -> BTreeSet<Standing> {
        let judge = |volume: &Volume| {
            let is_safe = volume.chunks.is_empty()
                || volume.is_all_lost()
                || self.members.roster().any_may_go(&volume.replicas)
                    && !silent.iter().any(|&node| volume.is_on(node));
            [
                (!is_safe).then_some(Standing::AtRisk),
                (!volume.lost.is_empty()).then_some(Standing::Lost),
            ]
        };
        self.volumes.of_job(job).flat_map(judge).flatten().collect()
    }
}
