//! Checks a request for a job, makes its files safe, and has it admitted.

use super::Caller;
use super::blobs::{keep_again, store_error};
use crate::error::{Error, Result};
use crate::records::Terms;
use crate::state::{Admission, Scope, State};
use crate::store::Store;
use axum::Json;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::Recovery;
use tidewater_model::api::{Batch, JobInfo, Submit};
use tidewater_model::units::Size;
use tidewater_model::{
    Array, Extent, INPUT_SPACE, Input, JobId, JobRef, JobSpec, PAGE_BYTES, image,
};
use tidewater_protocol::job_recovery::MOST_RANKS;
use tidewater_sabotage::{Bug, Step, planted, reach};
use tidewater_worker::program::{self, Footprint, HEAD_BYTES};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

/// A job's description is one record of the catalog, and goes to every node that runs it.
const MOST_DESCRIPTION_BYTES: usize = 256 << 10;
const LONGEST_NAME_BYTES: usize = 255;
/// Linux opens no longer path.
const LONGEST_INPUT_NAME_BYTES: usize = 4096;
/// Enough for such a path with every byte escaped.
const LONGEST_URL_BYTES: usize = 16 << 10;
const MOST_DEPENDENCIES: usize = 1000;
const MOST_PROGRAM_BYTES: u64 = 2 << 30;
/// How long to hold a request while the free quota is found out. The client then asks again.
const PATIENCE: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(5);

pub async fn submit(caller: Caller, Json(submit): Json<Submit>) -> Result<Json<JobInfo>> {
    check(&submit).map_err(Error::Invalid)?;
    let mut terms = terms_of(&submit.batch).map_err(Error::Invalid)?;
    let find = |state: &mut State| {
        let tenant = state.tenant_for(caller.scope, submit.tenant.as_deref())?;
        Ok((tenant, state.submitted(tenant, &submit.key).map(|job| state.job(job))))
    };
    let tenant = match caller.prepare(async |it| it.decide(find).await?).await? {
        (_, Some(earlier)) => return caller.decide(|_| Json(earlier)).await,
        (tenant, None) => tenant,
    };
    let after = match &submit.batch.after[..] {
        [] => Vec::new(),
        names => caller.decide(|state| find_all(state, caller.scope, names)).await??,
    };
    let asked = terms.origin.clone();
    if let Some(origin) = terms.origin.as_mut().filter(|it| !it.earlier.is_empty()) {
        let allowed = |state: &mut State| {
            state.allowed_earlier(Scope::Tenant(tenant), &after, &origin.earlier)
        };
        std::sync::Arc::make_mut(origin).earlier = caller.decide(allowed).await?;
    }
    let queues = submit.batch.queue || terms.array.is_some() || !after.is_empty();
    let stores = super::stores::check(&caller, tenant, &submit.stores, !after.is_empty()).await?;
    let queues = queues || stores.as_ref().is_some_and(|it| it.listed.is_none());
    let digests = [submit.program].into_iter().chain(submit.inputs.iter().map(|it| it.digest));
    let digests = Vec::from_iter(digests);
    let sizes = caller.prepare(async |it| keep_again(&it, Some(tenant), &digests).await).await?;
    let footprint = inspect(&caller.leader.store, &submit, sizes[0])?;
    let key = if planted(Bug::SkipSubmissionDedup) {
        rand::random::<u64>().to_string()
    } else {
        submit.key.clone()
    };
    let one_cpu_kind = submit.one_cpu_kind;
    let reserve_bytes = submit.batch.reserve_bytes.map_or(0, |it| it - it % PAGE_BYTES);
    let spec = specify(submit, footprint, &sizes[1..])?;
    let admission = Admission {
        tenant,
        key,
        spec,
        footprint,
        reserve_bytes,
        seed: rand::random(),
        one_cpu_kind,
        terms,
        queues,
        after,
        stores,
    };

    let deadline = Instant::now() + PATIENCE;
    loop {
        let has_waited = Instant::now() >= deadline;
        let admitted = caller.decide(|state| {
            let is_new = state.submitted(tenant, &admission.key).is_none();
            if is_new {
                // One may have been removed meanwhile, and with it the record of how it ended.
                let ids = Vec::from_iter(admission.after.iter().map(JobId::to_string));
                find_all(state, caller.scope, &ids)?;
                if let Some(origin) = &asked {
                    state.check_earlier_files_exist(&admission.after, origin)?;
                }
            }
            if caller.scope != Scope::Admin && is_new {
                state.check_records(
                    tenant,
                    1,
                    admission.spec.description_bytes()
                        + admission.terms.task_record_bytes()
                        + admission.stores.as_ref().map_or(0, |it| it.record_bytes()),
                )?;
            }
            let job = state.admit(&admission, has_waited)?;
            state.end_preparation(caller.scope.tenant(), &digests);
            state.end_preparation(Some(tenant), &digests);
            state.settle();
            Ok(state.job(job))
        });
        match admitted.await? {
            Err(Error::Unavailable(_)) if !has_waited => sleep(ASK_EVERY).await,
            outcome => return outcome.map(Json).inspect(|_| reach(Step::Admitted)),
        }
    }
}

fn terms_of(batch: &Batch) -> Result<Terms, String> {
    let is_plain = |it: &String| {
        (1..=LONGEST_NAME_BYTES).contains(&it.len()) && !it.contains(char::is_control)
    };
    if !batch.label.as_ref().is_none_or(is_plain) {
        return Err(format!(
            "a job's name is 1 to {LONGEST_NAME_BYTES} bytes, with no control character"
        ));
    } else if batch.after.len() > MOST_DEPENDENCIES {
        return Err(format!(
            "a job waits for at most {MOST_DEPENDENCIES} others; make those an array"
        ));
    }
    let array = batch.array.as_deref().map(str::parse::<Array>).transpose();
    let time_limit = batch.time_limit_s.map(|seconds| {
        period(seconds)
            .ok_or(format!("a time limit of {seconds} s is out of range; leave it out for none"))
    });
    Ok(Terms {
        label: batch.label.clone(),
        array: array.map_err(|bad| format!("the array cannot be run: {bad}"))?,
        time_limit: time_limit.transpose()?,
        origin: batch.origin.clone().map(Into::into),
        is_attached: batch.attached,
    })
}

fn period(seconds: f64) -> Option<Duration> {
    Duration::try_from_secs_f64(seconds).ok().filter(|it| seconds < 1e9 && !it.is_zero())
}

fn find_all(state: &State, scope: Scope, names: &[String]) -> Result<Vec<JobId>> {
    let find = |name: &String| match state.find(scope, name)? {
        JobRef { job, task: None } => Ok(job),
        JobRef { job, .. } => Err(Error::Invalid(format!(
            "a job can wait only for a whole array; write --after {job}"
        ))),
    };
    names.iter().map(find).collect()
}

fn check(submit: &Submit) -> Result<(), String> {
    let env = submit.env.iter().flat_map(|(name, value)| [name, value]);
    let remote_names = submit.stores.inputs.iter().map(|input| &input.name);
    let names = submit.inputs.iter().map(|input| &input.name).chain(remote_names);
    let texts =
        [&submit.key, &submit.name].into_iter().chain(&submit.args).chain(env).chain(names.clone());
    let bytes = texts.clone().map(|text| text.len() + 2).sum::<usize>()
        + 40 * submit.inputs.len()
        + submit.stores.urls().map(|url| url.to_string().len()).sum::<usize>();
    if submit.ranks == 0 {
        return Err("a job needs at least one thread; raise -n".into());
    } else if submit.cpus == 0 {
        return Err("a rank needs at least one CPU; raise --cpus".into());
    } else if submit.cpus > 1 && (submit.ranks > 1 || submit.recovery == Some(Recovery::Job)) {
        return Err(
            "--cpus is for a job of one rank, so it goes with neither -n nor `--recovery job`; \
                    give independent ranks as --array, or run a rank for each core"
                .into(),
        );
    } else if submit.key.is_empty() || submit.name.is_empty() {
        return Err("a job needs a name, and a key that its retries share".into());
    } else if submit.key.len().max(submit.name.len()) > LONGEST_NAME_BYTES {
        return Err(format!(
            "a job's name and its key are at most {LONGEST_NAME_BYTES} bytes each"
        ));
    } else if bytes > MOST_DESCRIPTION_BYTES {
        return Err(format!(
            "the job's arguments, environment and input names take {}, and at most {} fit; pass \
             them in a file with --input",
            Size(bytes as u64),
            Size(MOST_DESCRIPTION_BYTES as u64)
        ));
    } else if names.clone().any(|name| name.len() > LONGEST_INPUT_NAME_BYTES) {
        return Err(format!("an input's name is at most {LONGEST_INPUT_NAME_BYTES} bytes"));
    } else if submit.stores.urls().any(|url| url.to_string().len() > LONGEST_URL_BYTES) {
        return Err(format!("a URL is at most {LONGEST_URL_BYTES} bytes"));
    } else if let Some(text) = texts.into_iter().find(|text| text.contains('\0')) {
        return Err(format!("{text:?} holds a zero byte, which a program cannot be given"));
    } else if let Some((name, _)) = submit.env.iter().find(|(n, _)| n.is_empty() || n.contains('='))
    {
        return Err(format!("{name:?} cannot be the name of an environment variable"));
    }
    let mut seen = BTreeSet::new();
    for name in names {
        let path = name.strip_suffix('/').unwrap_or(name);
        let path = if image::includes(name) { &path[1..] } else { path };
        if path.split('/').any(|part| ["", ".", ".."].contains(&part)) {
            return Err(format!("an input's name must be a plain relative path, not {name:?}"));
        } else if !seen.insert(name) {
            return Err(format!("two inputs are both named {name}; rename one"));
        }
    }
    Ok(())
}

fn inspect(store: &Store, submit: &Submit, bytes: u64) -> Result<Footprint> {
    let name = &submit.name;
    if bytes > MOST_PROGRAM_BYTES {
        let (size, most) = (Size(bytes), Size(MOST_PROGRAM_BYTES));
        let text = format!("{name} is {size}, and a program is at most {most}; strip it");
        return Err(Error::Invalid(text));
    }
    let mut footprint = block_in_place(|| {
        let head = store.blobs().read(submit.program, 0, HEAD_BYTES).map_err(store_error)?;
        let place =
            Some(program::headers_place(&head)).filter(|it| it.end <= bytes).unwrap_or_default();
        let headers =
            store.blobs().read(submit.program, place.start, (place.end - place.start) as usize);
        program::inspect_parts(&head, &headers.map_err(store_error)?, bytes)
            .map_err(|bad| Error::Invalid(format!("cannot run {name}: {bad}")))
    })?;
    let has_input = |name| submit.inputs.iter().any(|input| input.name == name);
    if has_input(image::FIXED) {
        footprint.birth_bytes += program::OWN_PROCESS_BYTES;
    }
    if footprint.is_fixed && !(has_input(image::FIXED) && has_input(image::MANIFEST)) {
        return Err(Error::Invalid(format!(
            "cannot run {name}: it is linked at a fixed address, and the job has no image that \
             says so; start it with `tidewater run`"
        )));
    }
    if footprint.is_dynamic && !has_input(image::MANIFEST) {
        return Err(Error::Invalid(format!(
            "cannot run {name}: it is dynamically linked, and the job has no image with its \
             libraries; start it with `tidewater run`"
        )));
    }
    if let Some(cap) = submit.memory_cap_bytes.filter(|&cap| cap < footprint.birth_bytes) {
        return Err(Error::Invalid(format!(
            "a thread of {name} needs {} just to start, but is capped at {}; raise --memory",
            Size(footprint.birth_bytes),
            Size(cap)
        )));
    }
    let reserve_bytes = submit.batch.reserve_bytes.unwrap_or(0);
    if let Some(cap) = submit.memory_cap_bytes.filter(|&cap| cap < reserve_bytes) {
        return Err(Error::Invalid(format!(
            "a thread that is capped at {} cannot use {}; raise --memory, or lower --reserve",
            Size(cap),
            Size(reserve_bytes)
        )));
    }
    let home_bytes = Extent::class_for(footprint.home_bytes).unwrap_or(u64::MAX);
    Ok(Footprint { home_bytes, ..footprint })
}

fn specify(submit: Submit, program: Footprint, input_sizes: &[u64]) -> Result<JobSpec> {
    let recovery = choose_recovery(submit.recovery, submit.ranks, program)?;
    let Submit { name, program, args, env, ranks, memory_cap_bytes, .. } = submit;
    let every = submit.checkpoint_every_s.map(|seconds| {
        period(seconds).ok_or_else(|| {
            Error::Invalid(format!("cannot checkpoint every {seconds} s; give a time, or never"))
        })
    });
    let checkpoint_every = every.transpose()?;
    let sized = submit.inputs.into_iter().zip(input_sizes);
    let inputs = Vec::from_iter(sized.map(|(it, &bytes)| Input {
        name: it.name,
        digest: it.digest,
        bytes,
        is_pack: it.is_pack,
    }));
    let (total, most) =
        (inputs.iter().map(|input| input.bytes).sum(), INPUT_SPACE.end - INPUT_SPACE.start);
    if total > most {
        let (total, most) = (Size(total), Size(most));
        let text = format!("the inputs come to {total}, and a job can map {most}; split the job");
        return Err(Error::Invalid(text));
    }
    Ok(JobSpec {
        name,
        program,
        args: args.into(),
        env: env.into(),
        inputs: inputs.into(),
        ranks,
        memory_cap_bytes,
        checkpoint_every,
        recovery,
        cpus: submit.cpus,
        publishes: submit.stores.output.is_some(),
        has_remote_inputs: !submit.stores.inputs.is_empty(),
    })
}

/// An MPI program's ranks all stand still while one of them replays, so they may as well roll back.
/// Any other small job is watched while it runs.
fn choose_recovery(
    asked: Option<Recovery>,
    ranks: u64,
    program: Footprint,
) -> Result<Option<Recovery>> {
    match asked {
        Some(Recovery::Job) if ranks > MOST_RANKS => Err(Error::Invalid(format!(
            "at most {MOST_RANKS} ranks can recover as a whole; use `--recovery thread`"
        ))),
        Some(_) => Ok(asked),
        None if (2..=MOST_RANKS / 2).contains(&ranks) => {
            Ok(program.uses_mpi_alone.then_some(Recovery::Job))
        }
        None => Ok(Some(Recovery::Thread)),
    }
}
