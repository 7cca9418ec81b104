//! Gathers a stream's deposits, and has the pool write them to this node's disk a chunk at a time.
//! A batch of small checkpoints is so written and synced in one go.

use crate::Node;
use crate::replicas::access::Name;
use crate::replicas::holder::Intake;
use crate::transfers::buffers::{Buffer, chunk_buffer};
use crate::transfers::streams::{Committed, Deposit};
use std::ops::Range;
use std::sync::Arc;
use tidewater_model::TenantId;

pub struct Spool {
    node: Arc<Node>,
    tenant: TenantId,
    /// It is away while it is being written.
    batch: Option<Box<Batch>>,
}

struct Batch {
    intake: Intake,
    /// Each with the place of its pages in the buffer.
    deposits: Vec<(Deposit, Range<usize>)>,
    buffer: Buffer,
    /// Records are not in the buffer, but count as if they were.
    used_bytes: usize,
}

impl Spool {
    pub fn new(node: &Arc<Node>, tenant: TenantId) -> Self {
        let (intake, buffer) = (Intake::new(node), chunk_buffer());
        let batch = Batch { intake, deposits: Vec::new(), buffer, used_bytes: 0 };
        Self { node: node.clone(), tenant, batch: Some(batch.into()) }
    }

    /// `bytes` are those of `Deposit::Pages`.
    pub async fn take(&mut self, deposit: Deposit, bytes: &[u8]) {
        self.add(deposit).await.copy_from_slice(bytes);
    }

    /// The caller must fill what is returned with the deposit's pages. It is short if they are over a chunk.
    pub async fn add(&mut self, deposit: Deposit) -> &mut [u8] {
        let mut batch = self.batch.take().expect("it is back");
        let (page_bytes, record_bytes) = match &deposit {
            Deposit::Pages(pages) => (batch.buffer.len().min(pages.bytes() as usize), 0),
            Deposit::Part(record) | Deposit::Finish { record, .. } => (0, record.len()),
            Deposit::Begin(..) | Deposit::Commit(_) => (0, 0),
        };
        if batch.used_bytes + page_bytes + record_bytes > batch.buffer.len() {
            batch = self.node.pool.blocking(self.tenant, || batch.write()).await;
        }
        let place = batch.used_bytes..batch.used_bytes + page_bytes;
        batch.used_bytes += page_bytes + record_bytes + size_of::<Deposit>();
        batch.deposits.push((deposit, place.clone()));
        &mut self.batch.insert(batch).buffer[place]
    }

    pub async fn commit(mut self, sender: Option<Name>) -> Committed {
        let batch = self.batch.take().expect("it is back");
        let commit = move || batch.write().intake.commit(sender.as_ref());
        self.node.pool.blocking(self.tenant, commit).await
    }
}

impl Batch {
    fn write(mut self: Box<Self>) -> Box<Self> {
        for (deposit, place) in self.deposits.drain(..) {
            self.intake.take(&deposit, &self.buffer[place]);
        }
        self.used_bytes = 0;
        self
    }
}
