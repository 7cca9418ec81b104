//! An object or a prefix in S3. [`Location`](crate::Location) describes the methods.

use crate::Result;
use crate::http::{Connector, Rejection};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential};
use object_store::multipart::{MultipartStore, PartId};
use object_store::{
    Attribute, Attributes, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    StaticCredentialProvider, path::Path,
};
use std::collections::BTreeSet;
use std::error::Error;
use std::{ops::Range, sync::Arc};
use tidewater_model::objects::{Object, S3Config, StoreError, Url, Writer};

/// Says which job published an object.
const TAG: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("tidewater-job"));

pub struct S3Object {
    bucket: AmazonS3,
    key: Path,
    url: Url,
}

impl S3Object {
    pub fn new(endpoint: &str, config: &S3Config, url: &Url) -> Result<Self> {
        let refused = |why: &dyn Error| StoreError::Refused(format!("{url}: {why}"));
        config.check().map_err(StoreError::Refused)?;
        // Without a provider, the builder would ask the machine's metadata service for one.
        let given = config.credentials.clone().unwrap_or_default();
        let credentials = StaticCredentialProvider::new(AwsCredential {
            key_id: given.access_key_id,
            secret_key: given.secret_access_key,
            token: given.session_token,
        });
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
        Ok(Self { bucket, key, url: url.clone() })
    }

    pub async fn list(&self, most: usize) -> Result<Vec<Object>> {
        if !self.url.is_folder() {
            return Ok(vec![self.describe(&self.explained(self.bucket.head(&self.key).await)?)?]);
        }
        let found: Vec<_> =
            self.explained(self.bucket.list(Some(&self.key)).take(most + 1).try_collect().await)?;
        // Consoles mark a folder by an empty object whose key ends in `/`, and a listing drops that `/`.
        let keys = found.iter().map(|meta| meta.location.as_ref());
        let mut folders = BTreeSet::from([self.key.as_ref()]);
        folders.extend(keys.flat_map(|key| key.match_indices('/').map(|(at, _)| &key[..at])));
        let is_marker =
            |meta: &ObjectMeta| meta.size == 0 && folders.contains(meta.location.as_ref());
        let files = found.iter().filter(|meta| found.len() > most || !is_marker(meta));
        files.map(|meta| self.describe(meta)).collect()
    }

    fn describe(&self, meta: &ObjectMeta) -> Result<Object> {
        let bucket = self.url.bucket().expect("it was there before");
        let url: Url =
            format!("s3://{bucket}/{}", meta.location).parse().map_err(StoreError::Refused)?;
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
    pub async fn prepare(&self, writer: Writer) -> Result<()> {
        let key = self.key.clone().join(writer.tag);
        let upload = self.explained(self.bucket.create_multipart(&key).await)?;
        _ = self.bucket.abort_multipart(&key, &upload).await;
        Ok(())
    }

    pub async fn is_published(&self, writer: Writer) -> Result<bool> {
        let head = GetOptions { head: true, ..<_>::default() };
        match self.explained(self.bucket.get_opts(&self.key, head).await) {
            Ok(reply) => Ok(reply.attributes.get(&TAG) == Some(&writer.tag.into())),
            Err(error @ StoreError::Unavailable(_)) => Err(error),
            // The tenant may be allowed only to write.
            Err(_) => Ok(false),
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

    pub async fn complete(
        &self,
        upload: String,
        parts: Vec<String>,
        _folder_modes: Vec<u16>,
    ) -> Result<()> {
        let parts = parts.into_iter().map(|content_id| PartId { content_id }).collect();
        self.explained(self.bucket.complete_multipart(&self.key, &upload, parts).await).map(drop)
    }

    pub async fn abort(&self, upload: String) -> Result<()> {
        self.explained(self.bucket.abort_multipart(&self.key, &upload).await)
    }

    fn explained<T>(&self, outcome: object_store::Result<T>) -> Result<T> {
        outcome.map_err(|error| explain(&self.url, &error))
    }
}

fn tagged(writer: Writer) -> Attributes {
    Attributes::from_iter([(TAG, writer.tag)])
}

fn explain(url: &Url, error: &(dyn Error + 'static)) -> StoreError {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    let cause = causes.last().unwrap_or(error);
    let Some(rejection) = cause.downcast_ref::<Rejection>() else {
        // An error can also come in the body of a success, which is then quoted.
        let why = cause.to_string();
        return StoreError::Unavailable(format!("{url}: {}", why.split('<').next().unwrap_or("")));
    };
    let refused = |advice| StoreError::Refused(format!("{url}: {rejection}{advice}"));
    match rejection.status.as_u16() {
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
