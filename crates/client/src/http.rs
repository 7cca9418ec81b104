//! Gets one request answered by whichever controller leads.
//!
//! Invariant: a controller is believed only if the cluster's authority certified it as one. Its
//! host name plays no part, so it can be reached by any address, or through a tunnel. Every request
//! says how many controllers the config lists, so that a lone one does not answer for three.

use crate::{Config, Error, tcp::Dialler};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeSet,
    fmt::Display,
    sync::Arc,
    sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering},
    thread,
    time::{Duration, Instant},
};
use tidewater_model::api::{ATTEMPT_HEADER, CONTROLLER_NAME, CONTROLLERS_HEADER, Problem};
use ureq::{
    Agent, AsSendBody, Body,
    http::{Method, Request, Response, StatusCode, Uri, header},
    tls::{Certificate, RootCerts, TlsConfig},
    unversioned::{
        resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver},
        transport::{Connector, NextTimeout, RustlsConnector},
    },
};

const DEFAULT_PATIENCE: Duration = Duration::from_secs(15);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A controller that is silent for this long is taken to be paused or cut off.
pub(crate) const SILENCE: Duration = Duration::from_secs(20);
/// For whole files, which may first have to be copied between controllers.
pub(crate) const LONG_SILENCE: Duration = Duration::from_secs(120);
/// An upload that stands still for this long is tried again, from where it had got to.
pub(crate) const STALL: Duration = Duration::from_secs(40);
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LAST_BACKOFF: Duration = Duration::from_millis(500);

/// Cheap to clone, and clones share their connections.
#[derive(Clone)]
pub struct Client {
    controllers: Arc<[Controller]>,
    /// The one that answered last.
    leader: Arc<AtomicUsize>,
    patience: Duration,
}

#[derive(Clone)]
pub(crate) struct Controller {
    url: String,
    authorization: String,
    /// How many controllers the config lists.
    listed: usize,
    agent: Agent,
    /// What is being attempted.
    request: RequestId,
    round: Arc<Round>,
}

/// One try of each controller.
#[derive(Default)]
struct Round {
    /// The round before met no controller but one that runs alone, which may therefore answer.
    expects_no_other: bool,
    met_lone: AtomicBool,
    /// One has said that it does not lead, or may only be slow.
    met_other: AtomicBool,
}

/// Names one request through all its attempts, so that the leader refuses an earlier one that arrives after a later.
///
/// Whoever repeats a call that has failed must pass the same one, or a clone. Calls that run at once must not share one.
#[derive(Clone)]
pub struct RequestId {
    pub(crate) number: u64,
    attempts: Arc<AtomicU32>,
}

impl Default for RequestId {
    fn default() -> Self {
        Self { number: rand::random(), attempts: Arc::default() }
    }
}

impl RequestId {
    fn next_attempt(&self) -> String {
        format!("{}.{}", self.number, self.attempts.fetch_add(1, Ordering::Relaxed))
    }
}

/// Why one attempt failed.
pub(crate) enum Failure {
    /// Another controller, or a later attempt, may do better.
    Passing(String),
    /// The same, but the controller may only be slow.
    Timeout(String),
    Final(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Final(error)
    }
}

impl From<ureq::Error> for Failure {
    fn from(error: ureq::Error) -> Self {
        match error {
            error @ ureq::Error::Timeout(_) => Self::Timeout(error.to_string()),
            ureq::Error::Io(error) => Self::Passing(error.to_string()),
            error => Self::Passing(error.to_string()),
        }
    }
}

impl Client {
    /// Makes no connection yet.
    pub fn new(config: &Config) -> Result<Self, Error> {
        if config.controllers.is_empty() {
            return Err(Error::Config("the client config lists no controllers".into()));
        }
        let ca = Certificate::from_pem(config.ca.as_bytes()).map_err(|error| {
            Error::Config(format!("the client config's `ca` is not a certificate: {error}"))
        })?;
        let controllers = config.controllers.iter().map(|url| Controller::new(url, &ca, config));
        Ok(Self {
            controllers: controllers.collect::<Result<_, _>>()?,
            leader: Arc::default(),
            patience: DEFAULT_PATIENCE,
        })
    }

    /// A client that keeps trying for this long after a request first fails. With zero it asks
    /// each controller once.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// The address of the controller that answered last.
    pub fn url(&self) -> &str {
        &self.controllers[self.leader.load(Ordering::Relaxed)].url
    }

    /// Each call is a new request.
    pub(crate) fn retry<T>(
        &self,
        attempt: impl FnMut(&Controller) -> Result<T, Failure>,
    ) -> Result<T, Error> {
        self.retry_as(&RequestId::default(), attempt)
    }

    fn retry_as<T>(
        &self,
        request: &RequestId,
        mut attempt: impl FnMut(&Controller) -> Result<T, Failure>,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let (mut failing_since, mut timed_out) = (None, false);
        let (mut backoff, mut expects_no_other) = (FIRST_BACKOFF, false);
        loop {
            let round = Arc::new(Round { expects_no_other, ..Round::default() });
            let first = self.leader.load(Ordering::Relaxed);
            let mut attempts = Vec::new();
            for index in (0..self.controllers.len()).map(|n| (first + n) % self.controllers.len()) {
                let controller = &Controller {
                    request: request.clone(),
                    round: round.clone(),
                    ..self.controllers[index].clone()
                };
                let outcome = attempt(controller);
                if matches!(outcome, Err(Failure::Timeout(_))) {
                    timed_out = true;
                    round.met_other.store(true, Ordering::Relaxed);
                }
                let outcome = match outcome {
                    Ok(value) => Ok(value),
                    Err(Failure::Final(error)) => Err(error),
                    Err(Failure::Passing(why) | Failure::Timeout(why)) => {
                        attempts.push(format!("{}: {why}", controller.url));
                        continue;
                    }
                };
                self.leader.store(index, Ordering::Relaxed);
                return outcome;
            }
            expects_no_other = !round.met_other.load(Ordering::Relaxed);
            if expects_no_other && !round.expects_no_other && round.met_lone.load(Ordering::Relaxed)
            {
                continue;
            }
            if failing_since.get_or_insert_with(Instant::now).elapsed() >= self.patience {
                let attempts = attempts.join("; ");
                return Err(Error::Unreachable { waited: began.elapsed(), attempts, timed_out });
            }
            thread::sleep(backoff);
            backoff = LAST_BACKOFF.min(backoff * 2);
        }
    }

    /// Repeats a request that can outlast any timeout, for as long as the leader answers others. Unless a late
    /// attempt can do no harm, as with an upload, it must keep one [`RequestId`].
    pub(crate) fn however_long<T>(
        &self,
        mut request: impl FnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            match request() {
                Err(Error::Unreachable { timed_out: true, .. }) if self.cluster().is_ok() => {}
                outcome => return outcome,
            }
        }
    }

    /// Sends no body, and returns the reply's.
    pub(crate) fn bytes(&self, method: Method, path: &str) -> Result<Vec<u8>, Error> {
        self.send_as(&RequestId::default(), method, path, &[])
    }

    /// Returns the reply's body.
    pub(crate) fn send_as(
        &self,
        request: &RequestId,
        method: Method,
        path: &str,
        json: &[u8],
    ) -> Result<Vec<u8>, Error> {
        self.retry_as(request, |to| read(to.send(method.clone(), path, json, SILENCE)?))
    }

    pub(crate) fn get<R: DeserializeOwned>(&self, path: &str) -> Result<R, Error> {
        parse(&self.bytes(Method::GET, path)?)
    }

    pub(crate) fn json<R: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<R, Error> {
        parse(&self.send_as(&RequestId::default(), method, path, &to_json(body))?)
    }
}

impl Controller {
    fn new(url: &str, ca: &Certificate<'static>, config: &Config) -> Result<Self, Error> {
        let uri = url.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("https"));
        let uri = uri.ok_or_else(|| {
            Error::Config(format!("the controller `{url}` should read like https://host:port"))
        })?;
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::new_with_certs(std::slice::from_ref(ca)))
            .unversioned_rustls_crypto_provider(
                rustls::crypto::aws_lc_rs::default_provider().into(),
            );
        let settings = Agent::config_builder()
            .tls_config(tls.build())
            .http_status_as_error(false)
            .proxy(None)
            .max_redirects(0)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_per_write(Some(STALL));
        let connector = Dialler { timeout: CONNECT_TIMEOUT }.chain(RustlsConnector::default());
        Ok(Self {
            url: url.into(),
            request: RequestId::default(),
            round: Arc::default(),
            authorization: format!("Bearer {}", config.token.trim()),
            listed: BTreeSet::from_iter(&config.controllers).len(),
            agent: Agent::with_parts(settings.build(), connector, ConnectTo(uri)),
        })
    }

    pub(crate) fn send(
        &self,
        method: Method,
        path: &str,
        json: &[u8],
        silence: Duration,
    ) -> Result<Response<Body>, Failure> {
        let mut request = Request::builder().method(&method);
        if !method.is_safe() {
            request = request.header(ATTEMPT_HEADER, self.request.next_attempt());
        }
        match json {
            [] => self.run(request, path, (), silence),
            _ => {
                let request = request.header(header::CONTENT_TYPE, "application/json");
                self.run(request, path, json, silence)
            }
        }
    }

    /// Returns only a successful response.
    pub(crate) fn run(
        &self,
        request: ureq::http::request::Builder,
        path: &str,
        body: impl AsSendBody,
        silence: Duration,
    ) -> Result<Response<Body>, Failure> {
        let found = if self.round.expects_no_other { "; no-other" } else { "" };
        let request = request
            .uri(format!("https://{CONTROLLER_NAME}/v1/{path}"))
            .header(header::AUTHORIZATION, &self.authorization)
            .header(CONTROLLERS_HEADER, format!("{}{found}", self.listed))
            .body(body)
            .map_err(|error| Error::Invalid(format!("cannot make the request: {error}")))?;
        let request = self.agent.configure_request(request).timeout_per_read(Some(silence));
        let response = self.agent.run(request.build())?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = read(response)?;
        let reason = match serde_json::from_slice::<Problem>(&body) {
            Ok(problem) => problem.error,
            Err(_) => format!("{status} {}", String::from_utf8_lossy(&body)).trim().into(),
        };
        Err(match status {
            StatusCode::MISDIRECTED_REQUEST => {
                self.round.met_lone.store(true, Ordering::Relaxed);
                Failure::Passing(reason)
            }
            StatusCode::SERVICE_UNAVAILABLE => {
                self.round.met_other.store(true, Ordering::Relaxed);
                Failure::Passing(reason)
            }
            _ => Error::Refused { status: status.as_u16(), reason }.into(),
        })
    }
}

pub(crate) fn read(response: Response<Body>) -> Result<Vec<u8>, Failure> {
    Ok(response.into_body().into_with_config().read_to_vec()?)
}

pub(crate) fn to_json(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("the API's types always serialise")
}

pub(crate) fn parse<R: DeserializeOwned>(body: &[u8]) -> Result<R, Error> {
    serde_json::from_slice(body).map_err(|error| Error::BadReply(error.to_string()))
}

/// Makes a name safe to put in a path or a query.
pub(crate) fn escape(name: impl Display) -> String {
    percent_encoding::utf8_percent_encode(&name.to_string(), percent_encoding::NON_ALPHANUMERIC)
        .to_string()
}

/// Sends every connection to one address, whatever name the request has.
#[derive(Debug)]
struct ConnectTo(Uri);

impl Resolver for ConnectTo {
    fn resolve(
        &self,
        _: &Uri,
        config: &ureq::config::Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        DefaultResolver::default().resolve(&self.0, config, timeout)
    }
}
