//! Mail with every option, and errors instead of panics: the layer to build libraries on.
//!
//! Messages are in order for each sender and port, and a port that nobody reads holds up no other.
//!
//! ```no_run
//! use tidewater::port::{FIRST_FREE, Port};
//!
//! const HALO: Port = Port(FIRST_FREE);
//! let left = tidewater::peer(0);
//! let mut edge = [0; 4096];
//! HALO.send(left, &edge)?;
//! let envelope = HALO.recv_into(Some(left), None, &mut edge)?;
//! assert_eq!(envelope.len, edge.len());
//! # Ok::<(), tidewater::Error>(())
//! ```

use crate::gate::worker;
use crate::{Error, ThreadId};
use std::time::Duration;
use tidewater_abi::{Receive, error};

pub use tidewater_abi::port::{FIRST_CHANNEL, FIRST_FREE};

/// One of a thread's queues. Programs may use those from [`FIRST_FREE`] up to [`FIRST_CHANNEL`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Port(pub u64);

/// Describes a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    /// Its sender.
    pub from: ThreadId,
    /// Its length in bytes.
    pub len: usize,
}

impl Port {
    /// The port of [`send`](crate::send) and [`recv`](crate::recv).
    pub const DEFAULT: Self = Self(tidewater_abi::port::DEFAULT);

    /// Sends a copy of `bytes` to this port of `to`. Blocks while `to` is far behind.
    pub fn send(self, to: ThreadId, bytes: &[u8]) -> Result<(), Error> {
        match worker()?.send(to.0, self.0, bytes) {
            error::TOO_LARGE => Err(Error::TooLarge(bytes.len())),
            result => check(result, to.0).map(drop),
        }
    }

    /// Waits for the next message of `from`, or of anyone.
    pub fn recv(
        self,
        from: Option<ThreadId>,
        timeout: Option<Duration>,
    ) -> Result<(ThreadId, Vec<u8>), Error> {
        // A short message comes with the first call. A longer one needs its length known first.
        let mut short = [0; 128];
        let Envelope { from: sender, mut len } = self.recv_into(from, timeout, &mut short)?;
        if let Some(message) = short.get(..len) {
            return Ok((sender, message.to_vec()));
        }
        // Another OS thread may take that message meanwhile, so the same question is asked again.
        loop {
            let (mut message, mut request) = (Vec::with_capacity(len), self.request(from, timeout));
            if check(worker()?.receive_appending(&mut request, &mut message), request.from)? == 1 {
                return Ok((ThreadId(request.sender), message));
            }
            len = request.len as usize;
        }
    }

    /// Like [`Port::recv`], into the start of `buffer`. A message that is longer than `buffer` is
    /// only described, and stays its sender's next.
    pub fn recv_into(
        self,
        from: Option<ThreadId>,
        timeout: Option<Duration>,
        buffer: &mut [u8],
    ) -> Result<Envelope, Error> {
        receive(self.request(from, timeout), buffer)
    }

    /// Like [`Port::recv`], but only describes the message, which stays its sender's next.
    pub fn peek(
        self,
        from: Option<ThreadId>,
        timeout: Option<Duration>,
    ) -> Result<Envelope, Error> {
        receive(Receive { peek: 1, ..self.request(from, timeout) }, &mut [])
    }

    fn request(self, from: Option<ThreadId>, timeout: Option<Duration>) -> Receive {
        let timeout_ns = timeout.and_then(|timeout| timeout.as_nanos().try_into().ok());
        Receive {
            from: from.map_or(Receive::ANYONE, |from| from.0),
            port: self.0,
            timeout_ns: timeout_ns.unwrap_or(Receive::FOREVER),
            peek: 0,
            address: 0,
            capacity: 0,
            sender: 0,
            len: 0,
        }
    }
}

fn receive(mut request: Receive, buffer: &mut [u8]) -> Result<Envelope, Error> {
    check(worker()?.receive(&mut request, buffer), request.from)?;
    Ok(Envelope { from: ThreadId(request.sender), len: request.len as usize })
}

fn check(result: i64, peer: u64) -> Result<i64, Error> {
    match result {
        0.. => Ok(result),
        error::NO_SUCH_THREAD => Err(Error::NoSuchRank { rank: peer, size: crate::size() }),
        error::TIMED_OUT => Err(Error::TimedOut),
        error::SENDER_ENDED => Err(Error::SenderEnded(ThreadId(peer))),
        _ => panic!("the worker answered a valid call with error {result}"),
    }
}
