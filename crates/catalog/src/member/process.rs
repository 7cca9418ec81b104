//! Finds and starts the etcd program. It cannot outlive the thread that starts it, so it can never
//! run unsupervised.

use super::{Args, disk::Disk};
use anyhow::{Context, Result, ensure};
use rustix::process::{self, Signal};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Output, Stdio};
use std::{env, path::PathBuf};
use tidewater_model::api::CONTROLLER_NAME;
use tidewater_transport::Credentials;
use tokio::process::{Child, Command};

/// An election starts 400 to 800 ms after the last word from a leader.
const TUNING: [&str; 10] = [
    "--heartbeat-interval=40",
    "--election-timeout=400",
    "--pre-vote",
    // etcd keeps this many entries in memory, and one of ours can be large.
    "--snapshot-count=2000",
    // 8 GiB. A fold needs the old snapshot, the log and the new snapshot at once.
    "--quota-backend-bytes=8589934592",
    // Files of 64 MB. Any that a restart would need are kept regardless.
    "--max-wals=2",
    // The supervisor has just seen a quorum; this would have it watched for five seconds first.
    "--strict-reconfig-check=false",
    "--enable-grpc-gateway=false",
    "--logger=zap",
    "--log-level=error",
];

/// The supervisor reads and edits etcd's log, whose format is private to etcd. Add a version only
/// when this crate's tests have passed on it. Never add 3.5.0 to 3.5.24, which can lose a confirmed
/// write or mishandle learners: see `journal/etcd-versions.md`.
const TESTED_VERSIONS: [&str; 2] = ["3.4.23", "3.5.30"];

/// `$TIDEWATER_ETCD`, or else `etcd` beside this program or on `PATH`, if it is a tested version.
pub fn find_etcd() -> Result<PathBuf> {
    let program = locate_etcd()?;
    let shown = program.display();
    let ask = || std::process::Command::new(&program).arg("--version").output();
    // One that is killed has said nothing about its version.
    let was_killed = |it: &Output| it.status.signal() == Some(Signal::KILL.as_raw());
    let said = ask().and_then(|said| if was_killed(&said) { ask() } else { Ok(said) });
    let said = said.with_context(|| format!("cannot run {shown}"))?.stdout;
    let said = String::from_utf8_lossy(&said);
    let version = said.lines().find_map(|line| line.strip_prefix("etcd Version: "));
    let version = version.unwrap_or("of an unknown version");
    ensure!(
        TESTED_VERSIONS.contains(&version),
        "{shown} is etcd {version}, and Tidewater edits etcd's log, so it runs only a version that \
         it was tested on: {}; install that one, and name it in TIDEWATER_ETCD",
        TESTED_VERSIONS.join(", ")
    );
    Ok(program)
}

fn locate_etcd() -> Result<PathBuf> {
    if let Some(named) = env::var_os("TIDEWATER_ETCD") {
        return Ok(named.into());
    }
    let beside = env::current_exe()?.with_file_name("etcd");
    let path = env::var_os("PATH").unwrap_or_default();
    let on_path = env::split_paths(&path).map(|dir| dir.join("etcd"));
    std::iter::once(beside).chain(on_path).find(|candidate| candidate.is_file()).context(
        "several controllers need etcd, which is neither on PATH nor beside this program; \
         install it (`apt install etcd-server`), or name it in TIDEWATER_ETCD",
    )
}

/// What etcd is told of its cluster. It listens only if it has no data yet.
#[derive(Clone)]
pub(super) enum Cluster {
    New,
    /// With the members that have these peer URLs.
    Existing(Vec<String>),
    /// Drops every other member, and serves on a port that no controller knows.
    Alone {
        data_dir: PathBuf,
        client_port: u16,
    },
}

pub(super) fn start(args: &Args, disk: &Disk, cluster: Cluster) -> Result<Child> {
    let me = &args.members[args.index];
    let (data_dir, client_port, alone) = match &cluster {
        Cluster::Alone { data_dir, client_port } => (data_dir.clone(), *client_port, true),
        _ => (disk.data_dir(), me.client_port, false),
    };
    let (state, peer_urls) = match cluster {
        Cluster::Alone { .. } => ("new", vec![me.peer_url()]),
        Cluster::New => ("new", args.members.iter().map(|member| member.peer_url()).collect()),
        Cluster::Existing(peer_urls) => ("existing", peer_urls),
    };
    let name = |peer_url: &str| peer_url.replace("https://", "");
    let members: Vec<_> = peer_urls.iter().map(|url| format!("{}={url}", name(url))).collect();

    let program = find_etcd()?;
    let mut command = Command::new(&program);
    command.args(TUNING).arg("--data-dir").arg(data_dir).args([
        format!("--force-new-cluster={alone}"),
        format!("--name={}", name(&me.peer_url())),
        format!("--initial-cluster={}", members.join(",")),
        format!("--initial-cluster-state={state}"),
        format!("--initial-advertise-peer-urls={}", me.peer_url()),
        format!("--advertise-client-urls={}", me.client_url()),
        format!("--listen-peer-urls=https://{}:{}", me.listen_ip(), me.peer_port),
        format!("--listen-client-urls=https://{}:{client_port}", me.listen_ip()),
        // A node's certificate is from the same authority, and must not open these ports.
        format!("--client-cert-allowed-hostname={CONTROLLER_NAME}"),
        format!("--peer-cert-allowed-hostname={CONTROLLER_NAME}"),
    ]);
    for side in ["--", "--peer-"] {
        let file = |name| args.credentials.join(name);
        command.arg(format!("{side}client-cert-auth"));
        command.arg(format!("{side}trusted-ca-file")).arg(file(Credentials::CA_FILE));
        command.arg(format!("{side}cert-file")).arg(file(Credentials::CERTIFICATE_FILE));
        command.arg(format!("{side}key-file")).arg(file(Credentials::KEY_FILE));
    }
    // The role is checked instead. As a flag, this would stop a release that has renamed it.
    command.env("ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION", "true");
    command.stdin(Stdio::null()).kill_on_drop(true);
    die_with_this_thread(command.as_std_mut());

    let child = command.spawn().with_context(|| format!("cannot run {}", program.display()))?;
    disk.note_pid(child.id().unwrap_or_default())?;
    Ok(child)
}

/// Has the kernel kill the child when the kernel thread that spawns it ends.
#[allow(unsafe_code)]
pub fn die_with_this_thread(command: &mut std::process::Command) {
    let parent = process::getpid();
    let arm = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        let orphaned = process::getppid() != Some(parent);
        if orphaned { Err(rustix::io::Errno::SRCH.into()) } else { Ok(()) }
    };
    // SAFETY: between fork and exec only async-signal-safe calls are allowed. The closure makes
    // two system calls, and neither locks nor allocates.
    unsafe { command.pre_exec(arm) };
}
