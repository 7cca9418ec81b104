//! An object or a prefix in S3. [`Location`](crate::Location) describes the methods.

mod pages;

use crate::http::{Connector, Rejection};
use crate::{Listing, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::{HttpRequest, HttpRequestBody, HttpService};
use object_store::multipart::{MultipartStore, PartId};
use object_store::{
    Attribute, Attributes, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    StaticCredentialProvider, path::Path,
};
use pages::{Entry, Page};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use std::collections::BTreeSet;
use std::error::Error;
use std::{ops::Range, sync::Arc};
use tidewater_model::objects::{Maker, Object, S3Config, StoreError, Url, Writer};

/// Says which job published an object.
const TAG: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("tidewater-job"));
/// And which of an array's tasks that was.
const TASK: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("tidewater-task"));
/// A page may be short, or hold only markers, so this is far more than the most files take.
const MOST_PAGES: usize = 2000;
const LONGEST_CAUSE: usize = 300;

pub struct S3Object {
    bucket: AmazonS3,
    key: Path,
    url: Url,
    endpoint: String,
    config: S3Config,
}

impl S3Object {
    pub fn new(endpoint: &str, config: &S3Config, url: &Url) -> Result<Self> {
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
            .with_http_connector(Connector)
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
        })
    }

    pub async fn list(&self, most: usize) -> Result<Vec<Object>> {
        if !self.url.is_folder() {
            return Ok(vec![self.describe(&self.explained(self.bucket.head(&self.key).await)?)?]);
        }
        let (mut found, mut token) = (Listing::default(), None);
        for _ in 0..MOST_PAGES {
            let page = self.page(token.as_deref()).await?;
            // Consoles mark a folder by an object whose key ends in `/`.
            for entry in page.contents.into_iter().filter(|it| !it.key.ends_with('/')) {
                if !entry.key.starts_with(self.url.path()) {
                    return Err(self.refused("the store lists keys that lie elsewhere"));
                }
                found.add(self.describe_entry(entry)?, most)?;
            }
            token = page.next_continuation_token.filter(|it| !it.is_empty());
            match (page.is_truncated, &token) {
                (false, _) => return Ok(without_folders(found.files)),
                (true, None) => return Err(self.refused("the store cuts its listing short")),
                (true, Some(_)) => {}
            }
        }
        Err(self.refused(&format!("its listing has more than {MOST_PAGES} pages")))
    }

    async fn page(&self, token: Option<&str>) -> Result<Page> {
        let encode = |text| utf8_percent_encode(text, NON_ALPHANUMERIC);
        let from = token.map_or(String::new(), |it| format!("continuation-token={}&", encode(it)));
        let (bucket, prefix) = (self.bucket_name(), encode(self.url.path()));
        let uri = format!("{}/{bucket}?{from}list-type=2&prefix={prefix}", self.endpoint);
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        let uri = reqwest::Url::parse(&uri).ok().and_then(|it| it.as_str().parse().ok());
        *request.uri_mut() = uri.ok_or_else(|| self.refused("no request can name it"))?;
        if self.config.credentials.is_some() {
            let credential = credential(&self.config);
            let signer = AwsAuthorizer::new(&credential, "s3", &self.config.region);
            self.explained(signer.try_authorize(&mut request, None))?;
        }
        let body = async { Connector.call(request).await?.into_body().bytes().await };
        let body = body.await.map_err(|error| explain(&self.url, &error))?;
        Page::parse(&body).ok_or_else(|| {
            StoreError::Unavailable(format!("{}: the store's reply is not a listing", self.url))
        })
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

    pub async fn maker(&self) -> Result<Maker> {
        let head = GetOptions { head: true, ..<_>::default() };
        let reply = self.bucket.get_opts(&self.key, head).await;
        let rejection =
            reply.as_ref().err().and_then(|it| cause_of(it).downcast_ref::<Rejection>());
        let is_forbidden = rejection.is_some_and(|it| it.status == 403);
        match self.explained(reply) {
            Ok(reply) => Ok(Maker::Writer {
                tag: reply.attributes.get(&TAG).map(|it| it.to_string()),
                task: reply.attributes.get(&TASK).and_then(|it| it.parse().ok()),
                modified_at: reply.meta.last_modified.timestamp(),
            }),
            Err(StoreError::Missing(_)) => Ok(Maker::Nobody),
            Err(StoreError::Refused(_)) if is_forbidden => Ok(Maker::Hidden),
            Err(error) => Err(error),
        }
    }

    pub async fn begin(&self, writer: Writer, _mode: u16) -> Result<String> {
        self.explained(self.bucket.create_multipart_opts(&self.key, tagged(writer).into()).await)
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

    pub async fn complete(&self, upload: String, parts: Vec<String>) -> Result<()> {
        let parts = parts.into_iter().map(|content_id| PartId { content_id }).collect();
        self.explained(self.bucket.complete_multipart(&self.key, &upload, parts).await).map(drop)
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

fn tagged(writer: Writer) -> Attributes {
    let task = writer.task.map(|task| (TASK, task.to_string()));
    Attributes::from_iter([(TAG, writer.tag)].into_iter().chain(task))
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
    files.retain(|file| file.bytes > 0 || !has_files(file.url.clone().into_folder()));
    files
}

fn cause_of<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error)
}

fn explain(url: &Url, error: &(dyn Error + 'static)) -> StoreError {
    let cause = cause_of(error);
    if cause.is::<http_body_util::LengthLimitError>() {
        return StoreError::Refused(format!("{url}: the store's reply is too long"));
    }
    let Some(rejection) = cause.downcast_ref::<Rejection>() else {
        // An error can also come in the body of a success, which is then quoted.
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
