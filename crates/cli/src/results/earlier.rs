//! Applies a job together with those that it ran after.
//!
//! Invariant: a job's change to a path is applied after those that it saw there, and applying those again undoes none of it.

use super::item::{Found, Item, Survey};
use super::notices::Notice;
use super::steps::Places;
use super::{Applied, Destination, disk::Disk, real_path, repositories, roots::Roots};
use crate::show;
use anyhow::{Result, bail};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use tidewater_client::{Client, FetchRecord, relinks};
use tidewater_model::JobId;
use tidewater_model::api::{JobInfo, JobState};
use tidewater_model::changes::{Base, Edit, Origin};

/// What one fetch of one job knows of the others.
#[derive(Default)]
pub(super) struct Ledger {
    pub origin: Origin,
    /// A job that it ran after was removed before its changes were applied here.
    pub lacks_earlier_changes: bool,
    /// `None` unless what is being fetched has ended.
    job: Option<JobId>,
    /// Only this task is being fetched. It heeds what was done for its array, but the other tasks may yet change the same paths.
    task: Option<u32>,
    /// It has one rank, is no array, and has succeeded. So any files that it publishes have their own names.
    is_lone_success: bool,
    record: Option<FetchRecord>,
    /// The folders that are left as they are.
    skipped: BTreeSet<PathBuf>,
    /// The job whose fetch applies this one first.
    later: Option<JobId>,
    /// If there are any, only the files at these paths are applied, and replace what is there.
    overwritten: BTreeSet<PathBuf>,
    /// The job changes nothing but in the folders where it is being applied.
    is_everywhere: bool,
    /// The paths at which the job replaced or removed something.
    replaced: Vec<PathBuf>,
    /// What was there as this fetch began, where another has left a file of the job's.
    before: BTreeMap<PathBuf, Found>,
}

impl Ledger {
    /// Waits for any other fetch of the job, and takes out what must not be applied again.
    pub fn begin(&mut self, items: &mut Vec<Item>, roots: &mut Roots, disk: &Disk) {
        self.is_everywhere = items.iter().all(|it| roots.is_original(&it.path));
        self.disown_edited(items, roots, disk);
        let is_retry = !self.overwritten.is_empty();
        items.retain(|it| {
            let has_bytes = it.change.edit == Edit::Written || it.is_append();
            !is_retry || has_bytes && self.overwritten.contains(&it.path)
        });
        // Without it, a later job is shown this one's changes as they were delivered.
        let job = self.job.filter(|_| !roots.originals().is_empty());
        self.record = job.and_then(|job| FetchRecord::lock(job).ok());
        let Some(record) = &self.record else { return items.retain(|_| !is_retry) };
        let left = job.into_iter().flat_map(|it| FetchRecord::files_of(it).into_keys());
        self.before = left.map(|it| (it.clone(), disk.found(&it))).collect();
        let (superseded, applied) = (record.superseded(), record.applied());
        let done = record.done().into_iter().filter(|it| roots.is_original(it));
        roots.done = done.map(Into::into).collect();
        // Git has gone on from there.
        let is_in_git = |path: &Path| {
            let has_it = |top| is_in(&applied, top) && !disk.names_in(top).is_empty();
            repositories::top_of(path).is_some_and(has_it)
        };
        let is_done = |path: &Path| {
            superseded.contains(path)
                || is_in(&self.skipped, path)
                || is_in_git(path)
                || is_retry && roots.done.contains(path)
        };
        items.retain(|it| !(roots.is_original(&it.path) && is_done(&it.path)));
        let published = record.published_in();
        let is_published = |it: &Item| {
            is_in(&published, &it.path)
                && matches!(disk.found(&it.path), Found::File(now) if now.bytes >= it.file.bytes)
        };
        items.retain(|it| {
            !(self.is_lone_success
                && it.is_append()
                && roots.is_original(&it.path)
                && is_published(it))
        });
    }

    /// A job knows an earlier one's file only by its size and time, which an edit may keep. So where that is not as a fetch
    /// has left it, the change is made to begin from a version that no file has.
    fn disown_edited(&self, items: &mut [Item], roots: &Roots, disk: &Disk) {
        let ids = self.origin.earlier.iter().flat_map(|it| it.parse());
        let all = Vec::from_iter(ids.map(FetchRecord::files_of));
        for item in items.iter_mut().filter(|it| !it.is_append() && !it.is_only_stamped()) {
            let mut left = all.iter().filter_map(|it| it.get(&item.path)).peekable();
            if let Some(Base::File(then)) = &mut item.change.was
                && then.is_earlier()
                && left.peek().is_some()
                && roots.is_original(&item.path)
                && let Found::File(now) = disk.found(&item.path)
                && !left.any(|&ns| {
                    ns == 0 || ns == now.changed_ns || relinks::is_only_linked_since(&now, ns)
                })
            {
                then.changed_ns = i64::MAX;
            }
        }
    }

    /// Whether an earlier fetch has left this path as the job did, so that whatever is there now came afterwards.
    pub fn was_applied(&self) -> impl Fn(&Path) -> bool {
        let applied = self.record.as_ref().map(FetchRecord::applied).unwrap_or_default();
        move |path| is_in(&applied, path)
    }

    /// These notices advise `--overwrite`, which its user will give to the later job's fetch.
    /// That renames nothing, so it must not replace a file that the job meant to keep under another name.
    pub fn note_blocked(&mut self, notices: &[Notice], items: &[Item], roots: &Roots) {
        let renamed = BTreeSet::from_iter(items.iter().filter_map(|it| Some(it.source()?.0)));
        let blocked = notices.iter().filter_map(|it| match it {
            Notice::InTheWay { seen, .. } if !renamed.contains(&**seen) => Some(seen.clone()),
            _ => None,
        });
        let is_plain = |it: &PathBuf| roots.is_original(it) && repositories::top_of(it).is_none();
        if let Some((record, later)) = self.record.as_mut().zip(self.later) {
            _ = record.note_blocked(later, &Vec::from_iter(blocked.filter(is_plain)));
        }
    }

    pub fn finish(
        &mut self,
        items: &[Item],
        (roots, disk, places): (&Roots, &Disk, &Places),
        is_any_withheld: bool,
    ) {
        let done =
            items.iter().filter(|it| roots.is_original(&it.path) && is_done(it, disk, places));
        let done = Vec::from_iter(done.map(|it| it.path.clone()));
        let left = done.iter().filter_map(|path| match disk.found(path) {
            found if self.before.get(path) == Some(&found) => None,
            // A change to any of its other names moves that time too.
            Found::File(it) => Some((&**path, if it.links > 1 { 0 } else { it.changed_ns })),
            _ => None,
        });
        _ = self.record.as_mut().map(|it| it.note_files(&left.collect()));
        let replacing = items.iter().filter(|it| it.change.was.is_some());
        let replacing = replacing.filter(|it| !(it.is_folder() && it.is_only_stamped()));
        let replacing = replacing.filter(|it| roots.is_original(&it.path));
        self.replaced = replacing.map(|it| it.path.clone()).collect();
        let folders = if self.is_everywhere { vec!["/".into()] } else { roots.originals() };
        _ = self.record.take().map(|mut it| match self.task {
            Some(task) => it.finish_task(task, &[folders, roots.originals()].concat()),
            None => it.finish(&folders, &done, is_any_withheld || !self.overwritten.is_empty()),
        });
    }
}

/// Whether the change has been made, at its own path.
fn is_done(item: &Item, disk: &Disk, places: &Places) -> bool {
    let (change, found) = (&item.change, || disk.found(&item.path));
    let has_its_mode = |mode| mode & 0o1777 == u32::from(change.mode);
    match (&change.edit, &change.was) {
        (Edit::Removed, _) => found() == Found::Absent,
        (Edit::Folder, _) => matches!(found(), Found::Folder(it) if has_its_mode(it.mode)),
        (_, Some(Base::File(then))) if item.is_only_stamped() => {
            found().as_kept(then, change).is_some_and(|it| has_its_mode(it.attributes.mode))
        }
        _ => places.get(&(item.author(), item.path.clone())) == Some(&item.path),
    }
}

fn is_in(folders: &BTreeSet<impl AsRef<Path>>, path: &Path) -> bool {
    folders.iter().any(|it| path.starts_with(it))
}

/// All that a job has changed. Nothing, if it has been removed.
pub(super) fn changes_of(client: &Client, id: &str) -> Result<Vec<Item>> {
    let Some(origin) = client.origin(id)? else { return Ok(Vec::new()) };
    let files = client.changes(id, true)?.into_iter();
    Ok(files.filter_map(|it| Item::new(it, origin.folder.as_ref())).collect())
}

impl Destination {
    /// Adds the path of each file, link and empty folder to `paths`. `is_own` if this process submitted the job.
    pub fn fetch(
        &self,
        client: &Client,
        job: &JobInfo,
        is_own: bool,
        paths: &mut Vec<PathBuf>,
    ) -> Result<Applied> {
        let origin = client.origin(job.id)?.unwrap_or_default();
        let (mut is_any_withheld, mut lacks_earlier_changes) = (false, false);
        if !origin.earlier.is_empty() && job.state.has_ended() && job.started_at.is_some() {
            let (roots, _) = self.survey(client, job, is_own)?;
            for id in origin.earlier.iter().filter(|_| !roots.originals().is_empty()) {
                let mut overwritten = FetchRecord::blocked_of(id.parse()?, job.id);
                overwritten.retain(|it| self.overwrite && roots.is_original(it));
                if !overwritten.is_empty()
                    && let Some(origin) = client.origin(id)?
                {
                    let ledger =
                        Ledger { origin, overwritten, lacks_earlier_changes, ..Ledger::default() };
                    is_any_withheld |=
                        self.fetch_earlier(client, id, ledger, job, &roots, is_own)?;
                }
                let skipped = FetchRecord::folders_of(id.parse()?, i64::MAX);
                if roots.originals().iter().all(|it| is_in(&skipped, it)) {
                    continue;
                } else if let Some(origin) = client.origin(id)? {
                    let ledger =
                        Ledger { origin, skipped, lacks_earlier_changes, ..Ledger::default() };
                    is_any_withheld |=
                        self.fetch_earlier(client, id, ledger, job, &roots, is_own)?;
                } else {
                    lacks_earlier_changes = true;
                    show::note(format_args!(
                        "job {id}, which came first, was removed before it was fetched here, so its files are missing"
                    ));
                }
            }
        }
        let ledger = Ledger { origin, lacks_earlier_changes, ..Ledger::default() };
        is_any_withheld |= self.fetch_noting(client, job, ledger, is_own, paths)?.is_any_withheld;
        Ok(Applied { is_any_withheld })
    }

    /// Applies it in those of the `later` job's folders that have yet to have it. Says whether it withheld a change.
    fn fetch_earlier(
        &self,
        client: &Client,
        id: &str,
        mut ledger: Ledger,
        later: &JobInfo,
        roots: &Roots,
        is_own: bool,
    ) -> Result<bool> {
        ledger.later = Some(later.id);
        let (skipped, named) = (&ledger.skipped, roots.originals());
        let (job, folder) = (client.job(id)?, PathBuf::from(&ledger.origin.folder));
        if job.state != JobState::Succeeded {
            return Ok(false);
        } else if real_path(&folder)? != folder || !named.iter().any(|it| folder.starts_with(it)) {
            let is_due = |it: &Item| roots.is_original(&it.path) && !is_in(skipped, &it.path);
            let due = changes_of(client, id)?.into_iter().filter(is_due);
            let due = BTreeMap::from_iter(due.map(|it| (it.path.clone(), it.is_folder())));
            let meets = |it: &Item| due.get(&it.path).is_some_and(|&was| !(was && it.is_folder()));
            if let Some(item) = changes_of(client, &later.id.to_string())?.into_iter().find(meets) {
                bail!(
                    "job {id} changed {} first, and has not been applied there; fetch that job in {1}, or give --apply-in {1}",
                    item.path.display(),
                    folder.display()
                );
            }
            return Ok(false);
        }
        let is_here = folder == real_path(self.dir())?;
        let apply_in = named.into_iter().filter(|it| *it != folder).collect();
        let output_dir = if is_here { self.output_dir.clone() } else { Some(folder) };
        let overwrite = !ledger.overwritten.is_empty();
        let there = Self { output_dir, apply_in, overwrite, partial: false };
        let mut paths = Vec::new();
        let applied = there.fetch_noting(client, &job, ledger, is_own, &mut paths)?;
        if !paths.is_empty() {
            show::note(format_args!("the changes of job {id}, which came first, are applied too"));
        }
        Ok(applied.is_any_withheld)
    }

    fn fetch_noting(
        &self,
        client: &Client,
        job: &JobInfo,
        mut ledger: Ledger,
        is_own: bool,
        paths: &mut Vec<PathBuf>,
    ) -> Result<Applied> {
        (ledger.job, ledger.task) = (job.state.has_ended().then_some(job.id), job.task);
        ledger.is_lone_success = job.state == JobState::Succeeded
            && job.ranks == 1
            && job.task.is_none()
            && job.tasks.is_none();
        let applied = self.fetch_one(client, job, is_own, paths, &mut ledger)?;
        let earlier = ledger.origin.earlier.iter().filter(|_| !ledger.replaced.is_empty());
        for id in earlier.flat_map(|it| it.parse()) {
            _ = FetchRecord::lock(id).and_then(|mut it| it.supersede(&ledger.replaced));
        }
        Ok(applied)
    }
}
