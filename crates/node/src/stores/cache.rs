//! Keeps one cache of remote inputs for each job that has them. The tasks of an array share theirs.
//!
//! A cache is a file with no name on the node's disk, and a kernel thread that [fills](super::fetcher) it.

use super::fetcher::Fetcher;
use super::slot_writer::largest_file_bytes;
use crate::Node;
use crate::control::controllers::RETRY;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::io::Errno;
use std::collections::HashMap;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};
use std::{fs::File, io, path::Path, time::Duration};
use tidewater_model::objects::{Access, RemoteInput};
use tidewater_model::{Job, JobId, TenantId};
use tidewater_protocol::wire::control::{Reply, Request};
use tidewater_worker::host::{RANGE_BYTES, RemoteSetup};
use tokio::sync::mpsc;

/// How long a cache outlasts its last use, for an array's next task. A plain job's goes at once.
const KEPT_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Caches(Mutex<HashMap<JobId, Weak<Shared>>>);

/// One job's hold on a cache.
#[derive(Clone)]
pub struct Cache {
    shared: Arc<Shared>,
    lingers: bool,
}

struct Shared {
    /// The job is the array, if there is one.
    owner: (TenantId, JobId),
    access: Access,
    inputs: Arc<[RemoteInput]>,
    /// Set once a job here has been made ready for a worker.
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
        self.open_for(node, (job.tenant, job.reference().job), job.id, job.task.is_some()).await
    }

    pub(super) async fn open_for(
        &self,
        node: &Node,
        owner: (TenantId, JobId),
        job: JobId,
        lingers: bool,
    ) -> Cache {
        let key = owner.1;
        loop {
            if let Some(shared) = self.0.lock().get(&key).and_then(Weak::upgrade) {
                return Cache { shared, lingers };
            }
            let request = Request::RemoteInputs(node.controllers.seen(), job);
            let reply = node.controllers.ask_patiently(&request).await;
            let Some(Reply::RemoteInputs(access, inputs)) = reply else {
                tokio::time::sleep(RETRY).await;
                continue;
            };
            let mut caches = self.0.lock();
            caches.retain(|_, cache| cache.strong_count() > 0);
            if let std::collections::hash_map::Entry::Vacant(place) = caches.entry(key) {
                let shared = Arc::new(Shared { owner, access, inputs, running: Mutex::default() });
                place.insert(Arc::downgrade(&shared));
                return Cache { shared, lingers };
            }
        }
    }

    /// How many have a file.
    pub(super) fn count(&self) -> u64 {
        let has_file = |it: &Arc<Shared>| it.running.try_lock().is_none_or(|it| it.is_some());
        self.0.lock().values().filter_map(Weak::upgrade).filter(has_file).count() as u64
    }
}

impl Cache {
    pub(super) fn inputs(&self) -> (&Access, &[RemoteInput]) {
        (&self.shared.access, &self.shared.inputs)
    }

    /// Makes its file ahead of the first worker, where a hung disk stops nothing else. A failure shows at [`Self::connect`].
    pub async fn prepare(&self, node: &Arc<Node>) {
        let (this, node) = (Self { shared: self.shared.clone(), lingers: false }, node.clone());
        _ = tokio::task::spawn_blocking(move || node.disk.time(|| this.running(&node).map(drop)))
            .await;
    }

    fn running(&self, node: &Arc<Node>) -> io::Result<Running> {
        let mut running = self.shared.running.lock();
        let started = running.take().map_or_else(|| self.start(node), Ok)?;
        Ok(running.insert(started).clone())
    }

    /// Serves a new worker of the job.
    pub fn connect(&self, node: &Arc<Node>, job: JobId) -> io::Result<RemoteSetup> {
        let Running { slots, workers } = self.running(node)?;
        let (ours, socket) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        workers.send((job, ours)).map_err(io::Error::other)?;
        Ok(RemoteSetup { inputs: self.shared.inputs.clone(), slots, socket })
    }

    fn start(&self, node: &Arc<Node>) -> io::Result<Running> {
        let file = make_file(&node.dir, &self.shared.inputs)?;
        let slots = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?.into();
        let (workers, new_workers) = mpsc::unbounded_channel();
        let (node, owner) = (node.clone(), self.shared.owner);
        let (access, inputs) = (self.shared.access.clone(), self.shared.inputs.clone());
        // A runtime must not be dropped within another, so it is made only once it has a thread.
        let (hand_over, handed) = std::sync::mpsc::channel::<tokio::runtime::Runtime>();
        std::thread::Builder::new().name("inputs".into()).spawn(move || {
            let Ok(runtime) = handed.recv() else { return };
            let _charged = node.tenants.work_for(owner.0);
            let fetcher = Fetcher::new(node.clone(), owner, access, inputs, file);
            tokio::task::LocalSet::new().block_on(&runtime, fetcher.run(new_workers));
        })?;
        _ = hand_over.send(tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        Ok(Running { slots, workers })
    }
}

/// Its first slot keeps its room, so that reading goes on however full the disk gets. If the disk has none, that slot is in memory.
fn make_file(dir: &Path, inputs: &[RemoteInput]) -> io::Result<File> {
    let largest = inputs.iter().map(|input| input.object.bytes).max().unwrap_or(0);
    let slot_bytes = largest.min(RANGE_BYTES).min(largest_file_bytes());
    let has_room = |file: &File| {
        !matches!(
            fallocate(file, FallocateFlags::KEEP_SIZE, 0, slot_bytes),
            Err(Errno::NOSPC | Errno::DQUOT)
        )
    };
    match tempfile::tempfile_in(dir) {
        Ok(file) if has_room(&file) => Ok(file),
        _ => Ok(memfd_create("inputs", MemfdFlags::CLOEXEC)?.into()),
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        if !self.lingers {
            return;
        }
        let shared = self.shared.clone();
        _ = tokio::runtime::Handle::try_current().map(|runtime| {
            runtime.spawn(async move {
                tokio::time::sleep(KEPT_FOR).await;
                drop(shared)
            })
        });
    }
}
