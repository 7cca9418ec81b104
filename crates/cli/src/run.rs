//! `tidewater run`: from a program on this machine to its output and exit status.
//!
//! Invariant: an interrupt either comes before the job is submitted, or cancels it.

use crate::interrupts::Canceller;
use crate::private_cluster::PrivateCluster;
use crate::{follow, is_broken_pipe, results, sbatch, show, stdin};
use anyhow::{Context, Result, ensure};
use std::{
    collections::BTreeMap,
    env::{self, VarError},
    ffi::OsString,
    fs::Permissions,
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::Duration,
};
use tempfile::TempDir;
use tidewater_client::{CONFIG_VARIABLE, Client, Error, Launch, RequestId, Snapshot, Workspace};
use tidewater_client::{late::Serving, sharing::Policy};
use tidewater_model::{
    Recovery,
    api::{Batch, JobInfo, STATUS_CANCELLED, Submit},
    objects::Url,
    units::{ParseUnitError, parse_duration, parse_size},
};

/// Start a job, stream its output, and exit with its status
///
/// Each of the job's threads runs the program's `main`, with TIDEWATER_RANK and TIDEWATER_SIZE set.
/// It starts in the current folder, and is sent files from there and installed software as it needs them.
/// What it changes comes back when it ends. Ctrl-C cancels it. If no cluster is configured, a
/// private one is started on this machine for this job alone. A script's #SBATCH lines stand in for flags that are not given.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tidewater run -n 64 ./solver -- --steps 1000
  tidewater run samtools -- view -c in.bam
  tidewater run --cpus 16 bwa -- mem -t 16 genome.fa reads.fq > reads.sam
  tidewater run --input /data/genome.fa --memory 2GiB ./align -- /data/genome.fa reads
  tidewater run --array 0-199%20 --name sweep --time 2h ./simulate
  job=$(tidewater run --detach -n 500 ./solver) && tidewater wait $job")]
pub struct Args {
    /// Whose share and quota to use [default: the token's tenant]
    #[arg(long)]
    tenant: Option<String>,
    /// How many threads to start [default: 1]
    #[arg(short = 'n', long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    threads: Option<u64>,
    /// Let the program's own threads and commands run in parallel, on up to this many cores of one node [default: 1]
    #[arg(short = 'c', long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    cpus: Option<u32>,
    /// Cap each thread's memory, spawned ones too; reserves nothing
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// A file or folder to send with the job, which finds it at this path; may be repeated. Needed outside the
    /// current folder, and with --detach. Nodes fetch s3://BUCKET/KEY and file:///SHARED/PATH as they are read,
    /// and a folder's URL ends in /
    #[arg(long = "input", value_name = "PATH|URL")]
    inputs: Vec<PathBuf>,
    /// Publish the job's files in this folder, s3://BUCKET/PREFIX or file:///SHARED/PATH, once it has succeeded
    #[arg(long, value_name = "URL")]
    output: Option<Url>,
    /// Another command to send ahead, with its libraries, and put on the job's PATH; may be repeated
    #[arg(long, value_name = "COMMAND")]
    with: Vec<PathBuf>,
    /// A folder of software to send ahead, read-only at its own path, with its bin on the job's PATH; may be repeated
    #[arg(long = "image", value_name = "DIR")]
    images: Vec<PathBuf>,
    /// What rank 0 reads as its standard input, or - to wait for yours [default: what is piped in]
    #[arg(long, value_name = "FILE")]
    stdin: Option<PathBuf>,
    /// Set an environment variable, or with no value pass yours on; may be repeated
    #[arg(long, value_name = "NAME[=VALUE]", value_parser = parse_variable)]
    env: Vec<(String, String)>,
    /// How much work a crash may cost
    #[arg(long, default_value = "60s", value_name = "DURATION|never", value_parser = parse_every)]
    checkpoint_every: Every,
    // Forcing `job` halved the time of a solver that sends much (6.8 to 6.9 s against 12.5 to
    // 15.4), and made no clear difference to two other jobs. Neither kind is forced by default,
    // because the runtime chooses as the ranks behave, and under `job` a crash rolls back every
    // rank and none can spawn. Force one if you know better than that choice. See
    // journal/job-recovery.md.
    /// What a crash rolls back: the lost threads, or the whole job, whose messages are then cheaper
    /// [default: job while 2 to 128 ranks keep waiting for each other, and otherwise thread]
    #[arg(long, value_name = "thread|job", value_parser = parse_recovery)]
    recovery: Option<Recovery>,
    // Instructions such as `rcpss` give other answers on Intel than on AMD, and this keeps a job's
    // answer and its replay from depending on where it ran. Neither gain nor cost was measured. It
    // is off because it leaves the job fewer nodes, and most programs never use those instructions.
    // Those that ship them get it unasked. Turn it on for one that generates them. See journal/fleet.md.
    /// Keep to identical processors, as a job that compiles with -ffast-math should
    #[arg(long)]
    one_cpu_kind: bool,
    // This frees the terminal. It is off so that `run` acts as the program itself would. Turn it on
    // in scripts and for long jobs. Nothing was measured, and no journal entry covers it.
    /// Print the job's id and return at once
    #[arg(long, short, conflicts_with_all = ["destination", "label", "tentative"])]
    detach: bool,
    #[command(flatten)]
    destination: results::Destination,
    #[command(flatten)]
    showing: follow::Showing,
    #[command(flatten)]
    batch: crate::batch::Args,
    /// An x86-64 Linux executable or a script, by path or on PATH; its interpreter and libraries go with it
    program: PathBuf,
    /// The program's arguments, after `--`
    args: Vec<String>,
}

#[derive(Clone, Copy)]
struct Every(Option<Duration>);

impl Args {
    pub fn run(mut self) -> Result<u8> {
        check_unambiguous(&Vec::from_iter(env::args_os()), &self.program, &self.args)?;
        check_no_descriptor(&self.args)?;
        let urls = self.inputs.extract_if(.., |it| it.to_str().is_some_and(Url::is_meant_by));
        let remote_inputs: Result<_, _> =
            urls.map(|it| it.to_string_lossy().parse::<Url>()).collect();
        let remote_inputs = remote_inputs.map_err(anyhow::Error::msg)?;
        let stdin = stdin::prepare(self.stdin.as_deref(), self.detach)?;
        if !self.detach {
            self.destination.check()?;
        }
        let mut private = (!self.detach && env::var_os(CONFIG_VARIABLE).is_none())
            .then(|| PrivateCluster::start(private_folder()?))
            .transpose()?;
        let client = match &private {
            Some(cluster) => cluster.client.clone(),
            None => crate::connect()?,
        };
        let publishes = self.output.is_some();
        let mut launch = Launch {
            program: self.program,
            with: self.with,
            images: self.images,
            args: self.args,
            // Of two values for one name, the later counts.
            env: Vec::from_iter(BTreeMap::from_iter(self.env)),
            inputs: self.inputs,
            stdin_source: stdin::source(self.stdin.as_deref()),
            workspace: Some(Workspace::current()?.with_outputs(&self.destination.named()?)),
            remote_inputs,
            output: self.output,
            s3: None,
            ranks: self.threads.unwrap_or(1),
            cpus: self.cpus.unwrap_or(1),
            tenant: self.tenant,
            memory_cap_bytes: self.memory,
            checkpoint_every: self.checkpoint_every.0,
            one_cpu_kind: self.one_cpu_kind,
            recovery: self.recovery,
            batch: Batch { attached: !self.detach, ..self.batch.into() },
        };
        let given = sbatch::Given { ranks: self.threads.is_some(), cpus: self.cpus.is_some() };
        sbatch::apply(&mut launch, given)?;
        let attached = client.with_patience(follow::PATIENCE);
        let parting = private.as_ref().map_or_else(
            || "the job may still be running; see `tidewater jobs`".into(),
            PrivateCluster::how_to_reach,
        );
        let launch = stdin.given_to(launch);
        let (snapshot, prepared) = take_and_upload(&client, &launch)?;
        let canceller = Canceller::on_interrupts(attached.clone(), parting)?;
        let submitted = submit(&client, &launch, &snapshot, prepared)?;
        drop(stdin);
        note_publishing(&launch, submitted.id);
        note_other_tenants(&client, &launch, &submitted);
        if self.detach {
            await_listing(&attached, &launch, &submitted, &canceller)?;
            if canceller.watch(submitted.id)? {
                show::note(format_args!("job {} was cancelled", submitted.id));
                return Ok(STATUS_CANCELLED);
            }
            return show::line(submitted.id).map(|()| 0);
        }
        let is_private = private.is_some();
        let mut keep_cluster =
            |_: &anyhow::Error| private.iter_mut().for_each(PrivateCluster::keep_folder);
        let policy = snapshot.policy().clone();
        let serving = attached.serve_late(submitted.id, policy.clone(), snapshot);
        let attended = attend(&attached, &submitted, self.showing, &canceller);
        note_needs(&launch, &serving, &policy);
        let (ended, printed) = attended.inspect_err(&mut keep_cluster)?;

        let (job, has_failed) = (ended.id, ended.exit_status != Some(0));
        // Files that were meant for a store may be too large for this machine, but a private cluster is about to go.
        if !publishes || is_private && has_failed {
            let applied = self
                .destination
                .fetch(&attached, &ended, true, &mut Vec::new())
                .with_context(|| {
                    format!("cannot fetch the job's files; try `tidewater fetch {job}`")
                })
                .inspect_err(&mut keep_cluster)?;
            if !has_failed {
                applied.check().inspect_err(&mut keep_cluster)?;
            }
        } else if has_failed {
            show::note(format_args!(
                "`tidewater fetch {job}` gets the files that were not published"
            ));
        } else if let Ok(Some(name)) = results::unpublished(&attached, &ended) {
            show::note(format_args!(
                "what the job removed, or changed outside its working folder, is not published, such as {name:?}; `tidewater fetch {job}` applies it here"
            ));
            private.iter_mut().for_each(PrivateCluster::keep_folder);
        } else if let Some(cluster) = &mut private
            && attached.all_files(job).map_or(true, |all| all.iter().any(|it| it.link.is_some()))
        {
            // Links are not published, and the job's notice says that `fetch` gets them.
            cluster.keep_folder();
        }
        if let Err(missing) = results::check_complete(&ended) {
            show::note(missing);
        }
        printed.and_then(|()| follow::exit_status(&ended))
    }
}

/// S3 keeps no trace of a removal, and dates an upload in parts by its beginning. So a late listing cannot show a change,
/// and the user must not be told of the job until its inputs there have been listed.
fn await_listing(
    client: &Client,
    launch: &Launch,
    job: &JobInfo,
    canceller: &Canceller,
) -> Result<()> {
    let reads_s3 = launch.remote_inputs.iter().any(|it| it.bucket().is_some());
    if job.awaits_listing && reads_s3 && launch.batch.after.is_empty() {
        show::note(format_args!(
            "waiting until the inputs of job {} are listed; `tidewater jobs` says why",
            job.id
        ));
        while !canceller.watch(job.id)? && client.job(job.id)?.awaits_listing {
            std::thread::sleep(Duration::from_millis(200));
        }
    }
    Ok(())
}

/// Begins again if a file changes meanwhile, as when another job delivers its part of a table.
fn take_and_upload(client: &Client, launch: &Launch) -> Result<(Snapshot, Submit), Error> {
    let mut tries_left = 5;
    loop {
        let snapshot = Snapshot::take(launch)?;
        let prepared = upload(client, launch, &snapshot);
        tries_left -= 1;
        match snapshot.changed_file() {
            None => return Ok((snapshot, prepared?)),
            Some(path) if tries_left == 0 => {
                let why =
                    "it changed while it was being sent; wait until it is written, or give a copy";
                return Err(Error::Invalid(format!("{}: {why}", path.display())));
            }
            Some(_) => {}
        }
    }
}

fn upload(client: &Client, launch: &Launch, snapshot: &Snapshot) -> Result<Submit, Error> {
    let bar = show::bar("uploading {msg} {wide_bar} {bytes}/{total_bytes}");
    client.prepare_from(launch, snapshot, &mut |upload| {
        bar.set_message(upload.path.display().to_string());
        bar.set_length(upload.total_bytes);
        bar.set_position(upload.sent_bytes);
    })
}

/// An administrator's job may wait for another tenant's, but files never pass between tenants.
fn note_other_tenants(client: &Client, launch: &Launch, job: &JobInfo) {
    let mut earlier = launch.batch.after.iter().flat_map(|name| client.job(name));
    if let Some(JobInfo { id, tenant, .. }) = earlier.find(|it| it.tenant != job.tenant) {
        show::note(format_args!(
            "job {id} is tenant {tenant}'s, so this job waits for it, but sees only those of its changes that you have fetched already"
        ));
    }
}

/// If the job publishes in its own working folder, a fetch there must not add again what it appended.
fn note_publishing(launch: &Launch, job: tidewater_model::JobId) {
    let shared = launch.output.as_ref().filter(|it| it.bucket().is_none());
    let folder = shared.map(|it| PathBuf::from(format!("/{}", it.path())));
    if let Some(here) = env::current_dir().ok().filter(|it| Some(it) == folder.as_ref()) {
        _ = tidewater_client::FetchRecord::lock(job).and_then(|mut it| it.note_publishing(here));
    }
}

fn note_needs(launch: &Launch, serving: &Serving, policy: &Policy) {
    let needs = launch.workspace.as_ref().and_then(|it| it.needs(launch));
    if let Some(Err(error)) = needs.map(|it| it.add(serving.granted(), policy)) {
        show::note(format_args!(
            "cannot note what the job needed, for a later `run --detach`: {error}"
        ));
    }
}

/// A request that went unanswered may have been admitted, so it is repeated, as the same request, once
/// a controller answers. Giving up sooner would have a script start the job twice.
fn submit(
    client: &Client,
    launch: &Launch,
    snapshot: &Snapshot,
    prepared: Submit,
) -> Result<JobInfo> {
    let request = RequestId::default();
    let start = || client.start_prepared(&request, launch, snapshot, prepared.clone());
    let mut submitted = start();
    if let Err(Error::Unreachable { .. }) = submitted {
        show::note("waiting to learn whether the job was admitted");
        let answered = client.with_patience(follow::PATIENCE).cluster();
        submitted = answered.and_then(|_| start());
    }
    match submitted {
        Err(error @ Error::Unreachable { .. }) => {
            Err(error).context("the job may exist, so see `tidewater jobs` before you try again")
        }
        submitted => Ok(submitted?),
    }
}

/// Prints the job's output until it ends. If nobody reads that any more, the job is cancelled, and the
/// error is returned beside it, since its files have yet to be fetched.
fn attend(
    client: &Client,
    submitted: &JobInfo,
    showing: follow::Showing,
    canceller: &Canceller,
) -> Result<(JobInfo, Result<()>)> {
    let (job, printer) = (submitted.id, follow::Printer::new(submitted, showing, None));
    let lost =
        || format!("lost touch with job {job}, which carries on; try `tidewater wait {job}`");
    canceller.watch(job).with_context(lost)?;
    let printed = follow::stream(client, job.into(), printer);
    match printed {
        Ok(()) => {}
        Err(ref error) if is_broken_pipe(error) => canceller.cancel().with_context(lost)?,
        Err(error) => return Err(error).with_context(lost),
    }
    Ok((client.wait(job).with_context(lost)?, printed))
}

/// For the job's standard input or its results, which no other user may read.
pub fn private_folder() -> io::Result<TempDir> {
    tempfile::Builder::new()
        .prefix("tidewater-")
        .permissions(Permissions::from_mode(0o700))
        .tempdir()
}

/// Whatever follows the program's name may have been meant for it, so none of that may have been taken for `run`'s own.
fn check_unambiguous(words: &[OsString], program: &Path, args: &[String]) -> Result<()> {
    let before_args = words.strip_suffix(&Vec::from_iter(args.iter().map(OsString::from))[..]);
    ensure!(
        before_args
            .is_some_and(|it| it.ends_with(&[program.into()])
                || it.ends_with(&[program.into(), "--".into()])),
        "a flag after {0} is ambiguous; write `tidewater run FLAGS {0} -- ARGUMENTS`",
        program.display()
    );
    Ok(())
}

/// A shell makes `<(command)` a path to a descriptor of this process. In the job, that would pass for absent.
/// This must come before any file is opened.
fn check_no_descriptor(args: &[String]) -> Result<()> {
    // A word with blanks may be a script, which means descriptors of its own.
    for word in args.iter().filter(|it| !it.contains(char::is_whitespace)) {
        let split = ["/dev/fd/", "/proc/self/fd/"].into_iter().find_map(|it| word.rsplit_once(it));
        let number = split.and_then(|(_, number)| number.parse::<u32>().ok()).filter(|&it| it > 2);
        ensure!(
            !number.is_some_and(|it| Path::new(&format!("/proc/self/fd/{it}")).is_symlink()),
            "{word} names a descriptor that is open only here, as <(COMMAND) does; use a file or \
             --stdin, or run the whole line in the job, with `tidewater run bash -- -c '...'`"
        );
    }
    Ok(())
}

fn parse_every(text: &str) -> Result<Every, ParseUnitError> {
    (text != "never").then(|| parse_duration(text)).transpose().map(Every)
}

fn parse_recovery(text: &str) -> Result<Recovery, &'static str> {
    match text {
        "thread" => Ok(Recovery::Thread),
        "job" => Ok(Recovery::Job),
        _ => Err("write thread or job"),
    }
}

fn parse_variable(text: &str) -> Result<(String, String), String> {
    match text.split_once('=') {
        Some(("", _)) => Err("the variable has no name".into()),
        Some((name, value)) => Ok((name.into(), value.into())),
        None => match env::var(text) {
            Ok(value) => Ok((text.into(), value)),
            Err(VarError::NotPresent) => Err(format!("{text} is not set here; write {text}=VALUE")),
            Err(VarError::NotUnicode(_)) => {
                Err(format!("the value of {text} is not UTF-8; write {text}=VALUE"))
            }
        },
    }
}

#[test]
fn no_word_after_the_program_is_taken_from_it() {
    let is_clear = |line: &str, args: &str| {
        let words = Vec::from_iter(line.split(' ').map(OsString::from));
        let args = Vec::from_iter(args.split_whitespace().map(String::from));
        check_unambiguous(&words, "p".as_ref(), &args).is_ok()
    };
    assert!(is_clear("run -d p", "") && is_clear("run p a", "a"));
    assert!(is_clear("run p -- -d -- a", "-d -- a") && is_clear("run -- p -d", "-d"));
    assert!(!is_clear("run p -d", "") && !is_clear("run p a -n 2", "a"));
    assert!(!is_clear("run p -d -- a", "a") && !is_clear("run p log -- a", "log a"));
}
