//! The leader's list of volumes, and of the chunks that each must have. Any disk is checked against it.
//!
//! Invariants:
//! - A volume takes chunks only while it is open, in order, and no id twice.
//! - It is closed before it is copied, so a writer never waits for a repair. It opens another.

use super::{ChunkId, Needed, Runs, VolumeId, VolumeName};
use crate::entry::Holder;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeBounds};
use tidewater_model::{JobId, JobRef, NodeId, ThreadId, ThreadKey};

#[derive(Clone, Debug, Default)]
pub struct Volumes {
    all: BTreeMap<VolumeId, Volume>,
    by_writer: BTreeSet<(Writer, VolumeId)>,
    by_replica: BTreeSet<(NodeId, VolumeId)>,
    with_losses: BTreeSet<(JobId, Option<u32>, VolumeId)>,
    /// How many volumes each job has, and their bytes.
    by_job: BTreeMap<JobId, (u64, u64)>,
    resized_jobs: BTreeSet<JobId>,
    /// The node that is making a copy of each.
    repairers: BTreeMap<VolumeId, NodeId>,
    changed: BTreeSet<VolumeId>,
    /// For each node, the volumes of which it may now delete something.
    news: BTreeMap<NodeId, BTreeSet<VolumeName>>,
}

/// A record of the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    pub name: VolumeName,
    pub writer: Writer,
    pub replicas: Vec<Holder>,
    /// The length of each chunk that has not been released.
    pub chunks: Runs<u32>,
    /// The first id that has not been used.
    pub end: ChunkId,
    pub is_open: bool,
    /// Its thread has ended, and it has only what was delivered.
    pub is_final: bool,
    /// Those of its chunks that no disk had when all last answered. Its replicas have the rest.
    #[serde(default)]
    pub lost: Runs<()>,
}

/// A thread, and the job whose output it adds to. That is its own, unless it belongs to a task of an array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Writer {
    pub job: JobId,
    pub task: Option<u32>,
    pub key: ThreadKey,
}

impl Writer {
    /// What replicas are drawn by, so that one thread's volumes spread over the disks.
    pub fn lot(self, volume: VolumeId) -> ThreadKey {
        ThreadKey { job: JobId(self.key.job.0 ^ volume.0), ..self.key }
    }
}

/// What a node should do with a volume on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Have these chunks, and delete all others before `below`.
    Keep {
        chunks: Runs<u32>,
        below: ChunkId,
    },
    Delete,
    LeaveAlone,
}

impl Volume {
    pub fn bytes(&self) -> u64 {
        self.chunks.iter().map(|(run, len)| (run.end - run.start) * u64::from(*len)).sum()
    }

    /// Its chunks, but for those that are lost.
    pub fn sound_chunks(&self) -> Runs<u32> {
        let mut chunks = self.chunks.clone();
        self.lost.iter().for_each(|(run, _)| chunks.remove(run.clone()));
        chunks
    }

    pub fn is_all_lost(&self) -> bool {
        !self.lost.is_empty() && self.sound_chunks().is_empty()
    }

    pub fn is_on(&self, node: NodeId) -> bool {
        self.replicas.iter().any(|it| it.node == node)
    }
}

impl Volumes {
    pub fn load(&mut self, volume: Volume) {
        let id = volume.name.id;
        self.by_writer.insert((volume.writer, id));
        self.by_replica.extend(volume.replicas.iter().map(|it| (it.node, id)));
        let (count, bytes) = self.by_job.entry(volume.writer.job).or_default();
        (*count, *bytes) = (*count + 1, *bytes + volume.bytes());
        if volume.is_final && !volume.lost.is_empty() {
            self.with_losses.insert((volume.writer.job, volume.writer.task, id));
        }
        self.resized_jobs.insert(volume.writer.job);
        self.all.insert(id, volume);
    }

    /// Whether a part of a file that the job or task delivered is lost.
    pub fn has_lost_files(&self, JobRef { job, task }: JobRef) -> bool {
        let last = (job, task.or(Some(u32::MAX)), VolumeId(u64::MAX));
        self.with_losses.range((job, task, VolumeId(0))..=last).next().is_some()
    }

    pub fn get(&self, id: VolumeId) -> Option<&Volume> {
        self.all.get(&id)
    }

    pub fn has(&self, chunk: ChunkId) -> bool {
        self.get(chunk.volume()).is_some_and(|it| it.chunks.contains_key(&chunk.0))
    }

    pub fn range(&self, ids: impl RangeBounds<VolumeId>) -> impl Iterator<Item = &Volume> {
        self.all.range(ids).map(|(_, volume)| volume)
    }

    pub fn on(&self, node: NodeId) -> impl Iterator<Item = &Volume> {
        let ids = self.by_replica.range((node, VolumeId(0))..=(node, VolumeId(u64::MAX)));
        ids.map(|(_, id)| &self.all[id])
    }

    pub fn of_job(&self, job: JobId) -> impl Iterator<Item = &Volume> {
        let first =
            Writer { job, task: None, key: ThreadKey { job: JobId(0), thread: ThreadId(0) } };
        let rest = self.by_writer.range((first, VolumeId(0))..);
        rest.take_while(move |(writer, _)| writer.job == job).map(|(_, id)| &self.all[id])
    }

    pub fn chunks_of(&self, writer: Writer) -> Runs<()> {
        let runs = self.written_by(writer).flat_map(|id| self.all[&id].chunks.iter());
        runs.map(|(run, _)| (run.clone(), ())).collect()
    }

    pub fn may_have_garbage(&self, writer: Writer) -> bool {
        self.written_by(writer).any(|id| !self.all[&id].is_final)
    }

    /// The size of the thread's chunks that are not among these, unless it is known to have delivered them.
    pub fn bytes_outside(&self, writer: Writer, chunks: &Runs<()>) -> u64 {
        let volumes = self.written_by(writer).map(|id| &self.all[&id]).filter(|it| !it.is_final);
        let count = |run| chunks.gaps(run).map(|gap| gap.end - gap.start).sum::<u64>();
        volumes.flat_map(|it| it.chunks.iter()).map(|(run, len)| count(run) * u64::from(*len)).sum()
    }

    fn written_by(&self, writer: Writer) -> impl Iterator<Item = VolumeId> {
        self.by_writer.range((writer, VolumeId(0))..=(writer, VolumeId(u64::MAX))).map(|it| it.1)
    }

    pub fn bytes_of(&self, job: JobId) -> u64 {
        self.by_job.get(&job).map_or(0, |(_, bytes)| *bytes)
    }

    /// Those for which [`Self::bytes_of`] or [`Self::count_of`] may have changed.
    pub fn take_resized_jobs(&mut self) -> BTreeSet<JobId> {
        std::mem::take(&mut self.resized_jobs)
    }

    pub fn count_of(&self, job: JobId) -> u64 {
        self.by_job.get(&job).map_or(0, |(count, _)| *count)
    }

    /// The id must be higher than any before. The thread's other volumes are closed.
    pub fn open(&mut self, name: VolumeName, writer: Writer, replicas: Vec<Holder>) {
        self.close(writer);
        let (chunks, end) = (Runs::default(), ChunkId(name.id.chunks().start));
        self.load(Volume {
            name,
            writer,
            replicas,
            chunks,
            end,
            is_open: true,
            is_final: false,
            lost: Runs::default(),
        });
        self.changed.insert(name.id);
    }

    /// Frees what has been written to the thread's open volume and never committed.
    pub fn close(&mut self, writer: Writer) {
        self.change_all(writer, |volume| volume.is_open = false);
    }

    /// Lists chunks of these lengths, which every replica has synced. `false`: the volume takes no more.
    pub fn commit(&mut self, writer: Writer, first: ChunkId, lens: &[u32]) -> bool {
        let (id, end) = (first.volume(), ChunkId(first.0.saturating_add(lens.len() as u64)));
        let Some(volume) = self.get(id).filter(|it| it.writer == writer) else { return false };
        if !volume.is_open || volume.end != first || end.0 > id.chunks().end {
            return end <= volume.end;
        }
        self.change(id, |volume| {
            volume.chunks.extend((first.0..).zip(lens).map(|(id, len)| (id..id + 1, *len)));
            volume.end = end;
        });
        true
    }

    pub fn release(&mut self, writer: Writer, needed: &Needed) {
        self.change_all(writer, |volume| {
            let Range { start, end } = volume.name.id.chunks();
            let heard_of = start..end.min(needed.horizon.0).max(start);
            needed.known.gaps(&heard_of).for_each(|gap| volume.chunks.remove(gap));
        });
    }

    /// The thread can never run again, and its job's output names these chunks.
    pub fn finish(&mut self, writer: Writer, delivered: Runs<()>) {
        self.release(writer, &Needed { known: delivered, horizon: ChunkId(u64::MAX) });
        self.change_all(writer, |volume| (volume.is_open, volume.is_final) = (false, true));
    }

    pub fn remove_job(&mut self, job: JobId) {
        let writers = BTreeSet::from_iter(self.of_job(job).map(|volume| volume.writer));
        writers.into_iter().for_each(|writer| self.finish(writer, Runs::default()));
        self.by_job.remove(&job);
    }

    pub fn fate(&self, node: NodeId, name: VolumeName) -> Fate {
        match self.get(name.id).filter(|it| it.name == name) {
            Some(_) if self.repairers.get(&name.id) == Some(&node) => Fate::LeaveAlone,
            Some(volume) if volume.is_on(node) => {
                let below = if volume.is_open { volume.end } else { ChunkId(name.id.chunks().end) };
                Fate::Keep { chunks: volume.chunks.clone(), below }
            }
            _ => Fate::Delete,
        }
    }

    /// The node cannot read this chunk. It then counts as a replica that has restarted, until it is repaired.
    pub fn note_damage(&mut self, node: NodeId, name: VolumeName, chunk: ChunkId) {
        let is_news = |it: &Volume| it.name == name && !it.lost.contains_key(&chunk.0);
        if self.has(chunk) && is_news(&self.all[&chunk.volume()]) {
            self.change(chunk.volume(), |volume| {
                volume.replicas.iter_mut().filter(|it| it.node == node).for_each(|it| it.boot = 0);
            });
        }
    }

    /// The node has all of the volume but these chunks, which no disk has. If it has found one that was lost,
    /// the other replicas must fetch that.
    pub fn note_lost(&mut self, id: VolumeId, node: NodeId, missing: &[ChunkId]) {
        self.change(id, |volume| {
            let lost = Runs::from_iter(missing.iter().map(|it| (it.0..it.0.saturating_add(1), ())));
            if volume.lost.numbers().any(|it| !lost.contains_key(&it)) {
                volume.replicas.iter_mut().filter(|it| it.node != node).for_each(|it| it.boot = 0);
            }
            volume.lost = lost;
        });
    }

    pub fn repairers(&self) -> &BTreeMap<VolumeId, NodeId> {
        &self.repairers
    }

    /// Returns what the node must copy, if there is anything.
    pub fn begin_repair(&mut self, id: VolumeId, by: NodeId) -> Option<&Volume> {
        self.change(id, |volume| volume.is_open = false);
        self.all.get(&id).inspect(|_| _ = self.repairers.insert(id, by))
    }

    /// If the repair has made a replica, that takes the place of all but the one on `kept`.
    pub fn end_repair(&mut self, id: VolumeId, made: Option<Holder>, kept: Option<NodeId>) {
        if let Some((node, volume)) = self.repairers.remove(&id).zip(self.all.get(&id)) {
            self.news.entry(node).or_default().insert(volume.name);
        }
        let Some(made) = made else { return };
        self.change(id, |volume| {
            volume.replicas.retain(|it| Some(it.node) == kept && it.node != made.node);
            volume.replicas.push(made);
            volume.replicas.sort();
        });
    }

    /// The records to write or delete.
    pub fn take_changes(&mut self) -> impl Iterator<Item = (VolumeId, Option<&Volume>)> {
        std::mem::take(&mut self.changed).into_iter().map(|id| (id, self.all.get(&id)))
    }

    pub fn take_news(&mut self) -> BTreeMap<NodeId, BTreeSet<VolumeName>> {
        std::mem::take(&mut self.news)
    }

    fn change_all(&mut self, writer: Writer, change: impl Fn(&mut Volume)) {
        let ids = Vec::from_iter(self.written_by(writer));
        ids.into_iter().for_each(|id| self.change(id, &change));
    }

    fn change(&mut self, id: VolumeId, change: impl FnOnce(&mut Volume)) {
        let Some(mut new) = self.all.get(&id).cloned() else { return };
        change(&mut new);
        new.chunks.gaps(&id.chunks()).for_each(|released| new.lost.remove(released));
        if self.all[&id] == new {
            return;
        }
        let old = self.all.remove(&id).expect("it was just found");
        let stays = new.is_open || !new.chunks.is_empty();
        self.by_writer.remove(&(old.writer, id));
        self.with_losses.remove(&(old.writer.job, old.writer.task, id));
        let (count, bytes) = self.by_job.entry(old.writer.job).or_default();
        (*count, *bytes) = (*count - 1, *bytes - old.bytes());
        self.resized_jobs.insert(old.writer.job);
        for Holder { node, .. } in old.replicas.iter().copied() {
            self.by_replica.remove(&(node, id));
            if !stays
                || !new.is_on(node)
                || new.bytes() < old.bytes()
                || new.is_final != old.is_final
            {
                self.news.entry(node).or_default().insert(old.name);
            }
        }
        self.changed.insert(id);
        if stays {
            self.load(new);
        }
    }
}
