//! Runs a program with no cluster, for its right answer and the CPU time that its work costs.

use anyhow::{Context, Result, ensure};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use std::{
    path::Path,
    process::{Command, Stdio},
    str::FromStr,
};

#[derive(Clone, Debug)]
pub struct Native {
    pub answer: Option<String>,
    /// Of one copy.
    pub cpu_s: f64,
    /// If the program counts its work: the cost of a unit, leaving out its setting up.
    pub cpu_s_per_unit: Option<f64>,
}

impl Native {
    /// What a job's worth is in proportion to.
    pub fn cost(&self) -> f64 {
        self.cpu_s_per_unit.unwrap_or(self.cpu_s)
    }
}

/// Runs several copies at once, so that the processors are as loaded as the cluster will load
/// them. No other child of this process may end meanwhile, or its CPU time would be counted.
pub fn run(program: &Path, args: &[String], folder: &Path, copies: usize) -> Result<Native> {
    let before_s = children_cpu_s()?;
    let mut command = Command::new(program);
    command.args(args).current_dir(folder).stdin(Stdio::null());
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let shown = format!("`{} {}`", program.display(), args.join(" "));
    let children: Vec<_> = (0..copies).map(|_| command.spawn()).collect();
    let outputs: Vec<_> = children.into_iter().map(|child| child?.wait_with_output()).collect();

    let mut printed = Vec::new();
    for output in outputs {
        let output = output.with_context(|| format!("cannot run {shown}"))?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{shown} failed ({}): {}", output.status, stderr.trim());
        printed.push(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let answer = field(&printed[0], "answer");
    ensure!(
        printed.iter().all(|text| field::<String>(text, "answer") == answer),
        "{shown} does not always give the same answer, so nothing can be checked against it"
    );
    let total = |key| printed.iter().map(|text| field::<f64>(text, key)).sum::<Option<f64>>();
    Ok(Native {
        answer,
        cpu_s: (children_cpu_s()? - before_s) / copies as f64,
        cpu_s_per_unit: total("work_cpu_s").zip(total("work")).map(|(cpu_s, units)| cpu_s / units),
    })
}

/// What follows `key` and a space, on each line that begins so.
pub fn fields<'a>(text: &'a str, key: &str) -> impl Iterator<Item = &'a str> {
    text.lines().filter_map(move |line| Some(line.strip_prefix(key)?.strip_prefix(' ')?.trim()))
}

pub fn field<T: FromStr>(text: &str, key: &str) -> Option<T> {
    fields(text, key).next()?.parse().ok()
}

fn children_cpu_s() -> Result<f64> {
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
    Ok((usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6)
}
