//! Reading and writing, and the departure of written files when a thread exits.

use super::fail;
use super::tree::{Contents, Node, delivered_name};
use crate::space::Block;
use crate::thread::{Lock, Outcome, Stop, Thread, ready};
use std::ops::Range;
use tidewater_model::{Behaviour, Exit, PAGE_BYTES};
use tidewater_protocol::chunks::{CHUNK_BYTES, LARGEST_FILE_BYTES, Span};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::control::Stream;

/// An address and a length, as in an `iovec`.
pub(super) type Buffer = [u64; 2];

/// Bounds what one call copies into the worker's own memory, which is not charged.
const LARGEST_OUTPUT_BYTES: u64 = 1 << 20;
/// Bounds how long one call keeps a thread from being frozen. Linux has the same limit.
pub(super) const LARGEST_TRANSFER_BYTES: u64 = 0x7fff_f000;

impl Thread {
    pub(super) fn buffers(&self, list: u64, count: u64) -> Outcome<Vec<Buffer>> {
        if count > libc::UIO_MAXIOV as u64 {
            return fail(libc::EINVAL);
        }
        let read = |nth: u64| {
            let [address, len] = self.space.words(list.wrapping_add(16 * nth))?;
            Ok([address, self.check_unsigned(len)?])
        };
        (0..count).map(read).collect()
    }

    /// The buffers and the offset of `preadv2` or `pwritev2`.
    pub(super) fn flagged_transfer(
        &self,
        [_, list, count, at, _, flags]: super::Args,
    ) -> Outcome<(Vec<Buffer>, Option<u64>)> {
        if flags as i32 & !(libc::RWF_HIPRI | libc::RWF_DSYNC | libc::RWF_SYNC) != 0 {
            return fail(libc::EOPNOTSUPP);
        }
        Ok((self.buffers(list, count)?, Some(at).filter(|&at| at != u64::MAX)))
    }

    /// Refuses a length or an offset that is negative.
    pub(super) fn check_unsigned(&self, value: u64) -> Outcome {
        if value >> 63 == 1 && self.behaves_as(Behaviour::V2) {
            fail(libc::EINVAL)
        } else {
            Ok(value)
        }
    }

    fn check_offset(&mut self, descriptor: u64, at: Option<u64>) -> Outcome<()> {
        let Some(at) = at else { return Ok(()) };
        self.check_unsigned(at)?;
        let node = self.usable_file(descriptor)?.node.clone();
        if self.is_pipe(&node) && self.behaves_as(Behaviour::V3) {
            fail(libc::ESPIPE)
        } else {
            Ok(())
        }
    }

    /// Files are memory, so there is nothing to do but check the call.
    pub(super) fn advise_on_file(
        &mut self,
        descriptor: u64,
        is_valid: bool,
        errno_for_pipe: i32,
    ) -> Outcome {
        match self.usable_file(descriptor)?.node.clone() {
            _ if !is_valid => fail(libc::EINVAL),
            Node::Object(_) | Node::Null => fail(errno_for_pipe),
            _ => Ok(0),
        }
    }

    pub(super) fn read(
        &mut self,
        descriptor: u64,
        buffers: Vec<Buffer>,
        at: Option<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        self.check_offset(descriptor, at)?;
        let file = self.usable_file(descriptor)?;
        if file.flags & libc::O_ACCMODE == libc::O_WRONLY {
            return fail(libc::EBADF);
        }
        let (node, flags, start) = (file.node.clone(), file.flags, at.unwrap_or(file.position));
        if at.is_some() && self.is_pipe(&node) {
            return fail(libc::ESPIPE);
        } else if let Node::Object(id) = node {
            return self.read_object(id, flags, limit(buffers, LARGEST_TRANSFER_BYTES), fx);
        }
        self.require_late(&node)?;
        let mut done = 0;
        if let Some(remote) = self.as_remote(&node) {
            done = self.read_remote(remote, start, limit(buffers, LARGEST_TRANSFER_BYTES))?;
        } else if let Node::Written(file) = node
            && self.has_chunks(file)
        {
            done = self.read_large(file, start, limit(buffers, LARGEST_TRANSFER_BYTES), fx)?;
        } else {
            for [address, len] in limit(buffers, LARGEST_TRANSFER_BYTES) {
                done += self.read_node(&node, start.saturating_add(done), address, len)?;
            }
        }
        if at.is_none() {
            self.open_file(descriptor)?.position += done;
        }
        Ok(done)
    }

    /// Copies up to `len` bytes from `offset` to `address`, and returns how many there were.
    pub(super) fn read_node(
        &mut self,
        node: &Node,
        offset: u64,
        mut address: u64,
        len: u64,
    ) -> Outcome {
        let size = self.node_len(node);
        let range = offset.min(size)..offset.saturating_add(len).min(size);
        match node {
            Node::Folder(_) => return fail(libc::EISDIR),
            Node::UnsentStdin => {
                let reason = tidewater_model::STDIN_WAS_NOT_SENT;
                return Err(Stop::Exit(Exit { status: 1, reason: Some(reason.into()) }));
            }
            Node::Random => return self.getrandom(address, len),
            Node::Zero => {
                return Ok(self
                    .space
                    .bytes_mut(address, len)
                    .map(|bytes| bytes.fill(0))
                    .and(Ok(len))?);
            }
            Node::Input(nth) => {
                let target = self.space.bytes_mut(address, range.end - range.start)?;
                self.program.files.inputs.read(*nth, range.start, target);
            }
            Node::Written(file) => {
                for (block, piece) in self.state.process.tree.contents[file].pieces(range.clone()) {
                    self.space.copy_from_block(
                        block,
                        piece.start,
                        address,
                        piece.end - piece.start,
                    )?;
                    address += piece.end - piece.start;
                }
            }
            Node::Stdin
            | Node::Stdout
            | Node::Stderr
            | Node::Null
            | Node::Link { .. }
            | Node::Object(_)
            | Node::ProcFile
            | Node::Withheld => {}
        }
        Ok(range.end - range.start)
    }

    /// What a file has of a short `range`, for the worker's own use.
    pub(super) fn copy_of(&mut self, node: &Node, range: Range<u64>) -> Vec<u8> {
        let (size, mut copy) = (self.node_len(node), Vec::new());
        let range = range.start.min(size)..range.end.min(size);
        match node {
            Node::Input(nth) => {
                copy.resize((range.end - range.start) as usize, 0);
                self.program.files.inputs.read(*nth, range.start, &mut copy);
            }
            Node::Written(file) => {
                for (block, piece) in self.state.process.tree.contents[file].pieces(range) {
                    copy.extend(
                        &self.space.block_mut(block)[piece.start as usize..piece.end as usize],
                    );
                }
            }
            _ => {}
        }
        copy
    }

    pub(super) fn write(
        &mut self,
        descriptor: u64,
        buffers: Vec<Buffer>,
        at: Option<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        self.check_offset(descriptor, at)?;
        let open = self.usable_file(descriptor)?;
        let (flags, position) = (open.flags, open.position);
        match open.node {
            _ if flags & libc::O_ACCMODE == libc::O_RDONLY => fail(libc::EBADF),
            Node::Stdout | Node::Stderr | Node::Object(_) if at.is_some() => fail(libc::ESPIPE),
            Node::Object(id) => {
                self.write_object(id, flags, limit(buffers, LARGEST_TRANSFER_BYTES), fx)
            }
            Node::Stdout => self.write_stream(&Stream::Stdout, buffers, fx),
            Node::Stderr => self.write_stream(&Stream::Stderr, buffers, fx),
            Node::Written(file) => {
                let start = match flags & libc::O_APPEND {
                    0 => at.unwrap_or(position),
                    _ => self.contents(file).len - self.done_bytes(),
                };
                let done =
                    self.write_file(file, start, limit(buffers, LARGEST_TRANSFER_BYTES), fx)?;
                if at.is_none() && (done > 0 || !self.behaves_as(Behaviour::V3)) {
                    self.open_file(descriptor)?.position =
                        self.bytes_before_tail(file) + start + done;
                }
                Ok(done)
            }
            _ => Ok(total(&limit(buffers, LARGEST_TRANSFER_BYTES))),
        }
    }

    /// Takes it all, as Linux does. If it blocks, the repeated call goes on where this one stopped.
    fn write_stream(&mut self, stream: &Stream, buffers: Vec<Buffer>, fx: &mut Effects) -> Outcome {
        let buffers = limit(buffers, LARGEST_TRANSFER_BYTES);
        buffers.iter().try_for_each(|&[address, len]| self.space.bytes(address, len).map(drop))?;
        if !self.has_lock(Lock::Output) {
            self.await_unlocked(Lock::Output)?;
            self.draw_for_printing(total(&buffers), fx)?;
            self.lock(Lock::Output)?;
        }
        ready(self.io.try_mark_files(fx))?;
        while self.state.process.streamed_bytes < total(&buffers) {
            let rest = skip(buffers.clone(), self.state.process.streamed_bytes);
            let (next, mut bytes) = (limit(rest, LARGEST_OUTPUT_BYTES), Vec::new());
            self.require_mapped(&next)?;
            for [address, len] in next {
                bytes.extend_from_slice(self.space.bytes(address, len)?);
            }
            self.state.process.streamed_bytes +=
                ready(self.io.try_write(stream, &bytes, fx))? as u64;
        }
        self.system.v4.storage.end_write();
        self.unlock_output();
        Ok(std::mem::take(&mut self.state.process.streamed_bytes))
    }

    pub(super) fn write_file(
        &mut self,
        file: u64,
        start: u64,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        buffers.iter().try_for_each(|&[address, len]| self.space.bytes(address, len).map(drop))?;
        let buffers = match total(&buffers) {
            _ if !self.behaves_as(Behaviour::V3) => buffers,
            0 => return Ok(0),
            _ => limit(buffers, self.room_in_file(start)?),
        };
        let end = start.saturating_add(total(&buffers));
        self.draw_for_write(file, start..end, fx)?;
        let more_bytes = self.check_storage(file, start..end, fx)?;
        self.fill_holes(file, start..end);
        if end > start && end <= LARGEST_FILE_BYTES && self.is_large(file, end) {
            self.begin_chunks(file, fx)?;
            self.use_storage(more_bytes);
            let done = self.write_within_storage(file, start..end, fx, |this, fx| {
                this.transfer(file, start, buffers, true, fx).map_err(as_no_space)
            })?;
            self.outdate_views(file, start..end);
            self.guard_past_end(file, 0);
            self.note_modified(Node::Written(file));
            self.system.v4.storage.end_write();
            return Ok(done);
        }
        self.require_mapped(&buffers)?;
        if end > self.contents(file).len && end > start {
            self.resize(file, end, fx)?;
        }
        self.outdate_views(file, start..end);
        let mut offset = start;
        for [mut address, len] in buffers {
            for (block, piece) in
                self.state.process.tree.contents[&file].pieces(offset..offset + len)
            {
                self.space.copy_to_block(block, piece.start, address, piece.end - piece.start)?;
                address += piece.end - piece.start;
            }
            offset += len;
        }
        self.use_storage(more_bytes);
        self.io.note_changed_file();
        self.note_modified(Node::Written(file));
        self.system.v4.storage.end_write();
        Ok(end - start)
    }

    pub(super) fn set_len(&mut self, file: u64, len: u64, fx: &mut Effects) -> Outcome {
        if len > 0 {
            self.require_whole(&Node::Written(file))?;
        }
        self.forget_tail(file);
        self.note_rewriting(file);
        let old_len = self.contents(file).len;
        if self.check_unsigned(len)? < old_len {
            self.cut_views(file, len..old_len);
        } else if len > old_len {
            self.room_in_file(len - 1)?;
            self.draw_for_write(file, len..len, fx)?;
        }
        let is_in_memory = len > old_len && !self.is_large(file, len);
        let more_bytes = if is_in_memory { self.check_storage(file, old_len..len, fx)? } else { 0 };
        self.resize(file, len, fx)?;
        self.use_storage(more_bytes);
        self.make_hole(file, old_len..len.next_multiple_of(PAGE_BYTES));
        self.note_modified(Node::Written(file));
        Ok(0)
    }

    pub(super) fn ftruncate(&mut self, descriptor: u64, len: u64, fx: &mut Effects) -> Outcome {
        match *self.usable_file(descriptor)? {
            super::files::OpenFile { node: Node::Written(file), flags, .. }
                if flags & libc::O_ACCMODE != libc::O_RDONLY =>
            {
                self.set_len(file, len, fx)
            }
            _ => fail(libc::EINVAL),
        }
    }

    pub(super) fn fallocate(
        &mut self,
        descriptor: u64,
        mode: i32,
        start: u64,
        len: u64,
        fx: &mut Effects,
    ) -> Outcome {
        const PUNCH_HOLE: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        let open = self.usable_file(descriptor)?.clone();
        let end = self.check_unsigned(start)? + self.check_unsigned(len)?;
        match (open.node, mode) {
            _ if len == 0 => fail(libc::EINVAL),
            _ if end > LARGEST_FILE_BYTES => fail(libc::EFBIG),
            _ if open.flags & libc::O_ACCMODE == libc::O_RDONLY => fail(libc::EBADF),
            (Node::Written(file), 0) => {
                self.extend_file(descriptor, end, fx).inspect(|_| self.fill_holes(file, start..end))
            }
            (node @ Node::Written(_), libc::FALLOC_FL_KEEP_SIZE) => {
                self.note_modified_since_v4(node);
                Ok(0)
            }
            (Node::Written(file), PUNCH_HOLE) => {
                self.fill_with_zeros(file, start..end, fx)?;
                self.make_hole(file, start..end);
                if self.behaves_as(Behaviour::V3) {
                    self.outdate_views(file, start..end);
                }
                self.extend_file(descriptor, 0, fx)
            }
            (Node::Written(_), _) => fail(libc::EOPNOTSUPP),
            (node, _) => fail(if self.is_pipe(&node) { libc::ESPIPE } else { libc::ENODEV }),
        }
    }

    pub(super) fn extend_file(&mut self, descriptor: u64, end: u64, fx: &mut Effects) -> Outcome {
        let node = self.open_file(descriptor)?.node.clone();
        self.ftruncate(descriptor, end.max(self.node_len(&node)), fx)
    }

    /// Never blocks to empty the file.
    pub(super) fn resize(&mut self, file: u64, len: u64, fx: &mut Effects) -> Outcome<()> {
        let (old_len, capacity) = (self.contents(file).len, self.contents(file).capacity());
        if len > LARGEST_FILE_BYTES {
            return fail(libc::EFBIG);
        }
        if len > capacity && self.is_large(file, len) {
            self.begin_chunks(file, fx)?;
            if len < old_len {
                self.fill_with_zeros(file, len..LARGEST_FILE_BYTES, fx)?;
            }
        } else if len > capacity {
            let block_bytes =
                (len - capacity).max(growth_bytes(capacity)).next_multiple_of(PAGE_BYTES);
            let block = self.new_block(block_bytes, fx).map_err(as_no_space)?;
            self.contents(file).blocks.push(block);
        } else if len < old_len {
            self.end_chunks(file, fx)?;
            self.free_blocks(file, len, fx)?;
            // A mapping may have stored in the rest of the last page.
            self.fill_with_zeros(file, len..old_len.next_multiple_of(PAGE_BYTES), fx)?;
        }
        self.contents(file).len = len;
        self.guard_past_end(file, old_len);
        if len < old_len {
            self.return_storage(old_len - len, fx);
        }
        self.io.note_changed_file();
        Ok(())
    }

    pub(super) fn new_block(&mut self, len: u64, fx: &mut Effects) -> Outcome<Block> {
        self.afford(len, fx)?;
        let room = self.find_room(len, fx)?;
        Ok(self.space.take_block(room)?)
    }

    /// Frees those that a file of `len` does not need.
    pub(super) fn free_blocks(&mut self, file: u64, len: u64, fx: &mut Effects) -> Outcome<()> {
        let mut capacity = self.contents(file).capacity();
        if capacity == 0 {
            return Ok(());
        }
        let mut blocks = std::mem::take(&mut self.contents(file).blocks);
        while let Some(block) =
            blocks.pop_if(|last| capacity - last.len() >= len && !self.system.has_mapped(last))
        {
            capacity -= block.len();
            self.space.free_block(block)?;
        }
        self.contents(file).blocks = blocks;
        self.settle(fx);
        Ok(())
    }

    fn fill_with_zeros(&mut self, file: u64, range: Range<u64>, fx: &mut Effects) -> Outcome<()> {
        if self.has_chunks(file) {
            return self.zero_large(file, range, fx).map_err(as_no_space);
        }
        for (block, piece) in self.state.process.tree.contents[&file].pieces(range) {
            self.space.block_mut(block)[piece.start as usize..piece.end as usize].fill(0);
        }
        Ok(())
    }

    /// Sends out what the thread leaves in the job's folder, file after file.
    pub(in crate::thread) fn hand_over_files(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.note_last_stores()?;
        self.drop_loads();
        self.hand_over_removals(fx)?;
        loop {
            self.hand_over_mode(fx)?;
            self.hand_over_length(fx)?;
            let tree = &mut self.state.process.tree;
            let Some((path, node)) = tree.made.first_key_value() else { return Ok(()) };
            if let (Some(name), Node::Written(file)) =
                (delivered_name(path, &self.program.files.inputs), node)
            {
                let file = *file;
                if tree.contents[&file].len == 0 {
                    ready(self.io.try_write(&Stream::EmptyFile(name.clone()), &[0], fx))?;
                }
                self.hand_over_blocks(file, &name, fx)?;
                self.hand_over_chunks(file, &name, fx)?;
            }
            self.hand_over_change(fx)?;
            let tree = &mut self.state.process.tree;
            tree.made.pop_first();
            (tree.handed_over_bytes, self.modes.is_handed_over) = (0, false);
            self.modes.is_length_handed_over = false;
        }
    }

    fn hand_over_blocks(&mut self, file: u64, name: &str, fx: &mut Effects) -> Outcome<()> {
        let stream = Stream::File(name.into());
        loop {
            let (at, mut end) =
                (self.state.process.tree.handed_over_bytes, self.contents(file).len);
            if self.may_have_mapped_holes(file) {
                end = end.min((at + 1).next_multiple_of(CHUNK_BYTES));
            }
            let sent_bytes = if at.is_multiple_of(CHUNK_BYTES)
                && let len @ 1.. = self.mapped_hole_bytes(file, at..end)
            {
                let hole = Span { first: None, skip: 0, len }.encode();
                ready(self.io.try_write(&Stream::Spans(name.into()), &hole, fx))?;
                len
            } else {
                let contents = &self.state.process.tree.contents[&file];
                let Some((block, piece)) = contents.pieces(at..end).next() else { return Ok(()) };
                let end = piece.end.min(piece.start + LARGEST_OUTPUT_BYTES);
                let bytes = &self.space.block_mut(block)[piece.start as usize..end as usize];
                ready(self.io.try_write(&stream, bytes, fx))? as u64
            };
            self.state.process.tree.handed_over_bytes += sent_bytes;
        }
    }

    pub(super) fn contents(&mut self, file: u64) -> &mut Contents {
        self.state
            .process
            .tree
            .contents
            .get_mut(&file)
            .expect("a file lasts while it can be reached")
    }
}

/// A file that cannot have the memory that it needs is as one on a full disk.
fn as_no_space(stop: Stop) -> Stop {
    if let Stop::Errno(libc::ENOMEM) = stop { Stop::Errno(libc::ENOSPC) } else { stop }
}

/// The least that a file grows by. That keeps its blocks few, but it is charged, so it must stay small.
fn growth_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 4).min(1 << 20).max(capacity_bytes / 64)
}

/// Shortens the buffers to `most_bytes` in all.
pub(super) fn limit(mut buffers: Vec<Buffer>, mut most_bytes: u64) -> Vec<Buffer> {
    for [_, len] in &mut buffers {
        *len = most_bytes.min(*len);
        most_bytes -= *len;
    }
    buffers
}

/// Leaves out the first `bytes` of the buffers.
pub(super) fn skip(mut buffers: Vec<Buffer>, mut bytes: u64) -> Vec<Buffer> {
    for [address, len] in &mut buffers {
        let skipped = bytes.min(*len);
        (*address, *len, bytes) = (*address + skipped, *len - skipped, bytes - skipped);
    }
    buffers
}

pub(super) fn total(buffers: &[Buffer]) -> u64 {
    buffers.iter().map(|[_, len]| len).sum()
}
