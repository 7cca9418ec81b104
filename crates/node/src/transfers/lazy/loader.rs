//! The kernel threads that load pages from this node's disk, and the order in which they do.
//!
//! Pages that threads have asked for are read at once, by a few readers. Tenants take turns, and within
//! a tenant small requests and then small threads go first, which keeps the sum of all waits least.
//! Nobody starves, since each page is loaded only once. One more reader brings in all the rest while the node is
//! quiet, so that a thread does not stay at the mercy of a disk. It goes slowly unless a core stands idle.

use super::Target;
use crate::cpu::Prompt;
use crate::cpu::headroom::Idleness;
use crate::transfers::errand::CHUNK_BYTES;
use crate::transfers::streams::chunk_buffer;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};
use tidewater_model::{PageSet, TenantId};
use tidewater_protocol::readahead::Plan;
use tokio::task::spawn_blocking;

/// Enough to keep a disk busy while some are filling pages.
const MOST_READERS: usize = 8;
/// A request this small delays nobody, and may be all that its thread needs.
const SMALL_BYTES: u64 = 160 << 10;
/// The node is quiet once nothing has been moved for this long.
const QUIET_AFTER: Duration = Duration::from_millis(250);
/// A thread waits no longer than this for the node to be quiet.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// The background reader rests this many times as long as it works, unless it delays nobody.
const REST: u32 = 8;

#[derive(Default)]
pub struct Loader(Arc<Mutex<Queues>>);

#[derive(Default)]
struct Queues {
    /// A tenant is listed while it has requests. They are bounded by its threads' unloaded pages.
    asked: VecDeque<(TenantId, Requests)>,
    requests: u64,
    readers: usize,
    busy_at: Option<Instant>,
    /// Every thread with unloaded pages, and when it landed. While there is one, it has a reader.
    later: VecDeque<(Target, Instant)>,
}

type Requests = BTreeMap<Rank, (Target, PageSet)>;

/// The least goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_large: bool,
    thread_bytes: u64,
    is_readahead: bool,
    serial: u64,
}

impl Loader {
    pub(super) fn load_soon(&self, target: &Target, thread_bytes: u64, plan: Plan) {
        let mut next = Vec::from_iter(plan.next.chunks(CHUNK_BYTES));
        if plan.backwards {
            next.reverse();
        }
        let now = plan.now.chunks(CHUNK_BYTES).map(|pages| (false, pages));
        let mut queues = self.0.lock();
        for (is_readahead, pages) in now.chain(next.into_iter().map(|pages| (true, pages))) {
            queues.requests += 1;
            let is_large = pages.bytes() > SMALL_BYTES;
            let rank = Rank { is_large, thread_bytes, is_readahead, serial: queues.requests };
            queues.of(target.tenant).insert(rank, (target.clone(), pages));
            if queues.readers < MOST_READERS {
                queues.readers += 1;
                let queues = self.0.clone();
                spawn_blocking(move || read_what_is_asked(&queues));
            }
        }
    }

    pub(super) fn load_later(&self, target: Target) {
        let mut queues = self.0.lock();
        queues.later.push_back((target, Instant::now()));
        if queues.later.len() == 1 {
            let queues = self.0.clone();
            spawn_blocking(move || read_the_rest(&queues));
        }
    }

    /// Keeps the background reader out of the way of a move.
    pub fn stand_aside(&self) {
        self.0.lock().busy_at = Some(Instant::now());
    }
}

impl Queues {
    fn of(&mut self, tenant: TenantId) -> &mut Requests {
        let at = self.asked.iter().position(|(other, _)| *other == tenant).unwrap_or_else(|| {
            self.asked.push_back((tenant, BTreeMap::new()));
            self.asked.len() - 1
        });
        &mut self.asked[at].1
    }

    /// The reader that gets `None` must end.
    fn next_request(&mut self) -> Option<(Target, PageSet)> {
        let Some((tenant, mut requests)) = self.asked.pop_front() else {
            self.readers -= 1;
            return None;
        };
        let (_, request) = requests.pop_first().expect("a listed tenant has requests");
        self.asked.extend((!requests.is_empty()).then_some((tenant, requests)));
        Some(request)
    }
}

fn read_what_is_asked(queues: &Mutex<Queues>) {
    // The kernel thread lives on for a while, and is likely to be the next reader too.
    thread_local!(static BUFFER: std::cell::RefCell<tidewater_storage::Block> = chunk_buffer().into());
    let next = || queues.lock().next_request();
    let _prompt = Prompt::begin();
    while let Some((target, pages)) = next() {
        // A failure has been seen to, and leaves this reader nothing to do.
        let _ = BUFFER.with_borrow_mut(|buffer| target.load(&pages, buffer));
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
            Some(_) if is_busy && landed_at.elapsed() < LONGEST_WAIT => sleep(QUIET_AFTER / 5),
            Some(pages) if target.load(&pages, &mut buffer).is_ok() => {
                if is_asked || !idleness.has_spare_core() {
                    sleep(QUIET_AFTER.min(began.elapsed() * REST));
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
