//! The one task that appends to a job's output.
//!
//! Invariant: an offset is confirmed only after its bytes are synced on a majority of the
//! controllers, and the catalog has recorded the segment's new length. What was written but never
//! recorded is as if it had never been: the next writer starts a segment of its own, and the
//! threads send it again.

use super::commits::{self, Standing};
use super::pieces::SpanDecoder;
use super::voided::Voided;
use super::{Author, Reader, Record};
use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::state::State;
use crate::storage::Output;
use crate::store::{Item, PIECE_BYTES, Segment, frames};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use tidewater_model::{Epoch, JobId, JobRef, ThreadKey};
use tidewater_protocol::chunks::Span;
use tidewater_protocol::tentative;
use tidewater_protocol::wire::cell::Sender;
use tidewater_protocol::wire::control::{Mark, OutputChunk, Stream};
use tidewater_sabotage::{Bug, Step, planted, reach};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

const SPARE_ENDS: usize = 1024;
/// Each node has few requests in flight. When the queue is full they are told to ask again.
const QUEUED_DELIVERIES: usize = 2048;
/// Nodes wait while this much earlier output is read back. For more they are told to ask again, since
/// a node has one request in flight for all its tenants.
const AWAITED_READ_BYTES: u64 = 16 << 20;

/// How far each thread's output goes.
type Ends = BTreeMap<Author, Mark>;

/// A node's records for one job, each with the epoch of the copy that wrote it.
type Sent = (Sender, Vec<(ThreadKey, Epoch, Record)>);

pub struct Delivery {
    sent: Sent,
    stored: oneshot::Sender<Result<Arc<Ends>>>,
}

impl Delivery {
    pub fn new(
        sender: Sender,
        records: Vec<(ThreadKey, Epoch, Record)>,
    ) -> (Self, oneshot::Receiver<Result<Arc<Ends>>>) {
        let (stored, receiver) = oneshot::channel();
        (Self { sent: (sender, records), stored }, receiver)
    }
}

/// Deliveries that come while one batch is synced share the next sync.
pub fn start(leader: Arc<Leader>, job: JobId) -> mpsc::Sender<Delivery> {
    let (sender, mut queue) = mpsc::channel::<Delivery>(QUEUED_DELIVERIES);
    tokio::spawn(async move {
        let mut writer = Writer { leader, job, open: None, opening: JoinSet::new() };
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, QUEUED_DELIVERIES).await > 0 {
            let (sent, waiters): (Vec<_>, Vec<_>) =
                batch.drain(..).map(|delivery| (delivery.sent, delivery.stored)).unzip();
            let ends = writer.store(sent).await.map(Arc::new);
            writer.note_trouble(ends.as_ref().err());
            waiters.into_iter().for_each(|waiter| _ = waiter.send(ends.clone()));
        }
    });
    sender
}

struct Writer {
    leader: Arc<Leader>,
    job: JobId,
    open: Option<Open>,
    /// The task, if there is one, that is reading earlier output back.
    opening: JoinSet<Result<Open>>,
}

/// The segment being written, as it is on this controller's disk.
struct Open {
    segment: Segment,
    /// How much output comes before it.
    start: u64,
    confirmed_len: u64,
    ends: Ends,
    /// How many of them were left when those of ended threads were last dropped.
    ends_kept: usize,
    voided: Voided,
    spans: BTreeMap<Author, SpanDecoder>,
    uncommitted: commits::ByAuthor,
    /// What lies past `confirmed_len`.
    unconfirmed: Vec<(ThreadKey, Output)>,
    /// See [`Batch::cut_short`]. The catalog has yet to record these.
    cut_short: Vec<ThreadKey>,
}

/// What some records would add to the open segment.
#[derive(Default)]
struct Batch {
    ends: Ends,
    frames: Vec<u8>,
    taken: Vec<(Author, Stream, u64)>,
    spans: BTreeMap<Author, SpanDecoder>,
    tentative: commits::Changes,
    /// How many bytes of tentative records become void.
    rolled_back: Vec<(Author, u64)>,
    /// The threads that are stopped before they have made again what a lost copy wrote.
    cut_short: Vec<ThreadKey>,
    added: BTreeMap<ThreadKey, Output>,
    /// The threads that deliver files, with the chunks that they name.
    named: BTreeMap<ThreadKey, Vec<Range<u64>>>,
}

impl Writer {
    /// Returns the ends of the threads that these records name.
    async fn store(&mut self, sent: Vec<Sent>) -> Result<Ends> {
        let (leader, job) = (&self.leader, self.job);
        let writers =
            BTreeSet::from_iter(sent.iter().flat_map(|it| &it.1).map(|(key, ..)| key.job));
        let current: Option<Vec<bool>> = leader.decide_at_once(|state| {
            let records = sent
                .iter()
                .flat_map(|(sender, records)| records.iter().map(move |it| (sender, it)));
            let is_current =
                |(sender, &(key, epoch, ref record)): (&Sender, &(ThreadKey, Epoch, Record))| {
                    // The job would not wait for a second delivery, so the first must stand.
                    let voids_delivery =
                        record.chunk.stream == Stream::Restart && state.has_delivered_files(key);
                    // It makes a listing copy what it has, so no other job may send it.
                    let is_forbidden = matches!(record.chunk.stream, Stream::Kept(..))
                        && !state.is_of_first_release(key.job)
                        || record.chunk.stream.is_about_commits()
                            && record.standing == Standing::Final;
                    state.is_current(sender, key, epoch) && !voids_delivery && !is_forbidden
                };
            writers
                .iter()
                .any(|&it| state.is_running(it))
                .then(|| records.map(is_current).collect())
        });
        let current = current.ok_or_else(|| Error::Refused(format!("job {job} has ended")))?;
        let open = match &mut self.open {
            Some(open) => open,
            closed => closed.insert(
                Open::try_open(leader, job, !writers.contains(&job), &mut self.opening).await?,
            ),
        };

        let records = sent.into_iter().flat_map(|(_, records)| records).zip(current);
        let mut records = Vec::from_iter(records.map(|((key, _, record), is)| (key, record, is)));
        let mut batch = open.frame(&records);
        if !batch.frames.is_empty() {
            let refused = leader.decide_at_once(|state| {
                state.note_voided_output(job, open.voided.bytes);
                take(&mut batch.named)
                    .into_iter()
                    .for_each(|(key, chunks)| state.note_delivery(key, chunks));
                let written_bytes = open.segment.len - open.confirmed_len;
                state.admit_output(job, written_bytes, &mut batch.added)
            });
            if !refused.is_empty() {
                records.retain(|(key, ..)| !refused.contains(&key.job));
                batch = open.frame(&records);
            }
        }
        let Batch { ends, frames, taken, spans, tentative, rolled_back, cut_short, added, .. } =
            batch;
        if !frames.is_empty() {
            match leader.store.extend(open.segment, &frames) {
                Ok(longer) => open.segment = longer,
                Err(error) => {
                    self.open.take_if(|_| error.kind() == io::ErrorKind::InvalidData);
                    return Err(cannot_store(error));
                }
            }
            open.ends.extend(&ends);
            open.spans.extend(spans);
            open.unconfirmed.extend(added);
            open.cut_short.extend(cut_short);
            taken
                .iter()
                .for_each(|(thread, stream, bytes)| open.voided.note(*thread, stream, *bytes));
            rolled_back.into_iter().for_each(|(by, bytes)| open.voided.note_rollback(by, bytes));
            tentative.apply(&mut open.uncommitted);
        }
        if open.ends.len() > 2 * open.ends_kept + SPARE_ENDS {
            // A thread that is gone for good can write no more, and a job may spawn without end.
            leader.decide_at_once(|state| {
                open.ends.retain(|&(task, thread), _| {
                    state
                        .runner(JobRef { job, task })
                        .is_some_and(|job| state.has_thread(ThreadKey { job, thread }))
                });
            });
            open.voided.retain(|thread| open.ends.contains_key(&thread));
            open.spans.retain(|thread, _| open.ends.contains_key(thread));
            open.uncommitted.retain(|thread, _| open.ends.contains_key(thread));
            open.ends_kept = open.ends.len();
        }
        if open.confirmed_len < open.segment.len {
            let segment = open.segment;
            if let Err(error) = leader.store.secure(Item::Output(segment)).await {
                self.open.take_if(|_| error.kind() == io::ErrorKind::NotFound);
                return Err(cannot_store(error));
            }
            reach(Step::OutputCopied);
            let confirm = |state: &mut State| {
                state.note_voided_output(job, open.voided.bytes);
                state.spend_grants(take(&mut open.unconfirmed));
                open.cut_short.drain(..).for_each(|key| state.note_cut_short(key));
                state.extend_output(job, segment, &writers)
            };
            leader.decide(confirm).await??;
            open.confirmed_len = segment.len;
        }
        Ok(ends)
    }

    fn note_trouble(&self, error: Option<&Error>) {
        let trouble = error.filter(|error| matches!(error, Error::Unavailable(_)));
        let text = trouble.map(Error::to_string);
        if self.leader.decide_at_once(|state| state.set_output_trouble(self.job, text))
            && let Some(trouble) = trouble
        {
            tracing::warn!("job {}: {trouble}", self.job);
        }
    }
}

impl Open {
    /// Takes only the records that are marked as a current copy's.
    fn frame(&mut self, records: &[(ThreadKey, Record, bool)]) -> Batch {
        let mut batch = Batch::default();
        for (key, record, is_current) in records {
            let (thread, OutputChunk { stream, bytes, .. }) = (record.author(), &record.chunk);
            let known = self.ends.get(&thread).copied().unwrap_or_default();
            batch.ends.entry(thread).or_insert(known);
            let before = batch.frames.len();
            if !is_current {
                continue;
            }
            let rollbacks = batch.rolled_back.len();
            let new_len = batch.take_new(record, self);
            if matches!(stream, Stream::Close(_)) && batch.rolled_back.len() > rollbacks {
                batch.cut_short.push(*key);
            }
            let framed_bytes = (batch.frames.len() - before) as u64;
            if framed_bytes == 0 {
                continue;
            }
            let added = batch.added.entry(*key).or_default();
            match stream {
                Stream::Stdout | Stream::Stderr => added.printed_bytes += framed_bytes,
                _ => added.delivered_bytes += framed_bytes,
            }
            match stream {
                Stream::Stdout | Stream::Stderr => {}
                Stream::Captured | Stream::Commit(_) | Stream::Close(_) => {}
                Stream::Rollback(_) => _ = batch.spans.insert(thread, SpanDecoder::default()),
                Stream::Restart => {
                    // It makes room for the rest of this batch, and does no harm if it comes again.
                    self.voided.note(thread, stream, framed_bytes);
                    batch.spans.insert(thread, SpanDecoder::default());
                    continue;
                }
                Stream::Spans(_) => {
                    let so_far = || self.spans.get(&thread).cloned().unwrap_or_default();
                    let spans = batch.spans.entry(thread).or_insert_with(so_far);
                    spans.push(&bytes[bytes.len() - new_len..]);
                    batch.named.entry(*key).or_default().extend(spans.map(Span::chunks));
                }
                _ => _ = batch.named.entry(*key).or_default(),
            }
            batch.taken.push((thread, stream.clone(), framed_bytes));
        }
        batch
    }

    async fn try_open(
        leader: &Leader,
        job: JobId,
        is_array: bool,
        opening: &mut JoinSet<Result<Self>>,
    ) -> Result<Self> {
        if opening.is_empty() {
            let (mut segments, _) = leader.decide_at_once(|state| state.output(job));
            if !segments.is_empty() {
                // What they hold will be confirmed again, so their record must be durable.
                (segments, _) = leader.decide(|state| state.output(job)).await?;
            }
            let bytes: u64 = segments.iter().map(|segment| segment.len).sum();
            let open =
                Self::after_confirmed(Reader::new(leader.store.clone(), segments, 0), is_array);
            if bytes <= AWAITED_READ_BYTES {
                return open.await;
            }
            opening.spawn(open);
        }
        let not_yet = || Error::Unavailable("its earlier output is being read back".into());
        opening.try_join_next().ok_or_else(not_yet)?.map_err(|_| Error::NotLeader)?
    }

    /// Reads all that was confirmed, to learn where each thread had got to. An array goes on past
    /// a loss, which fails only the tasks that were running then.
    async fn after_confirmed(mut reader: Reader, is_array: bool) -> Result<Self> {
        let (mut ends, mut voided) = (Ends::new(), Voided::default());
        let mut uncommitted = commits::ByAuthor::new();
        loop {
            let records = match reader.next(PIECE_BYTES).await {
                Err(Error::Lost(_)) if is_array => {
                    reader.skip_segment();
                    continue;
                }
                outcome => outcome?,
            };
            let Some(records) = records else { break };
            let next_offsets = records.iter().skip(1).map(|(at, _)| *at).chain([reader.offset]);
            for ((at, record), next_at) in records.iter().zip(next_offsets) {
                let chunk = &record.chunk;
                let end = ends.entry(record.author()).or_default();
                *end = end.before(chunk).after(&chunk.bytes);
                voided.note(record.author(), &chunk.stream, next_at - at);
                if record.standing == Standing::Tentative {
                    let settled =
                        uncommitted.entry(record.author()).or_default().note(chunk, *at..next_at);
                    voided.note_rollback(record.author(), settled.void_bytes);
                }
            }
        }
        Ok(Self {
            segment: Segment { id: rand::random(), len: 0 },
            start: reader.offset,
            confirmed_len: 0,
            uncommitted,
            ends,
            ends_kept: 0,
            voided,
            spans: BTreeMap::new(),
            unconfirmed: Vec::new(),
            cut_short: Vec::new(),
        })
    }
}

impl Batch {
    /// Frames the part of a record that is new, unless it would leave a gap. Returns that part's length.
    fn take_new(&mut self, record: &Record, open: &Open) -> usize {
        let (author, mut chunk) = (record.author(), record.chunk.clone());
        let (mut end, is_tentative) = (self.ends[&author], record.standing == Standing::Tentative);
        if planted(Bug::SkipOutputDedup) {
            end.offset = chunk.offset;
        }
        if is_tentative
            && chunk.offset >= end.offset
            && !self.tentative.list(&open.uncommitted, author, &chunk.stream).admits(&chunk.stream)
        {
            chunk = tentative::refusal();
        }
        if !chunk.bytes.is_empty() {
            end = end.before(&chunk);
        }
        let known = end.offset.checked_sub(chunk.offset);
        let known = known.filter(|_| chunk.stream.name_bytes() <= Stream::LONGEST_NAME_BYTES);
        let new = known.and_then(|it| chunk.bytes.get(it as usize..)).unwrap_or_default();
        for piece in new.chunks(PIECE_BYTES) {
            let (stream, bytes) = (chunk.stream.clone(), chunk.bytes.slice_ref(piece));
            let chunk = OutputChunk { offset: end.offset, stream, bytes };
            let record = Record { chunk, standing: record.standing.clone(), ..*record };
            let place = self.push(&record, open);
            end = end.after(piece);
            if is_tentative {
                let list = self.tentative.list(&open.uncommitted, author, &record.chunk.stream);
                let settled = list.note(&record.chunk, place);
                self.rolled_back
                    .extend((settled.void_bytes > 0).then_some((author, settled.void_bytes)));
                commits::records(author, end.offset, &settled)
                    .iter()
                    .for_each(|it| _ = self.push(it, open));
            }
        }
        self.ends.insert(author, end);
        new.len()
    }

    /// Returns where in the job's output the record will lie.
    fn push(&mut self, record: &Record, open: &Open) -> Range<u64> {
        let (start, before) = (open.start + open.segment.len, self.frames.len() as u64);
        let payload = postcard::to_stdvec(record).expect("it always serialises");
        frames::encode(&mut self.frames, open.segment.len, &payload);
        start + before..start + self.frames.len() as u64
    }
}

fn cannot_store(error: io::Error) -> Error {
    Error::Unavailable(format!("its output cannot be stored just now: {error}"))
}
