//! Stops a thread that reads or touches a part of a [remote input](crate::remote_inputs) which has not come.

use super::transfers::Buffer;
use super::tree::Node;
use crate::remote_inputs::{RemoteFiles, ranges::RANGE_BYTES};
use crate::thread::{Outcome, Stop, Thread};
use std::ops::Range;

/// No more of a call's ranges are fetched before it begins, since the node's cache might not keep them.
const MOST_AWAITED_RANGES: usize = 32;

impl Thread {
    /// Where the file lies among the remote inputs, if it is one.
    pub(super) fn as_remote(&self, node: &Node) -> Option<(&'static RemoteFiles, Range<u64>)> {
        let &Node::Input(nth) = node else { return None };
        self.program.files.inputs.remote(nth)
    }

    /// Reads all that was asked for, however many ranges that takes. If the thread moves meanwhile, the call begins again.
    pub(super) fn read_remote(
        &mut self,
        (files, offsets): (&RemoteFiles, Range<u64>),
        start: u64,
        buffers: Vec<Buffer>,
    ) -> Outcome {
        let start = offsets.start.saturating_add(start).min(offsets.end);
        let mut done = self.remote_wait.take().unwrap_or(0);
        let buffers = super::transfers::limit(buffers, offsets.end - start);
        for [address, len] in super::transfers::skip(buffers, done) {
            let target = self.space.bytes_mut(address, len)?;
            let copied = files.copy(start + done, target, Some(self.io.me())) as u64;
            done += copied;
            if copied < len {
                self.remote_wait = Some(done);
                return Err(Stop::Blocked);
            }
        }
        Ok(done)
    }

    /// Stops a call until the file's byte at `offset` has come.
    pub(super) fn require_remote(&mut self, node: &Node, offset: u64) -> Outcome<()> {
        match self.as_remote(node) {
            Some((files, offsets)) if offset < offsets.end - offsets.start => {
                self.require_offset(files, offsets.start + offset)
            }
            _ => Ok(()),
        }
    }

    /// The same for this part of the file, and then its start.
    pub(super) fn require_remote_part(
        &mut self,
        node: &Node,
        offset: u64,
        len: u64,
    ) -> Outcome<()> {
        self.require_late(node)?;
        let Some((files, all)) = self.as_remote(node) else { return Ok(()) };
        let start = all.start.saturating_add(offset);
        let parts =
            [start..all.end.min(start.saturating_add(len)), all.start..all.end.min(all.start + 1)];
        self.require_parts(files, parts.into_iter())
    }

    /// Stops a call until those of its buffers have come that are mappings of remote inputs.
    pub(in crate::thread) fn require_mapped(&mut self, buffers: &[Buffer]) -> Outcome<()> {
        if self.program.files.inputs.late_files().is_some() {
            buffers.iter().try_for_each(|&[address, _]| self.require_late_at(address))?;
        }
        let inputs = &self.program.files.inputs;
        let Some(files) = inputs.remote_files() else { return Ok(()) };
        let part = |&[address, len]: &Buffer| {
            inputs.remote_at(address).map(|(_, at)| at..at.saturating_add(len))
        };
        let parts = Vec::from_iter(buffers.iter().filter_map(part));
        self.require_parts(files, parts.into_iter())
    }

    fn require_parts(
        &mut self,
        files: &RemoteFiles,
        parts: impl Iterator<Item = Range<u64>>,
    ) -> Outcome<()> {
        let starts = parts.filter(|part| !part.is_empty()).flat_map(|part| {
            let later = (part.start + 1).next_multiple_of(RANGE_BYTES)..part.end;
            [part.start].into_iter().chain(later.step_by(RANGE_BYTES as usize))
        });
        let starts = Vec::from_iter(starts.take(MOST_AWAITED_RANGES).skip(self.remote_ranges_seen));
        files.fetch_ahead(&starts);
        for offset in starts {
            self.require_offset(files, offset)?;
            self.remote_ranges_seen += 1;
        }
        self.remote_ranges_seen = 0;
        Ok(())
    }

    /// Maps the block at `address`, if that lies in a remote input.
    pub(in crate::thread) fn load_remote_page(&mut self, address: u64) -> Outcome<()> {
        if let Some((files, offset)) = self.program.files.inputs.remote_at(address) {
            self.require_offset(files, offset)?;
            self.program.files.load(self.space.image_base(), address);
        }
        Ok(())
    }

    fn require_offset(&mut self, files: &RemoteFiles, offset: u64) -> Outcome<()> {
        let has_come = files.copy(offset, &mut [0], Some(self.io.me())) == 1;
        self.remote_wait = (!has_come).then_some(0);
        if has_come { Ok(()) } else { Err(Stop::Blocked) }
    }
}
