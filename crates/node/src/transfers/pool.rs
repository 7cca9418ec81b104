//! The kernel threads that carry pages, for moves, checkpoints, restores and parking.
//!
//! A stream is a task. Each kernel thread runs many, and waits for their sockets itself. Whatever blocks,
//! such as a disk, goes to kernel threads of another kind, so a disk that hangs stops no move.
//!
//! Invariants: a kernel thread serves one tenant for life, so a worker that holds up access to its memory
//! delays no other tenant. The threads of each kind are bounded however many streams are open, except that
//! a tenant which has none always gets one. They start on demand, and end when they have been idle.

use crate::Node;
use crate::cpu::{Prompt, arbiter::turns, tenants::Tenants};
use crate::transfers::{buffers, link};
use parking_lot::Mutex;
use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::TenantId;
use tidewater_protocol::lanes;
use tidewater_transport::{Class, Flow};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{LocalSet, spawn_blocking, spawn_local};

/// Briefly, because many nodes on one machine share its process ids.
pub const IDLE_THREADS_KEPT: Duration = Duration::from_millis(500);
/// Enough to keep a disk busy while some wait for it to sync.
const MOST_BLOCKING: usize = 16;
const RETRY: Duration = Duration::from_secs(1);

thread_local! {
    /// This thread runs on its tenant's share of the CPUs, and so does the blocking work that it asks for.
    static SERVES_CHECKPOINTS: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone)]
pub struct Pool(Arc<Shared>);

struct Shared {
    width: usize,
    tenants: Arc<Tenants>,
    threads: Mutex<Vec<Thread>>,
    /// The node's own, on which blocking work may start tasks.
    runtime: Handle,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Streams that a stopped thread may be waiting for.
    Moves,
    Checkpoints,
    Blocking,
}

type Work = Box<dyn FnOnce() + Send>;

struct Thread {
    tenant: TenantId,
    kind: Kind,
    /// Each piece of work holds a clone until it ends, so the count is the thread's load. The limits on
    /// streams bound it.
    inbox: Inbox,
}

type Inbox = Arc<mpsc::UnboundedSender<Work>>;

impl Thread {
    fn load(&self) -> usize {
        Arc::strong_count(&self.inbox) - 1
    }
}

impl Kind {
    fn of(flow: Flow) -> Self {
        match flow.class {
            Class::Recovery | Class::Move => Self::Moves,
            Class::Checkpoint | Class::Background => Self::Checkpoints,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Moves => "moves",
            Self::Checkpoints => "checkpoints",
            Self::Blocking => "disk",
        }
    }
}

impl Pool {
    /// For a node that offers so many CPUs.
    pub fn new(cpus: f64, tenants: Arc<Tenants>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (width, runtime) = (lanes::kernel_threads(cores, cpus), Handle::current());
        Self(Arc::new(Shared { width, tenants, threads: Mutex::default(), runtime }))
    }

    pub fn node_runtime(&self) -> &Handle {
        &self.0.runtime
    }

    /// How many streams of one kind can run at once.
    pub fn width(&self) -> usize {
        self.0.width
    }

    /// Starts a task that carries `flow`. It fails if the kernel refuses the tenant's first thread.
    pub fn spawn(&self, flow: Flow, task: impl AsyncFnOnce() + Send + 'static) -> io::Result<()> {
        self.choose(flow.tenant, Kind::of(flow)).map(|inbox| start_task(inbox, task))
    }

    /// As [`Pool::spawn`], but it waits for a thread, and then for the task's result.
    pub fn run<T: Send + 'static, F: AsyncFnOnce() -> T + Send + 'static>(
        &self,
        flow: Flow,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        self.clone().result_of(flow.tenant, Kind::of(flow), |inbox, result| {
            start_task(inbox, async move || drop(result.send(task().await)))
        })
    }

    /// Does work that blocks. Once begun, it goes on even if nobody waits for it.
    pub async fn blocking<T: Send + 'static>(
        &self,
        tenant: TenantId,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let payer = SERVES_CHECKPOINTS.get().then(|| self.0.tenants.clone());
        let start = |inbox, result: oneshot::Sender<T>| {
            send(inbox, move |load| {
                let working = payer.as_ref().map(|it| it.work_for(tenant));
                // It may wait for a disk, so it only goes to its tenant's core, and does not keep it.
                turns::take_turn();
                turns::end_turn();
                let value = work();
                drop(working);
                // The caller's next piece of work should find this thread free.
                drop(load);
                drop(result.send(value));
            })
        };
        self.clone().result_of(tenant, Kind::Blocking, start).await
    }

    async fn result_of<T>(
        self,
        tenant: TenantId,
        kind: Kind,
        start: impl FnOnce(Inbox, oneshot::Sender<T>),
    ) -> T {
        let (result, finished) = oneshot::channel();
        loop {
            match self.choose(tenant, kind) {
                Ok(inbox) => break start(inbox, result),
                Err(_) => tokio::time::sleep(RETRY).await,
            }
        }
        finished.await.expect("a thread outlasts its work")
    }

    /// The tenant's least loaded thread, or a new one if that is busy and there may be more.
    fn choose(&self, tenant: TenantId, kind: Kind) -> io::Result<Inbox> {
        let mut threads = self.0.threads.lock();
        let most = if kind == Kind::Blocking { MOST_BLOCKING } else { self.0.width };
        let of_kind = || threads.iter().filter(|it| it.kind == kind);
        let best = of_kind().filter(|it| it.tenant == tenant).min_by_key(|it| it.load());
        let will_do = best.is_some_and(|it| it.load() == 0) || of_kind().count() >= most;
        match best.map(|it| it.inbox.clone()) {
            Some(inbox) if will_do => Ok(inbox),
            best => self
                .start_thread(tenant, kind)
                .inspect(|inbox| threads.push(Thread { tenant, kind, inbox: inbox.clone() }))
                .or_else(|error| best.ok_or(error)),
        }
    }

    fn start_thread(&self, tenant: TenantId, kind: Kind) -> io::Result<Inbox> {
        let (inbox, mut queue) = mpsc::unbounded_channel::<Work>();
        let (inbox, pool) = (Arc::new(inbox), self.clone());
        let own = Arc::downgrade(&inbox);
        let mut next = async move || loop {
            match tokio::time::timeout(IDLE_THREADS_KEPT, queue.recv()).await {
                Ok(work) => return work,
                Err(_) => pool.retire(|thread| Arc::as_ptr(&thread.inbox) == own.as_ptr()),
            }
        };
        let (runtime, nodes) = (Detached::new()?, self.0.runtime.clone());
        let payer = (kind == Kind::Checkpoints && tenant != link::FLOW.tenant)
            .then(|| self.0.tenants.clone());
        std::thread::Builder::new().name(kind.name().into()).spawn(move || {
            let _prompt = (kind == Kind::Moves).then(Prompt::begin);
            let _working = payer.as_ref().map(|it| it.work_for(tenant));
            SERVES_CHECKPOINTS.set(payer.is_some());
            if kind == Kind::Blocking {
                let _inside = nodes.enter();
                std::iter::from_fn(|| runtime.block_on(next())).for_each(|work| work());
            } else {
                runtime.block_on(LocalSet::new().run_until(async {
                    while let Some(start) = next().await {
                        start();
                    }
                }));
            }
        })?;
        Ok(inbox)
    }

    /// Closes the thread's inbox, unless it has work.
    fn retire(&self, is_it: impl Fn(&Thread) -> bool) {
        let mut threads = self.0.threads.lock();
        threads.retain(|thread| !is_it(thread) || thread.load() > 0);
    }
}

impl Node {
    /// [`Pool::blocking`], for work that needs the node.
    pub async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        tenant: TenantId,
        work: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        let node = self.clone();
        self.pool.blocking(tenant, move || work(&node)).await
    }
}

/// A runtime that may be dropped inside another, as it is if its kernel thread cannot start.
struct Detached(Option<tokio::runtime::Runtime>);

impl Detached {
    fn new() -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        builder
            .on_thread_park(turns::end_turn)
            .enable_io()
            .enable_time()
            .build()
            .map(Some)
            .map(Self)
    }

    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.0.as_ref().expect("taken only on drop").block_on(future)
    }
}

impl Drop for Detached {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|runtime| runtime.shutdown_background());
    }
}

/// `work` counts as the thread's load for as long as it keeps its argument.
fn send(inbox: Inbox, work: impl FnOnce(Inbox) + Send + 'static) {
    let load = inbox.clone();
    let sent = inbox.send(Box::new(|| work(load)));
    assert!(sent.is_ok(), "a thread with a load does not end");
}

fn start_task(inbox: Inbox, task: impl AsyncFnOnce() + Send + 'static) {
    send(inbox, |load| {
        spawn_local(async move {
            let mut task = std::pin::pin!(task());
            std::future::poll_fn(|context| {
                turns::take_turn();
                task.as_mut().poll(context)
            })
            .await;
            drop(load);
        });
    });
}

/// Never returns. It frees spare buffers, and keeps Tokio's own pool usable while the kernel refuses new threads.
///
/// Tokio panics if it cannot start a thread for a task and has none. If it has one, the task waits in
/// the queue, until a later task succeeds in starting a thread.
pub async fn tend() {
    spawn_blocking(|| {
        loop {
            std::thread::park();
        }
    });
    loop {
        tokio::time::sleep(RETRY).await;
        buffers::free_spare();
        spawn_blocking(|| ());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use std::collections::HashSet;

    fn flow(tenant: u32) -> Flow {
        Flow { tenant: TenantId(tenant), weight: 1.0, class: Class::Move }
    }

    #[tokio::test]
    async fn kernel_threads_do_not_grow_with_open_streams_and_end_when_idle() {
        let (pool, all_open) =
            (Pool::new(0.25, Arc::default()), Arc::new(tokio::sync::Barrier::new(500)));
        let stream = |_| {
            let all_open = all_open.clone();
            pool.run(flow(1), async move || (all_open.wait().await, std::thread::current().id()).1)
        };
        let threads = HashSet::<_>::from_iter(join_all((0..500).map(stream)).await);
        assert_eq!(threads.len(), pool.width());

        while !pool.0.threads.lock().is_empty() {
            tokio::time::sleep(IDLE_THREADS_KEPT).await;
        }
        assert_eq!(pool.run(flow(1), async || 7).await, 7);
    }

    #[tokio::test]
    async fn a_tenant_that_blocks_all_the_threads_holds_up_no_other() {
        let (pool, gate) =
            (Pool::new(0.25, Arc::default()), Arc::new(std::sync::OnceLock::<()>::new()));
        for gate in vec![gate.clone(); 4 * pool.width()] {
            pool.spawn(flow(1), async move || *gate.wait()).unwrap();
        }
        pool.run(flow(2), async move || gate.set(())).await.unwrap();
    }
}
