//! Accepts connections, and hands each to whatever serves its purpose.
//!
//! A stranger can cost only a bounded number of sockets, for a bounded time. When too many
//! handshakes are under way the address with the most loses its oldest, so a flood displaces only its own.

use crate::bulk::Streams;
use crate::error::warn_sparingly;
use crate::inbox::Inbox;
use crate::pace::Meter;
use crate::tls::{self, Name, Purpose};
use crate::{Credentials, DirectLink, Inbound, message};
use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::{io, sync::Arc, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};

const MAX_HANDSHAKES: usize = 512;

pub(crate) struct Listener {
    pub credentials: Credentials,
    pub name: Name,
    pub inbox: Inbox,
    pub meter: Arc<Meter>,
    pub streams: Arc<Streams>,
    /// The runtime of the endpoint's owner.
    pub owner: Handle,
}

pub(crate) fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    use socket2::{Domain, Socket, Type};
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })?;
    socket.listen(4096)?;
    Ok(socket.into())
}

impl Listener {
    pub async fn run(self, socket: TcpListener) {
        let mut handshakes = JoinSet::new();
        let mut oldest_first = VecDeque::<(IpAddr, AbortHandle)>::new();
        // Dropping this ends the connections that run on the owner's runtime.
        let mut served = JoinSet::new();
        loop {
            tokio::select! {
                accepted = socket.accept() => match accepted {
                    Ok((socket, from)) => {
                        oldest_first.retain(|(_, task)| !task.is_finished());
                        if oldest_first.len() == MAX_HANDSHAKES {
                            let at = first_of_the_commonest(oldest_first.iter().map(|it| it.0));
                            oldest_first.remove(at).inspect(|(_, task)| task.abort());
                        }
                        let greeting = greet(socket, from, self.credentials.clone(), self.name.clone());
                        oldest_first.push_back((host_of(from.ip()), handshakes.spawn(greeting)));
                    }
                    Err(error) => {
                        warn_sparingly(format_args!("cannot accept a connection: {error}"));
                        tokio::time::sleep(Duration::from_millis(20)).await;
                    }
                },
                Some(greeted) = handshakes.join_next() => {
                    if let Ok(Some((channel, purpose))) = greeted {
                        self.dispatch(channel, purpose, &mut served);
                    }
                }
                Some(_) = served.join_next() => {}
            }
        }
    }

    fn dispatch(
        &self,
        channel: tls::Channel,
        purpose: Purpose,
        served: &mut JoinSet<io::Result<()>>,
    ) {
        match purpose {
            Purpose::Messages => {
                let (attach, inbox, meter) =
                    (channel.detach(), self.inbox.clone(), self.meter.clone());
                let serve = async move {
                    let mut channel = attach?()?;
                    channel.welcome(&()).await?;
                    message::serve(channel, inbox, &meter).await
                };
                served.spawn_on(serve, &self.owner)
            }
            Purpose::Direct(invitation) => {
                let (mut channel, inbox, meter) = (channel, self.inbox.clone(), self.meter.clone());
                served.spawn(async move {
                    channel.welcome(&()).await?;
                    let link = DirectLink::new(channel.socket, meter)?;
                    inbox.deliver(Inbound::Direct { peer: channel.peer, invitation, link });
                    Ok(())
                })
            }
            Purpose::Tether { id, pacing } => {
                served.spawn(self.streams.clone().accept_tether(id, pacing, channel))
            }
            Purpose::Bulk { tether } => served.spawn(self.streams.clone().accept(tether, channel)),
        };
    }
}

/// What stands for the machine that has this address. One IPv6 host can have every address of its network.
pub fn host_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
        address => address,
    }
}

fn first_of_the_commonest(hosts: impl Iterator<Item = IpAddr>) -> usize {
    let mut found = HashMap::new();
    hosts.enumerate().for_each(|(at, host)| found.entry(host).or_insert((0, Reverse(at))).0 += 1);
    found.into_values().max().map_or(0, |(_, Reverse(at))| at)
}

async fn greet(
    socket: TcpStream,
    from: SocketAddr,
    credentials: Credentials,
    name: Name,
) -> Option<(tls::Channel, Purpose)> {
    let refused = |error: &io::Error| match error.kind() {
        io::ErrorKind::Unsupported => warn_sparingly(format_args!("refused {from}: {error}")),
        _ => tracing::debug!("refused {from}: {error}"),
    };
    tls::accept(socket, &credentials, name).await.inspect_err(refused).ok()
}
