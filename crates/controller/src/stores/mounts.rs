//! Finds out which nodes see the real shared folder, and which only a bare mount point.

use super::client::{Result, StoreClient, odd_reply};
use futures::stream::{FuturesUnordered, StreamExt};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::objects::{Mount, StoreError, Url};
use tidewater_protocol::wire::stores::{StoreOp, StoreReply};

const MOST_SURVEYED: usize = 16;
const SURVEY_KEPT_FOR: Duration = Duration::from_millis(250);
/// How long the other nodes are given once enough have answered.
const GRACE: Duration = Duration::from_secs(2);

/// Some of the nodes, grouped by what they have mounted around one store.
pub type Survey = BTreeMap<Vec<Mount>, Vec<String>>;

impl StoreClient<'_> {
    pub(super) async fn survey(&self, url: &Url) -> Result<Arc<Survey>> {
        let lane = self.lane(url);
        let mut last = lane.survey.lock().await;
        if let Some((_, survey)) = last.as_ref().filter(|it| it.0.elapsed() < SURVEY_KEPT_FOR) {
            return Ok(survey.clone());
        }
        let mut nodes = self.nodes();
        nodes.truncate(MOST_SURVEYED);
        if nodes.is_empty() {
            return Err(StoreError::Unavailable("no node is up".into()));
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

    /// Prepares the writer's folder, and returns its [places](tidewater_model::objects::Writer::places).
    pub async fn find_places(&self, folder: &Url) -> Result<Vec<String>> {
        match folder.bucket() {
            Some(_) => self.call(folder, StoreOp::Prepare).await.and(Ok(Vec::new())),
            None => tidewater_objects::retry(|| self.prove_shared(folder), self.carries_on).await,
        }
    }

    /// A node's folder is the real one if it is on a network file system, or another node sees what it makes there.
    async fn prove_shared(&self, folder: &Url) -> Result<Vec<String>> {
        let survey = self.survey(folder).await?;
        let is_alone = self.leader.decide_at_once(|state| state.has_one_node());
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
            let place = match self.ask_in_turn(vec![node.clone()], folder, &StoreOp::Prepare).await
            {
                Ok(StoreReply::Place(place)) => place,
                failure => {
                    errors.push(failure.err().unwrap_or_else(odd_reply));
                    continue;
                }
            };
            let needed = usize::from(depth.is_none() && !is_alone);
            let others = nodes.iter().filter(|it| it.1 != *node);
            let witnesses = others.map(|it| self.witness(&it.1, folder)).collect();
            let mut places = gather(witnesses, needed).await;
            if places.len() >= needed {
                places.push(place);
                places.sort();
                places.dedup();
                return Ok(places);
            }
            self.ask(node, folder, &StoreOp::CleanUp).await;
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
