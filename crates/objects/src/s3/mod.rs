//! An object or a prefix in S3. [`Location`](crate::Location) describes the methods.

mod folders;
mod pages;

use crate::http::{Connector, Rejection};
use crate::{Listing, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::{HttpRequest, HttpRequestBody, HttpService};
use object_store::multipart::{MultipartStore, PartId};
use object_store::{
    Attribute, Attributes, GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt,
    RetryConfig, StaticCredentialProvider, path::Path,
};
use pages::{Entry, Page};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use reqwest::header::{CONTENT_LENGTH, IF_MATCH, IF_NONE_MATCH};
use std::collections::BTreeSet;
use std::error::Error;
use std::time::{Duration, Instant};
use std::{ops::Range, sync::Arc};
use tidewater_model::objects::{
    Displaced, Draft, Found, Object, Placed, S3Config, StoreError, Url, Writer,
};
use tidewater_model::output_names::is_hidden_earlier;

/// Says which job published an object, so that a repeat does not write it again.
const TAG: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("tidewater-job"));
/// Its time of modification in seconds, as rclone and s3fs keep that.
const MODIFIED: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("mtime"));
/// A page may be short, or hold only markers, so this is far more than the most files take.
const MOST_PAGES: usize = 2000;
const LONGEST_CAUSE: usize = 300;
/// Their pauses add up to about a second.
const MOST_RETRIES: usize = 7;
/// It is short because a listing keeps one of the few turns that its tenant has on the node.
const RETRY_A_PAGE_FOR: Duration = Duration::from_secs(2);

pub struct S3Object {
    bucket: AmazonS3,
    key: Path,
    url: Url,
    endpoint: String,
    config: S3Config,
    connector: Connector,
}

impl S3Object {
    pub fn new(endpoint: &str, config: &S3Config, url: &Url) -> Result<Self> {
        Self::with_connector(endpoint, config, url, Connector::default())
    }

    fn with_connector(
        endpoint: &str,
        config: &S3Config,
        url: &Url,
        connector: Connector,
    ) -> Result<Self> {
        let refused = |why: &dyn Error| StoreError::Refused(format!("{url}: {why}"));
        config.check().map_err(StoreError::Refused)?;
        // Without a provider, the builder would ask the machine's metadata service for one.
        let credentials = StaticCredentialProvider::new(credential(config));
        let bucket = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_region(&config.region)
            .with_bucket_name(url.bucket().expect("an endpoint holds only buckets"))
            .with_credentials(Arc::new(credentials))
            .with_skip_signature(config.credentials.is_none())
            .with_http_connector(connector.clone())
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .build()
            .map_err(|error| refused(&error))?;
        let key = Path::parse(url.path()).map_err(|error| refused(&error))?;
        Ok(Self {
            bucket,
            key,
            url: url.clone(),
            endpoint: endpoint.into(),
            config: config.clone(),
            connector,
        })
    }

    pub async fn list(&self, most: usize) -> Result<Vec<Object>> {
        if !self.url.is_folder() {
            return Ok(vec![self.describe(&self.explained(self.head().await)?.meta)?]);
        }
        let (mut found, mut token) = (Listing::default(), None);
        let mut last_mark: Option<Object> = None;
        for _ in 0..MOST_PAGES {
            // To give up a later page is to lose the earlier ones.
            let began = Instant::now();
            let tries_again = |why: &StoreError| {
                matches!(why, StoreError::Unavailable(_))
                    && token.is_some()
                    && began.elapsed() < RETRY_A_PAGE_FOR
            };
            let page = crate::retry(|| self.page("", token.as_deref()), tries_again).await?;
            for entry in page.contents {
                if !entry.key.starts_with(self.url.path()) {
                    return Err(self.refused("the store lists keys that lie elsewhere"));
                }
                // Consoles and publishing mark a folder by an object whose key ends in `/`. Keys come in order.
                if let Some(folder) = last_mark.take_if(|it| !entry.key.starts_with(it.url.path()))
                {
                    found.add(folder, most)?;
                }
                last_mark = None;
                if entry.key.ends_with('/') {
                    let mark = self.describe_entry(entry).ok().filter(|it| it.url != self.url);
                    last_mark = mark.map(|it| Object { bytes: 0, ..it });
                } else if !entry.key.rsplit('/').next().is_some_and(is_hidden_earlier) {
                    found.add(self.describe_entry(entry)?, most)?;
                }
            }
            token = page.next_continuation_token.filter(|it| !it.is_empty());
            match (page.is_truncated, &token) {
                (false, _) => {
                    last_mark.into_iter().try_for_each(|it| found.add(it, most))?;
                    return Ok(without_folders(found.files));
                }
                (true, None) => return Err(self.refused("the store cuts its listing short")),
                (true, Some(_)) => {}
            }
        }
        Err(self.refused(&format!("its listing has more than {MOST_PAGES} pages")))
    }

    /// Each of the `options` ends in `&`.
    async fn page(&self, options: &str, token: Option<&str>) -> Result<Page> {
        let encode = |text| utf8_percent_encode(text, NON_ALPHANUMERIC);
        let from = token.map_or(String::new(), |it| format!("continuation-token={}&", encode(it)));
        let (bucket, prefix) = (self.bucket_name(), encode(self.url.path()));
        let target = format!("{bucket}?{from}{options}list-type=2&prefix={prefix}");
        Page::parse(&self.send(Method::GET, &target).await?).ok_or_else(|| {
            StoreError::Unavailable(format!("{}: the store's reply is not a listing", self.url))
        })
    }

    /// A request that `object_store` cannot make. It has no body.
    async fn send(&self, method: Method, target: &str) -> Result<Bytes> {
        let request = self.request(method, target)?;
        let body = async { self.connector.call(request).await?.into_body().bytes().await };
        body.await.map_err(|error| explain(&self.url, &error))
    }

    fn request(&self, method: Method, target: &str) -> Result<HttpRequest> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        let uri = reqwest::Url::parse(&format!("{}/{target}", self.endpoint));
        let uri = uri.ok().and_then(|it| it.as_str().parse().ok());
        *request.uri_mut() = uri.ok_or_else(|| self.refused("no request can name it"))?;
        if method == Method::PUT {
            request.headers_mut().insert(CONTENT_LENGTH, 0.into());
        }
        *request.method_mut() = method;
        if self.config.credentials.is_some() {
            let credential = credential(&self.config);
            let signer = AwsAuthorizer::new(&credential, "s3", &self.config.region);
            self.explained(signer.try_authorize(&mut request, None))?;
        }
        Ok(request)
    }

    /// This object, as a request names it.
    fn target(&self) -> String {
        const RESERVED: &AsciiSet =
            &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');
        format!("{}/{}", self.bucket_name(), utf8_percent_encode(self.key.as_ref(), RESERVED))
    }

    fn refused(&self, why: &str) -> StoreError {
        StoreError::Refused(format!("{}: {why}", self.url))
    }

    fn bucket_name(&self) -> &str {
        self.url.bucket().expect("it was there before")
    }

    fn describe(&self, meta: &ObjectMeta) -> Result<Object> {
        let ObjectMeta { location, size, last_modified, e_tag, .. } = meta.clone();
        self.describe_entry(Entry { key: location.into(), size, last_modified, e_tag })
    }

    fn describe_entry(&self, meta: Entry) -> Result<Object> {
        let url = format!("s3://{}/{}", self.bucket_name(), meta.key);
        let url = url.parse().map_err(StoreError::Refused)?;
        let modified_at = meta.last_modified.timestamp();
        let etag = meta.e_tag.as_deref().map(|it| it.trim_matches('"')).filter(|it| !it.is_empty());
        let version = etag.map_or_else(|| modified_at.to_string(), |it| format!("\"{it}\""));
        Ok(Object { url, bytes: meta.size, modified_at, version })
    }

    pub async fn read(
        &self,
        object: Object,
        range: Range<u64>,
        mut sink: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let if_match = Some(object.version.clone()).filter(|it| it.starts_with('"'));
        let options = GetOptions { if_match, range: Some(range.clone().into()), ..<_>::default() };
        let reply = self.explained(self.bucket.get_opts(&self.key, options).await)?;
        // Some servers ignore the condition.
        let found = self.describe(&reply.meta)?;
        if (found.bytes, found.version) != (object.bytes, object.version) {
            return Err(StoreError::Changed(object.url));
        }
        let wrong =
            || StoreError::Unavailable(format!("{}: the reply has the wrong length", self.url));
        let (mut body, mut left_bytes) = (reply.into_stream(), range.end - range.start);
        while let Some(piece) = self.explained(body.try_next().await)? {
            left_bytes = left_bytes.checked_sub(piece.len() as u64).ok_or_else(wrong)?;
            sink(&piece)?;
        }
        if left_bytes == 0 { Ok(()) } else { Err(wrong()) }
    }

    /// An upload that is aborted leaves nothing.
    pub async fn prepare(&self, writer: Writer) -> Result<String> {
        let key = self.key.clone().join(writer.tag);
        let upload = self.explained(self.bucket.create_multipart(&key).await)?;
        _ = self.bucket.abort_multipart(&key, &upload).await;
        Ok(String::new())
    }

    /// A reply to `HEAD` has no code. Where that matters, a `GET` is asked, whose bytes are left unread.
    async fn head(&self) -> object_store::Result<GetResult> {
        let head = GetOptions { head: true, ..<_>::default() };
        let reply = self.bucket.get_opts(&self.key, head).await;
        match rejection_in(&reply).is_some_and(Rejection::needs_a_code) {
            true => self.bucket.get(&self.key).await,
            false => reply,
        }
    }

    pub async fn look(&self) -> Result<Found> {
        let reply = self.head().await;
        let is_forbidden = rejection_in(&reply).is_some_and(|it| it.status == 403);
        match self.explained(reply) {
            Ok(reply) => Ok(Found::File {
                object: self.describe(&reply.meta)?,
                tag: reply.attributes.get(&TAG).map(|it| it.to_string()),
            }),
            Err(StoreError::Missing(_)) => Ok(Found::Nothing),
            Err(StoreError::Refused(_)) if is_forbidden => Ok(Found::Hidden),
            Err(error) => Err(error),
        }
    }

    pub async fn begin(&self, writer: Writer, draft: Draft) -> Result<String> {
        let modified = draft.modified_ns.map(|ns| (MODIFIED, seconds(ns)));
        let attributes = Attributes::from_iter([(TAG, writer.tag)].into_iter().chain(modified));
        self.explained(self.bucket.create_multipart_opts(&self.key, attributes.into()).await)
    }

    pub async fn put_part(
        &self,
        upload: String,
        nth: usize,
        _offset: u64,
        contents: Vec<Bytes>,
    ) -> Result<String> {
        let part = self.bucket.put_part(&self.key, &upload, nth, contents.into_iter().collect());
        Ok(self.explained(part.await)?.content_id)
    }

    pub async fn complete(
        &self,
        writer: Writer,
        upload: String,
        parts: Vec<String>,
        displaced: Displaced,
    ) -> Result<Placed> {
        let parts = Vec::from_iter(parts.into_iter().map(|content_id| PartId { content_id }));
        let (upload, parts) = (&upload, &parts);
        let complete = |this: Self| async move {
            let outcome = this.bucket.complete_multipart(&this.key, upload, parts.clone()).await;
            this.explained(outcome).map(drop)
        };
        // The reply to an earlier attempt may have been lost.
        let is_done =
            |it: &Found| matches!(it, Found::File { tag: Some(tag), .. } if *tag == writer.tag);
        self.displace(&displaced, is_done, complete).await
    }

    pub async fn remove(&self, upload: String, displaced: Displaced) -> Result<Placed> {
        // This fails once the upload is closed.
        with_retries(|| self.put_part(upload.clone(), 0, 0, Vec::new())).await?;
        let delete =
            |this: Self| async move { this.send(Method::DELETE, &this.target()).await.map(drop) };
        let placed = self.displace(&displaced, |it| *it == Found::Nothing, delete).await?;
        if placed == Placed::Done {
            with_retries(|| self.abort(upload.clone())).await?;
        }
        Ok(placed)
    }

    /// Makes a `request` that replaces or deletes this object, on the condition that it is still what may be displaced.
    ///
    /// A server that rejects a condition which a second look shows to hold has no conditional writes, and is sent none.
    /// Some ignore them, so every request follows a look.
    async fn displace<Request: Future<Output = Result<()>>>(
        &self,
        displaced: &Displaced,
        is_done: impl Fn(&Found) -> bool,
        request: impl Fn(Self) -> Request,
    ) -> Result<Placed> {
        let mut has_conditions = true;
        loop {
            let found = with_retries(|| self.look()).await?;
            let condition = match &found {
                _ if is_done(&found) => return Ok(Placed::Done),
                // Credentials that may only write find every name hidden.
                Found::Nothing | Found::Hidden => Some((IF_NONE_MATCH, "*")),
                Found::File { object, .. } if displaced.disposable.as_ref() == Some(&found) => {
                    object.version.starts_with('"').then_some((IF_MATCH, &*object.version))
                }
                _ => return Ok(Placed::NameTaken),
            };
            let is_hidden = found == Found::Hidden;
            let condition = condition.filter(|_| has_conditions || is_hidden);
            let condition = condition.and_then(|(name, value)| Some((name, value.parse().ok()?)));
            let connector = Connector { condition };
            let this = Self::with_connector(&self.endpoint, &self.config, &self.url, connector)?;
            match request(this).await {
                Err(StoreError::Changed(_)) if is_hidden => return Err(self.refused(
                    "an object has that name, and the job's credentials may not read it to keep a copy",
                )),
                Err(StoreError::Changed(_) | StoreError::Refused(_))
                    if has_conditions && !is_hidden =>
                {
                    has_conditions = false;
                }
                outcome => return outcome.and(Ok(Placed::Done)),
            }
        }
    }

    /// Without the right to abort, the first part is replaced, after which no request has the ETags to complete it.
    pub async fn abort(&self, upload: String) -> Result<()> {
        match self.explained(self.bucket.abort_multipart(&self.key, &upload).await) {
            Err(StoreError::Refused(_)) => {
                let noise = Bytes::from_owner(rand::random::<[u8; 16]>());
                self.put_part(upload, 0, 0, vec![noise]).await.map(drop)
            }
            outcome => outcome,
        }
    }

    fn explained<T>(&self, outcome: object_store::Result<T>) -> Result<T> {
        outcome.map_err(|error| explain(&self.url, &error))
    }
}

/// For all but one of a call's requests. Otherwise they would have to get through a throttled store in a row.
async fn with_retries<T, Request: Future<Output = Result<T>>>(
    request: impl FnMut() -> Request,
) -> Result<T> {
    let mut retries = 0..MOST_RETRIES;
    crate::retry(request, |why| {
        matches!(why, StoreError::Unavailable(_)) && retries.next().is_some()
    })
    .await
}

fn seconds(ns: i64) -> String {
    let (sign, ns) = (if ns < 0 { "-" } else { "" }, ns.unsigned_abs());
    format!("{sign}{}.{:09}", ns / 1_000_000_000, ns % 1_000_000_000)
}

fn credential(config: &S3Config) -> AwsCredential {
    let given = config.credentials.clone().unwrap_or_default();
    AwsCredential {
        key_id: given.access_key_id,
        secret_key: given.secret_access_key,
        token: given.session_token,
    }
}

/// Some tools mark a folder by an empty object of just its name.
fn without_folders(mut files: Vec<Object>) -> Vec<Object> {
    let urls = BTreeSet::from_iter(files.iter().map(|file| file.url.clone()));
    let has_files =
        |folder: Url| urls.range(&folder..).next().is_some_and(|it| it.path_in(&folder).is_some());
    files.retain(|it| {
        it.bytes > 0 || it.url.is_folder() || !has_files(it.url.clone().into_folder())
    });
    // No empty folder takes the place of a file.
    let paths = BTreeSet::from_iter(files.iter().map(|it| it.url.path().to_owned()));
    let is_in_a_file =
        |path: &str| path.match_indices('/').any(|(at, _)| paths.contains(&path[..at]));
    files.retain(|it| !(it.url.is_folder() && is_in_a_file(it.url.path())));
    files
}

fn cause_of<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error)
}

fn rejection_in<T>(outcome: &object_store::Result<T>) -> Option<&Rejection> {
    cause_of(outcome.as_ref().err()?).downcast_ref()
}

fn explain(url: &Url, error: &(dyn Error + 'static)) -> StoreError {
    let cause = cause_of(error);
    if cause.is::<http_body_util::LengthLimitError>() {
        return StoreError::Refused(format!("{url}: the store's reply is too long"));
    }
    let Some(rejection) = cause.downcast_ref::<Rejection>() else {
        // The library may quote a body that it cannot read.
        let why = cause.to_string();
        let why = String::from_iter(why.chars().take_while(|&it| it != '<').take(LONGEST_CAUSE));
        return StoreError::Unavailable(format!("{url}: {why}"));
    };
    let refused = |advice| StoreError::Refused(format!("{url}: {rejection}{advice}"));
    match rejection.status.as_u16() {
        _ if rejection.blames_the_clock() => {
            StoreError::Node(format!("{url}: {rejection}; set the node's clock"))
        }
        // A late repeat of a part has changed its ETag, so the upload must begin again.
        400 if rejection.code == "InvalidPart" => StoreError::Missing(url.clone()),
        409 if rejection.code == "ConditionalRequestConflict" => StoreError::Missing(url.clone()),
        _ if rejection.is_temporary() => StoreError::Unavailable(format!("{url}: {rejection}")),
        404 if rejection.code != "NoSuchBucket" => StoreError::Missing(url.clone()),
        412 | 416 => StoreError::Changed(url.clone()),
        300..400 => {
            refused("; redirects are not followed, so check AWS_REGION and AWS_ENDPOINT_URL")
        }
        400..=403 => refused("; check the AWS_ variables that the job was run with"),
        _ => refused(""),
    }
}
