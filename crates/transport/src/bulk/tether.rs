//! What one endpoint knows of its bulk connections with one peer. They all end when it does.

use super::connection::{Connection, Socket};
use crate::message::{Frame, Kind, Outbox, Watch, pump};
use crate::pace::{Pacer, Pacing, Signal};
use crate::tls::Channel;
use crate::{Flow, congestion};
use socket2::SockRef;

use parking_lot::Mutex;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(3);
/// The dialler lets go of a tether that has had no stream for this long.
/// Each costs both ends eight packets a second, and a new one only two handshakes.
const IDLE: Duration = Duration::from_secs(3);
/// What the kernel holds unsent for a stream that has no rate.
const UNPACED_BACKLOG_BYTES: u32 = 512 << 10;
const MAX_SPARE_CONNECTIONS: usize = 8;

pub(crate) struct Tether {
    pub id: u128,
    /// Whether this end dialled, and so is the one that opens streams.
    pub dialled: bool,
    pacer: Pacer,
    /// Whether either end knows the speed of its link.
    paced: bool,
    outbox: Outbox,
    state: Mutex<State>,
}

struct State {
    ended: bool,
    sockets: Vec<Weak<Socket>>,
    spare: Vec<Connection>,
    last_use: Instant,
}

impl Tether {
    pub fn new(id: u128, dialled: bool, pacer: Pacer, paced: bool) -> Arc<Self> {
        let last_use = Instant::now();
        let state = State { ended: false, sockets: Vec::new(), spare: Vec::new(), last_use };
        let outbox = Outbox::default();
        Arc::new(Self { id, dialled, pacer, paced, outbox, state: Mutex::new(state) })
    }

    pub fn is_paced(&self) -> bool {
        self.paced
    }

    pub fn ask_for_rate(self: &Arc<Self>, socket: &Arc<Socket>, flow: Flow) {
        self.pacer.start(self, socket, flow);
    }

    pub fn signal(&self, signal: Signal) {
        if !Frame::encode(Kind::Notice, 0, &signal).is_ok_and(|frame| self.outbox.push(frame)) {
            self.end(io::ErrorKind::TimedOut, "the peer is not taking its signals");
        }
    }

    /// Ties a new connection's fate to the tether's.
    pub(super) fn adopt(&self, channel: Channel) -> io::Result<Connection> {
        let connection = Connection::new(channel)?;
        let socket = SockRef::from(&connection.socket.tcp);
        if self.paced {
            congestion::use_simplest(&socket);
        } else if self.pacer.pacing() != Pacing::Off {
            socket.set_tcp_notsent_lowat(UNPACED_BACKLOG_BYTES)?;
            if !congestion::is_local(&socket) {
                congestion::use_delay_based(&socket);
            }
        }
        let mut state = self.state.lock();
        if state.ended {
            return Err(io::Error::new(io::ErrorKind::ConnectionReset, "the peer went away"));
        }
        state.sockets.retain(|socket| socket.strong_count() > 0);
        state.sockets.push(Arc::downgrade(&connection.socket));
        Ok(connection)
    }

    pub fn has_ended(&self) -> bool {
        self.state.lock().ended
    }

    pub(super) fn take_spare(&self) -> Option<Connection> {
        let mut state = self.state.lock();
        state.last_use = Instant::now();
        std::iter::from_fn(|| state.spare.pop()).find(|spare| spare.socket.is_quiet())
    }

    pub(super) fn keep_spare(&self, connection: Connection) {
        let mut state = self.state.lock();
        if !state.ended && state.spare.len() < MAX_SPARE_CONNECTIONS {
            state.spare.push(connection);
        }
    }

    /// Since when no stream has been open, if none is.
    pub fn idle_since(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        state.sockets.retain(|socket| socket.strong_count() > 0);
        if state.sockets.len() > state.spare.len() {
            state.last_use = Instant::now();
            return None;
        }
        Some(state.last_use)
    }

    /// Runs until the peer is lost or the tether is let go.
    pub async fn tend(self: &Arc<Self>, channel: Channel) {
        let watch = Watch::Mutual { patience: PATIENCE };
        let let_go = async {
            let idle = || self.idle_since().is_some_and(|since| since.elapsed() > IDLE);
            while !(self.has_ended() || self.dialled && idle()) {
                tokio::time::sleep(Duration::from_secs(1)).await;
                self.state.lock().spare.iter_mut().for_each(|spare| spare.opener.shrink());
            }
        };
        let hear = |frame: Frame| match crate::decode(&frame.body) {
            Ok(signal) => self.pacer.heard(self, signal),
            Err(error) => self.end(io::ErrorKind::InvalidData, &error.to_string()),
        };
        tokio::select! {
            Err(error) = pump(channel, &self.outbox, watch, &self.pacer.meter, hear) => {
                self.end(error.kind(), &error.to_string());
            }
            () = let_go => self.end(io::ErrorKind::ConnectionAborted, "the connection was idle"),
        }
    }

    pub fn end(&self, kind: io::ErrorKind, reason: &str) {
        let mut state = self.state.lock();
        state.ended = true;
        for socket in state.sockets.drain(..).filter_map(|socket| socket.upgrade()) {
            socket.break_off(kind, reason);
        }
        state.spare.clear();
    }
}
