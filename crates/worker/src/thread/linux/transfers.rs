//! Reading and writing, and the departure of written files when a thread exits.

use super::fail;
use super::tree::{Contents, JOB_FOLDER, Node};
use crate::thread::{Outcome, Stop, Thread, ready};
use std::ops::Range;
use tidewater_model::{Exit, PAGE_BYTES};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::control::Stream;

/// An address and a length, as in an `iovec`.
type Buffer = [u64; 2];

/// Bounds what one call copies into the worker's own memory, which is not charged.
const LARGEST_OUTPUT_BYTES: u64 = 1 << 20;
/// Bounds how long one call keeps a thread from being frozen. Linux has the same limit.
const LARGEST_TRANSFER_BYTES: u64 = 0x7fff_f000;
const LARGEST_FILE_BYTES: u64 = 1 << 40;

impl Thread {
    pub(super) fn buffers(&self, list: u64, count: u64) -> Outcome<Vec<Buffer>> {
        if count > libc::UIO_MAXIOV as u64 {
            return fail(libc::EINVAL);
        }
        (0..count).map(|nth| Ok(self.space.words(list.wrapping_add(16 * nth))?)).collect()
    }

    pub(super) fn read(
        &mut self,
        descriptor: u64,
        buffers: Vec<Buffer>,
        at: Option<u64>,
    ) -> Outcome {
        let file = self.open_file(descriptor)?;
        if file.flags & libc::O_ACCMODE == libc::O_WRONLY {
            return fail(libc::EBADF);
        }
        let (node, start) = (file.node.clone(), at.unwrap_or(file.position));
        if at.is_some() && self.is_pipe(&node) {
            return fail(libc::ESPIPE);
        }
        let mut done = 0;
        for [address, len] in limit(buffers, LARGEST_TRANSFER_BYTES) {
            done += self.read_node(&node, start.saturating_add(done), address, len)?;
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
                let reason = "it read its standard input, which was not sent; run it with \
                              `--stdin -` to wait for that, or with `< /dev/null`";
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
                let inputs = &self.program.files.inputs;
                let part = &inputs.contents(*nth)[range.start as usize..range.end as usize];
                let target = self.space.bytes_mut(address, part.len() as u64)?;
                inputs.copy_or_die(part, target);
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
            Node::Stdin | Node::Stdout | Node::Stderr | Node::Null | Node::Link { .. } => {}
        }
        Ok(range.end - range.start)
    }

    /// What a file has of a short `range`, for the worker's own use.
    pub(super) fn copy_of(&mut self, node: &Node, range: Range<u64>) -> Vec<u8> {
        let (size, mut copy) = (self.node_len(node), Vec::new());
        let range = range.start.min(size)..range.end.min(size);
        match node {
            Node::Input(nth) => {
                let inputs = &self.program.files.inputs;
                let part = &inputs.contents(*nth)[range.start as usize..range.end as usize];
                copy.resize(part.len(), 0);
                inputs.copy_or_die(part, &mut copy);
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
        let open = self.open_file(descriptor)?;
        let (flags, position) = (open.flags, open.position);
        match open.node {
            _ if flags & libc::O_ACCMODE == libc::O_RDONLY => fail(libc::EBADF),
            Node::Stdout | Node::Stderr if at.is_some() => fail(libc::ESPIPE),
            Node::Stdout => self.write_stream(&Stream::Stdout, buffers, fx),
            Node::Stderr => self.write_stream(&Stream::Stderr, buffers, fx),
            Node::Written(file) => {
                let start = match flags & libc::O_APPEND {
                    0 => at.unwrap_or(position),
                    _ => self.contents(file).len,
                };
                let done =
                    self.write_file(file, start, limit(buffers, LARGEST_TRANSFER_BYTES), fx)?;
                if at.is_none() {
                    self.open_file(descriptor)?.position = start + done;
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
        ready(self.io.try_mark_files(fx))?;
        while self.state.process.streamed_bytes < total(&buffers) {
            let rest = skip(buffers.clone(), self.state.process.streamed_bytes);
            let mut bytes = Vec::new();
            for [address, len] in limit(rest, LARGEST_OUTPUT_BYTES) {
                bytes.extend_from_slice(self.space.bytes(address, len)?);
            }
            self.state.process.streamed_bytes +=
                ready(self.io.try_write(stream, &bytes, fx))? as u64;
        }
        Ok(std::mem::take(&mut self.state.process.streamed_bytes))
    }

    fn write_file(
        &mut self,
        file: u64,
        start: u64,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        buffers.iter().try_for_each(|&[address, len]| self.space.bytes(address, len).map(drop))?;
        let end = start.saturating_add(total(&buffers));
        if end > self.contents(file).len && end > start {
            self.resize(file, end, fx)?;
        }
        self.warn_if_mapped(file);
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
        self.io.note_changed_file();
        Ok(end - start)
    }

    fn warn_if_mapped(&mut self, file: u64) {
        if self.contents(file).was_mapped {
            self.notice("mapped", || {
                "it changes a file that it has mapped; a mapping is a copy, and does not change"
                    .into()
            });
        }
    }

    pub(super) fn set_len(&mut self, file: u64, len: u64, fx: &mut Effects) -> Outcome {
        if len < self.contents(file).len {
            self.warn_if_mapped(file);
        }
        self.resize(file, len, fx).and(Ok(0))
    }

    pub(super) fn ftruncate(&mut self, descriptor: u64, len: u64, fx: &mut Effects) -> Outcome {
        match *self.open_file(descriptor)? {
            super::files::OpenFile { node: Node::Written(file), flags, .. }
                if flags & libc::O_ACCMODE != libc::O_RDONLY =>
            {
                self.set_len(file, len, fx)
            }
            _ => fail(libc::EINVAL),
        }
    }

    pub(super) fn fallocate(&mut self, descriptor: u64, end: u64, fx: &mut Effects) -> Outcome {
        let node = self.open_file(descriptor)?.node.clone();
        self.ftruncate(descriptor, end.max(self.node_len(&node)), fx)
    }

    /// Blocks only when the file grows.
    pub(super) fn resize(&mut self, file: u64, len: u64, fx: &mut Effects) -> Outcome<()> {
        let (old_len, mut capacity) = (self.contents(file).len, self.contents(file).capacity());
        if len > LARGEST_FILE_BYTES {
            return fail(libc::EFBIG);
        }
        if len > capacity {
            let block_bytes =
                (len - capacity).max(growth_bytes(capacity)).next_multiple_of(PAGE_BYTES);
            let room = self.afford(block_bytes, fx).and_then(|()| self.find_room(block_bytes, fx));
            let room = room.map_err(|stop| {
                if let Stop::Errno(_) = stop { Stop::Errno(libc::ENOSPC) } else { stop }
            })?;
            let block = self.space.take_block(room)?;
            self.contents(file).blocks.push(block);
        } else if len < old_len {
            while let Some(block) =
                self.contents(file).blocks.pop_if(|last| capacity - last.len() >= len)
            {
                capacity -= block.len();
                self.space.free_block(block)?;
            }
            for (block, piece) in self.state.process.tree.contents[&file].pieces(len..old_len) {
                self.space.block_mut(block)[piece.start as usize..piece.end as usize].fill(0);
            }
            self.settle(fx);
        }
        self.contents(file).len = len;
        self.io.note_changed_file();
        Ok(())
    }

    /// Sends out what the thread leaves in the job's folder, file after file.
    pub(in crate::thread) fn hand_over_files(&mut self, fx: &mut Effects) -> Outcome<()> {
        loop {
            self.hand_over_mode(fx)?;
            let tree = &mut self.state.process.tree;
            let Some((path, node)) = tree.made.first_key_value() else { return Ok(()) };
            if let (Some(name), Node::Written(file)) = (path.strip_prefix(JOB_FOLDER), node) {
                let (stream, contents) = (Stream::File(name.into()), &tree.contents[file]);
                if contents.len == 0 {
                    ready(self.io.try_write(&Stream::EmptyFile(name.into()), &[0], fx))?;
                }
                while let Some((block, piece)) =
                    contents.pieces(tree.handed_over_bytes..contents.len).next()
                {
                    let end = piece.end.min(piece.start + LARGEST_OUTPUT_BYTES);
                    let bytes = &self.space.block_mut(block)[piece.start as usize..end as usize];
                    tree.handed_over_bytes += ready(self.io.try_write(&stream, bytes, fx))? as u64;
                }
            }
            tree.made.pop_first();
            tree.handed_over_bytes = 0;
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

/// The least that a file grows by. That keeps its blocks few, but it is charged, so it must stay small.
fn growth_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 4).min(1 << 20).max(capacity_bytes / 64)
}

/// Shortens the buffers to `most_bytes` in all.
fn limit(mut buffers: Vec<Buffer>, mut most_bytes: u64) -> Vec<Buffer> {
    for [_, len] in &mut buffers {
        *len = most_bytes.min(*len);
        most_bytes -= *len;
    }
    buffers
}

/// Leaves out the first `bytes` of the buffers.
fn skip(mut buffers: Vec<Buffer>, mut bytes: u64) -> Vec<Buffer> {
    for [address, len] in &mut buffers {
        let skipped = bytes.min(*len);
        (*address, *len, bytes) = (*address + skipped, *len - skipped, bytes - skipped);
    }
    buffers
}

fn total(buffers: &[Buffer]) -> u64 {
    buffers.iter().map(|[_, len]| len).sum()
}
