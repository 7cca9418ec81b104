//! Accepts HTTPS connections.
//!
//! They are served by threads of their own, so that no flood of handshakes or requests is ever queued
//! ahead of a node's heartbeat.

use super::connections::Connections;
use crate::controller::Controller;
use crate::pool::Pool;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::net::sockopt::set_tcp_user_timeout;
use rustix::process::{Resource, getrlimit};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

/// Connections that have shown a token. Strangers may have half as many.
const MOST_CONNECTIONS: u64 = 4096;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);
pub(super) const IDLE_PATIENCE: Duration = Duration::from_secs(60);
/// For each connection, each way. It also bounds a request's headers.
const BUFFER_BYTES: usize = 64 << 10;

/// When a request's connection was opened, or brought the one before.
#[derive(Clone, Copy)]
pub(super) struct SentAfter(pub Instant);

/// Serves clients until the pool is dropped.
pub fn start(
    controller: Arc<Controller>,
    listener: TcpListener,
    tls: ServerConfig,
) -> io::Result<Pool> {
    let (listener, pool) = (listener.into_std()?, Pool::start("api", 1)?);
    pool.handle().spawn(async move {
        let listener = TcpListener::from_std(listener).expect("it was just a tokio socket");
        serve(controller, listener, tls).await
    });
    Ok(pool)
}

async fn serve(controller: Arc<Controller>, listener: TcpListener, tls: ServerConfig) {
    let (tls, router) = (TlsAcceptor::from(Arc::new(tls)), super::router(controller));
    // Most descriptors are left for nodes and files.
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let most = MOST_CONNECTIONS.min(files / 4) as usize;
    let connections = Connections::new(most / 2, most);
    loop {
        let (socket, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!("cannot accept a client: {error}");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        _ = socket.set_nodelay(true);
        // The kernel then ends a connection whose client has stopped taking its reply.
        _ = set_tcp_user_timeout(&socket, super::LONGEST_SILENCE.as_millis() as u32);
        let connection = Arc::new(connections.accept(from.ip()));
        let (router, known_as) = (TowerToHyperService::new(router.clone()), connection.clone());
        let last_request_at = Mutex::new(Instant::now());
        let service = service_fn(move |mut request: hyper::Request<_>| {
            let previous = std::mem::replace(&mut *last_request_at.lock(), Instant::now());
            request.extensions_mut().insert(SentAfter(previous));
            request.extensions_mut().insert(known_as.clone());
            router.call(request)
        });
        let handshake = timeout(HANDSHAKE_PATIENCE, tls.accept(socket));
        let converse = async move {
            if let Ok(Ok(stream)) = handshake.await {
                let mut http = http1::Builder::new();
                http.timer(TokioTimer::new()).header_read_timeout(IDLE_PATIENCE);
                // A reply is queued and not copied, so it keeps its slot until it has been sent.
                http.max_buf_size(BUFFER_BYTES).writev(true);
                // A client that hangs up or talks garbage is its own concern.
                _ = http.serve_connection(TokioIo::new(stream), service).await;
            }
        };
        tokio::spawn(async move {
            tokio::select! {
                () = converse => {}
                () = connection.evicted() => {}
            }
        });
        // Lets an evicted connection close before the next is opened.
        tokio::task::yield_now().await;
    }
}
