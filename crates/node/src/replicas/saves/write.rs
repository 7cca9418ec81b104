//! Writes a batch of checkpoints to the same holders. All of it blocks.
//!
//! A thread is stopped only while its changed pages are copied into a buffer. If they are many,
//! most are written first, while it runs.

use super::abort::Streams;
use super::buffer::Buffer;
use crate::replicas::holder::{self, Intake};
use crate::transfers::errand::{CHUNK_BYTES, CalledOff, Errand};
use crate::transfers::streams::{Committed, Deposit, Opening, chunk_buffer};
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
    /// Counted once for each holder, this node too.
    pub written_bytes: u64,
}

impl Outcome {
    pub fn failed(threads: usize, at_fault: Vec<NodeId>) -> Self {
        let fates = vec![Fate::Failed; threads];
        Self { fates, at_fault, full: Vec::new(), sent_bytes: 0, written_bytes: 0 }
    }
}

enum Sink<'a> {
    Here(Intake<'a>),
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

struct Crew<'a> {
    sinks: Vec<(NodeId, Sink<'a>)>,
    hurry: Hurry,
    streams: Streams,
    sent_bytes: u64,
    written_bytes: u64,
}

pub fn write(
    node: &Arc<Node>,
    flow: Flow,
    hurry: Hurry,
    streams: Streams,
    holders: &[(Holder, Option<String>)],
    batch: &[(Errand, Save)],
) -> Outcome {
    let mut crew = Crew { sinks: Vec::new(), hurry, streams, sent_bytes: 0, written_bytes: 0 };
    let mut outcome = Outcome::failed(batch.len(), Vec::new());
    match crew.run(node, flow, holders, batch) {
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
    (outcome.sent_bytes, outcome.written_bytes) = (crew.sent_bytes, crew.written_bytes);
    outcome
}

impl<'a> Crew<'a> {
    fn run(
        &mut self,
        node: &'a Arc<Node>,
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
        for ((errand, _), save) in batch.iter().zip(saves) {
            match self.capture(errand, save) {
                Ok(()) => {}
                Err(Halt::Thread) => errand.post(Session::thaw),
                Err(Halt::Holder(holder, error)) => return Err((holder, error)),
            }
        }
        let commit = Deposit::Commit(node.controllers.seen());
        if let Err(Halt::Holder(holder, error)) = self.deposit(&commit, &[]) {
            return Err((holder, error));
        }
        reach(Step::Deposited);
        // This disk syncs first, while the other holder is doing the same.
        self.sinks.sort_by_key(|(_, sink)| matches!(sink, Sink::There(..)));
        let commit = |(holder, sink)| match sink {
            Sink::Here(intake) => Ok((holder, intake.commit(None))),
            Sink::There(writer, mut reader) => {
                let committed = reader.recv().map_err(|error| (holder, error))?;
                let _ = writer.finish();
                Ok((holder, committed))
            }
        };
        self.sinks.drain(..).map(commit).collect()
    }

    fn capture(&mut self, errand: &Errand, save: Save) -> Result<(), Halt> {
        let mut scan = errand.scan()?;
        let held = if save.base.is_some() {
            scan.present.difference(&errand.unsaved()?)
        } else {
            PageSet::default()
        };
        self.deposit(&Deposit::Begin(errand.key, save), &[])?;
        let unsaved_bytes = scan.present.difference(&held).bytes();
        let mut buffer = Buffer::default();
        if save.base.is_some() && unsaved_bytes <= SHORT_PAUSE_BYTES {
            buffer.grow_to(errand, unsaved_bytes)?;
        }
        let mut precopy = Precopy::new(held, ENOUGH_BYTES.max(buffer.bytes()));
        // What the first scan found written is already left out of `held`, and is not hot for that.
        scan.written = PageSet::default();
        while let Some(slice) = precopy.next(&scan.present, &scan.written) {
            self.stream(errand, &slice)?;
            scan = errand.scan()?;
        }
        buffer.grow_to(errand, precopy.missing(&scan.present, &PageSet::default()).bytes())?;

        let capture = errand.freeze(Purpose::Checkpoint)?;
        let scan = errand.scan()?;
        errand.mark_capture()?;
        reach(Step::Captured);
        let rest = precopy.missing(&scan.present, &scan.written);
        buffer.grow_to(errand, rest.bytes())?;
        let mut buffered = Vec::new();
        for pages in rest.chunks(CHUNK_BYTES) {
            if let Some(chunk) = buffer.take(pages.bytes()) {
                buffered.push((pages, chunk));
            } else {
                self.hurry.raise();
                self.stream(errand, &pages)?;
            }
        }
        errand.read_each(&mut buffered)?;
        errand.post(Session::thaw);
        for (pages, chunk) in buffered {
            self.deposit(&Deposit::Pages(pages), &chunk)?;
        }
        let record = errand.stream_record(capture.record, capture.rest_bytes, |part| {
            self.deposit(&Deposit::Part(part), &[])
        })?;
        let (present, log_from) = (scan.present, capture.log_end);
        self.deposit(&Deposit::Finish { record, present, log_from }, &[])
    }

    fn stream(&mut self, errand: &Errand, pages: &PageSet) -> Result<(), Halt> {
        let mut buffer = chunk_buffer();
        pages.chunks(CHUNK_BYTES).try_for_each(|pages| {
            let bytes = errand.read(&pages, &mut buffer)?;
            self.deposit(&Deposit::Pages(pages), bytes)
        })
    }

    fn deposit(&mut self, deposit: &Deposit, bytes: &[u8]) -> Result<(), Halt> {
        self.written_bytes += (bytes.len() * self.sinks.len()) as u64;
        for (holder, sink) in &mut self.sinks {
            match sink {
                Sink::Here(intake) => intake.take(deposit, bytes),
                Sink::There(writer, _) => {
                    self.sent_bytes += match deposit {
                        Deposit::Part(part) | Deposit::Finish { record: part, .. } => part.len(),
                        _ => bytes.len(),
                    } as u64;
                    let sent = writer.send(deposit).and_then(|()| writer.write_all(bytes));
                    let flushed = sent.and_then(|()| {
                        if matches!(deposit, Deposit::Commit(_)) { writer.flush() } else { Ok(()) }
                    });
                    flushed.map_err(|error| Halt::Holder(*holder, error))?;
                }
            }
        }
        Ok(())
    }
}

/// Reaches a holder, and learns which checkpoint it has of each thread.
fn open<'a>(
    node: &'a Arc<Node>,
    flow: Flow,
    holder: Holder,
    address: Option<&str>,
    keys: &[ThreadKey],
    streams: &Streams,
) -> io::Result<(Sink<'a>, Vec<Option<Stamp>>)> {
    let (sink, stamps) = match address {
        None => (Sink::Here(Intake::new(node)), holder::stamps(node, holder, keys)),
        Some(address) => {
            let (mut writer, mut reader) = node.endpoint.open(address, flow)?.split();
            streams.add(holder.node, writer.abort_handle());
            writer.send(&Opening::Save { holder, tenant: flow.tenant, keys: keys.to_vec() })?;
            writer.flush()?;
            let stamps = reader.recv()?;
            (Sink::There(writer, reader), stamps)
        }
    };
    Ok((sink, stamps.map_err(io::Error::other)?))
}
