//! Stops a thread that reads or touches a part of a [remote input](crate::remote_inputs) which has not come.

use super::transfers::Buffer;
use super::tree::Node;
use crate::remote_inputs::RemoteFiles;
use crate::thread::{Outcome, Stop, Thread};
use std::ops::Range;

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
