//! Opens and accepts bulk streams, and looks after their connections between streams.
//!
//! All but `open` runs on the endpoint's background thread.

use super::Flow;
use super::connection::Connection;
use super::stream::BulkStream;
use super::tether::Tether;
use crate::Credentials;
use crate::error::invalid_data;
use crate::inbox::{Inbound, Inbox};
use crate::pace::{Pacer, Pacing};
use crate::tls::{self, Channel, Purpose};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

/// Past this many peers, dialling another lets go of the one that has been idle for longest.
const MAX_DIALLED_TETHERS: usize = 64;
/// How much of a finished stream is discarded unread, rather than give up its connection.
const MAX_UNREAD_BYTES: usize = 1 << 20;

/// Empty while its first user dials, and the others wait.
type Dialling = Arc<OnceCell<Result<Arc<Tether>, (io::ErrorKind, String)>>>;

pub(crate) struct Streams {
    credentials: Credentials,
    inbox: Inbox,
    background: Handle,
    pub pacer: Pacer,
    /// How many streams there are, either way.
    pub open_count: AtomicUsize,
    dialled: Mutex<HashMap<String, Dialling>>,
    accepted: Mutex<HashMap<u128, Arc<Tether>>>,
}

impl Streams {
    pub fn new(
        credentials: Credentials,
        inbox: Inbox,
        background: Handle,
        pacer: Pacer,
    ) -> Arc<Self> {
        let (open_count, dialled, accepted) = Default::default();
        Arc::new(Self { credentials, inbox, background, pacer, open_count, dialled, accepted })
    }

    /// Streams that are opened from now on are paced to this speed.
    pub fn set_link(&self, bits_per_s: u64) {
        self.pacer.set_link(bits_per_s);
        // Whether a tether paces is settled when it is dialled. These end once they are idle.
        self.dialled.lock().retain(|_, dialling| live(dialling).is_some_and(|it| it.is_paced()));
    }

    pub async fn open(self: &Arc<Self>, to: &str, flow: Flow) -> io::Result<BulkStream> {
        let known = self.dialled.lock().get(to).and_then(live);
        let spare = known.and_then(|tether| Some((tether.take_spare()?, tether)));
        let (connection, tether) = match spare {
            Some(spare) => spare,
            None => {
                let (streams, to) = (self.clone(), to.to_owned());
                let dialled = self.background.spawn(async move { streams.dial(&to).await });
                dialled.await.map_err(|_| io::Error::other("the endpoint is closed"))??
            }
        };
        let mut stream = BulkStream::new(self.clone(), tether, connection, flow);
        stream.announce().await?;
        Ok(stream)
    }

    async fn dial(&self, to: &str) -> io::Result<(Connection, Arc<Tether>)> {
        let dialling = self.dialling(to);
        let dial = async || self.dial_tether(to).await.map_err(|e| (e.kind(), e.to_string()));
        let tether = dialling.get_or_init(dial).await.clone();
        let tether = tether.map_err(|(kind, reason)| io::Error::new(kind, reason))?;
        let (channel, ()) =
            tls::dial(to, &self.credentials, Purpose::Bulk { tether: tether.id }).await?;
        Ok((tether.adopt(channel)?, tether))
    }

    fn dialling(&self, to: &str) -> Dialling {
        let mut dialled = self.dialled.lock();
        dialled.retain(|_, dialling| !dialling.initialized() || live(dialling).is_some());
        if dialled.len() >= MAX_DIALLED_TETHERS && !dialled.contains_key(to) {
            let idle = dialled.values().filter(|dialling| Arc::strong_count(dialling) == 1);
            let idle = idle.filter_map(live).filter_map(|it| Some((it.idle_since()?, it)));
            if let Some((_, tether)) = idle.min_by_key(|(since, _)| *since) {
                tether.end(io::ErrorKind::ConnectionAborted, "closed to make room for another");
            }
        }
        dialled.entry(to.to_owned()).or_default().clone()
    }

    async fn dial_tether(&self, to: &str) -> io::Result<Arc<Tether>> {
        let (id, pacing) = (rand::random(), self.pacer.pacing());
        let (channel, theirs) =
            tls::dial(to, &self.credentials, Purpose::Tether { id, pacing }).await?;
        let tether = Tether::new(id, true, self.pacer.clone(), pacing.applies_with(theirs));
        let tended = EndOnDrop(tether.clone());
        tokio::spawn(async move { tended.tend(channel).await });
        Ok(tether)
    }

    pub async fn accept_tether(
        self: Arc<Self>,
        id: u128,
        theirs: Pacing,
        mut channel: Channel,
    ) -> io::Result<()> {
        let ours = self.pacer.pacing();
        let paced = ours.applies_with(theirs);
        let tended = EndOnDrop(Tether::new(id, false, self.pacer.clone(), paced));
        self.accepted.lock().insert(id, tended.0.clone());
        let welcomed = channel.welcome(&ours).await;
        if welcomed.is_ok() {
            tended.tend(channel).await;
        }
        self.accepted.lock().remove(&id);
        welcomed
    }

    pub async fn accept(self: Arc<Self>, tether: u128, mut channel: Channel) -> io::Result<()> {
        let tether = self.accepted.lock().get(&tether).cloned();
        let tether = tether.ok_or_else(|| invalid_data("the connection's tether has ended"))?;
        channel.welcome(&()).await?;
        let connection = tether.adopt(channel)?;
        self.await_stream(tether, connection).await
    }

    async fn await_stream(
        self: Arc<Self>,
        tether: Arc<Tether>,
        mut connection: Connection,
    ) -> io::Result<()> {
        let flow = postcard::from_bytes(connection.next_record().await?).map_err(invalid_data)?;
        self.inbox.deliver(Inbound::Stream(BulkStream::new(
            self.clone(),
            tether,
            connection,
            flow,
        )));
        Ok(())
    }

    /// Takes back the connection of a stream that this end has finished.
    pub(super) fn recycle(
        self: &Arc<Self>,
        tether: Arc<Tether>,
        mut connection: Connection,
        mut peer_finished: bool,
    ) {
        if peer_finished && tether.dialled {
            return tether.keep_spare(connection);
        }
        let streams = self.clone();
        self.background.spawn(async move {
            let mut unread = 0;
            while !peer_finished {
                let bytes = connection.next_record().await?.len();
                (peer_finished, unread) = (bytes == 0, unread + bytes);
                if unread > MAX_UNREAD_BYTES {
                    return Ok(());
                }
            }
            if tether.dialled {
                tether.keep_spare(connection);
                return Ok(());
            }
            streams.await_stream(tether, connection).await
        });
    }
}

fn live(dialling: &Dialling) -> Option<Arc<Tether>> {
    dialling.get()?.as_ref().ok().filter(|tether| !tether.has_ended()).cloned()
}

/// Breaks a tether's streams if its task is dropped, as it is when the endpoint closes.
struct EndOnDrop(Arc<Tether>);

impl EndOnDrop {
    async fn tend(&self, channel: Channel) {
        self.0.tend(channel).await;
    }
}

impl Drop for EndOnDrop {
    fn drop(&mut self) {
        self.0.end(io::ErrorKind::ConnectionAborted, "the endpoint is closed");
    }
}
