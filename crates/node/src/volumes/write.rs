//! Appends a batch of one thread's chunks to its volume.
//!
//! Invariant: no id is written twice. After any failure the volume is left as it is, and another is opened.

use super::{Owner, replica};
use crate::transfers::errand::Tracker;
use crate::transfers::streams::{ChunkHead, ChunkRoom, Opening, write_pages};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::io;
use tidewater_model::{NodeId, PageSet};
use tidewater_protocol::chain::Refusal;
use tidewater_protocol::chunks::{ChunkId, Copies, NoRoom};
use tidewater_protocol::wire::chunks::{Store, VolumeOp, VolumeReply};
use tidewater_sabotage::{Step, reach};
use tidewater_storage::Chunk;
use tokio::sync::mpsc;

/// What is remembered from one batch to the next.
#[derive(Default)]
pub struct Appender {
    /// The open volume, and its next id.
    volume: Option<(Copies, ChunkId)>,
    /// The nodes that have had no room since the last success, and those that have failed otherwise.
    full: BTreeSet<NodeId>,
    failed: BTreeSet<NodeId>,
    /// How many tries have had no answer since the last that had.
    pub failures: u32,
}

pub struct Batch {
    pub stores: Vec<Store>,
    pub thread_bytes: u64,
    pub takes_cuts: bool,
    /// It has been refused, and waits for a cut to release its garbage, unless that cut has no room.
    pub awaits_release: bool,
}

pub enum Appended {
    /// An answer for each ticket, and the next id.
    Stored(Vec<(u64, Result<ChunkId, NoRoom>)>, ChunkId),
    /// With the horizon.
    Refused(NoRoom, ChunkId),
    TryAgain,
}

type Blame = (NodeId, Refusal);

impl Batch {
    /// What the checkpoint that would release these chunks may need of a disk. `None` if the batch must wait.
    async fn checkpoint_bytes(&self, owner: &Owner) -> Option<u64> {
        if !self.takes_cuts {
            return Some(self.thread_bytes);
        }
        let VolumeReply::Cut { bytes, lacks_room } = owner.ask(VolumeOp::DescribeCut).await else {
            return None;
        };
        (lacks_room || !self.awaits_release).then_some(bytes.max(self.thread_bytes))
    }
}

impl Appender {
    pub(super) async fn append(
        &mut self,
        owner: &Owner,
        tracker: &Mutex<Tracker>,
        batch: &Batch,
    ) -> Appended {
        let Some(checkpoint_bytes) = batch.checkpoint_bytes(owner).await else {
            return Appended::TryAgain;
        };
        let batch = &batch.stores;
        let bytes = batch.iter().map(|store| u64::from(store.len)).sum();
        let fits =
            |(it, next): &(Copies, ChunkId)| next.0 + batch.len() as u64 <= it.name.id.chunks().end;
        let (copies, first) = match self.volume.take().filter(fits) {
            Some(volume) => volume,
            None => {
                let (full, failed) = (self.full.clone(), self.failed.clone());
                match owner.ask(VolumeOp::Open { bytes, full, failed }).await {
                    VolumeReply::At(copies) => {
                        (copies.clone(), ChunkId(copies.name.id.chunks().start))
                    }
                    reply => return self.give_up(reply),
                }
            }
        };
        let replicas = copies.replicas.iter().map(|(node, _)| *node).collect();
        let room = ChunkRoom { bytes, checkpoint_bytes };
        let written = tokio::select! {
            written = write(owner, &copies, first, room, tracker, batch) => written,
            () = owner.node.until_down(replicas) => return Appended::TryAgain,
        };
        let heads = match written {
            Ok(heads) => heads,
            Err((node, refusal)) => {
                tracing::info!("cannot write chunks of {} to {node}: {refusal}", owner.key);
                if refusal == Refusal::Full { &mut self.full } else { &mut self.failed }
                    .insert(node);
                return Appended::TryAgain;
            }
        };
        reach(Step::ChunksSynced);
        let lens = Vec::from_iter(heads.iter().flatten().map(|head| head.len));
        let next = ChunkId(first.0 + lens.len() as u64);
        match owner.ask(VolumeOp::Commit { first, lens }).await {
            VolumeReply::Done => *self = Self { volume: Some((copies, next)), ..Self::default() },
            reply => return self.give_up(reply),
        }
        let changed = || NoRoom::Disks("a stray pointer has changed the file's memory".into());
        let ids = heads.into_iter().map(|head| head.map(|it| it.id).ok_or_else(changed));
        Appended::Stored(batch.iter().map(|store| store.ticket).zip(ids).collect(), next)
    }

    fn give_up(&mut self, reply: VolumeReply) -> Appended {
        let VolumeReply::Refused { why, horizon } = reply else {
            // Those that were full may have room by the time that enough machines are up.
            if !matches!(reply, VolumeReply::Sweeping) {
                self.full.clear();
            }
            return Appended::TryAgain;
        };
        *self = Self::default();
        Appended::Refused(why, horizon)
    }
}

/// Returns the head of each chunk, or `None` if its memory has changed, as after the thread has called it off.
async fn write(
    Owner { node, flow, .. }: &Owner,
    Copies { name, replicas }: &Copies,
    mut id: ChunkId,
    room: ChunkRoom,
    tracker: &Mutex<Tracker>,
    batch: &[Store],
) -> Result<Vec<Option<ChunkHead>>, Blame> {
    let _turn = node.chunk_turns.take(flow.tenant).await;
    let (mut here, mut streams) = (None, Vec::new());
    for (replica, address) in replicas.iter().cloned() {
        let address = address.unwrap_or_default();
        if address == node.spec.contact() {
            let volume = replica::begin(node, flow.tenant, *name, room).await;
            here = Some((replica, volume.map_err(|why| (replica, why))?));
        } else {
            let stream =
                node.open_stream(&address, *flow, &Opening::WriteChunks(*name, room)).await;
            let (writer, mut reader) = stream.map_err(blame(replica))?;
            answer_of(replica, reader.recv().await)?;
            streams.push((replica, writer, reader));
        }
    }
    let (to_disk, chunks) = mpsc::channel(1);
    let write_here = async move {
        let Some((replica, volume)) = here else { return Ok(()) };
        replica::write_all(node, flow.tenant, volume, chunks).await.map_err(|why| (replica, why))
    };
    let send = async move {
        let mut heads = Vec::new();
        for store in batch {
            let read = read_memory(tracker, store).map(|chunk| (ChunkHead::of(id, &chunk), chunk));
            let read = read.filter(|(head, _)| head.checksum == store.checksum);
            heads.push(read.as_ref().map(|(head, _)| *head));
            let Some((head, chunk)) = read else { continue };
            for (replica, writer, _) in &mut streams {
                write_pages(writer, &Some(head), &chunk).await.map_err(blame(*replica))?;
            }
            // It fails if this disk is no replica, or has failed.
            let _ = to_disk.send((head, chunk)).await;
            id.0 += 1;
        }
        drop(to_disk);
        for (replica, writer, _) in &mut streams {
            writer.send(&None::<ChunkHead>).await.map_err(blame(*replica))?;
            writer.flush().await.map_err(blame(*replica))?;
        }
        for (replica, writer, mut reader) in streams {
            answer_of(replica, reader.recv().await)?;
            let _ = writer.finish().await;
        }
        Ok(heads)
    };
    Ok(tokio::try_join!(send, write_here)?.0)
}

fn read_memory(tracker: &Mutex<Tracker>, store: &Store) -> Option<Chunk> {
    let pages = PageSet::from_iter(Some(store.address..store.address + u64::from(store.len)));
    // The lock keeps the thread's addresses from being given to another copy.
    let (mut chunk, tracker) = (Chunk::new(store.len).ok()?, tracker.lock());
    tracker.memory()?.read(&pages, &mut chunk).ok().and(Some(chunk))
}

fn blame(replica: NodeId) -> impl Fn(io::Error) -> Blame {
    move |error| (replica, Refusal::Disk(error.to_string()))
}

fn answer_of(replica: NodeId, heard: io::Result<Result<(), Refusal>>) -> Result<(), Blame> {
    heard.map_err(blame(replica))?.map_err(|why| (replica, why))
}
