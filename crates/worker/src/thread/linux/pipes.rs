//! Pipes and FIFOs. The bytes are in a ring in a block of the thread's own memory, so they are charged,
//! saved and moved with it.

use super::objects::{Object, READABLE, WRITABLE};
use super::transfers::{Buffer, limit, skip, total};
use super::{fail, files::OpenFile, tree::Node};
use crate::space::Block;
use crate::thread::{Outcome, Stop, Thread};
use libc::{O_ACCMODE, O_CLOEXEC, O_NONBLOCK, O_RDONLY, O_WRONLY};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::PAGE_BYTES;
use tidewater_protocol::thread_io::Effects;

/// Both as on Linux.
const USUAL_CAPACITY_BYTES: u64 = 64 << 10;
pub(super) const MOST_CAPACITY_BYTES: u64 = 1 << 20;
const ATOMIC_BYTES: u64 = libc::PIPE_BUF as u64;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Pipe {
    /// `None` while it is not open.
    ring: Option<Block>,
    start: u64,
    len: u64,
    readers: End,
    writers: End,
}

#[derive(Default, Serialize, Deserialize)]
struct End {
    open: u32,
    ever_opened: u64,
}

impl Pipe {
    pub fn capacity(&self) -> u64 {
        self.ring.as_ref().map_or(0, Block::len)
    }

    pub fn unread_bytes(&self) -> u64 {
        self.len
    }

    pub fn free_bytes(&self) -> u64 {
        self.capacity() - self.len
    }

    pub fn has_readers(&self) -> bool {
        self.readers.open > 0
    }

    pub fn must_wait_to_read(&self) -> bool {
        self.len == 0 && self.writers.open > 0
    }

    pub fn must_wait_to_write(&self) -> bool {
        self.free_bytes() == 0 && self.has_readers()
    }

    /// The addresses of the oldest bytes, as far as they lie together.
    pub fn first_unread(&self) -> Range<u64> {
        let ring = self.ring.as_ref().map_or(0..0, Block::addresses);
        ring.start + self.start..ring.end.min(ring.start + self.start + self.len)
    }

    pub fn events(&self, file: &OpenFile) -> i32 {
        let (reads, writes) =
            (file.flags & O_ACCMODE != O_WRONLY, file.flags & O_ACCMODE != O_RDONLY);
        let events = [
            (reads && self.len > 0, READABLE),
            (reads && self.writers.open == 0 && self.has_met_other_end(file), libc::EPOLLHUP),
            (writes && self.free_bytes() >= ATOMIC_BYTES, WRITABLE),
            (writes && self.readers.open == 0, libc::EPOLLERR),
        ];
        events.into_iter().filter(|(holds, _)| *holds).map(|(_, event)| event).sum()
    }

    /// Returns how many openings of the other end are over already.
    pub fn count_opening(&mut self, flags: i32) -> u64 {
        self.ends(flags)
            .for_each(|end| (end.open, end.ever_opened) = (end.open + 1, end.ever_opened + 1));
        let other = self.other_end(flags);
        other.ever_opened - u64::from(other.open)
    }

    fn ends(&mut self, flags: i32) -> impl Iterator<Item = &mut End> {
        let both = [(O_WRONLY, &mut self.readers), (O_RDONLY, &mut self.writers)].into_iter();
        both.filter(move |(unless, _)| flags & O_ACCMODE != *unless).map(|(_, end)| end)
    }

    fn other_end(&self, flags: i32) -> &End {
        if flags & O_ACCMODE == O_RDONLY { &self.writers } else { &self.readers }
    }

    /// Whether that has been open at any time since `file` was opened. A pipe's file has no position, so
    /// that counts the openings which it has missed.
    fn has_met_other_end(&self, file: &OpenFile) -> bool {
        self.other_end(file.flags).ever_opened > file.position
    }
}

impl Thread {
    pub(super) fn pipe2(&mut self, into: u64, flags: i32, fx: &mut Effects) -> Outcome {
        if flags & libc::O_DIRECT != 0 {
            return self.unsupported("a pipe of packets", libc::EINVAL);
        } else if flags & !(O_CLOEXEC | O_NONBLOCK) != 0 {
            return fail(libc::EINVAL);
        }
        let numbers = self.two_free_descriptors(into)?;
        let [id] = self.new_pipes(fx)?;
        self.open_end(id, numbers[0], O_RDONLY | flags)?;
        self.open_end(id, numbers[1], O_WRONLY | flags)?;
        self.put_two_descriptors(into, numbers)
    }

    /// Checks too that they can be put at `into`.
    pub(super) fn two_free_descriptors(&mut self, into: u64) -> Outcome<[u32; 2]> {
        self.space.bytes_mut(into, 8)?;
        let first = self.free_descriptor(0)?;
        Ok([first, self.free_descriptor(first + 1)?])
    }

    pub(super) fn put_two_descriptors(&mut self, into: u64, numbers: [u32; 2]) -> Outcome {
        self.space.put(into, numbers.map(u32::to_le_bytes).as_flattened())?;
        Ok(0)
    }

    /// Makes all or none.
    pub(super) fn new_pipes<const N: usize>(&mut self, fx: &mut Effects) -> Outcome<[u64; N]> {
        let mut rings = self.new_block(N as u64 * USUAL_CAPACITY_BYTES, fx)?;
        Ok(std::array::from_fn(|_| {
            let ring = Some(rings.split_to(USUAL_CAPACITY_BYTES));
            self.system.objects.add(Object::Pipe(Pipe { ring, ..Pipe::default() }))
        }))
    }

    /// Opens a pipe by a path. Only one that has a name of its own waits for its other end.
    pub(super) fn open_pipe(&mut self, id: u64, flags: i32, fx: &mut Effects) -> Outcome {
        let Object::Pipe(pipe) = self.system.objects.get(id) else { return fail(libc::ENXIO) };
        let is_fifo = self.modes.names(&Node::Object(id)) > 0;
        if is_fifo
            && flags & (O_ACCMODE | O_NONBLOCK) == O_WRONLY | O_NONBLOCK
            && pipe.readers.open == 0
        {
            return fail(libc::ENXIO);
        }
        let number = self.free_descriptor(0)?;
        if self.pipe(id).ring.is_none() {
            self.pipe(id).ring = Some(self.new_block(USUAL_CAPACITY_BYTES, fx)?);
        }
        self.open_end(id, number, flags & (O_ACCMODE | O_NONBLOCK | O_CLOEXEC))?;
        if is_fifo && flags & O_NONBLOCK == 0 {
            self.await_other_end(number.into(), fx)
        } else {
            Ok(number.into())
        }
    }

    /// The rest of an `open` of a FIFO, which has got as far as this descriptor.
    pub(super) fn await_other_end(&mut self, descriptor: u64, fx: &mut Effects) -> Outcome {
        let (id, file) = (self.pipe_of(descriptor)?, self.open_file(descriptor)?.clone());
        if self.pipe(id).has_met_other_end(&file) {
            return Ok(descriptor);
        }
        self.call_in_hand().progress = Some(descriptor);
        let waited = self.wait_for_object(id, 0, fx);
        if let Err(Stop::Errno(_)) = waited {
            self.close(descriptor, fx)?;
        }
        waited
    }

    fn open_end(&mut self, id: u64, number: u32, flags: i32) -> Outcome<()> {
        let missed = self.pipe(id).count_opening(flags);
        self.state.process.descriptors.install(number, Node::Object(id), flags);
        self.open_file(number.into())?.position = missed;
        self.announce(id, 0);
        Ok(())
    }

    /// A file with these flags has lost its last descriptor.
    pub(super) fn close_end(&mut self, id: u64, flags: i32, fx: &mut Effects) -> Outcome<()> {
        let Object::Pipe(pipe) = self.system.objects.get_mut(id) else { return Ok(()) };
        pipe.ends(flags).for_each(|end| end.open -= 1);
        if let Some(ring) = pipe.ring.take_if(|_| pipe.readers.open + pipe.writers.open == 0) {
            (pipe.start, pipe.len) = (0, 0);
            self.space.free_block(ring)?;
            self.settle(fx);
        } else if pipe.ends(flags).any(|end| end.open == 0) {
            self.announce(id, READABLE | WRITABLE);
        }
        Ok(())
    }

    pub(super) fn read_pipe(
        &mut self,
        id: u64,
        flags: i32,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        if self.pipe(id).must_wait_to_read() && total(&buffers) > 0 {
            return self.wait_for_object(id, flags, fx);
        }
        let filled = limit(buffers, self.pipe(id).len);
        for &[mut address, mut left] in &filled {
            while left > 0
                && let Object::Pipe(Pipe { ring: Some(ring), start, .. }) =
                    self.system.objects.get(id)
            {
                let part = left.min(ring.len() - start);
                self.space.copy_from_block(ring, *start, address, part)?;
                self.consume(id, part);
                (address, left) = (address + part, left - part);
            }
        }
        Ok(total(&filled))
    }

    pub(super) fn consume(&mut self, id: u64, bytes: u64) {
        let pipe = self.pipe(id);
        (pipe.start, pipe.len) = ((pipe.start + bytes) % pipe.capacity(), pipe.len - bytes);
        self.announce(id, WRITABLE);
    }

    /// The running fibre has written where nobody reads.
    pub(super) fn break_pipe(&mut self) -> Outcome {
        self.raise(libc::SIGPIPE);
        self.call_progress().filter(|&written| written > 0).ok_or(Stop::Errno(libc::EPIPE))
    }

    pub(super) fn write_pipe(
        &mut self,
        id: u64,
        flags: i32,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        buffers.iter().try_for_each(|&[address, len]| self.space.bytes(address, len).map(drop))?;
        let (wanted, earlier) = (total(&buffers), self.call_progress().unwrap_or(0));
        let next = limit(skip(buffers, earlier), MOST_CAPACITY_BYTES);
        self.require_mapped(&next)?;
        let Object::Pipe(Pipe { ring: Some(ring), start, len, readers, .. }) =
            self.system.objects.get_mut(id)
        else {
            return fail(libc::EBADF);
        };
        if readers.open == 0 && wanted > 0 {
            return self.break_pipe();
        }
        let room = Some(ring.len() - *len).filter(|&room| wanted > ATOMIC_BYTES || wanted <= room);
        let taken = limit(next, room.unwrap_or(0));
        let done = earlier + total(&taken);
        for [mut address, mut left] in taken {
            while left > 0 {
                let end = (*start + *len) % ring.len();
                let part = left.min(ring.len() - end);
                self.space.copy_to_block(ring, end, address, part)?;
                (address, left, *len) = (address + part, left - part, *len + part);
            }
        }
        if done > earlier {
            self.announce(id, READABLE);
            // Linux dates a FIFO that is written to, but not one that is spliced into.
            let call = self.state.registers[crate::cpu::Reg::Rax] as i64;
            let splices =
                matches!(call, libc::SYS_splice | libc::SYS_vmsplice | libc::SYS_sendfile);
            if !splices && self.modes.names(&Node::Object(id)) > 0 {
                self.note_modified_since_v4(Node::Object(id));
            }
        }
        if done >= wanted {
            return Ok(done);
        }
        self.call_in_hand().progress = Some(done);
        match self.wait_for_object(id, flags, fx) {
            Err(Stop::Errno(_)) if done > 0 => Ok(done),
            waited => waited,
        }
    }

    pub(super) fn resize_pipe(&mut self, id: u64, wanted: u32, fx: &mut Effects) -> Outcome {
        let capacity = u64::from(wanted).max(PAGE_BYTES).next_power_of_two();
        if capacity > MOST_CAPACITY_BYTES {
            return fail(if capacity > 1 << 31 { libc::EINVAL } else { libc::EPERM });
        } else if capacity < self.pipe(id).len {
            return fail(libc::EBUSY);
        }
        let new = self.new_block(capacity, fx)?;
        let Pipe { ring, start, len, .. } = self.pipe(id);
        let (old, start, len) =
            (ring.take().expect("it is open"), std::mem::take(start), *len as usize);
        let mut bytes = self.space.block_mut(&old).to_vec();
        bytes.rotate_left(start as usize);
        self.space.block_mut(&new)[..len].copy_from_slice(&bytes[..len]);
        self.space.free_block(old)?;
        self.pipe(id).ring = Some(new);
        self.announce(id, WRITABLE);
        Ok(capacity)
    }

    pub(super) fn pipe_of(&mut self, descriptor: u64) -> Outcome {
        match self.usable_file(descriptor)?.node.clone() {
            Node::Object(id) if matches!(self.system.objects.get(id), Object::Pipe(_)) => Ok(id),
            _ => fail(libc::EBADF),
        }
    }

    pub(super) fn pipe(&mut self, id: u64) -> &mut Pipe {
        let Object::Pipe(pipe) = self.system.objects.get_mut(id) else { panic!("it is no pipe") };
        pipe
    }
}
