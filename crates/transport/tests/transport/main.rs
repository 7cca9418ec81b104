//! Real endpoints on loopback.

mod bulk;
mod faults;
mod messages;
mod relay;

use std::time::Duration;
use tidewater_transport::{Authority, Endpoint, Inbound, Incoming, Options, Role, decode};

/// Generous: a test that reaches it has hung.
const DEADLINE: Duration = Duration::from_secs(60);

struct Peer {
    endpoint: Endpoint,
    incoming: Incoming,
    address: String,
}

impl Peer {
    async fn new(authority: &Authority, role: Role, options: Options) -> Self {
        let credentials = authority.issue(role, options.name.as_deref().unwrap_or("test")).unwrap();
        let listen = "127.0.0.1:0".parse().unwrap();
        let (endpoint, incoming) = Endpoint::bind(listen, credentials, options).await.unwrap();
        Self { address: endpoint.local_addr().to_string(), endpoint, incoming }
    }

    /// Only a controller can be reached by its address alone.
    async fn controller(authority: &Authority) -> Self {
        Self::new(authority, Role::Controller, Options::default()).await
    }

    async fn pair() -> (Self, Self) {
        let authority = Authority::generate().unwrap();
        (Self::controller(&authority).await, Self::controller(&authority).await)
    }

    async fn next(&mut self) -> Inbound {
        tokio::time::timeout(DEADLINE, self.incoming.recv()).await.unwrap().unwrap()
    }

    /// Answers each call for a number with the next one, from now on.
    fn serve(mut self) -> String {
        let address = self.address.clone();
        tokio::spawn(async move {
            loop {
                if let Inbound::Call { bytes, responder, .. } = self.next().await {
                    responder.reply(&(decode::<u64>(&bytes).unwrap() + 1));
                }
            }
        });
        address
    }
}
