//! The commands that act on a job that has been submitted.

use crate::{
    connect,
    follow::{self, Explainer, Printer},
    results,
    show::{self, Format, or_dash},
    status_line,
};
use anyhow::{Result, anyhow, ensure};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_client::{Client, Error};
use tidewater_model::{
    api::{JobInfo, JobState},
    units::Size,
};

#[derive(clap::Args)]
struct Job {
    /// The job's id, or enough of its start to be unique; ID_7 is task 7 of an array
    job: String,
}

impl Job {
    /// Settles what the prefix means once, so that a later job cannot make it ambiguous, and
    /// returns a client that will wait out an outage.
    fn attach(&self) -> Result<(Client, JobInfo)> {
        let client = connect()?;
        let job = client.job(&self.job)?;
        Ok((client.with_patience(follow::PATIENCE), job))
    }
}

#[derive(clap::Args)]
struct Jobs {
    /// Each job's id, or enough of its start to be unique
    #[arg(required = true, value_name = "JOB")]
    jobs: Vec<String>,
}

impl Jobs {
    /// As with files, one that is refused does not save the others. The inner error names those.
    fn each<T>(
        &self,
        done: &str,
        act: impl Fn(&str) -> Result<T, Error>,
    ) -> Result<(Vec<T>, Result<()>)> {
        let (mut results, mut refused) = (Vec::new(), Vec::new());
        for job in &self.jobs {
            match act(job) {
                Err(Error::Refused { reason, .. }) => {
                    show::note(reason);
                    refused.push(job.as_str());
                }
                outcome => results.push(outcome?),
            }
        }
        let refusal = anyhow!("not {done}: {}", refused.join(", "));
        Ok((results, if refused.is_empty() { Ok(()) } else { Err(refusal) }))
    }
}

/// Wait for a job to end, and exit with its status; Ctrl-C leaves it running
#[derive(clap::Args)]
pub struct Wait {
    #[command(flatten)]
    job: Job,
}

impl Wait {
    pub fn run(self) -> Result<u8> {
        let (client, job) = self.job.attach()?;
        follow::exit_status(&wait_for_end(&client, job)?)
    }
}

fn wait_for_end(client: &Client, job: JobInfo) -> Result<JobInfo> {
    wait_until(client, job, follow::GLANCE, |job| job.state.has_ended())
}

fn wait_until(
    client: &Client,
    mut job: JobInfo,
    look_every: Duration,
    is_done: impl Fn(&JobInfo) -> bool,
) -> Result<JobInfo> {
    let bar = show::bar("{spinner} {elapsed} {wide_msg}");
    let mut explainer = Explainer::default();
    while !is_done(&job) {
        bar.set_message(status_line::summary(&job));
        if let Some(why) = explainer.news(&job) {
            bar.suspend(|| show::note(why));
        }
        job = client.wait_for(job.reference(), look_every)?;
    }
    Ok(job)
}

/// Print a job's standard output and error, each to its own stream
#[derive(clap::Args)]
pub struct Logs {
    #[command(flatten)]
    job: Job,
    // This shows output as it comes. It is off so that `logs` returns at once. Turn it on to watch
    // a running job. Nothing was measured, and no journal entry covers it.
    /// Keep printing until the job ends; Ctrl-C leaves it running
    #[arg(short, long)]
    follow: bool,
    /// Only what this thread wrote; a rank's id is its rank
    #[arg(long, visible_alias = "rank", value_name = "ID")]
    thread: Option<u64>,
    #[command(flatten)]
    showing: follow::Showing,
}

impl Logs {
    pub fn run(self) -> Result<()> {
        let (client, job) = self.job.attach()?;
        let printer = Printer::new(&job, self.showing, self.thread);
        match self.follow {
            true => follow::stream(&client, job.reference(), printer),
            false => printer.print(&client, job.reference(), false),
        }
    }
}

/// Apply a job's changes on this machine, and print the paths of its files
///
/// In the folder where the job was submitted, files are replaced, appended to, renamed and removed as
/// the job did it, unless they have changed since. Any other folder only gets copies.
#[derive(clap::Args)]
pub struct Fetch {
    #[command(flatten)]
    job: Job,
    #[command(flatten)]
    destination: results::Destination,
}

impl Fetch {
    pub fn run(self) -> Result<()> {
        let ((client, job), mut paths) = (self.job.attach()?, Vec::new());
        let fetched = self.destination.fetch(&client, &job, false, &mut paths);
        paths.sort();
        paths.iter().try_for_each(|path| show::line(path.display()))?;
        let applied = fetched?;
        ensure!(
            job.state.has_ended(),
            "job {0} has not ended, so only the new files of threads that have were fetched; \
             run `tidewater wait {0}`, and fetch again",
            job.reference()
        );
        results::check_complete(&job).and(applied.check())
    }
}

/// End jobs now; their output and files so far are kept
#[derive(clap::Args)]
pub struct Cancel {
    #[command(flatten)]
    jobs: Jobs,
    // This ends a job that waits for a machine that is away. The time saved was not measured. It is
    // off because it loses results that would still arrive. Turn it on when you do not want them,
    // or the machine will not be back. See journal/bugs/files-given-up-on-a-timer.md.
    /// Give up the job's files and last output, instead of waiting while its threads deliver them
    #[arg(long)]
    force: bool,
}

impl Cancel {
    pub fn run(self) -> Result<()> {
        let client = connect()?;
        // A second cancel would not wait for files, so a job that is named twice gets only one.
        let (mut named, found) = self.jobs.each("cancelled", |job| client.job(job))?;
        let all = BTreeSet::from_iter(named.iter().map(JobInfo::reference));
        // Queued jobs go first, or they would start in the room that the others leave.
        named.sort_by_key(|job| job.started_at.is_some());
        let mut seen = BTreeSet::new();
        let distinct = named
            .iter()
            .map(JobInfo::reference)
            .filter(|it| seen.insert(*it) && (it.task.is_none() || !all.contains(&it.job.into())));
        let ending: Result<Vec<_>, _> =
            distinct.map(|job| client.begin_cancel(job, self.force)).collect();
        for job in ending? {
            let job = wait_for_end(&client.with_patience(follow::PATIENCE), job)?;
            if matches!(job.state, JobState::Succeeded | JobState::Failed) {
                show::note(format_args!(
                    "job {} had already {}",
                    job.reference(),
                    show::word(job.state)
                ));
            }
        }
        found
    }
}

/// Put a job on disk, freeing its CPUs and memory; it loses no work, and keeps its quota
#[derive(clap::Args)]
pub struct Suspend {
    #[command(flatten)]
    job: Job,
}

impl Suspend {
    pub fn run(self) -> Result<()> {
        let (client, job) = self.job.attach()?;
        let is_done = |job: &JobInfo| job.state == JobState::Suspended || !job.suspend_requested;
        let job = wait_until(
            &client,
            client.suspend(job.reference())?,
            Duration::from_millis(100),
            is_done,
        )?;
        ensure!(
            job.suspend_requested,
            "job {} was resumed, or began to end, before it was on disk; see `tidewater jobs`",
            job.reference()
        );
        Ok(())
    }
}

/// Let a suspended job go on, as soon as there is room for it
#[derive(clap::Args)]
pub struct Resume {
    #[command(flatten)]
    job: Job,
}

impl Resume {
    pub fn run(self) -> Result<()> {
        let job = connect()?.resume(&self.job.job)?;
        if job.state.has_ended() {
            show::note(format_args!("job {} has ended", job.reference()));
        }
        Ok(())
    }
}

/// Delete ended jobs, with their output and files, and free their storage
#[derive(clap::Args)]
pub struct Remove {
    #[command(flatten)]
    jobs: Jobs,
}

impl Remove {
    pub fn run(self) -> Result<()> {
        let client = connect()?;
        self.jobs.each("removed", |job| client.remove_job(job))?.1
    }
}

/// List a job's threads and where they are
#[derive(clap::Args)]
pub struct Threads {
    #[command(flatten)]
    job: Job,
    #[command(flatten)]
    format: Format,
}

impl Threads {
    pub fn run(self) -> Result<()> {
        let headings = ["ID", "RANK", "NODE", "STATE", "MOVES", "MEMORY", "CHECKPOINTED", "CPUS"];
        self.format.list(&connect()?.threads(&self.job.job)?, headings, |thread| {
            [
                thread.id.to_string(),
                or_dash(thread.rank),
                or_dash(thread.node.as_ref()),
                show::word(thread.state),
                thread.moves.to_string(),
                Size(thread.memory_bytes).to_string(),
                or_dash(thread.checkpoint_age_s.map(|age| format!("{} ago", show::seconds(age)))),
                thread.cpus.to_string(),
            ]
        })
    }
}

/// Move a job's running threads to a node; returns when they are there
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tidewater move 3fa9 --to node-2
  tidewater move 3fa9 --to node-1 --rank 0 --rank 5

A tenant's moves are rate limited, and the planner may undo them.")]
pub struct Move {
    #[command(flatten)]
    job: Job,
    /// Where to; see `tidewater nodes`
    #[arg(long, value_name = "NODE")]
    to: String,
    /// Only this rank, or the spawned thread with this id; may be repeated
    #[arg(long = "rank", visible_alias = "thread", value_name = "R")]
    ranks: Option<Vec<u64>>,
}

impl Move {
    pub fn run(self) -> Result<()> {
        connect()?.move_threads(&self.job.job, &self.to, self.ranks)?;
        Ok(())
    }
}
