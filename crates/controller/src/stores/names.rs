//! Chooses the names under which files are published.
//!
//! Invariant: no two files of a job or an array get one name, under any leader. Tasks choose in the order in
//! which they succeeded, which the catalog has, and their files are final by then.

use crate::output::Files;
use std::collections::BTreeMap;
use tidewater_model::output_names::{OutputNames, author};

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
