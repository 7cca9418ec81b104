//! A new leader whose links to etcd are slow.

use crate::cluster::Cluster;
use crate::{contents, save};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

/// Passes each connection on to another port of the same address.
pub async fn relay(listener: TcpListener, port: u16, received: Arc<AtomicUsize>) {
    while let Ok((client, _)) = listener.accept().await {
        let member = TcpStream::connect((listener.local_addr().unwrap().ip(), port)).await.unwrap();
        let [(mut from_client, mut to_client), (mut from_member, mut to_member)] =
            [client, member].map(TcpStream::into_split);
        tokio::spawn(async move { copy(&mut from_client, &mut to_member).await });
        let (received, mut buffer) = (received.clone(), vec![0; 64 << 10]);
        tokio::spawn(async move {
            while let Ok(len @ 1..) = from_member.read(&mut buffer).await
                && to_client.write_all(&buffer[..len]).await.is_ok()
            {
                received.fetch_add(len, Relaxed);
                sleep(Duration::from_millis(1)).await;
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_large_catalog_crosses_a_slow_link_about_once() {
    const BYTES: usize = 48 << 20;
    let (cluster, received) = (Cluster::start(3).await, Arc::default());
    save(&cluster.catalog().await, vec![(b"key".to_vec(), Some(vec![b'x'; BYTES]))]).await;

    let found = contents(&cluster.catalog_from_afar(&received).await).await;

    assert_eq!(found[0].1.len(), BYTES);
    let times = received.load(Relaxed) as f64 / BYTES as f64;
    assert!(times < 1.5, "it crossed {times:.1} times");
}
