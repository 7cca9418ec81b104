//! Shows the cluster: its nodes, its shares, and the moves that were ordered and made.

use super::{Admin, Caller};
use crate::clock;
use crate::controller::Controller;
use crate::error::{Error, Result};
use crate::state::Scope;
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::api::{
    ArrivalInfo, ClusterInfo, Decision, Health, NodeInfo, Overview, ShareInfo,
};
use tidewater_protocol::wire::peer::{Arrival, Reply, Request};

const ARRIVALS_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
pub struct Since {
    #[serde(default)]
    from_serial: u64,
}

pub async fn cluster(
    caller: Caller,
    State(controller): State<Arc<Controller>>,
) -> Result<Json<ClusterInfo>> {
    let facts = caller.decide(|state| {
        let tenant = match caller.scope {
            Scope::Admin => None,
            Scope::Tenant(id) => Some(state.tenant_name(id)),
        };
        (tenant, state.has_mixed_cpus())
    });
    let (tenant, has_mixed_cpus) = facts.await?;
    Ok(Json(ClusterInfo {
        version: env!("CARGO_PKG_VERSION").into(),
        job_format: ClusterInfo::JOB_FORMAT,
        leader: controller.settings.address.clone(),
        tenant,
        has_mixed_cpus,
        now_at: clock::unix_s(),
        effort: (caller.scope == Scope::Admin).then(|| *caller.leader.effort.lock()),
    }))
}

pub async fn health(
    Admin(leader): Admin,
    State(controller): State<Arc<Controller>>,
) -> Result<Json<Health>> {
    crate::health::check(&leader, &controller.catalog).await.map(Json)
}

#[derive(Deserialize)]
pub struct Known {
    #[serde(default)]
    shares_after_at: f64,
}

pub async fn overview(caller: Caller, Query(known): Query<Known>) -> Result<Json<Overview>> {
    caller.begin_listing().await;
    caller.decide(|state| state.overview(caller.scope, known.shares_after_at)).await.map(Json)
}

pub async fn list(caller: Caller) -> Result<Json<Vec<NodeInfo>>> {
    caller.decide(|state| state.nodes(caller.scope)).await.map(Json)
}

#[derive(Deserialize)]
pub struct Forget {
    // This is `forget --force`. `Forget` in crates/cli/src/main.rs says what it gains, why it is
    // off and when to turn it on. See journal/clocks-and-absence.md.
    #[serde(default)]
    force: bool,
}

pub async fn forget(
    Admin(leader): Admin,
    Path(name): Path<String>,
    Query(Forget { force }): Query<Forget>,
) -> Result<StatusCode> {
    if !force {
        // A holder that has only just joined has yet to say what its disk has.
        crate::health::silent_nodes(&leader, None).await;
        let node = leader.decide(|state| state.node_to_forget(&name)).await??;
        crate::read_backs::read_back(&leader, node).await;
    }
    leader.decide(|state| state.forget_node(&name, force)).await??;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn shares(caller: Caller) -> Result<Json<Vec<ShareInfo>>> {
    caller.decide(|state| state.shares(caller.scope)).await.map(Json)
}

pub async fn decisions(caller: Caller, Query(since): Query<Since>) -> Result<Json<Vec<Decision>>> {
    caller.decide(|state| state.decisions(caller.scope, since.from_serial)).await.map(Json)
}

pub async fn arrivals(
    Admin(leader): Admin,
    Path(name): Path<String>,
    Query(Since { from_serial }): Query<Since>,
) -> Result<Json<Vec<ArrivalInfo>>> {
    let address = leader.decide(|state| Ok(state.contact_of(state.node_id(&name)?))).await??;
    let silent = || Error::Refused(format!("node {name} does not answer; see `tidewater nodes`"));
    let (address, request) = (address.ok_or_else(silent)?, Request::Arrivals { from_serial });
    let Ok(Reply::Arrivals(arrivals)) =
        leader.ask_node(&address, &request, ARRIVALS_PATIENCE).await
    else {
        return Err(silent());
    };
    let described = leader.decide(|state| {
        let describe = |arrival: Arrival| ArrivalInfo {
            serial: arrival.serial,
            job: arrival.key.job,
            thread: arrival.key.thread.0,
            from: state.name_of(arrival.from),
            to: name.clone(),
            landed_at: arrival.at.as_secs_f64(),
            resident_at: arrival.resident_at.map(|at| at.as_secs_f64()),
            size_bytes: arrival.size_bytes,
            sent_bytes: arrival.sent_bytes,
            pause_ms: arrival.pause.as_secs_f64() * 1e3,
        };
        arrivals.into_iter().map(describe).collect()
    });
    described.await.map(Json)
}
