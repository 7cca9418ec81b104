//! Starting a function as a new thread, and collecting what it returns.
//!
//! A child is a fresh instance of the same executable, loaded at another address. Its parent's
//! first message tells it what to run, by offsets that are the same in every instance:
//!
//! ```text
//! parent ── START: rank, offset of `run::<A, R>`, offset of the function, argument ──▶ child
//! parent ◀─ JOIN: RETURNED and the value, or PANICKED and the message ──────────────── child
//! parent ◀─ JOIN: EXITED and the status ─────────────────────────────────── the child's worker
//! ```

#![allow(unsafe_code)]

use crate::channel::drop_clones_on_error;
use crate::code::Code;
use crate::encode::{decode_first, encode};
use crate::error::or_panic;
use crate::gate::{Plain, worker};
use crate::loans::Destination;
use crate::parcel::{pack, unpack};
use crate::port::Port;
use crate::thread::INHERITED_RANK;
use crate::{Error, ThreadId, leftovers, owners};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{fmt, mem, panic, process};
use tidewater_abi::{MAX_MESSAGE_BYTES, join, port};

/// Whether [`main`] was called.
static WRAPPED: AtomicBool = AtomicBool::new(false);

#[derive(Serialize, Deserialize)]
struct Start {
    rank: u64,
    run: Code,
    function: Code,
}

type Run = unsafe fn(function: *const (), argument: Vec<u8>, at: usize) -> Vec<u8>;

/// Runs `real_main` in a rank, and in a spawned thread the function that it was spawned for.
///
/// A program that spawns must do nothing else in its `main`.
///
/// ```
/// fn main() {
///     tidewater::main(real_main)
/// }
///
/// fn real_main() {
///     println!("rank {} of {}", tidewater::rank(), tidewater::size());
/// }
/// ```
#[allow(clippy::needless_doctest_main)]
pub fn main<T>(real_main: impl FnOnce() -> T) -> T {
    WRAPPED.store(true, Relaxed);
    // A child may run this program again, as a subprocess.
    match crate::parent().filter(|_| worker().is_ok_and(|it| it.program_number() == 0)) {
        Some(parent) => process::exit(serve(parent)),
        None => real_main(),
    }
}

/// Starts a thread that runs `function(argument)`, anywhere in the cluster.
///
/// The thread shares no memory with its parent, and its statics start afresh, so all that it needs
/// goes in `argument`. It ends with the job, when the ranks have all exited, if not before.
///
/// A value arrives as it was sent, or there is an error. Fields and variants travel by name, so serde's attributes work, but for these:
///
/// - `flatten` is refused, since serde does not say which field an entry belongs to. Remove it.
/// - An `untagged` enum is refused inside another value, and by itself if an earlier variant fits too. Give it a tag.
/// - An `untagged` or internally tagged enum cannot hold a 128-bit integer.
/// - Tagged variants that are written alike are refused, and so is a value that a one-sided `rename` would change, or a field
///   with no name that is skipped on one side only.
/// - A field that `skip_serializing_if` leaves out is refused unless it has its default.
/// - A field with `skip` or `skip_serializing` arrives as its default, and so does one with `skip_deserializing`. In a `tag` or `untagged` enum, or a struct that reads names which
///   it does not write, that last must be sent as that too.
///
/// ```no_run
/// fn sum((from, to): (u64, u64)) -> u64 {
///     (from..to).sum()
/// }
///
/// fn main() -> Result<(), tidewater::Error> {
///     tidewater::main(|| {
///         let low = tidewater::spawn(sum, (0, 500))?;
///         let high = tidewater::spawn(sum, (500, 1000))?;
///         println!("{}", low.join()? + high.join()?);
///         Ok(())
///     })
/// }
/// ```
pub fn spawn<A, R>(function: fn(A) -> R, argument: A) -> Result<JoinHandle<R>, Error>
where
    A: Serialize + DeserializeOwned,
    R: Serialize + DeserializeOwned,
{
    let worker = worker()?;
    if !WRAPPED.load(Relaxed) {
        return Err(Error::MainNotWrapped);
    }
    leftovers::clear_some();
    let start = Start {
        rank: crate::rank(),
        run: Code::at(run::<A, R> as Run as *const ()),
        function: Code::at(function as *const ()),
    };
    let (id, message) = drop_clones_on_error(|| {
        let message = pack(&argument, encode(&start, Vec::new())?)?;
        drop(argument);
        if message.len() as u64 > MAX_MESSAGE_BYTES {
            return Err(Error::TooLarge(message.len()));
        }
        let id = u64::try_from(worker.plain(Plain::Spawn, 0));
        Ok((ThreadId(id.map_err(|_| Error::Refused(worker.refusal()))?), message))
    })?;
    Port(port::START).send(id, &message)?;
    Ok(JoinHandle { id, reap: reap::<R>, unpack })
}

/// The right to wait for a spawned thread. Dropping it leaves the thread running.
pub struct JoinHandle<R> {
    id: ThreadId,
    reap: fn(u64) -> bool,
    unpack: fn(&[u8]) -> Result<R, Error>,
}

impl<R> JoinHandle<R> {
    /// The thread's id, to which messages can be sent at once.
    pub fn id(&self) -> ThreadId {
        self.id
    }
}

impl<R: DeserializeOwned> JoinHandle<R> {
    /// Waits for the thread to end. If it panicked, crashed or exited, the error says how.
    ///
    /// ```no_run
    /// # tidewater::main(|| {
    /// let child = tidewater::spawn(|divisor: u32| 1 / divisor, 0).unwrap();
    /// assert!(matches!(child.join(), Err(tidewater::Error::Panicked(_))));
    /// # })
    /// ```
    pub fn join(self) -> Result<R, Error> {
        let child = mem::ManuallyDrop::new(self);
        let result = child.wait();
        owners::note_joined(child.id);
        result
    }

    fn wait(&self) -> Result<R, Error> {
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let next =
            || leftovers::recv(Port(port::JOIN), Some(self.id), None).map(|(_, message)| message);
        let exited = |status: u8, reason: &[u8]| {
            Err(Error::Exited { status, reason: (!reason.is_empty()).then(|| text(reason)) })
        };
        let result = match &next()?[..] {
            [join::RETURNED, value @ ..] => (self.unpack)(value),
            [join::PANICKED, message @ ..] => Err(Error::Panicked(text(message))),
            [join::EXITED, status, reason @ ..] => return exited(*status, reason),
            _ => return Err(Error::Encoding("the child wrote to its parent's join port".into())),
        };
        // The status follows the child's output, which so comes before anything printed after this.
        match &next()?[..] {
            // Its exit handlers, or the delivery of its files, can still fail.
            [join::EXITED, status @ 1..=255, reason @ ..] if result.is_ok() => {
                exited(*status, reason)
            }
            _ => result,
        }
    }
}

impl<R> Drop for JoinHandle<R> {
    fn drop(&mut self) {
        let (reap, child) = (self.reap, self.id.0);
        leftovers::add(move || reap(child));
    }
}

impl<R> fmt::Debug for JoinHandle<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("JoinHandle").field(&self.id).finish()
    }
}

/// Drops a result that nobody will join, if it has come. Returns whether the child has exited.
fn reap<R: Serialize + DeserializeOwned>(child: u64) -> bool {
    while let Ok((_, message)) = Port(port::JOIN).recv(Some(ThreadId(child)), Some(Duration::ZERO))
    {
        match &message[..] {
            [join::RETURNED, value @ ..] => drop(unpack::<R>(value)),
            [join::EXITED, ..] => return true,
            _ => {}
        }
    }
    false
}

/// The life of a spawned thread. Returns its exit code.
fn serve(parent: ThreadId) -> i32 {
    let report = |message: &[u8]| or_panic(Port(port::JOIN).send(parent, message));
    let outcome = panic::catch_unwind(|| {
        let (_, message) = or_panic(Port(port::START).recv(Some(parent), None));
        let (start, argument): (Start, _) = or_panic(decode_first(&message));
        INHERITED_RANK.get_or_init(|| start.rank);
        let at = message.len() - argument.len();
        // SAFETY: a child runs its parent's executable and trusts it, and the parent took
        // these offsets from a `run::<A, R>` and a `fn(A) -> R` in its own instance.
        report(&unsafe {
            let run = mem::transmute::<*const (), Run>(start.run.address());
            run(start.function.address(), message, at)
        });
    });
    if let Err(payload) = &outcome {
        report(&[&[join::PANICKED], panic_message(&**payload).as_bytes()].concat());
    }
    leftovers::clear_all();
    if outcome.is_ok() { 0 } else { 101 }
}

/// Calls a function on the argument at `message[at..]`, and returns the message for the parent.
///
/// # Safety
/// `function` must be a `fn(A) -> R`.
unsafe fn run<A: Serialize + DeserializeOwned, R: Serialize>(
    function: *const (),
    message: Vec<u8>,
    at: usize,
) -> Vec<u8> {
    // SAFETY: the caller promises the type.
    let function = unsafe { mem::transmute::<*const (), fn(A) -> R>(function) };
    let argument = or_panic(unpack(&message[at..]));
    drop(message);
    let result = function(argument);
    let _destination = crate::parent().map(Destination::set);
    or_panic(drop_clones_on_error(|| pack(&result, vec![join::RETURNED])))
}

fn panic_message(payload: &(dyn Any + Send)) -> &str {
    let formatted = payload.downcast_ref::<String>().map(String::as_str);
    formatted.or_else(|| payload.downcast_ref().copied()).unwrap_or("(not a string)")
}
