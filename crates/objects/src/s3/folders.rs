//! Folders in S3, where some servers keep objects as files, and so cannot hold both `a` and `a/x`.

use super::{MOST_PAGES, S3Object, cause_of, explain, with_retries};
use crate::{Result, http::Rejection};
use object_store::client::HttpService;
use reqwest::Method;
use tidewater_model::objects::{Destination, Found, StoreError};

impl S3Object {
    /// As consoles do, by an empty object whose key ends in `/`. rclone's server drops the `/`, so that would empty a file
    /// of that name, which gives [`StoreError::Changed`]. A file above it may give [`StoreError::Missing`], as for an upload.
    pub async fn make_folder(&self) -> Result<()> {
        let found = with_retries(|| self.look()).await?;
        if matches!(found, Found::File { object, .. } if object.bytes > 0) {
            return Err(StoreError::Changed(self.url.clone()));
        }
        let request = self.request(Method::PUT, &format!("{}/", self.target()))?;
        let Err(error) = self.connector.call(request).await else { return Ok(()) };
        if cause_of(&error).downcast_ref::<Rejection>().is_some_and(|it| it.status == 500) {
            match self.resolve().await.map(|it| it.blocked_above) {
                Ok(Some(0)) => return Ok(()),
                Ok(Some(_)) => return Err(StoreError::Missing(self.url.clone())),
                _ => {}
            }
        }
        Err(explain(&self.url, &error))
    }

    pub async fn resolve(&self) -> Result<Destination> {
        let found = |blocked_above| Ok(Destination { url: self.url.clone(), blocked_above });
        let (bucket, path) = (self.bucket_name(), self.url.path());
        for (levels, (end, _)) in (1..).zip(path.rmatch_indices('/')) {
            let url = format!("s3://{bucket}/{}", &path[..end]).parse();
            let above =
                Self::new(&self.endpoint, &self.config, &url.map_err(StoreError::Refused)?)?;
            if let Found::File { .. } = with_retries(|| above.look()).await? {
                return found(Some(levels));
            }
        }
        found(self.is_a_folder().await?.then_some(0))
    }

    /// Only a listing beside it shows an empty one.
    async fn is_a_folder(&self) -> Result<bool> {
        let (wanted, mut token) = (format!("{}/", self.url.path()), None);
        for _ in 0..MOST_PAGES {
            let page = with_retries(|| self.page("delimiter=%2F&", token.as_deref())).await?;
            if page.common_prefixes.iter().any(|it| it.prefix == wanted) {
                return Ok(true);
            }
            token = page.next_continuation_token.filter(|it| page.is_truncated && !it.is_empty());
            if token.is_none() {
                break;
            }
        }
        Ok(false)
    }
}
