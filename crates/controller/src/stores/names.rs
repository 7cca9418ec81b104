//! Chooses the names under which files are published.
//!
//! Invariant: no two files of a job or an array get one name, under any leader. Tasks choose in the order in
//! which they succeeded, which the catalog has, and their files are final by then.

use super::claims::Claim;
use super::client::Result;
use super::publishing::Publisher;
use crate::output::Files;
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::OnceCell, path::Path};
use tidewater_model::objects::{Maker, StoreError, Url};
use tidewater_model::output_names::{OutputNames, author, with_suffix};

/// How often the store is asked about one name, whatever it answers.
const MOST_ROUNDS: usize = 8;

#[derive(Default)]
pub struct PublishedNames {
    taken: OutputNames,
    /// For each task that has chosen, in the order of its files. `None` for a name that leads out of the folder.
    chosen: BTreeMap<Option<u32>, Vec<Option<String>>>,
}

impl Files {
    /// `earlier` are the tasks that succeeded before this one.
    pub fn published_names(&mut self, earlier: &[u32], task: Option<u32>) -> Vec<Option<String>> {
        let PublishedNames { mut taken, mut chosen } = std::mem::take(&mut self.published);
        for task in earlier.iter().copied().map(Some).chain([task]).skip(chosen.len()) {
            let choose = |(thread, name, _)| {
                Some(taken.choose(name, &author(task, thread), |_| false)?.join("/"))
            };
            chosen.insert(task, self.of_task(task).map(choose).collect());
        }
        self.published = PublishedNames { taken, chosen };
        self.published.chosen[&task].clone()
    }
}

/// The names that one file comes with.
pub(super) struct Wish {
    pub thread: u64,
    pub own: String,
    pub among_tasks: String,
}

/// Where one file may go, relative to the output folder.
pub(super) struct Name {
    thread: u64,
    /// If its task were the only one.
    alone: String,
    pub among_tasks: String,
}

/// Whose the file is that a store has under some name.
#[derive(PartialEq)]
enum Owner {
    NoTask,
    ThisTask,
    /// Or it cannot be told.
    Another,
}

impl Publisher<'_> {
    /// Keeps the files from giving orders in the user's own folders.
    pub(super) async fn guard_names(&self, files: &[Wish]) -> Result<Vec<Name>> {
        let (mut is_users, mut names) = (BTreeMap::new(), Vec::new());
        let ignores_case = tokio::task::block_in_place(|| differ_only_in_case(files))
            && self.client.ignores_case(self.folder).await?;
        for _ in 0..MOST_ROUNDS {
            let unknown;
            (names, unknown) =
                tokio::task::block_in_place(|| self.guard_with(files, &is_users, ignores_case));
            if unknown.is_empty() {
                break;
            }
            for folder in unknown {
                let maker = self.maker(&self.url_of(&folder)?).await?;
                is_users.insert(folder, matches!(maker, Maker::Unknown { .. } | Maker::Hidden));
            }
        }
        Ok(names)
    }

    /// Also returns each name's first folder that had to be taken for the user's, for want of knowing.
    fn guard_with(
        &self,
        files: &[Wish],
        known: &BTreeMap<String, bool>,
        ignores_case: bool,
    ) -> (Vec<Name>, BTreeSet<String>) {
        let (mut alone, mut among_tasks, mut unknown) =
            (OutputNames::new(ignores_case), OutputNames::new(ignores_case), BTreeSet::new());
        // S3 has no folders, and no shell looks there. 8d25f939 guarded none, and its jobs keep to that.
        let guards_folders = self.folder.bucket().is_none()
            && !self.client.leader.decide_at_once(|state| state.predates_marks(self.job));
        let mut guard = |names: &mut OutputNames, name: &str, thread| {
            let first_unknown = OnceCell::new();
            let is_users = |folder: &Path| {
                let folder = folder.to_string_lossy();
                guards_folders
                    && known.get(&*folder).copied().unwrap_or_else(|| {
                        first_unknown.get_or_init(|| folder.into_owned());
                        true
                    })
            };
            let parts = names.choose(name, &author(self.target.task, thread), is_users);
            unknown.extend(first_unknown.into_inner());
            parts.expect("it was chosen once before").join("/")
        };
        let names = Vec::from_iter(files.iter().map(|wish| Name {
            thread: wish.thread,
            alone: guard(&mut alone, &wish.own, wish.thread),
            among_tasks: guard(&mut among_tasks, &wish.among_tasks, wish.thread),
        }));
        (names, unknown)
    }

    /// A task replaces what its index has published in an earlier run, and never what another index has.
    /// `taken` are the names of all its files.
    pub(super) async fn claim_url(
        &self,
        name: &Name,
        taken: &BTreeSet<String>,
    ) -> Result<(Url, Option<Claim<'_>>)> {
        let Some(task) = self.target.task else {
            let url = self.url_of(&name.among_tasks)?;
            return self.outlast_rivals(&url).await.and(Ok((url, None)));
        };
        let suffix = format!(".{}", author(Some(task), name.thread));
        let set_apart = |name: &str| {
            let (folders, last) = name.split_at(name.rfind('/').map_or(0, |at| at + 1));
            format!("{folders}{}", with_suffix(last, &suffix))
        };
        let is_for_it =
            |candidate: &String| *candidate == name.among_tasks || !taken.contains(candidate);
        let mut candidate = name.among_tasks.clone();
        // Its earlier file may be under either name, whichever is free by now.
        for earlier in [set_apart(&name.alone), name.alone.clone()] {
            let is_tried_anyway = earlier == name.alone && earlier == candidate;
            if is_for_it(&earlier)
                && !is_tried_anyway
                && self.owner(&earlier, &suffix).await? == Owner::ThisTask
            {
                candidate = earlier;
                break;
            }
        }
        for _ in 0..MOST_ROUNDS {
            let url = self.url_of(&candidate)?;
            if is_for_it(&candidate) {
                let claim =
                    self.client.leader.stores.claims.take(&self.client.stores.access, &url).await;
                self.outlast_rivals(&url).await?;
                if self.owner(&candidate, &suffix).await? != Owner::Another {
                    return Ok((url, Some(claim)));
                }
            }
            candidate = set_apart(&candidate);
        }
        Err(StoreError::Refused(format!("other tasks have every name for {:?}", name.alone)))
    }

    fn url_of(&self, name: &str) -> Result<Url> {
        self.folder.join(name).map_err(StoreError::Refused)
    }

    async fn owner(&self, name: &str, own_suffix: &str) -> Result<Owner> {
        Ok(match self.maker(&self.url_of(name)?).await? {
            Maker::Nobody => Owner::NoTask,
            // Credentials that may only write get this answer for every name.
            Maker::Hidden if self.folder.bucket().is_some() => Owner::NoTask,
            Maker::Hidden if name.ends_with(own_suffix) => Owner::NoTask,
            Maker::Writer { task, .. } if task == self.target.task => Owner::ThisTask,
            Maker::Writer { task: Some(_), .. } | Maker::Hidden => Owner::Another,
            _ if name.ends_with(own_suffix) => Owner::ThisTask,
            Maker::Unknown { modified_at } | Maker::Writer { modified_at, .. } => {
                self.owner_of_unmarked(name, modified_at).await?
            }
        })
    }

    /// 8d25f939 marked no files, so this goes by which of its tasks had one of that name at that time.
    async fn owner_of_unmarked(&self, name: &str, modified_at: i64) -> Result<Owner> {
        let (leader, tenant) = (self.client.leader, self.client.stores.tenant);
        let mut owner = Owner::NoTask;
        for (array, tasks) in
            leader.decide_at_once(|state| state.unmarked_publishers(tenant, modified_at))
        {
            let files = match leader.list_remaining_files(array).await.map_err(StoreError::from) {
                Ok((files, _)) => files,
                Err(error) if error.may_pass() => return Err(error),
                Err(_) => continue,
            };
            let has_it = |&task: &u32| {
                files.of_task(Some(task)).any(|it| it.1.trim_start_matches("./") == name)
            };
            for task in tasks.into_iter().filter(has_it) {
                if Some(task) == self.target.task {
                    return Ok(Owner::ThisTask);
                }
                owner = Owner::Another;
            }
        }
        Ok(owner)
    }
}

/// Whether any two of their names do.
fn differ_only_in_case(files: &[Wish]) -> bool {
    let mut spellings = BTreeMap::new();
    let mut names = files.iter().flat_map(|wish| [&wish.own, &wish.among_tasks]);
    names.any(|name| *spellings.entry(name.to_lowercase()).or_insert(name) != name)
}
