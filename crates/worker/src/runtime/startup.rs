//! Takes a fresh process to a sandboxed worker.
//!
//! Its standard input is the socket to the node, and its standard output a second socket, over
//! which the shared page and the cache of files come in and the handles on its memory go out.

use super::bells::Bells;
use super::control::{Control, node_is_gone};
use super::direct::Links;
use super::{World, pacer::Pacer, run_queue::RunQueue, runner::Runner, sandbox, uplink::Uplink};
use super::{poller::Poller, timers::Timers};
use crate::file_cache::FileCache;
use crate::frame::{self, Greeting};
use crate::job_files::{self, JobFiles};
use crate::kernel::{descriptors, huge_pages, lease_clock, tracker::Tracker};
use crate::late_files::LateFiles;
use crate::remote_inputs::RemoteFiles;
use crate::shared_page::SharedPage;
use crate::thread::Program;
use crate::{Slice, cpu, probe, set_slice};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::os::unix::{net::UnixStream, process::CommandExt};
use std::sync::atomic::Ordering::Relaxed;
use std::{convert::Infallible, error::Error, fs::File, sync::mpsc};
use tidewater_protocol::wire::worker::MOST_LINKS;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const RUNNER_STACK_BYTES: usize = 512 << 10;

/// Runs a worker. Call it first thing, in a process that `host::Worker::spawn` started.
pub fn main() -> ! {
    std::panic::set_hook(Box::new(|panic| die(&panic)));
    let Err(error) = start();
    die(&format_args!("a worker, which only a node can start, could not: {error}"))
}

pub fn die(reason: &dyn std::fmt::Display) -> ! {
    eprintln!("{reason}");
    // SAFETY: ends the process, without running handlers that other threads could be inside.
    unsafe { libc::_exit(125) }
}

fn start() -> Result<Infallible> {
    keep_libraries_high()?;
    if let Some(missing) = probe::missing() {
        return Err(format!("this machine lacks {missing}").into());
    }
    let (socket, hatch) = take_descriptors();
    let mut sent = descriptors::receive(&hatch)?.into_iter();
    let (page, link_hatch) = sent.next().zip(sent.next()).ok_or("it was sent no page")?;
    let page = &*Box::leak(Box::new(SharedPage::map(page)?));
    let doorbell = sent.next().ok_or("it was sent no doorbell")?;
    let poller = &*Box::leak(Box::new(Poller::new(doorbell)?));
    let greeting: Greeting = frame::read(&socket)?;
    let mut bells = Vec::new();
    while bells.len() < greeting.bells {
        bells.extend(descriptors::receive(&hatch)?);
    }
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if std::os::unix::process::parent_id() != greeting.node_pid {
        node_is_gone();
    }
    tune_process()?;
    if greeting.short_slices {
        // Runners start with it too. The node takes it from those that never wait.
        set_slice(0, Slice::Short);
    }
    let tracker = Tracker::new().filter(|_| greeting.dirty_tracking);
    send_handles(&hatch, tracker.as_ref())?;
    cpu::install_gate_and_handlers(job_files::on_absent_page)?;
    let cache = sent.next().ok_or("it was sent no cache")?;
    let cache = FileCache::new(
        cache.into(),
        (&greeting.job.spec, &greeting.program.checksums),
        page,
        greeting.has_userfault,
    )?;
    let mail_page = match greeting.is_first {
        true => page,
        false => Box::leak(Box::new(SharedPage::map(
            sent.next().ok_or("it was sent no page for mail")?,
        )?)),
    };
    let late = greeting.has_late_files.then(|| sent.next()).flatten();
    let late = late.map(|node| &*Box::leak(Box::new(LateFiles::new(node.into()))));
    let remote = sent.next().zip(sent.next()).map(|(slots, node)| {
        &*Box::leak(Box::new(RemoteFiles::new(greeting.remote_inputs, slots.into(), node.into())))
    });
    let files = JobFiles::open(
        &greeting.program,
        &greeting.job,
        &greeting.inputs,
        (remote, late),
        cache,
        greeting.spares_counter,
    )?;
    if files.inputs.image.is_none() && !files.may_read_counter {
        // An empty message says so. No tenant can forge one, since the hatch is closed before any runs.
        descriptors::send(&hatch, &[])?;
    }
    drop(hatch);
    cpu::cpuid::remember(greeting.cpuid);
    let world = &*Box::leak(Box::new(World {
        program: Program { job: greeting.job, files, page, templates: Default::default() },
        tracker,
        page,
        mail_page,
        slots: Default::default(),
        slot_count: Default::default(),
        chute_buffer: Default::default(),
        mail_room: Default::default(),
        homes: Default::default(),
        gone: Default::default(),
        buffered_bytes: Default::default(),
        recoveries: Default::default(),
        queue: RunQueue::new(greeting.runners, page, poller, Bells::new(&page.grants, bells)),
        pacer: Pacer::new(page),
        reclaimer: Default::default(),
        poller,
        timers: Timers::new(poller, greeting.timer_slack, lease_clock()),
        uplink: Uplink::new(socket)?,
        links: Links::new(link_hatch, poller)?,
    }));
    sandbox::close_file_system()?;
    start_runners(world, greeting.runners, greeting.starts_low)
        .and_then(|()| start_acknowledger(&world.program.files))
        .and_then(|()| start_range_receiver(world))
        .and_then(|()| start_late_receiver(world))
        .inspect_err(|_| page.lacks_runners.store(true, Relaxed))?;
    // Or it could hoard the sockets of links that have been closed.
    let descriptors = Some((4 * MOST_LINKS + greeting.bells) as u64);
    setrlimit(Resource::Nofile, Rlimit { current: descriptors, maximum: descriptors })?;
    if world.program.job.behaviour >= tidewater_model::Behaviour::V4 {
        sandbox::trap_vsyscalls()?;
    }
    sandbox::close_system_calls(&world.program.files.cache().memory, remote.map(|it| &it.slots))?;
    Control::new(world).run()
}

/// With `ulimit -s unlimited`, which is usual on clusters, the kernel puts libraries among threads'
/// addresses. Only a new `exec` moves them.
fn keep_libraries_high() -> Result<()> {
    let limit = getrlimit(Resource::Stack);
    if limit.current.is_some_and(|bytes| bytes <= 1 << 40) {
        return Ok(());
    }
    setrlimit(Resource::Stack, Rlimit { current: Some(8 << 20), ..limit })?;
    let mut args = std::env::args_os();
    Err(std::process::Command::new("/proc/self/exe")
        .arg0(args.next().unwrap_or_default())
        .args(args)
        .exec()
        .into())
}

fn take_descriptors() -> (UnixStream, OwnedFd) {
    // SAFETY: nothing has been opened yet, and nothing else in a worker uses its standard input or
    // output.
    unsafe {
        libc::syscall(libc::SYS_close_range, 3u64, u64::from(u32::MAX), 0u64);
        (UnixStream::from_raw_fd(0), OwnedFd::from_raw_fd(1))
    }
}

fn tune_process() -> Result<()> {
    // A core file would put a tenant's memory on the node's disk.
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    huge_pages::turn_off()?;
    // If the machine runs out of memory, a worker's death costs less than its node's. Where this
    // is not allowed, the kernel's own choice stands.
    let _ = std::fs::write("/proc/self/oom_score_adj", "500");
    // SAFETY: these take no pointer, and no other kernel thread exists yet.
    unsafe {
        // Ctrl-C is for the node, which ends its workers itself.
        libc::signal(libc::SIGINT, libc::SIG_IGN);
        // The node's log may have reached `ulimit -f`.
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
        // Or each burst of mail would grow the heap and trim it again.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 4 << 20);
    }
    // These look at CPUID on first use, which a runner may be unable to do.
    std::hint::black_box((is_x86_feature_detected!("avx2"), blake3::hash(&[])));
    crate::max_map_count();
    Ok(())
}

/// Lets the node at this process's memory, with no need for the right to trace it.
fn send_handles(hatch: &OwnedFd, tracker: Option<&Tracker>) -> Result<()> {
    let pagemap = File::open("/proc/self/pagemap")?;
    let mem = File::options().read(true).write(true).open("/proc/self/mem")?;
    let mut handles = vec![pagemap.as_fd(), mem.as_fd()];
    handles.extend(tracker.map(|tracker| tracker.faults.0.as_fd()));
    Ok(descriptors::send(hatch, &handles)?)
}

/// Threads map code while they run, from their job's image or from its user's software.
fn start_acknowledger(files: &'static JobFiles) -> Result<()> {
    let has_code = files.inputs.image.is_some() || files.inputs.view.is_some();
    let Some(faults) = files.cache().faults().filter(|_| has_code) else { return Ok(()) };
    keep_repeating("acknowledger", || {
        faults.acknowledge_move().expect("the worker's own userfaultfd can be read");
    })
}

/// Any other kernel thread may be waiting for a range, so none of them could hear that it has come.
fn start_range_receiver(world: &'static World) -> Result<()> {
    let Some(remote) = world.program.files.inputs.remote_files() else { return Ok(()) };
    keep_repeating("ranges", || {
        if remote.receive().unwrap_or_else(|_| node_is_gone()) {
            world.uplink.ring_control();
        }
    })
}

/// The same holds for late files.
fn start_late_receiver(world: &'static World) -> Result<()> {
    let inputs = &world.program.files.inputs;
    let Some(late) = inputs.late_files() else { return Ok(()) };
    keep_repeating("late files", || {
        let map = |file: &_, copy, checksums| inputs.mapped.map_late(file, copy, checksums);
        if late.receive(map).unwrap_or_else(|_| node_is_gone()) {
            world.uplink.ring_control();
        }
    })
}

fn keep_repeating(name: &str, step: impl Fn() + Send + 'static) -> Result<()> {
    let (ready, is_ready) = mpsc::channel::<Infallible>();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        drop(ready);
        loop {
            step();
        }
    })?;
    let Err(mpsc::RecvError) = is_ready.recv();
    Ok(())
}

/// Returns once each has made the system calls that the sandbox will forbid.
fn start_runners(world: &'static World, count: usize, starts_low: bool) -> Result<()> {
    let (ready, all_ready) = mpsc::channel::<Infallible>();
    for index in 0..count {
        let ready = ready.clone();
        std::thread::Builder::new().name("runner".into()).stack_size(RUNNER_STACK_BYTES).spawn(
            move || {
                if starts_low {
                    crate::kernel::slice::give_way(0);
                }
                let runner = Runner::new(world, index);
                let runner = runner.unwrap_or_else(|error| {
                    die(&format_args!("a runner could not start: {error}"))
                });
                drop(ready);
                runner.run()
            },
        )?;
    }
    drop(ready);
    let Err(mpsc::RecvError) = all_ready.recv();
    Ok(())
}
