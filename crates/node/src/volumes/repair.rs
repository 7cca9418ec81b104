//! Makes this disk a whole replica of a volume. It may have some or all of it already, as after a restart.

use super::read::read_chunk;
use super::replica;
use crate::Node;
use crate::transfers::streams::ChunkHead;
use anyhow::Result;
use futures::{StreamExt, stream};
use std::sync::Arc;
use tidewater_protocol::chunks::ChunkId;
use tidewater_protocol::wire::chunks::{Repaired, VolumeRepair};
use tidewater_transport::{Class, Flow};
use tokio::sync::mpsc;

const READS_AT_ONCE: usize = 3;

pub async fn repair(node: Arc<Node>, repair: VolumeRepair) -> Repaired {
    drop(node.volume_upkeep.asking.lock().await);
    let flow = Flow { tenant: repair.tenant, weight: repair.weight, class: Class::Checkpoint };
    let (pool, boot) = (node.pool.clone(), node.spec.boot);
    match pool.run(flow, async move || copy(&node, flow, repair).await).await {
        Ok(missing) => Repaired::Synced { boot, missing },
        Err(error) => Repaired::Failed(error.to_string()),
    }
}

/// Returns the chunks that no replica has.
async fn copy(node: &Arc<Node>, flow: Flow, repair: VolumeRepair) -> Result<Vec<ChunkId>> {
    let VolumeRepair { mut copies, chunks, tenant, .. } = repair;
    copies.replicas.retain(|(_, address)| *address != Some(node.spec.contact()));
    let (name, copies, mut lacking, mut bytes) = (copies.name, &copies, Vec::new(), 0);
    for id in chunks.numbers().map(ChunkId) {
        if replica::on_disk(node, tenant, move |node| node.volumes.read(name, id)).await?.is_none()
        {
            lacking.push(id);
            bytes += chunks.get(&id.0).map_or(0, |len| u64::from(*len));
        }
    }
    let volume = replica::begin(node, tenant, name, bytes).await?;
    let (to_disk, fetched) = mpsc::channel(1);
    let fetch = async move {
        let read = |id| async move { (id, read_chunk(node, flow, copies, id).await) };
        let (mut reads, mut missing) =
            (stream::iter(lacking).map(read).buffered(READS_AT_ONCE), Vec::new());
        while let Some((id, chunk)) = reads.next().await.filter(|_| !to_disk.is_closed()) {
            match chunk? {
                Some(chunk) => _ = to_disk.send((ChunkHead::of(id, &chunk), chunk)).await,
                None => missing.push(id),
            }
        }
        Ok(missing)
    };
    let (missing, written) = tokio::join!(fetch, replica::write_all(node, tenant, volume, fetched));
    written?;
    missing
}
