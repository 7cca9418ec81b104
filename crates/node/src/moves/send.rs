//! The source's end of a lane: offers threads, copies them, and releases them. All of it blocks.
//!
//! A thread is stopped only after its destination has reserved room for it, the directory has
//! recorded the intent, and whatever was worth copying ahead has been copied.

use crate::errand::{CHUNK_BYTES, CalledOff, Errand};
use crate::session::Session;
use crate::streams::{Offer, Opening, Receipt, Release, Shipment, chunk_buffer};
use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::mpsc;
use std::time::{Instant, SystemTime};
use tidewater_model::{NodeId, PageSet, ThreadId};
use tidewater_protocol::precopy::Precopy;
use tidewater_protocol::wire::worker::Purpose;
use tidewater_transport::{BulkReader, BulkStream, BulkWriter};

/// No more than this is worth copying ahead of the pause.
const ENOUGH_BYTES: u64 = 256 << 10;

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
    Receipt(Receipt),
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

struct Lane {
    writer: BulkWriter,
    buffer: Vec<u8>,
    /// Threads that have been offered, and neither released nor withdrawn.
    offered: HashMap<ThreadId, Errand>,
    /// With the pages that the destination already has.
    accepted: VecDeque<(ThreadId, PageSet)>,
}

type Released = parking_lot::Mutex<HashMap<ThreadId, Errand>>;

pub fn run(
    stream: BulkStream,
    opening: &Opening,
    signals: mpsc::Sender<Signal>,
    inbox: mpsc::Receiver<Signal>,
) -> io::Result<()> {
    let Opening::Move { to, .. } = opening else { unreachable!("a lane opens with a move") };
    let abort = stream.abort_handle();
    let (mut writer, reader) = stream.split();
    writer.send(opening)?;
    let mut lane =
        Lane { writer, buffer: chunk_buffer(), offered: HashMap::new(), accepted: VecDeque::new() };
    let released = Released::default();
    std::thread::scope(|scope| {
        let listener = scope.spawn(|| listen(reader, to.node, &released, signals));
        let result = lane.serve(&inbox, &released).inspect_err(|_| abort.abort());
        listener.join().expect("listening does not panic");
        result.and_then(|()| lane.writer.finish())
    })
}

/// Landings go straight to the session, since the lane may be busy with a large thread.
fn listen(mut reader: BulkReader, to: NodeId, released: &Released, signals: mpsc::Sender<Signal>) {
    loop {
        match reader.recv() {
            Ok(Receipt::End) => return,
            Ok(Receipt::Landed(thread)) => {
                if let Some(errand) = released.lock().remove(&thread) {
                    errand.post(move |session, key| session.on_landed(key, to));
                }
            }
            Ok(receipt) => drop(signals.send(Signal::Receipt(receipt))),
            Err(error) => {
                let _ = signals.send(Signal::Broken(error));
                return;
            }
        }
    }
}

impl Lane {
    fn serve(&mut self, inbox: &mpsc::Receiver<Signal>, released: &Released) -> io::Result<()> {
        loop {
            let signal = match inbox.try_recv() {
                Ok(signal) => signal,
                Err(_) => {
                    if let Some((thread, held)) = self.accepted.pop_front() {
                        self.attempt(thread, |lane, errand| lane.ship(errand, held, released))?;
                        continue;
                    }
                    self.writer.flush()?;
                    inbox.recv().unwrap_or(Signal::End)
                }
            };
            match signal {
                Signal::Cargo(cargo) => {
                    self.offered.insert(cargo.offer.thread, cargo.errand.clone());
                    self.attempt(cargo.offer.thread, |lane, _| lane.offer(*cargo))?;
                }
                Signal::Receipt(Receipt::Accepted(thread, held)) => {
                    self.accepted.push_back((thread, held))
                }
                Signal::Receipt(Receipt::Refused(thread, why)) => {
                    if let Some(errand) = self.offered.remove(&thread) {
                        errand.post(|session, key| session.on_refused(key, why));
                    }
                }
                Signal::Receipt(Receipt::Landed(_) | Receipt::End) => {
                    unreachable!("the listener deals with these")
                }
                Signal::Left(thread) => self.attempt(thread, |_, _| Err(Halt::Thread))?,
                Signal::Broken(error) => return Err(error),
                Signal::End => {
                    return self.writer.send(&Shipment::End).and_then(|()| self.writer.flush());
                }
            }
        }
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

    fn offer(&mut self, Cargo { errand, mut offer, warm }: Cargo) -> Result<(), Halt> {
        // From this scan on, a page that is written counts as hot.
        let scan = errand.scan()?;
        if warm {
            offer.unchanged = scan.present.difference(&errand.unsaved()?);
        }
        self.writer.send(&Shipment::Offer(offer))?;
        Ok(self.writer.flush()?)
    }

    fn ship(&mut self, errand: &Errand, held: PageSet, released: &Released) -> Result<(), Halt> {
        let (mut precopy, mut sent_bytes) = (Precopy::new(held, ENOUGH_BYTES), 0);
        let mut scan = errand.scan()?;
        while let Some(slice) = precopy.next(&scan.present, &scan.written) {
            sent_bytes += self.copy(errand, &slice)?;
            scan = errand.scan()?;
        }
        self.writer.flush()?;
        errand.await_intent()?;

        let (frozen_at, pause) = (SystemTime::now(), Instant::now());
        let record = errand.freeze(Purpose::Move)?.record;
        let scan = errand.scan()?;
        sent_bytes += self.copy(errand, &precopy.missing(&scan.present, &scan.written))?
            + record.len() as u64;
        let effects = errand.query(move |session, key| {
            session.counters.bytes_moved += sent_bytes;
            session.release(key)
        })?;
        let thread = errand.key.thread;
        released.lock().extend(self.offered.remove_entry(&thread));
        let release = Release {
            record,
            present: scan.present,
            effects,
            sent_bytes,
            frozen_at,
            frozen_for: pause.elapsed(),
        };
        self.writer.send(&Shipment::Release(thread, Box::new(release)))?;
        Ok(self.writer.flush()?)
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
