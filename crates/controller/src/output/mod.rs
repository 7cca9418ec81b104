//! What jobs write: each byte stored once, in each thread's order, before it is confirmed or shown.
//!
//! A job's output is a row of segments, one for each leader that took some. Each frame holds a
//! [`Record`]. An offset counts bytes across the whole row, so it survives a failover.

mod commits;
pub mod links;
mod listings;
mod order;
mod pieces;
mod reader;
mod voided;
mod writer;

pub use commits::Standing;
pub use pieces::{Piece, Pieces};
pub use reader::{File, Files, Reader};

use crate::clock;
use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::state::State;
use crate::store::Segment;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::{Epoch, JobId, JobRef, ThreadId, ThreadKey};
use tidewater_protocol::tentative;
use tidewater_protocol::wire::cell::Sender;
use tidewater_protocol::wire::control::{Mark, OutputChunk};
use tokio::sync::{OwnedMutexGuard, mpsc};
use writer::Delivery;

/// Its version is the catalog's, through which alone it can be found.
#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    pub thread: ThreadId,
    pub chunk: OutputChunk,
    /// An array's tasks all write to its output.
    #[serde(default)]
    pub task: Option<u32>,
    #[serde(default)]
    pub standing: Standing,
}

/// A thread, with its task if the job is an array.
pub type Author = (Option<u32>, ThreadId);

impl Record {
    fn author(&self) -> Author {
        (self.task, self.thread)
    }
}

/// A leader's writers, one for each running job that has written, and its listings.
#[derive(Default)]
pub struct Outputs {
    writers: Mutex<BTreeMap<JobId, mpsc::Sender<Delivery>>>,
    listings: Mutex<listings::Listings>,
}

impl Outputs {
    /// Ends the other writers, and drops their idle listings. A job must never have two writers at once, so keep all that are running.
    pub fn retain(&self, keep: impl Fn(JobId) -> bool) {
        self.writers.lock().retain(|&job, _| keep(job));
        self.listings.lock().drop_idle(clock::now(), keep);
    }
}

impl Leader {
    /// Returns, for each chunk, how far its thread's output is now safe.
    pub async fn store_output(
        self: &Arc<Self>,
        sender: Sender,
        chunks: Vec<(ThreadKey, Epoch, OutputChunk)>,
    ) -> Result<Vec<Mark>> {
        let find = |state: &State, key: &ThreadKey| {
            let JobRef { job, task } = state.reference(key.job)?;
            Some((job, (task, key.thread), state.is_wide(key.job)))
        };
        let authors =
            self.decide_at_once(|state| Vec::from_iter(chunks.iter().map(|it| find(state, &it.0))));
        let mut by_job = BTreeMap::<JobId, Vec<_>>::new();
        for ((key, epoch, chunk), author) in chunks.into_iter().zip(&authors) {
            let Some((job, (task, thread), is_wide)) = *author else { continue };
            let is_tentative = is_wide && tentative::is_tentative(&chunk);
            let standing = if is_tentative { Standing::Tentative } else { Standing::Final };
            let record = Record { thread, chunk, task, standing };
            by_job.entry(job).or_default().push((key, epoch, record));
        }
        let deliveries = by_job.into_iter().map(async |(job, records)| {
            let (delivery, stored) = Delivery::new(sender.clone(), records);
            let busy = || Error::Unavailable(format!("job {job} has too much output waiting"));
            self.writer(job)?.try_send(delivery).map_err(|_| busy())?;
            Ok((job, stored.await.map_err(|_| Error::NotLeader)??))
        });
        let (mut ends, mut trouble) = (BTreeMap::new(), None);
        for outcome in futures::future::join_all(deliveries).await {
            match outcome {
                Ok((job, of_job)) => _ = ends.insert(job, of_job),
                // The job has ended, which the node is about to hear.
                Err(Error::Refused(_)) => {}
                Err(error) => trouble = Some(error),
            }
        }
        // One job's trouble must not hold up another's confirmation.
        if let Some(trouble) = trouble.filter(|_| ends.is_empty()) {
            return Err(trouble);
        }
        let end = |(job, author, _)| ends.get(&job)?.get(&author).copied();
        Ok(authors.into_iter().map(|it| it.and_then(end).unwrap_or_default()).collect())
    }

    /// The job's files, and the output that they were listed from. Fails if any of the target's part of that is lost.
    pub async fn list_files(
        &self,
        target: JobRef,
    ) -> Result<(OwnedMutexGuard<Files>, Vec<Segment>)> {
        let (listing, segments) = self.list_remaining_files(target.job).await?;
        listing.check_whole(&self.decide_at_once(|state| state.output_span(target).0))?;
        Ok((listing, segments))
    }

    pub async fn list_remaining_files(
        &self,
        job: JobId,
    ) -> Result<(OwnedMutexGuard<Files>, Vec<Segment>)> {
        let tenant = self.decide_at_once(|state| state.tenant_of_job(job));
        let listing =
            tenant.map(|tenant| self.outputs.listings.lock().get(tenant, job, clock::now()));
        // Locked first, so that the listing cannot get ahead of these segments.
        let mut listing = listing.unwrap_or_default().lock_owned().await;
        let (segments, _) = self.decide(|state| state.output(job)).await?;
        listing.catch_up(self.store.clone(), segments.clone()).await?;
        Ok((listing, segments))
    }

    fn writer(self: &Arc<Self>, job: JobId) -> Result<mpsc::Sender<Delivery>> {
        let mut writers = self.outputs.writers.lock();
        if !self.is_valid() {
            return Err(Error::NotLeader);
        }
        Ok(writers.entry(job).or_insert_with(|| writer::start(self.clone(), job)).clone())
    }
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .extensible::<Record>("record")
        .assert_reads_released("output");
}
