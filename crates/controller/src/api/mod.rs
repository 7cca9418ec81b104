//! The HTTPS API. `docs/API.md` describes the routes.
//!
//! Invariant: every handler outside [`public`] takes a [`Caller`], so none runs without a token, and
//! every answer comes through [`Caller::decide`], so none shows what is not durable, and its cost is
//! charged to whoever asked.

mod attempts;
mod blobs;
mod caller;
mod chunks;
mod connections;
mod jobs;
mod late_files;
mod limits;
mod listing;
mod metrics;
mod moves;
mod nodes;
mod openapi;
mod output;
mod public;
mod server;
mod stores;
mod submit;
mod tenants;

pub use limits::Limits;
pub use server::start;

use crate::controller::Controller;
use crate::error::Error;
use axum::extract::DefaultBodyLimit;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, head, post, put};
use axum::{Json, Router, middleware};
use caller::{Admin, Caller};
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::api::Problem;
use tower_http::timeout::RequestBodyTimeoutLayer;

const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// For how long a client may send none of its request's body, or take none of its reply.
const LONGEST_SILENCE: Duration = Duration::from_secs(120);
const MOST_JSON_BYTES: usize = 4 << 20;

fn router(controller: Arc<Controller>) -> Router {
    let tenant = post(tenants::add).patch(tenants::change).delete(tenants::remove);
    let routes = Router::new()
        .route("/jobs", get(jobs::list).post(submit::submit))
        .route("/jobs/{job}", get(jobs::wait).delete(jobs::remove))
        .route("/jobs/{job}/cancel", post(jobs::cancel))
        .route("/jobs/{job}/suspend", post(jobs::suspend))
        .route("/jobs/{job}/resume", post(jobs::resume))
        .route("/jobs/{job}/tasks", get(jobs::tasks))
        .route("/jobs/{job}/threads", get(jobs::threads))
        .route("/jobs/{job}/log", get(output::log))
        .route("/jobs/{job}/origin", get(output::origin))
        .route("/jobs/{job}/files", get(output::files))
        .route("/jobs/{job}/file", get(output::file))
        .route("/jobs/{job}/wants", get(late_files::wants).post(late_files::supply))
        .route("/jobs/{job}/move", post(moves::move_threads))
        .route("/blobs/{digest}/chunks", put(chunks::offer))
        .route("/cluster", get(nodes::cluster))
        .route("/health", get(nodes::health))
        .route("/overview", get(nodes::overview))
        .route("/nodes", get(nodes::list))
        .route("/nodes/{name}/drain", post(moves::drain))
        .route("/nodes/{name}/forget", post(nodes::forget))
        .route("/nodes/{name}/undrain", post(moves::undrain))
        .route("/nodes/{name}/arrivals", get(nodes::arrivals))
        .route("/share", get(nodes::shares))
        .route("/decisions", get(nodes::decisions))
        .route("/usage", get(tenants::usage))
        .route("/tenants", get(tenants::list))
        .route("/tenants/{name}", tenant)
        .route("/tenants/{name}/tokens", post(tenants::new_token).delete(tenants::revoke_tokens))
        .layer(RequestBodyTimeoutLayer::new(LONGEST_SILENCE))
        // That layer would hide the length that an upload declares, so these routes keep their own time.
        .route("/jobs/{job}/wants/{digest}", put(late_files::upload))
        .route("/blobs/{digest}", head(blobs::has).put(blobs::upload));
    public::routes()
        .route("/metrics", get(metrics::metrics))
        .nest("/v1", routes)
        .layer(DefaultBodyLimit::max(MOST_JSON_BYTES))
        .layer(middleware::map_response(as_problem))
        .layer(middleware::from_fn(caller::hold_slot))
        .layer(middleware::from_fn_with_state(
            attempts::Attempts::default(),
            attempts::end_if_superseded,
        ))
        .with_state(controller)
}

/// The query of a request that may be held until there is something to say.
#[derive(Deserialize)]
struct Patience {
    #[serde(default)]
    wait_s: f64,
}

impl Patience {
    fn deadline(&self) -> tokio::time::Instant {
        let wait = Duration::try_from_secs_f64(self.wait_s).unwrap_or_default();
        tokio::time::Instant::now() + wait.min(LONGEST_WAIT)
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self {
            Self::Invalid(_) => StatusCode::BAD_REQUEST,
            Self::UnknownToken => StatusCode::UNAUTHORIZED,
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::Refused(_) => StatusCode::CONFLICT,
            Self::Alone { .. } => StatusCode::MISDIRECTED_REQUEST,
            Self::Lost(_) => StatusCode::GONE,
            Self::Unavailable(_) | Self::NotLeader => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(Problem { error: self.to_string() })).into_response()
    }
}

/// Gives the router's own refusals, such as of malformed JSON, the body that all failures have,
/// and a bad body the one status that `docs/API.md` lists for it.
async fn as_problem(response: Response) -> Response {
    let status = response.status();
    let is_json =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|t| t == "application/json");
    if status.is_success() || is_json {
        return response;
    }
    let said = axum::body::to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    let said =
        if said.is_empty() { status.to_string() } else { String::from_utf8_lossy(&said).into() };
    let status = match status {
        StatusCode::PAYLOAD_TOO_LARGE
        | StatusCode::UNSUPPORTED_MEDIA_TYPE
        | StatusCode::UNPROCESSABLE_ENTITY => StatusCode::BAD_REQUEST,
        other => other,
    };
    (status, Json(Problem { error: format!("{said}; docs/API.md lists the routes") }))
        .into_response()
}
