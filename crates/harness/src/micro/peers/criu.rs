//! A process is moved by CRIU, timed from asking until it runs again.
//!
//! CRIU has the best case: its pages cross loopback without TLS, and its images stay in memory.

use super::{compile, moves, stdout};
use crate::micro::{Bench, Results, rig::timed};
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::{
    io,
    net::TcpListener,
    path::Path,
    process::{Command, Stdio},
};
use tempfile::TempDir;

const REMEDY: &str = "this needs root, and a `criu` on PATH that passes `criu check`";

pub fn moves(bench: &Bench, results: &mut Results) -> Result<()> {
    stdout(Command::new("criu").arg("check")).context(REMEDY)?;
    let program = compile(Command::new("cc"), "hold.c", "hold")?;
    let rig = bench.rig(2, 2.0)?;
    for (name, kib) in moves::SIZES {
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        for _ in 0..moves::REPEATS {
            ours.push(moves::cold_ms(bench, &rig, kib)?);
            theirs.push(move_ms(&program, kib)?);
        }
        results.compare(&format!("cold_move_{name}"), "ms", &ours, "criu", &theirs);
    }
    Ok(())
}

fn move_ms(program: &Path, kib: usize) -> Result<f64> {
    let images = TempDir::new_in("/dev/shm")?;
    let criu = |words: String| {
        // A daemon would keep a pipe open, so only the status is read.
        let mut command = Command::new("criu");
        command.args(words.split(' ')).arg("--images-dir").arg(images.path());
        ensure!(command.status()?.success(), "{command:?} failed");
        Ok(())
    };
    let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
    let server = format!("--address 127.0.0.1 --port {port}");

    let mut command = Command::new(program);
    command.arg(kib.to_string()).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut process = command.spawn()?;
    io::read_to_string(process.stdout.take().context("the output is piped")?)?;
    let (id, pid) = (process.id(), Pid::from_child(&process));

    let moved = criu(format!("page-server --daemon {server}")).and_then(|()| {
        timed(|| {
            criu(format!("dump --tree {id} --page-server {server}"))?;
            process.wait()?;
            criu("restore --restore-detached --restore-sibling".into())
        })
    });
    let (seconds, ()) = moved.inspect_err(|_| drop(process.kill()))?;

    // The restored process has the same id, and is this one's child too.
    kill_process(pid, Signal::USR1)?;
    let status = waitpid(Some(pid), WaitOptions::empty())?.and_then(|it| it.1.exit_status());
    ensure!(status == Some(0), "CRIU changed the heap");
    Ok(1e3 * seconds)
}
