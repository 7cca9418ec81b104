//! Tenants and their tokens.

use super::{Admin, Caller};
use crate::controller::Controller;
use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::state::{Scope, State, TokenHash};
use axum::Json;
use axum::extract::{self, Path, Query};
use axum::http::StatusCode;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::api::{TenantChange, TenantInfo, Token, UsageInfo};

pub async fn list(caller: Caller) -> Result<Json<Vec<TenantInfo>>> {
    caller.decide(|state| state.tenants(caller.scope)).await.map(Json)
}

pub async fn add(
    Admin(leader): Admin,
    Path(name): Path<String>,
    Json(change): Json<TenantChange>,
) -> Result<Json<TenantInfo>> {
    leader.decide(|state| state.add_tenant(&name, &change)).await?.map(Json)
}

pub async fn change(
    Admin(leader): Admin,
    Path(name): Path<String>,
    Json(change): Json<TenantChange>,
) -> Result<Json<TenantInfo>> {
    leader.decide(|state| state.change_tenant(&name, &change)).await?.map(Json)
}

pub async fn remove(
    Admin(leader): Admin,
    extract::State(controller): extract::State<Arc<Controller>>,
    Path(name): Path<String>,
) -> Result<StatusCode> {
    shut_out(&controller, &leader, &name, |state| state.remove_tenant(&name)).await
}

pub async fn new_token(Admin(leader): Admin, Path(name): Path<String>) -> Result<Json<Token>> {
    let token = format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>());
    let hash = TokenHash::of(&token);
    leader.decide(|state| state.change_tokens(&name, |tokens| tokens.push(hash))).await??;
    Ok(Json(Token { token }))
}

pub async fn revoke_tokens(
    Admin(leader): Admin,
    extract::State(controller): extract::State<Arc<Controller>>,
    Path(name): Path<String>,
) -> Result<StatusCode> {
    shut_out(&controller, &leader, &name, |state| state.change_tokens(&name, Vec::clear)).await
}

/// Voids a tenant's tokens in some way, and ends the requests that they have under way.
async fn shut_out(
    controller: &Controller,
    leader: &Leader,
    name: &str,
    void_tokens: impl FnOnce(&mut State) -> Result<()>,
) -> Result<StatusCode> {
    let decided = leader.decide(|state| {
        let tenant = state.tenant_for(Scope::Admin, Some(name))?;
        void_tokens(state)?;
        controller.limits.of(tenant).hang_up();
        Ok(StatusCode::NO_CONTENT)
    });
    decided.await?
}

#[derive(serde::Deserialize)]
pub struct Period {
    since_s: Option<f64>,
}

pub async fn usage(
    caller: Caller,
    Query(Period { since_s }): Query<Period>,
) -> Result<Json<Vec<UsageInfo>>> {
    let since = since_s.map(Duration::try_from_secs_f64).transpose();
    let since = since
        .map_err(|_| Error::Invalid("since_s must be a number of seconds, from 0 up".into()))?;
    caller.decide(|state| state.usage(caller.scope, since)).await.map(Json)
}
