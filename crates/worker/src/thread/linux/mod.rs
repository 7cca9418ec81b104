//! The small Linux that a thread sees. No kernel object stands behind any of it.
//!
//! Invariant: every answer is the same on every machine. A call that is not in the [`table`] fails with
//! ENOSYS, and says so once on the thread's standard error.

mod address_spaces;
mod aliased_views;
mod arrival;
mod attributes;
mod busy_programs;
mod change_delivery;
mod chunk_cache;
mod clock_setting;
mod clocks;
mod compat;
mod counter;
mod cpu_files;
mod cpu_limits;
mod delivery;
mod epoll;
mod exec;
mod exits;
mod fibres;
mod file_copies;
mod file_rooms;
mod file_times;
mod files;
mod fixed_programs;
mod folders;
mod forecast;
mod fork;
mod handlers;
mod held_files;
mod holes;
mod inheriting_mutexes;
mod job_link;
mod kill;
mod large_delivery;
mod large_files;
mod late_files;
mod launches;
mod layer;
mod links;
mod listings;
mod locks;
mod machine;
mod mapped_inputs;
mod mapped_stores;
mod mappings;
mod metadata_delivery;
mod mirrors;
mod modes;
mod names;
mod objects;
mod parallel;
mod pipes;
mod polling;
mod prctl;
mod preemption;
mod private_views;
mod proc_files;
mod proc_folders;
mod processes;
mod receiving;
mod remote_reads;
mod residency;
mod resource_limits;
mod robust_mutexes;
mod runs;
mod shared_mappings;
mod shared_protection;
mod signals;
mod socket_pairs;
mod spinning;
mod splice;
mod stale_reads;
mod storage;
mod system_time;
mod table;
mod tails;
mod timers;
mod transfer_counts;
mod transfers;
mod tree;
mod unwatched_views;
mod usage;
mod v1;
mod view;
mod waiting;

pub use counter::Counter;
pub(super) use delivery::Undelivered;
pub use fixed_programs::Evicted;
pub use launches::Launches;
pub use layer::Layer;
pub use modes::Modes;
pub(super) use parallel::Lock;
pub use parallel::{Demand, Loaded, Parallel};
pub use runs::Runs;
pub use spinning::SpinDetector;
pub use waiting::Task;

use super::{Outcome, Stop, Thread};
use crate::cpu::Reg;
use crate::program::USUAL_STACK_BYTES;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use syscalls::Sysno;
use tidewater_model::{Behaviour, Job, ThreadId};
use tidewater_protocol::thread_io::Effects;
use tree::Node;

pub const USER_ID: u64 = 1000;
pub const TICKS_PER_SECOND: u64 = 100;
const NSCD_SOCKET: (i32, i32) =
    (libc::AF_UNIX, libc::SOCK_STREAM | libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK);

/// What the kernel would keep beyond [`Process`].
#[derive(Default, Serialize, Deserialize)]
pub struct System {
    processes: processes::Processes,
    pub address_spaces: address_spaces::AddressSpaces,
    objects: objects::Objects,
    timers: timers::Timers,
    locks: Vec<locks::RangeLock>,
    file_times: file_times::FileTimes,
    /// Set once a file has outgrown its blocks.
    chunks: Option<Box<chunk_cache::ChunkCache>>,
    #[serde(skip)]
    pub additions: Additions,
    #[serde(skip)]
    pub v4: AdditionsV4,
}

/// What the kernel would keep beyond that which 0.3.0 stored. It is empty before [`Behaviour::V4`].
#[derive(Default, Serialize, Deserialize)]
pub struct AdditionsV4 {
    changes: file_times::Changes,
    hidden_views: aliased_views::HiddenViews,
    page_hashes: unwatched_views::PageHashes,
    holes_charge: holes::HolesCharge,
    /// It has asked for pages to be made present.
    has_populated: bool,
    /// It has at some time checked its standard streams as Rust's runtime does.
    is_rust: bool,
    system_time: system_time::SystemTime,
    pub storage: storage::Storage,
    mapped_inputs: mapped_inputs::MappedInputs,
    /// By file, the path in `/proc` that it is a copy of.
    proc_copies: BTreeMap<u64, String>,
    mirrors: mirrors::Mirrors,
    transfer_counts: transfer_counts::TransferCounts,
    parallel: parallel::Saved,
    /// For how long it has computed while another fibre that had to be preempted could have.
    contended_time: std::time::Duration,
}

/// What the kernel would keep beyond that which 0.2.0 stored. It is empty before [`Behaviour::V3`].
#[derive(Default, Serialize, Deserialize)]
pub struct Additions {
    /// What its [names] have been charged.
    names_bytes: u64,
    held_files: held_files::HeldFiles,
    listings: listings::Listings,
    inodes: attributes::Inodes,
    /// The sockets whose peers were closed with bytes unread, until they have been told.
    reset_sockets: BTreeSet<u64>,
    failure: Option<exits::Failure>,
    copies: file_copies::Copies,
    /// By file, the addresses that are [kept](file_rooms) after its first block.
    rooms: BTreeMap<u64, Range<u64>>,
    views: mapped_stores::Views,
    /// By process. One that is in the job's static program has none.
    commands: BTreeMap<u32, proc_files::Command>,
    /// Those that the call in hand has given.
    pub held_notices: Vec<u8>,
    /// By process.
    peaks: BTreeMap<u32, usage::Peaks>,
    options: prctl::Options,
    /// The error code and the trap's number, from a fault until its handler is entered.
    fault_cause: Option<[u64; 2]>,
    /// How much the call in hand may copy, if it copies within one file.
    copy_bytes: Option<u64>,
    favour: preemption::Favour,
    /// A static program has checked its standard streams as Rust's runtime does, and has missed no file since.
    is_rust_starting: bool,
    private_views: private_views::PrivateViews,
    /// By address space.
    guards: BTreeMap<u64, crate::space::Guards>,
    /// What the lists of shared mappings are charged.
    listed_bytes: u64,
    /// The fibres whose last turns ended in a loop that only another can end.
    spinners: BTreeSet<u32>,
    /// The call in hand waits for the cache of chunks to give up its memory.
    pub must_shed_cache: bool,
    clock_setting: clock_setting::ClockSetting,
    /// Those that were made for the wall clock.
    wall_timers: BTreeSet<timers::Key>,
    forecast: forecast::Forecast,
    /// By file, the addresses past its end that some process has mapped as shared.
    past_ends: BTreeMap<u64, tidewater_model::PageSet>,
    holes: holes::Holes,
    cpu_check: cpu_limits::CpuCheck,
    /// The files whose blocks may have [holes](storage).
    made_resident: BTreeSet<u64>,
    changed_chunks: forecast::ChangedChunks,
}

/// What the kernel would keep for a lone process. The rest of several [`processes`] share some of it.
#[derive(Serialize, Deserialize)]
pub struct Process {
    pub clocks: clocks::Clocks,
    pub fibres: fibres::Fibres,
    pub random: machine::Random,
    /// The last call was `sched_yield`.
    pub yielded: bool,
    /// From the end of the program's data to the break.
    heap: Range<u64>,
    /// What `getrlimit` says. The stack may grow past it, since nobody can run `ulimit` for a job.
    soft_stack_bytes: u64,
    /// The most memory that it has had at any call.
    peak_bytes: u64,
    descriptors: files::Descriptors,
    /// How much the write in hand has already given to standard output or error.
    streamed_bytes: u64,
    tree: tree::Tree,
    signals: signals::Signals,
}

impl Process {
    pub fn new(job: &Job, me: ThreadId, heap_start: u64) -> Self {
        Self {
            clocks: Default::default(),
            fibres: Default::default(),
            random: machine::Random::new(&job.seed, me),
            yielded: false,
            heap: heap_start..heap_start,
            soft_stack_bytes: USUAL_STACK_BYTES,
            peak_bytes: 0,
            descriptors: files::Descriptors::standard(standard_input(job, me)),
            streamed_bytes: 0,
            tree: tree::Tree::new(),
            signals: Default::default(),
        }
    }

    /// A record holds it apart from the rest.
    pub fn layer(&mut self) -> &mut Layer {
        &mut self.tree.layer
    }
}

/// Rank 0 reads the input that the job names for that. Every other thread's is empty.
fn standard_input(job: &Job, me: ThreadId) -> Node {
    match job.spec.stdin_name().filter(|_| me.0 == 0) {
        None => Node::Stdin,
        Some(file) => {
            let input = job.spec.inputs.iter().position(|input| input.name == file);
            input.map_or(Node::UnsentStdin, Node::Input)
        }
    }
}

type Args = [u64; 6];

fn fail<T>(errno: i32) -> Outcome<T> {
    Err(Stop::Errno(errno))
}

/// Whether a call that succeeded is one that a program repeats while it waits for a file to change.
fn has_only_looked(call: Sysno, result: u64) -> bool {
    match call {
        Sysno::stat | Sysno::lstat | Sysno::fstat | Sysno::newfstatat => true,
        Sysno::access | Sysno::faccessat | Sysno::faccessat2 => true,
        Sysno::read | Sysno::pread64 => result == 0,
        _ => false,
    }
}

impl Thread {
    pub(super) fn syscall(&mut self, fx: &mut Effects) -> Outcome {
        let registers = &self.state.registers;
        let number = registers[Reg::Rax];
        let args =
            [Reg::Rdi, Reg::Rsi, Reg::Rdx, Reg::R10, Reg::R8, Reg::R9].map(|reg| registers[reg]);
        if number == tidewater_abi::PROBE_SYSCALL as u64 {
            return Ok(tidewater_abi::VERSION as u64);
        }
        let Some(call) = Sysno::new(number as usize) else {
            return self.unsupported(&format!("system call {number}"), libc::ENOSYS);
        };
        self.answer(call, args, fx)
    }

    fn answer(&mut self, call: Sysno, args: Args, fx: &mut Effects) -> Outcome {
        if !self.space.is_whole() {
            self.require_pages_for(call, args)?;
        }
        if !self.behaves_as(Behaviour::V3) {
            self.note_peak();
        }
        self.take_up_held_files();
        let outcome = match self.behaves_as(Behaviour::V2) {
            true => self
                .time_changes_before(call, fx)
                .and_then(|()| self.copy_up_for(call, args, fx))
                .and_then(|()| table::dispatch(self, call, args, fx)),
            false => self.dispatch_as_v1(call, args, fx),
        };
        let has_held_files = self.put_down_held_files();
        let result = match outcome {
            Ok(value) => Ok(value),
            Err(Stop::Errno(libc::EFAULT)) if let Some(exit) = self.exit_for_doubt(0..u64::MAX) => {
                return Err(Stop::Exit(exit));
            }
            Err(Stop::Errno(errno)) => Err(errno),
            Err(Stop::Waits) => {
                self.hold_files(call, args);
                return Err(Stop::Waits);
            }
            Err(stop @ (Stop::Blocked | Stop::Missing(_))) if self.may_be_partly_written(call) => {
                self.hold_files(call, args);
                return Err(stop);
            }
            Err(other) => return Err(other),
        };
        self.state
            .process
            .fibres
            .count_call(result.ok().is_none_or(|value| has_only_looked(call, value)));
        if let Ok(bytes) = result {
            self.count_transfer(call, args, bytes);
        }
        let value = self.conclude(result);
        if has_held_files {
            self.release_held_files(fx)?;
        }
        Ok(value)
    }

    fn refuse_call(&mut self, call: Sysno) -> Outcome {
        let registers = &self.state.registers;
        // glibc tries a daemon of names like this whenever it looks a user up, and does without.
        if call == Sysno::socket
            && (registers[Reg::Rdi] as i32, registers[Reg::Rsi] as i32) == NSCD_SOCKET
            && self.behaves_as(Behaviour::V2)
        {
            return fail(libc::ENOSYS);
        }
        self.unsupported(&format!("the system call `{call}`"), libc::ENOSYS)
    }

    /// Those of the fibres, which a record holds beside them.
    pub(super) fn tasks(&self) -> Vec<Task> {
        let fibres = &self.state.process.fibres;
        let all = fibres.others.iter().map(|(fibre, _)| fibre).chain([&fibres.running]);
        all.filter(|_| self.behaves_as(Behaviour::V2)).map(|fibre| fibre.task.clone()).collect()
    }

    pub(super) fn restore_tasks(&mut self, tasks: Vec<Task>) {
        self.state.process.fibres.all_mut().zip(tasks).for_each(|(fibre, task)| fibre.task = task);
        self.note_next_expiry();
        self.update_guards();
    }

    fn unsupported<T>(&mut self, what: &str, errno: i32) -> Outcome<T> {
        self.notice(what, || format!("{what} is not supported, and failed; see docs/PROGRAMS.md"));
        fail(errno)
    }

    /// Refuses a call that would pass one of the worker's own limits.
    fn too_many<T>(&mut self, most: usize, what: &str, errno: i32) -> Outcome<T> {
        match self.behaves_as(Behaviour::V3) {
            true => self.unsupported(&format!("having over {most} {what}"), errno),
            false => fail(errno),
        }
    }

    /// Writes a result that the caller may have declined with a null pointer.
    fn put_if_wanted(&mut self, address: u64, words: &[u64]) -> Outcome {
        if address != 0 {
            self.space.put_words(address, words)?;
        }
        Ok(0)
    }
}
