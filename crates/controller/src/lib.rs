//! The controller: it wires the directory, leases, quota and the planner to sockets and disks.
//!
//! ```text
//! clients ──▶ api ───┐                       ┌─▶ state: all decisions, in memory
//!                    ├─▶ leader (one term) ──┤
//! nodes ──▶ port ────┘        │              └─▶ catalog: what must outlive the leader
//! other controllers ◀─▶ store ┴ programs, inputs and output, on a majority of disks
//! ```
//!
//! One controller leads at a time. The others keep copies of the store and wait their turn, and in a
//! large cluster each is a [`steward`] between the leader and some of the nodes.

mod api;
mod args;
mod clock;
mod controller;
mod error;
mod file_work;
mod health;
mod identity;
mod leader;
mod lease_table;
mod member_list;
mod membership;
mod output;
mod partial_uploads;
mod peers;
mod pool;
mod port;
mod reach;
mod read_backs;
mod records;
mod repairs;
mod sources;
mod state;
mod steward;
mod storage;
mod store;
mod stores;
#[cfg(test)]
mod tests;
mod thread_time;
mod volumes;

pub use args::Args;
pub use records::FORMAT as CATALOG_VERSION;

use anyhow::Context;
use controller::Controller;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use state::Settings;
use std::sync::Arc;
use std::time::Duration;
use store::{Others, Store};
use tidewater_catalog::Catalog;
use tidewater_transport::{Credentials, Endpoint, Options, Role};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

const TRIM_EVERY: Duration = Duration::from_secs(20);
/// Spare threads take turns at the work, so with a long wait none would end, and each keeps some memory.
const SPARE_THREADS_KEPT: Duration = Duration::from_millis(100);

/// Runs a controller until SIGINT or SIGTERM. It then calls `before_exit`, and ends the process.
pub fn main(args: Args, before_exit: fn()) -> anyhow::Result<()> {
    // A task that panics may leave a decision half made. Only the catalog can be trusted then.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;

    tidewater_worker::keep_heap_lean();

    let cores = std::thread::available_parallelism().map_or(2, usize::from);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(cores.clamp(2, 8)).thread_keep_alive(SPARE_THREADS_KEPT);
    let runtime = runtime.enable_all().build()?;
    pool::outlast_refused_threads(runtime.handle());
    let outcome = runtime.block_on(run(args, |_| (), before_exit));
    runtime.shutdown_background();
    outcome
}

async fn run(
    args: Args,
    on_start: impl FnOnce(&Arc<Controller>),
    before_exit: fn(),
) -> anyhow::Result<()> {
    let credentials = Credentials::load(&args.credentials)?;
    anyhow::ensure!(
        credentials.role() == Role::Controller,
        "{} holds a node's credentials; a controller needs its own",
        args.credentials.display()
    );
    let admin_token = args.admin_token()?;
    tidewater_storage::DiskBlock::require_pages(&args.dir)?;
    let _lock = args.lock_dir()?;
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);

    let (endpoint, incoming) = Endpoint::bind(args.listen, credentials.clone(), Options::default())
        .await
        .with_context(|| format!("cannot listen for nodes on {}", args.listen))?;
    let https = TcpListener::bind(args.http)
        .await
        .with_context(|| format!("cannot listen for clients on {}", args.http))?;
    let address = args.address(endpoint.local_addr())?;
    let others = Others::new(args.others(&address), args.least_controllers() - 1);
    let store = Store::open(&args.dir, endpoint.clone(), address.clone(), others)
        .with_context(|| format!("cannot open the store in {}", args.dir.display()))?;
    args.check_peers(&address)?;
    let catalog = open_catalog(&args, &credentials, &store).await?;
    tracing::info!("listening for nodes on {address}, and for clients on {}", https.local_addr()?);

    let settings = Settings {
        address,
        lease: args.lease,
        cell_nodes: args.cell_nodes,
        keep_ended_jobs: args.keep_ended_jobs,
        forget_after: args.forget_after,
        clock: Arc::new(clock::SystemClock),
        audits: true,
    };
    let controller = Arc::new(Controller::new(
        settings,
        admin_token,
        args.local_cluster,
        endpoint,
        catalog,
        store,
    ));
    on_start(&controller);
    // Only these threads and the API's take the leader's lock. The sockets and the catalog's beats never wait for it.
    let deciders = pool::Pool::start("leader", 2)?;
    tokio::spawn(keep_trimming());
    tokio::spawn(controller.store.clone().keep_probing());
    tokio::spawn(port::serve(controller.clone(), incoming, deciders.handle().clone()));
    let _api = api::start(controller.clone(), https, credentials.https_server_config())?;
    tokio::select! {
        outcome = controller.take_turns(deciders.handle()) => return outcome,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    before_exit();
    // Returning would shut the pools down under their tasks, and one that then polls a timer panics.
    // aws-lc's destructor would abort a thread that then begins its first handshake.
    signal_hook::low_level::exit(0)
}

/// Refuses flags that would have the controller overlook the catalog that its folder belongs to.
async fn open_catalog(
    args: &Args,
    credentials: &Credentials,
    store: &Store,
) -> anyhow::Result<Catalog> {
    let file = args.dir.join("catalog");
    let has_embedded = std::fs::metadata(&file).is_ok_and(|file| file.len() > 0);
    if args.etcd.is_empty() {
        if !has_embedded {
            store.identity.accept(None)?;
        }
        return Ok(Catalog::embedded(file)?);
    }
    anyhow::ensure!(
        !has_embedded,
        "{} is the catalog of a single controller, and nothing moves it into etcd; leave out \
         --etcd, or empty the folder to give up what it holds",
        file.display()
    );
    Ok(Catalog::etcd(args.etcd.clone(), credentials.controller_client_config()).await?)
}

/// Or the process would stay as large as its busiest moment had made it.
async fn keep_trimming() {
    loop {
        tokio::time::sleep(TRIM_EVERY).await;
        tokio::task::spawn_blocking(tidewater_worker::trim_heap);
    }
}
