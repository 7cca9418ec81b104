//! Mail that goes straight to another worker of the job, over a connection that the nodes have made.
//!
//! It is only a short cut. Mailboxes number, fence and repeat their packets whichever way those go,
//! so a link may fail, and a route may be wrong, at no cost but time. Mail with no route goes to the node.
//!
//! The first runner polls the links whenever it minds the chute. At other times, and while a link
//! is full, the control thread watches them, though the [`Poller`] wakes that runner instead if it sleeps.

mod cipher;
mod link;
mod ring;

pub use link::Link;
pub use ring::SHARED_BYTES;

use super::World;
use super::poller::Poller;
use super::uplink::Uplink;
use crate::kernel::descriptors;
use cipher::{Frame, Sealer};
use link::Full;
use parking_lot::{Mutex, RwLock};
use ring::Rings;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventFlags};
use std::collections::BTreeMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::*};
use tidewater_model::{Epoch, ThreadId};
use tidewater_protocol::wire::worker::{FromWorker, LinkId, MOST_LINKS, Packet};

/// A worker that has more starts again with none.
const MOST_ROUTES: usize = 1 << 16;

pub struct Links {
    /// Where the node passes each link's descriptor.
    hatch: OwnedFd,
    poller: &'static Poller,
    open: RwLock<BTreeMap<LinkId, Arc<Link>>>,
    routes: RwLock<BTreeMap<ThreadId, (Epoch, Arc<Link>)>>,
    /// How many links are open, and how many of them wait for room.
    count: AtomicUsize,
    blocked: AtomicUsize,
    /// Links that runners have left for the control thread to flush.
    deferred: Mutex<Vec<Arc<Link>>>,
    /// The control thread will wake if a link needs attention.
    is_watched: AtomicBool,
}

/// A link that needs attention, and whether its socket has anything to read.
pub type Ready = (Arc<Link>, bool);

impl Links {
    pub fn new(hatch: OwnedFd, poller: &'static Poller) -> io::Result<Self> {
        // The cipher looks at CPUID on first use, which a runner may be unable to do.
        cipher::Cipher::new(&[0; 32], true).seal(&Frame::Hello, &mut Vec::new())?;
        let (open, routes, count, blocked, deferred, is_watched) = Default::default();
        Ok(Self { hatch, poller, open, routes, count, blocked, deferred, is_watched })
    }

    pub fn is_empty(&self) -> bool {
        self.count.load(SeqCst) == 0
    }

    /// Takes the descriptors that the node has just passed: a socket, and perhaps memory.
    pub fn add(&self, id: LinkId, secret: &[u8; 32], is_dialler: bool, uplink: &Uplink) {
        let mut passed = descriptors::receive(&self.hatch).unwrap_or_default().into_iter();
        let socket = passed.next();
        let watch = |it: &OwnedFd| self.poller.watch(it, id, EventFlags::IN);
        let Some(socket) = socket.filter(|socket| watch(socket).is_ok()) else {
            return uplink.push(&FromWorker::LinkClosed(id));
        };
        let rings = passed.next().and_then(|memory| Rings::map(memory, is_dialler).ok());
        let link = Arc::new(Link::new(id, (socket, rings), secret, is_dialler));
        self.open.write().insert(id, link.clone());
        self.count.fetch_add(1, SeqCst);
        if is_dialler {
            link.queue(Frame::Hello);
            self.flush(&link, uplink);
        }
    }

    pub fn set_route(&self, thread: ThreadId, epoch: Epoch, id: LinkId) {
        let is_known = |(known, _): &(Epoch, _)| *known >= epoch;
        if self.routes.read().get(&thread).is_some_and(is_known) {
            return;
        }
        // Held throughout, so that a link which is closed meanwhile keeps no route.
        let open = self.open.read();
        let Some(link) = open.get(&id) else { return };
        let mut routes = self.routes.write();
        if routes.len() >= MOST_ROUTES {
            routes.clear();
        }
        routes.insert(thread, (epoch, link.clone()));
    }

    /// A packet of the thread's has come through the node, so at a new epoch it may be elsewhere.
    pub fn doubt_route(&self, thread: ThreadId, epoch: Epoch) {
        if self.routes.read().get(&thread).is_some_and(|(known, _)| *known < epoch) {
            self.routes.write().remove(&thread);
        }
    }

    pub fn forget_routes(&self) {
        self.routes.write().clear();
    }

    /// Queues the packet on its link, which the caller must then flush, or else gives it back.
    #[allow(clippy::result_large_err)]
    pub fn queue(&self, packet: Packet) -> Result<Arc<Link>, Packet> {
        let route = self.routes.read().get(&packet.to).map(|(_, link)| link.clone());
        let Some(link) = route.filter(|link| link.is_ready.load(Relaxed)) else {
            return Err(packet);
        };
        link.queue(Frame::Mail(packet));
        Ok(link)
    }

    pub fn flush(&self, link: &Link, uplink: &Uplink) {
        let mut outgoing = link.outgoing.lock();
        let flushed = outgoing.flush(link).and_then(|full| {
            let was = std::mem::replace(&mut outgoing.blocked, full);
            if was.is_some() != full.is_some() {
                self.blocked.fetch_add(if full.is_some() { 1 } else { usize::MAX }, SeqCst);
            }
            if (was == Some(Full::Socket)) != (full == Some(Full::Socket)) {
                let mut flags = EventFlags::IN;
                flags.set(EventFlags::OUT, full == Some(Full::Socket));
                // Held throughout, so that a link which is closed meanwhile is not watched again.
                let open = self.open.read();
                open.get(&link.id).ok_or(io::ErrorKind::NotConnected)?;
                self.poller.watch(&link.socket, link.id, flags)?;
            }
            Ok(())
        });
        drop(outgoing);
        if flushed.is_err() {
            self.close(link, uplink);
        }
    }

    /// Has the control thread flush the link, with whatever more has been queued by then.
    pub fn defer(&self, link: Arc<Link>, uplink: &Uplink) {
        let mut deferred = self.deferred.lock();
        if !deferred.iter().any(|other| other.id == link.id) {
            deferred.push(link);
            drop(deferred);
            uplink.ring_control();
        }
    }

    pub fn flush_deferred(&self, uplink: &Uplink) {
        let deferred = std::mem::take(&mut *self.deferred.lock());
        deferred.iter().for_each(|link| self.flush(link, uplink));
    }

    /// Adds the links that need attention to `ready`, without waiting. `set` is the caller's own of the poller's.
    pub fn poll(&self, set: &OwnedFd, ready: &mut Vec<Ready>) {
        if self.is_empty() {
            return;
        }
        let mut events = [MaybeUninit::uninit(); MOST_LINKS];
        let Ok((events, _)) = epoll::wait(set, &mut events, Some(&Timespec::default())) else {
            return;
        };
        let open = self.open.read();
        let filled = open.values().filter(|link| link.rings.as_ref().is_some_and(Rings::has_bytes));
        ready.extend(filled.map(|link| (link.clone(), false)));
        for epoll::Event { flags, data, .. } in events.iter().copied() {
            let link = open.get(&LinkId(data.u64())).cloned();
            ready.extend(link.map(|link| (link, flags != EventFlags::OUT)));
        }
    }

    /// While the control thread watches the sockets, bytes in a ring must wake it too.
    fn watch_ring(&self, link: &Link, uplink: &Uplink) {
        if self.is_watched.load(SeqCst) && link.rings.as_ref().is_some_and(Rings::watch) {
            uplink.ring_control();
        }
    }

    /// Reads and writes what the link allows. `deliver` gives a packet back if its thread is not here.
    pub fn serve(
        &self,
        (link, is_readable): &Ready,
        uplink: &Uplink,
        mut deliver: impl FnMut(Packet) -> Option<Packet>,
    ) {
        let mut strays = Vec::new();
        let take = |frame| match frame {
            Frame::Hello => {
                if !link.is_dialler {
                    link.queue(Frame::Hello);
                }
                link.is_ready.store(true, Relaxed);
            }
            Frame::Bell => {}
            Frame::Mail(packet) => {
                self.set_route(packet.from, packet.epoch, link.id);
                strays.extend(deliver(packet));
            }
            Frame::NotHere(thread) => {
                let mut routes = self.routes.write();
                if routes.get(&thread).is_some_and(|(_, known)| known.id == link.id) {
                    routes.remove(&thread);
                }
            }
        };
        if link.read(*is_readable, take).is_err() {
            return self.close(link, uplink);
        }
        if *is_readable {
            // A runner may just have taken the bell that was meant for the control thread.
            self.watch_ring(link, uplink);
        }
        if !strays.is_empty() {
            strays.iter().for_each(|packet| link.queue(Frame::NotHere(packet.to)));
            uplink.push_mail(strays);
            uplink.ring_control();
        }
        self.flush(link, uplink);
    }

    fn close(&self, link: &Link, uplink: &Uplink) {
        if self.open.write().remove(&link.id).is_none() {
            return;
        }
        self.routes.write().retain(|_, (_, known)| known.id != link.id);
        // The node has the socket open too, so closing it here would not stop its events.
        self.poller.forget(&link.socket);
        self.count.fetch_sub(1, SeqCst);
        let was_blocked = link.outgoing.lock().blocked.take().is_some();
        self.blocked.fetch_sub(was_blocked.into(), SeqCst);
        uplink.push(&FromWorker::LinkClosed(link.id));
        uplink.ring_control();
    }
}

impl World {
    fn links_need_watching(&self) -> bool {
        let is_left = !self.page.chute.is_minded();
        let is_blocked = self.links.blocked.load(SeqCst) > 0 && !self.page.chute.is_watched();
        !self.links.is_empty() && (is_left || is_blocked)
    }

    /// For the control thread, before it sleeps: whether to wake for the links.
    pub fn take_watch_of_links(&self) -> bool {
        self.links.is_watched.store(false, SeqCst);
        let watches = self.links_need_watching();
        self.links.is_watched.store(watches, SeqCst);
        self.links.open.read().values().for_each(|link| self.links.watch_ring(link, &self.uplink));
        watches
    }

    /// For a runner that has changed the door, or found a socket full.
    pub fn see_that_links_are_watched(&self) {
        if self.links_need_watching() && !self.links.is_watched.load(SeqCst) {
            self.uplink.ring_control();
        }
    }
}
