//! Keeps this disk's volumes as the leader lists them: deletes the rest, and tells of what does not read back.
//!
//! Invariant: a repair begins only when every earlier answer of the leader's has been acted on. Later answers know
//! of the repair, so none deletes what it copies.

use crate::Node;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;
use tidewater_protocol::chunks::{ChunkId, Fate, VOLUME_CHUNKS, VolumeName};
use tidewater_protocol::wire::chunks::{VolumeQuestion, VolumeReply};
use tidewater_storage::Chunk;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

const NAMES_AT_ONCE: usize = 256;
/// Past this, news is dropped, and waits for the next round.
const MOST_NEWS: usize = 1 << 16;
const LEAST_PAUSE: Duration = Duration::from_millis(250);
const FIRST_ROUND: Duration = Duration::from_secs(2);
const LONGEST_ROUND: Duration = Duration::from_secs(60);
/// Read back in each round, so that rot is found while the other copy is still good.
const SCRUBBED_CHUNKS: usize = VOLUME_CHUNKS as usize / 2;

#[derive(Default)]
pub struct Upkeep {
    /// The volumes to ask about.
    due: Mutex<BTreeSet<VolumeName>>,
    /// The chunks that could not be read.
    damaged: Mutex<BTreeSet<(VolumeName, ChunkId)>>,
    /// The next scrub begins with this volume, or the one after where it would be.
    scrub_from: Mutex<VolumeName>,
    mended: Notify,
    bell: Notify,
    /// Held from each question until its answer has been acted on.
    pub(super) asking: tokio::sync::Mutex<()>,
}

impl Upkeep {
    pub fn note_news(&self, names: Vec<VolumeName>) {
        let mut due = self.due.lock();
        let room = MOST_NEWS.saturating_sub(due.len());
        due.extend(names.into_iter().take(room));
        self.bell.notify_one();
    }

    /// The volume has been mended where it was, and the disk may spoil it again.
    pub(super) fn scrub_soon(&self, name: VolumeName) {
        *self.scrub_from.lock() = name;
        self.mended.notify_one();
    }

    pub(super) fn note_damage(&self, name: VolumeName, chunk: ChunkId) {
        let mut damaged = self.damaged.lock();
        if damaged.len() < MOST_NEWS {
            damaged.insert((name, chunk));
        }
        self.bell.notify_one();
    }
}

/// Never returns.
pub async fn tend(node: Arc<Node>) {
    let follow_news = async {
        loop {
            node.volume_upkeep.bell.notified().await;
            node.volumes_changed.notify_one();
            let names = Vec::from_iter(take(&mut *node.volume_upkeep.due.lock()));
            if report_damage(&node).await.and(collect_garbage(&node, names.clone()).await).is_none()
            {
                node.volume_upkeep.note_news(names);
            }
            sleep(LEAST_PAUSE).await;
        }
    };
    let make_rounds = async {
        let mut pause = FIRST_ROUND;
        loop {
            let wait = pause.mul_f64(rand::random_range(0.5..1.5));
            if tokio::time::timeout(wait, node.volume_upkeep.mended.notified()).await.is_ok() {
                pause = FIRST_ROUND;
                sleep(LEAST_PAUSE).await;
            }
            Chunk::free_spare_buffers();
            if collect_garbage(&node, node.volumes.names()).await.is_some() {
                pause = LONGEST_ROUND.min(2 * pause);
                scrub(&node).await;
            }
        }
    };
    tokio::join!(follow_news, make_rounds);
}

async fn report_damage(node: &Node) -> Option<()> {
    let damaged = Vec::from_iter(take(&mut *node.volume_upkeep.damaged.lock()));
    let question = VolumeQuestion::Damaged(damaged.clone());
    if damaged.is_empty() || matches!(node.ask_of_volumes(question).await, VolumeReply::Done) {
        return Some(());
    }
    node.volume_upkeep.damaged.lock().extend(damaged);
    None
}

async fn ask_fates(node: &Node, names: &[VolumeName]) -> Option<Vec<(VolumeName, Fate)>> {
    // The leader answers for this node's name, and only by joining does it learn that this folder goes with that.
    node.session.lock().as_ref()?;
    match node.ask_of_volumes(VolumeQuestion::Fates(names.to_vec())).await {
        VolumeReply::Fates(fates) => Some(names.iter().copied().zip(fates).collect()),
        _ => None,
    }
}

/// `None` if the leader did not answer.
pub(super) async fn collect_garbage(node: &Arc<Node>, names: Vec<VolumeName>) -> Option<()> {
    for names in names.chunks(NAMES_AT_ONCE) {
        let (names, node) = (names.to_vec(), node.clone());
        // It keeps the lock until it has finished, even if the caller stops waiting.
        let collect = async move {
            let _turn = node.volume_upkeep.asking.lock().await;
            let (fates, node) = (ask_fates(&node, &names).await?, node.clone());
            spawn_blocking(move || fates.into_iter().for_each(|it| obey(&node, it))).await.ok()
        };
        tokio::spawn(collect).await.ok()??;
    }
    Some(())
}

fn obey(node: &Node, (name, fate): (VolumeName, Fate)) {
    let is_set_aside = node.controllers.affiliation().is_volume_set_aside(name);
    let missing = node.disk.time(|| match fate {
        Fate::Keep { chunks, .. } if is_set_aside => {
            node.volumes.trim(name, &chunks, ChunkId(name.id.chunks().start))
        }
        Fate::Delete if is_set_aside => Ok(None),
        Fate::Keep { chunks, below } => node.volumes.trim(name, &chunks, below),
        Fate::Delete => node.volumes.delete(name).and(Ok(None)),
        Fate::LeaveAlone => Ok(None),
    });
    match missing {
        Ok(missing) => missing.into_iter().for_each(|it| node.volume_upkeep.note_damage(name, it)),
        Err(error) => tracing::warn!("cannot free the space of volume {}: {error}", name.id.0),
    }
}

/// Reads whole volumes back, going on from the last.
async fn scrub(node: &Arc<Node>) -> Option<()> {
    let (mut names, mut chunks_read) = (node.volumes.names(), 0);
    let from = *node.volume_upkeep.scrub_from.lock();
    let next = names.partition_point(|name| *name < from);
    names.rotate_left(next);
    for (name, fate) in ask_fates(node, names.chunks(NAMES_AT_ONCE).next()?).await? {
        if chunks_read >= SCRUBBED_CHUNKS {
            break;
        }
        *node.volume_upkeep.scrub_from.lock() = VolumeName { secret: u64::MAX, ..name };
        let Fate::Keep { chunks, .. } = fate else { continue };
        chunks_read += chunks.numbers().count();
        let node = node.clone();
        let read_back = move || {
            let is_damaged =
                |id: &_| matches!(node.disk.time(|| node.volumes.read(name, *id)), Ok(None));
            let damaged = chunks.numbers().map(ChunkId).filter(is_damaged);
            damaged.for_each(|id| node.volume_upkeep.note_damage(name, id));
        };
        spawn_blocking(read_back).await.ok()?;
    }
    Some(())
}
