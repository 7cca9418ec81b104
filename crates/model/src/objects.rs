//! Files that users keep outside the cluster: objects in S3, and files in folders that all nodes share.
//!
//! Invariant: [`Credentials`] are never a part of a [`Job`](crate::Job), so no worker is given them.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;
use utoipa::ToSchema;

/// How many files a job's URLs may name.
pub const MOST_REMOTE_INPUTS: usize = 10_000;
/// The list of them is one record of the catalog, and goes to every worker.
pub const LONGEST_LIST_BYTES: u64 = 4 << 20;

/// What a job uses outside the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Stores {
    #[serde(default)]
    pub inputs: Vec<InputUrl>,
    /// The folder in which its files are published, if it succeeds.
    #[schema(value_type = Option<String>)]
    pub output: Option<Url>,
    /// Needed if any URL is in S3.
    pub s3: Option<S3Config>,
}

/// A file or a folder that the job reads at the relative path `name`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InputUrl {
    pub name: String,
    #[schema(value_type = String)]
    pub url: Url,
}

/// A file that the job reads at the relative path `name`, and that nodes fetch as it does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteInput {
    pub name: String,
    pub object: Object,
}

/// `s3://bucket/key` or `file:///path`. It names a folder if it ends in `/`.
///
/// No part of its path is empty, `.` or `..`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Url {
    /// `None` in a shared folder.
    bucket: Option<String>,
    /// With no leading `/`.
    path: String,
}

/// Where a job's `s3://` URLs lead, and as whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    /// Such as `https://s3.eu-west-1.amazonaws.com`.
    pub endpoint: String,
    pub region: String,
    /// Without them, requests are anonymous.
    pub credentials: Option<Credentials>,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
}

/// What an operator lets a tenant name: an S3 endpoint, or a shared folder and all below it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum AllowedStore {
    Endpoint(String),
    Folder(Url),
}

/// All that a node may use on one job's behalf.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub allowed: Vec<AllowedStore>,
    pub s3: Option<S3Config>,
}

/// Who publishes files in a folder. Writers with one tag write the same bytes to each file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Writer {
    pub tag: String,
    pub folder: Url,
    /// What nodes that have a shared `folder` mounted call its file system. Empty until that is known.
    pub places: Vec<String>,
    /// As in 0.3.0, it marks the folders that it makes, and takes all that have no mark for the user's.
    pub marks_folders: bool,
}

/// What a store has under some name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Nothing,
    /// The node may not look.
    Hidden,
    Folder {
        /// It is a home folder or a repository, or else it has no [mark](Writer::marks_folders).
        is_users: bool,
    },
    File {
        object: Object,
        /// Its [writer's](Writer::tag). A shared folder keeps none.
        tag: Option<String>,
    },
    Link(String),
    /// Such as a pipe.
    Other,
}

/// What becomes of whatever has a name, when that is given to a new file or removed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Displaced {
    /// If it is still this, it may go, since there is a copy.
    pub disposable: Option<Found>,
    /// Anything else in a shared folder gets this name beside it, with a number if that is taken. Otherwise it stays,
    /// and nothing is done.
    pub keep_as: Option<String>,
}

/// How a change to a name went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placed {
    Done,
    /// What was there has been [kept](Displaced::keep_as).
    KeptEarlier,
    /// Nothing was done, and the upload is still open.
    NameTaken,
}

/// What an upload makes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Draft {
    pub mode: u16,
    /// Of the folders between the writer's and the file, from the outermost.
    pub folder_modes: Vec<u16>,
    pub modified_ns: Option<i64>,
    /// It is a symbolic link that says this.
    pub link: Option<String>,
}

/// Where a new file would go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    /// None of its folders is a link.
    pub url: Url,
    /// So many levels above it, a file has the name of one of its folders. At 0, a folder has its own name.
    pub blocked_above: Option<usize>,
}

/// A file system that a node has mounted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mount {
    pub at: Url,
    pub kind: String,
    /// It is of a kind that cannot be the node's own disk.
    pub is_remote: bool,
}

/// One version of an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub url: Url,
    pub bytes: u64,
    /// In seconds of Unix time.
    pub modified_at: i64,
    /// Its ETag, or a file's times. It changes whenever the contents do.
    pub version: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    #[error("{0} does not exist")]
    Missing(Url),
    #[error(
        "the input {0} has been changed or removed since the job began; run the job again, and \
         leave its inputs alone until it has ended (in a shared folder, a new hard link or mode \
         cannot be told from a change)"
    )]
    Changed(Url),
    /// Asking again would not help.
    #[error("{0}")]
    Refused(String),
    /// The store may work later.
    #[error("{0}")]
    Unavailable(String),
    /// The fault is a node's, and says nothing of the store.
    #[error("{0}")]
    Node(String),
    #[error("a node lacks the file system that had {0}; mount it there")]
    Unmounted(Url),
}

impl StoreError {
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Node(_) | Self::Unmounted(_))
    }
}

impl Object {
    /// About how much it takes in a list.
    pub fn record_bytes(&self) -> u64 {
        (self.url.path.len() + self.version.len() + 40) as u64
    }
}

impl Mount {
    pub fn holds(&self, url: &Url) -> bool {
        url.path_in(&self.at).is_some()
    }

    /// Whether what is found at `url` depends on it.
    pub fn bears_on(&self, url: &Url) -> bool {
        self.holds(url) || self.is_inside(url)
    }

    pub fn serves_as(&self, other: &Self) -> bool {
        self.at == other.at && self.is_remote >= other.is_remote
    }

    pub fn is_inside(&self, folder: &Url) -> bool {
        self.at.path_in(folder).is_some_and(|path| !path.is_empty())
    }
}

impl Stores {
    pub fn urls(&self) -> impl Iterator<Item = &Url> {
        self.inputs.iter().map(|input| &input.url).chain(&self.output)
    }
}

impl RemoteInput {
    /// About how much it takes in a list.
    pub fn record_bytes(&self) -> u64 {
        self.name.len() as u64 + self.object.record_bytes()
    }
}

impl Url {
    /// Whether `text` is meant as a URL, and not as a path.
    pub fn is_meant_by(text: &str) -> bool {
        let is_scheme = |it: &str| !it.is_empty() && it.bytes().all(|c| c.is_ascii_alphanumeric());
        text.split_once("://").is_some_and(|(scheme, _)| is_scheme(scheme))
    }

    fn new(bucket: Option<String>, path: String) -> Result<Self, String> {
        let is_odd =
            |part: &str| ["", ".", ".."].contains(&part) || part.contains(char::is_control);
        let url = Self { bucket, path };
        match url.path.split_terminator('/').any(is_odd) {
            true => Err(format!(
                "{:?} has a control character, or a part that is empty, `.` or `..`",
                url.to_string()
            )),
            false => Ok(url),
        }
    }

    pub fn bucket(&self) -> Option<&str> {
        self.bucket.as_deref()
    }

    /// The key, or the path from the root.
    pub fn path(&self) -> &str {
        &self.path
    }

    pub fn is_folder(&self) -> bool {
        self.path.is_empty() || self.path.ends_with('/')
    }

    #[must_use]
    pub fn into_folder(self) -> Self {
        if self.is_folder() { self } else { Self { path: self.path + "/", ..self } }
    }

    /// What lies at a relative path in this folder.
    pub fn join(&self, path: &str) -> Result<Self, String> {
        let folder = self.clone().into_folder();
        Self::new(folder.bucket, folder.path + path)
    }

    /// Its relative path, if it lies in `folder`.
    pub fn path_in(&self, folder: &Self) -> Option<&str> {
        self.path
            .strip_prefix(&folder.path)
            .filter(|_| self.bucket == folder.bucket && folder.is_folder())
    }
}

impl FromStr for Url {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(path) = text.strip_prefix("file:///") {
            let path = percent_encoding::percent_decode_str(path).decode_utf8();
            return Self::new(None, path.map_err(|_| format!("{text} is not UTF-8"))?.into());
        }
        let rest = text.strip_prefix("s3://").ok_or_else(|| {
            format!("{text:?} is neither s3://BUCKET/KEY nor file:///FOLDER/FILE")
        })?;
        let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        if !bucket.starts_with(|c: char| c.is_ascii_alphanumeric()) || !bucket.chars().all(is_plain)
        {
            return Err(format!("{bucket:?} cannot be the name of a bucket"));
        }
        Self::new(Some(bucket.into()), key.into())
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.bucket {
            Some(bucket) => write!(f, "s3://{bucket}/{}", self.path),
            None => write!(f, "file:///{}", self.path.replace('%', "%25")),
        }
    }
}

impl AllowedStore {
    pub fn covers(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Folder(outer), Self::Folder(inner)) => inner.path_in(outer).is_some(),
            _ => self == other,
        }
    }
}

impl FromStr for AllowedStore {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.:[]/".contains(c);
        match text.split_once("://") {
            Some(("file", _)) => Ok(Self::Folder(text.parse::<Url>()?.into_folder())),
            Some(("http" | "https", host))
                if host.starts_with(|c| c != '/') && host.chars().all(is_plain) =>
            {
                Ok(Self::Endpoint(text.trim_end_matches('/').into()))
            }
            // The text is not repeated, since it may hold a password.
            _ => Err("a store is an S3 endpoint, https://HOST[:PORT], or file:///FOLDER".into()),
        }
    }
}

impl fmt::Display for AllowedStore {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Endpoint(endpoint) => endpoint.fmt(f),
            Self::Folder(folder) => folder.fmt(f),
        }
    }
}

macro_rules! text_in_json {
    ($($type:ty),*) => {$(
        impl Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { Self::serialize(self, to) }
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                match from.is_human_readable() {
                    true => String::deserialize(from)?.parse().map_err(serde::de::Error::custom),
                    false => Self::deserialize(from),
                }
            }
        }
    )*};
}
text_in_json!(Url, AllowedStore);

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Credentials").finish_non_exhaustive()
    }
}

impl S3Config {
    /// Refuses what could not go in a request's headers.
    pub fn check(&self) -> Result<(), String> {
        const LONGEST_BYTES: usize = 8 << 10;
        let Credentials { access_key_id, secret_access_key, session_token } =
            self.credentials.clone().unwrap_or_default();
        let texts = [&self.endpoint, &self.region, &access_key_id, &secret_access_key];
        let is_plain =
            |it: &String| it.len() <= LONGEST_BYTES && it.bytes().all(|c| c.is_ascii_graphic());
        match texts.into_iter().chain(&session_token).all(is_plain) {
            true => Ok(()),
            false => {
                Err("an AWS_ variable is too long, or holds a space or an odd character".into())
            }
        }
    }
}

impl Access {
    /// The store that an operator would have to allow for `url`.
    pub fn store_of(&self, url: &Url) -> Result<AllowedStore, String> {
        match (&url.bucket, &self.s3) {
            (Some(_), Some(s3)) => s3.endpoint.parse(),
            (Some(_), None) => Err(format!("the job names {url}, and no S3 endpoint")),
            (None, _) => {
                let path = url.path[..url.path.rfind('/').map_or(0, |at| at + 1)].into();
                Ok(AllowedStore::Folder(Url { bucket: None, path }))
            }
        }
    }

    /// The widest of the allowed stores that holds `url`.
    pub fn check(&self, url: &Url) -> Result<&AllowedStore, String> {
        let needed = self.store_of(url)?;
        let holders = self.allowed.iter().filter(|store| match store {
            AllowedStore::Folder(folder) => url.path_in(folder).is_some(),
            AllowedStore::Endpoint(_) => **store == needed,
        });
        holders.min_by_key(|store| store.to_string().len()).ok_or_else(|| {
            format!(
                "this tenant may not use {url}; an administrator can add {needed} to its stores, \
                 with `tidewater tenant set --stores`"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_reads_back_as_itself_and_cannot_climb() {
        for text in ["s3://b/a b%2F", "s3://b/", "file:///", "file:///a/100%25/"] {
            assert_eq!(text.parse::<Url>().unwrap().to_string(), text);
        }
        for text in [
            "s3://b/../c",
            "s3://../c",
            "s3://",
            "s3://b@c/d",
            "s3://b//c",
            "file://a/b",
            "file:////a",
            "file:///a/%2e%2e/b",
            "file:///a/%00",
            "gs://b/c",
        ] {
            assert!(text.parse::<Url>().is_err(), "{text}");
        }
        assert!("file:///a/".parse::<Url>().unwrap().join("../b").is_err());
    }

    #[test]
    fn only_what_lies_in_an_allowed_store_passes() {
        let allowed = ["file:///data", "http://127.0.0.1:1/"].map(|it| it.parse().unwrap());
        let passes = |endpoint: &str, url: &str| {
            let s3 = S3Config { endpoint: endpoint.into(), region: "r".into(), credentials: None };
            Access { allowed: allowed.to_vec(), s3: Some(s3) }.check(&url.parse().unwrap()).is_ok()
        };
        assert!(passes("", "file:///data/a") && passes("", "file:///data/"));
        assert!(!passes("", "file:///database/a") && !passes("", "file:///"));
        assert!(passes("http://127.0.0.1:1", "s3://b/k"));
        assert!(!passes("http://127.0.0.1:10", "s3://b/data/k"));
    }
}
