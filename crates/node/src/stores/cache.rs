//! Keeps one cache of remote inputs for each job that has them. The tasks of an array share theirs.
//!
//! A cache is a file with no name on the node's disk, and a kernel thread that [fills](super::fetcher) it.

use super::fetcher::Fetcher;
use crate::Node;
use crate::control::controllers::RETRY;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};
use std::{fs::File, io, time::Duration};
use tidewater_model::objects::{Access, RemoteInput};
use tidewater_model::{Job, JobId, TenantId};
use tidewater_protocol::wire::control::{Reply, Request};
use tidewater_worker::host::RemoteSetup;
use tokio::sync::mpsc;

/// How long a cache outlasts its last use, for the array's next task or a thread that comes back.
const KEPT_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Caches(Mutex<HashMap<JobId, Weak<Shared>>>);

/// One job's hold on a cache.
#[derive(Clone)]
pub struct Cache(Arc<Shared>);

struct Shared {
    tenant: TenantId,
    access: Access,
    inputs: Arc<[RemoteInput]>,
    /// Set once it has had a worker.
    running: Mutex<Option<Running>>,
}

#[derive(Clone)]
struct Running {
    /// Open only for reading.
    slots: Arc<File>,
    /// The kernel thread ends when this is dropped.
    workers: mpsc::UnboundedSender<(JobId, UnixStream)>,
}

impl Caches {
    /// Keeps asking until the leader has listed the job's inputs.
    pub async fn open(&self, node: &Node, job: &Job) -> Cache {
        let key = job.reference().job;
        loop {
            if let Some(shared) = self.0.lock().get(&key).and_then(Weak::upgrade) {
                return Cache(shared);
            }
            let request = Request::RemoteInputs(node.controllers.seen(), job.id);
            let reply = node.controllers.ask_patiently(&request).await;
            let Some(Reply::RemoteInputs(access, inputs)) = reply else {
                tokio::time::sleep(RETRY).await;
                continue;
            };
            let mut caches = self.0.lock();
            caches.retain(|_, cache| cache.strong_count() > 0);
            if let std::collections::hash_map::Entry::Vacant(place) = caches.entry(key) {
                let shared = Arc::new(Shared {
                    tenant: job.tenant,
                    access,
                    inputs,
                    running: Mutex::default(),
                });
                place.insert(Arc::downgrade(&shared));
                return Cache(shared);
            }
        }
    }

    pub(super) fn count(&self) -> u64 {
        self.0.lock().values().filter(|cache| cache.strong_count() > 0).count() as u64
    }
}

impl Cache {
    /// Serves a new worker of the job.
    pub fn connect(&self, node: &Arc<Node>, job: JobId) -> io::Result<RemoteSetup> {
        let mut running = self.0.running.lock();
        let started = running.take().map_or_else(|| self.start(node), Ok)?;
        let Running { slots, workers } = running.insert(started).clone();
        let (ours, socket) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        workers.send((job, ours)).map_err(io::Error::other)?;
        Ok(RemoteSetup { inputs: self.0.inputs.clone(), slots, socket })
    }

    fn start(&self, node: &Arc<Node>) -> io::Result<Running> {
        let file = tempfile::tempfile_in(&node.dir)?;
        let slots = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?.into();
        let (workers, new_workers) = mpsc::unbounded_channel();
        let (node, tenant) = (node.clone(), self.0.tenant);
        let (access, inputs) = (self.0.access.clone(), self.0.inputs.clone());
        // A runtime must not be dropped within another, so it is made only once it has a thread.
        let (hand_over, handed) = std::sync::mpsc::channel::<tokio::runtime::Runtime>();
        std::thread::Builder::new().name("inputs".into()).spawn(move || {
            let Ok(runtime) = handed.recv() else { return };
            let _charged = node.tenants.work_for(tenant);
            let fetcher = Fetcher::new(node.clone(), access, inputs, file);
            tokio::task::LocalSet::new().block_on(&runtime, fetcher.run(new_workers));
        })?;
        _ = hand_over.send(tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        Ok(Running { slots, workers })
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        let shared = self.0.clone();
        _ = tokio::runtime::Handle::try_current().map(|runtime| {
            runtime.spawn(async move {
                tokio::time::sleep(KEPT_FOR).await;
                drop(shared)
            })
        });
    }
}
