//! A bulk connection, which outlives the streams that use it.

use crate::pace::{Valve, await_bytes};
use crate::tls::{Channel, Opener, Sealer};
use crate::{Hurry, Identity, Urge};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, Read};
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::io::AsyncReadExt;

/// With less to come, a reader would hardly be woken more than once anyway.
const WORTH_AWAITING_BYTES: usize = 32 << 10;
/// A connection keeps its large buffer for a stream that follows within this time.
const SHRINK_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Connection {
    pub socket: Arc<Socket>,
    pub sealer: Sealer,
    pub opener: Opener,
}

/// The blocking socket, shared by a stream's halves and by whoever may break it.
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
        tcp.set_nonblocking(false)?;
        // The tether notices a lost peer. This is for a connection that alone is lost on the way.
        let probe = Duration::from_secs(5);
        let keepalive = TcpKeepalive::new().with_time(probe).with_interval(probe).with_retries(3);
        SockRef::from(&tcp).set_tcp_keepalive(&keepalive)?;
        let (urge, broken) = Default::default();
        let socket = Arc::new(Socket { tcp, peer, valve: Valve::new(), urge, broken });
        Ok(Self { socket, sealer, opener })
    }

    /// Waits for the next record between streams, when no thread is reading.
    pub async fn next_record(&mut self) -> io::Result<&[u8]> {
        if !self.opener.open_next()? {
            self.socket.tcp.set_nonblocking(true)?;
            let mut tcp = tokio::net::TcpStream::from_std(self.socket.tcp.try_clone()?)?;
            if tokio::time::timeout(SHRINK_AFTER, tcp.readable()).await.is_err() {
                self.opener.shrink();
            }
            while !self.opener.open_next()? {
                let bytes = tcp.read(self.opener.space()).await?;
                self.opener.received(bytes)?;
            }
            self.socket.tcp.set_nonblocking(false)?;
        }
        Ok(self.opener.take_plaintext())
    }
}

impl Socket {
    pub fn urge(&self) -> Urge {
        let (urge, hurry) = &*self.urge.lock();
        Urge { hurried: urge.hurried || hurry.is_raised(), ..*urge }
    }

    /// Fails every read and write, the blocked ones too, and discards what has not been sent.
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

    /// Blocks until `opener` has been given more bytes. The caller can do nothing with less
    /// plaintext than `needed_bytes`.
    pub fn receive(&self, opener: &mut Opener, needed_bytes: usize) -> io::Result<()> {
        let lacking_bytes = needed_bytes.saturating_sub(opener.unopened_bytes());
        let space = opener.space();
        if lacking_bytes.min(space.len()) > WORTH_AWAITING_BYTES {
            await_bytes(&self.tcp, lacking_bytes.min(space.len()))?;
        }
        let outcome = (&self.tcp).read(space);
        self.check()?;
        match outcome {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            outcome => opener.received(outcome?),
        }
    }
}
