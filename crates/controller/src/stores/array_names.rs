//! Decides which of a task's files go by `NAME.task-INDEX`. No store is asked.
//!
//! Invariant: once all its tasks have published, a file has its own name if no other task of the array wanted that, and
//! otherwise its task's. The order in which they succeeded decides only who moves the first one's file.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct ArrayNames {
    ignores_case: bool,
    /// As in releases before 0.4.0, the first task keeps a name that another wants for a file.
    first_keeps_name: bool,
    /// Every path that has been wanted. An empty folder's ends in `/`.
    wanted: BTreeMap<String, Option<Holder>>,
    plans: BTreeMap<u32, Plan>,
}

/// The file that was published under its own name.
struct Holder {
    task: u32,
    nth: usize,
    moved_by: Option<u32>,
}

/// What one task does.
#[derive(Clone, Default)]
pub struct Plan {
    /// How often each of its paths gets the task's suffix.
    pub suffixes: Vec<usize>,
    /// The files of earlier tasks that it moves to those tasks' names, by their places among their paths.
    pub moves: BTreeMap<u32, BTreeSet<usize>>,
    /// The same, for those that it wants too, but leaves where they are.
    pub leaves: BTreeMap<u32, BTreeSet<usize>>,
    /// The tasks that must have published before it begins.
    pub awaited: BTreeSet<u32>,
    /// One of its paths that an earlier task wanted too.
    pub clash: Option<String>,
}

impl Plan {
    /// Whether it wants the name of this file of an earlier task.
    pub fn wants(&self, task: u32, nth: usize) -> bool {
        [&self.moves, &self.leaves]
            .iter()
            .any(|it| it.get(&task).is_some_and(|it| it.contains(&nth)))
    }
}

impl ArrayNames {
    pub fn new(ignores_case: bool, first_keeps_name: bool) -> Self {
        Self { ignores_case, first_keeps_name, ..Self::default() }
    }

    pub fn plan(&self, task: u32) -> Option<&Plan> {
        self.plans.get(&task)
    }

    pub fn tasks(&self) -> usize {
        self.plans.len()
    }

    /// Tasks must come in the order in which they succeeded. No two of `paths` may clash with each other.
    pub fn add(&mut self, task: u32, paths: &[String]) {
        let key =
            |path: &String| if self.ignores_case { path.to_lowercase() } else { path.clone() };
        let keys = Vec::from_iter(paths.iter().map(key));
        let (own, mut plan) = (BTreeSet::from_iter(keys.iter().map(|it| &**it)), Plan::default());
        for (nth, (key, path)) in keys.iter().zip(paths).enumerate() {
            let is_file = !key.ends_with('/');
            let mut in_the_way = Vec::from_iter(key.match_indices('/').map(|(end, _)| &key[..end]));
            in_the_way.extend((is_file && !self.first_keeps_name).then_some(&**key));
            for other in in_the_way {
                let Some(Some(holder)) = self.wanted.get_mut(other) else { continue };
                let mover = *holder.moved_by.get_or_insert(task);
                if mover == task {
                    plan.moves.entry(holder.task).or_default().insert(holder.nth);
                    plan.awaited.insert(holder.task);
                    plan.clash.get_or_insert_with(|| path.clone());
                } else if other != key {
                    plan.awaited.insert(mover);
                }
            }
            if let Some(Some(holder)) = self.wanted.get(key).filter(|_| self.first_keeps_name) {
                plan.leaves.entry(holder.task).or_default().insert(holder.nth);
            }
            let clashes = is_file && (self.wanted.contains_key(key) || self.has_folder(key));
            if clashes {
                plan.clash.get_or_insert_with(|| path.clone());
            }
            let has_suffix = clashes || !self.first_keeps_name && looks_taken(key, task, &own);
            let holder = (is_file && !has_suffix).then_some(Holder { task, nth, moved_by: None });
            self.wanted.entry(key.clone()).or_insert(holder);
            plan.suffixes.push(match has_suffix && self.first_keeps_name {
                true => self.take_suffixed(key, task, &own),
                false => has_suffix.into(),
            });
        }
        self.plans.insert(task, plan);
    }

    /// Where the first task keeps any name, it may have one that looks like another's. Returns how many suffixes give a free one.
    fn take_suffixed(&mut self, key: &str, task: u32, own: &BTreeSet<&str>) -> usize {
        let mut names =
            (1..).map(|count| (count, format!("{key}{}", format!(".task-{task}").repeat(count))));
        let is_taken =
            |it: &str| self.wanted.contains_key(it) || self.has_folder(it) || own.contains(it);
        let (count, name) = names.find(|it| !is_taken(&it.1)).expect("only so many are taken");
        self.wanted.insert(name, None);
        count
    }

    fn has_folder(&self, key: &str) -> bool {
        let inside = format!("{key}/");
        self.wanted.range(inside.clone()..).next().is_some_and(|it| it.0.starts_with(&inside))
    }
}

/// Whether another file could be given this path by a suffix.
fn looks_taken(path: &str, task: u32, own: &BTreeSet<&str>) -> bool {
    path.rsplit_once(".task-").is_some_and(|(stem, index)| {
        index.parse::<u32>().is_ok_and(|index| index != task || own.contains(stem))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where each task's paths end up, if they succeed in this order.
    fn outcome(tasks: &[&[&str]], order: [u32; 3]) -> Vec<Vec<String>> {
        let mut names = ArrayNames::default();
        let mut all =
            Vec::from_iter(tasks.iter().map(|it| Vec::from_iter(it.iter().map(|&it| it.into()))));
        for task in order {
            names.add(task, &all[task as usize]);
            let plan = names.plan(task).unwrap();
            let own =
                plan.suffixes.iter().enumerate().filter(|it| *it.1 > 0).map(|it| (task, it.0));
            let moved =
                plan.moves.iter().flat_map(|(&of, all)| all.iter().map(move |&nth| (of, nth)));
            own.chain(moved).for_each(|(of, nth)| all[of as usize][nth] += &format!(".task-{of}"));
        }
        all
    }

    fn check(tasks: [&[&str]; 3], expected: [&[&str]; 3]) {
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            assert_eq!(outcome(&tasks, order), expected, "in the order {order:?}");
        }
    }

    #[test]
    fn no_task_keeps_a_name_that_two_want() {
        check(
            [&["a", "b"], &["a"], &["a", "c"]],
            [&["a.task-0", "b"], &["a.task-1"], &["a.task-2", "c"]],
        );
    }

    #[test]
    fn a_name_is_wanted_whether_or_not_the_first_keeps_it() {
        for first_keeps_name in [false, true] {
            let mut names = ArrayNames::new(false, first_keeps_name);
            names.add(0, &["a".into(), "b".into()]);
            names.add(1, &["b".into()]);
            assert_eq!([0, 1].map(|nth| names.plan(1).unwrap().wants(0, nth)), [false, true]);
        }
    }

    #[test]
    fn a_file_gives_way_to_a_folder() {
        check([&["a", "b"], &["a/x"], &["b/"]], [&["a.task-0", "b.task-0"], &["a/x"], &["b/"]]);
    }

    #[test]
    fn a_suffix_never_makes_a_name_that_another_file_has() {
        check(
            [&["a", "b.task-0"], &["a", "a.task-1"], &["a.task-0"]],
            [&["a.task-0", "b.task-0"], &["a.task-1", "a.task-1.task-1"], &["a.task-0.task-2"]],
        );
    }
}
