//! Lets a thread run while pages of it are still only in a checkpoint on this node's disk.
//!
//! Such a page is *unloaded*. It has not changed since that checkpoint, which stays pinned, and the
//! thread's memory is charged in full all the same. The worker treats it like a page that a post-copy
//! has yet to bring: a thread that touches it is parked, and the node is told. The [`loader`] then
//! reads it, with whatever [`Readahead`] expects next, and reads the rest when the node is quiet.
//! A move first [preloads](preload) as many of them as it has time for.
//!
//! Invariants: a page is loaded at most once, and the worker changes neither an unloaded page nor its
//! mapping, so a load never overwrites anything. Scans count unloaded pages as present and unwritten,
//! and whoever reads a thread's pages loads them first, so they are never taken for zeros. If the disk
//! fails a load, the thread is restored like any other whose memory was lost.

mod loader;
mod preload;

pub use loader::Loader;
pub use preload::{Preload, PreloadWait};

use crate::replicas::disk_watch::DiskWatch;
use crate::replicas::holder;
use crate::session::{Handle, Session};
use crate::transfers::errand::{CalledOff, Tracker};
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use tidewater_model::{PAGE_BYTES, PageSet, TenantId, ThreadKey};
use tidewater_protocol::readahead::Readahead;
use tidewater_protocol::wire::worker::{Command, ToWorker};
use tidewater_sabotage::{Step, reach};
use tidewater_storage::Checkpoint;
use tidewater_worker::host::Sender;

/// A thread's unloaded pages, and where they are. Its [`Tracker`] keeps this until there are none.
pub struct Unloaded {
    pub pages: PageSet,
    /// Pages that are in place, though the worker has yet to hear so.
    untold: Vec<Range<u64>>,
    checkpoint: Arc<Checkpoint>,
    worker: Sender,
    target: Target,
}

/// Names one copy of a thread to whoever loads its pages. It keeps nothing alive.
#[derive(Clone)]
pub struct Target {
    key: ThreadKey,
    tenant: TenantId,
    tracker: Weak<Mutex<Tracker>>,
    session: Handle,
    disk: Arc<DiskWatch>,
    unloaded_bytes: Arc<AtomicU64>,
}

/// The session's part, which it can use without waiting for a load.
pub struct Demand {
    target: Target,
    readahead: Readahead,
    /// The pages that were unloaded at first.
    pages: PageSet,
    /// How many more times an honest worker could ask for some.
    faults_left: u64,
}

impl Demand {
    pub fn unloaded_bytes(&self) -> u64 {
        self.target.unloaded_bytes.load(Relaxed)
    }
}

impl Unloaded {
    pub fn target(&self) -> Target {
        self.target.clone()
    }

    fn tell_worker(&mut self) {
        if !self.untold.is_empty() {
            let delivered = Command::Delivered(std::mem::take(&mut self.untold).into());
            self.worker.send(ToWorker::Thread(self.target.key.thread, delivered));
        }
    }
}

/// Each run of `read` that is in `wanted`, with its part of `bytes`, which hold all of `read`.
fn parts<'a>(
    read: &'a PageSet,
    mut bytes: &'a [u8],
    wanted: &'a PageSet,
) -> impl Iterator<Item = (PageSet, &'a [u8])> {
    read.runs().iter().flat_map(move |run| {
        let run_bytes = bytes.split_off(..(run.end - run.start) as usize).expect("it was read");
        let parts = PageSet::from_iter([run.clone()]).intersection(wanted).runs().to_vec();
        parts.into_iter().map(move |part| {
            let within = (part.start - run.start) as usize..(part.end - run.start) as usize;
            (PageSet::from_iter([part]), &run_bytes[within])
        })
    })
}

impl Target {
    /// Puts in place those of `pages`, at most a chunk, that are still unloaded. It blocks.
    pub fn load(&self, pages: &PageSet, buffer: &mut [u8]) -> Result<(), CalledOff> {
        self.load_quietly(pages, buffer)?;
        let tracker = self.tracker.upgrade().ok_or(CalledOff)?;
        tracker.lock().unloaded.iter_mut().for_each(Unloaded::tell_worker);
        Ok(())
    }

    /// For pages that nobody waits for. Waking the worker costs its tenant CPU, so it hears of them with
    /// the next that it asks for, or with the last.
    fn load_quietly(&self, pages: &PageSet, buffer: &mut [u8]) -> Result<(), CalledOff> {
        let tracker = self.tracker.upgrade().ok_or(CalledOff)?;
        let look = |it: &Unloaded| (pages.intersection(&it.pages), it.checkpoint.clone());
        let wanted = tracker.lock().unloaded.as_ref().map(look);
        let Some((wanted, checkpoint)) = wanted.filter(|(wanted, _)| !wanted.is_empty()) else {
            return Ok(());
        };
        let loaded = holder::read(&self.disk, &checkpoint, &wanted, buffer)
            .ok_or(CalledOff)
            .and_then(|bytes| self.fill(&mut tracker.lock(), &wanted, bytes));
        reach(Step::PagesLoaded);
        loaded.inspect_err(|_| self.give_up())
    }

    /// Another loader may have been quicker with some of the pages.
    fn fill(&self, tracker: &mut Tracker, read: &PageSet, bytes: &[u8]) -> Result<(), CalledOff> {
        let memory = tracker.memory().ok_or(CalledOff)?;
        let Some(unloaded) = &mut tracker.unloaded else { return Ok(()) };
        parts(read, bytes, &unloaded.pages)
            .try_for_each(|(part, bytes)| memory.fill_missing(&part, bytes))
            .map_err(|_| CalledOff)?;
        let filled = read.intersection(&unloaded.pages);
        unloaded.pages.remove(&filled);
        unloaded.untold.extend_from_slice(filled.runs());
        self.unloaded_bytes.fetch_sub(filled.bytes(), Relaxed);
        if let Some(mut unloaded) = tracker.unloaded.take_if(|unloaded| unloaded.pages.is_empty()) {
            unloaded.tell_worker();
        }
        Ok(())
    }

    fn give_up(&self) {
        let (key, tracker) = (self.key, self.tracker.clone());
        self.session.post(move |session| {
            let copy = session.threads.get(&key).map(|thread| &thread.copy);
            if copy.is_some_and(|copy| Arc::as_ptr(&copy.tracker) == tracker.as_ptr()) {
                tracing::warn!("cannot load pages of thread {key}, which will be restored");
                session.abandon(key);
            }
        });
    }

    /// Up to `bytes` of the pages that are still unloaded.
    fn some_pages(&self, bytes: u64) -> Option<PageSet> {
        self.tracker.upgrade()?.lock().unloaded.as_ref()?.pages.chunks(bytes).next()
    }
}

impl Session {
    /// Leaves `pages` of a thread that is about to land in the checkpoint. The worker must be told
    /// that they are missing.
    pub fn leave_unloaded(&mut self, key: ThreadKey, checkpoint: Arc<Checkpoint>, pages: PageSet) {
        let Some(worker) = self.sender(key).filter(|_| !pages.is_empty()) else { return };
        let (worker, session) = (worker.clone(), self.handle.clone());
        let (tenant, disk) = (self.hosted(key.job).job.tenant, self.node.disk.clone());
        let copy = &mut self.thread(key).copy;
        let tracker = Arc::downgrade(&copy.tracker);
        let unloaded_bytes = Arc::new(AtomicU64::new(pages.bytes()));
        let target = Target { key, tenant, tracker, session, disk, unloaded_bytes };
        copy.demand = Some(Box::new(Demand {
            target: target.clone(),
            readahead: Readahead::new(pages.clone()),
            pages: pages.clone(),
            faults_left: 2 * pages.bytes() / PAGE_BYTES,
        }));
        let untold = Vec::new();
        copy.tracker.lock().unloaded = Some(Unloaded { pages, untold, checkpoint, worker, target });
    }

    /// For a disk that has hung. The threads are restored from their other holders.
    pub fn give_up_unloaded_threads(&mut self) {
        let demands = self.threads.values().filter_map(|thread| thread.copy.demand.as_ref());
        demands.filter(|it| it.unloaded_bytes() > 0).for_each(|it| it.target.give_up());
    }

    /// The worker has cleared the places of the thread's missing pages, so they may be filled.
    pub fn begin_loading(&mut self, key: ThreadKey) {
        if let Some(demand) = &self.threads[&key].copy.demand {
            self.node.loader.load_later(demand.target.clone());
        }
    }

    /// The thread is parked until it has every page that `wanted` touches.
    pub fn load_on_demand(&mut self, key: ThreadKey, wanted: Range<u64>) {
        let copy = &mut self.threads.get_mut(&key).expect("the thread is resident").copy;
        let Some(demand) = copy.demand.as_mut().filter(|demand| demand.faults_left > 0) else {
            return;
        };
        if PageSet::from_iter([wanted.clone()]).intersection(&demand.pages).is_empty() {
            return;
        }
        demand.faults_left -= 1;
        let mut plan = demand.readahead.on_fault(wanted);
        plan.now = plan.now.intersection(&demand.pages);
        self.node.loader.load_soon(&demand.target, demand.pages.bytes(), plan);
    }
}
