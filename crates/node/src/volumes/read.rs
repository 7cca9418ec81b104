//! Gets a chunk from whichever replica has it whole, this node's own first.

use super::replica;
use crate::Node;
use crate::transfers::streams::{ChunkHead, Opening};
use std::io;
use std::sync::Arc;
use tidewater_protocol::chunks::{ChunkId, Copies, VolumeName};
use tidewater_storage::Chunk;
use tidewater_transport::Flow;

/// `None` if every replica has said that it lacks the chunk. After an error it is worth trying again.
pub async fn read_chunk(
    node: &Arc<Node>,
    flow: Flow,
    copies: &Copies,
    id: ChunkId,
) -> io::Result<Option<Chunk>> {
    let (here, mut replicas) = (Some(node.spec.contact()), copies.replicas.clone());
    replicas.sort_by_key(|(_, address)| *address != here);
    let mut outcome = Ok(None);
    for (replica, address) in replicas {
        let is_down = || Err(io::Error::other(format!("node {replica} is down")));
        let read = match &address {
            None => is_down(),
            _ if address == here => replica::read(node, flow.tenant, copies.name, id).await,
            Some(address) => tokio::select! {
                read = fetch(node, flow, address, copies.name, id) => read,
                () = node.until_down(vec![replica]) => is_down(),
            },
        };
        match read {
            Ok(Some(_)) => return read,
            Ok(None) => {}
            Err(_) => outcome = read,
        }
    }
    outcome
}

async fn fetch(
    node: &Node,
    flow: Flow,
    address: &str,
    name: VolumeName,
    id: ChunkId,
) -> io::Result<Option<Chunk>> {
    let (writer, mut reader) =
        node.open_stream(address, flow, &Opening::ReadChunk(name, id)).await?;
    let chunk = match reader.recv::<Option<ChunkHead>>().await? {
        Some(head) => Some(head.receive(&mut reader).await?),
        None => None,
    };
    writer.finish().await.and(Ok(chunk))
}
