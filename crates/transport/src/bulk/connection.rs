//! A bulk connection, which outlives the streams that use it.

use crate::pace::{LowWater, Valve};
use crate::tls::{Channel, Opener, Sealer};
use crate::{Hurry, Identity, Urge};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, Read};
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::io::{AsyncReadExt, Interest};

/// With less to come, a reader would hardly be woken more than once anyway.
const WORTH_AWAITING_BYTES: usize = 32 << 10;
/// The kernel may never gather as much as was awaited, so the reader looks again after this long.
const AWAIT_FOR: Duration = Duration::from_millis(100);
/// A connection keeps its large buffer for a stream that follows within this time.
const SHRINK_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Connection {
    pub socket: Arc<Socket>,
    pub sealer: Sealer,
    pub opener: Opener,
}

/// The socket, which never blocks. It is shared by a stream's halves and by whoever may break it.
pub(crate) struct Socket {
    pub tcp: TcpStream,
    pub peer: Identity,
    pub valve: Valve,
    pub(super) urge: Mutex<(Urge, Hurry)>,
    broken: OnceLock<(io::ErrorKind, String)>,
}

impl Connection {
    pub fn new(Channel { socket, peer, sealer, opener }: Channel) -> io::Result<Self> {
        let tcp = socket.into_std()?;
        // The tether notices a lost peer. This is for a connection that alone is lost on the way.
        let probe = Duration::from_secs(5);
        let keepalive = TcpKeepalive::new().with_time(probe).with_interval(probe).with_retries(3);
        SockRef::from(&tcp).set_tcp_keepalive(&keepalive)?;
        let (urge, broken) = Default::default();
        let socket = Arc::new(Socket { tcp, peer, valve: Valve::new(), urge, broken });
        Ok(Self { socket, sealer, opener })
    }

    /// Waits for the next record between streams, when no task is reading.
    pub async fn next_record(&mut self) -> io::Result<&[u8]> {
        if !self.opener.open_next()? {
            let mut tcp = tokio::net::TcpStream::from_std(self.socket.tcp.try_clone()?)?;
            if tokio::time::timeout(SHRINK_AFTER, tcp.readable()).await.is_err() {
                self.opener.shrink();
            }
            while !self.opener.open_next()? {
                let bytes = tcp.read(self.opener.space()).await?;
                self.opener.received(bytes)?;
            }
        }
        Ok(self.opener.take_plaintext())
    }
}

impl Socket {
    pub fn urge(&self) -> Urge {
        let (urge, hurry) = &*self.urge.lock();
        Urge { hurried: urge.hurried || hurry.is_raised(), ..*urge }
    }

    /// Fails every read and write, the waiting ones too, and discards what has not been sent.
    pub fn break_off(&self, kind: io::ErrorKind, reason: &str) {
        if self.broken.set((kind, reason.into())).is_ok() {
            let _ = SockRef::from(&self.tcp).set_linger(Some(Duration::ZERO));
            let _ = self.tcp.shutdown(Shutdown::Both);
            self.valve.break_off();
        }
    }

    pub fn check(&self) -> io::Result<()> {
        self.broken.get().map_or(Ok(()), |(kind, reason)| Err(io::Error::new(*kind, &**reason)))
    }

    /// False once the peer has closed a connection that should be lying idle.
    pub fn is_quiet(&self) -> bool {
        let flags = libc::MSG_PEEK | libc::MSG_DONTWAIT;
        let peeked = SockRef::from(&self.tcp).recv_with_flags(&mut [MaybeUninit::uninit()], flags);
        peeked.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }
}

/// One stream's use of a socket.
pub(super) struct Io {
    pub socket: Arc<Socket>,
    /// Registered with the runtime that first has to wait, so that the kernel wakes that very thread.
    watched: OnceLock<io::Result<tokio::net::TcpStream>>,
}

impl Io {
    pub fn new(socket: Arc<Socket>) -> Self {
        Self { socket, watched: OnceLock::new() }
    }

    async fn when_ready(
        &self,
        interest: Interest,
        call: impl FnMut() -> io::Result<usize>,
    ) -> io::Result<usize> {
        let watch = || tokio::net::TcpStream::from_std(self.socket.tcp.try_clone()?);
        match self.watched.get_or_init(watch) {
            Ok(watched) => watched.async_io(interest, call).await,
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }

    /// Returns once the kernel has taken all of `wire`, in bursts of at most the size given.
    pub async fn send(&self, mut wire: &[u8], burst_bytes: Option<usize>) -> io::Result<()> {
        // The end of a record keeps the kernel from merging a burst with the next.
        let flags = libc::MSG_NOSIGNAL | burst_bytes.map_or(0, |_| libc::MSG_EOR);
        while !wire.is_empty() {
            let burst = &wire[..wire.len().min(burst_bytes.unwrap_or(usize::MAX))];
            let send = || SockRef::from(&self.socket.tcp).send_with_flags(burst, flags);
            wire = &wire[match send() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.when_ready(Interest::WRITABLE, send).await?
                }
                sent => sent?,
            }..];
        }
        Ok(())
    }

    /// Gives `opener` more bytes, or returns after a while. The caller can do nothing with less
    /// plaintext than `needed_bytes`.
    pub async fn receive(&self, opener: &mut Opener, needed_bytes: usize) -> io::Result<()> {
        let lacking_bytes = needed_bytes.saturating_sub(opener.unopened_bytes());
        let (mut tcp, space) = (&self.socket.tcp, opener.space());
        let lacking_bytes = lacking_bytes.min(space.len());
        let mut outcome = Ok(tcp.read(space));
        if matches!(&outcome, Ok(Err(error)) if error.kind() == io::ErrorKind::WouldBlock) {
            let read = self.when_ready(Interest::READABLE, || tcp.read(space));
            outcome = if lacking_bytes > WORTH_AWAITING_BYTES {
                let _raised = LowWater::raise(&self.socket.tcp, lacking_bytes)?;
                tokio::time::timeout(AWAIT_FOR, read).await
            } else {
                Ok(read.await)
            };
        }
        self.socket.check()?;
        outcome.map_or(Ok(()), |bytes| opener.received(bytes?))
    }
}
