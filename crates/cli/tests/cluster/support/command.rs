//! Runs the command line as a script would.

use super::{TIDEWATER, eventually};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    fmt, fs,
    path::Path,
    process::{Child, Command, Stdio},
};
use tempfile::NamedTempFile;
use tidewater_client::CONFIG_VARIABLE;
use tidewater_model::{JobId, api::STATUS_TIDEWATER_FAILED};

/// A command in the background. Dropping it kills it.
pub struct Running {
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Running {
    /// `words` are split at spaces, except inside single quotes.
    pub fn tidewater(dir: &Path, config: Option<&Path>, words: &str) -> Self {
        Self::reading(Stdio::null(), dir, config, words)
    }

    pub fn reading(stdin: Stdio, dir: &Path, config: Option<&Path>, words: &str) -> Self {
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let mut command = Command::new(TIDEWATER);
        for (index, part) in words.split('\'').enumerate() {
            match index % 2 {
                0 => command.args(part.split_whitespace()),
                _ => command.arg(part),
            };
        }
        command.current_dir(dir).env_remove(CONFIG_VARIABLE).stdin(stdin);
        command.envs(config.map(|config| (CONFIG_VARIABLE, config)));
        command.stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap());
        Self { child: command.spawn().unwrap(), stdout, stderr }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn stdout(&self) -> Vec<u8> {
        fs::read(&self.stdout).unwrap()
    }

    pub fn stderr(&self) -> Vec<u8> {
        fs::read(&self.stderr).unwrap()
    }

    #[track_caller]
    pub fn assert_alive(&mut self) {
        let status = self.child.try_wait().unwrap();
        assert_eq!(status, None, "{}", String::from_utf8_lossy(&self.stderr()));
    }

    #[track_caller]
    pub fn finish(&mut self) -> Ran {
        let status = eventually("the command ends", || self.child.try_wait().unwrap());
        let signal = std::os::unix::process::ExitStatusExt::signal(&status);
        Ran { status: status.code(), signal, stdout: self.stdout(), stderr: self.stderr() }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        // Both fail only if it is gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// A command that has ended.
pub struct Ran {
    /// `None` if a signal ended it.
    pub status: Option<i32>,
    pub signal: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: Vec<u8>,
}

impl Ran {
    /// Its standard output, given that it succeeded.
    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.status, Some(0), "{self:?}");
        String::from_utf8(self.stdout).unwrap()
    }

    #[track_caller]
    pub fn json(self) -> Vec<Value> {
        serde_json::from_str(&self.ok()).unwrap()
    }

    /// The id that `run --detach` printed, alone on its line.
    #[track_caller]
    pub fn job(self) -> JobId {
        self.ok().strip_suffix('\n').unwrap().parse().unwrap()
    }

    /// Asserts the status, and that standard error has each of the words, in either case.
    #[track_caller]
    pub fn failed(self, status: u8, words: &[&str]) -> Self {
        assert_eq!(self.status, Some(status.into()), "{self:?}");
        let stderr = String::from_utf8_lossy(&self.stderr).to_lowercase();
        for word in words {
            assert!(stderr.contains(&word.to_lowercase()), "no `{word}` in {self:?}");
        }
        self
    }

    /// Asserts that Tidewater itself refused, with each of the words.
    #[track_caller]
    pub fn refused(self, words: &[&str]) {
        assert_eq!(self.failed(STATUS_TIDEWATER_FAILED, words).stdout, b"");
    }
}

impl fmt::Debug for Ran {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [stdout, stderr] =
            [&self.stdout, &self.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        write!(f, "status {:?}\nstdout: {stdout:.2000}\nstderr: {stderr:.2000}", self.status)
    }
}
