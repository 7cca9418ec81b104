//! Answers nodes about [volumes](tidewater_protocol::chunks): where a new one goes, whether its tenant has room,
//! and what may be deleted.

use super::State;
use crate::error::{Error, Result};
use crate::records::Key;
use std::collections::BTreeSet;
use tidewater_model::units::Size;
use tidewater_model::{JobId, JobRef, NodeId, ThreadKey};
use tidewater_protocol::chunks::{
    ChunkId, Copies, LOST, NoRoom, Volume, VolumeId, VolumeName, Writer,
};
use tidewater_protocol::ending::Obstacle;
use tidewater_protocol::entry::Holder;
use tidewater_protocol::wire::chunks::{VolumeOp, VolumeQuestion, VolumeReply};
use tidewater_protocol::wire::control::JobLoad;

impl State {
    pub fn answer_of_volumes(&mut self, sender: &str, question: &VolumeQuestion) -> VolumeReply {
        let Ok(node) = self.node_id(sender) else { return VolumeReply::Later };
        self.recount_volumes();
        match question {
            VolumeQuestion::Owner(key, epoch, op) if self.is_current(sender, *key, *epoch) => {
                let JobRef { job, task } = self.jobs[&key.job].submission.job.reference();
                let writer = Writer { job, task, key: *key };
                self.serve_owner(node, writer, op).unwrap_or_else(|why| {
                    self.volumes.close(writer);
                    if self.awaits_garbage(self.tenant_of(job)) {
                        return VolumeReply::Sweeping;
                    }
                    // It is new, so only a checkpoint from after this refusal can have heard of it.
                    let horizon = ChunkId(self.next_volume_id().chunks().end);
                    VolumeReply::Refused { why, horizon }
                })
            }
            VolumeQuestion::Owner(..) => VolumeReply::Later,
            VolumeQuestion::Fates(names) => {
                VolumeReply::Fates(names.iter().map(|it| self.fate_of_volume(node, *it)).collect())
            }
            VolumeQuestion::Damaged(chunks) => {
                chunks.iter().for_each(|&(name, id)| self.note_damaged_chunk(node, name, id));
                VolumeReply::Done
            }
        }
    }

    fn serve_owner(
        &mut self,
        node: NodeId,
        writer: Writer,
        op: &VolumeOp,
    ) -> Result<VolumeReply, NoRoom> {
        let (tenant, key) = (self.tenant_of(writer.job), writer.key);
        let over_quota = |why: Error| NoRoom::Quota(why.to_string());
        Ok(match op {
            VolumeOp::Open { bytes, full, failed } => {
                self.check_room_for_chunks(writer, *bytes).map_err(over_quota)?;
                self.check_volume_records(tenant).map_err(over_quota)?;
                let replicas = self.place_volume(node, writer, full, failed)?;
                replicas.map_or(VolumeReply::Later, |it| self.open_volume(writer, it))
            }
            VolumeOp::Commit { first, lens } => {
                self.storage.note_write(writer);
                let bytes = lens.iter().copied().map(u64::from).sum();
                self.check_room_for_chunks(writer, bytes).map_err(over_quota)?;
                self.storage.outdate_sweep(self.now, tenant);
                let is_listed = self.volumes.commit(writer, *first, lens);
                self.recount_chunks(writer);
                if is_listed { VolumeReply::Done } else { VolumeReply::Closed }
            }
            &VolumeOp::FindRoom(request) => self.find_room(writer, request),
            &VolumeOp::ReturnRoom { kept_bytes } => {
                self.return_room(writer, kept_bytes);
                VolumeReply::Done
            }
            VolumeOp::DescribeCut => VolumeReply::Cut {
                bytes: self.cut_bytes_on_a_disk(key.job),
                lacks_room: self.cut_lacks_room(key),
            },
            VolumeOp::Release(needed) => {
                if self.directory.entry(key).is_some_and(|entry| entry.may_release_chunks()) {
                    self.volumes.release(writer, needed);
                    self.recount_chunks(writer);
                }
                VolumeReply::Done
            }
            VolumeOp::Swept(number) => {
                self.storage.note_swept(tenant, writer, *number);
                VolumeReply::Done
            }
            VolumeOp::Locate(id) => {
                let volume = self.volumes.get(*id).filter(|it| it.writer == writer);
                volume.map_or(VolumeReply::Closed, |it| VolumeReply::At(self.copies(it)))
            }
        })
    }

    fn parts_of(&self, job: JobId) -> impl Iterator<Item = &JobLoad> {
        self.members.nodes().flat_map(|node| &node.report().jobs).filter(move |it| it.job == job)
    }

    /// A disk holds its own node's ranks, and about as many of another's.
    fn cut_bytes_on_a_disk(&self, job: JobId) -> u64 {
        let mut parts = Vec::from_iter(self.parts_of(job).map(|it| it.memory_bytes));
        parts.sort_unstable();
        parts.into_iter().rev().take(2).fold(0, u64::saturating_add)
    }

    /// Whether the thread takes part in cuts, and the disks are too full for some rank's checkpoint.
    pub(super) fn cut_lacks_room(&self, key: ThreadKey) -> bool {
        self.directory.entry(key).is_some_and(|it| it.member_in_cuts().is_some())
            && self.parts_of(key.job).any(|it| it.lacks_disk)
    }

    /// `None` while too few machines that may have room are up.
    fn place_volume(
        &self,
        node: NodeId,
        writer: Writer,
        full: &BTreeSet<NodeId>,
        failed: &BTreeSet<NodeId>,
    ) -> Result<Option<Vec<Holder>>, NoRoom> {
        let has_room = |node| !full.contains(&node);
        let lot = writer.lot(self.last_ids.volume);
        // The drain of the writer's own node cannot have ended, and will wait for this volume.
        let is_watched =
            |it: &Holder| it.node == node || !self.members.roster().is_draining(it.node);
        let choose = |usable: &dyn Fn(NodeId) -> bool| {
            let chosen = self.members.roster().choose(lot, node, &[], None, &[], usable);
            chosen.filter(|it| it.iter().any(is_watched))
        };
        let chosen =
            choose(&|node| has_room(node) && !failed.contains(&node)).or_else(|| choose(&has_room));
        if chosen.is_some()
            || full.is_empty()
            || self.members.roster().obstacle(has_room) != Some(Obstacle::Permanent)
        {
            return Ok(chosen);
        }
        Err(NoRoom::Disks(format!(
            "the nodes' disks are full, with {} of this job's files; delete ended jobs with \
             `tidewater rm`, or add a node",
            Size(self.volumes.bytes_of(writer.job))
        )))
    }

    fn next_volume_id(&mut self) -> VolumeId {
        self.last_ids.volume.0 += 1;
        self.writes.put(Key::LastIds, &self.last_ids);
        self.last_ids.volume
    }

    fn open_volume(&mut self, writer: Writer, replicas: Vec<Holder>) -> VolumeReply {
        let (id, opened_at) = (self.next_volume_id(), self.position());
        self.volumes.open(VolumeName { id, secret: rand::random(), opened_at }, writer, replicas);
        VolumeReply::At(self.copies(self.volumes.get(id).expect("it has just been opened")))
    }

    pub(super) fn copies(&self, volume: &Volume) -> Copies {
        let known = volume.replicas.iter().filter(|it| self.members.get(it.node).is_some());
        let replicas = known.map(|it| (it.node, self.contact_of(it.node))).collect();
        Copies { name: volume.name, replicas }
    }

    /// Where a chunk that the job's output names can be read just now.
    pub fn copies_of(&self, job: JobId, chunk: ChunkId) -> Result<Copies> {
        let is_it = |it: &&Volume| it.writer.job == job && it.chunks.contains_key(&chunk.0);
        let volume = self.volumes.get(chunk.volume()).filter(is_it);
        let volume = volume
            .filter(|it| !it.lost.contains_key(&chunk.0) && !self.copies(it).replicas.is_empty());
        let volume = volume.ok_or_else(|| Error::Lost(format!("job {job}: {LOST}")))?;
        let copies = self.copies(volume);
        if copies.replicas.iter().any(|(_, address)| address.is_some()) {
            return Ok(copies);
        }
        let names = Vec::from_iter(copies.replicas.iter().map(|(node, _)| self.name_of(*node)));
        Err(Error::Unavailable(format!(
            "a part of the file is only on {}; bring that back",
            names.join(" and ")
        )))
    }

    /// Fails unless all these chunks can be read just now.
    pub fn check_chunks(&self, job: JobId, mut chunks: std::ops::Range<u64>) -> Result<()> {
        while !chunks.is_empty() {
            let volume = self.copies_of(job, ChunkId(chunks.start))?.name.id;
            let volume = self.volumes.get(volume).expect("it has the chunk");
            let run = volume.chunks.get_key_value(&chunks.start).expect("it has the chunk").0;
            let lost = volume.lost.numbers().filter(|it| *it > chunks.start);
            chunks.start = lost.fold(run.end, u64::min);
        }
        Ok(())
    }

    /// The job must be on record.
    pub fn tenant_of(&self, job: JobId) -> tidewater_model::TenantId {
        self.jobs[&job].submission.job.tenant
    }

    pub(super) fn save_volumes(&mut self) {
        self.recount_volumes();
        for (VolumeId(id), volume) in self.volumes.take_changes() {
            match volume {
                Some(volume) => self.writes.put(Key::Volume(id), volume),
                None => self.writes.delete(Key::Volume(id)),
            }
        }
    }
}
