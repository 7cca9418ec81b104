//! Work on a thread's pages, done in the [pool](super::pool) while the session carries on.
//!
//! Invariant: a thread has at most one errand, and one that has been called off can neither touch
//! its pages nor affect the session. Both sides hold the same ticket, and every access checks it
//! under the lock that revokes it. So a copy is never torn by a thaw, and a late write never
//! lands in a thread that has since been restored at the same addresses.

use crate::hosting::resident::Resident;
use crate::memory::warden::{Wait, is_within_charge};
use crate::session::{Handle, Session};
use crate::transfers::buffers::{Buffer, chunk_buffer};
use crate::transfers::lazy::Unloaded;
use crate::transfers::pool::Pool;
use crate::transfers::record::Import;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use tidewater_model::{
    EXTENT_SPACE, Extent, FIXED_EXTENT, LARGE_MEMORY_BYTES, PageSet, TenantId, ThreadKey,
};
use tidewater_protocol::wire::worker::{Capture, Command, Purpose};
use tidewater_worker::host::{Memory, Scan};
use tokio::sync::oneshot;

/// How many pages are read, sent or filled at a time: few enough to stay in a core's cache.
pub const CHUNK_BYTES: u64 = 512 << 10;

/// Some pages, and a buffer whose front is for their bytes.
pub type Chunk = (PageSet, Buffer);

/// Where a thread with these pages should arrive in huge ones.
pub fn huge_spans(present: &PageSet) -> PageSet {
    /// Each takes two of its worker's mappings until the thread has landed.
    const MOST_RUNS: usize = 16;
    let mut runs = present.whole_spans().runs().to_vec();
    runs.sort_by_key(|run| run.end - run.start);
    let longest: PageSet = runs.into_iter().rev().take(MOST_RUNS).collect();
    if longest.bytes() >= LARGE_MEMORY_BYTES { longest } else { PageSet::default() }
}

/// The errand has been called off, or cannot go on.
#[derive(Debug)]
pub struct CalledOff;

/// Which of a thread's pages have been written. Scanning clears the kernel's record, so every scan
/// goes through here.
#[derive(Default)]
pub struct Tracker {
    ticket: u64,
    /// Locked for reading while pages are copied under the ticket, so that revoking it can wait for them.
    copying: Arc<RwLock<()>>,
    memory: Option<Memory>,
    pub extents: Vec<Extent>,
    /// Where the worker was last asked to prepare huge pages.
    huge: PageSet,
    /// Written since the last confirmed checkpoint, as far as scans have shown.
    pub unsaved: PageSet,
    /// Of those, the ones written since the newest capture.
    since_capture: PageSet,
    pub unloaded: Option<Unloaded>,
}

impl Tracker {
    pub fn revoke(&mut self) {
        self.ticket = 0;
        drop(self.copying.write());
    }

    fn memory_for(&self, ticket: u64) -> Result<Memory, CalledOff> {
        self.memory().filter(|_| self.ticket == ticket).ok_or(CalledOff)
    }

    pub fn memory(&self) -> Option<Memory> {
        self.memory.clone()
    }

    /// Nothing may touch the thread's addresses any more, since another copy may be given them.
    pub fn close(&mut self) {
        self.revoke();
        (self.memory, self.unloaded) = (None, None);
    }

    pub fn attach(&mut self, memory: Memory) {
        self.memory = Some(memory);
    }

    /// The newest capture is now the last confirmed checkpoint.
    pub fn confirm_capture(&mut self) {
        self.unsaved = std::mem::take(&mut self.since_capture);
    }
}

/// The session's half of an errand.
pub struct Duty {
    pub ticket: u64,
    pub kind: Kind,
    pub waiting: Option<Waiting>,
    pub import: Import,
    pub wait: Wait,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Restore,
    Save { urgent: bool },
    Departure,
    Arrival,
}

/// What an errand is blocked on.
pub enum Waiting {
    /// The job's files, after which the worker is asked to prepare these extents.
    Files(Vec<Extent>, oneshot::Sender<()>),
    Prepared(oneshot::Sender<()>),
    Frozen(oneshot::Sender<Capture>),
    /// The next part of the captured record.
    Part(oneshot::Sender<Bytes>),
    Intent(oneshot::Sender<()>),
    /// The worker's word that a landed thread runs.
    Landing(oneshot::Sender<()>),
}

impl Duty {
    pub fn is_waiting_for_worker(&self) -> bool {
        use Waiting::{Frozen, Landing, Part, Prepared};
        matches!(self.waiting, Some(Prepared(_) | Frozen(_) | Part(_) | Landing(_)))
    }

    pub fn is_departure(&self) -> bool {
        self.kind == Kind::Departure
    }
}

#[derive(Clone)]
pub struct Errand {
    pub key: ThreadKey,
    pub tenant: TenantId,
    /// The thread's job recovered as a whole when this began, so its ranks wait for one another.
    pub is_coupled: bool,
    pub is_wide: bool,
    /// What the thread counted for against its quota then.
    granted_bytes: u64,
    ticket: u64,
    session: Handle,
    pool: Pool,
    tracker: Arc<Mutex<Tracker>>,
    copying: Arc<RwLock<()>>,
}

impl Errand {
    /// Runs `task` on the session, unless the errand has been called off by then.
    pub fn post(&self, task: impl FnOnce(&mut Session, ThreadKey) + Send + 'static) {
        let (key, ticket) = (self.key, self.ticket);
        self.session.post(move |session| {
            if session.duty(key, ticket).is_some() {
                task(session, key);
            }
        });
    }

    pub async fn query<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Session, ThreadKey) -> T + Send + 'static,
    ) -> Result<T, CalledOff> {
        self.wait(|session, key, answer| drop(answer.send(task(session, key)))).await
    }

    /// Waits until whoever `ask` gives the sender to has answered, or has dropped it.
    pub async fn wait<T: Send + 'static>(
        &self,
        ask: impl FnOnce(&mut Session, ThreadKey, oneshot::Sender<T>) + Send + 'static,
    ) -> Result<T, CalledOff> {
        let (answer, answered) = oneshot::channel();
        self.post(move |session, key| ask(session, key, answer));
        answered.await.map_err(|_| CalledOff)
    }

    /// Has the worker make `extents` ready to be filled, with huge pages at the [`huge_spans`].
    pub async fn prepare(&self, extents: Vec<Extent>, huge: PageSet) -> Result<(), CalledOff> {
        self.wait(|session, key, answer| {
            session.thread(key).copy.tracker.lock().huge = huge;
            session.await_on(key, Waiting::Files(extents, answer));
            session.prepare_if_asked(key);
        })
        .await
    }

    /// Waits until this node has seen the move's intent in the directory.
    pub async fn await_intent(&self) -> Result<(), CalledOff> {
        self.wait(|session, key, answer| {
            session.await_on(key, Waiting::Intent(answer));
            session.wake_if_intent_recorded(key);
        })
        .await
    }

    pub async fn freeze(&self, purpose: Purpose) -> Result<Capture, CalledOff> {
        let ticket = self.ticket;
        self.wait(move |session, key, answer| {
            session.await_on(key, Waiting::Frozen(answer));
            session.duty(key, ticket).expect("the errand is on").import = Import::Asked;
            let copy = &mut session.thread(key).copy;
            copy.frozen = Some(purpose);
            copy.freezes.push_back((ticket, purpose));
            session.recount_state(key);
            session.command(key, Command::Freeze(purpose));
        })
        .await
    }

    fn access<T>(
        &self,
        access: impl FnOnce(&mut Tracker, &Memory) -> std::io::Result<T>,
    ) -> Result<T, CalledOff> {
        let mut tracker = self.tracker.lock();
        let memory = tracker.memory_for(self.ticket)?;
        let result = access(&mut tracker, &memory);
        // Handing the lock over lets the session revoke it between two scans.
        parking_lot::MutexGuard::unlock_fair(tracker);
        self.judge(result)
    }

    /// Several kernel threads may copy different pages of one thread at once.
    fn copy(
        &self,
        changed: &PageSet,
        copy: impl FnOnce(&Memory) -> std::io::Result<()>,
    ) -> Result<(), CalledOff> {
        let tracker = self.tracker.lock();
        let (memory, _copying) = (tracker.memory_for(self.ticket)?, self.copying.read());
        let own: PageSet = tracker.extents.iter().map(|extent| extent.range()).collect();
        drop(tracker);
        self.judge(match changed.difference(&own).is_empty() {
            true => copy(&memory),
            false => Err(std::io::Error::other("pages lie outside its extents")),
        })
    }

    fn judge<T>(&self, result: std::io::Result<T>) -> Result<T, CalledOff> {
        result.map_err(|error| {
            tracing::warn!("cannot reach the memory of thread {}: {error}", self.key);
            self.post(Session::note_refusal);
            // A page is destroyed, so this copy can never be saved or moved. It is restored instead.
            if error.kind() == std::io::ErrorKind::InvalidData {
                self.post(Session::lose);
            }
            CalledOff
        })
    }

    pub async fn scan(&self) -> Result<Scan, CalledOff> {
        self.scan_sparing(&PageSet::default()).await
    }

    /// Protects no page, so it costs the thread no fault, and the next scan shows the same writes.
    pub async fn peek(&self) -> Result<Scan, CalledOff> {
        self.scan_sparing(&PageSet::from_iter([FIXED_EXTENT.range(), EXTENT_SPACE])).await
    }

    /// See [`Memory::scan_sparing`].
    ///
    /// A worker can make the kernel list pages that take no memory. They would take room on disks and
    /// on other nodes, so one that shows more than its thread was granted is killed.
    pub async fn scan_sparing(&self, spared: &PageSet) -> Result<Scan, CalledOff> {
        let scan = self.scan_unchecked(spared)?;
        let bytes = scan.present.bytes();
        let is_believed = scan.has_zeros
            || is_within_charge(bytes, self.granted_bytes)
            || self.query(move |session, key| session.believes_pages(key, bytes)).await?;
        if is_believed { Ok(scan) } else { Err(CalledOff) }
    }

    fn scan_unchecked(&self, spared: &PageSet) -> Result<Scan, CalledOff> {
        self.access(|tracker, memory| {
            let scan = memory.scan_sparing(&tracker.extents, spared);
            // A scan that failed may have cleared marks that it never reported.
            let everything = || tracker.extents.iter().map(|extent| extent.range()).collect();
            let written = scan.as_ref().map_or_else(|_| everything(), |scan| scan.written.clone());
            tracker.unsaved = tracker.unsaved.union(&written);
            tracker.since_capture = tracker.since_capture.union(&written);
            let mut scan = scan?;
            if let Some(unloaded) = &tracker.unloaded {
                scan.present = scan.present.union(&unloaded.pages);
            }
            Ok(scan)
        })
    }

    /// The pages written since the last confirmed checkpoint, as of the last scan.
    pub fn unsaved(&self) -> Result<PageSet, CalledOff> {
        self.access(|tracker, _| Ok(tracker.unsaved.clone()))
    }

    /// The thread is frozen for a checkpoint and has just been scanned.
    pub fn mark_capture(&self) -> Result<(), CalledOff> {
        self.access(|tracker, _| {
            tracker.since_capture = PageSet::default();
            Ok(())
        })
    }

    /// Reads one chunk into the front of `buffer`.
    pub async fn read<'a>(
        &self,
        pages: &PageSet,
        buffer: &'a mut [u8],
    ) -> Result<&'a [u8], CalledOff> {
        self.load(pages).await?;
        let bytes = &mut buffer[..pages.bytes() as usize];
        self.read_loaded(pages, bytes)?;
        Ok(bytes)
    }

    /// Reads each set of pages into its buffer. The thread is stopped meanwhile, so many chunks are
    /// shared out among kernel threads.
    pub async fn read_each(&self, mut chunks: Vec<Chunk>) -> Result<Vec<Chunk>, CalledOff> {
        const CHUNKS_OF_A_READER: usize = ((8 << 20) / CHUNK_BYTES) as usize;
        for (pages, _) in &chunks {
            self.load(pages).await?;
        }
        let read = |errand: &Self, mut part: Vec<Chunk>| {
            part.iter_mut().try_for_each(|(pages, bytes)| {
                errand.read_loaded(pages, &mut bytes[..pages.bytes() as usize])
            })?;
            Ok(part)
        };
        if chunks.len() <= CHUNKS_OF_A_READER {
            return read(self, chunks);
        }
        // A small machine has no core to spare for a second.
        let readers = (self.pool.width() / 4).clamp(1, 4);
        let each = chunks.len().div_ceil(readers).max(CHUNKS_OF_A_READER);
        let parts = (0..chunks.len().div_ceil(each)).map(|_| {
            let (errand, part) = (self.clone(), chunks.drain(..each.min(chunks.len())).collect());
            self.pool.blocking(self.tenant, move || read(&errand, part))
        });
        Ok(try_join_all(parts).await?.into_iter().flatten().collect())
    }

    /// Brings in those of `pages` that are still only on this node's disk.
    async fn load(&self, pages: &PageSet) -> Result<(), CalledOff> {
        let lacks_some = |it: &&Unloaded| !pages.intersection(&it.pages).is_empty();
        let target = self.tracker.lock().unloaded.as_ref().filter(lacks_some).map(Unloaded::target);
        let Some(target) = target else { return Ok(()) };
        let pages = pages.clone();
        self.pool.blocking(self.tenant, move || target.load(&pages, &mut chunk_buffer())).await
    }

    /// The thread may have given up their extent since they were scanned.
    fn read_loaded(&self, pages: &PageSet, bytes: &mut [u8]) -> Result<(), CalledOff> {
        self.copy(&PageSet::default(), |memory| memory.read(pages, bytes))
    }

    /// For a thread that is prepared, and has not landed.
    pub fn fill(&self, pages: &PageSet, bytes: &[u8]) -> Result<(), CalledOff> {
        let huge = self.tracker.lock().huge.clone();
        self.copy(pages, |memory| memory.fill(pages, bytes, &huge))
    }

    /// For a thread that has landed without these pages.
    pub fn fill_missing(&self, pages: &PageSet, bytes: &[u8]) -> Result<(), CalledOff> {
        self.copy(pages, |memory| memory.fill_missing(pages, bytes))
    }
}

impl Session {
    pub fn begin_errand(&mut self, key: ThreadKey, kind: Kind) -> Errand {
        let (ticket, session) = (self.serial(), self.handle.clone());
        let (tenant, pool) = (self.hosted(key.job).job.tenant, self.node.pool.clone());
        let is_wide = self.hosted(key.job).job.spec.is_wide();
        let Resident { entry, copy, .. } = self.thread(key);
        let is_coupled = entry.as_ref().is_some_and(|entry| entry.committed().is_some());
        assert!(copy.duty.is_none(), "a thread has one errand at a time");
        copy.duty =
            Some(Duty { ticket, kind, waiting: None, import: Import::Idle, wait: Wait::default() });
        copy.tracker.lock().ticket = ticket;
        let granted_bytes = copy.quota_bytes();
        let (tracker, copying) = (copy.tracker.clone(), copy.tracker.lock().copying.clone());
        Errand {
            key,
            tenant,
            is_coupled,
            is_wide,
            granted_bytes,
            ticket,
            session,
            pool,
            tracker,
            copying,
        }
    }

    /// Ends or calls off the thread's errand, and lets the thread run if the errand had stopped it.
    pub fn end_errand(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        thread.revoke_pages();
        if thread.copy.duty.take().is_some_and(|duty| duty.import.is_open()) {
            self.command(key, Command::DropCapture);
        }
        self.thaw(key);
        self.stir(key);
    }

    pub fn thaw(&mut self, key: ThreadKey) {
        if self.thread(key).copy.frozen.take().is_some() {
            self.recount_state(key);
            self.command(key, Command::Thaw);
            self.unpark(key);
        }
    }

    pub fn duty(&mut self, key: ThreadKey, ticket: u64) -> Option<&mut Duty> {
        self.threads.get_mut(&key)?.copy.duty.as_mut().filter(|duty| duty.ticket == ticket)
    }

    pub fn await_on(&mut self, key: ThreadKey, waiting: Waiting) {
        self.thread(key).copy.duty.as_mut().expect("the errand is on").waiting = Some(waiting);
    }

    /// What the thread's errand waits for, if `is_it` says that that has happened.
    pub fn take_waiting(
        &mut self,
        key: ThreadKey,
        is_it: impl FnOnce(&Waiting) -> bool,
    ) -> Option<Waiting> {
        self.thread(key).copy.duty.as_mut()?.waiting.take_if(|waiting| is_it(waiting))
    }

    pub fn prepare_if_asked(&mut self, key: ThreadKey) {
        let ready = self.hosted(key.job).files.is_some() && !self.puts_off(key);
        let Some(Waiting::Files(extents, answer)) =
            self.take_waiting(key, |it| ready && matches!(it, Waiting::Files(..)))
        else {
            return;
        };
        let huge = self.thread(key).copy.tracker.lock().huge.clone();
        if self.enter_worker(key, extents.clone(), Command::Prepare { extents, huge }) {
            self.await_on(key, Waiting::Prepared(answer));
        }
    }
}
