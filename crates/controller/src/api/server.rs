//! Accepts HTTPS connections. A stranger can hold a socket for a few seconds, and nothing more.

use crate::controller::Controller;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

/// Further clients wait in the kernel's queue, so that descriptors are left for nodes.
const MOST_CONNECTIONS: usize = 4096;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);
const IDLE_PATIENCE: Duration = Duration::from_secs(60);

pub async fn serve(controller: Arc<Controller>, listener: TcpListener, tls: ServerConfig) {
    let (tls, router) = (TlsAcceptor::from(Arc::new(tls)), super::router(controller));
    let connections = Arc::new(Semaphore::new(MOST_CONNECTIONS));
    while let Ok(permit) = connections.clone().acquire_owned().await {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!("cannot accept a client: {error}");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        _ = socket.set_nodelay(true);
        let (handshake, service) = (tls.accept(socket), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            if let Ok(Ok(stream)) = timeout(HANDSHAKE_PATIENCE, handshake).await {
                let mut http = http1::Builder::new();
                http.timer(TokioTimer::new()).header_read_timeout(IDLE_PATIENCE);
                // A client that hangs up or talks garbage is its own concern.
                _ = http.serve_connection(TokioIo::new(stream), service).await;
            }
            drop(permit);
        });
    }
}
