//! Makes and accepts connections: TCP, then TLS, then one record each way.
//!
//! Both records start with the wire version, as four little-endian bytes. That much never changes,
//! so any two releases can tell each other why they cannot talk. The dialler adds the name of whom it
//! wants and its [`Purpose`], and the acceptor whatever that purpose calls for.
//!
//! Invariant: a connection to `name@host:port` is made only with the node whose certificate has that
//! name, and one to `host:port` only with a nameless endpoint that has a controller's certificate.
//! Addresses pass from one process to another, and what one member says of its disk must never be
//! taken for another's.

use super::handshake::{self, Established};
use super::{Opener, Sealer};
use crate::error::invalid_data;
use crate::pace::Pacing;
use crate::{Credentials, Identity, Role, WIRE_VERSION, congestion};
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{io, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{interval, timeout};

const CONNECT_DEADLINE: Duration = Duration::from_secs(2);
/// The kernel would wait a second, and then longer, to repeat a lost SYN.
const CONNECT_AGAIN: Duration = Duration::from_millis(200);
const HANDSHAKE_DEADLINE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// Notices and calls from the dialler, and replies to it.
    Messages,
    /// Watches over the bulk connections that name it.
    Tether {
        id: u128,
        pacing: Pacing,
    },
    Bulk {
        tether: u128,
    },
    Direct(crate::Invitation),
}

/// See [`Options::name`](crate::Options::name).
pub(crate) type Name = Option<String>;

/// An authenticated connection.
pub(crate) struct Channel {
    pub socket: TcpStream,
    pub peer: Identity,
    pub sealer: Sealer,
    pub opener: Opener,
}

impl Channel {
    fn new(socket: TcpStream, Established { peer, sealer, opener }: Established) -> Self {
        Self { socket, peer, sealer, opener }
    }

    /// A socket wakes the runtime that it was registered with, so it must be re-registered to move.
    pub fn detach(self) -> io::Result<impl FnOnce() -> io::Result<Self> + Send> {
        let Self { socket, peer, sealer, opener } = self;
        let socket = socket.into_std()?;
        Ok(move || Ok(Self { socket: TcpStream::from_std(socket)?, peer, sealer, opener }))
    }

    /// Waits for the next record. It is safe to cancel.
    pub async fn read_record(&mut self) -> io::Result<&[u8]> {
        while !self.opener.open_next()? {
            let bytes = self.socket.read(self.opener.space()).await?;
            self.opener.received(bytes)?;
        }
        Ok(self.opener.take_plaintext())
    }

    async fn greet(&mut self, version: u32, rest: &impl Serialize) -> io::Result<()> {
        let greeting = postcard::to_extend(rest, version.to_le_bytes().to_vec());
        let mut wire = Vec::new();
        self.sealer.seal_bytes(&greeting.map_err(invalid_data)?, &mut wire);
        self.socket.write_all(&wire).await
    }

    /// Ends the greeting of an accepted connection.
    pub async fn welcome(&mut self, answer: &impl Serialize) -> io::Result<()> {
        self.greet(WIRE_VERSION, &Ok::<_, Name>(answer)).await
    }
}

/// Also returns the acceptor's answer.
pub(crate) async fn dial<Answer: DeserializeOwned>(
    to: &str,
    own: &Credentials,
    purpose: Purpose,
) -> io::Result<(Channel, Answer)> {
    dial_as(WIRE_VERSION, to, own, purpose).await
}

async fn dial_as<Answer: DeserializeOwned>(
    version: u32,
    to: &str,
    own: &Credentials,
    purpose: Purpose,
) -> io::Result<(Channel, Answer)> {
    let (name, to) = to.rsplit_once('@').map_or((None, to), |(name, to)| (Some(name), to));
    let mut socket = within(CONNECT_DEADLINE, "connection", connect(to)).await?;
    tune(&socket)?;
    within(HANDSHAKE_DEADLINE, "handshake", async {
        let established = handshake::as_client(&mut socket, own.trust()).await?;
        let mut channel = Channel::new(socket, established);
        check_identity(&channel.peer, name)?;
        channel.greet(version, &(name, purpose)).await?;
        let answer = check_version(version, channel.read_record().await?)?;
        let answer: Result<_, Name> = postcard::from_bytes(answer).map_err(invalid_data)?;
        Ok((channel, answer.map_err(someone_else)?))
    })
    .await
}

/// The caller sends the [`Channel::welcome`], once it is ready for what the dialler will do next.
pub(crate) async fn accept(
    mut socket: TcpStream,
    own: &Credentials,
    name: Name,
) -> io::Result<(Channel, Purpose)> {
    tune(&socket)?;
    within(HANDSHAKE_DEADLINE, "handshake", async {
        let established = handshake::as_server(&mut socket, own.trust()).await?;
        let mut channel = Channel::new(socket, established);
        match check_version(WIRE_VERSION, channel.read_record().await?) {
            Ok(rest) => {
                let (wanted, purpose): (Name, _) =
                    postcard::from_bytes(rest).map_err(invalid_data)?;
                if wanted != name {
                    channel.greet(WIRE_VERSION, &Err::<(), _>(&name)).await?;
                    return Err(someone_else(name));
                }
                Ok((channel, purpose))
            }
            // Our version tells the dialler what is wrong.
            Err(error) => channel.welcome(&()).await.and(Err(error)),
        }
    })
    .await
}

/// `wanted` is the name of a node, or `None` for any controller.
fn check_identity(peer: &Identity, wanted: Option<&str>) -> io::Result<()> {
    match (peer.role, wanted) {
        (Role::Controller, None) => Ok(()),
        (Role::Controller, Some(_)) => Err(someone_else(None)),
        (Role::Node, None) => Err(someone_else(Some("a node, and not to a controller".into()))),
        (Role::Node, Some(name)) if name == &*peer.name => Ok(()),
        (Role::Node, Some(_)) => Err(someone_else(Some(peer.name.to_string()))),
    }
}

fn someone_else(name: Name) -> io::Error {
    let name = name.as_deref().unwrap_or("a member that is no node");
    io::Error::new(io::ErrorKind::ConnectionRefused, format!("that address now belongs to {name}"))
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    if congestion::is_local(&socket.into()) {
        congestion::use_simplest(&socket.into());
    }
    socket.set_nodelay(true)
}

fn check_version(ours: u32, greeting: &[u8]) -> io::Result<&[u8]> {
    let (theirs, rest) = greeting.split_first_chunk().ok_or_else(|| invalid_data("no greeting"))?;
    let theirs = u32::from_le_bytes(*theirs);
    if theirs != ours {
        let text = format!(
            "the peer speaks wire version {theirs} and we speak {ours}; \
             run the same release of Tidewater on both"
        );
        return Err(io::Error::new(io::ErrorKind::Unsupported, text));
    }
    Ok(rest)
}

/// Tokio's own look-up panics if the kernel refuses it a thread.
async fn resolve(to: &str) -> io::Result<Vec<std::net::SocketAddr>> {
    if let Ok(address) = to.parse() {
        return Ok(vec![address]);
    }
    let (to, (answer, answered)) = (to.to_owned(), tokio::sync::oneshot::channel());
    let look_up = move || answer.send(std::net::ToSocketAddrs::to_socket_addrs(&to));
    std::thread::Builder::new().name("resolver".into()).spawn(look_up)?;
    Ok(answered.await.map_err(io::Error::other)??.collect())
}

/// Starts a fresh attempt at intervals, and takes the first to end.
async fn connect(to: &str) -> io::Result<TcpStream> {
    let addresses = resolve(to).await?;
    let mut attempts = FuturesUnordered::new();
    let mut again = interval(CONNECT_AGAIN);
    again.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(outcome) = attempts.next() => return outcome,
            _ = again.tick() => attempts.push(TcpStream::connect(&addresses[..])),
        }
    }
}

async fn within<T>(
    deadline: Duration,
    what: &str,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let late = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no {what} in {deadline:?}"));
    timeout(deadline, work).await.map_err(late)?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Endpoint, Options};

    #[tokio::test]
    async fn another_wire_version_is_refused_with_both_numbers() {
        let own = Authority::generate().unwrap().issue(Role::Controller, "a").unwrap();
        let listen = "127.0.0.1:0".parse().unwrap();
        let (server, _incoming) =
            Endpoint::bind(listen, own.clone(), Options::default()).await.unwrap();

        let refusal =
            dial_as::<()>(999, &server.local_addr().to_string(), &own, Purpose::Messages).await;

        let text = refusal.err().unwrap().to_string();
        assert!(text.contains(&format!("version {WIRE_VERSION} and we speak 999")), "{text}");
    }
}

#[test]
fn released_format_on_the_wire() {
    tidewater_schema::Format::default()
        .root::<Purpose>("Purpose")
        .assert_speaks_released("wire-greeting", crate::WIRE_VERSION);
}
