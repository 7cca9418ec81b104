//! The source's end of a lane: offers threads, copies them, and releases them. All of it blocks.
//!
//! A thread is stopped only after its destination has reserved room for it, the directory has
//! recorded the intent, and whatever was worth copying ahead has been copied. What is left is
//! copied in the pause, or follows the release: see [`Method`].

use super::Method;
use crate::errand::{CHUNK_BYTES, CalledOff, Errand};
use crate::session::Session;
use crate::streams::{Offer, Opening, Receipt, Release, Shipment, chunk_buffer};
use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};
use tidewater_model::{NodeId, PageSet, ThreadId};
use tidewater_protocol::postcopy::Postcopy;
use tidewater_protocol::precopy::Precopy;
use tidewater_protocol::wire::worker::Purpose;
use tidewater_sabotage::{Step, reach};
use tidewater_transport::{BulkReader, BulkStream, BulkWriter};
use tidewater_worker::host::Scan;

/// The first answer to a fault is short, so that the thread need not wait for much else.
const FAULT_BYTES: u64 = 32 << 10;
/// How much the destination is asked to load from its disk at a time.
const LOADING_BYTES: u64 = 32 << 20;
/// A link that has waited this long for that disk carries a warm thread in full meanwhile.
const DISK_PATIENCE: Duration = Duration::from_millis(10);

pub struct Cargo {
    pub errand: Errand,
    pub offer: Offer,
    /// The destination holds a checkpoint of the thread.
    pub warm: bool,
}

pub enum Signal {
    Cargo(Box<Cargo>),
    /// The thread is no longer this lane's concern.
    Left(ThreadId),
    Accepted(ThreadId, PageSet, bool),
    Refused(ThreadId, Option<String>),
    Broken(io::Error),
    End,
}

enum Halt {
    Thread,
    Stream(io::Error),
}

impl From<CalledOff> for Halt {
    fn from(_: CalledOff) -> Self {
        Self::Thread
    }
}

impl From<io::Error> for Halt {
    fn from(error: io::Error) -> Self {
        Self::Stream(error)
    }
}

struct Lane<'a> {
    writer: BulkWriter,
    method: Method,
    buffer: Vec<u8>,
    /// Warm threads that wait their turn to be offered.
    warm: VecDeque<Cargo>,
    /// For each offer that is unanswered, the bytes that the destination is loading from its disk.
    unanswered: HashMap<ThreadId, u64>,
    /// Threads that have been offered, and neither sent in full nor withdrawn.
    offered: HashMap<ThreadId, Errand>,
    /// With the pages that the destination already has, and whether it can take the rest late.
    accepted: VecDeque<(ThreadId, PageSet, bool)>,
    shared: &'a Shared,
}

/// Between a lane and its listener, which must not wait while the lane is busy with a large thread.
#[derive(Default)]
struct Shared {
    released: Mutex<HashMap<ThreadId, Errand>>,
    /// A thread waits for one page at a time.
    fault: Mutex<Option<(ThreadId, u64)>>,
}

pub fn run(
    stream: BulkStream,
    method: Method,
    opening: &Opening,
    signals: mpsc::Sender<Signal>,
    inbox: mpsc::Receiver<Signal>,
) -> io::Result<()> {
    let Opening::Move { to, .. } = opening else { unreachable!("a lane opens with a move") };
    let abort = stream.abort_handle();
    let (mut writer, reader) = stream.split();
    writer.send(opening)?;
    let (shared, warm, unanswered, offered, accepted) = Default::default();
    let mut lane = Lane {
        writer,
        method,
        buffer: chunk_buffer(),
        warm,
        unanswered,
        offered,
        accepted,
        shared: &shared,
    };
    std::thread::scope(|scope| {
        let listener = scope.spawn(|| listen(reader, to.node, &shared, signals));
        let result = lane.serve(&inbox).inspect_err(|_| abort.abort());
        listener.join().expect("listening does not panic");
        result.and_then(|()| lane.writer.finish())
    })
}

fn listen(mut reader: BulkReader, to: NodeId, shared: &Shared, signals: mpsc::Sender<Signal>) {
    loop {
        let signal = match reader.recv() {
            Ok(Receipt::End) => return,
            Ok(Receipt::Landed(thread)) => {
                if let Some(errand) = shared.released.lock().remove(&thread) {
                    errand.post(move |session, key| session.on_landed(key, to));
                }
                continue;
            }
            Ok(Receipt::Fault(thread, address)) => {
                *shared.fault.lock() = Some((thread, address));
                continue;
            }
            Ok(Receipt::Accepted { thread, held, post_copy }) => {
                Signal::Accepted(thread, held, post_copy)
            }
            Ok(Receipt::Refused(thread, why)) => Signal::Refused(thread, why),
            Err(error) => return drop(signals.send(Signal::Broken(error))),
        };
        let _ = signals.send(signal);
    }
}

impl Lane<'_> {
    fn serve(&mut self, inbox: &mpsc::Receiver<Signal>) -> io::Result<()> {
        loop {
            let signal = match inbox.try_recv() {
                Ok(signal) => signal,
                Err(_) if self.work()? => continue,
                Err(_) => match self.rest(inbox)? {
                    Some(signal) => signal,
                    None => continue,
                },
            };
            match signal {
                Signal::Cargo(cargo) if cargo.warm => self.warm.push_back(*cargo),
                Signal::Cargo(cargo) => self.offer(*cargo)?,
                Signal::Accepted(thread, held, post_copy) => {
                    self.unanswered.remove(&thread);
                    self.accepted.push_back((thread, held, post_copy));
                }
                Signal::Refused(thread, why) => {
                    self.unanswered.remove(&thread);
                    if let Some(errand) = self.offered.remove(&thread) {
                        errand.post(|session, key| session.on_refused(key, why));
                    }
                }
                Signal::Left(thread) => {
                    self.warm.retain(|cargo| cargo.offer.thread != thread);
                    self.attempt(thread, |_, _| Err(Halt::Thread))?;
                }
                Signal::Broken(error) => return Err(error),
                Signal::End => {
                    return self.writer.send(&Shipment::End).and_then(|()| self.writer.flush());
                }
            }
        }
    }

    /// Keeps the destination's disk busy, or else the link. Says whether there was anything to do.
    fn work(&mut self) -> io::Result<bool> {
        if self.unanswered.values().sum::<u64>() < LOADING_BYTES
            && let Some(cargo) = self.warm.pop_front()
        {
            self.offer(cargo)?;
        } else if let Some((thread, held, post_copy)) = self.accepted.pop_front() {
            self.attempt(thread, |lane, errand| lane.ship(errand, held, post_copy))?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Waits for a signal. If it is the disk that keeps it waiting, the link is put to use instead.
    fn rest(&mut self, inbox: &mpsc::Receiver<Signal>) -> io::Result<Option<Signal>> {
        self.writer.flush()?;
        if self.warm.is_empty() || self.unanswered.values().any(|bytes| *bytes == 0) {
            return Ok(Some(inbox.recv().unwrap_or(Signal::End)));
        }
        let signal = inbox.recv_timeout(DISK_PATIENCE).ok();
        if signal.is_none()
            && let Some(cargo) = self.warm.pop_back()
        {
            self.offer(Cargo { warm: false, ..cargo })?;
        }
        Ok(signal)
    }

    /// Takes a step for an offered thread. If it cannot, the thread is withdrawn and stays here.
    fn attempt(
        &mut self,
        thread: ThreadId,
        step: impl FnOnce(&mut Self, &Errand) -> Result<(), Halt>,
    ) -> io::Result<()> {
        let Some(errand) = self.offered.get(&thread).cloned() else { return Ok(()) };
        match step(self, &errand) {
            Ok(()) => Ok(()),
            Err(Halt::Stream(error)) => Err(error),
            Err(Halt::Thread) => {
                self.offered.remove(&thread);
                errand.post(Session::abort_departure);
                self.writer.send(&Shipment::Withdraw(thread))
            }
        }
    }

    fn offer(&mut self, Cargo { errand, mut offer, warm }: Cargo) -> io::Result<()> {
        let thread = offer.thread;
        self.offered.insert(thread, errand);
        self.attempt(thread, |lane, errand| {
            // From this scan on, a page that is written counts as hot.
            let scan = errand.scan()?;
            if warm {
                offer.unchanged = scan.present.difference(&errand.unsaved()?);
            }
            lane.unanswered.insert(thread, offer.unchanged.bytes());
            lane.writer.send(&Shipment::Offer(offer))?;
            Ok(lane.writer.flush()?)
        })
    }

    fn ship(&mut self, errand: &Errand, held: PageSet, post_copy: bool) -> Result<(), Halt> {
        let mut sent_bytes = self.send_luggage(errand)?;
        let mut precopy = Precopy::new(held, self.method.enough_bytes());
        let mut scan = errand.scan()?;
        while let Some(slice) = precopy.next(&scan.present, &scan.written) {
            sent_bytes += self.copy(errand, &slice)?;
            scan = errand.scan()?;
        }
        self.writer.flush()?;
        errand.await_intent()?;
        reach(Step::IntentRecorded);

        let (frozen_at, pause) = (SystemTime::now(), Instant::now());
        let record = errand.freeze(Purpose::Move)?.record;
        reach(Step::Frozen);
        let Scan { present, written } = errand.scan()?;
        let mut missing = precopy.missing(&present, &written);
        sent_bytes += missing.bytes() + record.len() as u64;
        let lending = post_copy && self.method.sends_after(missing.bytes());
        if !lending {
            self.copy(errand, &std::mem::take(&mut missing))?;
        }
        let effects = errand.query(move |session, key| {
            session.counters.bytes_moved += sent_bytes;
            session.release(key, lending)
        })?;
        reach(Step::Released);
        let (thread, postcopy, frozen_for) =
            (errand.key.thread, Postcopy::new(missing.clone()), pause.elapsed());
        self.shared.released.lock().insert(thread, errand.clone());
        let release =
            Release { record, present, missing, effects, sent_bytes, frozen_at, frozen_for };
        let sent = self
            .writer
            .send(&Shipment::Release(thread, Box::new(release)))
            .and_then(|()| self.writer.flush());
        reach(Step::ReleaseSent);
        let lent = sent.map_err(Halt::from).and_then(|()| self.lend(errand, postcopy));
        if lending {
            errand.post(Session::stop_lending);
        }
        lent.map(|()| drop(self.offered.remove(&thread)))
    }

    /// Sends the thread's mail while it still runs, if it may have much.
    fn send_luggage(&mut self, errand: &Errand) -> Result<u64, Halt> {
        if !errand.query(Session::needs_luggage)? {
            return Ok(0);
        }
        let mut luggage = errand.freeze(Purpose::Luggage)?.record;
        errand.post(Session::thaw);
        let bytes = luggage.len() as u64;
        loop {
            let piece = luggage.split_to(luggage.len().min(CHUNK_BYTES as usize));
            self.writer.send(&Shipment::Luggage(errand.key.thread, piece.clone()))?;
            if piece.is_empty() {
                return Ok(bytes);
            }
        }
    }

    /// Sends what follows a release, if anything does.
    fn lend(&mut self, errand: &Errand, mut postcopy: Postcopy) -> Result<(), Halt> {
        loop {
            let fault =
                self.shared.fault.lock().take().filter(|(thread, _)| *thread == errand.key.thread);
            let wanted = fault.is_some_and(|(_, address)| postcopy.on_fault(address));
            let Some(pages) = postcopy.next(if wanted { FAULT_BYTES } else { CHUNK_BYTES / 2 })
            else {
                return Ok(());
            };
            self.copy(errand, &pages)?;
            self.writer.flush()?;
        }
    }

    fn copy(&mut self, errand: &Errand, pages: &PageSet) -> Result<u64, Halt> {
        for pages in pages.chunks(CHUNK_BYTES) {
            let bytes = errand.read(&pages, &mut self.buffer)?;
            self.writer.send(&Shipment::Pages(errand.key.thread, pages))?;
            self.writer.write_all(bytes)?;
        }
        Ok(pages.bytes())
    }
}
