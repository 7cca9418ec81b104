//! One process's place on the network.

use crate::bulk::Streams;
use crate::inbox::Inbox;
use crate::listener::{self, Listener};
use crate::message::Pool;
use crate::pace::{Meter, Pacer};
use crate::tls::{self, Purpose};
use crate::{BulkStream, Credentials, DirectLink, Error, Flow, Incoming, Invitation, decode};
use serde::{Serialize, de::DeserializeOwned};
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

#[derive(Clone, Debug)]
pub struct Options {
    /// An endpoint with a name is reached only as `name@host:port`, and no other is reached so.
    pub name: Option<String>,
    /// The speed of this machine's link, each way, if it is known.
    pub link_bits_per_s: Option<u64>,
    /// How many peers may be kept dialled for notices and calls.
    pub max_connections: usize,
    /// Off, bulk streams are plain TCP connections that fight it out. That is for comparison.
    pub storm_control: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { name: None, link_bits_per_s: None, max_connections: 1024, storm_control: true }
    }
}

/// Dropping the last clone closes the port and every connection.
#[derive(Clone)]
pub struct Endpoint(Arc<Parts>);

struct Parts {
    address: SocketAddr,
    pool: Pool,
    streams: Arc<Streams>,
    credentials: Credentials,
    meter: Arc<Meter>,
    background: Handle,
    /// The background thread runs until this is dropped.
    _running: oneshot::Sender<()>,
}

impl Endpoint {
    pub async fn bind(
        listen: SocketAddr,
        credentials: Credentials,
        options: Options,
    ) -> io::Result<(Self, Incoming)> {
        let socket = listener::bind(listen)?;
        let address = socket.local_addr()?;
        let (inbox, incoming) = Inbox::new();
        let owner = Handle::current();
        let (background, running) = start_background_thread().await?;
        let socket = {
            let _inside = background.enter();
            tokio::net::TcpListener::from_std(socket)?
        };
        let pacer = Pacer::spawn(&options, &background);
        let meter = pacer.meter.clone();
        let streams = Streams::new(credentials.clone(), inbox.clone(), background.clone(), pacer);
        let pool =
            Pool::new(credentials.clone(), owner.clone(), meter.clone(), options.max_connections);
        let parts =
            Parts { address, pool, streams, credentials, meter, background, _running: running };
        let Parts { credentials, meter, streams, background, .. } = &parts;
        let (credentials, meter, streams) = (credentials.clone(), meter.clone(), streams.clone());
        let listener = Listener { credentials, name: options.name, inbox, meter, streams, owner };
        background.spawn(listener.run(socket));
        Ok((Self(Arc::new(parts)), incoming))
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.0.address
    }

    /// The speed that bulk streams are paced to.
    pub fn link_bits_per_s(&self) -> Option<u64> {
        self.0.streams.pacer.link_bits_per_s()
    }

    /// For a speed that has been [measured](crate::measure_link).
    pub fn set_link(&self, bits_per_s: u64) {
        self.0.streams.set_link(bits_per_s);
    }

    /// How many bulk streams it has, whoever opened them.
    pub fn open_streams(&self) -> usize {
        self.0.streams.open_count.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Sends a notice, from any thread and without blocking. It is lost if the connection fails, or
    /// if 64 MiB of notices already wait for that peer.
    pub fn send(&self, to: &str, notice: &impl Serialize) {
        self.0.pool.send(to, notice);
    }

    /// Asks, and waits for the answer. It fails early if the peer refuses the connection or is
    /// silent for two seconds; a peer that is alive may take the whole `timeout`.
    pub async fn call<R: DeserializeOwned>(
        &self,
        to: &str,
        request: &impl Serialize,
        timeout: Duration,
    ) -> Result<R, Error> {
        let reply = tokio::time::timeout(timeout, self.0.pool.call(to, request)?).await;
        decode(&reply.map_err(|_| Error::TimedOut { to: to.into(), timeout })??)
    }

    /// As [`Endpoint::call`], with no timeout. The request is queued now, and the answer can outlive it.
    pub fn begin_call<M: Serialize, R: DeserializeOwned>(
        &self,
        to: &str,
        request: &M,
    ) -> Result<impl Future<Output = Result<R, Error>> + use<M, R>, Error> {
        let reply = self.0.pool.call(to, request)?;
        Ok(async move { decode(&reply.await?) })
    }

    /// Makes a connection for two workers. The one at this end must be the first to write on it.
    pub async fn invite(&self, to: &str, invitation: Invitation) -> io::Result<DirectLink> {
        let (to, own, meter) = (to.to_owned(), self.0.credentials.clone(), self.0.meter.clone());
        let dialling = self.0.background.spawn(async move {
            let (channel, ()) = tls::dial(&to, &own, Purpose::Direct(invitation)).await?;
            DirectLink::new(channel.socket, meter)
        });
        dialling.await?
    }

    /// Opens a bulk stream.
    pub async fn open(&self, to: &str, flow: Flow) -> io::Result<BulkStream> {
        self.0.streams.open(to, flow).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot open a stream to {to}: {error}"))
        })
    }
}

async fn start_background_thread() -> io::Result<(Handle, oneshot::Sender<()>)> {
    let (running, stopped) = oneshot::channel::<()>();
    let (started, handle) = oneshot::channel();
    std::thread::Builder::new().name("transport".into()).spawn(move || {
        match Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => {
                let _ = started.send(Ok(runtime.handle().clone()));
                let _ = runtime.block_on(stopped);
            }
            Err(error) => drop(started.send(Err(error))),
        }
    })?;
    Ok((handle.await.map_err(io::Error::other)??, running))
}
