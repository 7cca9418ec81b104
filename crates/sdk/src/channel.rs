//! Typed channels, each on a port of its own.
//!
//! Messages of different threads may pass one another, so a count of senders could touch zero while
//! a clone's announcement is still on its way. Instead the senders share a weight of 1. A clone
//! takes half of its original's, and a dropped sender posts its weight back, behind its messages.
//! The channel is disconnected exactly when the receiver has all of it. Nothing more can arrive then, so
//! its port is used again once the receiver has been dropped: a worker keeps a stream for every port.

use crate::encode::{decode_first, encode, is_ours};
use crate::error::or_panic;
use crate::loans::{Destination, Loans};
use crate::parcel::{self, pack, unpack};
use crate::port::{FIRST_CHANNEL, Port};
use crate::weight::Weight;
use crate::{Error, ThreadId, leftovers, owners, watches};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{RecvError, RecvTimeoutError, SendError, TryRecvError};
use std::time::Duration;

/// About what an inbox holds. Other threads may send for ever, so no more is thrown away at one time.
const DRAINED_BYTES: usize = 16 << 20;

static PORTS: Mutex<Ports> =
    Mutex::new(Ports { next: FIRST_CHANNEL, free: Vec::new(), closed: BTreeMap::new() });

/// The ports of this thread's channels.
struct Ports {
    next: u64,
    free: Vec<u64>,
    /// Those whose receivers have been dropped, each with the weight that has come back.
    closed: BTreeMap<u64, Weight>,
}

impl Ports {
    /// Each program that a thread executes has ports of its own, since an earlier one may have left mail.
    fn take(&mut self, program: u64) -> Port {
        Port(self.free.pop().unwrap_or_else(|| {
            self.next += 1;
            (self.next - 1).wrapping_add(program << 32)
        }))
    }
}

#[derive(Serialize, Deserialize)]
enum Letter {
    /// A [`parcel`] follows.
    Value,
    /// A sender was dropped whose weight had been halved this often.
    Dropped(u64),
    /// Such a sender is on its way to this thread, inside a value.
    Lent(ThreadId, u64),
    /// The thread that writes has decoded it.
    Claimed(u64),
    /// This thread will claim no more.
    Ended(ThreadId),
}

/// Makes a channel like [`std::sync::mpsc::channel`], whose senders can be sent to other threads.
///
/// It differs in four ways. Values of different threads keep an order only if the receiver's own spawns and
/// joins have made it. A sender blocks when it is megabytes ahead. A sender in another thread
/// is not told that the receiver was dropped: its values are thrown away when the receiver's thread next
/// uses a channel or spawns, and it may block until then. And a thread that crashes or exits without
/// dropping its senders leaves the channel connected; one that panics or returns drops them.
///
/// A value that reaches a thread which has ended is never decoded. A sender inside it counts as dropped
/// once its receiver has found that out, which takes seconds, or up to two minutes if other threads are busy.
///
/// ```no_run
/// fn square((results, n): (tidewater::Sender<u64>, u64)) {
///     results.send(n * n).unwrap();
/// }
///
/// # tidewater::main(|| {
/// let (results, squares) = tidewater::channel();
/// for n in 1..=3 {
///     tidewater::spawn(square, (results.clone(), n)).unwrap();
/// }
/// drop(results);
/// assert_eq!(squares.iter().sum::<u64>(), 14);
/// # })
/// ```
#[track_caller]
pub fn channel<T: Serialize + DeserializeOwned>() -> (Sender<T>, Receiver<T>) {
    let program = or_panic(crate::gate::worker()).program_number();
    leftovers::clear_some();
    let port = PORTS.lock().unwrap().take(program);
    let (returned, drain) = (RefCell::default(), drain::<T>);
    let receiver = Receiver { port, returned, loans: RefCell::default(), drain, unpack };
    (Sender::from_parts((crate::me(), port.0, 0)), receiver)
}

/// Drops the values that have reached a closed port. Frees it, and says so, if no more can.
fn drain<T: Serialize + DeserializeOwned>(port: u64) -> bool {
    let mut drained_bytes = 0;
    while !PORTS.lock().unwrap().closed[&port].is_whole() {
        let has_time = drained_bytes < DRAINED_BYTES;
        let next = has_time.then(|| Port(port).recv(None, Some(Duration::ZERO)));
        let Some(Ok((from, letter))) = next else { return false };
        drained_bytes += if from == crate::me() { 0 } else { letter.len() + 64 };
        match decode_first(&letter) {
            // A value may hold senders, so it is decoded to be dropped.
            Ok((Letter::Value, value)) => drop(unpack::<T>(value)),
            Ok((Letter::Dropped(halvings), _)) => {
                PORTS.lock().unwrap().closed.entry(port).or_default().add(halvings);
            }
            _ => {}
        }
    }
    let mut ports = PORTS.lock().unwrap();
    ports.closed.remove(&port);
    ports.free.push(port);
    true
}

/// The sending half of a [`channel`].
///
/// Serialising it makes a clone, so bytes that a program makes itself must be deserialised exactly once.
/// [`spawn`](crate::spawn()) and channels see to that for the values that they carry.
pub struct Sender<T> {
    owner: ThreadId,
    port: Port,
    halvings: AtomicU64,
    values: PhantomData<fn(T)>,
}

/// A sender's owner, port and halvings.
pub(crate) type Parts = (ThreadId, u64, u64);

/// Each with the thread that it is to be lent to, if any.
type Clones = Vec<(Parts, Option<ThreadId>)>;

thread_local! {
    /// The clones that serialising has made, while [`drop_clones_on_error`] asks. It has no destructor, so
    /// that the destructors of a program's own thread-locals can still send and spawn.
    static SERIALISED: ManuallyDrop<RefCell<Option<Clones>>> = const { ManuallyDrop::new(RefCell::new(None)) };
}

/// A sender inside a message. Its field's name keeps an untagged enum from taking other numbers for one.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct SenderInTransit<T> {
    tidewater_sender: (Parts, Carriage, PhantomData<T>),
}

/// How a sender's weight travels.
#[derive(Serialize, Deserialize)]
struct Carriage {
    /// It is in the list of a [`parcel`], unless the program has serialised the sender in a format of its own.
    is_listed: bool,
    is_lent: bool,
}

fn post(owner: ThreadId, port: u64, letter: &Letter) {
    or_panic(Port(port).send(owner, &or_panic(encode(letter, Vec::new()))));
}

/// Tells a lent sender's receiver that it has arrived.
pub(crate) fn claim((owner, port, halvings): Parts) {
    post(owner, port, &Letter::Claimed(halvings));
}

/// Returns a sender's weight to its receiver.
pub(crate) fn give_back((owner, port, halvings): Parts) {
    post(owner, port, &Letter::Dropped(halvings));
}

/// Senders that were serialised into a message which is never sent would keep their channels open.
pub(crate) fn drop_clones_on_error<T>(send: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    /// Holds the outer call's clones. It gives this call's back when it is dropped, as in a panic.
    struct Scope(Option<Clones>);

    impl Drop for Scope {
        fn drop(&mut self) {
            let unsent = SERIALISED.with(|clones| clones.replace(self.0.take()));
            unsent.into_iter().flatten().for_each(|(parts, _)| give_back(parts));
        }
    }

    let _scope = Scope(SERIALISED.with(|clones| clones.replace(Some(Vec::new()))));
    let sent = send()?;
    for ((owner, port, halvings), borrower) in
        SERIALISED.with(|clones| clones.take()).into_iter().flatten()
    {
        if let Some(borrower) = borrower {
            post(owner, port, &Letter::Lent(borrower, halvings));
        }
    }
    Ok(sent)
}

impl<T: Serialize> Sender<T> {
    /// Sends a value. Fails if the receiver was in this thread and has been dropped, or was in a child
    /// that this thread joined while it had the sender.
    ///
    /// # Panics
    /// If the value cannot be serialised, or takes more than a GiB.
    #[track_caller]
    pub fn send(&self, value: T) -> Result<(), SendError<T>> {
        if self.is_closed() {
            return Err(SendError(value));
        }
        let _destination = Destination::set(self.owner);
        or_panic(drop_clones_on_error(|| {
            self.port.send(self.owner, &pack(&value, encode(&Letter::Value, Vec::new())?)?)
        }));
        Ok(())
    }
}

impl<T> Sender<T> {
    fn from_parts((owner, port, halvings): Parts) -> Self {
        owners::add_sender(owner);
        Self { owner, port: Port(port), halvings: halvings.into(), values: PhantomData }
    }

    fn parts(&self) -> Parts {
        (self.owner, self.port.0, self.halvings.load(Relaxed))
    }

    fn split(&self) -> Parts {
        (self.owner, self.port.0, self.halvings.fetch_add(1, Relaxed) + 1)
    }

    fn is_closed(&self) -> bool {
        match self.owner == crate::me() {
            true => PORTS.lock().unwrap().closed.contains_key(&self.port.0),
            false => owners::is_joined(self.owner),
        }
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self::from_parts(self.split())
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        owners::remove_sender(self.owner);
        if !parcel::put_back(self.parts()) {
            give_back(self.parts());
        }
    }
}

impl<T> Serialize for Sender<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_listed = is_ours::<S>();
        let write = |parts, is_lent| {
            let tidewater_sender = (parts, Carriage { is_listed, is_lent }, PhantomData::<T>);
            SenderInTransit { tidewater_sender }.serialize(serializer)
        };
        if parcel::is_probing() || is_listed && parcel::is_unpacking() {
            return write(self.parts(), false);
        }
        let parts @ (owner, ..) = self.split();
        let borrower = Destination::get().filter(|&it| it != owner && it != crate::me());
        SERIALISED.with(|clones| {
            clones.borrow_mut().iter_mut().for_each(|it| it.push((parts, borrower)))
        });
        if is_listed {
            parcel::enclose(parts, borrower.is_some());
        }
        write(parts, borrower.is_some())
    }
}

impl<'de, T> Deserialize<'de> for Sender<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (parts, Carriage { is_listed, is_lent }, _) =
            SenderInTransit::<T>::deserialize(deserializer)?.tidewater_sender;
        if is_listed {
            let twice = || D::Error::custom("a sender is read twice; read it once, and clone it");
            return parcel::take(parts).map(Self::from_parts).ok_or_else(twice);
        }
        if is_lent {
            claim(parts);
        }
        Ok(Self::from_parts(parts))
    }
}

/// The receiving half of a [`channel`]. It stays in the thread that made it.
pub struct Receiver<T> {
    port: Port,
    returned: RefCell<Weight>,
    loans: RefCell<Loans>,
    drain: fn(u64) -> bool,
    unpack: fn(&[u8]) -> Result<T, Error>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// Waits for a value. Fails once every sender has been dropped and every value received.
    pub fn recv(&self) -> Result<T, RecvError> {
        self.next(None).map_err(|_| RecvError)
    }

    /// Like [`Receiver::recv`], but waits only for values that a child which this thread has joined had sent.
    /// That includes the children that it joined, and so on.
    /// Those of any other thread may still be on their way, even if that thread has ended.
    pub fn try_recv(&self) -> Result<T, TryRecvError> {
        self.next(Some(Duration::ZERO)).map_err(|error| match error {
            RecvTimeoutError::Timeout => TryRecvError::Empty,
            RecvTimeoutError::Disconnected => TryRecvError::Disconnected,
        })
    }

    /// Like [`Receiver::recv`], but gives up when nothing has happened on the channel for `timeout`.
    pub fn recv_timeout(&self, timeout: Duration) -> Result<T, RecvTimeoutError> {
        self.next(Some(timeout))
    }

    /// Waits for each value in turn, until the channel is disconnected.
    pub fn iter(&self) -> Iter<'_, T> {
        Iter(self)
    }

    /// The values that [`Receiver::try_recv`] finds.
    pub fn try_iter(&self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| self.try_recv().ok())
    }

    fn next(&self, timeout: Option<Duration>) -> Result<T, RecvTimeoutError> {
        while !self.returned.borrow().is_whole() {
            let (from, letter) = match leftovers::recv(self.port, None, timeout) {
                Err(Error::TimedOut) => return Err(RecvTimeoutError::Timeout),
                result => or_panic(result),
            };
            let (letter, value) = or_panic(decode_first(&letter));
            match letter {
                Letter::Value => return Ok(or_panic((self.unpack)(value))),
                Letter::Dropped(halvings) => self.returned.borrow_mut().add(halvings),
                Letter::Lent(borrower, halvings) => self.count_loan(borrower, halvings, 1),
                Letter::Claimed(halvings) => self.count_loan(from, halvings, -1),
                Letter::Ended(borrower) => {
                    let unclaimed = self.loans.borrow_mut().recall(borrower).into_iter();
                    unclaimed.for_each(|halvings| self.returned.borrow_mut().add(halvings));
                }
            }
        }
        Err(RecvTimeoutError::Disconnected)
    }

    fn count_loan(&self, borrower: ThreadId, halvings: u64, count: i64) {
        self.loans.borrow_mut().add(borrower, halvings, count);
        if self.loans.borrow().is_open(borrower) {
            watches::begin(self.port, borrower, post_end);
        } else {
            watches::cancel(self.port, borrower);
        }
    }
}

fn post_end(port: Port, borrower: ThreadId) {
    post(crate::me(), port.0, &Letter::Ended(borrower));
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        self.loans.take().borrowers().for_each(|borrower| watches::cancel(self.port, borrower));
        PORTS.lock().unwrap().closed.insert(self.port.0, self.returned.take());
        let (drain, port) = (self.drain, self.port.0);
        if !drain(port) {
            leftovers::add(move || drain(port));
        }
    }
}

/// See [`Receiver::iter`].
#[derive(Debug)]
pub struct Iter<'a, T>(&'a Receiver<T>);

/// Like [`Iter`], but owns its receiver.
#[derive(Debug)]
pub struct IntoIter<T>(Receiver<T>);

impl<T: DeserializeOwned> Iterator for Iter<'_, T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        self.0.recv().ok()
    }
}

impl<T: DeserializeOwned> Iterator for IntoIter<T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        self.0.recv().ok()
    }
}

impl<'a, T: DeserializeOwned> IntoIterator for &'a Receiver<T> {
    type Item = T;
    type IntoIter = Iter<'a, T>;

    fn into_iter(self) -> Iter<'a, T> {
        Iter(self)
    }
}

impl<T: DeserializeOwned> IntoIterator for Receiver<T> {
    type Item = T;
    type IntoIter = IntoIter<T>;

    fn into_iter(self) -> IntoIter<T> {
        IntoIter(self)
    }
}

impl<T> fmt::Debug for Sender<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Sender").field("owner", &self.owner).finish_non_exhaustive()
    }
}

impl<T> fmt::Debug for Receiver<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Receiver").finish_non_exhaustive()
    }
}
