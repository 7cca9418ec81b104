//! Where a member is.

use std::{fmt, str::FromStr};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// A name, an IPv4 address, or an IPv6 address in brackets.
    pub host: String,
    pub client_port: u16,
    pub peer_port: u16,
    pub supervisor_port: u16,
}

impl Address {
    /// What a controller is given to reach this member.
    pub fn client_url(&self) -> String {
        self.url(self.client_port)
    }

    pub(super) fn url(&self, port: u16) -> String {
        format!("https://{}:{port}", self.host)
    }

    pub(super) fn peer_url(&self) -> String {
        self.url(self.peer_port)
    }

    pub(super) fn supervisor(&self) -> String {
        format!("{}:{}", self.host, self.supervisor_port)
    }

    /// The address to listen on: the host itself if it is one, or else all of them.
    pub(super) fn listen_ip(&self) -> &str {
        let is_address = format!("{}:0", self.host).parse::<std::net::SocketAddr>().is_ok();
        if is_address { &self.host } else { "0.0.0.0" }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let split = text.rsplit_once(':').filter(|_| !text.ends_with(']'));
        let (host, ports) = split.unwrap_or((text, "2379,2380,2381"));
        match ports.split(',').map(str::parse).collect::<Result<Vec<_>, _>>().as_deref() {
            Ok(&[client_port, peer_port, supervisor_port]) if !host.is_empty() => {
                Ok(Self { host: host.into(), client_port, peer_port, supervisor_port })
            }
            _ => Err("give a host, or a host and three ports like head-1:2379,2380,2381".into()),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{},{},{}", self.host, self.client_port, self.peer_port, self.supervisor_port)
    }
}
