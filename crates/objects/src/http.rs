//! The HTTP client under `object_store`, which follows no redirect and uses no proxy.
//!
//! An S3 error's body can quote the request with its session token, so only its code is kept.

use futures::StreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::{StatusCode, header};
use std::sync::LazyLock;
use std::{fmt, time::Duration};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For how long a server may be silent, besides the time that [a request's body](crate::sending) takes.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(60);
const LONGEST_ERROR_BYTES: usize = 4096;
/// More than a range, or a page of 1,000 keys that are all as long as can be, and escaped.
const LONGEST_REPLY_BYTES: usize = 8 << 20;
/// S3 refuses a request whose date is further from its own.
const MOST_SKEW_S: u64 = 900;
/// Parts of the codes by which a store, or a service behind it, asks for patience under any status.
const THROTTLING: [&str; 7] = [
    "Throttl",
    "SlowDown",
    "TooManyRequests",
    "RequestLimitExceeded",
    "RateLimit",
    "ThroughputExceeded",
    "BandwidthLimitExceeded",
];

static TLS: LazyLock<rustls::ClientConfig> = LazyLock::new(|| {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider has them")
        .with_root_certificates(roots)
        .with_no_client_auth()
});

thread_local! {
    /// Its connections are tasks of the runtime that made them, and each of a node's kernel threads has its own.
    static CLIENT: reqwest::Client = reqwest::Client::builder()
        .tls_backend_preconfigured(TLS.clone())
        .http1_only()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(CONNECT_TIMEOUT)
        .build()
        .expect("the settings are fixed");
}

#[derive(Clone, Debug, Default)]
pub struct Connector {
    /// `If-Match` or `If-None-Match`, which `object_store` cannot send for an upload in parts.
    pub condition: Option<(header::HeaderName, header::HeaderValue)>,
}

/// A reply other than a success.
#[derive(Debug)]
pub struct Rejection {
    pub status: StatusCode,
    /// Such as `NoSuchBucket` or `KMS.DisabledException`, or empty.
    pub code: String,
    /// It has the id that S3 gives to each request, which a gateway's own replies lack.
    has_request_id: bool,
    /// By how much the reply's date differs from this machine's.
    skew_s: u64,
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Connector {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        request.headers_mut().extend(self.condition.clone());
        exchange(request).await
    }
}

async fn exchange(request: HttpRequest) -> Result<HttpResponse, HttpError> {
    // Only a request without a query can be answered with an object's bytes.
    let asks_for_a_document = request.uri().query().is_some();
    let mut response = crate::sending::send(CLIENT.with(Clone::clone), request).await?;
    if !response.status().is_success() {
        let rejection = tokio::time::timeout(LONGEST_SILENCE, Rejection::read(response)).await;
        let rejection = rejection.map_err(|late| HttpError::new(HttpErrorKind::Timeout, late))?;
        return Err(HttpError::new(HttpErrorKind::Unknown, rejection));
    }
    // rclone answers a request for a range with 200.
    if response.headers().contains_key(header::CONTENT_RANGE) {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    // The library would refuse the whole reply for a header that is not ASCII, though none of use can be so.
    let plain = response.headers().iter().filter(|(_, value)| value.to_str().is_ok());
    *response.headers_mut() = plain.map(|(name, value)| (name.clone(), value.clone())).collect();
    let response = response.map(|body| {
        let body = http_body_util::Limited::new(body, LONGEST_REPLY_BYTES);
        let body = tower_http::timeout::TimeoutBody::new(LONGEST_SILENCE, body);
        let broken = |error| HttpError::new_boxed(HttpErrorKind::Interrupted, error);
        object_store::client::HttpResponseBody::new(http_body_util::BodyExt::map_err(body, broken))
    });
    if !asks_for_a_document {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let document = body.bytes().await?;
    match Rejection::inside_a_success(&document) {
        Some(rejection) => Err(HttpError::new(HttpErrorKind::Unknown, rejection)),
        None => Ok(HttpResponse::from_parts(head, document.into())),
    }
}

fn code_in(body: &[u8]) -> String {
    let body = String::from_utf8_lossy(body);
    let code = body.split_once("<Code>").map_or("", |(_, rest)| rest);
    code.chars().take_while(|&it| it.is_ascii_alphanumeric() || it == '.').take(64).collect()
}

impl Rejection {
    async fn read(response: HttpResponse) -> Self {
        let (status, mut head) = (response.status(), Vec::new());
        let skew_s = skew_s(&response).unwrap_or(0);
        let has_request_id = response.headers().contains_key("x-amz-request-id");
        let mut body = response.into_body().bytes_stream();
        while head.len() < LONGEST_ERROR_BYTES
            && let Some(Ok(bytes)) = body.next().await
        {
            head.extend(bytes);
        }
        Self { status, code: code_in(&head), has_request_id, skew_s }
    }

    /// S3 may send the status 200 before it knows the outcome. The code then says which status was meant.
    /// One that is not known to be a refusal may pass, so it counts as the server's own failure.
    fn inside_a_success(document: &[u8]) -> Option<Self> {
        #[derive(serde::Deserialize)]
        enum Document {
            Error {},
        }
        let Document::Error {} = quick_xml::de::from_reader(document).ok()?;
        let code = code_in(document);
        let status = match &*code {
            "EntityTooLarge" | "EntityTooSmall" | "InvalidPart" | "InvalidPartOrder" => {
                StatusCode::BAD_REQUEST
            }
            "AccessDenied" => StatusCode::FORBIDDEN,
            "NoSuchUpload" | "NoSuchKey" | "NoSuchBucket" => StatusCode::NOT_FOUND,
            "ConditionalRequestConflict" => StatusCode::CONFLICT,
            "PreconditionFailed" => StatusCode::PRECONDITION_FAILED,
            "NotImplemented" => StatusCode::NOT_IMPLEMENTED,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Some(Self { status, code, has_request_id: false, skew_s: 0 })
    }

    /// A reply to `HEAD` has no code.
    pub fn blames_the_clock(&self) -> bool {
        self.code == "RequestTimeTooSkewed"
            || self.status == StatusCode::FORBIDDEN
                && self.code.is_empty()
                && self.skew_s > MOST_SKEW_S
    }

    /// Only the store can say that something does not exist. A gateway gives 404 while it has no route to that.
    fn is_a_gateways_404(&self) -> bool {
        self.status == StatusCode::NOT_FOUND && self.code.is_empty() && !self.has_request_id
    }

    /// Whether it takes a code to tell if this is final.
    pub fn needs_a_code(&self) -> bool {
        self.is_a_gateways_404() || self.status == StatusCode::BAD_REQUEST && self.code.is_empty()
    }

    pub fn is_temporary(&self) -> bool {
        let is_temporary = |status: u16| matches!(status, 408 | 429 | 500 | 502..600);
        is_temporary(self.status.into())
            || self.is_a_gateways_404()
            || ["RequestTimeout", "IncompleteBody", "OperationAborted", "XAmzContentSHA256Mismatch"]
                .contains(&&*self.code)
            || THROTTLING.iter().any(|word| self.code.contains(word))
    }
}

fn skew_s(response: &HttpResponse) -> Option<u64> {
    let date = response.headers().get(header::DATE)?.to_str().ok()?;
    let theirs = chrono::DateTime::parse_from_rfc2822(date).ok()?.timestamp();
    Some(std::time::UNIX_EPOCH.elapsed().ok()?.as_secs().abs_diff(theirs.try_into().ok()?))
}

impl fmt::Display for Rejection {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the store answers {}", self.status)?;
        if self.code.is_empty() { Ok(()) } else { write!(f, " ({})", self.code) }
    }
}

impl std::error::Error for Rejection {}

#[test]
fn an_error_inside_a_success_is_judged_by_its_code() {
    let judge = |code| {
        let body =
            format!("<?xml version=\"1.0\"?>\n  <Error><Code>{code}</Code><Message/></Error>");
        let rejection = Rejection::inside_a_success(body.as_bytes()).unwrap();
        (rejection.status.as_u16(), rejection.is_temporary())
    };
    for passing in ["InternalError", "UnknownError", "SlowDown", "KMS.ThrottlingException", ""] {
        assert!(judge(passing).1, "{passing}");
    }
    let refusals = ["AccessDenied", "NoSuchUpload", "PreconditionFailed", "EntityTooSmall"];
    assert_eq!(refusals.map(judge), [403, 404, 412, 400].map(|status| (status, false)));
    for success in ["", "<ListBucketResult><Error><Code>x</Code></Error></ListBucketResult>"] {
        assert!(Rejection::inside_a_success(success.as_bytes()).is_none());
    }
}
