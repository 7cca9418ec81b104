//! Stands between two endpoints, and can cut them off without either being told.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub struct Relay {
    pub address: String,
    cuts: watch::Sender<()>,
    connections: Arc<AtomicUsize>,
}

impl Relay {
    pub async fn to(target: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let relay = Self { address, cuts: watch::Sender::new(()), connections: Arc::default() };
        let (target, cuts, count) =
            (target.to_owned(), relay.cuts.clone(), relay.connections.clone());
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                count.fetch_add(1, SeqCst);
                let (mut far, mut cut) =
                    (TcpStream::connect(&target).await.unwrap(), cuts.subscribe());
                tokio::spawn(async move {
                    tokio::select! {
                        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                        _ = cut.changed() => std::future::pending().await,
                    }
                });
            }
        });
        relay
    }

    /// The connections made so far stay open and carry nothing, for ever. New ones work.
    pub fn cut(&self) {
        self.cuts.send_replace(());
    }

    /// How many have ever been made.
    pub fn connections(&self) -> usize {
        self.connections.load(SeqCst)
    }
}
