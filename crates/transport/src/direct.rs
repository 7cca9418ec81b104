//! A connection that two nodes make, and then hand to two workers of one job.
//!
//! The TLS handshake proves who the nodes are and carries a fresh secret, from which the workers
//! take their keys. No byte of TLS follows it. Each node keeps a descriptor of the socket, by which it
//! measures, paces and ends the connection whatever its worker does.

use crate::pace::{Meter, set_pacing_rate, transferred_bytes};
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};
use std::{io, sync::Arc, time::Duration};
use tidewater_model::{JobId, LinkMemoryName, NodeId};

/// As with notices, a peer that takes nothing for this long is given up on.
const SILENCE: Duration = Duration::from_secs(2);
/// Workers that share memory may never write on the socket, and so would not learn that its other end is gone.
const PROBE_GAP: Duration = Duration::from_secs(1);

/// What the dialler says of the connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Invitation {
    pub job: JobId,
    pub from: NodeId,
    pub secret: [u8; 32],
    /// Set if the two nodes declare the same machine.
    pub memory: Option<LinkMemoryName>,
}

/// Dropping it resets the connection, for the worker too.
pub struct DirectLink {
    socket: TcpStream,
    meter: Arc<Meter>,
    /// The bytes sent and received when it was last measured.
    measured: (u64, u64),
}

impl DirectLink {
    pub(crate) fn new(socket: tokio::net::TcpStream, meter: Arc<Meter>) -> io::Result<Self> {
        let socket = socket.into_std()?;
        SockRef::from(&socket).set_tcp_user_timeout(Some(SILENCE))?;
        let probes = TcpKeepalive::new().with_time(PROBE_GAP).with_interval(PROBE_GAP);
        SockRef::from(&socket).set_tcp_keepalive(&probes)?;
        // BBR paces each burst by the rate of the ones before, and a solver waits for every burst.
        crate::congestion::use_simplest(&SockRef::from(&socket));
        Ok(Self { measured: transferred_bytes(&socket)?, socket, meter })
    }

    /// The bytes sent and received since the last call, by the kernel's count. Bulk streams leave
    /// room for them.
    pub fn measure(&mut self) -> io::Result<(u64, u64)> {
        let now = transferred_bytes(&self.socket)?;
        let before = std::mem::replace(&mut self.measured, now);
        let (sent, received) = (now.0.saturating_sub(before.0), now.1.saturating_sub(before.1));
        self.meter.sent.add(sent as usize);
        self.meter.received.add(received as usize);
        Ok((sent, received))
    }

    /// An infinite rate lifts the limit.
    pub fn limit_rate(&self, bytes_per_s: f64) -> io::Result<()> {
        set_pacing_rate(&self.socket, bytes_per_s)
    }
}

impl AsFd for DirectLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Drop for DirectLink {
    fn drop(&mut self) {
        // Unlike a shutdown, this also frees the kernel's buffers while a worker holds the socket.
        let _ = rustix::net::connect_unspec(&self.socket);
    }
}
