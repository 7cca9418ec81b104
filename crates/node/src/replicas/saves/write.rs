//! Writes a batch of checkpoints to the same holders.
//!
//! A thread is stopped only while its changed pages are copied into a buffer. If they are many,
//! most are written first, while it runs.

use super::abort::Streams;
use super::buffer::Buffer;
use crate::replicas::holder;
use crate::replicas::spool::Spool;
use crate::transfers::buffers::chunk_buffer;
use crate::transfers::errand::{CHUNK_BYTES, CalledOff, Errand};
use crate::transfers::streams::{Committed, Deposit, Opening, write_pages};
use crate::{Node, session::Session};
use std::io;
use std::sync::Arc;
use tidewater_model::{NodeId, PageSet, ThreadKey};
use tidewater_protocol::chain::{Refusal, Save, Stamp};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::precopy::Precopy;
use tidewater_protocol::wire::worker::Purpose;
use tidewater_sabotage::{Bug, Step, planted, reach};
use tidewater_transport::{BulkReader, BulkWriter, Flow, Hurry};

/// No more than this is worth writing ahead of the pause.
const ENOUGH_BYTES: u64 = 16 << 20;
/// Copying this much into a buffer takes a few hundredths of a second. That costs a thread which
/// rewrites its memory less than the faults that each pass of pre-copying would cause it.
const SHORT_PAUSE_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Synced,
    Failed,
    NeedsAllPages,
}

pub struct Outcome {
    /// One for each thread.
    pub fates: Vec<Fate>,
    /// Holders that could not be reached, or whose disks failed.
    pub at_fault: Vec<NodeId>,
    /// Those that had no room for a thread.
    pub full: Vec<(ThreadKey, NodeId)>,
    pub sent_bytes: u64,
}

impl Outcome {
    pub fn failed(threads: usize, at_fault: Vec<NodeId>) -> Self {
        let fates = vec![Fate::Failed; threads];
        Self { fates, at_fault, full: Vec::new(), sent_bytes: 0 }
    }
}

#[expect(clippy::large_enum_variant, reason = "there is one for each holder")]
enum Sink {
    Here(Spool),
    There(BulkWriter, BulkReader),
}

enum Halt {
    Thread,
    Holder(NodeId, io::Error),
}

impl From<CalledOff> for Halt {
    fn from(_: CalledOff) -> Self {
        Self::Thread
    }
}

struct Crew {
    sinks: Vec<(NodeId, Sink)>,
    hurry: Hurry,
    streams: Streams,
    sent_bytes: u64,
}

pub async fn write(
    node: &Arc<Node>,
    flow: Flow,
    hurry: Hurry,
    streams: Streams,
    holders: &[(Holder, Option<String>)],
    batch: &[(Errand, Save)],
) -> Outcome {
    let mut crew = Crew { sinks: Vec::new(), hurry, streams, sent_bytes: 0 };
    let mut outcome = Outcome::failed(batch.len(), Vec::new());
    match crew.run(node, flow, holders, batch).await {
        Ok(answers) => {
            reach(Step::Synced);
            for ((errand, _), fate) in batch.iter().zip(&mut outcome.fates) {
                let judge = |(holder, answers): &(NodeId, Committed)| match answers
                    .iter()
                    .find(|(key, _)| *key == errand.key)
                {
                    Some((_, Ok(()))) => Fate::Synced,
                    Some((_, Err(Refusal::Gap | Refusal::Corrupt))) => Fate::NeedsAllPages,
                    Some((
                        _,
                        Err(refusal @ (Refusal::Disk(_) | Refusal::Full | Refusal::Restarted)),
                    )) => {
                        tracing::warn!(
                            "{holder} refused a checkpoint of {}: {refusal}",
                            errand.key
                        );
                        outcome.at_fault.push(*holder);
                        if *refusal == Refusal::Full {
                            outcome.full.push((errand.key, *holder));
                        }
                        Fate::Failed
                    }
                    // The thread was called off, has moved on, or belongs to a job that has ended.
                    None | Some((_, Err(Refusal::Fenced | Refusal::LongLog))) => Fate::Failed,
                };
                *fate = answers.iter().map(judge).max().expect("there is a holder");
            }
        }
        Err((holder, error)) => {
            tracing::info!("cannot write checkpoints to {holder}: {error}");
            outcome.at_fault.push(holder);
        }
    }
    outcome.sent_bytes = crew.sent_bytes;
    outcome
}

impl Crew {
    async fn run(
        &mut self,
        node: &Arc<Node>,
        flow: Flow,
        holders: &[(Holder, Option<String>)],
        batch: &[(Errand, Save)],
    ) -> Result<Vec<(NodeId, Committed)>, (NodeId, io::Error)> {
        let keys: Vec<_> = batch.iter().map(|(errand, _)| errand.key).collect();
        let mut saves: Vec<_> = batch.iter().map(|(_, save)| *save).collect();
        for (holder, address) in holders {
            if planted(Bug::SkipSecondCopy)
                && !self.sinks.is_empty()
                && saves.iter().all(|save| save.base.is_some())
            {
                break;
            }
            let (sink, stamps) =
                open(node, flow, *holder, address.as_deref(), &keys, &self.streams)
                    .await
                    .map_err(|error| (holder.node, error))?;
            for (save, held) in saves.iter_mut().zip(stamps) {
                save.base.take_if(|base| {
                    !held.is_some_and(|held| held.serves_as(*base, save.stamp.lineage))
                });
            }
            if let Sink::There(writer, _) = &sink {
                writer.hurry_on(self.hurry.clone());
            }
            self.sinks.push((holder.node, sink));
        }
        let mut buffer = Buffer::default();
        for ((errand, _), save) in batch.iter().zip(saves) {
            match self.capture(errand, save, &mut buffer).await {
                Ok(()) => {}
                Err(Halt::Thread) => errand.post(Session::thaw),
                Err(Halt::Holder(holder, error)) => return Err((holder, error)),
            }
        }
        drop(buffer);
        let commit = Deposit::Commit(node.controllers.seen());
        if let Err(Halt::Holder(holder, error)) = self.deposit(&commit, &[]).await {
            return Err((holder, error));
        }
        reach(Step::Deposited);
        // This disk syncs first, while the other holder is doing the same.
        self.sinks.sort_by_key(|(_, sink)| matches!(sink, Sink::There(..)));
        let mut answers = Vec::new();
        for (holder, sink) in self.sinks.drain(..) {
            answers.push(match sink {
                Sink::Here(spool) => (holder, spool.commit(None).await),
                Sink::There(writer, mut reader) => {
                    let committed = reader.recv().await.map_err(|error| (holder, error))?;
                    let _ = writer.finish().await;
                    (holder, committed)
                }
            });
        }
        Ok(answers)
    }

    async fn capture(
        &mut self,
        errand: &Errand,
        save: Save,
        buffer: &mut Buffer,
    ) -> Result<(), Halt> {
        let mut scan = errand.peek().await?;
        let held = if save.base.is_some() {
            scan.present.difference(&errand.unsaved()?)
        } else {
            PageSet::default()
        };
        self.deposit(&Deposit::Begin(errand.key, save), &[]).await?;
        let unsaved_bytes = scan.present.difference(&held).bytes();
        if save.base.is_some() && unsaved_bytes <= SHORT_PAUSE_BYTES {
            buffer.grow_to(errand, unsaved_bytes).await?;
        }
        let mut precopy = Precopy::new(held, ENOUGH_BYTES.max(buffer.bytes()));
        precopy.note_unprotected(std::mem::take(&mut scan.written));
        while let Some(slice) = precopy.next(&scan.present, &scan.written) {
            self.stream(errand, &slice).await?;
            scan = errand.scan_sparing(precopy.hot()).await?;
        }
        buffer.grow_to(errand, precopy.missing(&scan.present, &PageSet::default()).bytes()).await?;

        let capture = errand.freeze(Purpose::Checkpoint).await?;
        let scan = errand.scan().await?;
        errand.mark_capture()?;
        reach(Step::Captured);
        let rest = precopy.missing(&scan.present, &scan.written);
        buffer.grow_to(errand, rest.bytes()).await?;
        let mut buffered = Vec::new();
        for pages in rest.chunks(CHUNK_BYTES) {
            if let Some(chunk) = buffer.take() {
                buffered.push((pages, chunk));
            } else {
                self.hurry.raise();
                self.stream(errand, &pages).await?;
            }
        }
        let buffered = errand.read_each(buffered).await?;
        errand.post(Session::thaw);
        for (pages, chunk) in buffered {
            let bytes = &chunk[..pages.bytes() as usize];
            self.deposit(&Deposit::Pages(pages), bytes).await?;
            buffer.give_back(chunk);
        }
        let record = errand
            .stream_record(capture.record, capture.rest_bytes, async |part| {
                self.deposit(&Deposit::Part(part), &[]).await
            })
            .await?;
        let (present, log_from) = (scan.present, capture.log_end);
        self.deposit(&Deposit::Finish { record, present, log_from }, &[]).await
    }

    async fn stream(&mut self, errand: &Errand, pages: &PageSet) -> Result<(), Halt> {
        let mut buffer = chunk_buffer();
        for pages in pages.chunks(CHUNK_BYTES) {
            let bytes = errand.read(&pages, &mut buffer).await?;
            self.deposit(&Deposit::Pages(pages), bytes).await?;
        }
        Ok(())
    }

    async fn deposit(&mut self, deposit: &Deposit, bytes: &[u8]) -> Result<(), Halt> {
        for (holder, sink) in &mut self.sinks {
            match sink {
                Sink::Here(spool) => spool.take(deposit.clone(), bytes).await,
                Sink::There(writer, _) => {
                    self.sent_bytes += match deposit {
                        Deposit::Part(part) | Deposit::Finish { record: part, .. } => part.len(),
                        _ => bytes.len(),
                    } as u64;
                    let blame = |error| Halt::Holder(*holder, error);
                    write_pages(writer, deposit, bytes).await.map_err(blame)?;
                    if matches!(deposit, Deposit::Commit(_)) {
                        writer.flush().await.map_err(blame)?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// Reaches a holder, and learns which checkpoint it has of each thread.
async fn open(
    node: &Arc<Node>,
    flow: Flow,
    holder: Holder,
    address: Option<&str>,
    keys: &[ThreadKey],
    streams: &Streams,
) -> io::Result<(Sink, Vec<Option<Stamp>>)> {
    let (sink, stamps) = match address {
        None => (Sink::Here(Spool::new(node, flow.tenant)), holder::stamps(node, holder, keys)),
        Some(address) => {
            let (mut writer, mut reader) = node.endpoint.open(address, flow).await?.split();
            streams.add(holder.node, writer.abort_handle());
            writer
                .send(&Opening::Save { holder, tenant: flow.tenant, keys: keys.to_vec() })
                .await?;
            writer.flush().await?;
            let stamps = reader.recv().await?;
            (Sink::There(writer, reader), stamps)
        }
    };
    Ok((sink, stamps.map_err(io::Error::other)?))
}
