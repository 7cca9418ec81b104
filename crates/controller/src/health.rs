//! Finds out whether a machine may be lost now.
//!
//! Invariant: a node, a controller or an etcd member counts only if it has answered since the
//! question was asked. A lease or an earlier report would still vouch for one that has just died.

use crate::error::Result;
use crate::leader::Leader;
use crate::state::State;
use crate::store::Survey;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_catalog::{Catalog, Members};
use tidewater_model::NodeId;
use tidewater_model::api::{Health, PartHealth};
use tokio::time::{Instant, sleep};

/// Whoever takes longer to answer is taken to be down.
const PATIENCE: Duration = Duration::from_secs(2);
const POKE_EVERY: Duration = Duration::from_millis(50);

pub async fn check(leader: &Leader, catalog: &Catalog) -> Result<Health> {
    let (survey, members, silent) =
        tokio::join!(survey_stores(leader), catalog.members(PATIENCE), silent_nodes(leader, None));
    let survey = survey?;
    let judge =
        |state: &mut State| (state.thread_health(&silent), state.store_health(&survey, &silent));
    let (threads, (output, uploads)) = leader.decide(judge).await?;
    let (catalog, single_controller) = (catalog_health(members), survey.controllers == 1);
    let safe = [&threads, &output, &uploads, &catalog].iter().all(|part| part.risks.is_empty());
    let single_machine = leader.decide_at_once(|state| state.is_single_machine());
    let rack_risks = leader.decide(|state| state.rack_risks()).await?;
    Ok(Health {
        safe,
        single_controller,
        single_machine,
        rack_risks,
        threads,
        output,
        uploads,
        catalog,
    })
}

/// Counts the copies of all that is stored, and has the jobs show what turns out to be lost.
pub async fn survey_stores(leader: &Leader) -> Result<Survey> {
    let items = leader.decide(|state| state.stored_items()).await?;
    let survey = leader.store.survey(items, PATIENCE).await;
    leader.decide(|state| state.note_losses(&survey)).await?;
    Ok(survey)
}

/// Asks one node, or all, for a fresh report. Returns those that give none.
pub async fn silent_nodes(leader: &Leader, only: Option<NodeId>) -> BTreeSet<NodeId> {
    let deadline = Instant::now() + PATIENCE;
    let mut roll_call = leader.decide_at_once(|state| state.begin_roll_call(only));
    loop {
        leader.decide_at_once(|state| state.continue_roll_call(&mut roll_call));
        if roll_call.is_empty() || Instant::now() >= deadline {
            return roll_call.into_keys().collect();
        }
        sleep(POKE_EVERY).await;
    }
}

fn catalog_health(members: Option<Members>) -> PartHealth {
    let Some(Members { count, not_voting, damaged, enrolled }) = members else {
        return PartHealth { total: 1, ..PartHealth::default() };
    };
    let mut risks = Vec::from_iter(
        not_voting.iter().map(|at| format!("the etcd member at {at} is down, or has no vote yet")),
    );
    risks.extend(
        damaged.iter().map(|at| {
            format!("the etcd member at {at} has damaged data, and has yet to replace it")
        }),
    );
    match enrolled {
        Some(all) if all.len() > count => risks.push(format!(
            "etcd counts more than {count} members ({}); give each head the right --member flags, \
             and restart its etcd",
            all.join(", ")
        )),
        None if risks.is_empty() => risks.push("etcd does not say who its members are".into()),
        _ => {}
    }
    if count < 3 {
        risks.push(format!("etcd needs three members to outlive one, and has {count}"));
    }
    let (total, at_risk) = (count as u64, not_voting.len().max(damaged.len()) as u64);
    PartHealth { total, at_risk, risks, ..PartHealth::default() }
}
