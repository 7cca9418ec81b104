//! The control thread: hears the node, writes what runners leave for it, and serves the links and the
//! timers while the first runner cannot.
//!
//! It runs no thread's code and waits for no thread, so the worker answers while it is throttled or
//! has no lease.

use super::World;
use super::courier::Courier;
use super::slot::Input;
use super::uplink::KEEP_BYTES;
use crate::frame::{self, HEADER_BYTES};
use crate::kernel::lease_clock;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use std::mem;
use std::sync::atomic::Ordering::SeqCst;
use tidewater_protocol::wire::worker::ToWorker;

const READ_BYTES: usize = 256 << 10;
/// With more threads than this, news of a retirement reaches only those that write to the retired
/// thread, since telling all of them about each would be quadratic.
const BROADCAST_THREADS: usize = 64;
const MOST_GONE: usize = 1 << 16;

pub fn node_is_gone() -> ! {
    // SAFETY: ends the process, without running handlers that other threads could be inside.
    unsafe { libc::_exit(0) }
}

pub struct Control {
    world: &'static World,
    courier: Courier,
    /// Read from the node, and not yet a whole frame.
    unread: Vec<u8>,
}

impl Control {
    pub fn new(world: &'static World) -> Self {
        Self { world, courier: Courier::new(world), unread: Vec::new() }
    }

    pub fn run(mut self) -> ! {
        loop {
            self.world.links.flush_deferred(&self.world.uplink);
            let is_reclaiming = self.world.reclaimer.step(&self.world.uplink);
            let flushed = self.world.uplink.flush();
            let readable = self.sleep(flushed, is_reclaiming);
            self.courier.serve_timers();
            let inputs = &self.world.program.files.inputs;
            let remote = inputs.remote_files().into_iter().flat_map(|remote| remote.take_woken());
            for id in remote.chain(inputs.late_files().into_iter().flat_map(|it| it.take_woken())) {
                if let Some(slot) = self.courier.find(id) {
                    self.courier.post(slot, Input::RangeHasCome);
                }
            }
            self.finish_work();
            if readable {
                self.read();
            }
        }
    }

    /// Returns whether the node has something to say. While it `has_work`, it only looks.
    fn sleep(&mut self, flushed: bool, has_work: bool) -> bool {
        let uplink = &self.world.uplink;
        let wanted = if flushed { PollFlags::IN } else { PollFlags::IN | PollFlags::OUT };
        let of_links =
            if self.world.take_watch_of_links() { PollFlags::IN } else { PollFlags::empty() };
        let mut watched = [
            PollFd::new(&uplink.socket, wanted),
            PollFd::new(&uplink.bell, PollFlags::IN),
            PollFd::new(&self.world.poller.timers, PollFlags::IN),
            PollFd::new(&self.world.poller.links, of_links),
        ];
        let timeout = has_work.then(Timespec::default);
        match poll(&mut watched[..if of_links.is_empty() { 3 } else { 4 }], timeout.as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => panic!("the control thread cannot wait: {error}"),
        }
        if !watched[1].revents().is_empty() {
            uplink.answer_bell();
        }
        let may_have_mail = [&watched[1], &watched[3]].iter().any(|it| !it.revents().is_empty());
        if !of_links.is_empty()
            && may_have_mail
            && self.courier.poll_links(&self.world.poller.links)
        {
            self.courier.serve_links();
        }
        !watched[0].revents().difference(PollFlags::OUT).is_empty()
    }

    fn read(&mut self) {
        let mut buffer = mem::take(&mut self.unread);
        buffer.reserve(READ_BYTES);
        match rustix::io::read(
            &self.world.uplink.socket,
            rustix::buffer::spare_capacity(&mut buffer),
        ) {
            Ok(1..) | Err(Errno::AGAIN | Errno::INTR) => {}
            Ok(0) | Err(_) => node_is_gone(),
        }
        let mut rest = &buffer[..];
        while let Some(body) = frame::body_len(rest).and_then(|len| rest[HEADER_BYTES..].get(..len))
        {
            self.courier.empty_chute();
            self.hear(postcard::from_bytes(body).expect("the node speaks this version"));
            self.world.page.chute.frames_heard.fetch_add(1, SeqCst);
            self.finish_work();
            rest = &rest[HEADER_BYTES + body.len()..];
        }
        let used = buffer.len() - rest.len();
        if used > 0 {
            buffer.drain(..used);
            buffer.shrink_to(KEEP_BYTES);
        }
        self.unread = buffer;
    }

    fn hear(&mut self, message: ToWorker) {
        match message {
            ToWorker::Thread(id, command) => self.courier.command(id, command),
            ToWorker::Mail(packets) => self.courier.deliver(packets),
            ToWorker::Gone(peer) => {
                let mut gone = self.world.gone.lock();
                if gone.len() >= MOST_GONE {
                    gone.clear();
                }
                gone.insert(peer);
                drop(gone);
                if self.world.slots.read().len() <= BROADCAST_THREADS {
                    self.broadcast(|| Input::Gone(peer));
                }
            }
            ToWorker::Link { id, secret, is_dialler } => {
                self.world.links.add(id, &secret, is_dialler, &self.world.uplink)
            }
            ToWorker::Route(thread, epoch, link) => self.world.links.set_route(thread, epoch, link),
            ToWorker::Cramped => self.broadcast(|| Input::Cramped),
            ToWorker::ShrinkFileCache => {
                self.world.program.files.cache().shrink().expect("the cache cannot be freed")
            }
            ToWorker::Stalled => self.broadcast(|| Input::Stalled),
            ToWorker::Recoveries(count) => {
                if self.world.recoveries.swap(count, SeqCst) != count {
                    self.world.links.forget_routes();
                    self.broadcast(|| Input::Recoveries);
                }
            }
        }
    }

    fn broadcast(&mut self, input: impl Fn() -> Input) {
        for slot in self.world.slots.read().values() {
            self.courier.post(slot.clone(), input());
        }
    }

    fn finish_work(&mut self) {
        self.courier.fx.now = lease_clock();
        self.courier.make_rounds();
        self.courier.flush_links(false);
        self.world.queue.find_runners(mem::take(&mut self.courier.woken));
    }
}
