//! Applies a job's changes on this machine, as its native run would have.
//!
//! | file | does |
//! |---|---|
//! | [`roots`], [`item`] | where each of the job's paths belongs, and what a change is |
//! | [`silent_edits`], [`repositories`], [`git_state`], [`unfinished`], [`plan`], [`guards`], [`renames`], [`links`] | decide, from what they are told of the disk, on [`steps`] and [`notices`] |
//! | [`apply`], [`appends`], [`mending`], [`linking`], [`dating`] | carry those out, through [`disk`], [`draft`] and [`ownership`] |
//!
//! Invariants: nothing that has changed since the job was submitted is replaced or removed, unless the user asked for that.
//! Nothing is changed outside the folders that the user named. A fetch that is repeated changes nothing, and one that was
//! interrupted is finished. It succeeds only once every file, and the name that leads to it, is safe on the disk.

mod appends;
mod apply;
mod dating;
mod disk;
mod draft;
mod earlier;
mod git_state;
mod guards;
mod item;
mod linking;
mod links;
mod mending;
mod notices;
mod ownership;
mod plan;
mod renames;
mod repositories;
mod roots;
mod silent_edits;
mod steps;
#[cfg(test)]
mod tests;
mod unfinished;

use crate::show;
use anyhow::{Context, Result, ensure};
use apply::Applier;
use dating::Dating;
use disk::Disk;
use item::{Found, Item, Survey};
use notices::Notice;
use roots::Roots;
use rustix::fs::{MemfdFlags, memfd_create};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use tidewater_client::{Client, Error, sharing::Policy};
use tidewater_model::api::{
    DEFAULT_TENANT, JobFilter, JobInfo, JobState, OutputFile, STATUS_TIDEWATER_FAILED,
};
use tidewater_model::changes::{Change, Edit, Origin};
use tidewater_model::workspace::JOB_LINK;
use tidewater_model::workspace::SCRATCH_FOLDERS;

const STATUS_LOST: u16 = 410;
/// A job's reason says this if its program chose its status.
const OWN_EXIT: &str = ": exited with status ";
/// And one of these if it was stopped for want of a file.
const UNSENT: [&str; 2] = [", which was not sent", ", which cannot be sent"];

#[derive(clap::Args)]
#[group(id = "destination")]
pub struct Destination {
    /// Where to put what the job wrote in its working folder [default: .]
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    /// A file or folder where the job's changes are applied, even outside the working folder; may be repeated
    #[arg(long, value_name = "PATH")]
    pub apply_in: Vec<PathBuf>,
    // This keeps the job's own names for its files. It is off because it destroys local files. Turn it on when those are
    // an earlier run's, and can go. See journal/change-sets.md.
    /// Also replace files that the job did not see, instead of writing NAME.job-ID beside them
    #[arg(long)]
    overwrite: bool,
    // This keeps a stopped job's work in place. It is off because the next run may take a half-written file for a result.
    // Turn it on for a program that goes on from what it has left. See journal/change-sets.md.
    /// Apply the changes of a job that was stopped before it could clean up, instead of saving its files aside
    #[arg(long)]
    partial: bool,
}

/// How a fetch has left the folders where the job ran.
#[derive(Default)]
#[must_use]
pub struct Applied {
    is_any_withheld: bool,
}

impl Applied {
    pub fn check(self) -> Result<()> {
        ensure!(
            !self.is_any_withheld,
            "some of the job's changes were not applied, so your files are not as a native run would have left them"
        );
        Ok(())
    }
}

impl Destination {
    fn dir(&self) -> &Path {
        self.output_dir.as_deref().unwrap_or(".".as_ref())
    }

    /// The real paths in scratch folders that the user has named for results. To save results in `/tmp` is not to ask for all scratch.
    pub fn named(&self) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::from_iter(self.output_dir.as_deref().map(real_path).transpose()?);
        paths.retain(|it| !SCRATCH_FOLDERS.iter().any(|top| it == Path::new(top)));
        for path in &self.apply_in {
            paths.push(real_path(path)?);
        }
        paths.retain(|it| SCRATCH_FOLDERS.iter().any(|top| it.starts_with(top)));
        Ok(paths)
    }

    /// Catches a folder that can never be made, before a job is run for nothing. One that is only
    /// read-only passes, since the job may write no file.
    pub fn check(&self) -> Result<()> {
        let named = self.apply_in.iter().filter_map(|it| Some((it.parent()?, "--apply-in")));
        for (dir, flag) in named.chain([(self.dir(), "--output-dir")]) {
            if let Some(found) = dir.ancestors().find(|path| path.exists()) {
                ensure!(found.is_dir(), "{} is not a folder; give another {flag}", found.display());
            }
        }
        Ok(())
    }

    /// As [`Self::fetch`], without the jobs that it ran after.
    fn fetch_one(
        &self,
        client: &Client,
        job: &JobInfo,
        is_own: bool,
        paths: &mut Vec<PathBuf>,
        ledger: &mut earlier::Ledger,
    ) -> Result<Applied> {
        let (files, whole) = match client.changes(job.reference(), false) {
            Err(loss @ Error::Refused { status: STATUS_LOST, .. }) => {
                (client.changes(job.reference(), true)?, Err(loss))
            }
            files => (files?, Ok(())),
        };
        if files.is_empty() {
            return Ok(whole.map(|()| Applied::default())?);
        }
        let (mut roots, disk) = self.survey(client, job, is_own)?;
        let (count, mut items, mut failures) = (files.len(), Vec::new(), Vec::new());
        for file in files {
            let about = format!("{:?} of thread {}", file.name, file.thread);
            match Item::new(file, &roots.output.seen) {
                Some(item) => items.push(item),
                None => failures.push(format!("{about}: its name leads out of the folder")),
            }
        }
        ledger.begin(&mut items, &mut roots, &disk);
        if !job.state.has_ended() {
            // Another thread may yet change the same file.
            items.retain(|it| it.change.was.is_none() && !it.is_append());
        }
        let is_whole = whole.is_ok()
            && job.state.has_ended()
            && job.undelivered_threads == 0
            && !ledger.lacks_earlier_changes;
        linking::pass_over_other_fetches(&mut items, &disk);
        let mut unapplied = silent_edits::disown(&mut items, ledger.origin.taken_ns, &roots, &disk);
        let about = (client, job, &ledger.origin);
        unapplied.extend(self.withhold(about, is_whole, &mut items, &mut roots, &disk)?);
        item::share_modes(&mut items);
        let ledgers = tidewater_client::state_folder("appends");
        let dating = Dating::resume(ledgers.as_deref(), &roots, &disk);
        let mut plan = plan::plan(&items, &roots, &disk);
        plan.notices.append(&mut unapplied);
        plan.failures.append(&mut failures);
        let download =
            |file: &OutputFile, to: &Path| Ok(client.download(job.reference(), file, to)?);
        let (overwrite, done) = (self.overwrite, Default::default());
        let mut applier =
            Applier { roots: &roots, disk, download: &download, ledgers, dating, overwrite, done };
        let applied = applier.apply(plan, &items);

        let shown = |path: &Path| match path.strip_prefix(&roots.output.local) {
            Ok(rest) => self.dir().join(rest),
            Err(_) => path.into(),
        };
        let done = applier.done;
        let notices =
            notices::lines(&done.notices, |it| shown(it).display().to_string(), overwrite);
        notices.iter().chain(&done.failures).for_each(show::note);
        let listed = items.iter().filter(|it| !it.is_folder() || it.file.is_folder);
        let places = listed.filter_map(|it| done.places.get(&(it.author(), it.path.clone())));
        paths.extend(
            BTreeSet::from_iter(places)
                .into_iter()
                .filter(|it| it.symlink_metadata().is_ok())
                .map(|it| shown(it)),
        );
        applied?;
        whole?;
        let failures = done.failures.len();
        ensure!(failures == 0, "{failures} of the job's {count} files could not be copied");
        let is_any_withheld = {
            let was_applied = ledger.was_applied();
            let is_due = |it: &Path| roots.is_original(it) && !was_applied(it);
            let home = std::env::home_dir().and_then(|it| it.canonicalize().ok());
            (done.notices.iter())
                .filter(|it| !home.as_ref().is_some_and(|home| it.is_about_dot_file_of(home)))
                .any(|it| it.withholds(&roots, is_due))
        };
        ledger.note_blocked(&done.notices, &items, &roots);
        ledger.finish(&items, (&roots, &applier.disk, &done.places), is_any_withheld);
        Ok(Applied { is_any_withheld })
    }

    /// Makes harmless whatever cannot be applied as it stands, and says so. `is_whole` if no change is missing.
    fn withhold(
        &self,
        (client, job, origin): (&Client, &JobInfo, &Origin),
        is_whole: bool,
        items: &mut Vec<Item>,
        roots: &mut Roots,
        disk: &Disk,
    ) -> Result<Vec<Notice>> {
        let read = |item: &Item| {
            let copy = std::fs::File::from(memfd_create("copy", MemfdFlags::CLOEXEC)?);
            client.download(job.reference(), &item.file, &disk::path_of(&copy))?;
            let is_file = matches!(disk.found(&item.path), Found::File(_));
            let theirs = is_file.then(|| std::fs::read(&item.path).unwrap_or_default());
            Ok((std::fs::read(disk::path_of(&copy))?, theirs))
        };
        let broken = broken_tasks(client, job)?;
        let interrupted = items.iter().filter(|it| it.change.is_interrupted && !self.partial);
        let interrupted = BTreeSet::from_iter(interrupted.map(|it| it.file.task));
        // Copies in another folder are taken for nothing.
        let is_interrupted =
            |it: &Item| interrupted.contains(&it.file.task) && roots.is_original(&it.path);
        let is_finished =
            |it: &Item| is_whole && !broken.contains_key(&it.file.task) && !is_interrupted(it);
        repositories::drop_refreshed_indexes(items, &read)?;
        let mut earlier = Vec::new();
        if items.iter().any(|it| repositories::is_history(&it.path)) {
            for id in &origin.earlier {
                earlier.extend(earlier::changes_of(client, id)?);
            }
        }
        let has_moved_on = |top: &Path| {
            !self.overwrite && git_state::has_moved_on(top, items, &earlier, origin.taken_ns, disk)
        };
        let in_git = repositories::judge(items, is_finished, has_moved_on, roots, disk, &read)?;
        let is_unfinished =
            |it: &Item| !is_finished(it) || in_git.refused_tasks.contains(&it.file.task);
        let has_refused = items.iter().any(|it| is_finished(it) && is_unfinished(it));
        // A task that is withheld changes no other repository either.
        let mut harmless = in_git.harmless.clone();
        harmless
            .retain(|top| !items.iter().any(|it| it.path.starts_with(top) && is_unfinished(it)));
        let was_interrupted = items.iter().any(is_interrupted);
        let mut notices = unfinished::disarm(items, is_unfinished, roots);
        let lacked_a_file = |it: &Item| broken.get(&it.file.task) == Some(&true);
        let aside =
            unfinished::set_aside(items, |it| lacked_a_file(it) || is_interrupted(it), roots);
        notices.extend(aside.map(|folder| match was_interrupted && broken.is_empty() {
            true => Notice::Interrupted { folder, job: roots.job },
            false => Notice::SetAside(folder),
        }));
        notices.extend(has_refused.then_some(Notice::ChangedRepository));
        roots.repositories = harmless;
        Ok(notices)
    }

    fn survey(&self, client: &Client, job: &JobInfo, is_own: bool) -> Result<(Roots, Disk)> {
        let (output, origin) = (real_path(self.dir())?, client.origin(job.id)?);
        let mut named: Vec<_> =
            self.apply_in.iter().map(|it| real_path(it)).collect::<Result<_>>()?;
        let mut disk = Disk::default();
        let Some(origin) = origin else {
            return Ok((Roots::new(job.reference(), JOB_LINK.as_ref(), false, &output, &[]), disk));
        };
        let working = Path::new(&origin.folder);
        let is_plain = item::is_plain(working) || working == Path::new("/");
        ensure!(is_plain, "the job names {working:?} as its working folder");
        let is_own =
            is_own || client.cluster()?.tenant.as_deref().unwrap_or(DEFAULT_TENANT) == job.tenant;
        let inputs = origin.inputs.iter().filter(|_| is_own).map(PathBuf::from);
        let readable = Vec::from_iter(inputs.chain(named.clone()));
        let trusted = if is_own { Some(working) } else { named.first().map(|it| &**it) };
        disk.policy = trusted.map(|folder| Policy::gather(folder, &readable, &[]));
        named.extend(
            (self.output_dir.is_some() && is_own && !output.starts_with(working))
                .then(|| output.clone()),
        );
        let named = Vec::from_iter(named.into_iter().map(|it| (it.clone(), it.is_dir())));
        Ok((Roots::new(job.reference(), working, is_own, &output, &named), disk))
    }
}

/// Those that Tidewater ended, each with whether that was for want of a file. A plain job is the task `None`.
fn broken_tasks(client: &Client, job: &JobInfo) -> Result<BTreeMap<Option<u32>, bool>> {
    let all = match job.tasks {
        Some(_) if job.state != JobState::Succeeded => {
            client.tasks(job.id, &JobFilter { state: Some(JobState::Failed), ..<_>::default() })?
        }
        _ => vec![job.clone()],
    };
    let broken = all.into_iter().filter_map(|it| {
        let reason = it.reason.filter(|it| !it.contains(OWN_EXIT))?;
        let lacked_a_file = UNSENT.iter().any(|it| reason.contains(it));
        (lacked_a_file || it.exit_status == Some(STATUS_TIDEWATER_FAILED))
            .then_some((it.task, lacked_a_file))
    });
    Ok(broken.collect())
}

/// Says what publishing has left out, if anything. `fetch` still gets it.
pub fn unpublished(client: &Client, job: &JobInfo) -> Result<Option<String>> {
    let all = client.changes(job.reference(), false)?;
    let is_left_out = |it: &&OutputFile| {
        let is_local = |change: &Change| matches!(change.edit, Edit::Removed | Edit::Kept { .. });
        it.name.starts_with('/') || it.change.as_ref().is_some_and(is_local)
    };
    Ok(all.iter().find(is_left_out).map(|it| it.name.clone()))
}

/// The part that does not exist yet is taken as it is written.
fn real_path(dir: &Path) -> Result<PathBuf> {
    let mut real = PathBuf::new();
    for part in std::path::absolute(dir).with_context(|| dir.display().to_string())?.components() {
        real = links::step(real, part);
        real = real.canonicalize().unwrap_or(real);
    }
    Ok(real)
}

pub fn check_complete(job: &JobInfo) -> Result<()> {
    ensure!(
        job.undelivered_threads == 0,
        "{} threads of job {} had files that could not be delivered, so those are missing or cut short",
        job.undelivered_threads,
        job.id
    );
    Ok(())
}
