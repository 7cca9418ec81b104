//! Tenants and their tokens.

use super::{Admin, Caller};
use crate::error::{Error, Result};
use crate::state::TokenHash;
use axum::Json;
use axum::extract::{Path, Query};
use axum::http::StatusCode;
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

pub async fn remove(Admin(leader): Admin, Path(name): Path<String>) -> Result<StatusCode> {
    leader.decide(|state| state.remove_tenant(&name)).await??;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn new_token(Admin(leader): Admin, Path(name): Path<String>) -> Result<Json<Token>> {
    let token = format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>());
    let hash = TokenHash::of(&token);
    leader.decide(|state| state.change_tokens(&name, |tokens| tokens.push(hash))).await??;
    Ok(Json(Token { token }))
}

pub async fn revoke_tokens(Admin(leader): Admin, Path(name): Path<String>) -> Result<StatusCode> {
    leader.decide(|state| state.change_tokens(&name, Vec::clear)).await??;
    Ok(StatusCode::NO_CONTENT)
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
