//! Lists what a job or a task publishes, and under which names.
//!
//! Invariant: no two files of a job or an array get one name, under any leader. Tasks choose in the order in
//! which they succeeded, which the catalog has, and their files are final by then.

use super::array_names::{ArrayNames, Plan};
use super::client::Result;
use super::publishing::Publisher;
use crate::output::{File, Files, links};
use crate::records::PublishingNotice;
use crate::store::Segment;
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::OnceCell, path::Path, sync::Arc};
use tidewater_model::api::OutputFile;
use tidewater_model::changes::{Change, Edit};
use tidewater_model::objects::{Found, StoreError, Url};
use tidewater_model::output_names::{
    OutputNames, author, gives_orders, may_be_changed, with_suffix,
};
use tidewater_model::{Behaviour, JobRef, ThreadId};

/// How often the store is asked about the folders in one name.
const MOST_ROUNDS: usize = 8;

/// A file, a link or an empty folder that is to be published.
pub(super) struct Output {
    /// Relative to the output folder.
    pub name: String,
    /// Its name in the job's own folders, if it has another in the user's.
    pub unguarded_name: Option<String>,
    pub about: OutputFile,
    pub file: File,
    pub segments: Arc<[Segment]>,
    /// The thread only appended to it, after so many bytes.
    pub appended_at: Option<u64>,
    /// Why it cannot be published.
    pub refusal: Option<String>,
    author: String,
}

impl Output {
    fn is_outside(&self) -> bool {
        self.about.change.is_some() && self.about.name.starts_with('/')
    }

    pub fn add_suffix(&mut self, suffix: &str) {
        self.name = with_file_name(&self.name, |last| with_suffix(last, suffix));
        self.unguarded_name = None;
    }
}

/// Changes the last part of a path.
pub(super) fn with_file_name(path: &str, change: impl FnOnce(&str) -> String) -> String {
    let (folders, last) = path.split_at(path.rfind('/').map_or(0, |at| at + 1));
    format!("{folders}{}", change(last))
}

impl Publisher<'_> {
    /// What this task does about the names of the `earlier` ones, which succeeded before it.
    pub(super) async fn plan(&self, task: u32, earlier: &[u32]) -> Result<Plan> {
        let leader = self.client.leader;
        let new = |ignores_case| ArrayNames::new(ignores_case, self.behaviour < Behaviour::V4);
        let (mut listing, _) = leader.list_files(self.target).await?;
        if listing.array_names.is_none() && !earlier.is_empty() {
            drop(listing);
            let ignores_case = self.client.ignores_case(self.folder).await?;
            (listing, _) = leader.list_files(self.target).await?;
            listing.array_names.get_or_insert_with(|| new(ignores_case));
        }
        // This takes as long as the names are, so the leader's decisions must not wait for it.
        tokio::task::block_in_place(|| {
            let kept = listing.array_names.take();
            let is_kept = kept.is_some();
            let mut names = kept.unwrap_or_else(|| new(false));
            for &task in earlier.iter().chain([&task]).skip(names.tasks()) {
                let mut taken = OutputNames::default();
                let path = |it: &Output| {
                    let parts =
                        taken.choose_for(&it.name, it.about.is_folder, &it.author, |_| false);
                    parts.unwrap_or_default().join("/") + if it.about.is_folder { "/" } else { "" }
                };
                let outputs = self.collect(&listing, Some(task), Arc::new([]));
                names.add(
                    task,
                    &Vec::from_iter(outputs.iter().filter(|it| !it.is_outside()).map(path)),
                );
            }
            let plan = names.plan(task).cloned();
            listing.array_names = is_kept.then_some(names);
            plan.ok_or_else(|| StoreError::Refused("the job has ended".into()))
        })
    }

    /// With the names that they would have if no other task had any.
    pub(super) async fn outputs(&self, task: Option<u32>) -> Result<Vec<Output>> {
        let target = JobRef { task, ..self.target };
        let (listing, segments) = self.client.leader.list_files(target).await?;
        let mut outputs =
            tokio::task::block_in_place(|| self.collect(&listing, task, segments.into()));
        let is_touched = |it: &Change| matches!(&it.edit, Edit::Kept { version, .. } if it.modified_ns.is_some_and(|now| now != version.attributes.time_ns()));
        let touched = listing.other_changes().find(|it| {
            it.task == task
                && !it.name.starts_with('/')
                && it.change.as_ref().is_some_and(is_touched)
        });
        drop(listing);
        if let Some(OutputFile { name, .. }) = touched {
            let text = format!(
                "files of yours that the job only touched, such as {name:?}, are not published; to publish one, write it with `>`"
            );
            self.tell(PublishingNotice::Touched, text).await?;
        }
        if let Some(outside) = outputs.extract_if(.., |it| it.is_outside()).last() {
            let (name, job) = (outside.name, self.target.job);
            let text = format!(
                "what the job left outside its folder, such as {name:?}, is not published; `tidewater fetch {job}` gets it"
            );
            self.tell(PublishingNotice::Outside, text).await?;
        }
        for Output { name, file, .. } in &outputs {
            file.check_size(name).map_err(StoreError::Refused)?;
            OutputNames::default().choose(name, "", |_| false).ok_or_else(|| {
                StoreError::Refused(format!("the name {name:?} leads out of the folder"))
            })?;
        }
        self.guard_names(&mut outputs).await?;
        let is_odd = |it: &&Output| it.about.name.contains(char::is_control);
        if let Some(odd) = outputs.iter().find(is_odd).filter(|_| self.behaviour >= Behaviour::V4) {
            let text = format!(
                "names such as {:?} are not safe to print, so that one is published as {:?}",
                odd.about.name, odd.name
            );
            self.tell(PublishingNotice::Unprintable, text).await?;
        }
        self.check_links(&mut outputs);
        Ok(outputs)
    }

    /// The catalog counts how many are published, so every release keeps this order.
    fn collect(&self, listing: &Files, task: Option<u32>, segments: Arc<[Segment]>) -> Vec<Output> {
        let origin = self.client.leader.decide_at_once(|state| state.origin(self.target.job));
        let folder = origin.map_or_else(|| links::JOB_FOLDER.into(), |it| it.folder);
        let mut seen = BTreeSet::new();
        let mut output = |about: OutputFile, file: File| {
            // A task's first file of a name goes by the task alone, since another thread may write it in the next run.
            let is_first = task.is_some()
                && self.behaviour >= Behaviour::V3
                && seen.insert(about.name.clone());
            Output {
                name: about.name.clone(),
                unguarded_name: None,
                author: author(task, if is_first { 0 } else { about.thread }),
                appended_at: match about.change {
                    Some(Change { edit: Edit::Appended { at }, .. }) => Some(at),
                    _ => None,
                },
                refusal: None,
                about,
                file,
                segments: segments.clone(),
            }
        };
        let mut outputs = Vec::new();
        for (thread, name, (real_name, file)) in listing.to_publish(task, &folder) {
            let describe = |name| listing.describe((task, ThreadId(thread)), name, file);
            let about = OutputFile { mode: describe(real_name).mode, ..describe(name) };
            outputs.push(output(about, file.clone()));
        }
        let is_current = self.behaviour >= Behaviour::V4;
        let folders =
            listing.empty_folders_of(task).filter(|_| is_current || self.folder.bucket().is_none());
        let links = listing.other_links_of(task, &folder).filter(|_| is_current);
        outputs.extend(folders.chain(links).map(|about| output(about, File::default())));
        if is_current {
            outputs.sort_by_cached_key(|it| may_be_changed(&it.name));
        }
        outputs
    }

    /// Each link says where it ended in the job. It is made to lead there, or refused.
    fn check_links(&self, outputs: &mut [Output]) {
        let renamed = outputs.iter().filter(|it| it.name != it.about.name);
        let renamed = BTreeMap::from_iter(
            renamed.map(|it| ((it.about.thread, it.about.name.clone()), it.name.clone())),
        );
        for Output { name, about, refusal, .. } in outputs {
            let Some(end) = &about.link else { continue };
            let inside = format!("{end}/");
            let mut below = renamed.range((about.thread, inside.clone())..).take_while(
                |((thread, given), _)| *thread == about.thread && given.starts_with(&inside),
            );
            let could_give_orders =
                |part: &str| part.starts_with('.') || part.to_lowercase().ends_with(".git");
            let why = if self.folder.bucket().is_some() {
                "S3 has no links, and it leads to no file that its thread wrote"
            } else if end.starts_with('/') {
                "it leads out of the job's folder"
            } else if end.split('/').any(could_give_orders) {
                "it leads to a hidden name, or to a repository"
            } else if below.any(|(_, name)| !name.starts_with(&inside) || name.contains(".thread-"))
            {
                "it would show another thread's files"
            } else {
                about.link = Some(links::relative_path(name, end));
                continue;
            };
            *refusal = Some(format!("the link {:?} is left out, since {why}", about.name));
        }
    }

    /// Keeps the files from giving orders, and from each other. In a home folder, any dot file could give them.
    async fn guard_names(&self, outputs: &mut [Output]) -> Result<()> {
        let (mut is_users, mut names) = (BTreeMap::new(), Vec::new());
        let ignores_case = tokio::task::block_in_place(|| differ_only_in_case(outputs))
            && self.client.ignores_case(self.folder).await?;
        for _ in 0..MOST_ROUNDS {
            let unknown;
            (names, unknown) =
                tokio::task::block_in_place(|| self.guard_with(outputs, &is_users, ignores_case));
            if unknown.is_empty() {
                break;
            }
            for folder in unknown {
                let found = self.look(&self.url_of(&folder)?.into_folder()).await?;
                is_users.insert(
                    folder,
                    matches!(found, Found::Folder { is_users: true } | Found::Hidden),
                );
            }
        }
        for (output, name) in outputs.iter_mut().zip(names) {
            if name != output.name && self.behaviour >= Behaviour::V4 {
                let [in_jobs, in_users] = [false, true].map(|is_users| {
                    OutputNames::default()
                        .choose(&output.name, "", |_| is_users)
                        .map(|it| it.join("/"))
                });
                let is_guarded =
                    |it: &String| Some(it) != in_users.as_ref() && !name.starts_with(it);
                output.unguarded_name = in_jobs.filter(is_guarded);
            }
            output.name = name;
        }
        Ok(())
    }

    /// Also returns each name's first folder that had to be taken for the user's, for want of knowing.
    fn guard_with(
        &self,
        outputs: &[Output],
        known: &BTreeMap<String, bool>,
        ignores_case: bool,
    ) -> (Vec<String>, BTreeSet<String>) {
        let (mut names, mut unknown) = (OutputNames::new(ignores_case), BTreeSet::new());
        // S3 has no folders, and no shell looks there. 0.2.0 guarded none, and its jobs keep to that.
        let guards_folders = self.folder.bucket().is_none() && self.behaviour >= Behaviour::V3;
        let guard = |output: &Output| {
            let first_unknown = OnceCell::new();
            let is_users = |folder: &Path| {
                let name = output.name.split('/').nth(folder.iter().count());
                // 0.3.0 went by the folder alone.
                let name = name.filter(|_| self.behaviour >= Behaviour::V4);
                let folder = folder.to_string_lossy();
                guards_folders
                    && (name.is_some_and(gives_orders)
                        || known.get(&*folder).copied().unwrap_or_else(|| {
                            first_unknown.get_or_init(|| folder.into_owned());
                            true
                        }))
            };
            let parts =
                names.choose_for(&output.name, output.about.is_folder, &output.author, is_users);
            unknown.extend(first_unknown.into_inner());
            parts.expect("it was checked").join("/")
        };
        (outputs.iter().map(guard).collect(), unknown)
    }

    pub(super) fn url_of(&self, name: &str) -> Result<Url> {
        self.folder.join(name).map_err(StoreError::Refused)
    }
}

/// Whether any two of their names do.
fn differ_only_in_case(outputs: &[Output]) -> bool {
    let mut spellings = BTreeMap::new();
    let mut names = outputs.iter().map(|it| &it.name);
    names.any(|name| *spellings.entry(name.to_lowercase()).or_insert(name) != name)
}
