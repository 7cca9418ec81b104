//! Namespaces of the harness's own, in which it may cut wires and mount disks.
//!
//! Invariant: they go when the harness does, so the machine's own firewall and mounts are never touched.

use anyhow::{Context, Result, ensure};
use std::{env, os::unix::process::CommandExt, process::Command};

const ENCLOSED_VARIABLE: &str = "TIDEWATER_FAULTS_ENCLOSED";
/// Each process runs in a group of its own, by which the firewall knows whose a connection is.
pub const FIRST_GROUP: usize = 47_000;

/// Starts this program again in namespaces of its own. It returns if that is done, or impossible.
pub fn enter() -> Result<()> {
    let can = |program: &str, args: &[&str]| run(program, args).is_ok();
    if is_entered() {
        return run("ip", &["link", "set", "lo", "up"]);
    } else if !can(
        "unshare",
        &["--net", "--mount", "setpriv", "--regid=1", "--clear-groups", "true"],
    ) || !can(
        "unshare",
        &["--net", "nft", "add table ip t; add chain ip t c; add rule ip t c ct mark 1"],
    ) {
        return Ok(());
    }
    let mut again = Command::new("unshare");
    again.args(["--net", "--mount"]).arg(env::current_exe()?).args(env::args_os().skip(1));
    Err(again.env(ENCLOSED_VARIABLE, "1").exec().into())
}

pub fn is_entered() -> bool {
    env::var_os(ENCLOSED_VARIABLE).is_some()
}

/// The words that run a command in this group.
pub fn in_group(group: usize) -> [String; 4] {
    ["setpriv", "--clear-groups", "--pdeathsig=keep", &format!("--regid={group}")].map(String::from)
}

pub fn run(program: &str, args: &[&str]) -> Result<()> {
    let output = Command::new(program).args(args).output();
    let output = output.with_context(|| format!("cannot run `{program}`"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{program}` said: {}", complaint.trim());
    Ok(())
}
