//! What needs no token, because it says nothing of the cluster: health, and the dashboard's files.

use crate::controller::Controller;
use crate::error::Result;
use axum::extract::State;
use axum::http::header;
use axum::routing::get;
use axum::{Json, Router};
use std::sync::Arc;

/// The page shows words that tenants chose, so it may run and fetch nothing but what is here.
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../../dashboard/index.html")),
    ("/style.css", "text/css", include_str!("../../dashboard/style.css")),
    ("/main.js", SCRIPT, include_str!("../../dashboard/main.js")),
    ("/common.js", SCRIPT, include_str!("../../dashboard/common.js")),
    ("/machines.js", SCRIPT, include_str!("../../dashboard/machines.js")),
    ("/shares.js", SCRIPT, include_str!("../../dashboard/shares.js")),
    ("/tables.js", SCRIPT, include_str!("../../dashboard/tables.js")),
    ("/job.js", SCRIPT, include_str!("../../dashboard/job.js")),
    ("/log.js", SCRIPT, include_str!("../../dashboard/log.js")),
];

pub fn routes() -> Router<Arc<Controller>> {
    let router = Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(ready))
        .route("/openapi.json", get(async || Json(super::openapi::describe())));
    FILES.into_iter().fold(router, |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}

async fn ready(State(controller): State<Arc<Controller>>) -> Result<&'static str> {
    controller.leader().map(|_| "leading\n")
}
