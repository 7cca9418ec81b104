//! The calls that copy from one descriptor to another. Each is a series of writes, straight from where the
//! source's bytes lie.

use super::files::OpenFile;
use super::{Args, fail, tree::Node};
use crate::remote_inputs::ranges::RANGE_BYTES;
use crate::thread::{Outcome, Stop, Thread};
use libc::{O_ACCMODE, O_NONBLOCK};
use std::ops::Range;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// One side of a copy.
struct Side {
    descriptor: u64,
    file: OpenFile,
    /// Where the caller keeps an offset, or 0 if the file's position serves.
    offset_at: u64,
    pipe: Option<u64>,
}

impl Thread {
    pub(super) fn sendfile(
        &mut self,
        [to, from, offset_at, len, ..]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let (from, to) = self.sides([from, offset_at, to, 0], libc::EINVAL)?;
        if self.is_pipe(&from.file.node) {
            fail(libc::EINVAL)
        } else {
            self.copy_between(from, to, len, fx)
        }
    }

    pub(super) fn copy_file_range(
        &mut self,
        [a, b, c, d, len, flags]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let errno = if self.behaves_as(Behaviour::V3) { libc::EBADF } else { libc::EINVAL };
        let (from, to) = self.sides([a, b, c, d], errno)?;
        match (&from.file.node, &to.file.node) {
            (Node::Written(one), Node::Written(other)) if flags as u32 == 0 && one != other => {
                self.copy_between(from, to, len, fx)
            }
            (&Node::Written(file), Node::Written(_))
                if flags as u32 == 0 && self.behaves_as(Behaviour::V3) =>
            {
                self.copy_within(file, from, to, len, fx)
            }
            (&Node::Input(id), Node::Written(_))
                if flags as u32 == 0
                    && crate::view_files::is_viewed(id)
                    && self.as_remote(&Node::Input(id)).is_none() =>
            {
                self.copy_between(from, to, len, fx)
            }
            // Other inputs are as on another file system. A copy that waits would read a remote one twice, and so keep it cached.
            (Node::Input(_), Node::Written(_)) => fail(libc::EXDEV),
            _ => fail(libc::EINVAL),
        }
    }

    /// The file may grow meanwhile, so the first try decides how much there is to copy.
    fn copy_within(
        &mut self,
        file: u64,
        from: Side,
        to: Side,
        len: u64,
        fx: &mut Effects,
    ) -> Outcome {
        let len = match self.system.additions.copy_bytes.take() {
            Some(len) => len,
            None => {
                let source = self.offset_of(&from)?.unwrap_or(from.file.position);
                let target = self.offset_of(&to)?.unwrap_or(to.file.position);
                let len = match len.min(self.contents(file).len.saturating_sub(source)) {
                    0 => 0,
                    len => len.min(self.room_in_file(target)?),
                };
                if source.abs_diff(target) < len { fail(libc::EINVAL)? } else { len }
            }
        };
        let outcome = self.copy_between(from, to, len, fx);
        self.system.additions.copy_bytes =
            matches!(outcome, Err(Stop::Blocked | Stop::Missing(_))).then_some(len);
        outcome
    }

    pub(super) fn splice(&mut self, [a, b, c, d, len, flags]: Args, fx: &mut Effects) -> Outcome {
        let (mut from, mut to) = self.sides([a, b, c, d], libc::EINVAL)?;
        if from.file.node == to.file.node
            || !self.is_pipe(&from.file.node) && !self.is_pipe(&to.file.node)
        {
            return fail(libc::EINVAL);
        } else if flags as u32 & libc::SPLICE_F_NONBLOCK != 0 {
            from.file.flags |= O_NONBLOCK;
            to.file.flags |= O_NONBLOCK;
        }
        self.copy_between(from, to, len, fx)
    }

    pub(super) fn vmsplice(
        &mut self,
        [descriptor, list, count, flags, ..]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let (id, buffers) = (self.pipe_of(descriptor)?, self.buffers(list, count)?);
        match self.pipe(id).free_bytes() {
            _ if self.open_file(descriptor)?.flags & O_ACCMODE == libc::O_RDONLY => {
                self.read(descriptor, buffers, None, fx)
            }
            0 if flags as u32 & libc::SPLICE_F_NONBLOCK != 0 => fail(libc::EAGAIN),
            free_bytes => self.write(
                descriptor,
                super::transfers::limit(buffers, free_bytes.max(1)),
                None,
                fx,
            ),
        }
    }

    fn sides(
        &mut self,
        [from, from_offset_at, to, to_offset_at]: [u64; 4],
        errno_for_appending: i32,
    ) -> Outcome<(Side, Side)> {
        let mut side = |descriptor, offset_at, wrong_access| {
            let file = self.usable_file(descriptor)?.clone();
            match file.flags & O_ACCMODE {
                access if access == wrong_access => fail(libc::EBADF),
                _ if offset_at != 0 && self.is_pipe(&file.node) => fail(libc::ESPIPE),
                _ => Ok(Side { descriptor, file, offset_at, pipe: self.pipe_of(descriptor).ok() }),
            }
        };
        let (from, to) =
            (side(from, from_offset_at, libc::O_WRONLY)?, side(to, to_offset_at, libc::O_RDONLY)?);
        if to.file.flags & libc::O_APPEND == 0 { Ok((from, to)) } else { fail(errno_for_appending) }
    }

    fn copy_between(&mut self, from: Side, to: Side, len: u64, fx: &mut Effects) -> Outcome {
        loop {
            let done = self.call_progress().unwrap_or(0);
            match self.copy_piece(
                &from,
                &to,
                len.min(super::transfers::LARGEST_TRANSFER_BYTES) - done,
                fx,
            ) {
                Ok(0) => return Ok(done),
                Ok(copied) if from.pipe.or(to.pipe).is_some() => return Ok(copied),
                Ok(copied) => self.call_in_hand().progress = Some(done + copied),
                Err(Stop::Errno(_)) if done > 0 => return Ok(done),
                Err(stop) => return Err(stop),
            }
        }
    }

    fn copy_piece(&mut self, from: &Side, to: &Side, most_bytes: u64, fx: &mut Effects) -> Outcome {
        let (from_offset, to_offset) = (self.offset_of(from)?, self.offset_of(to)?);
        let start = from_offset.unwrap_or(self.open_file(from.descriptor)?.position);
        let source = match from.pipe {
            Some(id) if self.pipe(id).must_wait_to_read() => {
                return self.wait_for_object(id, from.file.flags, fx);
            }
            Some(id) => self.pipe(id).first_unread(),
            None => self.piece_of_file(&from.file.node, start)?,
        };
        let free_bytes = match (to.pipe, &to.file.node) {
            (Some(id), _) if self.pipe(id).must_wait_to_write() => {
                return self.wait_for_object(id, to.file.flags, fx);
            }
            (Some(id), _) => self.pipe(id).free_bytes().max(1),
            (None, Node::Object(_)) => return fail(libc::EINVAL),
            (None, _) => u64::MAX,
        };
        let write = |this: &mut Self, source: Range<u64>, fx: &mut Effects| {
            let piece = [source.start, (source.end - source.start).min(most_bytes).min(free_bytes)];
            this.space.lend(source);
            let written = this.write(to.descriptor, vec![piece], to_offset, fx);
            this.list_shared_mappings();
            written
        };
        let copied = match from.file.node {
            Node::Written(file) if source.is_empty() && start < self.contents(file).len => {
                self.lend_chunk(file, start, fx, write)?
            }
            _ => write(self, source, fx)?,
        };
        match (from.pipe, from_offset) {
            (Some(id), _) => self.consume(id, copied),
            (None, Some(_)) => self.space.put_words(from.offset_at, &[start + copied])?,
            (None, None) => self.open_file(from.descriptor)?.position += copied,
        }
        self.put_if_wanted(to.offset_at, &[to_offset.unwrap_or(0) + copied]).and(Ok(copied))
    }

    /// The addresses of the file's bytes from `start` on, as far as they lie together.
    pub(super) fn piece_of_file(&mut self, node: &Node, start: u64) -> Outcome<Range<u64>> {
        let len = self.node_len(node);
        let (base, piece) = match node {
            Node::Input(nth) if start < len && self.as_remote(node).is_some() => {
                let pages = self.program.files.inputs.range(*nth);
                if pages.is_empty() {
                    return fail(libc::EINVAL);
                }
                self.require_remote(node, start)?;
                (pages.start, start..len.min((start + 1).next_multiple_of(RANGE_BYTES)))
            }
            Node::Input(nth) => (self.program.files.inputs.range(*nth).start, start.min(len)..len),
            Node::Written(file) => {
                let first = self.state.process.tree.contents[file].pieces(start..len).next();
                first.map_or((0, 0..0), |(block, piece)| (block.addresses().start, piece))
            }
            Node::Stdin => (0, 0..0),
            _ => return fail(libc::EINVAL),
        };
        Ok(base + piece.start..base + piece.end)
    }

    fn offset_of(&mut self, side: &Side) -> Outcome<Option<u64>> {
        if side.offset_at == 0 {
            return Ok(None);
        }
        self.space.bytes_mut(side.offset_at, 8)?;
        self.check_unsigned(self.space.words::<1>(side.offset_at)?[0]).map(Some)
    }
}
