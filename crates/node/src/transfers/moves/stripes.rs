//! Spreads a large copy over further streams, so that several cores read, encrypt and fill it at once.
//!
//! The lane deals the pages out in pieces, and sends a piece itself whenever all its stripes are busy.
//!
//! Invariant: an older copy of a page never overtakes a newer one, and the release overtakes none. No page is
//! twice in one step of a move. The lane is synced before a striped step, and the stripes are after it.

use super::send::{Halt, Lane, Path};
use crate::Node;
use crate::transfers::buffers::chunk_buffer;
use crate::transfers::errand::{CHUNK_BYTES, Errand};
use crate::transfers::streams::{OfferId, Opening, Shipment, Stripe, write_pages};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use tidewater_model::{JobId, PageSet};
use tidewater_protocol::lanes;
use tidewater_sabotage::threshold;
use tidewater_transport::Urge;
use tokio::sync::{mpsc, oneshot, watch};

/// Less than this is sent in about the time that it takes to open streams and to sync them.
pub const STRIPED_BYTES: u64 = threshold(8 << 20);
/// What one page table covers, so that two cores seldom want the same one's lock.
pub const PIECE_BYTES: u64 = threshold(2 << 20);
const QUEUED_PIECES: usize = 2;

pub struct Stripes {
    queues: Vec<mpsc::Sender<Task>>,
    /// They have been given pieces since they were last synced.
    is_in_use: bool,
    /// How often the lane itself has been synced, and the destination's answer.
    lane_syncs: u64,
    lane_synced: watch::Receiver<u64>,
}

enum Task {
    Send(OfferId, Errand, PageSet, Urge),
    /// Answered by whether every piece since the last one could be read.
    Sync(oneshot::Sender<bool>),
}

fn broken<E>(_: E) -> Halt {
    Halt::Stream(io::Error::other("one of a large thread's streams broke"))
}

impl Stripes {
    pub fn new(lane_synced: watch::Receiver<u64>) -> Self {
        Self { queues: Vec::new(), is_in_use: false, lane_syncs: 0, lane_synced }
    }

    /// Waits until the destination has put in place all that the stripes were given.
    pub(super) async fn sync(&mut self) -> Result<(), Halt> {
        if !std::mem::take(&mut self.is_in_use) {
            return Ok(());
        }
        let sync = async |queue: &mpsc::Sender<Task>| {
            let (answer, answered) = oneshot::channel();
            queue.send(Task::Sync(answer)).await.map_err(broken)?;
            answered.await.map_err(broken)
        };
        let were_read = futures::future::try_join_all(self.queues.iter().map(sync)).await?;
        if were_read.contains(&false) { Err(Halt::Thread) } else { Ok(()) }
    }
}

impl Lane<'_> {
    /// How many streams a large copy may use now, the lane's own included.
    pub(super) fn streams(&self) -> usize {
        let node = self.node;
        lanes::stripes(node.lanes.outgoing(), node.link_bits_per_s(), node.pool.width())
    }

    /// Waits until the destination has put in place all that the lane itself has sent.
    pub(super) async fn sync(&mut self) -> Result<(), Halt> {
        self.stripes.lane_syncs += 1;
        let serial = self.stripes.lane_syncs;
        self.writer.send(&Shipment::Sync(serial)).await?;
        self.writer.flush().await?;
        self.stripes
            .lane_synced
            .wait_for(|&synced| synced == serial)
            .await
            .map(drop)
            .map_err(broken)
    }

    /// Says whether one had room for the piece.
    pub(super) fn give_to_stripe(&mut self, id: OfferId, errand: &Errand, piece: &PageSet) -> bool {
        let wanted = self.streams() - 1;
        for _ in self.stripes.queues.len()..wanted {
            let (node, path, job) = (self.node.clone(), self.path.clone(), errand.key.job);
            let (queue, tasks) = mpsc::channel(QUEUED_PIECES);
            let started = self.node.pool.spawn(path.flow, async move || {
                if let Err(error) = carry(&node, &path, job, tasks).await {
                    tracing::info!("a stream to {} broke: {error}", path.address);
                }
            });
            self.stripes.queues.extend(started.ok().map(|()| queue));
        }
        let freest = self.stripes.queues.iter().take(wanted).max_by_key(|queue| queue.capacity());
        let Some(Ok(place)) = freest.map(mpsc::Sender::try_reserve) else { return false };
        self.urge.backlog_bytes = self.urge.backlog_bytes.saturating_sub(piece.bytes());
        place.send(Task::Send(id, errand.clone(), piece.clone(), self.urge));
        self.stripes.is_in_use = true;
        true
    }
}

async fn carry(
    node: &Node,
    path: &Path,
    job: JobId,
    mut tasks: mpsc::Receiver<Task>,
) -> io::Result<()> {
    let (mut writer, mut reader) = node.endpoint.open(&path.address, path.flow).await?.split();
    writer.send(&Opening::Stripe(job)).await?;
    let (mut buffer, mut were_read) = (chunk_buffer(), true);
    while let Some(task) = tasks.recv().await {
        match task {
            Task::Send(id, errand, piece, urge) => {
                writer.set_urge(urge);
                for pages in piece.chunks(CHUNK_BYTES) {
                    let Ok(bytes) = errand.read(&pages, &mut buffer).await else {
                        were_read = false;
                        break;
                    };
                    write_pages(&mut writer, &Stripe::Pages(id, pages), bytes).await?;
                    path.sent_bytes.fetch_add(bytes.len() as u64, Relaxed);
                }
                writer.flush().await?;
            }
            Task::Sync(answer) => {
                writer.send(&Stripe::Sync).await?;
                writer.flush().await?;
                reader.recv::<()>().await?;
                let _ = answer.send(std::mem::replace(&mut were_read, true));
            }
        }
    }
    writer.finish().await
}
