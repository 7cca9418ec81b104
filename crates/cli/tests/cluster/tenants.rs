//! Tenants, their tokens and their quotas, from the command line.

use crate::support::{
    TestCluster,
    command::{Ran, Running},
    programs::behave,
    until,
};
use std::fs;
use tidewater_client::Config;

/// Runs a command with the config in the file `NAME.toml`.
fn as_user(cluster: &TestCluster, name: &str, words: &str) -> Ran {
    let config = cluster.path(&format!("{name}.toml"));
    Running::tidewater(&cluster.path(""), Some(&config), words).finish()
}

fn add(cluster: &TestCluster, name: &str, options: &str) {
    cluster.tidewater(&format!("tenant add {name} {options}")).ok();
    let config = cluster.tidewater(&format!("tenant token {name} --config")).ok();
    fs::write(cluster.path(&format!("{name}.toml")), config).unwrap();
}

#[test]
fn a_tenant_can_be_added_changed_and_removed() {
    let cluster = TestCluster::start(1);
    let find = |listing: &str, key: &str| {
        cluster.tidewater(listing).json().into_iter().find(|row| row[key] == "marrow")
    };
    cluster.tidewater("tenant add marrow --weight 2 --max-threads 10 --max-memory 1GiB").ok();
    cluster.tidewater("tenant add marrow --weight 5").refused(&["marrow"]);
    cluster.tidewater("tenant set marrow --weight 3 --max-threads unlimited").ok();

    let tenant = find("tenant list --json", "name").unwrap();
    assert_eq!((&tenant["weight"], &tenant["max_memory_bytes"]), (&3.0.into(), &(1 << 30).into()));
    assert!(tenant["max_threads"].is_null());
    let share = find("share --json", "tenant").unwrap();
    assert!(share["weight"] == 3.0 && share["entitled_cpus"].is_f64() && share["used_cpus"] == 0.0);

    cluster.tidewater("tenant remove marrow").ok();
    assert_eq!(find("tenant list --json", "name"), None);
    cluster
        .tidewater(&format!("run --tenant marrow '{}'", behave().display()))
        .refused(&["marrow"]);
}

#[test]
fn a_job_beyond_quota_is_refused_with_the_numbers_and_freed_quota_can_be_used_again() {
    let cluster = TestCluster::start(2);
    add(&cluster, "small", "--max-threads 10");
    let run =
        |n| as_user(&cluster, "small", &format!("run -d -n {n} '{}' idle", behave().display()));

    let first = run(7).job();
    run(4).refused(&["small", "4", "3"]);
    cluster.tidewater("tenant remove small").refused(&["small"]);
    as_user(&cluster, "small", &format!("cancel {first}")).ok();
    until("the quota is free", || run(10).status == Some(0));
}

#[test]
fn a_token_reaches_only_its_tenants_jobs_and_can_be_revoked() {
    let cluster = TestCluster::start(2);
    add(&cluster, "owner", "");
    add(&cluster, "snoop", "");
    let run = format!("run -d '{}' spin", behave().display());
    let job = as_user(&cluster, "owner", &run).job();

    assert!(as_user(&cluster, "snoop", "jobs --json").json().is_empty());
    for verb in ["logs", "wait", "cancel", "threads", "fetch", "move --to node-0"] {
        as_user(&cluster, "snoop", &format!("{verb} {job}")).refused(&[]);
    }
    let as_owner = format!("{run} --tenant owner");
    for words in ["drain node-0", "tenant token owner", "tenant set snoop --weight 9", &as_owner] {
        as_user(&cluster, "snoop", words).refused(&[]);
    }

    cluster.tidewater("tenant revoke owner").ok();
    as_user(&cluster, "owner", "jobs").refused(&["token"]);
    as_user(&cluster, "owner", &run).refused(&["token"]);
    cluster.running(job);
}

#[test]
fn a_client_believes_no_controller_that_its_authority_did_not_certify() {
    let cluster = TestCluster::start(1);
    cluster.tidewater("certs init").ok();
    let url = &cluster.config().controllers[0];
    fs::write(cluster.path("other.toml"), cluster.tidewater(&format!("certs config {url}")).ok())
        .unwrap();
    let other = Config::load(&cluster.path("other.toml")).unwrap();
    let mixed = Config { ca: other.ca, ..cluster.config().clone() };
    fs::write(cluster.path("mixed.toml"), mixed.to_toml()).unwrap();

    as_user(&cluster, "mixed", "nodes").refused(&["certificate"]);
}
