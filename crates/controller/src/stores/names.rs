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
    /// If its task were the only one.
    alone: String,
    pub among_tasks: String,
}

impl Publisher<'_> {
    /// Keeps the files from giving orders in the user's own folders.
    pub(super) async fn guard_names(&self, files: &[Wish]) -> Result<Vec<Name>> {
        let (mut is_users, mut names) = (BTreeMap::new(), Vec::new());
        for _ in 0..MOST_ROUNDS {
            let unknown;
            (names, unknown) = tokio::task::block_in_place(|| self.guard_with(files, &is_users));
            if unknown.is_empty() {
                break;
            }
            for folder in unknown {
                let maker = self.maker(&self.url_of(&folder)?).await?;
                is_users.insert(folder, maker == Maker::Unknown);
            }
        }
        Ok(names)
    }

    /// Also returns each name's first folder that had to be taken for the user's, for want of knowing.
    fn guard_with(
        &self,
        files: &[Wish],
        known: &BTreeMap<String, bool>,
    ) -> (Vec<Name>, BTreeSet<String>) {
        let (mut alone, mut among_tasks, mut unknown) =
            (OutputNames::default(), OutputNames::default(), BTreeSet::new());
        let mut guard = |names: &mut OutputNames, name: &str, thread| {
            let first_unknown = OnceCell::new();
            let is_users = |folder: &Path| {
                let folder = folder.to_string_lossy();
                // S3 has no folders, and no shell looks there.
                self.folder.bucket().is_none()
                    && known.get(&*folder).copied().unwrap_or_else(|| {
                        first_unknown.get_or_init(|| folder.into_owned());
                        true
                    })
            };
            let parts = names.choose(name, &author(None, thread), is_users);
            unknown.extend(first_unknown.into_inner());
            parts.expect("it was chosen once before").join("/")
        };
        let names = Vec::from_iter(files.iter().map(|wish| Name {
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
            return Ok((self.url_of(&name.among_tasks)?, None));
        };
        if !taken.contains(&name.alone) {
            let url = self.url_of(&name.alone)?;
            if self.task_that_has(&url).await? == Some(task) {
                return Ok((url, None));
            }
        }
        let suffix = format!(".{}", author(Some(task), 0));
        let mut candidate = name.among_tasks.clone();
        for _ in 0..MOST_ROUNDS {
            let url = self.url_of(&candidate)?;
            if candidate == name.among_tasks || !taken.contains(&candidate) {
                let claim =
                    self.client.leader.stores.claims.take(self.client.stores.tenant, &url).await;
                if self.task_that_has(&url).await?.is_none_or(|other| other == task) {
                    return Ok((url, Some(claim)));
                }
            }
            let (folders, last) = candidate.split_at(candidate.rfind('/').map_or(0, |at| at + 1));
            candidate = format!("{folders}{}", with_suffix(last, &suffix));
        }
        Err(StoreError::Refused(format!("other tasks have every name for {:?}", name.alone)))
    }

    fn url_of(&self, name: &str) -> Result<Url> {
        self.folder.join(name).map_err(StoreError::Refused)
    }

    async fn task_that_has(&self, url: &Url) -> Result<Option<u32>> {
        Ok(if let Maker::Writer { task, .. } = self.maker(url).await? { task } else { None })
    }
}
