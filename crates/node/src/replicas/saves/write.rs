//! Writes a batch of checkpoints to the same holders.
//!
//! A thread is stopped only while its changed pages are copied into a buffer. If they are many,
//! most are written [ahead], while it runs.

use super::abort::Streams;
use super::ahead::{self, Plan};
use super::buffer::Buffer;
use crate::replicas::holder;
use crate::replicas::spool::Spool;
use crate::transfers::buffers::{self, chunk_buffer};
use crate::transfers::errand::{CHUNK_BYTES, CalledOff, Errand};
use crate::transfers::streams::{Committed, Deposit, Opening, write_pages};
use crate::{Node, session::Session};
use std::io;
use std::sync::Arc;
use tidewater_model::{NodeId, PAGE_BYTES, PageSet, ThreadKey};
use tidewater_protocol::chain::{Refusal, Save, Stamp};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::precopy::Precopy;
use tidewater_protocol::wire::worker::Purpose;
use tidewater_sabotage::{Bug, Step, planted, reach};
use tidewater_transport::{BulkReader, BulkWriter, Flow, Hurry};
use tidewater_worker::host::Scan;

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
                    Some((_, Err(Refusal::Gap | Refusal::Corrupt | Refusal::Unreadable(_)))) => {
                        Fate::NeedsAllPages
                    }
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
        let commit = Deposit::Commit(node.controllers.seen());
        if let Err(Halt::Holder(holder, error)) = self.deposit(&commit).await {
            return Err((holder, error));
        }
        drop(buffer);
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
        self.deposit(&Deposit::Begin(errand.key, save)).await?;
        let unsaved_bytes = scan.present.difference(&held).bytes();
        let plan = plan(errand, scan.present.bytes(), unsaved_bytes).await?;
        if !plan.writes_ahead() {
            buffer.grow_to(errand, unsaved_bytes).await?;
        }
        // What the node has no buffer for is written ahead after all.
        let enough_bytes = plan.enough_bytes.min(ahead::ENOUGH_BYTES).max(buffer.bytes());
        let mut precopy = Precopy::new(held, enough_bytes);
        precopy.note_unprotected(std::mem::take(&mut scan.written));
        let scan = self.write_ahead(errand, &mut precopy, scan).await?;
        buffer.grow_to(errand, precopy.missing(&scan.present, &PageSet::default()).bytes()).await?;

        let capture = errand.freeze(Purpose::Checkpoint).await?;
        let scan = errand.scan().await?;
        errand.mark_capture()?;
        reach(Step::Captured);
        let mut rest = precopy.missing(&scan.present, &scan.written);
        // A replica would refuse a first checkpoint that lacks a page.
        if planted(Bug::LoseWrite) && errand.is_wide && save.base.is_some() {
            let middle = rest.chunks(PAGE_BYTES).nth((rest.bytes() / PAGE_BYTES / 2) as usize);
            rest = rest.difference(&middle.unwrap_or_default());
        }
        let paused_bytes = rest.bytes();
        buffer.grow_to(errand, paused_bytes).await?;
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
        if plan.writes_ahead() {
            errand.post(move |it, key| it.thread(key).copy.saving.ahead.note(plan, paused_bytes));
        }
        for (pages, mut chunk) in buffered {
            self.deposit_pages(pages, &mut chunk).await?;
            buffer.give_back(chunk);
        }
        let record = errand
            .stream_record(capture.record, capture.rest_bytes, async |part| {
                self.deposit(&Deposit::Part(part)).await
            })
            .await?;
        let (present, log_from) = (scan.present, capture.log_end);
        self.deposit(&Deposit::Finish { record, present, log_from }).await
    }

    /// Writes pages while the thread runs, for as long as that pays. Returns the last scan.
    async fn write_ahead(
        &mut self,
        errand: &Errand,
        precopy: &mut Precopy,
        mut scan: Scan,
    ) -> Result<Scan, Halt> {
        let mut bytes_until_scan = 0;
        while let Some(mut slice) = precopy.next(&scan.present, &scan.written) {
            let mut copied_bytes = 0;
            // An empty slice asks for a scan. What is written meanwhile shows in the next one.
            while !slice.is_empty() {
                self.stream(errand, &slice).await?;
                copied_bytes += slice.bytes();
                if copied_bytes >= bytes_until_scan {
                    break;
                }
                slice = precopy.next(&scan.present, &PageSet::default()).unwrap_or_default();
            }
            scan = errand.scan_sparing(precopy.hot()).await?;
            let written_bytes = scan.written.difference(precopy.hot()).bytes();
            bytes_until_scan = ahead::bytes_until_scan(copied_bytes, written_bytes);
        }
        Ok(scan)
    }

    async fn stream(&mut self, errand: &Errand, pages: &PageSet) -> Result<(), Halt> {
        let mut buffer = chunk_buffer();
        for pages in pages.chunks(CHUNK_BYTES) {
            errand.read(&pages, &mut buffer).await?;
            self.deposit_pages(pages, &mut buffer).await?;
        }
        Ok(())
    }

    /// The pages are at the front of `chunk`, which may then hold anything.
    async fn deposit_pages(
        &mut self,
        pages: PageSet,
        chunk: &mut buffers::Buffer,
    ) -> Result<(), Halt> {
        self.send(&Deposit::Pages(pages.clone()), &chunk[..pages.bytes() as usize]).await?;
        if let Some(spool) = self.spool() {
            spool.take_pages(pages, chunk).await;
        }
        Ok(())
    }

    async fn deposit(&mut self, deposit: &Deposit) -> Result<(), Halt> {
        self.send(deposit, &[]).await?;
        if let Some(spool) = self.spool() {
            spool.take(deposit.clone()).await;
        }
        Ok(())
    }

    /// This node's own, if it is a holder.
    fn spool(&mut self) -> Option<&mut Spool> {
        self.sinks.iter_mut().find_map(|(_, sink)| match sink {
            Sink::Here(spool) => Some(spool),
            Sink::There(..) => None,
        })
    }

    /// To the other holders.
    async fn send(&mut self, deposit: &Deposit, bytes: &[u8]) -> Result<(), Halt> {
        for (holder, sink) in &mut self.sinks {
            let Sink::There(writer, _) = sink else { continue };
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
        Ok(())
    }
}

async fn plan(errand: &Errand, present_bytes: u64, unsaved_bytes: u64) -> Result<Plan, CalledOff> {
    let ask = move |session: &mut Session, key| {
        let saving = &mut session.thread(key).copy.saving;
        let is_awaited = saving.is_awaited();
        saving.ahead.plan(is_awaited, present_bytes, unsaved_bytes)
    };
    match Plan::if_small(unsaved_bytes) {
        Some(plan) => Ok(plan),
        None => errand.query(ask).await,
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
