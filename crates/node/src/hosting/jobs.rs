//! A job on this node: from its first thread's coming, when its files are fetched, until its last
//! one goes or it ends.

use crate::Node;
use crate::hosting::blobs::Files;
use crate::hosting::claims::Claims;
use crate::hosting::workers::Running;
use crate::messages::recoveries::Recoveries;
use crate::replicas::saves::Billets;
use crate::session::{Handle, Session};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{Job, JobId, NodeId, ThreadId, ThreadKey};
use tidewater_transport::{Class, Flow};
use tokio::task::AbortHandle;

const ENDED_JOBS_KEPT: usize = 1024;
/// A destination answers an offer once it has the job's files. It gets this long at first, and their time
/// at this speed.
const OFFER_TIMEOUT: Duration = Duration::from_secs(30);
const SLOW_FETCH_BYTES_PER_S: u64 = 4 << 20;
/// A fetch goes on for this long after an offer is withdrawn, since it may be made again.
const FETCH_KEPT_FOR: Duration = Duration::from_secs(60);

pub struct Hosted {
    pub job: Arc<Job>,
    pub threads: BTreeSet<ThreadId>,
    pub recoveries: Recoveries,
    /// The tenant's, or 1 until a controller has said.
    pub weight: f64,
    /// What its threads here are charged, and the most that its tenant's quota could allow.
    pub charged_bytes: u64,
    pub most_bytes: u64,
    /// The most that they have been charged.
    pub peak_bytes: u64,
    /// A controller has said what the quota could allow.
    pub is_advised: bool,
    /// Set while its threads are unable to leave this draining node.
    pub shut_out: Option<crate::memory::shut_out::ShutOut>,
    /// Its tenant has a quota, or may have for all that is known.
    pub has_quota: bool,
    /// A fault may have made any of its threads late.
    pub is_set_back: bool,
    pub can_never_fit: bool,
    pub saved_mail: crate::memory::saved_mail::SavedMail,
    /// Where its threads would go if the tenant had to shrink, and what part to each node.
    pub retreat: Vec<(NodeId, f64)>,
    pub billets: Billets,
    /// `None` until the program and inputs are on this disk.
    pub files: Option<Files>,
    fetch: Fetch,
    pub worker: Option<Running>,
    pub time: crate::cpu::thread_time::JobClock,
    pub claims: Claims,
    /// Another node has offered one of its threads.
    pub was_offered: bool,
    /// How long a destination has to answer the offer of one of its threads.
    pub offer_timeout: Duration,
}

impl Hosted {
    pub fn flow(&self, class: Class) -> Flow {
        Flow { tenant: self.job.tenant, weight: self.weight, class }
    }
}

/// Brings a job's files to this disk, until it is dropped.
pub struct Fetch(AbortHandle);

impl Drop for Fetch {
    fn drop(&mut self) {
        self.0.abort();
    }
}

fn fetch_files(node: Arc<Node>, session: Handle, job: Arc<Job>, doubted: bool) -> Fetch {
    let fetch = async move {
        let id = job.id;
        let give_back_while_hung = async {
            loop {
                node.disk.hung().await;
                session.post(move |session| session.on_hung_disk(id));
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            files = node.library.fetch(&node, &job, doubted) => {
                session.post(move |session| session.on_files(id, files))
            }
            () = give_back_while_hung => {}
        }
    };
    Fetch(tokio::spawn(fetch).abort_handle())
}

impl Session {
    pub fn host(&mut self, job: &Job) -> &mut Hosted {
        self.jobs.entry(job.id).or_insert_with(|| {
            let job = Arc::new(job.clone());
            let fetch = match self.kept_fetches.remove(&job.id) {
                Some((fetch, _)) => fetch,
                None => fetch_files(self.node.clone(), self.handle.clone(), job.clone(), false),
            };
            let input_bytes: u64 = job.spec.inputs.iter().map(|input| input.bytes).sum();
            Hosted {
                offer_timeout: OFFER_TIMEOUT
                    + Duration::from_secs(input_bytes / SLOW_FETCH_BYTES_PER_S),
                job,
                threads: BTreeSet::new(),
                recoveries: Recoveries::default(),
                weight: 1.0,
                charged_bytes: 0,
                peak_bytes: 0,
                most_bytes: u64::MAX,
                is_advised: false,
                shut_out: None,
                has_quota: true,
                is_set_back: false,
                can_never_fit: false,
                saved_mail: Default::default(),
                retreat: Vec::new(),
                billets: Billets::default(),
                files: None,
                fetch,
                worker: None,
                time: Default::default(),
                claims: Claims::default(),
                was_offered: false,
            }
        })
    }

    fn on_files(&mut self, job: JobId, files: Files) {
        self.kept_fetches.remove(&job);
        let Some(hosted) = self.jobs.get_mut(&job) else { return };
        hosted.files = Some(files);
        for key in self.keys_of(job) {
            self.prepare_if_asked(key);
            self.stir(key);
        }
    }

    /// Only those that are missing or damaged are copied. The job must have no worker.
    pub fn fetch_files_again(&mut self, job: JobId) {
        let (node, session) = (self.node.clone(), self.handle.clone());
        let hosted = self.hosted(job);
        if hosted.files.take().is_some() {
            hosted.fetch = fetch_files(node, session, hosted.job.clone(), true);
        }
    }

    pub fn keys_of(&self, job: JobId) -> Vec<ThreadKey> {
        let threads = self.jobs.get(&job).into_iter().flat_map(|hosted| &hosted.threads);
        threads.map(|&thread| ThreadKey { job, thread }).collect()
    }

    /// The job has no threads left here.
    pub fn unhost(&mut self, job: JobId) {
        self.end_worker(job);
        if let Some(hosted) = self.jobs.remove(&job) {
            self.trim_quota(hosted.job.tenant);
            // The job's success may be waiting to hear of this.
            self.sync.request();
            if hosted.was_offered && hosted.files.is_none() && !self.has_ended(job) {
                self.kept_fetches.insert(job, (hosted.fetch, Instant::now()));
                self.handle.post_after(FETCH_KEPT_FOR, |session| {
                    session.kept_fetches.retain(|_, (_, since)| since.elapsed() < FETCH_KEPT_FOR)
                });
            }
        }
    }

    pub fn has_ended(&self, job: JobId) -> bool {
        let is_noted = || self.past_totals.get(&job).is_some_and(|it| it.has_ended);
        !self.jobs.contains_key(&job) && (is_noted() || self.ended_jobs.contains(&job))
    }

    /// Drops all that this node has of a job whose end is durable, its checkpoints too.
    pub fn end_job(&mut self, job: JobId) {
        // The heartbeat that brought the news may be older than the job's last progress. The next one
        // has all of it, and brings the news again.
        if self.has_ended(job) {
            self.past_totals.remove(&job);
        } else {
            self.ended_jobs.truncate(ENDED_JOBS_KEPT);
            self.ended_jobs.push_front(job);
        }
        self.end_worker(job);
        self.kept_fetches.remove(&job);
        self.locations.forget_job(job);
        for key in self.keys_of(job) {
            self.thread(key).copy.parked.clear();
            self.evict(key);
            self.hand_over_quota(key);
            self.forget(key);
        }
        // More jobs may end at once than `ended_jobs` keeps.
        self.past_totals.entry(job).and_modify(|it| it.has_ended = true);
        let (node, seen) = (self.node.clone(), self.node.controllers.seen());
        tokio::task::spawn_blocking(move || {
            node.rest_on([job], seen);
            node.chains.forget_job(job);
        });
    }
}
