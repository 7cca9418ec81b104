//! Finds a place for a file whose name a store's folder has, or for a folder whose name a store's file has.
//!
//! S3 holds both `a` and `a/x`, so it is not asked. But a server that keeps objects as files may answer as if it were down, and
//! drop the upload. Once it has done that twice to such names, it is treated as a shared folder is.

use super::client::{Result, odd_reply};
use super::names::Output;
use super::placing::{MOST_ROUNDS, file_name};
use super::publishing::Publisher;
use crate::records::PublishingNotice;
use std::sync::atomic::Ordering::Relaxed;
use tidewater_model::objects::{Destination, Found, StoreError, Url};
use tidewater_model::output_names::{author, with_suffix};
use tidewater_protocol::wire::stores::{StoreOp, StoreReply};

/// Any server may drop one.
const TELLING_DROPS: usize = 2;

impl Publisher<'_> {
    /// The upload of `url` must begin again.
    pub(super) async fn note_dropped_upload(&self, url: &Url) {
        if !self.is_tree() && self.ask_way(url).await.is_ok_and(|it| it.blocked_above.is_some()) {
            self.blocked_drops.fetch_add(1, Relaxed);
        }
    }

    /// Whether a file and a folder are known to be unable to share a name in the store.
    fn is_tree(&self) -> bool {
        self.folder.bucket().is_none() || self.blocked_drops.load(Relaxed) >= TELLING_DROPS
    }

    /// Where the output goes. A folder is never replaced, and an empty one replaces nothing. A task's folder takes
    /// the name of a file, which stays in sight. A plain job is refused. If it `must_ask`, any store is taken for a tree.
    pub(super) async fn clear_way(&self, output: &Output, must_ask: bool) -> Result<Url> {
        // It may be another task's.
        let (task, is_folder) = (output.about.task, output.about.is_folder);
        let suffix =
            format!(".{}", author(task, if task.is_some() { 0 } else { output.about.thread }));
        let is_s3 = self.folder.bucket().is_some();
        if !self.is_tree() && !must_ask {
            return self.url_of(&output.name);
        }
        let mut parts = Vec::from_iter(output.name.split('/').map(String::from));
        for _ in 0..MOST_ROUNDS {
            let name = parts.join("/");
            let inside = if is_folder { "/_" } else { "" };
            let found = self.ask_way(&self.url_of(&format!("{name}{inside}"))?).await?;
            let levels = match found.blocked_above {
                Some(levels @ 1..) if is_folder => levels - 1,
                _ if is_folder => return self.url_of(&name),
                Some(levels) if task.is_some() || is_s3 => levels,
                _ => return Ok(found.url),
            };
            if is_s3 && levels >= parts.len() {
                return Err(cannot_share(&found.url, levels + usize::from(is_folder)));
            }
            let part = (parts.len() - 1).saturating_sub(levels);
            let obstacle = parts[..=part].join("/");
            if is_s3 && (is_folder || levels > 0) && self.may_mark_a_folder(&obstacle).await? {
                if levels == 0 {
                    return self.url_of(&name);
                }
                self.move_aside(&obstacle, true).await?;
            } else if task.is_none() && !is_folder {
                return Err(cannot_share(&found.url, levels));
            } else if is_folder || levels == 0 {
                if !is_folder {
                    self.check_further_suffix(&obstacle, task).await?;
                }
                parts[part] = with_suffix(&parts[part], &suffix);
                self.tell_of_renaming(&output.name, &parts.join("/")).await?;
            } else {
                self.move_aside(&obstacle, false).await?;
            }
        }
        Err(StoreError::Refused(format!("other files are in the way of {:?}", output.name)))
    }

    /// rclone's server keeps an empty folder as an empty object of just its name. If nothing is there, another file has just moved that.
    async fn may_mark_a_folder(&self, name: &str) -> Result<bool> {
        let found = self.look(&self.url_of(name)?).await?;
        Ok(!matches!(found, Found::File { object, .. } if object.bytes > 0))
    }

    /// Frees a file's name for a folder. A task's result gets the name that it would have got if the folder had come first.
    async fn move_aside(&self, name: &str, is_marker: bool) -> Result<()> {
        let (url, _claim) = self.claim(name).await?;
        let found = self.look(&url).await?;
        if matches!(found, Found::Nothing | Found::Folder { .. }) {
            return Ok(());
        }
        let index = name.rsplit_once(".task-").and_then(|(_, index)| index.parse().ok());
        let keep_as = if let Some(task) = index.filter(|&it| self.runs_again(it)) {
            self.check_further_suffix(name, Some(task)).await?;
            let further = with_suffix(file_name(&url), &format!(".{}", author(Some(task), 0)));
            self.tell_of_renaming(file_name(&url), &further).await?;
            further
        } else {
            self.tell_of_replacing(&url).await?;
            self.earlier_name(&url, is_marker)
        };
        self.remove(&url, self.keep(&url, found, keep_as).await?).await
    }

    /// The array's plan leaves room for one suffix. A second could give a file the name of another of its task's.
    async fn check_further_suffix(&self, name: &str, task: Option<u32>) -> Result<()> {
        let suffix = format!(".{}", author(task, 0));
        if !name.ends_with(&suffix) {
            return Ok(());
        }
        let outputs = self.outputs(task).await?;
        let stem = name.trim_end_matches(&suffix);
        let files = outputs.iter().filter(|it| !it.about.is_folder);
        let alike = files.map(|it| &it.name).filter(|it| it.trim_end_matches(&suffix) == stem);
        match Vec::from_iter(alike)[..] {
            [one, other, ..] => Err(StoreError::Refused(format!(
                "a folder wants the name {name:?}, and a further suffix could give {one:?} and {other:?} one name; rename either"
            ))),
            _ => Ok(()),
        }
    }

    async fn tell_of_renaming(&self, old: &str, new: &str) -> Result<()> {
        let text = format!(
            "{old:?} is published as {new:?}, since a file and a folder cannot share a name"
        );
        self.tell(PublishingNotice::Blocked, text).await
    }

    /// Claims and open uploads are compared by URL, so each file must have only one.
    pub(super) async fn resolve(&self, name: &str) -> Result<Destination> {
        let url = self.url_of(name)?;
        match self.is_tree() {
            true => self.ask_way(&url).await,
            false => Ok(Destination { url, blocked_above: None }),
        }
    }

    async fn ask_way(&self, url: &Url) -> Result<Destination> {
        let reply = self.client.call(url, StoreOp::Resolve).await?;
        if let StoreReply::Destination(found) = reply { Ok(found) } else { Err(odd_reply()) }
    }
}

/// About the name that lies so many `levels` above `url`.
fn cannot_share(url: &Url, levels: usize) -> StoreError {
    let url = url.to_string();
    let name = url.rsplitn(levels + 1, '/').last().unwrap_or_default();
    let (has, needs) = if levels == 0 { ("folder", "file") } else { ("file", "folder") };
    StoreError::Refused(format!(
        "{name} is a {has} where the job needs a {needs}, and this store cannot hold both; move it, or publish elsewhere"
    ))
}
