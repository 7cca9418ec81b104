//! Makes this disk a whole replica of a volume. It may have some or all of it already, as after a restart.

use super::read::read_chunk;
use super::replica;
use crate::Node;
use crate::transfers::streams::ChunkHead;
use crate::transfers::streams::ChunkRoom;
use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use std::sync::Arc;
use tidewater_protocol::chunks::{ChunkId, VolumeName};
use tidewater_protocol::wire::chunks::{Repaired, VolumeRepair};
use tidewater_transport::{Class, Flow};
use tokio::sync::mpsc;

const READS_AT_ONCE: usize = 3;

pub async fn repair(node: Arc<Node>, repair: VolumeRepair) -> Repaired {
    tokio::select! {
        _ = node.volume_upkeep.asking.lock() => {}
        () = node.disk.hung() => return Repaired::Failed("its disk does not answer".into()),
    }
    in_pool(node, repair, async |node, flow, repair| copy(&node, flow, repair).await).await
}

/// Only finds out what is missing.
pub async fn verify(node: Arc<Node>, request: VolumeRepair) -> Repaired {
    in_pool(node, request, async |node, flow, VolumeRepair { copies, chunks, .. }| {
        unreadable(&node, flow, copies.name, chunks.numbers().map(ChunkId)).await
    })
    .await
}

async fn in_pool(
    node: Arc<Node>,
    request: VolumeRepair,
    work: impl AsyncFnOnce(Arc<Node>, Flow, VolumeRepair) -> Result<Vec<ChunkId>> + Send + 'static,
) -> Repaired {
    let flow = Flow { tenant: request.tenant, weight: request.weight, class: Class::Checkpoint };
    let (pool, boot) = (node.pool.clone(), node.spec.boot);
    match pool.run(flow, async move || work(node, flow, request).await).await {
        Ok(missing) => Repaired::Synced { boot, missing },
        Err(error) => Repaired::Failed(error.to_string()),
    }
}

async fn unreadable(
    node: &Arc<Node>,
    flow: Flow,
    name: VolumeName,
    chunks: impl Iterator<Item = ChunkId>,
) -> Result<Vec<ChunkId>> {
    let mut unreadable = Vec::new();
    for id in chunks {
        let read = replica::on_disk(node, flow.tenant, move |node| node.volumes.read(name, id));
        unreadable.extend(read.await?.is_none().then_some(id));
    }
    Ok(unreadable)
}

/// Returns the chunks that no replica has. All the others have been read back from this disk.
async fn copy(node: &Arc<Node>, flow: Flow, repair: VolumeRepair) -> Result<Vec<ChunkId>> {
    let VolumeRepair { mut copies, chunks, tenant, .. } = repair;
    let here = Some(node.spec.contact());
    let is_replica = copies.replicas.extract_if(.., |(_, address)| *address == here).count() > 0;
    let (name, copies) = (copies.name, &copies);
    let lacking = &unreadable(node, flow, name, chunks.numbers().map(ChunkId)).await?;
    let sizes = Vec::from_iter(lacking.iter().filter_map(|&id| Some((id, *chunks.get(&id.0)?))));
    let measure = move |node: &Arc<Node>| Ok(node.volumes.unallocated_bytes(name, &sizes));
    let bytes = replica::on_disk(node, tenant, measure).await?;
    let volume =
        replica::begin(node, tenant, name, ChunkRoom { bytes, checkpoint_bytes: 0 }).await?;
    let (to_disk, fetched) = mpsc::channel(1);
    let fetch = async move {
        let read = |id| async move { (id, read_chunk(node, flow, copies, id).await) };
        let (mut reads, mut missing) =
            (stream::iter(lacking.clone()).map(read).buffered(READS_AT_ONCE), Vec::new());
        while let Some((id, chunk)) = reads.next().await.filter(|_| !to_disk.is_closed()) {
            match chunk? {
                Some(chunk) => _ = to_disk.send((ChunkHead::of(id, &chunk), chunk)).await,
                None => missing.push(id),
            }
        }
        anyhow::Ok(missing)
    };
    let (missing, written) = tokio::join!(fetch, replica::write_all(node, tenant, volume, fetched));
    written?;
    let missing = missing?;
    let written = lacking.iter().copied().filter(|id| missing.binary_search(id).is_err());
    if is_replica && missing.len() < lacking.len() {
        node.volumes.note_loss(name);
        node.volume_upkeep.scrub_soon(name);
    }
    let spoilt = unreadable(node, flow, name, written).await?;
    ensure!(spoilt.is_empty(), "its disk has spoilt {} chunks as they were written", spoilt.len());
    Ok(missing)
}
