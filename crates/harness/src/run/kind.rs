//! A kind of job, ready to be submitted, and the rule by which its output is judged.

use super::{
    native::{Native, field, fields},
    workshop::Workshop,
};
use crate::{scenario::JobKind, trace::Outcome};
use anyhow::{Result, ensure};
use std::time::Duration;
use tidewater_client::Launch;

pub struct Kind {
    pub spec: JobKind,
    /// Lacks the tenant and the arguments.
    pub launch: Launch,
    native: Option<Native>,
    native_cpus: usize,
}

impl Kind {
    /// Does the native run, if there is one, on `cpus` processors.
    pub fn prepare(name: &str, spec: &JobKind, workshop: &Workshop, cpus: usize) -> Result<Self> {
        let run = &spec.run;
        let launch = Launch {
            inputs: run.inputs.iter().map(|input| workshop.find(input)).collect::<Result<_>>()?,
            remote_inputs: run.remote_inputs.clone(),
            output: run.output.clone(),
            with: run.with.clone(),
            ranks: run.threads as u64,
            cpus: run.cpus as u32,
            memory_cap_bytes: run.memory_mib.map(|mib| mib << 20),
            checkpoint_every: run.checkpoint_every_s()?.map(Duration::from_secs_f64),
            ..Launch::new(workshop.find(&run.program)?)
        };
        let mut kind = Self { spec: spec.clone(), launch, native: None, native_cpus: cpus };
        if spec.expect.native.is_some() {
            eprintln!("running `{name}` natively");
        }
        kind.native = kind.run_natively(workshop)?;
        let has_answer = kind.native.as_ref().is_none_or(|it| it.answer.is_some());
        ensure!(has_answer, "natively, `{name}` printed no line `answer …`");
        Ok(kind)
    }

    /// `None` if the scenario gives no way to.
    pub fn run_natively(&self, workshop: &Workshop) -> Result<Option<Native>> {
        let (run, cpus) = (&self.spec.run, self.native_cpus);
        let Some(line) = &self.spec.expect.native else { return Ok(None) };
        let blanks = [
            ("threads", run.threads.to_string()),
            ("cpus", cpus.to_string()),
            // A job that works until a deadline does the least that gives its answer.
            ("now", "0".into()),
            ("end", "0".into()),
        ];
        let line = line.replace("{args}", &run.args);
        let copies = if line.contains("{cpus}") { 1 } else { cpus };
        let args = workshop.words(&line, &blanks)?;
        workshop.run(&self.launch.program, &args, &self.launch.inputs, copies).map(Some)
    }

    /// That of its first native run, if its jobs' worth rests on it.
    pub fn native_cost(&self) -> Option<f64> {
        let is_fixed = self.spec.wants_cpus == Some(0.0) || self.spec.expect.native_cpu_s.is_some();
        self.native.as_ref().map(Native::cost).filter(|&cost| cost > 0.0 && !is_fixed)
    }

    /// Judges a job that succeeded. It must print one answer, and that exactly once.
    pub fn judge(&self, stdout: &str) -> Outcome {
        let native = self.native.as_ref().and_then(|native| native.answer.as_deref());
        let expected: Vec<_> =
            self.spec.expect.answer.as_deref().into_iter().chain(native).collect();
        let answers: Vec<_> = fields(stdout, "answer").collect();
        // Every thread may print it, but a repeat beyond that is output that came twice.
        let plausible = answers.len() == 1 || answers.len() == self.spec.run.threads;
        let right = answers.iter().all(|answer| expected.iter().all(|it| it == answer));
        match expected.first() {
            None => Outcome::Unchecked,
            Some(_) if plausible && right => Outcome::Right,
            Some(expected) => {
                let first: Vec<_> = answers.iter().take(3).collect();
                Outcome::Wrong(format!(
                    "expected {expected}, got {} answers: {first:?}",
                    answers.len()
                ))
            }
        }
    }

    /// The native CPU time of the work of a job that printed this.
    pub fn worth_cpu_s(&self, stdout: &str) -> Option<f64> {
        if self.spec.wants_cpus == Some(0.0) {
            return Some(0.0);
        }
        self.spec.expect.native_cpu_s.or_else(|| {
            let native = self.native.as_ref()?;
            match native.cpu_s_per_unit {
                Some(cost) => Some(cost * field::<f64>(stdout, "work")?),
                None => Some(native.cpu_s),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_expected_answer_given_once_is_right() {
        let spec = "run = { program = 'p', threads = 3 }\nexpect = { answer = '42' }";
        let kind = Kind {
            spec: toml::from_str(spec).unwrap(),
            launch: Launch::new("p"),
            native: None,
            native_cpus: 1,
        };
        assert_eq!(kind.judge("hello\nanswer 42\n"), Outcome::Right);
        for wrong in ["", "answer 43\n", "answer 421\n", "answer 42\nanswer 42\n", "answers 42\n"] {
            assert!(matches!(kind.judge(wrong), Outcome::Wrong(_)), "{wrong}");
        }
    }
}
