//! The worker process: one control thread, which is never throttled, and a few runners.
//!
//! ```text
//!  node ──▶ control ──▶ a slot's inbox ◀── other threads' mail
//!   ▲         │ timers        │ served by whoever holds the slot
//!   │         ▼               ▼
//!   └────── uplink ◀────── runners ◀──▶ run queue        the shared page: lease, rate, load
//! ```

mod bells;
mod control;
mod courier;
mod cpu_clock;
mod direct;
mod export;
mod inline;
mod mail_room;
mod pacer;
mod poller;
mod porter;
mod reclaim;
mod run_queue;
mod runner;
mod sandbox;
mod slot;
mod startup;
mod timers;
mod uplink;
mod width;

pub use startup::{die, main};

pub use direct::SHARED_BYTES;

use crate::kernel::tracker::Tracker;
use crate::shared_page::SharedPage;
use crate::thread::Program;
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, atomic::AtomicU64};
use tidewater_model::ThreadId;

/// All that the worker's kernel threads share. It lasts as long as the process.
struct World {
    program: Program,
    tracker: Option<Tracker>,
    page: &'static SharedPage,
    /// Has the room for mail and its use, which all the worker's processes share. It is the first one's `page`.
    mail_page: &'static SharedPage,
    slots: RwLock<BTreeMap<ThreadId, Arc<slot::Slot>>>,
    /// The length of `slots`, to be read without its lock.
    slot_count: AtomicU64,
    /// Held by whoever is taking mail out of the chute.
    chute_buffer: Mutex<Vec<[u8; 8]>>,
    /// Threads lately said to have retired. Forgetting one only costs a trip to the node.
    gone: Mutex<BTreeSet<ThreadId>>,
    recoveries: AtomicU64,
    /// About how much output and log its threads have waiting.
    buffered_bytes: AtomicU64,
    homes: inline::Homes,
    queue: run_queue::RunQueue,
    mail_room: mail_room::MailRoom,
    pacer: pacer::Pacer,
    poller: &'static poller::Poller,
    reclaimer: reclaim::Reclaimer,
    timers: timers::Timers,
    uplink: uplink::Uplink,
    links: direct::Links,
}
