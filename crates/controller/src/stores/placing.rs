//! Gives one name in a store to a new file, or frees it.
//!
//! Invariant: what had the name is first kept under another, unless the same bytes take its place. The store is never asked
//! who made it, or when.

use super::claims::Claim;
use super::client::{Result, odd_reply};
use super::earlier_results::EarlierResults;
use super::names::{Output, with_file_name};
use super::publishing::Publisher;
use super::uploads::{Contents, abort};
use crate::records::PublishingNotice;
use tidewater_model::objects::{Displaced, Draft, Found, Placed, StoreError, Url};
use tidewater_model::output_names::{author, earlier_name, numbered, with_suffix};
use tidewater_protocol::wire::stores::{StoreOp, StoreReply};

/// How often one attempt goes back to a name, if others keep changing what is there.
pub(super) const MOST_ROUNDS: usize = 4;

/// Says why, if an output is left out.
pub(super) type Placing = std::result::Result<(), String>;

impl Publisher<'_> {
    /// What it replaces gets a hidden name, unless it is another task's, among the `earlier` results. If it
    /// `is_repeat`, it may be there already.
    pub(super) async fn place(
        &self,
        output: &Output,
        earlier: Option<&EarlierResults<'_>>,
        is_repeat: bool,
    ) -> Result<Placing> {
        if let Some(why) = &output.refusal {
            return Ok(Err(why.clone()));
        }
        if let Some(name) = output.unguarded_name.as_ref().filter(|_| !output.about.is_folder)
            && !matches!(self.look(&self.url_of(name)?).await?, Found::Nothing | Found::Hidden)
        {
            // Under its other name it would leave readers the old one.
            return Ok(Err(format!(
                "{name:?} is left out, since a job replaces no hidden file that a shell, git or an editor could obey"
            )));
        }
        // No claim covers the folders on its path, so another array may yet get in its way.
        let may_race = self.target.task.is_some() && self.folder.bucket().is_none();
        for round in 1..=MOST_ROUNDS {
            let attempt = async {
                // S3 is asked what is in an empty folder's way only once it has turned that down.
                let url = self.clear_way(output, output.about.is_folder && round > 1).await?;
                if output.about.is_folder {
                    let _claim = self.client.claim_name(&url).await;
                    let modes = [&output.about.folder_modes[..], &[output.about.mode]].concat();
                    return self
                        .client
                        .call(&url, StoreOp::MakeFolder { modes })
                        .await
                        .and(Ok(Ok(())));
                }
                self.replace(&url, output, earlier, is_repeat).await
            };
            match attempt.await {
                Err(StoreError::Changed(_)) => {}
                Err(StoreError::Refused(_)) if may_race && round < MOST_ROUNDS => {}
                outcome => return outcome,
            }
        }
        Err(StoreError::Unavailable(format!("others keep changing {:?}", output.name)))
    }

    /// Fails with [`StoreError::Changed`] if something else has come there meanwhile.
    async fn replace(
        &self,
        url: &Url,
        output: &Output,
        earlier: Option<&EarlierResults<'_>>,
        is_repeat: bool,
    ) -> Result<Placing> {
        let _claim = self.claim_url(url).await?;
        let found = self.look(url).await?;
        if matches!(&found, Found::File { tag: Some(tag), .. } if *tag == self.job.to_string()) {
            return Ok(Ok(()));
        }
        let keep_as = self.earlier_name(url, earlier.is_none_or(|it| !it.keeps_strangers_in_sight));
        let is_same = self.is_same(&found, output).await?;
        let is_published = is_same && is_repeat;
        if !is_published && !self.began_from(&found, output).await? {
            return Ok(Err(format!(
                "{:?} is left out, since the job appended to it without seeing {url} as that is now; \
                 to start it afresh, write it with `>` first",
                output.about.name
            )));
        }
        let task = match earlier {
            Some(earlier) if output.appended_at.is_none() && !is_published => {
                earlier.task_of(self, output, &found).await?
            }
            _ => None,
        };
        // Two tasks' results are two, even if they are equal.
        let is_anothers = task.is_some_and(|task| !self.runs_again(task));
        let displaced = match found {
            _ if is_same && !is_anothers => {
                Displaced { disposable: Some(found), keep_as: Some(keep_as) }
            }
            Found::Nothing | Found::Hidden | Found::Folder { .. } => Displaced {
                disposable: None,
                keep_as: output.appended_at.is_none().then_some(keep_as),
            },
            _ => {
                self.tell_of_replacing(url).await?;
                let keep_as = task.map_or(keep_as, |task| self.name_for_result_of(task, url));
                self.keep(url, found, keep_as).await?
            }
        };
        let draft = Draft {
            mode: output.about.mode,
            folder_modes: output.about.folder_modes.clone(),
            modified_ns: output.about.modified_ns,
            link: output.about.link.clone(),
        };
        if self.upload(url, draft, self.contents(output), displaced).await? == Placed::KeptEarlier {
            self.tell_of_replacing(url).await?;
        }
        Ok(Ok(()))
    }

    /// Whether the output has lost its first `name`, and something has its present one. That is itself, or a later job's.
    pub(super) async fn is_superseded(&self, name: &str, output: &Output) -> Result<bool> {
        let present = self.look(&self.url_of(&output.name)?).await?;
        Ok(matches!(present, Found::File { .. } | Found::Link(_))
            && !self.is_same(&self.look(&self.url_of(name)?).await?, output).await?)
    }

    /// Frees a name that still has this output, which has another by now. Anything else there is a later job's.
    pub(super) async fn withdraw(&self, name: &str, output: &Output) -> Result<()> {
        let (url, _claim) = self.claim(name).await?;
        let found = self.look(&url).await?;
        if found == Found::Hidden {
            return Err(StoreError::Refused(format!(
                "several tasks want {url}, and the job may not read it to move it"
            )));
        } else if !self.is_same(&found, output).await? {
            return Ok(());
        }
        unless_changed(
            self.remove(&url, Displaced { disposable: Some(found), keep_as: None }).await,
        )
    }

    /// Gives a hidden name to what this array has replaced under `name`, and left in sight.
    pub(super) async fn hide_earlier(&self, name: &str) -> Result<()> {
        let in_sight = with_file_name(name, |it| earlier_name(it, self.target.job, false));
        // If the credentials may not delete, it stays in sight.
        self.hide(&in_sight, name, None)
            .await
            .or_else(|why| if why.may_pass() { Err(why) } else { Ok(()) })
    }

    /// The task has published this under its plain name, so what it left as `NAME.task-INDEX` in an earlier array is out of date.
    /// But if a folder has the plain name, that is the output itself.
    pub(super) async fn hide_other_name(&self, output: &Output) -> Result<()> {
        let suffix = format!(".{}", author(self.target.task, 0));
        let other = with_file_name(&output.name, |it| with_suffix(it, &suffix));
        self.hide(&other, &other, Some(output)).await
    }

    /// What has `name` is kept as an earlier version of `original`, unless it is the same as the `new` one.
    async fn hide(&self, name: &str, original: &str, new: Option<&Output>) -> Result<()> {
        let is_result = |found: &Found| matches!(found, Found::File { .. } | Found::Link(_));
        if !is_result(&self.look(&self.url_of(name)?).await?) {
            return Ok(());
        }
        let (url, _claim) = self.claim(name).await?;
        let found = self.look(&url).await?;
        if !is_result(&found) {
            return Ok(());
        }
        if let Some(new) = new
            && self.resolve(&new.name).await?.blocked_above.is_some()
        {
            return Ok(());
        }
        if let Some(new) = new
            && self.is_same(&found, new).await?
        {
            let displaced = Displaced { disposable: Some(found), keep_as: None };
            return unless_changed(self.remove(&url, displaced).await);
        }
        self.tell_of_replacing(&url).await?;
        let keep_as = self.earlier_name(&self.url_of(original)?, true);
        let remove = async { self.remove(&url, self.keep(&url, found, keep_as).await?).await };
        unless_changed(remove.await)
    }

    /// Sees to it that what was `found` at `url` can lose its name. A node does that in a shared folder, by a link.
    pub(super) async fn keep(&self, url: &Url, found: Found, keep_as: String) -> Result<Displaced> {
        let (Some(_), Found::File { object, .. }) = (url.bucket(), &found) else {
            return Ok(Displaced { disposable: None, keep_as: Some(keep_as) });
        };
        let name = url.path_in(self.folder).expect("S3 has no links");
        for last in numbered(&keep_as) {
            let kept = self.url_of(&with_file_name(name, |_| last))?;
            match self.look(&kept).await? {
                Found::Nothing => {
                    let modified_ns = object.modified_at.checked_mul(1_000_000_000);
                    let draft = Draft { modified_ns, ..Draft::default() };
                    self.upload(&kept, draft, Contents::of_object(object), Displaced::default())
                        .await?;
                }
                Found::File { object: copy, .. }
                    if self.has(&copy, Contents::of_object(object)).await? => {}
                _ => continue,
            }
            return Ok(Displaced { disposable: Some(found), keep_as: None });
        }
        Err(StoreError::Refused(format!("there is no free name like {keep_as:?} for {url}")))
    }

    pub(super) fn runs_again(&self, task: u32) -> bool {
        self.client.leader.decide_at_once(|state| state.has_index(self.target.job, task))
    }

    /// It is hidden if this array runs that task again.
    fn name_for_result_of(&self, task: u32, url: &Url) -> String {
        match self.runs_again(task) {
            true => self.earlier_name(url, true),
            false => with_suffix(file_name(url), &format!(".{}", author(Some(task), 0))),
        }
    }

    pub(super) fn earlier_name(&self, url: &Url, is_hidden: bool) -> String {
        earlier_name(file_name(url), self.target.job, is_hidden)
    }

    pub(super) async fn tell_of_replacing(&self, url: &Url) -> Result<()> {
        let job = self.target.job;
        let or_in_sight = match self.target.task {
            Some(_) => format!(
                ", or as NAME.task-INDEX or NAME.before-{job} if it could be another task's result"
            ),
            None => String::new(),
        };
        let text = format!(
            "files such as {url} were there before; each is kept beside the new one as \
             .tidewater-NAME.before-{job}{or_in_sight}"
        );
        self.tell(PublishingNotice::Replaced, text).await
    }

    /// False if the output was only appended to, and not to what was `found`.
    async fn began_from(&self, found: &Found, output: &Output) -> Result<bool> {
        match (found, output.appended_at) {
            (Found::Nothing | Found::Hidden, _) | (_, None) => Ok(true),
            (Found::File { object, .. }, Some(at)) => {
                self.has(object, self.contents(output).up_to(at)).await
            }
            _ => Ok(false),
        }
    }

    async fn is_same(&self, found: &Found, output: &Output) -> Result<bool> {
        match (found, &output.about.link) {
            (Found::File { object, .. }, None) => self.has(object, self.contents(output)).await,
            (Found::Link(theirs), Some(ours)) => Ok(theirs == ours),
            _ => Ok(false),
        }
    }

    pub(super) async fn look(&self, url: &Url) -> Result<Found> {
        let reply = self.client.call(url, StoreOp::Look).await?;
        if let StoreReply::Found(found) = reply { Ok(found) } else { Err(odd_reply()) }
    }

    pub(super) async fn claim(&self, name: &str) -> Result<(Url, Claim<'_>)> {
        let url = self.resolve(name).await?.url;
        self.claim_url(&url).await.map(|claim| (url, claim))
    }

    /// Waits until no other job's request can replace this file behind its back.
    async fn claim_url(&self, url: &Url) -> Result<Claim<'_>> {
        let claim = self.client.claim_name(url).await;
        let client = &self.client;
        let look = || async {
            while let Some(rival) =
                client.leader.decide_at_once(|state| state.rival_upload(self.job, url))
            {
                // An ended job's own credentials may have expired.
                if !rival.has_ended || url.bucket().is_none() {
                    let whose = if rival.has_ended { "an ended" } else { "another" };
                    return Err(StoreError::Unavailable(format!(
                        "{whose} job's upload of {url} is still open"
                    )));
                }
                abort(client, rival.job, url.clone(), rival.upload).await?;
            }
            Ok(())
        };
        tidewater_objects::retry(look, client.carries_on).await.and(Ok(claim))
    }
}

pub(super) fn file_name(url: &Url) -> &str {
    url.path().rsplit('/').next().unwrap_or_default()
}

/// Whatever has come there since is left.
fn unless_changed(outcome: Result<()>) -> Result<()> {
    if let Err(StoreError::Changed(_)) = outcome { Ok(()) } else { outcome }
}
