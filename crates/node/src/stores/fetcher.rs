//! Answers workers' requests for ranges, from one cache's file or else from the store.
//!
//! It has a kernel thread to itself, so a slow store or disk holds up no other job. A store that is
//! unavailable is tried for as long as a worker waits, and the leader is told why. Any other error fails the job,
//! unless [another node](super::relay) can read the range.

use super::relay;
use super::slot_writer::{SlotWriter, largest_file_bytes};
use super::slots::Slots;
use crate::Node;
use futures::future::{FutureExt, LocalBoxFuture, Shared};
use futures::stream::{self, FuturesUnordered, StreamExt};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::os::unix::net::UnixStream;
use std::{fs::File, io, pin::pin, rc::Rc, sync::Arc, time::Duration};
use tidewater_model::objects::{Access, RemoteInput, StoreError};
use tidewater_model::{JobId, TenantId};
use tidewater_objects::{Location, retry};
use tidewater_protocol::wire::control::Request;
use tidewater_worker::host::{CachedRange, MOST_REQUESTS, RANGE_BYTES, RangeMap, RangeRequest};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

/// A node's caches share the lesser of these: so much, and this part of the room on its disk.
const MOST_BYTES: u64 = 64 << 30;
const DISK_DIVISOR: u64 = 4;
const MOST_FETCHES: usize = 2 * MOST_REQUESTS;
/// Or ranges could be evicted before they have been read.
const LEAST_SLOTS: u64 = 2 * MOST_FETCHES as u64;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A range that makes no progress for this long is reported, and asked of other nodes.
const SLOW: Duration = Duration::from_secs(10);
const PEERS_ASKED: usize = 3;
const MOST_PEERS_ASKED: usize = 256;
/// A node that has read what this one could not is asked first for this long.
const RELAYED_FOR: Duration = Duration::from_secs(60);
/// With few slots, the time that a worker has to read a range before it may be evicted.
const TIME_TO_READ: Duration = Duration::from_millis(50);

type Fetched = Result<CachedRange, StoreError>;

pub struct Fetcher {
    node: Arc<Node>,
    owner: (TenantId, JobId),
    access: Access,
    inputs: Arc<[RemoteInput]>,
    map: RangeMap,
    file: Arc<File>,
    slots: RefCell<Slots>,
    fetches: RefCell<HashMap<u64, Shared<LocalBoxFuture<'static, Fetched>>>>,
    permits: Semaphore,
    own_reads: Arc<Semaphore>,
    /// Why each range that is being tried again has failed.
    troubles: RefCell<BTreeMap<u64, String>>,
    workers: Cell<usize>,
    /// The node that reads for this one, and since when.
    relay: RefCell<Option<(String, Instant)>>,
    filled_at: Cell<Instant>,
}

impl Fetcher {
    pub fn new(
        node: Arc<Node>,
        owner: (TenantId, JobId),
        access: Access,
        inputs: Arc<[RemoteInput]>,
        file: File,
    ) -> Rc<Self> {
        let (slots, fetches, troubles, workers) = Default::default();
        let (map, permits) = (RangeMap::new(&inputs), Semaphore::new(MOST_FETCHES));
        Rc::new(Self {
            owner,
            own_reads: Semaphore::new(MOST_FETCHES).into(),
            relay: None.into(),
            filled_at: Instant::now().into(),
            node,
            access,
            inputs,
            map,
            file: file.into(),
            slots,
            fetches,
            permits,
            troubles,
            workers,
        })
    }

    pub async fn run(self: Rc<Self>, mut workers: mpsc::UnboundedReceiver<(JobId, UnixStream)>) {
        spawn_local(self.clone().keep_within_share());
        while let Some((job, socket)) = workers.recv().await {
            let this = self.clone();
            spawn_local(async move {
                this.workers.update(|count| count + 1);
                // A worker ends when this socket does.
                _ = this.serve(job, socket).await;
                this.workers.update(|count| count - 1);
            });
        }
    }

    async fn serve(self: &Rc<Self>, job: JobId, socket: UnixStream) -> io::Result<()> {
        let (reader, mut writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
        let read = async |mut reader| Some((RangeRequest::read(&mut reader).await, reader));
        let mut requests = pin!(stream::unfold(reader, read));
        let mut reporting = pin!(self.keep_reporting(job));
        let mut answers = FuturesUnordered::new();
        while answers.len() <= MOST_REQUESTS {
            tokio::select! {
                Some(request) = requests.next() => answers.push(self.answer(job, request?)),
                Some(answer) = answers.next() => CachedRange::write(&answer, &mut writer).await?,
                () = &mut reporting => {}
            }
        }
        Ok(())
    }

    async fn answer(self: &Rc<Self>, job: JobId, request: RangeRequest) -> CachedRange {
        let RangeRequest { range, stale, finished } = request;
        finished.into_iter().for_each(|range| self.slots.borrow_mut().finish(range));
        if let Some(copy) = self.slots.borrow_mut().find(range, stale) {
            return copy;
        }
        let start = || {
            let task = spawn_local(self.clone().fetch(range));
            task.map(|done| done.expect("a panic ends the process")).boxed_local().shared()
        };
        // A refusal fails the job, but a replay for its files still needs the range, and the store may be mended.
        loop {
            let fetch = self.fetches.borrow_mut().entry(range).or_insert_with(start).clone();
            match fetch.await {
                Ok(copy) => return copy,
                Err(error) => self.report(job, error).await,
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn fetch(self: Rc<Self>, range: u64) -> Fetched {
        let carries_on = |why: &StoreError| {
            let mut troubles = self.troubles.borrow_mut();
            if troubles.is_empty() {
                tracing::info!("cannot fetch an input, and will try again: {why}");
            }
            troubles.insert(range, why.to_string());
            self.workers.get() > 0
        };
        let began = Instant::now();
        let fetched = retry(|| self.fetch_once(range, began), carries_on).await;
        self.troubles.borrow_mut().remove(&range);
        self.fetches.borrow_mut().remove(&range);
        fetched
    }

    async fn fetch_once(&self, range: u64, began: Instant) -> Fetched {
        let _permit = self.permits.acquire().await;
        let slot = self.take_slot().await;
        let filled = self.fill(range, slot, began).await.inspect_err(|_| {
            self.slots.borrow_mut().release(slot);
            self.free_blocks(slot);
        })?;
        self.filled_at.set(Instant::now());
        Ok(self.slots.borrow_mut().insert(range, slot, filled.into_checksums()))
    }

    async fn take_slot(&self) -> u64 {
        loop {
            let (most, in_use) = (self.most_slots(), self.slots.borrow().in_use());
            let is_too_soon = most < LEAST_SLOTS
                && in_use >= most
                && self.filled_at.get().elapsed() < TIME_TO_READ;
            if !is_too_soon && let Some(slot) = self.slots.borrow_mut().take(most) {
                return slot;
            }
            sleep(TIME_TO_READ).await;
        }
    }

    async fn fill(&self, range: u64, slot: u64, began: Instant) -> Result<SlotWriter, StoreError> {
        let no_range = || StoreError::Refused("its worker asked for a range of no input".into());
        let (nth, bytes) = self.map.source(range).ok_or_else(no_range)?;
        let (object, len) = (&self.inputs[nth].object, (bytes.end - bytes.start) as usize);
        let known = self.relay.borrow().clone().filter(|(_, since)| since.elapsed() < RELAYED_FOR);
        if let Some((peer, _)) = known {
            match relay::ask(&self.node, &peer, self.owner, (range, len), self.writer(slot)).await {
                Ok(Some(filled)) => return Ok(filled),
                _ => drop(self.relay.take()),
            }
        }
        let (location, mut writer) =
            (Location::open(&self.access, &object.url)?, self.writer(slot));
        let progress = writer.progress.clone();
        let read = async {
            writer.permit = self.own_reads.clone().acquire_owned().await.ok();
            location.read(object.clone(), bytes, writer).await
        };
        let overtake = async {
            loop {
                while timeout(SLOW, progress.notified()).await.is_ok() {}
                let why = format!("{} has had no answer about {}", self.node.spec.name, object.url);
                self.troubles.borrow_mut().insert(range, why);
                if let Ok(Some(filled)) = self.ask_peers(PEERS_ASKED, (range, len), slot).await {
                    return filled;
                }
            }
        };
        let read = tokio::select! {
            read = read => read,
            filled = overtake => Ok(filled),
        };
        let Err(error) = read else { return read };
        let peers = match error {
            StoreError::Unavailable(_) if began.elapsed() < SLOW => return Err(error),
            // A single node may have the uid that it takes.
            StoreError::Refused(_) if object.url.bucket().is_none() => MOST_PEERS_ASKED,
            _ => PEERS_ASKED,
        };
        match (self.ask_peers(peers, (range, len), slot).await, error) {
            (Ok(Some(filled)), _) => Ok(filled),
            (Err(_), StoreError::Refused(why)) => Err(StoreError::Node(why)),
            (_, error) => Err(error),
        }
    }

    fn writer(&self, slot: u64) -> SlotWriter {
        SlotWriter::new(self.file.clone(), slot, self.node.spec.name.clone())
    }

    /// `None` if they all say that they cannot read it.
    async fn ask_peers(
        &self,
        count: usize,
        wanted: (u64, usize),
        slot: u64,
    ) -> io::Result<Option<SlotWriter>> {
        let mut outcome = Ok(None);
        for peer in relay::choose_peers(&self.node, count).await {
            match relay::ask(&self.node, &peer, self.owner, wanted, self.writer(slot)).await {
                Ok(None) => {}
                Ok(filled) => {
                    self.relay.replace(Some((peer, Instant::now())));
                    return Ok(filled);
                }
                failure => outcome = failure,
            }
        }
        outcome
    }

    /// Even caches of the least size leave half of the disk's room. A file in memory has no room to tell of, so it gets one slot.
    fn most_slots(&self) -> u64 {
        let free =
            fstatvfs(&self.file).map_or(0, |disk| disk.f_bavail * disk.f_frsize) / RANGE_BYTES;
        let (room, caches) = (free + self.slots.borrow().in_use(), self.node.caches.count().max(1));
        let shared = (room / DISK_DIVISOR).min(MOST_BYTES / RANGE_BYTES);
        let share = (shared / caches).max(LEAST_SLOTS.min(room / 2 / caches));
        share.min(largest_file_bytes() / RANGE_BYTES).max(1)
    }

    async fn keep_within_share(self: Rc<Self>) {
        loop {
            sleep(LOOK_EVERY).await;
            let most_slots = self.most_slots();
            while let Some(slot) = self.slots.borrow_mut().shrink(most_slots) {
                self.free_blocks(slot);
            }
        }
    }

    fn free_blocks(&self, slot: u64) {
        if slot > 0 {
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            _ = fallocate(&self.file, punch, slot * RANGE_BYTES, RANGE_BYTES);
        }
    }

    async fn keep_reporting(&self, job: JobId) {
        loop {
            sleep(LOOK_EVERY).await;
            let trouble = self.troubles.borrow().values().next().cloned();
            if let Some(why) = trouble {
                self.report(job, StoreError::Unavailable(why)).await;
            }
        }
    }

    async fn report(&self, job: JobId, error: StoreError) {
        let node = self.node.clone();
        // Connections to the controllers must outlast this kernel thread.
        let asking = self.node.pool.node_runtime().spawn(async move {
            let request = Request::StoreError(node.controllers.seen(), job, error);
            node.controllers.ask_patiently(&request).await
        });
        _ = asking.await;
    }
}
