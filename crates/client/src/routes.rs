//! One method for each route, and the loops that follow a job to its end.
//!
//! A `job` is its id, or any prefix of it that is unique.

use crate::{
    Client, Error, Lines, RequestId,
    http::{SILENCE, escape, parse, read, to_json},
};
use std::{
    fmt::Display,
    io,
    time::{Duration, Instant},
};
use tidewater_model::api::{
    ArrivalInfo, ClusterInfo, Decision, Drained, Health, JobFilter, JobInfo, LogPage, LogRecord,
    LogStream, Move, Moved, NodeInfo, OutputFile, Overview, ShareInfo, Submit, Supply, TaskPage,
    TenantChange, TenantInfo, ThreadInfo, Token, UsageInfo, Wants,
};
use ureq::http::Method;

/// How long a controller is asked to hold a request that has no answer yet.
const POLL: Duration = Duration::from_secs(10);

/// All that a job has printed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Output {
    pub stdout: Vec<u8>,
    pub stderr: Vec<u8>,
}

impl Client {
    /// Submits a job whose files are uploaded. See [`Client::start`] for the whole procedure.
    pub fn submit(&self, submit: &Submit) -> Result<JobInfo, Error> {
        self.submit_as(&RequestId::default(), submit)
    }

    pub(crate) fn submit_as(&self, request: &RequestId, submit: &Submit) -> Result<JobInfo, Error> {
        let body = to_json(submit);
        parse(&self.however_long(|| self.send_as(request, Method::POST, "jobs", &body))?)
    }

    pub fn jobs(&self) -> Result<Vec<JobInfo>, Error> {
        self.get("jobs")
    }

    pub fn jobs_matching(&self, filter: &JobFilter) -> Result<Vec<JobInfo>, Error> {
        self.get(&format!("jobs?{}", query(filter)))
    }

    /// An array's tasks, by index.
    pub fn tasks(&self, array: impl Display, filter: &JobFilter) -> Result<Vec<JobInfo>, Error> {
        let (mut tasks, mut next_offset) = (Vec::new(), Some(0));
        while let Some(offset) = next_offset {
            let page: TaskPage = self.get(&format!(
                "jobs/{}/tasks?offset={offset}&{}",
                escape(&array),
                query(filter)
            ))?;
            tasks.extend(page.tasks);
            next_offset = page.next_offset;
        }
        Ok(tasks)
    }

    pub fn job(&self, job: impl Display) -> Result<JobInfo, Error> {
        self.get(&format!("jobs/{}", escape(job)))
    }

    /// The job once it has ended, or as it stands after `at_most`.
    pub fn wait_for(&self, job: impl Display, at_most: Duration) -> Result<JobInfo, Error> {
        let began = Instant::now();
        loop {
            // A controller holds no request for longer than `POLL`.
            let left = at_most.saturating_sub(began.elapsed());
            let info: JobInfo =
                self.get(&format!("jobs/{}?{}", escape(&job), wait(left.min(POLL))))?;
            if info.state.has_ended() || left <= POLL {
                return Ok(info);
            }
        }
    }

    pub fn wait(&self, job: impl Display) -> Result<JobInfo, Error> {
        self.wait_for(job, Duration::MAX)
    }

    /// The files that an attached job waits for. If their serial is `seen`, it first waits a while for another.
    pub fn wants(&self, job: impl Display, seen: Option<u32>) -> Result<Wants, Error> {
        let seen = seen.map_or(String::new(), |serial| format!("&seen={serial}"));
        self.get(&format!("jobs/{}/wants?{}{seen}", escape(job), wait(POLL)))
    }

    pub fn supply(&self, job: impl Display, supply: &Supply) -> Result<(), Error> {
        let (route, body) = (format!("jobs/{}/wants", escape(job)), to_json(supply));
        let request = RequestId::default();
        self.however_long(|| self.send_as(&request, Method::POST, &route, &body)).map(drop)
    }

    /// Returns once the job has ended, which is when its threads have delivered their files.
    pub fn cancel(&self, job: impl Display) -> Result<JobInfo, Error> {
        let info = self.begin_cancel(job, false)?;
        if info.state.has_ended() { Ok(info) } else { self.wait(info.id) }
    }

    /// Does not wait for the job's files. With `force` it ends at once, without them.
    pub fn begin_cancel(&self, job: impl Display, force: bool) -> Result<JobInfo, Error> {
        self.begin_cancel_as(&RequestId::default(), job, force)
    }

    /// The same. However often one `request` is made, it is not a second cancel.
    pub fn begin_cancel_as(
        &self,
        request: &RequestId,
        job: impl Display,
        force: bool,
    ) -> Result<JobInfo, Error> {
        let path = format!("jobs/{}/cancel?force={force}&key={}", escape(job), request.number);
        parse(&self.send_as(request, Method::POST, &path, &[])?)
    }

    /// Begins to put a job on disk. Its state is `Suspended` once all of it is there.
    pub fn suspend(&self, job: impl Display) -> Result<JobInfo, Error> {
        parse(&self.bytes(Method::POST, &format!("jobs/{job}/suspend"))?)
    }

    /// Lets a suspended job go on, as soon as there is room for it.
    pub fn resume(&self, job: impl Display) -> Result<JobInfo, Error> {
        parse(&self.bytes(Method::POST, &format!("jobs/{job}/resume"))?)
    }

    /// Deletes an ended job, with its output and files.
    pub fn remove_job(&self, job: impl Display) -> Result<(), Error> {
        // If the reply is lost, the repeat must not find another job by the same prefix.
        let id = self.job(job)?.reference();
        match self.bytes(Method::DELETE, &format!("jobs/{id}")) {
            Err(error) if error.is_not_found() => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// The output after `offset`, waiting up to `at_most` if there is none yet.
    pub fn log(&self, job: impl Display, offset: u64, at_most: Duration) -> Result<LogPage, Error> {
        Ok(self.log_and_its_end(job, offset, at_most, false)?.0)
    }

    /// Earlier releases do not say where the log ends.
    fn log_and_its_end(
        &self,
        job: impl Display,
        offset: u64,
        at_most: Duration,
        tentative: bool,
    ) -> Result<(LogPage, Option<u64>), Error> {
        let showing = if tentative { "&tentative=true" } else { "" };
        let path = format!("jobs/{}/log?offset={offset}{showing}&{}", escape(job), wait(at_most));
        let (end, page) = self.retry(|controller| {
            let response = controller.send(Method::GET, &path, &[], SILENCE)?;
            let end = response.headers().get(LogPage::END_HEADER);
            Ok((end.and_then(|it| it.to_str().ok()?.parse().ok()), read(response)?))
        })?;
        Ok((LogPage::decode(&page).map_err(|error| Error::BadReply(error.to_string()))?, end))
    }

    /// Gives `sink` each record once, in order: those so far, or with `follow` all of them.
    /// Returns whether the job has ended, so that no more can come.
    pub fn read_log(
        &self,
        job: impl Display,
        follow: bool,
        sink: impl FnMut(&LogRecord) -> io::Result<()>,
    ) -> Result<bool, Error> {
        self.read_log_showing(job, follow, false, sink)
    }

    /// The same. With `tentative`, a rank that has several CPUs is heard at once, and a crash may void what it has said.
    pub fn read_log_showing(
        &self,
        job: impl Display,
        follow: bool,
        tentative: bool,
        mut sink: impl FnMut(&LogRecord) -> io::Result<()>,
    ) -> Result<bool, Error> {
        let (mut offset, mut first_end) = (0, None);
        loop {
            let at_most = if follow { POLL } else { Duration::ZERO };
            let (page, end) = self.log_and_its_end(&job, offset, at_most, tentative)?;
            page.records.iter().try_for_each(&mut sink).map_err(Error::Output)?;
            first_end = first_end.or(end);
            let has_caught_up =
                page.next_offset == offset || first_end.is_some_and(|end| page.next_offset >= end);
            if page.ended || (!follow && has_caught_up) {
                return Ok(page.ended);
            }
            offset = page.next_offset;
        }
    }

    /// What the job has printed so far.
    pub fn output(&self, job: impl Display) -> Result<Output, Error> {
        let (mut output, mut stdout, mut stderr): (Output, Lines, Lines) = Default::default();
        self.read_log(job, false, |record| match record.stream {
            LogStream::Stdout => stdout.push(record.author(), &record.bytes, &mut output.stdout),
            LogStream::Stderr => stderr.push(record.author(), &record.bytes, &mut output.stderr),
        })?;
        stdout.finish(&mut output.stdout).map_err(Error::Output)?;
        stderr.finish(&mut output.stderr).map_err(Error::Output)?;
        Ok(output)
    }

    pub fn files(&self, job: impl Display) -> Result<Vec<OutputFile>, Error> {
        self.get(&format!("jobs/{}/files?changes=false", escape(job)))
    }

    /// Its files, links and empty folders.
    pub fn all_files(&self, job: impl Display) -> Result<Vec<OutputFile>, Error> {
        self.get(&format!("jobs/{}/files?all=true&changes=false", escape(job)))
    }

    /// The same, for those of an array's tasks that have lost no output.
    pub fn files_of_intact_tasks(&self, job: impl Display) -> Result<Vec<OutputFile>, Error> {
        self.get(&format!("jobs/{}/files?all=true&changes=false&intact_tasks=true", escape(job)))
    }

    /// All that it has changed. With `intact_tasks`, only for those of an array's tasks that have lost no output.
    pub fn changes(&self, job: impl Display, intact_tasks: bool) -> Result<Vec<OutputFile>, Error> {
        let job = escape(job);
        self.get(&format!("jobs/{job}/files?all=true&changes=true&intact_tasks={intact_tasks}"))
    }

    /// `None` for a job without a view.
    pub fn origin(
        &self,
        job: impl Display,
    ) -> Result<Option<tidewater_model::changes::Origin>, Error> {
        match self.get(&format!("jobs/{}/origin", escape(job))) {
            Err(Error::Refused { status: 404, .. }) => Ok(None),
            origin => origin.map(Some),
        }
    }

    pub fn threads(&self, job: impl Display) -> Result<Vec<ThreadInfo>, Error> {
        self.get(&format!("jobs/{}/threads", escape(job)))
    }

    /// Returns when the threads are on the node `to`. `None` stands for all the job's threads.
    pub fn move_threads(
        &self,
        job: impl Display,
        to: &str,
        threads: Option<Vec<u64>>,
    ) -> Result<Moved, Error> {
        let path = format!("jobs/{}/move", escape(job));
        let (request, order) = (RequestId::default(), to_json(&Move { to: to.into(), threads }));
        loop {
            match self.send_as(&request, Method::POST, &path, &order) {
                // A move over a slow link can outlast any timeout.
                Err(Error::Unreachable { waited, .. })
                    if waited >= SILENCE && self.cluster().is_ok() => {}
                outcome => return parse(&outcome?),
            }
        }
    }

    pub fn cluster(&self) -> Result<ClusterInfo, Error> {
        self.get("cluster")
    }

    /// Whether a machine may be lost now. Every node, controller and etcd member is asked afresh.
    pub fn health(&self) -> Result<Health, Error> {
        self.get("health")
    }

    /// With the samples of shares that were taken after that time, by the leader's clock.
    pub fn overview(&self, shares_after_at: f64) -> Result<Overview, Error> {
        self.get(&format!("overview?shares_after_at={shares_after_at}"))
    }

    pub fn nodes(&self) -> Result<Vec<NodeInfo>, Error> {
        self.get("nodes")
    }

    /// Starts or continues a drain, and waits up to `at_most` for the node to be empty.
    pub fn drain(&self, node: &str, at_most: Duration) -> Result<Drained, Error> {
        let path = format!("nodes/{}/drain?{}", escape(node), wait(at_most));
        parse(&self.bytes(Method::POST, &path)?)
    }

    /// The same for a drain that is under way. Fails if the node has been undrained.
    pub fn watch_drain(&self, node: &str, at_most: Duration) -> Result<Drained, Error> {
        let path = format!("nodes/{}/drain?only_watch=true&{}", escape(node), wait(at_most));
        parse(&self.bytes(Method::POST, &path)?)
    }

    pub fn undrain(&self, node: &str) -> Result<(), Error> {
        self.bytes(Method::POST, &format!("nodes/{}/undrain", escape(node))).map(drop)
    }

    /// Declares a node that is down gone for good. With `force`, even if jobs will fail for it.
    pub fn forget(&self, node: &str, force: bool) -> Result<(), Error> {
        let existed = self.nodes()?.iter().any(|it| it.name == node);
        self.remove(existed, Method::POST, &format!("nodes/{}/forget?force={force}", escape(node)))
    }

    pub fn arrivals(&self, node: &str, from_serial: u64) -> Result<Vec<ArrivalInfo>, Error> {
        self.get(&format!("nodes/{}/arrivals?from_serial={from_serial}", escape(node)))
    }

    pub fn share(&self) -> Result<Vec<ShareInfo>, Error> {
        self.get("share")
    }

    pub fn decisions(&self, from_serial: u64) -> Result<Vec<Decision>, Error> {
        self.get(&format!("decisions?from_serial={from_serial}"))
    }

    /// Over the last `since`, or since each tenant was added.
    pub fn usage(&self, since: Option<Duration>) -> Result<Vec<UsageInfo>, Error> {
        self.get(&since.map_or("usage".into(), |it| format!("usage?since_s={}", it.as_secs_f64())))
    }

    pub fn tenants(&self) -> Result<Vec<TenantInfo>, Error> {
        self.get("tenants")
    }

    pub fn add_tenant(&self, name: &str, settings: &TenantChange) -> Result<TenantInfo, Error> {
        self.json(Method::POST, &format!("tenants/{}", escape(name)), settings)
    }

    pub fn set_tenant(&self, name: &str, change: &TenantChange) -> Result<TenantInfo, Error> {
        self.json(Method::PATCH, &format!("tenants/{}", escape(name)), change)
    }

    pub fn remove_tenant(&self, name: &str) -> Result<(), Error> {
        let existed = self.tenants()?.iter().any(|it| it.name == name);
        self.remove(existed, Method::DELETE, &format!("tenants/{}", escape(name)))
    }

    /// If the reply is lost, the repeated request finds nothing to remove.
    fn remove(&self, existed: bool, method: Method, path: &str) -> Result<(), Error> {
        match self.bytes(method, path) {
            Err(error) if existed && error.is_not_found() => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    pub fn new_token(&self, tenant: &str) -> Result<String, Error> {
        let reply = self.bytes(Method::POST, &format!("tenants/{}/tokens", escape(tenant)))?;
        Ok(parse::<Token>(&reply)?.token)
    }

    pub fn revoke_tokens(&self, tenant: &str) -> Result<(), Error> {
        self.bytes(Method::DELETE, &format!("tenants/{}/tokens", escape(tenant))).map(drop)
    }
}

fn query(JobFilter { state, tenant, name }: &JobFilter) -> String {
    let state = state.map(|state| format!("{state:?}").to_lowercase());
    let all = [("state", &state), ("tenant", tenant), ("name", name)].into_iter();
    Vec::from_iter(
        all.filter_map(|(key, value)| Some(format!("{key}={}", escape(value.as_ref()?)))),
    )
    .join("&")
}

fn wait(at_most: Duration) -> String {
    format!("wait_s={}", at_most.min(POLL).as_secs_f64())
}
