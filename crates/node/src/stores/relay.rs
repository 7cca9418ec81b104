//! Has another node read a range of an input, when this one cannot.
//!
//! Invariant: the request names only a job and a range. What that is, and as whom it is read, the leader says.

use super::turns::Kind;
use crate::Node;
use crate::transfers::streams::Opening;
use rand::seq::IteratorRandom;
use std::{io, time::Duration};
use tidewater_model::{JobId, TenantId, objects::StoreError};
use tidewater_objects::Location;
use tidewater_transport::{BulkWriter, Class, Flow};
use tidewater_worker::host::RangeMap;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(20);
const PIECE_BYTES: usize = 64 << 10;
/// The first byte of an answer.
const CANNOT: u8 = 0;
const FOLLOWS: u8 = 1;

/// The addresses of up to `count` other nodes.
pub async fn choose_peers(node: &Node, count: usize) -> Vec<String> {
    let (session, here) = (node.session.lock().clone(), node.spec.name.clone());
    let Some(session) = session else { return Vec::new() };
    let chosen = session.query(move |it| {
        let others = it.roster.all_live().filter(|it| it.spec.name != here);
        others.choose_multiple(&mut rand::rng(), count).iter().map(|it| it.spec.contact()).collect()
    });
    chosen.await.unwrap_or_default()
}

/// Writes all of a range of this length to `sink`. `None` if the peer says that it cannot read it either.
pub async fn ask<Sink: io::Write>(
    node: &Node,
    peer: &str,
    (tenant, job): (TenantId, JobId),
    (range, mut left_bytes): (u64, usize),
    mut sink: Sink,
) -> io::Result<Option<Sink>> {
    let flow = Flow { tenant, weight: 1.0, class: Class::Checkpoint };
    let receive = async {
        let (writer, mut reader) =
            node.open_stream(peer, flow, &Opening::ReadInput(job, range)).await?;
        let mut buffer = vec![0; PIECE_BYTES];
        reader.read_exact(&mut buffer[..1]).await?;
        if buffer[0] == CANNOT {
            return Ok(None);
        }
        while left_bytes > 0 {
            let piece = &mut buffer[..left_bytes.min(PIECE_BYTES)];
            reader.read_exact(piece).await?;
            sink.write_all(piece)?;
            left_bytes -= piece.len();
        }
        _ = writer.finish().await;
        Ok(Some(sink))
    };
    timeout(PATIENCE, receive).await?
}

/// Sends nothing until the whole range is known to be of the listed version.
pub async fn give(
    node: &Node,
    owner: (TenantId, JobId),
    range: u64,
    mut writer: BulkWriter,
) -> io::Result<()> {
    let cache = timeout(PATIENCE, node.caches.open_for(node, owner, owner.1, true)).await?;
    let (access, inputs) = cache.inputs();
    let (nth, bytes) = RangeMap::new(inputs).source(range).ok_or(io::ErrorKind::InvalidInput)?;
    let object = &inputs[nth].object;
    let read = async {
        let turn =
            node.store_turns.take(owner.0, access, &object.url, Kind::Relay, PATIENCE).await?;
        let location = Location::open(access, &object.url)?;
        Ok((turn, location.read(object.clone(), bytes, Vec::new()).await?))
    };
    match read.await {
        Ok((_turn, bytes)) => {
            writer.write_all(&[FOLLOWS]).await?;
            writer.write_all(&bytes).await?;
        }
        Err(StoreError::Unavailable(why)) => return Err(io::Error::other(why)),
        Err(_) => writer.write_all(&[CANNOT]).await?,
    }
    writer.finish().await
}
