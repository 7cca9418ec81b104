//! What an operator sees: the overview, metrics, health, the API's description and the dashboard.

use crate::support::{TestCluster, eventually, launch, programs::behave, until};
use serde_json::Value;
use std::{fs, path::Path, process::Command};
use tidewater_client::{Client, Config, Launch};
use tidewater_model::{JobId, api::Batch};
use ureq::{Agent, http::Request, tls::TlsConfig};

/// A plain HTTPS client, as a monitoring system would be. Gives the status and the body.
fn request(cluster: &TestCluster, method: &str, path: &str, token: &str) -> (u16, String) {
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(provider);
    let tls = tls.disable_verification(true).build();
    let agent =
        Agent::from(Agent::config_builder().tls_config(tls).http_status_as_error(false).build());
    let request =
        Request::builder().method(method).uri(format!("{}{path}", cluster.config().controllers[0]));
    let request = request.header("Authorization", format!("Bearer {token}")).body(()).unwrap();
    let mut reply = agent.run(request).unwrap();
    (reply.status().as_u16(), reply.body_mut().read_to_string().unwrap())
}

/// A busy job of the tenant `marrow`, which has been moved once.
fn busy_cluster() -> (TestCluster, JobId) {
    let cluster =
        TestCluster::with(2, |layout| layout.nodes.iter_mut().for_each(|it| it.cpus = 0.1));
    cluster.tidewater("tenant add marrow").ok();
    let job = cluster
        .submit(&Launch { tenant: Some("marrow".into()), ..launch(&behave(), 1, &["spin"]) });
    cluster.move_on(job);
    (cluster, job)
}

#[test]
fn metrics_and_top_show_a_move_and_the_cpu_that_a_tenant_gets() {
    let (cluster, job) = busy_cluster();
    let metric = |name: &str| {
        let (_, page) = request(&cluster, "GET", "/metrics", &cluster.config().token);
        let value =
            |line: &str| line.strip_prefix(&format!("tidewater_{name} "))?.parse::<f64>().ok();
        page.lines().find_map(value)
    };
    until("the move is counted", || metric("moves_total") == Some(1.0));
    assert_eq!(metric("move_pause_seconds_bucket{le=\"+Inf\"}"), Some(1.0));
    assert!(metric("move_pause_seconds_sum") > Some(0.0));
    assert_eq!(metric("node_up{node=\"node-1\"}"), Some(1.0));
    assert_eq!(metric("recoveries_total"), Some(0.0));
    until("a machine may be lost", || metric("safe_to_lose_machine") == Some(1.0));
    assert_eq!(metric("lost{part=\"output\"}"), Some(0.0));
    until("its checkpoint ages", || {
        metric("checkpoint_age_seconds{tenant=\"marrow\"}") > Some(1.0)
    });
    until("its share is judged", || metric("share_error_ratio{tenant=\"marrow\"}").is_some());
    until("it is seen to get its node", || {
        let mut samples = cluster.client().overview(0.0).unwrap().shares;
        let share = samples.pop().and_then(|mut sample| sample.tenants.remove("marrow"));
        share.is_some_and(|share| (0.08..0.12).contains(&share.used_cpus))
    });

    let top = cluster.tidewater("top").ok();
    for words in ["2 of 2 nodes up", "marrow", &job.to_string(), "by hand"] {
        assert!(top.contains(words), "no `{words}` in\n{top}");
    }
}

#[test]
fn a_stranger_learns_only_health_and_a_tenant_nothing_of_the_others() {
    let (cluster, _) = busy_cluster();
    for (path, status) in
        [("/healthz", 200), ("/readyz", 200), ("/metrics", 401), ("/v1/overview", 401)]
    {
        assert_eq!(request(&cluster, "GET", path, "guess").0, status, "{path}");
    }
    until("there are samples", || {
        cluster.client().overview(0.0).unwrap().shares.iter().any(|it| !it.tenants.is_empty())
    });
    let token = cluster.client().new_token("default").unwrap();
    for path in ["/metrics", "/v1/overview"] {
        assert!(request(&cluster, "GET", path, &cluster.config().token).1.contains("marrow"));
        let (status, body) = request(&cluster, "GET", path, &token);
        assert!(status == 200 && !body.contains("marrow"), "{body}");
    }
    let tenant = Client::new(&Config { token, ..cluster.config().clone() }).unwrap();
    assert_eq!(tenant.overview(0.0).unwrap().nodes.len(), 2);
}

#[test]
fn the_openapi_description_has_every_documented_route_and_each_is_served() {
    let cluster = TestCluster::start(1);
    let (_, text) = request(&cluster, "GET", "/openapi.json", "");
    let api: Value = serde_json::from_str(&text).unwrap();
    for (path, operations) in api["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let (status, _) =
                request(&cluster, &method.to_uppercase(), &path.replace(['{', '}'], ""), "");
            assert_eq!(
                status,
                if operation["security"].is_array() { 200 } else { 401 },
                "{method} {path}"
            );
        }
    }
    for reference in text.split("\"#").skip(1) {
        assert!(api.pointer(reference.split('"').next().unwrap()).is_some(), "{reference:.60}");
    }
    let documented =
        fs::read_to_string(crate::support::programs::repository().join("docs/API.md")).unwrap();
    let routes =
        documented.lines().filter_map(|line| line.strip_prefix("| `")?.split(['`', '?']).next());
    for (method, path) in routes.filter_map(|route| route.split_once(" /v1")) {
        assert!(
            api["paths"][format!("/v1{path}")][method.to_lowercase()].is_object(),
            "{method} {path}"
        );
    }
}

#[test]
fn chromium_shows_the_dashboard_and_takes_no_tenants_word_for_markup() {
    let (cluster, job) = busy_cluster();
    let sly = cluster.path("<img src=x>");
    fs::copy(behave(), &sly).unwrap();
    cluster.submit(&launch(&sly, 1, &["idle"]));
    let label = Some("<i>sweep</i>".into());
    let batch = Batch { label, array: Some("0-2%1".into()), ..Batch::default() };
    let script = ["-c", "echo \"<u>task $TIDEWATER_INDEX\"; exit $TIDEWATER_INDEX"];
    let array = cluster.submit(&Launch { batch, ..launch(Path::new("/bin/sh"), 1, &script) });
    let batch = Batch { after: vec![job.to_string()], ..Batch::default() };
    cluster.submit(&Launch { batch, ..Launch::new(behave()) });
    cluster.ended(array);
    let link = cluster.tidewater("dashboard").ok();

    let show = |place: &str, sign: &str| {
        eventually("the page is drawn", || {
            let mut browser = Command::new("chromium");
            browser.args([
                "--headless",
                "--no-sandbox",
                "--disable-background-networking",
                "--disable-gpu",
            ]);
            browser.args([
                "--ignore-certificate-errors",
                "--virtual-time-budget=500",
                "--dump-dom",
            ]);
            browser.arg(format!("--user-data-dir={}", cluster.path("browser").display()));
            let page = browser
                .arg(format!("{}{place}", link.trim()))
                .output()
                .expect("chromium is installed")
                .stdout;
            String::from_utf8(page).ok().filter(|page| page.contains(sign))
        })
    };

    let check = |page: String, all: &[&str]| {
        all.iter().for_each(|words| assert!(page.contains(words), "no `{words}` in\n{page}"));
    };

    let (name, queued) = ("&lt;i&gt;sweep", format!("it starts after job {job}"));
    check(
        show("", "<polygon"),
        &["2 of 2", &format!("#job={job}"), "by hand", "&lt;img src=x&gt;", name, &queued],
    );
    let page = show(&format!("&job={array}"), "&lt;u&gt;task 2");
    check(
        page,
        &[name, "2 of 3 tasks failed", "CPU time", "sh -c 'echo", &format!("#job={array}_1")],
    );
    let page = show(&format!("&job={array}_1"), "&lt;u&gt;task 1");
    assert!(!page.contains("task 2"), "{page}");
    check(page, &["exited with status 1", "its array"]);
}
