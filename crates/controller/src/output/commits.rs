//! Writes down which [tentative](tidewater_protocol::tentative) records are committed, and reads those back.
//!
//! A commit is a record that lists where they lie. A reader skips them until it comes to that, so a
//! position in the output is all that a client has to keep.

use super::{Author, Reader, Record};
use crate::error::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use tidewater_protocol::tentative::{Kind, STRETCH_BYTES, Settled, Stretch, Uncommitted};
use tidewater_protocol::wire::control::{OutputChunk, Stream};

/// Each takes a read of its own.
const MOST_PLACES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Final,
    Tentative,
    /// It has no bytes, and commits the standard output and error in these places.
    CommitsText(Vec<Range<u64>>),
    CommitsFiles(Vec<Range<u64>>),
}

pub type ByAuthor = BTreeMap<Author, Uncommitted>;

/// What a batch would change. A thread's list is copied only if the batch settles any of it.
#[derive(Default)]
pub struct Changes {
    added: ByAuthor,
    replaced: ByAuthor,
}

impl Changes {
    /// The list that a record of this stream must be noted in.
    pub fn list(&mut self, known: &ByAuthor, author: Author, stream: &Stream) -> &mut Uncommitted {
        if !stream.settles() && !self.replaced.contains_key(&author) {
            return self.added.entry(author).or_default();
        }
        self.replaced.entry(author).or_insert_with(|| {
            let mut whole = known.get(&author).cloned().unwrap_or_default();
            whole.append(self.added.remove(&author).unwrap_or_default());
            whole
        })
    }

    pub fn apply(self, known: &mut ByAuthor) {
        known.extend(self.replaced);
        self.added.into_iter().for_each(|(by, added)| known.entry(by).or_default().append(added));
    }
}

/// The records that tell readers of a commit. They take up none of the thread's numbering, which is at `offset`.
pub fn records((task, thread): Author, offset: u64, settled: &Settled) -> Vec<Record> {
    let mut groups = Vec::<(Kind, u64, Vec<Range<u64>>)>::new();
    for next @ Stretch { kind, place, .. } in &settled.committed {
        match groups.last_mut() {
            Some((last, bytes, places))
                if last == kind && *bytes < STRETCH_BYTES && places.len() < MOST_PLACES =>
            {
                *bytes += next.bytes();
                places.push(place.clone());
            }
            _ => groups.push((*kind, next.bytes(), vec![place.clone()])),
        }
    }
    let chunk = OutputChunk { offset, stream: Stream::Commit(0), bytes: Default::default() };
    let record = |(kind, _, places)| {
        let standing = match kind {
            Kind::Text => Standing::CommitsText(places),
            _ => Standing::CommitsFiles(places),
        };
        Record { thread, task, chunk: chunk.clone(), standing }
    };
    groups.into_iter().map(record).collect()
}

impl Reader {
    /// The records in these places, with their offsets. It leaves the reader where it is.
    pub async fn committed(&mut self, places: &[Range<u64>]) -> Result<Vec<(u64, Record)>> {
        let (mut records, resume_at) = (Vec::new(), self.offset);
        let mut read = async || {
            for place in places {
                self.offset = place.start;
                while self.offset < place.end
                    && let Some(more) = self.next((place.end - self.offset) as usize).await?
                {
                    records.extend(more);
                }
            }
            Ok(())
        };
        let outcome = read().await;
        self.offset = resume_at;
        outcome.map(|()| records)
    }
}
