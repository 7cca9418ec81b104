//! Pairs of stream sockets, by which event loops wake themselves. A pair is a [pipe](super::pipes) each way.

use super::objects::{Object, READABLE, WRITABLE};
use super::transfers::{Buffer, LARGEST_TRANSFER_BYTES, total};
use super::{Args, fail, tree::Node};
use crate::thread::{Outcome, Stop, Thread};
use libc::{O_CLOEXEC, O_NONBLOCK, O_RDONLY, O_WRONLY};
use serde::{Deserialize, Serialize};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// A little more than Linux holds each way. A pipe grows to this only once it must.
const CAPACITY_BYTES: u32 = 256 << 10;

/// The ids of its pipes. Each is `None` once it has been shut down.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Socket {
    pub incoming: Option<u64>,
    pub outgoing: Option<u64>,
}

impl Thread {
    pub(super) fn socketpair(
        &mut self,
        family: i32,
        kind: i32,
        into: u64,
        fx: &mut Effects,
    ) -> Outcome {
        let flags = kind & (O_CLOEXEC | O_NONBLOCK);
        if (family, kind & !flags) != (libc::AF_UNIX, libc::SOCK_STREAM) {
            return self
                .unsupported("a pair of sockets that is not a Unix stream", libc::EOPNOTSUPP);
        }
        let numbers = self.two_free_descriptors(into)?;
        let [there, back] = self.new_pipes(fx)?;
        for (number, incoming, outgoing) in [(numbers[0], there, back), (numbers[1], back, there)] {
            self.pipe(incoming).count_opening(libc::O_RDWR);
            let socket =
                Object::Socket(Socket { incoming: Some(incoming), outgoing: Some(outgoing) });
            let node = Node::Object(self.system.objects.add(socket));
            self.state.process.descriptors.install(number, node, libc::O_RDWR | flags);
        }
        self.put_two_descriptors(into, numbers)
    }

    pub(super) fn sendto(
        &mut self,
        [descriptor, from, len, flags, ..]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let (_, socket, file_flags) = self.socket_for_transfer(descriptor, flags as i32)?;
        match socket.outgoing.filter(|&id| self.pipe(id).has_readers()) {
            Some(id) => {
                self.write_socket(id, file_flags, vec![[from, len.min(LARGEST_TRANSFER_BYTES)]], fx)
            }
            None if flags as i32 & libc::MSG_NOSIGNAL != 0 => fail(libc::EPIPE),
            None => self.break_pipe(),
        }
    }

    pub(super) fn recvfrom(
        &mut self,
        [descriptor, into, len, flags, sender, sender_len]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let (id, socket, file_flags) = self.socket_for_transfer(descriptor, flags as i32)?;
        if sender != 0 {
            self.space.put(sender_len, &[0; 4])?;
        }
        socket.incoming.map_or(Ok(0), |_| self.read_object(id, file_flags, vec![[into, len]], fx))
    }

    pub(super) fn read_socket(
        &mut self,
        id: u64,
        socket: Socket,
        flags: i32,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        let Some(pipe) = socket.incoming else { return Ok(0) };
        if self.pipe(pipe).unread_bytes() == 0
            && total(&buffers) > 0
            && self.system.additions.reset_sockets.remove(&id)
        {
            return fail(libc::ECONNRESET);
        }
        self.read_pipe(pipe, flags, buffers, fx)
    }

    pub(super) fn write_socket(
        &mut self,
        pipe: u64,
        flags: i32,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        if self.behaves_as(Behaviour::V3) && !self.pipe(pipe).has_readers() {
            return self.break_pipe();
        } else if self.behaves_as(Behaviour::V3)
            && self.pipe(pipe).free_bytes() < total(&buffers)
            && self.pipe(pipe).capacity() < CAPACITY_BYTES.into()
        {
            match self.resize_pipe(pipe, CAPACITY_BYTES, fx) {
                // Without the memory, it waits for its reader sooner.
                Ok(_) | Err(Stop::Errno(_)) => {}
                stopped => return stopped,
            }
        }
        self.write_pipe(pipe, flags, buffers, fx)
    }

    fn socket_for_transfer(&mut self, descriptor: u64, flags: i32) -> Outcome<(u64, Socket, i32)> {
        let (id, socket) = self.socket_of(descriptor)?;
        if flags & !(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL | libc::MSG_MORE) != 0 {
            return self
                .unsupported("a flag such as `MSG_PEEK` or `MSG_WAITALL`", libc::EOPNOTSUPP);
        }
        let haste = if flags & libc::MSG_DONTWAIT == 0 { 0 } else { O_NONBLOCK };
        Ok((id, socket, self.open_file(descriptor)?.flags | haste))
    }

    pub(super) fn shutdown(&mut self, descriptor: u64, how: i32, fx: &mut Effects) -> Outcome {
        let (id, _) = self.socket_of(descriptor)?;
        if !(libc::SHUT_RD..=libc::SHUT_RDWR).contains(&how) {
            return fail(libc::EINVAL);
        } else if !self.behaves_as(Behaviour::V3) {
            return self.shut_socket(id, how, fx).and(Ok(0));
        }
        // To stop reading is to stop the peer's writing. What that has sent can still be read.
        let peer = self.system.objects.peer_of(id);
        if let Some(peer) = peer.filter(|_| how != libc::SHUT_WR) {
            self.shut_socket(peer, libc::SHUT_WR, fx)?;
        }
        if how != libc::SHUT_RD {
            self.shut_socket(id, libc::SHUT_WR, fx)?;
        }
        peer.into_iter().chain([id]).for_each(|it| self.announce(it, READABLE | WRITABLE));
        Ok(0)
    }

    /// Does nothing to any other kind of object.
    pub(super) fn close_socket(&mut self, id: u64, fx: &mut Effects) -> Outcome<()> {
        if let Object::Socket(socket) = *self.system.objects.get(id)
            && let Some(peer) = self.system.objects.peer_of(id)
            && self.behaves_as(Behaviour::V3)
        {
            if socket.incoming.is_some_and(|pipe| self.pipe(pipe).unread_bytes() > 0) {
                self.system.additions.reset_sockets.insert(peer);
            }
            self.announce(peer, READABLE | WRITABLE);
        }
        self.shut_socket(id, libc::SHUT_RDWR, fx)
    }

    fn shut_socket(&mut self, id: u64, how: i32, fx: &mut Effects) -> Outcome<()> {
        let Object::Socket(socket) = self.system.objects.get_mut(id) else { return Ok(()) };
        let reading = socket.incoming.take_if(|_| how != libc::SHUT_WR).map(|id| (id, O_RDONLY));
        let writing = socket.outgoing.take_if(|_| how != libc::SHUT_RD).map(|id| (id, O_WRONLY));
        if let Some((pipe, _)) = writing.filter(|_| self.behaves_as(Behaviour::V3)) {
            self.system.objects.inherit_edges(id, pipe);
        }
        for (pipe, access) in reading.into_iter().chain(writing) {
            self.announce(pipe, 0);
            self.close_end(pipe, access, fx)?;
            if self.pipe(pipe).capacity() == 0 {
                self.free_object(pipe)?;
            }
        }
        Ok(())
    }

    /// Neither end has a name.
    pub(super) fn getsockname(&mut self, descriptor: u64, into: u64, len_at: u64) -> Outcome {
        self.socket_of(descriptor)?;
        self.put_sized(into, len_at, &(libc::AF_UNIX as u16).to_le_bytes())
    }

    pub(super) fn getsockopt(
        &mut self,
        [descriptor, level, name, into, len_at, _]: Args,
    ) -> Outcome {
        let (id, _) = self.socket_of(descriptor)?;
        let value = match (level as i32, name as i32) {
            (libc::SOL_SOCKET, libc::SO_ERROR)
                if self.system.additions.reset_sockets.remove(&id) =>
            {
                libc::ECONNRESET
            }
            (libc::SOL_SOCKET, libc::SO_TYPE) => libc::SOCK_STREAM,
            (libc::SOL_SOCKET, libc::SO_DOMAIN) => libc::AF_UNIX,
            (libc::SOL_SOCKET, libc::SO_ERROR | libc::SO_PROTOCOL) => 0,
            _ => return fail(libc::ENOPROTOOPT),
        };
        self.put_sized(into, len_at, &value.to_le_bytes())
    }

    /// Writes as much as the length at `len_at` allows, and then the whole length there.
    fn put_sized(&mut self, into: u64, len_at: u64, bytes: &[u8]) -> Outcome {
        let capacity = u32::from_le_bytes(self.space.bytes(len_at, 4)?.as_chunks().0[0]);
        self.space.put(into, &bytes[..bytes.len().min(capacity as usize)])?;
        self.space.put(len_at, &(bytes.len() as u32).to_le_bytes())?;
        Ok(0)
    }

    pub(super) fn socket_of(&mut self, descriptor: u64) -> Outcome<(u64, Socket)> {
        match self.usable_file(descriptor)?.node.clone() {
            Node::Object(id) if let Object::Socket(socket) = self.system.objects.get(id) => {
                Ok((id, *socket))
            }
            _ => fail(libc::ENOTSOCK),
        }
    }
}
