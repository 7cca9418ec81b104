//! A holder's end of the streams that bring checkpoints to its disk, and that take them and their logs back.

use crate::Node;
use crate::replicas::access::{self, Name};
use crate::replicas::holder;
use crate::replicas::spool::Spool;
use crate::transfers::buffers::chunk_buffer;
use crate::transfers::errand::CHUNK_BYTES;
use crate::transfers::streams::{Deposit, Head, read_pages, write_pages};
use bytes::Bytes;
use futures::StreamExt;
use std::io;
use std::sync::Arc;
use tidewater_model::{PageSet, TenantId, ThreadKey};
use tidewater_protocol::chain::{Stamp, Summary};
use tidewater_protocol::entry::Holder;
use tidewater_sabotage::{Step, reach};
use tidewater_storage::Checkpoint;
use tidewater_transport::{BulkReader, BulkWriter};

/// The disk reads the next chunks while one is sent.
const READS_AHEAD: usize = 2;

pub async fn take_saves(
    node: &Arc<Node>,
    tenant: TenantId,
    sender: Name,
    holder: Holder,
    keys: &[ThreadKey],
    mut writer: BulkWriter,
    mut reader: BulkReader,
) -> io::Result<()> {
    let stamps = holder::stamps(node, holder, keys);
    writer.send(&stamps).await?;
    writer.flush().await?;
    stamps.map_err(io::Error::other)?;
    let (mut spool, mut is_over) = (Spool::new(node, tenant), false);
    while !is_over {
        match reader.recv().await? {
            Deposit::Pages(pages) => {
                let room = spool.add(Deposit::Pages(pages.clone())).await;
                read_pages(&mut reader, &pages, room).await?;
            }
            deposit => {
                is_over = matches!(deposit, Deposit::Commit(_));
                spool.take(deposit).await;
            }
        }
    }
    reach(Step::HolderTookPages);
    let committed = spool.commit(Some(sender)).await;
    reach(Step::HolderSynced);
    writer.send(&committed).await?;
    writer.finish().await
}

/// The thread's checkpoint on this disk, if it has that stamp and its record is sound.
pub async fn open(
    node: &Arc<Node>,
    tenant: TenantId,
    key: ThreadKey,
    stamp: Stamp,
) -> Option<(Checkpoint, Head)> {
    let open = move |node: &Arc<Node>| {
        let checkpoint = holder::open(node, key, |held| held == stamp)?;
        holder::head(&node.disk, &checkpoint).map(|head| (checkpoint, head))
    };
    node.blocking(tenant, open).await
}

pub async fn read_log(
    node: &Arc<Node>,
    tenant: TenantId,
    key: ThreadKey,
    part: Summary,
) -> Option<Vec<u8>> {
    node.blocking(tenant, move |node| node.disk.time(|| node.chains.read_log(key, &part))).await
}

async fn allow_reading<T: Send + 'static>(
    node: &Arc<Node>,
    tenant: TenantId,
    sender: Name,
    wanted: Vec<(ThreadKey, T)>,
) -> io::Result<Vec<(ThreadKey, T)>> {
    node.blocking(tenant, move |node| {
        access::allow_reading(node, &sender, &wanted).map(|()| wanted)
    })
    .await
}

pub async fn give_logs(
    node: &Arc<Node>,
    tenant: TenantId,
    sender: Name,
    wanted: Vec<(ThreadKey, Summary)>,
    mut writer: BulkWriter,
) -> io::Result<()> {
    for (key, part) in allow_reading(node, tenant, sender, wanted).await? {
        let log = read_log(node, tenant, key, part).await;
        for piece in log.iter().flat_map(|log| log.chunks(CHUNK_BYTES as usize)) {
            writer.send(&Some(Bytes::copy_from_slice(piece))).await?;
        }
        writer.send(&log.map(|_| Bytes::new())).await?;
    }
    writer.finish().await
}

pub async fn give_checkpoints(
    node: &Arc<Node>,
    tenant: TenantId,
    sender: Name,
    wanted: Vec<(ThreadKey, Stamp)>,
    mut writer: BulkWriter,
) -> io::Result<()> {
    for (key, stamp) in allow_reading(node, tenant, sender, wanted).await? {
        let opened = open(node, tenant, key, stamp).await;
        writer.send(&opened.as_ref().map(|(_, head)| head)).await?;
        let Some((checkpoint, head)) = opened else { continue };
        let checkpoint = Arc::new(checkpoint);
        if head.is_whole() || give_record(node, tenant, checkpoint.clone(), &mut writer).await? {
            give_pages(node, tenant, &checkpoint, &mut writer).await?;
        }
    }
    writer.finish().await
}

/// Says whether the record was sound.
async fn give_record(
    node: &Node,
    tenant: TenantId,
    checkpoint: Arc<Checkpoint>,
    writer: &mut BulkWriter,
) -> io::Result<bool> {
    let (found, mut parts) = tokio::sync::mpsc::channel(1);
    let scan = move || holder::scan_record(&checkpoint, |part| _ = found.blocking_send(part));
    let sender = &mut *writer;
    let send = async move {
        while let Some(part) = parts.recv().await {
            sender.send(&Some(part)).await?;
        }
        io::Result::Ok(())
    };
    let (is_sound, sent) = tokio::join!(node.pool.blocking(tenant, scan), send);
    sent?;
    writer.send(&is_sound.then(Bytes::new)).await.map(|()| is_sound)
}

async fn give_pages(
    node: &Arc<Node>,
    tenant: TenantId,
    checkpoint: &Arc<Checkpoint>,
    writer: &mut BulkWriter,
) -> io::Result<()> {
    let read = |pages: PageSet| {
        let (checkpoint, mut buffer) = (checkpoint.clone(), chunk_buffer());
        node.blocking(tenant, move |node| {
            let len = holder::read(&node.disk, &checkpoint, &pages, &mut buffer)?.len();
            Some((buffer, len))
        })
    };
    let reads = checkpoint.present().chunks(CHUNK_BYTES).map(read);
    let mut chunks = futures::stream::iter(reads).buffered(1 + READS_AHEAD);
    while let Some(chunk) = chunks.next().await {
        let Some((buffer, len)) = chunk else { return writer.send(&false).await };
        write_pages(writer, &true, &buffer[..len]).await?;
    }
    Ok(())
}
