//! Gathers a stream's deposits into chunks, which the pool writes to this node's disk while the stream goes on.
//! A batch of small checkpoints fills none, and is written and synced in one go.
//!
//! Invariant: chunks are written in order, and all before the commit. One of each stream may be waiting for the
//! disk, and `SHARED_CHUNKS` more in the whole node. A stream that has no room for another waits.

use crate::Node;
use crate::replicas::access::Name;
use crate::replicas::holder::Intake;
use crate::transfers::buffers::{Buffer, chunk_buffer};
use crate::transfers::pool::Pool;
use crate::transfers::streams::{Committed, Deposit};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use tidewater_model::{PageSet, TenantId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinHandle;

/// Enough to keep a disk busy while a lone stream is woken. Many streams do that by their number.
const SHARED_CHUNKS: usize = 6;
/// After so many chunks, other work that is queued on the same kernel thread has its turn.
const MOST_IN_A_ROW: usize = 16;

static SHARED_ROOM: LazyLock<Arc<Semaphore>> =
    LazyLock::new(|| Semaphore::new(SHARED_CHUNKS).into());

pub struct Spool {
    node: Arc<Node>,
    tenant: TenantId,
    batch: Batch,
    /// It starts when the first batch is full.
    writer: Option<Writer>,
}

struct Batch {
    /// Each with the place of its pages in the buffer.
    deposits: Vec<(Deposit, Range<usize>)>,
    buffer: Buffer,
    /// Records are not in the buffer, but count as if they were.
    used_bytes: usize,
}

struct Writer {
    queue: mpsc::UnboundedSender<Queued>,
    own_room: Arc<Semaphore>,
    task: JoinHandle<Intake>,
}

/// A batch, and the room that it takes until it is written.
type Queued = (Batch, OwnedSemaphorePermit);

impl Spool {
    pub fn new(node: &Arc<Node>, tenant: TenantId) -> Self {
        Self { node: node.clone(), tenant, batch: Batch::new(), writer: None }
    }

    /// For a deposit that has no pages.
    pub async fn take(&mut self, deposit: Deposit) {
        self.add(deposit).await;
    }

    /// The pages are at the front of `chunk`. If they fill it, it is exchanged for another, and not copied.
    pub async fn take_pages(&mut self, pages: PageSet, chunk: &mut Buffer) {
        let room = self.add(Deposit::Pages(pages)).await;
        if room.len() == chunk.len() {
            std::mem::swap(&mut self.batch.buffer, chunk);
        } else {
            room.copy_from_slice(&chunk[..room.len()]);
        }
    }

    /// The caller must fill what is returned with the deposit's pages. It is short if they are over a chunk.
    pub async fn add(&mut self, deposit: Deposit) -> &mut [u8] {
        let room_bytes = self.batch.buffer.len();
        let (page_bytes, record_bytes) = match &deposit {
            Deposit::Pages(pages) => (room_bytes.min(pages.bytes() as usize), 0),
            Deposit::Part(record) | Deposit::Finish { record, .. } => (0, record.len()),
            Deposit::Begin(..) | Deposit::Commit(_) => (0, 0),
        };
        if self.batch.used_bytes + page_bytes + record_bytes > room_bytes {
            self.hand_over().await;
        }
        let batch = &mut self.batch;
        let start = batch.deposits.last().map_or(0, |(_, place)| place.end);
        batch.used_bytes += page_bytes + record_bytes + size_of::<Deposit>();
        batch.deposits.push((deposit, start..start + page_bytes));
        &mut batch.buffer[start..start + page_bytes]
    }

    pub async fn commit(self, sender: Option<Name>) -> Committed {
        let Self { node, tenant, batch, writer } = self;
        let mut intake = match writer {
            None => Intake::new(&node),
            Some(Writer { queue, task, .. }) => {
                drop(queue);
                task.await.expect("nothing cancels it")
            }
        };
        let commit = move || {
            batch.write(&mut intake);
            intake.commit(sender.as_ref())
        };
        node.pool.blocking(tenant, commit).await
    }

    async fn hand_over(&mut self) {
        let writer = self.writer.get_or_insert_with(|| {
            let (queue, queued) = mpsc::unbounded_channel();
            let (pool, intake) = (self.node.pool.clone(), Intake::new(&self.node));
            let task = tokio::spawn(write_all(pool, self.tenant, intake, queued));
            Writer { queue, own_room: Semaphore::new(1).into(), task }
        });
        // With room of its own, a stream never has to wait for another tenant's.
        let room = tokio::select! {
            biased;
            room = writer.own_room.clone().acquire_owned() => room,
            room = SHARED_ROOM.clone().acquire_owned() => room,
        };
        let full = std::mem::replace(&mut self.batch, Batch::new());
        let sent = writer.queue.send((full, room.expect("neither is ever closed")));
        assert!(sent.is_ok(), "the task outlasts its queue");
        // The task runs on this kernel thread.
        tokio::task::yield_now().await;
    }
}

/// Takes a kernel thread only while there are batches, since a slow link may bring them seldom.
async fn write_all(
    pool: Pool,
    tenant: TenantId,
    mut intake: Intake,
    mut queued: mpsc::UnboundedReceiver<Queued>,
) -> Intake {
    while let Some(first) = queued.recv().await {
        let write = move || {
            let more = std::iter::from_fn(|| queued.try_recv().ok());
            for (batch, _room) in std::iter::once(first).chain(more).take(MOST_IN_A_ROW) {
                batch.write(&mut intake);
            }
            (intake, queued)
        };
        (intake, queued) = pool.blocking(tenant, write).await;
    }
    intake
}

impl Batch {
    fn new() -> Self {
        Self { deposits: Vec::new(), buffer: chunk_buffer(), used_bytes: 0 }
    }

    fn write(self, intake: &mut Intake) {
        for (deposit, place) in self.deposits {
            intake.take(&deposit, &self.buffer[place]);
        }
    }
}
