//! The API in OpenAPI 3.1. The schemas are derived from the types that are really sent.

use serde_json::{Value, json};
use tidewater_model::api::*;
use tidewater_model::changes::Origin;
use utoipa::OpenApi;

#[derive(OpenApi)]
#[openapi(components(schemas(
    ArrivalInfo,
    ChunkOffer,
    ClusterInfo,
    Decision,
    Drained,
    Health,
    JobInfo,
    Move,
    Moved,
    NextPart,
    NodeInfo,
    Origin,
    OutputFile,
    Overview,
    Problem,
    ShareInfo,
    Submit,
    Supply,
    TaskPage,
    TenantChange,
    TenantInfo,
    ThreadInfo,
    Token,
    UsageInfo,
    Wants
)))]
struct Schemas;

/// A request, its body, its reply, and what it does. `[T]` is a list, and `-` is nothing.
const ROUTES: &[(&str, &str, &str, &str)] = &[
    ("head /v1/blobs/{digest}", "-", "-", "Whether a file with this BLAKE3 digest is stored"),
    (
        "put /v1/blobs/{digest}?offset&bytes",
        "bytes",
        "-",
        "Upload a program or an input, or a part of one",
    ),
    (
        "put /v1/blobs/{digest}/chunks",
        "ChunkOffer",
        "NextPart",
        "Which part of an upload to send next",
    ),
    ("post /v1/jobs", "Submit", "JobInfo", "Start a job; a repeat of its key returns the same job"),
    ("get /v1/jobs?state&tenant&name", "-", "[JobInfo]", "List jobs, oldest first"),
    ("get /v1/jobs/{job}?wait_s", "-", "JobInfo", "Show a job, or wait for it to end"),
    ("delete /v1/jobs/{job}", "-", "-", "Delete an ended job, with its output and files"),
    ("post /v1/jobs/{job}/cancel?force&key", "-", "JobInfo", "Cancel a job"),
    ("post /v1/jobs/{job}/suspend", "-", "JobInfo", "Put a job on disk"),
    ("post /v1/jobs/{job}/resume", "-", "JobInfo", "Let a suspended job go on"),
    ("get /v1/jobs/{job}/log?offset&wait_s&tentative", "-", "bytes", "A page of output, in binary"),
    (
        "get /v1/jobs/{job}/files?all&changes&intact_tasks",
        "-",
        "[OutputFile]",
        "List the files that a job wrote",
    ),
    ("get /v1/jobs/{job}/origin", "-", "Origin", "Where a job was submitted"),
    ("get /v1/jobs/{job}/file?thread&name&task", "-", "bytes", "One of a job's files"),
    ("get /v1/jobs/{job}/tasks?offset&state", "-", "TaskPage", "List an array's tasks"),
    ("get /v1/jobs/{job}/threads", "-", "[ThreadInfo]", "List a job's threads"),
    ("get /v1/jobs/{job}/wants?seen&wait_s", "-", "Wants", "The files that a job waits for"),
    ("post /v1/jobs/{job}/wants", "Supply", "-", "Send or refuse one of those"),
    (
        "put /v1/jobs/{job}/wants/{digest}?file&listing&name&is_code",
        "bytes",
        "-",
        "Upload and send one at once",
    ),
    ("post /v1/jobs/{job}/move", "Move", "Moved", "Move threads, and reply when they are there"),
    ("get /v1/cluster", "-", "ClusterInfo", "The version, the leader and the token's tenant"),
    ("get /v1/health", "-", "Health", "Whether a machine may be lost now (administrator)"),
    ("get /v1/overview?shares_after_at", "-", "Overview", "All that the dashboard shows"),
    ("get /v1/nodes", "-", "[NodeInfo]", "List nodes"),
    (
        "post /v1/nodes/{name}/drain?wait_s&only_watch",
        "-",
        "Drained",
        "Empty a node (administrator)",
    ),
    ("post /v1/nodes/{name}/undrain", "-", "-", "Let a node take threads (administrator)"),
    ("post /v1/nodes/{name}/forget?force", "-", "-", "Remove a node for good (administrator)"),
    ("get /v1/nodes/{name}/arrivals?from_serial", "-", "[ArrivalInfo]", "Moves in (administrator)"),
    ("get /v1/share", "-", "[ShareInfo]", "CPU against entitlement, over the last 60 s"),
    ("get /v1/decisions?from_serial", "-", "[Decision]", "Orders to move threads, and why"),
    ("get /v1/usage?since_s", "-", "[UsageInfo]", "What each tenant's jobs have used"),
    ("get /v1/tenants", "-", "[TenantInfo]", "List tenants"),
    ("post /v1/tenants/{name}", "TenantChange", "TenantInfo", "Add a tenant (administrator)"),
    ("patch /v1/tenants/{name}", "TenantChange", "TenantInfo", "Change a tenant (administrator)"),
    ("delete /v1/tenants/{name}", "-", "-", "Remove a tenant (administrator)"),
    ("post /v1/tenants/{name}/tokens", "-", "Token", "Make a token (administrator)"),
    ("delete /v1/tenants/{name}/tokens", "-", "-", "Revoke a tenant's tokens (administrator)"),
    ("get /metrics", "-", "text", "Prometheus metrics"),
    ("get /readyz", "-", "text", "Whether this controller leads; needs no token"),
];

pub fn describe() -> Value {
    let mut api = json!({
        "openapi": "3.1.0",
        "info": { "title": "Tidewater", "version": env!("CARGO_PKG_VERSION") },
        "security": [{ "token": [] }],
        "components": Schemas::openapi().components,
    });
    api["components"]["securitySchemes"] =
        json!({ "token": { "type": "http", "scheme": "bearer" } });
    for &(request, body, reply, summary) in ROUTES {
        let (method, target) = request.split_once(' ').expect("a method comes first");
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let in_path = path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
        let in_query = query
            .split_terminator('&')
            .map(|name| parameter(name, "query", path.ends_with("/file") && name != "task"));
        let parameters =
            Vec::from_iter(in_path.map(|name| parameter(name, "path", true)).chain(in_query));
        let status = if reply == "-" && method != "head" { "204" } else { "200" };
        let operation = &mut api["paths"][path][method];
        *operation = json!({
            "summary": summary,
            "parameters": parameters,
            "responses": {
                status: { "description": "Done", "content": content(reply) },
                "default": { "description": "Refused; on 503, try the next controller", "content": content("Problem") },
            },
        });
        if body != "-" {
            operation["requestBody"] = json!({ "required": true, "content": content(body) });
        }
    }
    api["paths"]["/readyz"]["get"]["security"] = json!([]);
    api
}

fn parameter(name: &str, place: &str, required: bool) -> Value {
    let kind = match name {
        "wait_s" | "since_s" | "shares_after_at" => "number",
        "bytes" | "offset" | "seen" | "task" | "from_serial" | "thread" => "integer",
        _ => "string",
    };
    json!({ "name": name, "in": place, "required": required, "schema": { "type": kind } })
}

fn content(kind: &str) -> Value {
    let named = |name: &str| json!({ "$ref": format!("#/components/schemas/{name}") });
    match (kind, kind.strip_prefix('[').and_then(|list| list.strip_suffix(']'))) {
        ("-", _) => json!({}),
        ("bytes", _) => json!({ "application/octet-stream": {} }),
        ("text", _) => json!({ "text/plain": {} }),
        (_, Some(item)) => {
            json!({ "application/json": { "schema": { "type": "array", "items": named(item) } } })
        }
        (name, None) => json!({ "application/json": { "schema": named(name) } }),
    }
}
