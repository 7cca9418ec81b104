//! Reads the pages of a listing.
//!
//! `object_store` takes any XML for a last page, and drops the `/` by which a folder's marker is known.

use chrono::{DateTime, Utc};
use serde::Deserialize;

#[derive(Deserialize)]
enum Reply {
    ListBucketResult(Page),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Page {
    pub is_truncated: bool,
    pub next_continuation_token: Option<String>,
    #[serde(default)]
    pub contents: Vec<Entry>,
    #[serde(default)]
    pub common_prefixes: Vec<Folder>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Folder {
    pub prefix: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Entry {
    pub key: String,
    pub size: u64,
    pub last_modified: DateTime<Utc>,
    pub e_tag: Option<String>,
}

impl Page {
    /// `None` unless it is whole, and says whether more follow.
    pub fn parse(body: &[u8]) -> Option<Self> {
        let Reply::ListBucketResult(page) = quick_xml::de::from_reader(body).ok()?;
        Some(page)
    }
}

#[test]
fn only_a_whole_page_is_read_and_its_keys_are_exact() {
    let whole = "<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"x\"><IsTruncated>false</IsTruncated>\
        <Contents><Key> a &amp; b/ </Key><Size>0</Size>\
        <LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents></ListBucketResult>";
    assert_eq!(Page::parse(whole.as_bytes()).unwrap().contents[0].key, " a & b/ ");
    assert!((0..whole.len()).all(|len| Page::parse(&whole.as_bytes()[..len]).is_none()));
    for other in ["<ListBucketResult/>", "<Error><IsTruncated>false</IsTruncated></Error>"] {
        assert!(Page::parse(other.as_bytes()).is_none());
    }
}
