//! Chooses the names under which files are published.
//!
//! Invariant: no two files of a job or an array get one name, under any leader. Tasks choose in the order in
//! which they succeeded, which the catalog has, and their files are final by then.

use super::candidates::{Candidate, Name};
use super::claims::Claim;
use super::client::{Result, odd_reply};
use super::publishing::Publisher;
use crate::output::Files;
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::OnceCell, path::Path};
use tidewater_model::objects::{Destination, Maker, StoreError, Url};
use tidewater_model::output_names::{OutputNames, author, with_suffix};
use tidewater_protocol::wire::stores::{StoreOp, StoreReply};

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
    pub fn published_names(
        &mut self,
        earlier: &[u32],
        task: Option<u32>,
        predates_marks: bool,
    ) -> Vec<Option<String>> {
        let PublishedNames { mut taken, mut chosen } = std::mem::take(&mut self.published);
        for task in earlier.iter().copied().map(Some).chain([task]).skip(chosen.len()) {
            let choose = |((_, name, _), author): (_, String)| {
                Some(taken.choose(name, &author, |_| false)?.join("/"))
            };
            let files = self.to_publish(task).zip(self.authors(task, predates_marks));
            chosen.insert(task, files.map(choose).collect());
        }
        self.published = PublishedNames { taken, chosen };
        self.published.chosen[&task].clone()
    }

    /// Of each of its files. A task's first file of a name goes by the task alone, since another thread may write it
    /// in the next run.
    pub fn authors(&self, task: Option<u32>, predates_marks: bool) -> impl Iterator<Item = String> {
        let mut seen = BTreeSet::new();
        self.to_publish(task).map(move |(thread, name, _)| {
            let is_first = task.is_some() && !predates_marks && seen.insert(name);
            author(task, if is_first { 0 } else { thread })
        })
    }
}

/// The names that one file or empty folder comes with.
pub(super) struct Wish {
    pub author: String,
    pub is_folder: bool,
    pub own: String,
    pub among_tasks: String,
}

/// Those of each of a task's files, and of all together.
type Names = (Vec<Name>, OutputNames);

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
    pub(super) async fn guard_names(&self, files: &[Wish]) -> Result<Names> {
        let (mut is_users, mut names) = (BTreeMap::new(), Names::default());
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
    ) -> (Names, BTreeSet<String>) {
        let (mut alone, mut among_tasks, mut unknown) =
            (OutputNames::new(ignores_case), OutputNames::new(ignores_case), BTreeSet::new());
        // S3 has no folders, and no shell looks there. 8d25f939 guarded none, and its jobs keep to that.
        let guards_folders = self.folder.bucket().is_none()
            && !self.client.leader.decide_at_once(|state| state.predates_marks(self.job));
        let mut guard = |names: &mut OutputNames, name: &str, wish: &Wish| {
            let first_unknown = OnceCell::new();
            let is_users = |folder: &Path| {
                let folder = folder.to_string_lossy();
                guards_folders
                    && known.get(&*folder).copied().unwrap_or_else(|| {
                        first_unknown.get_or_init(|| folder.into_owned());
                        true
                    })
            };
            let parts = names.choose_for(name, wish.is_folder, &wish.author, is_users);
            unknown.extend(first_unknown.into_inner());
            parts.expect("it was chosen once before").join("/")
        };
        let mut names = Vec::from_iter(files.iter().map(|wish| {
            Name::new(
                format!(".{}", wish.author),
                guard(&mut alone, &wish.own, wish),
                guard(&mut among_tasks, &wish.among_tasks, wish),
            )
        }));
        drop(alone);
        Name::assign_turns(&mut names, &among_tasks);
        ((names, among_tasks), unknown)
    }

    /// A task replaces what its index has published in an earlier run, and never what another index has.
    /// `taken` are the names of all its files.
    pub(super) async fn claim_url(
        &self,
        name: &Name,
        thread: u64,
        taken: &OutputNames,
    ) -> Result<(Url, Vec<Claim<'_>>)> {
        if self.target.task.is_none() {
            let url = self.resolve(&name.among_tasks).await?.url;
            return self.outlast_rivals(&url).await.and(Ok((url, Vec::new())));
        }
        let none_left =
            || StoreError::Refused(format!("other tasks have every name for {:?}", name.alone));
        let released_suffix = format!(".{}", author(self.target.task, thread));
        let (folders, last) = name.alone.split_at(name.alone.rfind('/').map_or(0, |at| at + 1));
        let released_name = format!("{folders}{}", with_suffix(last, &released_suffix));
        let mut candidate =
            self.first_candidate(name, (&released_name, &released_suffix), taken).await?;
        for _ in 0..MOST_ROUNDS {
            let Destination { url, origin, blocked_above } =
                self.resolve(&candidate.path()).await?;
            let part = candidate.last_part().saturating_sub(blocked_above.unwrap_or(0));
            let claims = self.claim(&url, origin).await;
            self.outlast_rivals(&url).await?;
            let found = candidate.path_up_to(part);
            // If what blocks it is the user's, the store says what is wrong.
            let gives_way = blocked_above.is_some()
                && matches!(self.maker(&self.url_of(&found)?).await?, Maker::Writer { .. });
            if !gives_way && self.owner(&found, &name.suffix).await? != Owner::Another {
                return Ok((url, claims));
            }
            candidate = candidate.next(part, taken).ok_or_else(none_left)?;
        }
        Err(none_left())
    }

    /// Its earlier file may be under either name, whichever is free by now, or under the one that 8d25f939 gave it.
    async fn first_candidate<'a>(
        &self,
        name: &'a Name,
        (released_name, released_suffix): (&'a str, &str),
        taken: &OutputNames,
    ) -> Result<Candidate<'a>> {
        let alone = Candidate::new(name, &name.alone);
        // What kept it from its own folder before may not be in its way now.
        let may_have_moved = name.alone != name.among_tasks || self.folder.bucket().is_none();
        let folders = 0..if may_have_moved { alone.last_part() } else { 0 };
        let in_other_folders =
            Vec::from_iter(folders.map(|part| (alone.clone().set_apart(part), &*name.suffix)));
        let mut places = vec![
            (alone.clone().set_apart(alone.last_part()), &*name.suffix),
            (alone, &*name.suffix),
        ];
        if released_suffix != name.suffix {
            places.insert(0, (Candidate::new(name, released_name), released_suffix));
        }
        for (earlier, suffix) in places.into_iter().chain(in_other_folders) {
            let path = earlier.path();
            let is_tried_anyway = path == name.alone && path == name.among_tasks;
            if earlier.is_open(taken)
                && !is_tried_anyway
                && self.owner(&path, suffix).await? == Owner::ThisTask
            {
                return Ok(earlier);
            }
        }
        Ok(Candidate::new(name, &name.among_tasks))
    }

    /// An empty folder replaces nothing, and gives way to any file.
    pub(super) async fn folder_url(
        &self,
        name: &Name,
        taken: &OutputNames,
    ) -> Result<(Url, Vec<Claim<'_>>)> {
        let mut next = Some(Candidate::new(name, &name.among_tasks));
        while let Some(candidate) = next {
            let Destination { url, origin, .. } = self.resolve(&candidate.path()).await?;
            let claims = self.claim(&url, origin).await;
            let inside = self.resolve(&format!("{}/_", candidate.path())).await?;
            let Some(levels @ 1..) = inside.blocked_above else {
                return Ok((self.url_of(&candidate.path())?, claims));
            };
            let part = candidate.last_part().saturating_sub(levels - 1);
            next = candidate.next(part, taken);
        }
        Err(StoreError::Refused(format!("files have every name for {:?}", name.alone)))
    }

    async fn claim(&self, url: &Url, origin: Option<String>) -> Vec<Claim<'_>> {
        self.client.leader.stores.claims.take(&self.client.stores.access, url, origin).await
    }

    /// Claims and open uploads are compared by URL, so each file must have only one.
    async fn resolve(&self, name: &str) -> Result<Destination> {
        let url = self.url_of(name)?;
        if url.bucket().is_some() {
            return Ok(Destination { url, origin: None, blocked_above: None });
        }
        let reply = self.client.call(&url, StoreOp::Resolve).await?;
        if let StoreReply::Destination(found) = reply { Ok(found) } else { Err(odd_reply()) }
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

    /// It goes by which tasks had a file of that name at that time, or else by which were running then.
    async fn owner_of_unmarked(&self, name: &str, modified_at: i64) -> Result<Owner> {
        let (leader, tenant) = (self.client.leader, self.client.stores.tenant);
        let (mut owner, is_shared) = (Owner::NoTask, self.folder.bucket().is_none());
        for (array, tasks) in
            leader.decide_at_once(|state| state.unmarked_publishers(tenant, modified_at, is_shared))
        {
            let files = match leader.list_remaining_files(array).await.map_err(StoreError::from) {
                Ok((files, _)) => files,
                Err(error) if error.may_pass() => return Err(error),
                Err(_) => continue,
            };
            let has_it = |&task: &u32| {
                files.to_publish(Some(task)).any(|it| {
                    it.1.trim_start_matches("./") == name && it.2.1.may_have_time(modified_at)
                })
            };
            for task in tasks.into_iter().filter(has_it) {
                if Some(task) == self.target.task {
                    return Ok(Owner::ThisTask);
                }
                owner = Owner::Another;
            }
        }
        let was_among = leader.decide_at_once(|state| {
            state.was_among_removed_publishers(tenant, modified_at, is_shared, self.target.task?)
        });
        Ok(if was_among == Some(false) { Owner::Another } else { owner })
    }
}

/// Whether any two of their names do.
fn differ_only_in_case(files: &[Wish]) -> bool {
    let mut spellings = BTreeMap::new();
    let mut names = files.iter().flat_map(|wish| [&wish.own, &wish.among_tasks]);
    names.any(|name| *spellings.entry(name.to_lowercase()).or_insert(name) != name)
}
