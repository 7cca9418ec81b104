//! When ranks changed and read their user's files, by their logical clocks.
//!
//! A read that came before a change, by way of any chain of messages, has an earlier time than that. One that came after it has not.

use super::Author;
use std::collections::BTreeMap;
use tidewater_model::ThreadId;

/// By task and name, each thread with its time.
type Times = BTreeMap<(Option<u32>, String), Vec<(ThreadId, u64)>>;

#[derive(Default)]
pub struct Order {
    changes: Times,
    reads: Times,
}

#[derive(Debug, PartialEq)]
pub struct StaleRead<'a> {
    pub name: &'a str,
    pub reader: ThreadId,
    pub writer: ThreadId,
}

impl Order {
    pub(super) fn note_change(&mut self, (task, thread): Author, name: String, time: u64) {
        self.changes.entry((task, name)).or_default().push((thread, time));
    }

    pub(super) fn note_read(&mut self, (task, thread): Author, name: String, time: u64) {
        self.reads.entry((task, name)).or_default().push((thread, time));
    }

    /// One for each change that some other rank did not read before.
    pub fn stale_reads(&self, task: Option<u32>) -> impl Iterator<Item = StaleRead<'_>> {
        let of_task =
            self.changes.range((task, String::new())..).take_while(move |it| it.0.0 == task);
        of_task.flat_map(|(key, changes)| {
            let mut latest = self.reads.get(key).cloned().unwrap_or_default();
            latest.sort_by_key(|&(_, time)| std::cmp::Reverse(time));
            changes.iter().filter_map(move |&(writer, changed)| {
                let &(reader, read) = latest.iter().find(|it| it.0 != writer)?;
                (read >= changed).then_some(StaleRead { name: &key.1, reader, writer })
            })
        })
    }
}
