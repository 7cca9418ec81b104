//! The nodes, their disks and the leader around one [`Guest`].

use crate::guest::{DELIVERED_FILE, FILE_CHUNKS, Guest};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tidewater_model::{JobId, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::chunks::{
    CHUNK_BYTES, ChunkId, Fate, Needed, NoRoom, Place, Releases, Runs, VolumeId, VolumeName,
    Volumes, Writer,
};
use tidewater_protocol::entry::Holder;

const NODES: u32 = 4;
const STEPS: usize = 3000;
const WRITER: Writer =
    Writer { job: JobId(1), task: None, key: ThreadKey { job: JobId(1), thread: ThreadId(0) } };

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    ReleaseAtCapture,
    ReleaseBeforeCommit,
    IgnoreHorizon,
    KeepUndelivered,
}

type Answers = (Vec<(u64, Result<ChunkId, NoRoom>)>, ChunkId);

/// What the owner's node has, and loses with the thread.
#[derive(Default)]
struct Owner {
    releases: Releases,
    stores: Vec<(u64, u64)>,
    volume: Option<(VolumeName, Vec<Holder>, u64)>,
    /// On their way to the worker.
    answers: VecDeque<Answers>,
    has_captured: bool,
}

pub struct World {
    rng: SmallRng,
    bug: Option<Bug>,
    recovers_as_a_whole: bool,
    guest: Guest,
    owner: Owner,
    /// What a restore could begin from, with the log that it would replay: the checkpoint that no restore goes back
    /// past, one that is confirmed in a cut that is not committed, and one that may be on one replica.
    committed: Guest,
    confirmed: Option<Guest>,
    captured: Option<Guest>,
    /// The thread has been restored, so the replicas take no log until its next checkpoint.
    is_restored: bool,
    volumes: Volumes,
    catalog: BTreeMap<VolumeId, Vec<u8>>,
    last_volume: VolumeId,
    /// Any of them may arrive at any time, and again.
    sent_releases: Vec<Needed>,
    disks: BTreeMap<(NodeId, VolumeName), BTreeMap<u64, u64>>,
    /// What nodes have been told, and have yet to do.
    fates: BTreeMap<(NodeId, VolumeName), Fate>,
    repair: Option<(VolumeId, Holder, NodeId)>,
    deleted_chunks: u64,
}

fn holder(node: u32) -> Holder {
    Holder { node: NodeId(node % NODES), disk: 1, boot: 1 }
}

impl World {
    pub fn new(seed: u64, bug: Option<Bug>) -> Self {
        let guest = Guest::new(2 + seed as usize % 7);
        Self {
            rng: SmallRng::seed_from_u64(seed),
            bug,
            recovers_as_a_whole: seed.is_multiple_of(2),
            committed: guest.clone(),
            guest,
            owner: Owner::default(),
            confirmed: None,
            captured: None,
            is_restored: false,
            volumes: Volumes::default(),
            catalog: BTreeMap::new(),
            last_volume: VolumeId(0),
            sent_releases: Vec::new(),
            disks: BTreeMap::new(),
            fates: BTreeMap::new(),
            repair: None,
            deleted_chunks: 0,
        }
    }

    /// Returns how many chunks were deleted before the exit.
    pub fn run(mut self) -> Result<u64, String> {
        for _ in 0..STEPS {
            self.step()?;
            self.check()?;
        }
        let deleted_chunks = self.deleted_chunks;
        while !self.run_guest(None)? {
            self.store();
            self.answer();
        }
        self.owner.stores.clear();
        (0..self.owner.answers.len()).for_each(|_| self.answer());
        self.check_that_a_checkpoint_frees_all_garbage()?;
        self.deliver().and(Ok(deleted_chunks))
    }

    fn step(&mut self) -> Result<(), String> {
        let (dice, node) = (self.rng.random::<u64>() | 1 << 63, self.rng.random_range(0..NODES));
        match self.rng.random_range(0..100) {
            0..35 => _ = self.run_guest(Some(dice))?,
            35..47 => self.store(),
            47..59 => self.answer(),
            59..64 => self.secure_log(),
            64..68 => self.capture(),
            68..72 => self.confirm(),
            72..75 => self.commit_cut(),
            75..80 => self.release(),
            80..82 if !self.sent_releases.is_empty() => {
                let late = &self.sent_releases[dice as usize % self.sent_releases.len()];
                self.volumes.release(WRITER, late);
            }
            82..87 => self.ask_fates(NodeId(node)),
            87..92 => self.obey_fates(NodeId(node)),
            92..95 => self.repair(node),
            95 => self.change_leader(),
            96..98 => self.change_owner(self.guest.clone()),
            98 => {
                let bases = Vec::from_iter(self.restorable().cloned());
                self.change_owner(bases[dice as usize % bases.len()].clone());
                (self.is_restored, self.confirmed) = (true, None);
            }
            _ => {}
        }
        Ok(())
    }

    fn restorable(&self) -> impl Iterator<Item = &Guest> {
        let captured = self.captured.iter().filter(|_| !self.recovers_as_a_whole);
        captured.chain([&self.committed])
    }

    fn check(&self) -> Result<(), String> {
        let named =
            self.restorable().chain(&self.confirmed).chain([&self.guest]).flat_map(Guest::chunks);
        let gone = named.map(ChunkId).find(|&id| self.read(id).is_none());
        gone.map_or(Ok(()), |id| Err(format!("{id:?} has been deleted, and may be needed")))
    }

    /// `None` unless the catalog lists it, and both replicas have it.
    fn read(&self, id: ChunkId) -> Option<u64> {
        let volume = self.volumes.get(id.volume()).filter(|_| self.volumes.has(id))?;
        let on =
            |nth: usize| self.disks.get(&(volume.replicas.get(nth)?.node, volume.name))?.get(&id.0);
        on(0).filter(|_| on(0) == on(1)).copied()
    }

    fn run_guest(&mut self, dice: Option<u64>) -> Result<bool, String> {
        let mut guest = std::mem::replace(&mut self.guest, Guest::new(2));
        let has_exited = guest.run(dice, |id| self.read(id));
        self.owner.stores.extend(guest.take_stores());
        self.guest = guest;
        has_exited
    }

    fn store(&mut self) {
        if self.owner.stores.is_empty() {
            return;
        } else if self.rng.random_ratio(1, 30) {
            let refuse = |(ticket, _)| (ticket, Err(NoRoom::Disks(String::new())));
            let answers = self.owner.stores.drain(..).map(refuse).collect();
            self.owner.volume = None;
            self.volumes.close(WRITER);
            return self.owner.answers.push_back((answers, ChunkId(self.last_volume.chunks().end)));
        }
        let (name, replicas, first) = self.owner.volume.take().unwrap_or_else(|| {
            self.last_volume.0 += 1;
            let (name, node) = (
                VolumeName { id: self.last_volume, ..VolumeName::default() },
                self.rng.random_range(0..NODES),
            );
            self.volumes.open(name, WRITER, vec![holder(node), holder(node + 1)]);
            (name, vec![holder(node), holder(node + 1)], name.id.chunks().start)
        });
        for replica in &replicas {
            let values = self.owner.stores.iter().map(|(_, value)| *value);
            self.disks.entry((replica.node, name)).or_default().extend((first..).zip(values));
        }
        // The commit may be lost, and so may its answer.
        let lens = vec![1; self.owner.stores.len()];
        if self.rng.random_ratio(9, 10)
            && self.volumes.commit(WRITER, ChunkId(first), &lens)
            && self.rng.random_ratio(9, 10)
        {
            let next = first + lens.len() as u64;
            let ids = self
                .owner
                .stores
                .drain(..)
                .zip(first..)
                .map(|((ticket, _), id)| (ticket, Ok(ChunkId(id))));
            self.owner.answers.push_back((ids.collect(), ChunkId(next)));
            self.owner.volume = Some((name, replicas, next));
        }
    }

    fn answer(&mut self) {
        if let Some((answers, horizon)) = self.owner.answers.pop_front() {
            self.guest.cache.hear(answers, horizon);
        }
    }

    fn secure_log(&mut self) {
        let bases =
            self.captured.iter_mut().chain(&mut self.confirmed).chain([&mut self.committed]);
        for base in bases.filter(|_| !self.is_restored) {
            let known = base.whole_log().count();
            base.unread.extend(self.guest.whole_log().skip(known).cloned());
        }
    }

    fn capture(&mut self) {
        (self.captured, self.owner.has_captured) = (Some(self.guest.clone()), true);
        let mut needed = self.guest.cache.needed();
        if self.bug == Some(Bug::IgnoreHorizon) {
            needed.horizon = ChunkId(u64::MAX);
        }
        self.owner.releases.on_captured(needed);
        if self.bug == Some(Bug::ReleaseAtCapture) {
            self.owner.releases.on_confirmed();
        }
    }

    fn confirm(&mut self) {
        if std::mem::take(&mut self.owner.has_captured) {
            self.confirmed = self.captured.take();
            self.owner.releases.on_confirmed();
            if !self.recovers_as_a_whole {
                self.commit_cut();
            }
        }
    }

    fn commit_cut(&mut self) {
        if let Some(confirmed) = self.confirmed.take() {
            (self.committed, self.is_restored) = (confirmed, false);
        }
    }

    fn release(&mut self) {
        let is_committed = self.confirmed.is_none() || self.bug == Some(Bug::ReleaseBeforeCommit);
        if let Some(needed) = self.owner.releases.due(is_committed).cloned() {
            self.volumes.release(WRITER, &needed);
            self.sent_releases.push(needed.clone());
            self.owner.releases.on_released(needed);
        }
    }

    fn change_owner(&mut self, mut guest: Guest) {
        guest.cache = postcard::from_bytes(&postcard::to_stdvec(&guest.cache).unwrap()).unwrap();
        (self.guest, self.owner) = (guest, Owner::default());
    }

    fn change_leader(&mut self) {
        for (id, volume) in self.volumes.take_changes() {
            self.catalog.remove(&id);
            self.catalog.extend(volume.map(|it| (id, postcard::to_stdvec(it).unwrap())));
        }
        (self.volumes, self.repair) = Default::default();
        self.catalog.values().for_each(|it| self.volumes.load(postcard::from_bytes(it).unwrap()));
    }

    fn ask_fates(&mut self, node: NodeId) {
        for &(_, name) in self.disks.keys().filter(|(on, _)| *on == node) {
            self.fates.entry((node, name)).or_insert_with(|| self.volumes.fate(node, name));
        }
    }

    fn obey_fates(&mut self, node: NodeId) {
        for (key, fate) in self.fates.extract_if(.., |(on, _), _| *on == node) {
            let is_dead = |id: &u64, _: &mut u64| match &fate {
                Fate::Keep { chunks, below } => *id < below.0 && !chunks.contains_key(id),
                Fate::Delete => true,
                Fate::LeaveAlone => false,
            };
            let file = self.disks.entry(key).or_default();
            self.deleted_chunks += file.extract_if(.., is_dead).count() as u64;
        }
        self.disks.retain(|_, file| !file.is_empty());
    }

    /// Ends the repair that is under way, or begins one.
    fn repair(&mut self, node: u32) {
        if let Some((id, made, kept)) = self.repair.take() {
            return self.volumes.end_repair(
                id,
                self.rng.random_ratio(3, 4).then_some(made),
                Some(kept),
            );
        }
        let Some(volume) = self.volumes.range(..).filter(|it| !it.is_on(NodeId(node))).last()
        else {
            return;
        };
        let (name, kept) = (volume.name, volume.replicas[0].node);
        let Some(chunks) =
            self.volumes.begin_repair(name.id, NodeId(node)).map(|it| it.chunks.clone())
        else {
            return;
        };
        self.obey_fates(NodeId(node));
        let copy =
            Vec::from_iter(chunks.numbers().filter_map(|id| Some((id, self.read(ChunkId(id))?))));
        self.disks.entry((NodeId(node), name)).or_default().extend(copy);
        self.repair = Some((name.id, holder(node), kept));
    }

    /// The chunks that the disks still have once they have done as they are told, and how many copies.
    fn sweep(&mut self) -> (BTreeSet<u64>, usize) {
        self.change_leader();
        for node in (0..2 * NODES).map(|nth| NodeId(nth / 2)) {
            self.ask_fates(node);
            self.obey_fates(node);
        }
        let stored = self.disks.values().flat_map(BTreeMap::keys).copied();
        (stored.clone().collect(), stored.count())
    }

    fn check_that_a_checkpoint_frees_all_garbage(&mut self) -> Result<(), String> {
        [Self::capture, Self::confirm, Self::commit_cut, Self::release]
            .iter()
            .for_each(|step| step(self));
        let (horizon, named) = (self.guest.cache.needed().horizon, self.guest.chunks());
        let garbage = self.sweep().0.into_iter().find(|id| *id < horizon.0 && !named.contains(id));
        garbage.map_or(Ok(()), |id| {
            Err(format!("chunk {id} outlives a checkpoint that has dropped it"))
        })
    }

    fn deliver(&mut self) -> Result<(), String> {
        // What the disks have refused is delivered from memory.
        let mut delivered: Vec<Result<ChunkId, u64>> = Vec::new();
        while let index @ 0..FILE_CHUNKS = delivered.len() as u64 {
            match self
                .guest
                .cache
                .span(DELIVERED_FILE, index * CHUNK_BYTES..FILE_CHUNKS * CHUNK_BYTES)
            {
                Some(mut span) => delivered.extend(
                    std::iter::from_fn(|| span.take_piece()).map(|(chunk, _)| chunk.ok_or(0)),
                ),
                None => {
                    delivered.push(Err(self.guest.in_memory(Place { file: DELIVERED_FILE, index })))
                }
            }
        }
        let ids = BTreeSet::from_iter(delivered.iter().flatten().map(|id| id.0));
        if self.bug != Some(Bug::KeepUndelivered) {
            self.volumes.finish(WRITER, Runs::from_iter(ids.iter().map(|&id| (id..id + 1, ()))));
        }
        self.sent_releases.iter().for_each(|late| self.volumes.release(WRITER, late));
        if self.sweep() != (ids.clone(), 2 * ids.len()) {
            return Err("the disks hold other chunks than were delivered".into());
        }
        let read = delivered.iter().map(|chunk| chunk.map_or_else(Some, |id| self.read(id)));
        let places = (0..FILE_CHUNKS).map(|index| Place { file: DELIVERED_FILE, index });
        let is_right =
            read.eq(places.map(|place| self.guest.written.get(&place).copied().or(Some(0))));
        if is_right { Ok(()) } else { Err("the delivered file is wrong".into()) }
    }
}
