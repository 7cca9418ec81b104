//! Submits one line's job, sees it to its end, and judges it.

use super::{Stage, bystander::Placements, kind::Kind, native::fields};
use crate::{
    scenario::JobKind,
    trace::{Demand, Job, Outcome, Span, Trace},
};
use anyhow::{Result, bail};
use std::time::Duration;
use tidewater_client::{Error, fresh_key};
use tidewater_model::{
    JobId,
    api::{JobInfo, JobState, Submit},
};

const HTTP_CONFLICT: u16 = 409;
const POLL_S: f64 = 0.5;

/// One submission in the timeline, with its resubmissions.
pub(super) struct Submitter<'a> {
    pub stage: &'a Stage<'a>,
    pub tenant: usize,
    pub kind: &'a str,
    pub spike: bool,
    pub keep_until: Option<f64>,
}

/// Notes the demand of one job of a kind, for the parts of `whole` in which it is awake.
pub fn add_demand(trace: &mut Trace, (name, kind): (&str, &JobKind), whole: Demand) {
    let largest = trace.nodes.iter().map(|node| node.cpus).fold(0.0, f64::max);
    let whole = Demand {
        cpus: kind.demand_cpus(largest),
        free_threads: if kind.wants_cpus.is_some() || kind.run.cpus > 1 {
            0
        } else {
            kind.busy_threads()
        },
        extra_cpus: kind.run.cpus - 1,
        coupled_cpus: trace.coupled.iter().find(|it| it.kind == name).map(|it| it.demand_cpus()),
        ..whole
    };
    let Span { from, until } = whole.during;
    if let Some(every_s) = kind.dwindles_s {
        let threads = kind.busy_threads();
        let each = (1..=threads).map(|nth| Demand {
            during: Span {
                from,
                until: if nth < threads { until.min(from + nth as f64 * every_s) } else { until },
            },
            cpus: whole.cpus / threads as f64,
            free_threads: whole.free_threads / threads,
            ..whole
        });
        return trace.demands.extend(each);
    }
    let awake_s = kind.naps_s.unwrap_or(until - from);
    let wakings = std::iter::successors(Some(from), |from| Some(from + 2.0 * awake_s));
    trace.demands.extend(
        wakings.take_while(|&from| from < until).map(|from| Demand {
            during: Span { from, until: until.min(from + awake_s) },
            ..whole
        }),
    );
}

impl Submitter<'_> {
    pub fn run(&self, due_at: f64) {
        let recorder = self.stage.recorder;
        let (mut first, mut admitted) = (true, false);
        let mut ended_at = due_at;
        while first || self.keep_until.is_some_and(|until| recorder.now() < until) {
            first = false;
            let outcome;
            (outcome, ended_at) = self.run_once();
            admitted |= outcome != Outcome::Refused;
            if let Outcome::Wrong(why) = &outcome
                && !recorder.is_stopped()
            {
                recorder.note(format!("a job `{}` went wrong: {why}", self.kind));
            }
            let failed = matches!(outcome, Outcome::Refused | Outcome::Wrong(_));
            let pause_s = if failed && self.keep_until.is_some() { 1.0 } else { 0.0 };
            if !recorder.sleep_until(recorder.now() + pause_s) {
                break;
            }
        }
        // A job that is kept going wants CPU in the gaps between its copies as well.
        let during = Span { from: due_at, until: self.keep_until.unwrap_or(ended_at) };
        let demand = Demand { tenant: self.tenant, during, spike: self.spike, ..Demand::default() };
        match admitted {
            true => add_demand(&mut recorder.trace(), (self.kind, &self.kind().spec), demand),
            false => recorder.trace().demands.push(demand),
        }
    }

    fn kind(&self) -> &Kind {
        &self.stage.kinds[self.kind].0
    }

    /// Returns how the job ended, and when.
    fn run_once(&self) -> (Outcome, f64) {
        let recorder = self.stage.recorder;
        let index = {
            let lived = Span { from: recorder.now(), until: f64::INFINITY };
            let jobs = &mut recorder.trace().jobs;
            let (kind, threads) = (self.kind.into(), self.kind().spec.run.threads);
            let (tenant, is_light) = (self.tenant, self.kind().spec.wants_cpus == Some(0.0));
            jobs.push(Job { tenant, kind, threads, is_light, lived, ..Job::default() });
            jobs.len() - 1
        };
        let outcome = self.follow(index).unwrap_or_else(|error| match error.downcast_ref() {
            Some(Error::Refused { status: HTTP_CONFLICT, .. }) => Outcome::Refused,
            _ => Outcome::Wrong(format!("{error:#}")),
        });
        let job = &mut recorder.trace().jobs[index];
        job.lived.until = job.lived.until.min(recorder.now());
        job.outcome = outcome.clone();
        (outcome, job.lived.until)
    }

    fn follow(&self, index: usize) -> Result<Outcome> {
        let (client, recorder) = (self.stage.client, self.stage.recorder);
        let id = self.submit()?;
        recorder.name_job(id, index, self.tenant);
        let mut placements = Placements::default();
        let info = self.wait(id, index, &mut placements)?;
        {
            let (job, now) = (&mut recorder.trace().jobs[index], recorder.now());
            job.lived.until = now;
            job.add_progress(now, info.progress);
            // Threads that never ran have waited at least this long.
            job.running_at = job.running_at.or(self.kind().spec.reports_start.then_some(now));
        }
        match info.state {
            JobState::Succeeded => {}
            JobState::Cancelled if self.has_answered(id) => {}
            JobState::Cancelled if self.is_over() => return Ok(Outcome::Cancelled),
            JobState::Cancelled => bail!("it had not ended when the run did"),
            _ => bail!("it failed: {}", info.reason.as_deref().unwrap_or("no reason was given")),
        }
        let stdout = String::from_utf8_lossy(&client.output(id)?.stdout).into_owned();
        recorder.trace().jobs[index].worth_cpu_s = self.kind().worth_cpu_s(&stdout);
        if let Some(kind) = self.kind().spec.bystander {
            let trips = placements.trips(kind, &stdout, self.stage.began_at);
            recorder.trace().trips.extend(trips);
        }
        Ok(self.kind().judge(&stdout))
    }

    fn submit(&self) -> Result<JobId> {
        let client = self.stage.client;
        let Some(chosen) = &self.kind().spec.start_on else {
            return Ok(client.submit(&self.submission()?)?.id);
        };
        let others = || self.stage.nodes.iter().filter(|(_, number)| !chosen.contains(number));
        let submit_and_place = || {
            others().try_for_each(|(name, _)| client.drain(name, Duration::ZERO).map(drop))?;
            let id = client.submit(&self.submission()?)?.id;
            client.wait_for(id, Duration::from_secs_f64(POLL_S))?;
            Ok(id)
        };
        let placed = submit_and_place();
        others().try_for_each(|(name, _)| client.undrain(name))?;
        placed
    }

    fn submission(&self) -> Result<Submit> {
        let stage = self.stage;
        let unix = |at: f64| format!("{:.3}", stage.began_at + at);
        let blanks = [
            ("now", unix(stage.recorder.now())),
            ("end", unix(stage.end_s)),
            ("threads", self.kind().spec.run.threads.to_string()),
        ];
        Ok(Submit {
            key: fresh_key(),
            tenant: Some(stage.recorder.trace().tenants[self.tenant].name.clone()),
            args: stage.workshop.words(&self.kind().spec.run.args, &blanks)?,
            ..stage.kinds[self.kind].1.clone()
        })
    }

    /// Whether a job that lingers has said all that it will.
    fn has_answered(&self, id: JobId) -> bool {
        let answered =
            |stdout: &[u8]| fields(&String::from_utf8_lossy(stdout), "answer").next().is_some();
        self.kind().spec.lingers
            && self.stage.client.output(id).is_ok_and(|it| answered(&it.stdout))
    }

    fn is_over(&self) -> bool {
        self.keep_until.is_some_and(|until| self.stage.recorder.now() >= until)
    }

    fn wait(&self, id: JobId, index: usize, placements: &mut Placements) -> Result<JobInfo> {
        let (stage, spec) = (self.stage, &self.kind().spec);
        let give_up_at = self.keep_until.map_or(stage.limit_s, |until| until.min(stage.limit_s));
        let mut to_spread = spec.spread;
        loop {
            let left_s = give_up_at - stage.recorder.now();
            if left_s <= 0.0 || stage.recorder.is_stopped() || self.has_answered(id) {
                return Ok(stage.client.cancel(id)?);
            }
            let info = stage.client.wait_for(id, Duration::from_secs_f64(left_s.min(POLL_S)))?;
            if info.state.has_ended() {
                return Ok(info);
            }
            if spec.reports_start && info.progress >= info.ranks {
                stage.recorder.trace().jobs[index].running_at.get_or_insert(stage.recorder.now());
            }
            if to_spread && info.state == JobState::Running {
                to_spread = false;
                self.spread(id);
            }
            if spec.bystander.is_some() {
                placements.look(stage, id);
            }
        }
    }

    fn spread(&self, id: JobId) {
        let stage = self.stage;
        let nodes = stage.recorder.trace().nodes.clone();
        for (first, node) in nodes.iter().enumerate() {
            let ranks = (first as u64..self.kind().launch.ranks).step_by(nodes.len()).collect();
            if let Err(error) = stage.client.move_threads(id, &node.name, Some(ranks)) {
                stage.recorder.note(format!("`{}` is not fully spread: {error}", self.kind));
            }
        }
    }
}
