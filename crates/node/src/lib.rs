//! The process on each machine that runs, moves and checkpoints threads.
//!
//! A node has two roles. As a *holder* it keeps threads' checkpoints and logs, lease or no lease.
//! As an *owner* it runs threads, and all that it knows in that role belongs to one [`session`],
//! which is thrown away when the lease is lost.
//!
//! One kernel thread runs the session, and never waits. Most modules add methods to it, and keep
//! their own state in one of its fields. Anything that copies pages is an [`transfers::errand`] in
//! the [`transfers::pool`], which the session can call off at any moment.
//!
//! | part | about |
//! |---|---|
//! | [`control`] | the lease, and all that is said to the controllers |
//! | [`hosting`] | the jobs, workers and threads that are here |
//! | [`cpu`] | dividing the CPUs among workers |
//! | [`memory`] | charging memory to the node and to tenants' quotas |
//! | [`transfers`] | moving threads, and the streams and kernel threads that carry pages |
//! | [`replicas`] | writing, keeping and restoring checkpoints and logs |
//! | [`volumes`] | writing, keeping and reading the chunks of large files |
//! | [`messages`] | routing what threads send one another |
//! | [`stores`] | users' files in S3 and in shared folders |
//!
//! [`dispatch`] hands all that arrives from the network to one of them.
//!
//! `docs/TOUR.md` follows one move and one message through them, and `docs/GLOSSARY.md` has the
//! words.

mod args;
mod control;
mod cpu;
mod dispatch;
mod hosting;
mod memory;
mod messages;
mod replicas;
mod session;
mod stores;
mod transfers;
mod volumes;

pub use args::Args;
pub use cpu::sharing::{Sharing, running_nodes};
pub use transfers::streams;

use anyhow::Context;
use control::{affiliation, clock, controllers::Controllers, lease, shutdown};
use hosting::blobs;
use memory::log_room;
use replicas::{access, disk_probe, disk_watch, tending};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{io, sync::Arc, time::Duration};
use tidewater_model::NodeSpec;
use tidewater_storage::{Blobs, Chains, VolumeStore};
use tidewater_transport::{Credentials, Endpoint, Options};
use transfers::{lazy, link, moves, pool};

const FULL_DISK_RETRY: Duration = Duration::from_millis(250);

/// What outlives sessions.
struct Node {
    spec: NodeSpec,
    /// For this process and its workers together. `spec` has the part that is for threads.
    declared_memory_bytes: u64,
    clock: clock::Clock,
    method: moves::Method,
    dir: std::path::PathBuf,
    /// Whether departing threads may be put on the disk to make room.
    parks: bool,
    turns: moves::Turns,
    lanes: moves::OpenLanes,
    inflows: moves::Inflows,
    pool: pool::Pool,
    loader: lazy::Loader,
    single_machine: bool,
    /// Whether a thread can run here before all its pages have come.
    post_copy: bool,
    endpoint: Endpoint,
    controllers: Controllers,
    joined: tokio::sync::Notify,
    /// Whether a leader has admitted this process, and so agreed that its folder goes with its name.
    was_admitted: std::sync::atomic::AtomicBool,
    is_stopping: std::sync::atomic::AtomicBool,
    volumes_changed: tokio::sync::Notify,
    chains: Chains,
    volumes: VolumeStore,
    volume_upkeep: volumes::upkeep::Upkeep,
    chunk_turns: volumes::Turns,
    log_room: log_room::LogRoom,
    unsaved_use: parking_lot::Mutex<tidewater_scheduler::UnsavedUse>,
    tenants: Arc<cpu::tenants::Tenants>,
    writers: access::Writers,
    late_answers: replicas::late_answers::LateAnswers,
    disk: Arc<disk_watch::DiskWatch>,
    /// As of the last [probe](disk_probe).
    disk_space: parking_lot::Mutex<Option<tidewater_protocol::wire::control::DiskSpace>>,
    is_disk_failing: std::sync::atomic::AtomicBool,
    library: blobs::Library,
    caches: stores::Caches,
    store_turns: stores::Turns,
    session: parking_lot::Mutex<Option<session::Handle>>,
}

/// Runs a node until SIGINT, or until it has drained itself after SIGTERM.
pub fn main(args: Args) -> anyhow::Result<()> {
    // A task that panicked unseen would leave a node that holds its lease and does not do its work.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    // Each worker and each peer takes descriptors, and the usual soft limit is low.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    tidewater_worker::keep_heap_lean();
    if args.cpus.is_none_or(cpu::wants_short_slices) {
        // All mail passes through this thread.
        tidewater_worker::set_slice(0, tidewater_worker::Slice::ShortAlone);
    }
    let runtime = tokio::runtime::Builder::new_current_thread()
        .thread_keep_alive(pool::IDLE_THREADS_KEPT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve(args));
    runtime.shutdown_background();
    result
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let credentials = Credentials::load(&args.credentials)
        .with_context(|| format!("cannot load credentials from {}", args.credentials.display()))?;
    let name = credentials.name().to_owned();
    if let Some(wanted) = args.name.as_ref().filter(|wanted| **wanted != name) {
        anyhow::bail!(
            "the certificate in {} is for {name}, and not for {wanted}; leave out --name, or issue \
             another with `tidewater certs node {wanted}`",
            args.credentials.display()
        );
    }
    let in_dir = || format!("cannot use the folder {}", args.dir.display());
    let chains = await_room(|| Chains::open(args.dir.join("chains"))).await.with_context(in_dir)?;
    if args.single_machine {
        chains.treat_as_only_copy();
    }
    let blobs = await_room(|| Blobs::open(args.dir.join("blobs"))).await.with_context(in_dir)?;
    let volumes =
        await_room(|| VolumeStore::open(args.dir.join("volumes"))).await.with_context(in_dir)?;
    await_room(|| volumes.absorb(&args.dir.join("restored"))).await.with_context(in_dir)?;
    let affiliation = affiliation::load(&args.dir, &chains, &volumes).with_context(in_dir)?;
    let options = Options {
        name: Some(name.clone()),
        link_bits_per_s: args.link_bits_per_s(),
        storm_control: !args.no_storm_control,
        ..Options::default()
    };
    let (endpoint, incoming) = Endpoint::bind(args.listen, credentials, options)
        .await
        .with_context(|| format!("cannot listen on {}", args.listen))?;

    let features = tidewater_worker::probe();
    if let Some(missing) = features.missing {
        anyhow::bail!("threads cannot run on this machine, which lacks {missing}");
    }
    if !features.dirty_tracking {
        tracing::warn!(
            "this kernel cannot track written pages, so every move and checkpoint copies a whole thread"
        );
    }
    let spec = args.spec(name, endpoint.local_addr(), features.cpu, chains.disk_id());
    let disk = Arc::<disk_watch::DiskWatch>::default();
    let arbiter = cpu::sharing::start_arbiter(spec.cpus, &args);
    let tenants = Arc::new(cpu::tenants::Tenants::new(arbiter));
    let node = Arc::new(Node {
        inflows: Default::default(),
        pool: pool::Pool::new(spec.cpus, tenants.clone()),
        loader: lazy::Loader::new(),
        unsaved_use: Default::default(),
        tenants,
        writers: Default::default(),
        late_answers: Default::default(),
        log_room: log_room::LogRoom::new(args.declared_memory_bytes()),
        spec,
        declared_memory_bytes: args.declared_memory_bytes(),
        clock: clock::Clock::new(),
        method: args.move_method,
        dir: args.dir.clone(),
        parks: !args.no_parking,
        turns: Default::default(),
        lanes: Default::default(),
        single_machine: args.single_machine,
        post_copy: features.post_copy,
        controllers: Controllers::new(endpoint.clone(), args.controllers, affiliation),
        joined: Default::default(),
        was_admitted: Default::default(),
        is_stopping: Default::default(),
        volumes_changed: Default::default(),
        endpoint,
        chains,
        volumes,
        volume_upkeep: Default::default(),
        chunk_turns: Default::default(),
        library: blobs::Library::new(blobs, disk.clone()),
        caches: Default::default(),
        store_turns: Default::default(),
        disk,
        disk_space: Default::default(),
        is_disk_failing: Default::default(),
        session: Default::default(),
    });
    tokio::spawn(pool::tend());
    tokio::spawn(dispatch::serve(node.clone(), incoming));
    tokio::spawn(affiliation::keep_saving(node.clone()));
    tokio::spawn(disk_watch::keep_watching(node.clone()));
    tokio::spawn(disk_probe::keep_probing(node.clone()));
    tokio::spawn(link::keep_measuring(node.clone()));
    tokio::spawn(tending::tend(node.clone()));
    tokio::spawn(volumes::upkeep::tend(node.clone()));
    tokio::spawn(log_room::shorten_logs(node.clone()));

    let stop = shutdown::listen(node.clone(), args.drain_timeout)?;
    lease::live(node.clone(), stop).await;
    Ok(())
}

/// A node whose store is new or damaged must write before it can join. A full disk only delays that.
async fn await_room<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match open() {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        "the disk is full; this node will join once there is room on it"
                    );
                }
                tokio::time::sleep(FULL_DISK_RETRY).await;
            }
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use io::ErrorKind::{PermissionDenied, StorageFull};

    #[tokio::test]
    async fn a_full_disk_is_waited_out_and_any_other_failure_is_not() {
        for last in [Ok(()), Err(PermissionDenied)] {
            let mut outcomes = [Err(StorageFull), last].into_iter();
            let outcome = await_room(|| Ok(outcomes.next().unwrap()?)).await;
            assert_eq!(outcome.map_err(|error| error.kind()), last);
        }
    }
}
