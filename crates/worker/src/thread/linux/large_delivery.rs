//! Delivers large files by naming their chunks, so that their bytes pass no controller.
//!
//! A thread that exits first stores all that such files have in memory. What the disks refuse, and what a stopped
//! thread has in memory, is delivered from there.

use super::chunk_cache::len_without_zeros;
use super::fail;
use super::tree::{Node, delivered_name};
use crate::thread::{Outcome, Thread, ready};
use std::collections::BTreeSet;
use tidewater_model::Behaviour;
use tidewater_protocol::chunks::{CHUNK_BYTES, Place, Span, Step};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::control::Stream;

impl Thread {
    pub(in crate::thread) fn must_store_before_delivery(&self) -> bool {
        self.next_file_with_blocks().is_some() || self.next_step_to_store().is_some()
    }

    pub(in crate::thread) fn store_before_delivery(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.note_last_stores()?;
        while let Some(file) = self.next_file_with_blocks() {
            self.begin_chunks(file, fx)?;
            let copied = self.copy_blocks_to_chunks(file, fx);
            if self.end_progress(copied)?.1.is_ok() {
                let blocks = std::mem::take(&mut self.contents(file).blocks);
                blocks.into_iter().try_for_each(|block| self.space.free_block(block))?;
            } else {
                self.chunks().keeps_blocks = true;
            }
        }
        while let Some(step) = self.next_step_to_store() {
            match step {
                Step::Flush(place) => self.flush(place, fx),
                _ => _ = self.collect(fx)?,
            }
        }
        Ok(())
    }

    fn files_to_store(&self) -> impl Iterator<Item = u64> {
        self.delivered_files(|file| self.has_chunks(file))
    }

    pub(super) fn files_to_deliver(&self) -> impl Iterator<Item = u64> {
        self.delivered_files(|_| true)
    }

    fn delivered_files(&self, is_wanted: impl Fn(u64) -> bool) -> impl Iterator<Item = u64> {
        self.state.process.tree.made.iter().filter_map(move |(path, node)| match *node {
            Node::Written(file)
                if is_wanted(file)
                    && delivered_name(path, &self.program.files.inputs).is_some() =>
            {
                Some(file)
            }
            _ => None,
        })
    }

    fn next_file_with_blocks(&self) -> Option<u64> {
        self.system.chunks.as_ref().filter(|it| !it.keeps_blocks)?;
        self.files_to_store().find(|file| !self.state.process.tree.contents[file].blocks.is_empty())
    }

    fn next_step_to_store(&self) -> Option<Step> {
        let (cache, files) =
            (&self.system.chunks.as_ref()?.cache, BTreeSet::from_iter(self.files_to_store()));
        cache.next_step_to_store(|file| files.contains(&file))
    }

    fn copy_blocks_to_chunks(&mut self, file: u64, fx: &mut Effects) -> Outcome<()> {
        let end = self.contents(file).len.min(self.contents(file).capacity());
        while let at = self.done_bytes()
            && at < end
        {
            let (place, bytes) = (Place::at(file, at), at..end.min(at + CHUNK_BYTES));
            self.try_bring_in(place, true, fx)?.or(fail(libc::ENOSPC))?;
            self.chunks().call.done_bytes = bytes.end;
            let bytes = self.copy_of(&Node::Written(file), bytes);
            let cache = &mut self.system.chunks.as_mut().expect("the file has chunks").cache;
            self.space.block_mut(cache.memory(place).expect("it has come"))[..bytes.len()]
                .copy_from_slice(&bytes);
            cache.touch(place, true, true);
        }
        Ok(())
    }

    /// Sends out the length of the first file that is left, if it has chunks.
    pub(super) fn hand_over_length(&mut self, fx: &mut Effects) -> Outcome<()> {
        let tree = &self.state.process.tree;
        if let Some((path, Node::Written(file))) = tree.made.first_key_value()
            && let Some(name) = delivered_name(path, &self.program.files.inputs)
            && (self.has_chunks(*file) || self.may_have_mapped_holes(*file))
            && !self.modes.is_length_handed_over
        {
            ready(self.io.try_write(&Stream::Length(name, tree.contents[file].len), &[0], fx))?;
            self.modes.is_length_handed_over = true;
        }
        Ok(())
    }

    /// Sends out the rest of a file whose blocks have been sent.
    pub(super) fn hand_over_chunks(
        &mut self,
        file: u64,
        name: &str,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let tree = &mut self.state.process.tree;
        while let Some(chunks) = &self.system.chunks
            && let rest = (tree.handed_over_bytes..tree.contents[&file].len)
            && !rest.is_empty()
        {
            tree.handed_over_bytes += if let Some(span) = chunks.cache.span(file, rest.clone()) {
                ready(self.io.try_write(&Stream::Spans(name.into()), &span.encode(), fx))?;
                span.len
            } else {
                let frame = chunks.cache.memory(Place::at(file, rest.start)).expect("it is dirty");
                let bytes = &self.space.block_mut(frame)[(rest.start % CHUNK_BYTES) as usize..];
                let bytes = &bytes[..bytes.len().min((rest.end - rest.start) as usize)];
                // Clearing a part of a chunk draws no storage, though it brings all of it into memory.
                let data_len = match self.program.job.behaviour >= Behaviour::V4 {
                    true => len_without_zeros(bytes),
                    false => bytes.len(),
                };
                if data_len == 0 {
                    let hole = Span { first: None, skip: 0, len: bytes.len() as u64 };
                    ready(self.io.try_write(&Stream::Spans(name.into()), &hole.encode(), fx))?;
                    hole.len
                } else {
                    ready(self.io.try_write(&Stream::File(name.into()), &bytes[..data_len], fx))?
                        as u64
                }
            };
        }
        Ok(())
    }
}
