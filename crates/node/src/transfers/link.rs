//! Finds out the speed of the node's link when the operator has not given it.
//!
//! The node sends filler to a few others at once, at a moment when none of them has a bulk stream open.
//! Whatever disturbs such a probe can only lower its result, so the best of the last few is used.

use crate::Node;
use crate::transfers::buffers::chunk_buffer;
use crate::transfers::streams::Opening;
use futures::future::join_all;
use rand::seq::IteratorRandom;
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::TenantId;
use tidewater_transport::{BulkReader, BulkWriter, Class, Flow, measure_link};
use tokio::time::sleep;

pub const FLOW: Flow = Flow { tenant: TenantId(0), weight: 1.0, class: Class::Background };
const MOST_PEERS: usize = 4;
/// So many probes are made at first, and the best of so many counts from then on.
const PROBES: usize = 3;
/// About how long the node waits before each of the first probes, and after one that was refused.
const SOON: Duration = Duration::from_millis(600);
/// A probe holds messages up by a few milliseconds, so later ones are rare.
const SELDOM: Duration = Duration::from_secs(600);
/// If so many have given no figure, processors are slower than the link, and it need not be paced.
const MOST_FAILURES: usize = 6;

impl Node {
    /// As the operator gave it, or as it was measured.
    pub(crate) fn link_bits_per_s(&self) -> Option<u64> {
        self.spec.link_bits_per_s.or_else(|| self.endpoint.link_bits_per_s())
    }
}

/// Returns at once if there is nothing to measure.
pub async fn keep_measuring(node: Arc<Node>) {
    let is_loopback = node.spec.address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    if node.spec.link_bits_per_s.is_some() || is_loopback {
        return;
    }
    let (mut results, mut failures, mut pause) = (VecDeque::new(), 0, SOON);
    loop {
        sleep(pause.mul_f64(rand::random_range(0.3..1.7))).await;
        pause = SOON;
        let Some(peers) = choose_peers(&node).await else { continue };
        let prober = node.clone();
        match node.pool.run(FLOW, async move || probe(&prober, &peers).await).await {
            Ok(Some(bits)) => results.push_back(bits),
            Ok(None) => failures += 1,
            Err(_) => continue,
        }
        if results.len() > PROBES {
            results.pop_front();
        }
        if let Some(&bits) = results.iter().max().filter(|_| results.len() == PROBES) {
            tracing::info!("this node's link was measured at {} Mbit/s", bits / 1_000_000);
            node.endpoint.set_link(bits);
        }
        if results.len() == PROBES || failures >= MOST_FAILURES {
            (failures, pause) = (0, SELDOM);
        }
    }
}

/// The addresses of some nodes on other machines, if there are any and this node's link is free.
async fn choose_peers(node: &Node) -> Option<Vec<String>> {
    let session = node.session.lock().clone().filter(|_| node.endpoint.open_streams() == 0)?;
    let peers = session.query(|session| {
        let others =
            session.roster.all_live().filter(|it| it.spec.machine != session.node.spec.machine);
        let chosen = others.choose_multiple(&mut rand::rng(), MOST_PEERS);
        Vec::from_iter(chosen.into_iter().map(|member| member.spec.contact()))
    });
    peers.await.filter(|peers| !peers.is_empty())
}

/// It fails if other streams were in the way.
async fn probe(node: &Node, peers: &[String]) -> io::Result<Option<u64>> {
    let ask = async |address: &String| {
        let (mut writer, mut reader) = node.endpoint.open(address, FLOW).await.ok()?.split();
        writer.send(&Opening::Probe).await.ok()?;
        writer.flush().await.ok()?;
        reader.recv().await.is_ok_and(|is_free: bool| is_free).then_some(writer)
    };
    let writers = Vec::from_iter(join_all(peers.iter().map(ask)).await.into_iter().flatten());
    let is_alone = |own_streams| match node.endpoint.open_streams() <= own_streams {
        true => Ok(()),
        false => Err(io::Error::other("the link is in use")),
    };
    if 2 * writers.len() < peers.len() {
        return Err(io::Error::other("most of the peers are busy"));
    }
    is_alone(writers.len())?;
    let measured = measure_link(writers).await?;
    is_alone(0).map(|()| measured)
}

/// Takes another node's filler, unless this node has other streams open.
pub async fn absorb(node: &Node, mut writer: BulkWriter, mut reader: BulkReader) -> io::Result<()> {
    writer.send(&(node.endpoint.open_streams() == 1)).await?;
    writer.finish().await?;
    let mut filler = chunk_buffer();
    while reader.read(&mut filler).await? > 0 {
        tokio::task::yield_now().await;
    }
    Ok(())
}
