//! Answers workers' requests for ranges, from one cache's file or else from the store.
//!
//! It has a kernel thread to itself, so a slow store or disk holds up no other job. A store that is
//! unavailable is tried for as long as a worker waits, and the leader is told why. Any other error fails the job.

use super::slots::Slots;
use crate::Node;
use futures::future::{FutureExt, LocalBoxFuture, Shared};
use futures::stream::{self, FuturesUnordered, StreamExt};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::process::{Resource, getrlimit};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::os::unix::{fs::FileExt, net::UnixStream};
use std::{fs::File, io, pin::pin, rc::Rc, sync::Arc, time::Duration};
use tidewater_model::JobId;
use tidewater_model::objects::{Access, RemoteInput, StoreError};
use tidewater_objects::{Location, retry};
use tidewater_protocol::wire::control::Request;
use tidewater_worker::host::{
    CachedRange, MOST_REQUESTS, RANGE_BYTES, RangeChecksums, RangeMap, RangeRequest,
};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio::time::sleep;

/// A node's caches share the lesser of these: so much, and this part of the room on its disk.
const MOST_BYTES: u64 = 64 << 30;
const DISK_DIVISOR: u64 = 4;
const MOST_FETCHES: usize = 2 * MOST_REQUESTS;
/// Or ranges could be evicted before they have been read.
const LEAST_SLOTS: u64 = 2 * MOST_FETCHES as u64;
const LOOK_EVERY: Duration = Duration::from_secs(1);

type Fetched = Result<CachedRange, StoreError>;

pub struct Fetcher {
    node: Arc<Node>,
    access: Access,
    inputs: Arc<[RemoteInput]>,
    map: RangeMap,
    file: File,
    slots: RefCell<Slots>,
    fetches: RefCell<HashMap<u64, Shared<LocalBoxFuture<'static, Fetched>>>>,
    permits: Semaphore,
    /// Why each range that is being tried again has failed.
    troubles: RefCell<BTreeMap<u64, String>>,
    workers: Cell<usize>,
}

impl Fetcher {
    pub fn new(
        node: Arc<Node>,
        access: Access,
        inputs: Arc<[RemoteInput]>,
        file: File,
    ) -> Rc<Self> {
        let (slots, fetches, troubles, workers) = Default::default();
        let (map, permits) = (RangeMap::new(&inputs), Semaphore::new(MOST_FETCHES));
        Rc::new(Self {
            node,
            access,
            inputs,
            map,
            file,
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
        let fetch = self.fetches.borrow_mut().entry(range).or_insert_with(start).clone();
        match fetch.await {
            Ok(copy) => copy,
            Err(error) => loop {
                self.report(job, error.clone()).await;
                sleep(LOOK_EVERY).await;
            },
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
        let fetched = retry(|| self.fetch_once(range), carries_on).await;
        self.troubles.borrow_mut().remove(&range);
        self.fetches.borrow_mut().remove(&range);
        fetched
    }

    async fn fetch_once(&self, range: u64) -> Fetched {
        let no_range = || StoreError::Refused("its worker asked for a range of no input".into());
        let (nth, bytes) = self.map.source(range).ok_or_else(no_range)?;
        let object = &self.inputs[nth].object;
        let location = Location::open(&self.access, &object.url)?;
        let _permit = self.permits.acquire().await;
        let most_slots = self.most_slots();
        let slot = self.slots.borrow_mut().take(most_slots);
        let (mut offset, mut checksums) = (slot * RANGE_BYTES, RangeChecksums::default());
        let store = |piece: &[u8]| {
            checksums.update(piece);
            self.write(piece, offset).map_err(|error| {
                let name = &self.node.spec.name;
                StoreError::Unavailable(format!("{name} cannot cache {}: {error}", object.url))
            })?;
            offset += piece.len() as u64;
            Ok(())
        };
        let read = location.read(object.clone(), bytes, store).await;
        read.inspect_err(|_| self.slots.borrow_mut().release(slot))?;
        Ok(self.slots.borrow_mut().insert(range, slot, checksums.finish()))
    }

    fn write(&self, piece: &[u8], offset: u64) -> io::Result<()> {
        // A write past the limit would kill this process.
        if offset + piece.len() as u64 > largest_file_bytes() {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.file.write_all_at(piece, offset)
    }

    fn most_slots(&self) -> u64 {
        let free =
            fstatvfs(&self.file).map_or(0, |disk| disk.f_bavail * disk.f_frsize) / RANGE_BYTES;
        let room = free + self.slots.borrow().in_use();
        let shared = (room / DISK_DIVISOR).min(MOST_BYTES / RANGE_BYTES);
        let share = (shared / self.node.caches.count().max(1)).max(LEAST_SLOTS);
        share.min(room).min(largest_file_bytes() / RANGE_BYTES)
    }

    async fn keep_within_share(self: Rc<Self>) {
        loop {
            sleep(LOOK_EVERY).await;
            let most_slots = self.most_slots();
            while let Some(slot) = self.slots.borrow_mut().shrink(most_slots) {
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                _ = fallocate(&self.file, punch, slot * RANGE_BYTES, RANGE_BYTES);
            }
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

fn largest_file_bytes() -> u64 {
    getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX)
}
