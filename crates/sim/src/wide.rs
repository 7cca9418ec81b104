//! A stand-in for the controllers' store of tentative output, around the shipped account of it.

use crate::Bug;
use crate::checker::Violation;
use crate::world::World;
use tidewater_model::ThreadId;
use tidewater_protocol::tentative::Uncommitted;
use tidewater_protocol::wire::control::{Mark, OutputChunk, Stream};

/// One thread's part. A record's place is its index.
#[derive(Default)]
pub struct Store {
    end: Mark,
    records: Vec<Vec<u8>>,
    uncommitted: Uncommitted,
}

impl World {
    /// Gives how much of the thread's output is stored.
    pub fn store_tentative(&mut self, thread: ThreadId, chunk: &OutputChunk) -> Mark {
        let store = self.tentative.entry(thread).or_default();
        let end = store.end.before(chunk);
        let known = end.offset.checked_sub(chunk.offset).map(|it| it as usize);
        let Some(known) = known.filter(|&it| it < chunk.bytes.len()) else { return store.end };
        let (stream, bytes) = (chunk.stream.clone(), chunk.bytes.slice(known..));
        let (new, place) = (OutputChunk { offset: end.offset, stream, bytes }, store.records.len());
        self.checker.require(store.uncommitted.admits(&new.stream), || {
            Violation::P3(format!("{thread} goes back past its committed output"))
        });
        store.end = end.after(&new.bytes);
        store.records.push(new.bytes.to_vec());
        match (self.bug, &new.stream) {
            (Some(Bug::KeepVoidOutput), Stream::Rollback(_)) => {}
            (Some(Bug::LoseTentativeWrite), Stream::Stdout) if place == 20 => {}
            _ => {
                let settled = store.uncommitted.note(&new, place as u64..place as u64 + 1);
                self.checker.coverage.voidings += u64::from(settled.void_bytes > 0);
                for at in settled.committed.into_iter().flat_map(|it| it.place) {
                    self.checker.on_commit(thread, &store.records[at as usize]);
                }
            }
        }
        store.end
    }
}
