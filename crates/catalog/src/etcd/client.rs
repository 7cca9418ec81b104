//! Unary gRPC calls to the members of an etcd cluster, over mutual TLS.
//!
//! A member that has died, is paused or has lost its leader rarely says so: it just does not answer.
//! So a call never waits for a verdict on one member before it also tries the next, unless that
//! one's reply is arriving. A second copy would only compete with it for the link.

use super::api::Rpc;
use crate::Error;
use anyhow::{Context, bail};
use bytes::{BufMut, Bytes};
use futures::stream::{FuturesUnordered, StreamExt};
use h2::client::SendRequest;
use http::{HeaderMap, Request, Uri};
use prost::Message;
use rustls::{ClientConfig, pki_types::ServerName};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;

/// How long a call waits before trying the next member too. Each further wait is half as long again.
const FIRST_PATIENCE: Duration = Duration::from_millis(150);
const MAX_PATIENCE: Duration = Duration::from_secs(1);
const AFTER_REFUSAL: Duration = Duration::from_millis(30);
const AFTER_NO_VERDICT: Duration = Duration::from_millis(5);
const AFTER_FAILED_VOTE: Duration = Duration::from_millis(100);
const ATTEMPT_DEADLINE: Duration = Duration::from_secs(20);
const CONNECT_DEADLINE: Duration = Duration::from_secs(2);
/// A connection is pinged this often, and dropped if an answer takes twice as long.
const PING_EVERY: Duration = Duration::from_secs(1);
const WINDOW_BYTES: u32 = 8 << 20;
const GRPC_PREFIX_BYTES: usize = 5;

pub(crate) struct Client {
    members: Arc<[Member]>,
    /// The member that last answered first.
    preferred: AtomicUsize,
    first_patience: Duration,
}

struct Member {
    address: String,
    name: ServerName<'static>,
    tls: TlsConnector,
    connection: Mutex<Option<SendRequest<Bytes>>>,
}

impl Client {
    pub fn new(endpoints: &[String], mut tls: ClientConfig) -> Result<Self, Error> {
        tls.alpn_protocols = vec![b"h2".to_vec()];
        let tls = TlsConnector::from(Arc::new(tls));
        let member = |endpoint: &String| {
            Member::new(endpoint, tls.clone()).ok_or_else(|| Error::BadEndpoint(endpoint.clone()))
        };
        let members = endpoints.iter().map(member).collect::<Result<Vec<_>, _>>()?;
        if members.is_empty() {
            return Err(Error::BadEndpoint(String::new()));
        }
        Ok(Self {
            members: members.into(),
            preferred: AtomicUsize::new(0),
            first_patience: FIRST_PATIENCE,
        })
    }

    /// Tries until some member answers. The request may take effect more than once, and late.
    pub async fn call<R: Rpc>(&self, request: &R) -> R::Reply {
        let (body, started) = (frame(request), Instant::now());
        let is_arriving = AtomicBool::new(false);
        let attempt = async |at: usize| {
            (at, self.members[at].call_noting::<R>(body.clone(), &is_arriving).await)
        };
        let mut turn = self.preferred.load(Relaxed);
        let mut attempts = FuturesUnordered::new();
        let (mut next_attempt, mut patience, mut warned) = (started, self.first_patience, false);
        loop {
            if Instant::now() >= next_attempt {
                attempts.push(attempt(turn % self.members.len()));
                (turn, next_attempt) = (turn + 1, Instant::now() + patience);
            }
            tokio::select! {
                Some((at, outcome)) = attempts.next() => match outcome {
                    Ok(reply) => {
                        self.preferred.store(at, Relaxed);
                        return reply;
                    }
                    Err(error) => {
                        if started.elapsed() > Duration::from_secs(5) && !warned {
                            warned = true;
                            tracing::warn!("still waiting for etcd: {error:#}");
                        }
                        next_attempt = next_attempt.min(Instant::now() + AFTER_REFUSAL);
                    }
                },
                () = sleep_until(next_attempt) => {
                    if !attempts.is_empty() {
                        if is_arriving.swap(false, Relaxed) {
                            next_attempt = Instant::now() + patience;
                        }
                        patience = patience.mul_f64(1.5).min(MAX_PATIENCE);
                    }
                }
            }
        }
    }

    /// Sends the request to every member, and returns the verdict on which a majority agree. Each
    /// member judges by its own database, so one member's word is only as good as its disk.
    ///
    /// A member is asked again if it fails, if `judge` gives no verdict, or if the vote is split, since
    /// one may only be behind. With no majority it never returns. Later calls go first to a member of the majority.
    pub async fn vote<R: Rpc<Reply: Send> + 'static>(
        &self,
        request: &R,
        judge: impl Fn(R::Reply) -> Option<bool>,
    ) -> bool {
        let (body, judge) = (&frame(request), &judge);
        let ask = |at: usize, is_again: bool| async move {
            if is_again {
                sleep(AFTER_REFUSAL).await;
            }
            loop {
                // It runs on after the vote, or the slowest member would never finish connecting.
                let (members, body) = (self.members.clone(), body.clone());
                let reply = tokio::spawn(async move { members[at].call::<R>(body).await }).await;
                match reply.ok().and_then(Result::ok).map(judge) {
                    Some(Some(verdict)) => return (at, verdict),
                    Some(None) => sleep(AFTER_NO_VERDICT).await,
                    None => sleep(AFTER_FAILED_VOTE).await,
                }
            }
        };
        let count = self.members.len();
        let mut votes = FuturesUnordered::from_iter((0..count).map(|at| ask(at, false)));
        let (mut verdicts, mut answered) = (vec![None; count], Vec::new());
        loop {
            let (at, verdict) = votes.next().await.expect("a split vote is asked for again");
            verdicts[at] = Some(verdict);
            if 2 * verdicts.iter().filter(|it| **it == Some(verdict)).count() > count {
                if verdicts[self.preferred.load(Relaxed)] != Some(verdict) {
                    self.preferred.store(at, Relaxed);
                }
                return verdict;
            }
            answered.push(at);
            if verdicts.contains(&Some(!verdict)) {
                votes.extend(answered.drain(..).map(|at| ask(at, true)));
            }
        }
    }

    /// Asks every member once. Returns each one's address, and its reply if that came in time.
    pub async fn ask_each<R: Rpc>(
        &self,
        request: &R,
        patience: Duration,
    ) -> Vec<(&str, Option<R::Reply>)> {
        let calls = self.members.iter().map(|member| async move {
            let reply = timeout(patience, member.call::<R>(frame(request))).await;
            (member.address.as_str(), reply.ok().and_then(Result::ok))
        });
        futures::future::join_all(calls).await
    }

    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    /// The same connections, but calls go first to the member with this index. It is given longer
    /// than usual, since the caller has a reason not to want another's answer.
    pub fn preferring(&self, member: usize) -> Self {
        Self {
            members: self.members.clone(),
            preferred: AtomicUsize::new(member),
            first_patience: MAX_PATIENCE,
        }
    }

    /// Sends a request just once, to the member that last answered.
    pub async fn call_once<R: Rpc>(&self, request: &R) -> anyhow::Result<R::Reply> {
        self.members[self.preferred.load(Relaxed)].call::<R>(frame(request)).await
    }
}

fn frame(request: &impl Message) -> Bytes {
    let mut body = Vec::with_capacity(GRPC_PREFIX_BYTES + request.encoded_len());
    body.put_u8(0);
    body.put_u32(request.encoded_len() as u32);
    request.encode(&mut body).expect("a vector grows");
    body.into()
}

impl Member {
    fn new(endpoint: &str, tls: TlsConnector) -> Option<Self> {
        let uri = endpoint.parse::<Uri>().ok().filter(|uri| uri.scheme_str() != Some("http"))?;
        let address = format!("{}:{}", uri.host()?, uri.port_u16()?);
        let name = ServerName::try_from(uri.host()?.trim_matches(['[', ']']).to_owned()).ok()?;
        Some(Self { address, name, tls, connection: Mutex::default() })
    }

    async fn call<R: Rpc>(&self, body: Bytes) -> anyhow::Result<R::Reply> {
        self.call_noting::<R>(body, &AtomicBool::new(false)).await
    }

    /// Sets `is_arriving` at each piece of the reply.
    async fn call_noting<R: Rpc>(
        &self,
        body: Bytes,
        is_arriving: &AtomicBool,
    ) -> anyhow::Result<R::Reply> {
        let exchange = async {
            let reply =
                timeout(ATTEMPT_DEADLINE, self.exchange(R::PATH, body, is_arriving)).await??;
            anyhow::ensure!(reply.len() >= GRPC_PREFIX_BYTES, "the reply is empty");
            Ok(R::Reply::decode(reply.slice(GRPC_PREFIX_BYTES..))?)
        };
        exchange.await.with_context(|| format!("etcd at {}", self.address))
    }

    async fn exchange(
        &self,
        path: &str,
        body: Bytes,
        is_arriving: &AtomicBool,
    ) -> anyhow::Result<Bytes> {
        let request = Request::post(format!("https://{}{path}", self.address))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            // Asks a member that has no leader to refuse at once.
            .header("hasleader", "true")
            .body(())?;
        let mut connection = timeout(CONNECT_DEADLINE, self.connection()).await??;
        let (response, mut sending) = connection.send_request(request, false)?;
        sending.send_data(body, true)?;
        let (head, mut receiving) = response.await?.into_parts();
        check_status(&head.headers)?;
        let mut reply = Vec::new();
        while let Some(data) = receiving.data().await.transpose()? {
            receiving.flow_control().release_capacity(data.len())?;
            is_arriving.store(true, Relaxed);
            reply.extend_from_slice(&data);
        }
        check_status(&receiving.trailers().await?.context("the reply has no status")?)?;
        Ok(reply.into())
    }

    async fn connection(&self) -> anyhow::Result<SendRequest<Bytes>> {
        let mut slot = self.connection.lock().await;
        if let Some(known) = slot.clone()
            && let Ok(ready) = known.ready().await
        {
            return Ok(ready);
        }
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        let (requests, mut connection) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(self.tls.connect(self.name.clone(), socket).await?)
            .await?;
        let mut pings = connection.ping_pong().context("pings were already taken")?;
        let until_silent = async move {
            while let Ok(Ok(_)) = timeout(2 * PING_EVERY, pings.ping(h2::Ping::opaque())).await {
                sleep(PING_EVERY).await;
            }
        };
        tokio::spawn(async move {
            tokio::select! {
                _ = connection => {}
                () = until_silent => {}
            }
        });
        Ok(slot.insert(requests).clone().ready().await?)
    }
}

fn check_status(headers: &HeaderMap) -> anyhow::Result<()> {
    if headers.get("grpc-status").is_some_and(|status| status != "0") {
        let message = headers.get("grpc-message").and_then(|message| message.to_str().ok());
        bail!("{}", message.unwrap_or("refused without a reason"));
    }
    Ok(())
}
