//! The catalog's contents as a snapshot and a log of commits, both cut into chunks.
//!
//! etcd caps a transaction at 128 keys and 1.5 MiB, and spends far more on a key than on a byte. So
//! a commit is one key, or several in a row if it is large:
//!
//! ```text
//! chunk:  | flags:1 (first, last) | the next part of the postcard of the changes |
//! ```
//!
//! A commit counts once its last chunk is there. One that a fallen leader left unfinished is passed
//! over by every reader. When the log has outgrown the snapshot, the two are folded into a new
//! snapshot while commits go on, and one transaction switches to it and deletes what it replaces.
//!
//! Every value is [sealed](super::seal), chunks are numbered, and one key counts them, so damage to
//! a member's database shows. The other members are then asked.

use super::Client;
use super::api::{Op, Range};
use super::fence::{Fence, Source};
use super::seal;
use crate::{Change, Contents, Error};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeMap, ops};
use tokio::sync::Notify;

const BASE: &str = "tidewater/base/";
/// The log has at least this many chunks. It may lag, since a request can take effect late.
const END: &str = "tidewater/end";
const LOG: &str = "tidewater/log/";
const SNAPSHOTS: &str = "tidewater/snapshot/";

/// Small enough that the leader's beats are not held up behind one.
const CHUNK_BYTES: usize = 512 << 10;
const FIRST: u8 = 1;
const LAST: u8 = 2;
/// Reading a key takes etcd about as long as reading this many bytes.
const KEY_COST_BYTES: u64 = 1 << 10;
const MIN_FOLD_BYTES: u64 = 4 << 20;
/// etcd sends nothing until it has the whole reply, and that must be sooner than the client asks another member.
const CHUNKS_PER_READ: u64 = 16;

/// As it is serialised: `Bytes` is copied whole, where a `Vec<u8>` would go byte by byte.
type Stored = Vec<(Bytes, Option<Bytes>)>;

pub(super) struct Log<'a> {
    fence: Fence<'a>,
    /// Unknown until the first load.
    tail: Mutex<Option<Tail>>,
    /// Held while reading chunks, and while deleting them.
    reading: tokio::sync::Mutex<()>,
    overgrown: Notify,
}

#[derive(Clone, Copy)]
struct Tail {
    /// The number of the next chunk. No commit of this term is unfinished before it.
    next: u64,
    log_bytes: u64,
    snapshot_bytes: u64,
}

/// Names the current snapshot.
#[derive(Default, Serialize, Deserialize)]
struct Base {
    term: i64,
    /// It holds the effect of the log's chunks before this one.
    log_from: u64,
    chunks: u64,
}

impl Base {
    fn prefix(&self) -> String {
        format!("{SNAPSHOTS}{:016x}/{:016x}/", self.term, self.log_from)
    }
}

impl<'a> Log<'a> {
    pub fn new(fence: Fence<'a>) -> Self {
        let (tail, reading, overgrown) = Default::default();
        Self { fence, tail, reading, overgrown }
    }

    pub async fn load(&self) -> Result<Contents, Error> {
        let (contents, tail) = self.read_before(u64::MAX).await?;
        self.tail.lock().get_or_insert(tail);
        Ok(contents.into_iter().map(|(key, value)| (key.to_vec(), value.to_vec())).collect())
    }

    /// Only one may run at a time, and none after one has failed.
    pub async fn commit(&self, changes: Vec<Change>) -> Result<(), Error> {
        if self.tail.lock().is_none() {
            self.load().await?;
        }
        let stored = changes.into_iter().map(|(key, value)| (key.into(), value.map(Into::into)));
        let chunks = cut(&stored.collect());
        for (number, chunk) in (self.with_tail(|tail| tail.next)..).zip(&chunks) {
            let end = seal::put(END, &encode(&(number + 1)));
            self.fence.apply(vec![seal::put(&chunk_key(LOG, number), chunk), end]).await?;
        }
        self.with_tail(|tail| {
            tail.next += chunks.len() as u64;
            tail.log_bytes += cost_bytes(&chunks);
        });
        self.overgrown.notify_one();
        Ok(())
    }

    pub async fn keep_folding(&self) -> Error {
        loop {
            self.overgrown.notified().await;
            let tail = self.with_tail(|tail| *tail);
            if tail.log_bytes > tail.snapshot_bytes.max(MIN_FOLD_BYTES)
                && let Err(error) = self.fold(tail.next).await
            {
                return error;
            }
        }
    }

    fn with_tail<T>(&self, act: impl FnOnce(&mut Tail) -> T) -> T {
        act(self.tail.lock().as_mut().expect("the first commit loads the tail"))
    }

    async fn fold(&self, log_from: u64) -> Result<(), Error> {
        let (contents, folded) = self.read_before(log_from).await?;
        let stored = contents.into_iter().map(|(key, value)| (key, Some(value)));
        let chunks = off_the_runtime(move || cut(&stored.collect())).await?;
        let base = Base { term: self.fence.term, log_from, chunks: chunks.len() as u64 };
        for (number, chunk) in (0..).zip(&chunks) {
            self.fence.apply(vec![seal::put(&chunk_key(&base.prefix(), number), chunk)]).await?;
        }

        let _nobody_reading = self.reading.lock().await;
        self.switch_to(&base).await?;
        self.with_tail(|tail| {
            tail.log_bytes -= folded.log_bytes;
            tail.snapshot_bytes = cost_bytes(&chunks);
        });
        Ok(())
    }

    /// Each base has its own key and the last is current, so a late repeat cannot undo a switch.
    async fn switch_to(&self, base: &Base) -> Result<(), Error> {
        let key = chunk_key(BASE, base.log_from);
        let ops = vec![
            seal::put(&key, &encode(base)),
            Op::delete(BASE, &key),
            Op::delete(SNAPSHOTS, &base.prefix()),
            Op::delete(LOG, &chunk_key(LOG, base.log_from)),
        ];
        self.fence.apply(ops).await.map(drop)
    }

    async fn read_before(&self, end: u64) -> Result<(BTreeMap<Bytes, Bytes>, Tail), Error> {
        let mut outcome = self.read_through(self.fence, end).await;
        for member in 0..self.fence.client.member_count() {
            let Err(Error::Damaged(why)) = &outcome else { break };
            tracing::warn!("an etcd member has damaged data ({why}); trying member {member}");
            let client = &self.fence.client.preferring(member);
            outcome = self.read_through(Fence { client, ..self.fence }, end).await;
        }
        outcome
    }

    async fn read_through(
        &self,
        fence: Fence<'_>,
        end: u64,
    ) -> Result<(BTreeMap<Bytes, Bytes>, Tail), Error> {
        // Until this term has written, one member's copy will do. On a slow disk each read through a
        // quorum waits for a sync, and leases are running out meanwhile.
        let local = self.tail.lock().is_none();
        let Chunks { snapshot, log, next } = {
            let _no_deletions = self.reading.lock().await;
            read_chunks(fence, end, local).await?
        };
        let tail =
            Tail { next, log_bytes: cost_bytes(&log), snapshot_bytes: cost_bytes(&snapshot) };
        let contents = off_the_runtime(move || replay(snapshot.iter().chain(&log))).await??;
        Ok((contents, tail))
    }
}

/// Reads all that a new leader would, from the own copy of the client's one member.
pub(crate) async fn verify(member: &Client) -> Result<(), Error> {
    loop {
        let before = member.read(Range::under(BASE)).await?;
        let outcome = read_chunks(member, u64::MAX, true).await.map(drop);
        // Otherwise a fold may have deleted what seems to be missing.
        if outcome.is_ok() || before == member.read(Range::under(BASE)).await? {
            return outcome;
        }
    }
}

struct Chunks {
    snapshot: Vec<Bytes>,
    log: Vec<Bytes>,
    /// The number of the chunk that follows.
    next: u64,
}

async fn read_chunks(source: impl Source, end: u64, local: bool) -> Result<Chunks, Error> {
    let least_end: u64 = read_last(source, Range { local, ..Range::key(END) }).await?;
    let base: Base = read_last(source, Range { local, ..Range::under(BASE) }).await?;
    let snapshot = read_run(source, &base.prefix(), 0..base.chunks, local).await?;
    let log = read_run(source, LOG, base.log_from..end, local).await?;
    let next = base.log_from + log.len() as u64;
    let is_whole = if end == u64::MAX { next >= least_end } else { next == end };
    if snapshot.len() as u64 != base.chunks || !is_whole {
        return Err(damaged("the end of the snapshot or of the log is missing"));
    }
    Ok(Chunks { snapshot, log, next })
}

async fn read_last<T: Default + DeserializeOwned>(
    source: impl Source,
    range: Range,
) -> Result<T, Error> {
    match source.read(range).await?.last() {
        Some(last) => postcard::from_bytes(&seal::open(last)?).map_err(damaged),
        None => Ok(T::default()),
    }
}

/// Reads the chunks from `first` up to `end`, which must have no gaps.
async fn read_run(
    source: impl Source,
    prefix: &str,
    ops::Range { start: first, end }: ops::Range<u64>,
    local: bool,
) -> Result<Vec<Bytes>, Error> {
    let (mut chunks, mut seems_ended) = (Vec::new(), false);
    loop {
        let next_key = |chunks: &[Bytes]| chunk_key(prefix, first + chunks.len() as u64);
        // etcd counts all the keys in a range, so only the last read looks beyond its own page.
        let page_end =
            if seems_ended { end } else { end.min(first + chunks.len() as u64 + CHUNKS_PER_READ) };
        let is_last = page_end == end;
        let (key, end) = (next_key(&chunks), chunk_key(prefix, page_end));
        let page = source.read(Range { key, end, limit: CHUNKS_PER_READ as i64, local }).await?;
        let is_short = (page.len() as u64) < CHUNKS_PER_READ;
        for pair in page {
            if pair.key != next_key(&chunks) {
                return Err(damaged(format!("{} is missing", next_key(&chunks))));
            }
            chunks.push(seal::open(&pair)?);
        }
        if is_short && is_last {
            return Ok(chunks);
        }
        seems_ended = is_short;
    }
}

fn encode(numbers: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(numbers).expect("numbers serialise")
}

fn chunk_key(prefix: &str, number: u64) -> String {
    format!("{prefix}{number:016x}")
}

fn cost_bytes(chunks: &[Bytes]) -> u64 {
    chunks.iter().map(|chunk| chunk.len() as u64 + KEY_COST_BYTES).sum()
}

fn cut(changes: &Stored) -> Vec<Bytes> {
    let bytes = postcard::to_stdvec(changes).expect("bytes serialise");
    let count = bytes.len().div_ceil(CHUNK_BYTES);
    let chunk = |(at, part): (usize, &[u8])| {
        let flags = if at == 0 { FIRST } else { 0 } | if at + 1 == count { LAST } else { 0 };
        [&[flags], part].concat().into()
    };
    bytes.chunks(CHUNK_BYTES).enumerate().map(chunk).collect()
}

fn replay<'a>(chunks: impl Iterator<Item = &'a Bytes>) -> Result<BTreeMap<Bytes, Bytes>, Error> {
    let (mut contents, mut commit) = (BTreeMap::new(), Vec::new());
    for chunk in chunks {
        let (flags, part) = chunk.split_first().ok_or_else(|| damaged("a chunk is empty"))?;
        if flags & FIRST != 0 {
            commit.clear();
        }
        commit.extend_from_slice(part);
        if flags & LAST != 0 {
            for (key, value) in postcard::from_bytes::<Stored>(&commit).map_err(damaged)? {
                match value {
                    Some(value) => contents.insert(key, value),
                    None => contents.remove(&key),
                };
            }
        }
    }
    Ok(contents)
}

/// Work on the whole catalog takes long enough to make the leader miss its beats.
async fn off_the_runtime<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.map_err(|_| Error::NotLeader)
}

fn damaged(why: impl ToString) -> Error {
    Error::Damaged(why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_that_was_left_unfinished_is_passed_over() {
        let set = |key: &'static str, bytes| cut(&vec![(key.into(), Some(vec![7; bytes].into()))]);
        let (before, large, after) = (set("a", 1), set("b", 3 * CHUNK_BYTES), set("c", 1));
        for written in 0..=large.len() {
            let contents = replay(before.iter().chain(&large[..written]).chain(&after)).unwrap();

            let keys: Vec<u8> = contents.into_keys().flatten().collect();
            assert_eq!(keys, if written == large.len() { &b"abc"[..] } else { b"ac" });
        }
    }
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .root::<Base>("base")
        .root::<Stored>("commit")
        .assert_reads_released("etcd-log");
}
