//! Puts chunks on this node's disk, and reads them back, for this node or another.

use super::upkeep;
use crate::Node;
use crate::transfers::streams::{ChunkHead, ChunkRoom, write_pages};
use std::io;
use std::sync::Arc;
use tidewater_model::TenantId;
use tidewater_protocol::chain::Refusal;
use tidewater_protocol::chunks::{ChunkId, VolumeName, checksum};
use tidewater_storage::{Chunk, VolumeWriter, disk_failed};
use tidewater_transport::{BulkReader, BulkWriter};
use tokio::sync::mpsc;

/// Files leave this much of the disk for checkpoints, and twice what the node's threads take besides.
const LEAST_RESERVE_BYTES: u64 = 1 << 30;

/// Opens the volume, if the disk has room for so many more bytes once its garbage is gone.
pub async fn begin(
    node: &Arc<Node>,
    tenant: TenantId,
    name: VolumeName,
    ChunkRoom { bytes, checkpoint_bytes }: ChunkRoom,
) -> Result<VolumeWriter, Refusal> {
    let session = node.session.lock().clone();
    let charged_bytes = async { session?.query(|it| it.quota.charged_bytes).await }.await;
    let reserve_bytes = LEAST_RESERVE_BYTES + 2 * charged_bytes.unwrap_or(0);
    let open = move |node: &Arc<Node>| {
        let has_room = || node.volumes.has_room(bytes, reserve_bytes, checkpoint_bytes);
        let fits = bytes == 0
            || has_room()?
            || node.library.make_room() && has_room()?
            || node.chains.free_dead_pages() && has_room()?;
        match fits {
            true => node.volumes.writer(name),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    };
    match on_disk(node, tenant, open).await {
        Err(Refusal::Full) => match upkeep::collect_garbage(node, node.volumes.names()).await {
            Some(()) => on_disk(node, tenant, open).await,
            None => Err(Refusal::Disk("it is full, and no leader says what may be deleted".into())),
        },
        outcome => outcome,
    }
}

/// Writes chunks until no more come, and syncs them.
pub async fn write_all(
    node: &Arc<Node>,
    tenant: TenantId,
    volume: VolumeWriter,
    mut chunks: mpsc::Receiver<(ChunkHead, Chunk)>,
) -> Result<(), Refusal> {
    let volume = Arc::new(volume);
    node.volumes_changed.notify_one();
    while let Some((head, mut chunk)) = chunks.recv().await {
        let volume = volume.clone();
        on_disk(node, tenant, move |_| volume.write(head.id, &mut chunk, head.checksum)).await?;
    }
    on_disk(node, tenant, move |_| volume.sync()).await
}

/// `None` if the chunk is missing or damaged.
pub async fn read(
    node: &Arc<Node>,
    tenant: TenantId,
    name: VolumeName,
    id: ChunkId,
) -> io::Result<Option<Chunk>> {
    let read = on_disk(node, tenant, move |node| node.volumes.read(name, id)).await;
    if matches!(read, Ok(None)) {
        if node.may_have_anothers_folder() {
            return Err(io::Error::other("this node has not joined"));
        }
        node.volume_upkeep.note_damage(name, id);
    }
    read.map_err(io::Error::other)
}

pub(super) async fn on_disk<T: Send + 'static>(
    node: &Arc<Node>,
    tenant: TenantId,
    work: impl FnOnce(&Arc<Node>) -> io::Result<T> + Send + 'static,
) -> Result<T, Refusal> {
    tokio::select! {
        biased;
        () = node.disk.hung() => Err(Refusal::Disk("the disk does not answer".into())),
        done = node.blocking(tenant, |node| node.disk.time(|| work(node))) => done.map_err(disk_failed),
    }
}

pub async fn take_chunks(
    node: &Arc<Node>,
    tenant: TenantId,
    (name, room): (VolumeName, ChunkRoom),
    mut writer: BulkWriter,
    mut reader: BulkReader,
) -> io::Result<()> {
    let volume = begin(node, tenant, name, room).await;
    writer.send(&volume.as_ref().map(drop)).await?;
    writer.flush().await?;
    if let Ok(volume) = volume {
        let (to_disk, chunks) = mpsc::channel(1);
        let receive = async move {
            while let Some(head) = reader.recv::<Option<ChunkHead>>().await? {
                // If the disk has failed, the sender is told when it has finished.
                let _ = to_disk.send((head, head.receive(&mut reader).await?)).await;
            }
            io::Result::Ok(())
        };
        let (received, written) = tokio::join!(receive, write_all(node, tenant, volume, chunks));
        writer.send(&received.and(Ok(written))?).await?;
    }
    writer.finish().await
}

pub async fn give_chunk(
    node: &Arc<Node>,
    tenant: TenantId,
    (name, id): (VolumeName, ChunkId),
    mut writer: BulkWriter,
) -> io::Result<()> {
    let chunk = read(node, tenant, name, id).await?;
    let head = chunk.as_ref().map(|chunk| ChunkHead::of(id, chunk));
    write_pages(&mut writer, &head, chunk.as_deref().unwrap_or_default()).await?;
    writer.finish().await
}

impl ChunkHead {
    pub(super) fn of(id: ChunkId, chunk: &Chunk) -> Self {
        Self { id, len: chunk.len() as u32, checksum: checksum(chunk) }
    }

    pub(super) async fn receive(self, reader: &mut BulkReader) -> io::Result<Chunk> {
        let mut chunk = Chunk::new(self.len)?;
        reader.read_exact(&mut chunk).await?;
        let is_whole = checksum(&chunk) == self.checksum;
        if is_whole { Ok(chunk) } else { Err(io::Error::other("a chunk was damaged on its way")) }
    }
}
