//! Lists the names that a task's file may take, if earlier runs have left other tasks' files in its way.
//!
//! Invariant: no name is open to two files of a task. That follows from the task's own names, so it holds whatever
//! the store answers, and however many of the files an earlier attempt has published.

use std::collections::BTreeMap;
use tidewater_model::output_names::{OutputNames, with_suffix};

/// What may be added to one part of a name.
const MOST_SUFFIX_BYTES: usize = 200;

/// Where one file may go, relative to the output folder.
pub(super) struct Name {
    /// What sets it apart from other tasks' files.
    pub suffix: String,
    /// If its task were the only one.
    pub alone: String,
    pub among_tasks: String,
    /// Files whose names differ only by suffixes take turns at the further names: this is the `.0`th of `.1`.
    turn: (usize, usize),
}

/// A name, and how many suffixes each of its parts has been given.
#[derive(Clone)]
pub(super) struct Candidate<'a> {
    file: &'a Name,
    parts: Vec<(&'a str, usize)>,
}

impl Name {
    pub fn new(suffix: String, alone: String, among_tasks: String) -> Self {
        Self { suffix, alone, among_tasks, turn: (0, 1) }
    }

    /// Must be given all the files of a task, whose names are `taken`.
    pub fn assign_turns(files: &mut [Self], taken: &OutputNames) {
        let mut families = BTreeMap::<_, Vec<_>>::new();
        for file in files {
            let stem = taken.key(file.alone.replace(&file.suffix, ""));
            families.entry((stem, file.suffix.clone())).or_default().push(&mut file.turn);
        }
        for family in families.into_values() {
            let size = family.len();
            family.into_iter().enumerate().for_each(|(nth, turn)| *turn = (nth, size));
        }
    }
}

impl<'a> Candidate<'a> {
    pub fn new(file: &'a Name, path: &'a str) -> Self {
        Self { file, parts: path.split('/').map(|part| (part, 0)).collect() }
    }

    pub fn last_part(&self) -> usize {
        self.parts.len() - 1
    }

    pub fn path(&self) -> String {
        self.path_up_to(self.last_part())
    }

    pub fn path_up_to(&self, part: usize) -> String {
        let spell = |&(part, count): &(&str, _)| with_suffix(part, &self.file.suffix.repeat(count));
        Vec::from_iter(self.parts[..=part].iter().map(spell)).join("/")
    }

    /// Whether no other file of its task can get it.
    pub fn is_open(&self, taken: &OutputNames) -> bool {
        let (path, (nth, size)) = (self.path(), self.file.turn);
        path == self.file.among_tasks
            || taken.first_taken_part(&path).is_none()
                && path.matches(&self.file.suffix).count() % size == nth
    }

    pub fn set_apart(mut self, part: usize) -> Self {
        self.parts[part].1 += 1;
        self
    }

    /// The next open name that differs in this part, unless they have run out.
    pub fn next(mut self, mut part: usize, taken: &OutputNames) -> Option<Self> {
        while (self.parts[part].1 + 1) * self.file.suffix.len() <= MOST_SUFFIX_BYTES {
            self = self.set_apart(part);
            if self.is_open(taken) {
                return Some(self);
            }
            part = taken.first_taken_part(&self.path()).unwrap_or(part);
        }
        None
    }
}

#[test]
fn no_name_is_open_to_two_files() {
    let long = "x".repeat(250);
    let paths = ["a/b", "a/b.task-1", "a.task-1/b", "c", "c.task-1", "c.task-1.task-1.task-1"];
    let (mut taken, mut files) = (OutputNames::default(), Vec::new());
    for path in paths.into_iter().chain([&*long, &with_suffix(&long, ".task-1")]) {
        taken.choose(path, "task-1", |_| false);
        files.push(Name::new(".task-1".into(), path.into(), path.into()));
    }
    Name::assign_turns(&mut files, &taken);
    let mut owners = BTreeMap::new();
    for (file, choices) in files.iter().flat_map(|it| (0..16).map(move |choices| (it, choices))) {
        let mut candidate = Candidate::new(file, &file.alone);
        for round in 0..4 {
            assert_eq!(*owners.entry(candidate.path()).or_insert(&file.alone), &file.alone);
            let part = candidate.last_part() * (choices >> round & 1);
            candidate = candidate.next(part, &taken).unwrap();
        }
    }
}
