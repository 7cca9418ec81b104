//! Finds out which nodes see the real shared folder, and which only a bare mount point.

use super::client::{Result, StoreClient, odd_reply};
use futures::stream::{FuturesUnordered, StreamExt};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::objects::{Mount, StoreError, Url, Writer};
use tidewater_protocol::wire::stores::{StoreOp, StoreReply};

const MOST_SURVEYED: usize = 16;
const SURVEY_KEPT_FOR: Duration = Duration::from_millis(250);
/// How long the other nodes are given once enough have answered.
const GRACE: Duration = Duration::from_secs(2);

/// Some of the nodes, grouped by what they have mounted around one store.
pub type Survey = BTreeMap<Vec<Mount>, Vec<String>>;

impl StoreClient<'_> {
    pub(super) async fn survey(&self, url: &Url) -> Result<Arc<Survey>> {
        self.survey_since(url, Instant::now() - SURVEY_KEPT_FOR).await
    }

    pub(super) async fn survey_since(&self, url: &Url, since: Instant) -> Result<Arc<Survey>> {
        self.stores.current_access().check(url).map_err(StoreError::Refused)?;
        let lane = self.lane(url);
        let mut last = lane.survey.lock().await;
        if let Some((_, survey)) = last.as_ref().filter(|it| it.0 > since) {
            return Ok(survey.clone());
        }
        let mut nodes = self.nodes();
        nodes.truncate(MOST_SURVEYED);
        if nodes.is_empty() {
            return Err(StoreError::Node("no node is up".into()));
        }
        let majority = nodes.len() / 2 + 1;
        let ask = |node: String| async move {
            let reply = self.ask(&node, url, &StoreOp::Mounts).await?;
            if let Ok(StoreReply::Mounts(mounts)) = reply { Some((mounts, node)) } else { None }
        };
        let answers = gather(nodes.into_iter().map(ask).collect(), majority).await;
        if answers.len() < majority {
            return Err(odd_reply());
        }
        let mut survey = Survey::new();
        answers.into_iter().for_each(|(mounts, node)| survey.entry(mounts).or_default().push(node));
        Ok(last.insert((Instant::now(), survey.into())).1.clone())
    }

    /// The mounts that the job's inputs depend on, as far as nodes tell just now.
    pub async fn input_mounts(&self) -> BTreeSet<Mount> {
        let mut needed = BTreeSet::new();
        for url in self.stores.inputs.iter().map(|it| &it.url) {
            if url.bucket().is_none()
                && let Ok(survey) = self.survey(url).await
            {
                let is_shared =
                    |it: &&Mount| it.is_remote || survey.keys().all(|all| all.contains(it));
                needed.extend(
                    survey
                        .keys()
                        .flatten()
                        .filter(|it| it.bears_on(url))
                        .filter(is_shared)
                        .cloned(),
                );
            }
        }
        needed
    }

    /// Fails if no node still has one of those.
    pub(super) fn check_input_mounts(&self, survey: &Survey, url: &Url) -> Result<()> {
        let is_gone = |needed: &&Mount| !survey.keys().flatten().any(|it| it.serves_as(needed));
        let gone = self.stores.input_mounts.iter().filter(|it| it.bears_on(url)).find(is_gone);
        gone.map_or(Ok(()), |it| Err(StoreError::Unmounted(it.at.clone())))
    }

    /// Tries the writer's folder, and returns its [places](Writer::places). If it had some, it must have been moved.
    pub async fn find_places(&self, folder: &Url) -> Result<Vec<String>> {
        match folder.bucket() {
            Some(_) => self.call(folder, StoreOp::Prepare).await.and(Ok(Vec::new())),
            None => tidewater_objects::retry(|| self.prove_shared(folder), self.carries_on).await,
        }
    }

    /// What it prepares has a name of its own, so no node can mistake a leftover for that.
    fn prober(&self, folder: &Url) -> Self {
        let tag = format!("{:016x}", rand::random::<u64>());
        let marks_folders = self.writer.as_ref().is_some_and(|it| it.marks_folders);
        let writer = Writer { tag, folder: folder.clone(), places: Vec::new(), marks_folders };
        self.for_writer(writer)
    }

    pub(super) async fn ignores_case(&self, folder: &Url) -> Result<bool> {
        let Some(writer) = self.writer.as_ref().filter(|_| folder.bucket().is_none()) else {
            return Ok(false);
        };
        let [lower, upper] = ["case", "CASE"].map(|it| {
            self.for_writer(Writer { tag: format!("{}-{it}", writer.tag), ..writer.clone() })
        });
        lower.call(folder, StoreOp::Prepare).await?;
        let seen = upper.call(folder, StoreOp::Witness).await;
        lower.call(folder, StoreOp::CleanUp).await?;
        match seen {
            Err(StoreError::Missing(_)) => Ok(false),
            seen => seen.and(Ok(true)),
        }
    }

    async fn probe(&self, node: &str, folder: &Url, former: &[String]) -> Result<StoreReply> {
        if !former.is_empty() {
            let check = StoreOp::CheckMoved { from: former.into() };
            self.ask_in_turn(vec![node.into()], folder, &check).await?;
        }
        self.ask_in_turn(vec![node.into()], folder, &StoreOp::Prepare).await
    }

    /// A node's folder is the real one if it is on a network file system, or another node sees what it makes there.
    pub(super) async fn prove_shared(&self, folder: &Url) -> Result<Vec<String>> {
        let survey = self.survey(folder).await?;
        let former = self.writer.as_ref().map_or(&[][..], |it| &it.places);
        let is_alone =
            former.is_empty() && self.leader.decide_at_once(|state| state.has_one_node());
        let mut nodes = Vec::new();
        for (mounts, alike) in survey.iter() {
            nodes.extend(alike.iter().map(|node| (remote_depth(mounts, folder), node.clone())));
        }
        // A node with only an outer one of two nested mounts would find witnesses too.
        let deepest = nodes.iter().filter_map(|(depth, _)| *depth).max();
        nodes.retain(|(depth, _)| depth.is_none() || *depth == deepest);
        let suspects = self.lane(folder).suspects();
        nodes.sort_by_key(|(depth, node)| (suspects.get(node), Reverse(*depth)));
        let mut errors = Vec::new();
        for (depth, node) in &nodes {
            let prober = self.prober(folder);
            let place = match prober.probe(node, folder, former).await {
                Ok(StoreReply::Place(place)) => place,
                failure => {
                    errors.push(failure.err().unwrap_or_else(odd_reply));
                    continue;
                }
            };
            let needed = usize::from(depth.is_none() && !is_alone);
            let others = nodes.iter().filter(|it| it.1 != *node);
            let witnesses = others.map(|it| prober.witness(&it.1, folder)).collect();
            let mut places = gather(witnesses, needed).await;
            prober.ask(node, folder, &StoreOp::CleanUp).await;
            if places.len() >= needed {
                places.push(place);
                places.sort();
                places.dedup();
                return Ok(places);
            }
            errors.push(StoreError::Node(format!(
                "no two nodes see the same {folder}; mount it on all of them"
            )));
        }
        // Nodes that agree on a refusal outweigh one that has only a bare mount point.
        let (passing, refusals): (Vec<_>, Vec<_>) =
            errors.into_iter().partition(StoreError::may_pass);
        let errors = if refusals.len() > passing.len() { refusals } else { passing };
        Err(errors.into_iter().next().expect("a survey has a node"))
    }

    async fn witness(&self, node: &str, folder: &Url) -> Option<String> {
        let reply = self.ask(node, folder, &StoreOp::Witness).await?;
        if let Ok(StoreReply::Place(place)) = reply { Some(place) } else { None }
    }
}

/// How far down the innermost network file system that holds `url` is mounted.
pub fn remote_depth(mounts: &[Mount], url: &Url) -> Option<usize> {
    mounts.iter().filter(|it| it.is_remote && it.holds(url)).map(|it| it.at.path().len()).max()
}

/// Waits for `enough` answers, if so many come, and briefly for the rest.
async fn gather<T>(
    mut asked: FuturesUnordered<impl Future<Output = Option<T>>>,
    enough: usize,
) -> Vec<T> {
    let mut answers = Vec::new();
    while answers.len() < enough
        && let Some(answer) = asked.next().await
    {
        answers.extend(answer);
    }
    while let Ok(Some(answer)) = tokio::time::timeout(GRACE, asked.next()).await {
        answers.extend(answer);
    }
    answers
}
