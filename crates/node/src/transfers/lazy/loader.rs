//! The kernel threads that load pages from this node's disk, and the order in which they do.
//!
//! A few readers serve all that is waited for. Tenants take turns. Within a tenant, checkpoints' indexes
//! go first, since a move waits for each. Then come pages that threads have asked for: small requests and
//! then small threads first, which keeps the sum of all waits least. Nobody starves, since each page is
//! loaded only once. Preloads get what is left of the disk. They read more than their threads will soon
//! use, so while landed threads keep asking for pages, all are skipped but those that a move must wait for.
//!
//! One more reader brings in all the rest while the node is quiet, so that a thread does not stay at the
//! mercy of a disk. It goes slowly unless a core stands idle.

use super::Target;
use crate::cpu::Prompt;
use crate::cpu::headroom::Idleness;
use crate::transfers::buffers::chunk_buffer;
use crate::transfers::errand::CHUNK_BYTES;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};
use tidewater_model::TenantId;
use tidewater_protocol::readahead::Plan;
use tokio::runtime::Handle;

/// Enough to keep a disk busy while some are filling pages.
const MOST_READERS: usize = 8;
/// A request this small delays nobody, and may be all that its thread needs.
const SMALL_BYTES: u64 = 160 << 10;
/// Preloads take a core each from a quick disk, and leave the other readers free for those who wait.
const MOST_PRELOADERS: usize = 3;
/// Preloads are skipped for this long after a thread has asked for pages.
const IN_DEMAND_FOR: Duration = Duration::from_millis(100);
/// The node is quiet once nothing has been moved or asked for during this long.
const QUIET_AFTER: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_millis(250);
/// A thread waits no longer than this for the node to be quiet.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// The background reader rests this many times as long as it works, unless it delays nobody.
const REST: u32 = 8;

pub struct Loader {
    queues: Arc<Mutex<Queues>>,
    /// The node's own, whichever runtime a request comes from.
    runtime: Handle,
}

#[derive(Default)]
struct Queues {
    /// Both are bounded by the pages that threads have been given memory for.
    asked: Line,
    preloads: Line,
    requests: u64,
    readers: usize,
    /// Those of them that are on a preload.
    preloaders: usize,
    busy_at: Option<Instant>,
    demanded_at: Option<Instant>,
    /// Every thread with unloaded pages, and when it landed. While there is one, it has a reader.
    later: VecDeque<(Target, Instant)>,
}

/// It is given a buffer of one chunk.
type Read = Box<dyn FnOnce(&mut [u8]) + Send>;

/// A tenant is listed while it has requests, each with its serial number.
#[derive(Default)]
struct Line(VecDeque<(TenantId, Requests)>);

type Requests = BTreeMap<(Rank, u64), Read>;

/// The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Index,
    Pages { is_large: bool, thread_bytes: u64, is_readahead: bool },
    Preload,
}

impl Loader {
    pub fn new() -> Self {
        Self { queues: Arc::default(), runtime: Handle::current() }
    }

    pub(super) fn load_soon(&self, target: &Target, thread_bytes: u64, plan: Plan) {
        let mut next = Vec::from_iter(plan.next.chunks(CHUNK_BYTES));
        if plan.backwards {
            next.reverse();
        }
        self.stand_aside();
        let now = plan.now.chunks(CHUNK_BYTES).map(|pages| (false, pages));
        for (is_readahead, pages) in now.chain(next.into_iter().map(|pages| (true, pages))) {
            let (is_large, target) = (pages.bytes() > SMALL_BYTES, target.clone());
            let rank = Rank::Pages { is_large, thread_bytes, is_readahead };
            // A failure has been seen to, and leaves the reader nothing to do.
            self.ask(target.tenant, rank, Box::new(move |buffer| _ = target.load(&pages, buffer)));
        }
    }

    pub(super) fn is_in_demand(&self) -> bool {
        self.queues.lock().demanded_at.is_some_and(|at| at.elapsed() < IN_DEMAND_FOR)
    }

    /// Has a reader open a checkpoint.
    pub fn open(&self, tenant: TenantId, open: impl FnOnce() + Send + 'static) {
        self.ask(tenant, Rank::Index, Box::new(|_| open()));
    }

    pub(super) fn preload(&self, tenant: TenantId, read: impl FnOnce(&mut [u8]) + Send + 'static) {
        self.ask(tenant, Rank::Preload, Box::new(read));
    }

    fn ask(&self, tenant: TenantId, rank: Rank, read: Read) {
        let queues = &mut *self.queues.lock();
        queues.requests += 1;
        if matches!(rank, Rank::Pages { .. }) {
            queues.demanded_at = Some(Instant::now());
        }
        let (line, most_readers) = match rank {
            Rank::Preload => (&mut queues.preloads, MOST_PRELOADERS),
            _ => (&mut queues.asked, MOST_READERS),
        };
        line.of(tenant).insert((rank, queues.requests), read);
        if queues.readers < most_readers {
            queues.readers += 1;
            let queues = self.queues.clone();
            self.runtime.spawn_blocking(move || read_what_is_asked(&queues));
        }
    }

    pub(super) fn load_later(&self, target: Target) {
        let mut queues = self.queues.lock();
        queues.later.push_back((target, Instant::now()));
        if queues.later.len() == 1 {
            let queues = self.queues.clone();
            self.runtime.spawn_blocking(move || read_the_rest(&queues));
        }
    }

    /// Keeps the background reader out of the way of a move.
    pub fn stand_aside(&self) {
        self.queues.lock().busy_at = Some(Instant::now());
    }
}

impl Line {
    fn of(&mut self, tenant: TenantId) -> &mut Requests {
        let at = self.0.iter().position(|(other, _)| *other == tenant).unwrap_or_else(|| {
            self.0.push_back((tenant, BTreeMap::new()));
            self.0.len() - 1
        });
        &mut self.0[at].1
    }

    fn pop(&mut self) -> Option<Read> {
        let (tenant, mut requests) = self.0.pop_front()?;
        let (_, read) = requests.pop_first().expect("a listed tenant has requests");
        self.0.extend((!requests.is_empty()).then_some((tenant, requests)));
        Some(read)
    }
}

impl Queues {
    /// The reader that gets `None` must end.
    fn next_read(&mut self, is_preloader: &mut bool) -> Option<Read> {
        self.preloaders -= usize::from(std::mem::take(is_preloader));
        let read = self.asked.pop().or_else(|| {
            let read = (self.preloaders < MOST_PRELOADERS).then(|| self.preloads.pop())??;
            (self.preloaders, *is_preloader) = (self.preloaders + 1, true);
            Some(read)
        });
        self.readers -= usize::from(read.is_none());
        read
    }
}

fn read_what_is_asked(queues: &Mutex<Queues>) {
    let (mut buffer, mut is_preloader) = (chunk_buffer(), false);
    let mut next = || queues.lock().next_read(&mut is_preloader);
    let _prompt = Prompt::begin();
    while let Some(read) = next() {
        read(&mut buffer);
    }
}

fn read_the_rest(queues: &Mutex<Queues>) {
    let (mut buffer, mut idleness) = (chunk_buffer(), Idleness::new());
    loop {
        let ((target, landed_at), busy_at, is_asked) = {
            let queues = queues.lock();
            (queues.later[0].clone(), queues.busy_at, queues.readers > 0)
        };
        let is_busy = busy_at.is_some_and(|at| at.elapsed() < QUIET_AFTER);
        let (pages, began) = (target.some_pages(CHUNK_BYTES), Instant::now());
        match pages {
            Some(_) if is_busy && landed_at.elapsed() < LONGEST_WAIT => sleep(LOOK_EVERY),
            Some(pages) if target.load_quietly(&pages, &mut buffer).is_ok() => {
                if is_asked || !idleness.has_spare_core() {
                    sleep(LONGEST_REST.min(began.elapsed() * REST));
                }
            }
            _ => {
                let mut queues = queues.lock();
                queues.later.pop_front();
                if queues.later.is_empty() {
                    return;
                }
            }
        }
    }
}
