//! What was sent, seen and done during a campaign: one JSON object a line, in the order noted.
//!
//! Invariant: it holds only what a client or the kernel told the harness, never a verdict.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
    thread,
    time::{Duration, Instant},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub at_s: f64,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The answer to one try at a submission: a job, or none if it was refused.
    Submitted {
        key: String,
        role: Role,
        ranks: u64,
        job: Option<String>,
    },
    /// More of a thread's output, as a client that follows the job got it.
    Printed {
        job: String,
        thread: u64,
        text: String,
    },
    Ended {
        job: String,
        succeeded: bool,
        reason: Option<String>,
    },
    /// An array has ended. Its indices were `0..count`, and a job was queued to start after it.
    Tasks {
        job: String,
        count: u32,
        tasks: Vec<Task>,
        /// That job was seen to have started while the array had yet to end.
        was_overtaken: bool,
    },
    /// A job was seen to be all on disk.
    Suspended {
        job: String,
    },
    /// At the very end: the offset and value of each word of a job's file that is not zero, or why it cannot be had.
    Fetched {
        job: String,
        words: Result<Vec<(u64, u64)>, String>,
    },
    /// At the very end: a job in the list, and a hash of each thread's output read afresh.
    Listed {
        job: String,
        key: String,
        outputs: Vec<(u64, u64)>,
    },
    /// At the very end: what still counts against a tenant's quota.
    LeftOver {
        tenant: String,
        threads: u64,
        memory_bytes: u64,
    },
    Sighted(Sighting),
    /// A scenario's tenant that always wants more than there is, and so counts as spinning.
    Contends {
        tenant: String,
        weight: f64,
    },
    /// The CPU that each spinning tenant got since the last such entry, by the kernel's accounting.
    /// It is `whole` if each of their threads was running somewhere all the while. `queued_s` is
    /// the longest that one of their workers spent waiting for this machine to give it a core.
    Delivered {
        seconds: f64,
        whole: bool,
        /// If it is not, the nodes on which the missing threads last ran.
        #[serde(default)]
        missing_from: BTreeSet<String>,
        queued_s: f64,
        cpu_s: BTreeMap<String, f64>,
    },
    Struck {
        fault: String,
        victims: Vec<String>,
    },
    Healed {
        victims: Vec<String>,
    },
    /// A controller has begun to lead. The last one answered until `unled_from_s`.
    Elected {
        unled_from_s: f64,
    },
    /// From `from_s` until now, the node could neither renew its lease nor be sent a page.
    Silenced {
        node: String,
        from_s: f64,
    },
    /// A process ended that nobody had killed, or one panicked.
    Died {
        process: String,
        last_words: String,
    },
    /// With every fault healed, this did not come about in a generous time.
    Stalled {
        awaited: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub index: u32,
    pub succeeded: bool,
    pub output: String,
}

/// What a job is there for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Talker,
    /// An array, or another job that waits in the queue.
    Queued,
    Spinner {
        tenant: String,
        weight: f64,
    },
    /// It spins only to be seen running. A talker that is cut off stops by itself, lease or no lease.
    Sentinel,
    /// It spawns until it is refused, under a quota of this many threads.
    Greedy {
        quota: u64,
    },
}

/// A thread's beacon, as read from one worker's memory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub job: String,
    pub rank: u64,
    pub node: String,
    /// When the reading was over.
    pub read_s: f64,
    /// The copy ran at both these times. It starts a new stint whenever one has got too long.
    pub stint_s: (f64, f64),
    /// The step at which the stint began.
    pub step: u64,
    /// The last step whose `checkpoint()` had returned, or 0, and the state that it saved.
    pub saved: (u64, u64),
}

/// Notes entries, on the one clock that threads can read unaided: the processor's cycle counter.
pub struct Recorder {
    file: Mutex<BufWriter<File>>,
    first_cycle: u64,
    cycles_per_s: f64,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| path.display().to_string())?;
        let (began, first_cycle) = both_clocks();
        thread::sleep(Duration::from_millis(300));
        let (ended, last_cycle) = both_clocks();
        let cycles_per_s = (last_cycle - first_cycle) as f64 / (ended - began).as_secs_f64();
        Ok(Self { file: Mutex::new(BufWriter::new(file)), first_cycle, cycles_per_s })
    }

    pub fn seconds_at(&self, cycle: u64) -> f64 {
        (cycle as f64 - self.first_cycle as f64) / self.cycles_per_s
    }

    pub fn now_s(&self) -> f64 {
        self.seconds_at(cycle())
    }

    pub fn note(&self, event: Event) {
        self.note_at(self.now_s(), event);
    }

    pub fn note_at(&self, at_s: f64, event: Event) {
        let line = serde_json::to_string(&Entry { at_s, event });
        let line = line.expect("an entry always serialises");
        writeln!(self.file.lock(), "{line}").expect("the history's disk has room");
    }

    /// All that has been noted in the file at `path`.
    pub fn so_far(&self, path: &Path) -> Result<Vec<Entry>> {
        let mut file = self.file.lock();
        file.flush()?;
        read(path)
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.file.lock().flush()?)
    }
}

pub fn read(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| path.display().to_string())?;
    BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}

/// FNV-1a, which can be carried on piece by piece.
pub fn hash_more(hash: u64, bytes: &[u8]) -> u64 {
    bytes.iter().fold(hash, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

/// The two clocks at one instant, even on a machine that keeps interrupting.
fn both_clocks() -> (Instant, u64) {
    let tries = (0..100).map(|_| (cycle(), Instant::now(), cycle()));
    let (cycle, instant, _) = tries.min_by_key(|(a, _, b)| b.abs_diff(*a)).expect("it tried");
    (instant, cycle)
}

#[allow(unsafe_code)]
fn cycle() -> u64 {
    // SAFETY: every x86-64 processor has the instruction.
    unsafe { std::arch::x86_64::_rdtsc() }
}
