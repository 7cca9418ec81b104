//! Runs a scenario: native runs first, then the cluster, its tenants and the timeline.

mod alone;
mod bystander;
pub mod faults;
mod hindrance;
pub mod jobs;
mod kind;
pub mod native;
mod progress;
mod timeline;
pub mod workshop;
mod yardstick;

use crate::{
    faults::{Witnesses, programs},
    interrupt,
    observe::{self, Recorder, reports},
    scenario::{Scenario, Schedule},
    testbed::{Subject, Testbed},
    trace::{Conditions, Node, SEPARATE_MACHINES, Span, Tenant, Trace},
};
use anyhow::{Result, ensure};
use kind::Kind;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    path::PathBuf,
    thread,
};
use tidewater_client::{Client, Config};
use tidewater_model::api::{NodeInfo, NodeState, Submit, TenantChange};
use workshop::Workshop;

pub struct Plan {
    pub name: String,
    /// Where the scenario's relative paths begin.
    pub folder: PathBuf,
    pub scenario: Scenario,
    pub seed: u64,
    /// The config of a running cluster, to be used instead of starting one.
    pub cluster: Option<PathBuf>,
    /// Whether that cluster's lost leases are somebody's doing.
    pub faults_by_hand: bool,
    /// Whether to time native runs at length, before and after.
    pub is_paired: bool,
    pub subject: Subject,
    pub notes: Vec<String>,
}

/// What the threads of a running timeline share.
struct Stage<'a> {
    client: &'a Client,
    testbed: Option<&'a Testbed>,
    witnesses: Option<&'a Witnesses<'a>>,
    recorder: &'a Recorder,
    workshop: &'a Workshop,
    /// Each with a submission whose files are uploaded.
    kinds: BTreeMap<String, (Kind, Submit)>,
    nodes: HashMap<String, usize>,
    /// The start of the timeline, by the cluster's clock.
    began_at: f64,
    end_s: f64,
    limit_s: f64,
    /// Why the run had to be given up.
    failure: Mutex<Option<anyhow::Error>>,
}

impl Stage<'_> {
    /// Gives up the run.
    fn fail(&self, error: anyhow::Error) {
        self.failure.lock().get_or_insert(error);
        self.recorder.stop();
    }
}

pub fn run(plan: &Plan) -> Result<Trace> {
    let scenario = &plan.scenario;
    eprintln!("{}, seed {}", plan.name, plan.seed);
    let cpus: f64 = scenario.nodes.iter().map(|group| group.cpus * group.count as f64).sum();
    if plan.cluster.is_none() && scenario.nodes.iter().any(|group| group.pin) {
        let cores = tidewater_local::cores::allowed()?.len();
        ensure!(
            cpus < cores as f64,
            "the pinned nodes need {cpus} cores, and the controller and the harness one more, \
             but only {cores} can be used here"
        );
    }
    let workshop = Workshop::new(&plan.folder, &scenario.build, plan.seed)?;
    scenario.prepare.iter().try_for_each(|command| workshop.prepare(command))?;
    let native_cpus = (cpus.ceil() as usize).min(observe::host::cores());
    let kinds = scenario
        .jobs
        .iter()
        .map(|(name, spec)| Ok((name.clone(), Kind::prepare(name, spec, &workshop, native_cpus)?)));
    let mut kinds = kinds.collect::<Result<Vec<_>>>()?;

    let (mut notes, began) = (plan.notes.clone(), std::time::Instant::now());
    let (testbed, client) = match &plan.cluster {
        Some(config) => {
            ensure!(
                scenario.timeline.iter().all(|entry| entry.fault.is_none()),
                "the harness cannot inflict faults on other machines; take them out of the timeline, \
                 and deal them yourself under --faults-by-hand"
            );
            ensure!(scenario.witnesses.is_none(), "witnesses cannot be watched on other machines");
            notes.push(REMOTE_NOTE.into());
            (None, Client::new(&Config::load(config)?)?)
        }
        None => {
            eprintln!("starting the cluster");
            let testbed = Testbed::start(&scenario.nodes, scenario.controllers, &plan.subject)?;
            notes.extend(
                testbed.unshaped_because.iter().map(|why| format!("links are UNSHAPED: {why}")),
            );
            let why = testbed.unthrottled_because.iter();
            notes.extend(why.map(|why| format!("nodes deliver ALL their CPUs: {why}")));
            let client = testbed.cluster.client().clone();
            (Some(testbed), client)
        }
    };
    let mut urls =
        scenario.jobs.values().flat_map(|it| it.run.remote_inputs.iter().chain(&it.run.output));
    let uses_s3 = urls.any(|url| url.bucket().is_some());
    let server = testbed
        .as_ref()
        .filter(|_| uses_s3)
        .map(|it| it.serve_s3(&workshop.buckets()))
        .transpose()?;
    kinds
        .iter_mut()
        .for_each(|(_, kind)| kind.launch.s3 = server.as_ref().map(|it| it.config.clone()));
    notes.iter().for_each(|note| eprintln!("note: {note}"));
    let conditions = Conditions {
        scenario: plan.name.clone(),
        tier: match &testbed {
            Some(_) => scenario.tier.clone().unwrap_or("one machine".into()),
            None => SEPARATE_MACHINES.into(),
        },
        seed: plan.seed,
        links_shaped: testbed.as_ref().is_some_and(Testbed::is_shaped),
        notes,
    };
    let mut trace = Trace {
        conditions,
        up_s: testbed.as_ref().map(|_| began.elapsed().as_secs_f64()),
        nodes: nodes(&client, testbed.as_ref(), scenario)?,
        tenants: add_tenants(&client, scenario)?,
        witness_weight: scenario.witnesses.as_ref().map_or(0.0, |it| it.weight),
        ..Trace::of(scenario)
    };
    if testbed.as_ref().is_some_and(|testbed| testbed.unthrottled_because.is_none()) {
        trace
            .nodes
            .iter_mut()
            .zip(scenario.shortfalls())
            .for_each(|(it, part)| it.shortfall = part);
    }
    let trace = record(plan, trace, &client, testbed.as_ref(), &workshop, kinds)?;
    if trace.jobs.iter().all(|job| !matches!(job.outcome, crate::trace::Outcome::Wrong(_))) {
        scenario.check.iter().try_for_each(|command| workshop.prepare(command))?;
    }
    Ok(trace)
}

const REMOTE_NOTE: &str = "CPU time and memory are as the nodes reported them, from their \
    kernels, once a heartbeat; replicas were not dropped from the page cache; native runs were on \
    this machine";

fn record(
    plan: &Plan,
    mut trace: Trace,
    client: &Client,
    testbed: Option<&Testbed>,
    workshop: &Workshop,
    kinds: Vec<(String, Kind)>,
) -> Result<Trace> {
    let scenario = &plan.scenario;
    let schedule = Schedule::new(scenario, plan.seed);
    let kinds = kinds.into_iter().map(|(name, kind)| {
        let submit = client.prepare(&kind.launch, &mut |_| ())?;
        Ok((name, (kind, submit)))
    });
    let kinds = kinds.collect::<Result<BTreeMap<_, _>>>()?;
    let time_natively = |kinds: &BTreeMap<String, (Kind, Submit)>| {
        let kinds = kinds.iter().map(|(name, (kind, _))| (name, kind));
        testbed
            .filter(|_| plan.is_paired)
            .map(|it| yardstick::measure(kinds, workshop, it))
            .transpose()
    };
    let costs_before = time_natively(&kinds)?;
    trace.coupled = alone::coupled(client, workshop, &trace.tenants[0].name, &kinds)?;
    let clock_ahead_s = match testbed {
        Some(_) => 0.0,
        None => client.cluster()?.now_at - observe::unix_now(),
    };
    // If it is the jobs that decide when these end, they are put right afterwards.
    trace.spike =
        schedule.spike.map(|(from, until)| Span { from, until: until.unwrap_or(scenario.limit_s) });
    trace.spike_ran_out = matches!(schedule.spike, Some((_, None)));
    trace.cycle = Schedule::cycle(trace.spike, scenario.margin_s, scenario.limit_s);

    let nodes = reports::positions(trace.nodes.iter().map(|node| &node.name));
    let programs = scenario.witnesses.as_ref().map(|_| programs()).transpose()?;
    let recorder = Recorder::new(trace);
    let is_ours = |job| recorder.tenant_of(job).is_some();
    let witnesses = (scenario.witnesses.as_ref().zip(testbed).zip(programs.as_ref()))
        .map(|((spec, testbed), programs)| {
            Witnesses::new(&testbed.cluster, spec, programs, &is_ours)
        })
        .transpose()?;
    let stage = Stage {
        client,
        testbed,
        witnesses: witnesses.as_ref(),
        recorder: &recorder,
        workshop,
        kinds,
        nodes,
        began_at: recorder.began_at + clock_ahead_s,
        end_s: schedule.end_s,
        limit_s: scenario.limit_s,
        failure: Mutex::default(),
    };
    // On a thread of its own, so that the caller keeps all its cores.
    let play = || {
        testbed.map_or(Ok(()), Testbed::leave_pinned_cores)?;
        anyhow::Ok(play_and_watch(plan, &stage, &schedule))
    };
    let played = thread::scope(|scope| scope.spawn(play).join());
    let (histories, ended_s) = played.expect("the run does not panic")?;
    let Stage { failure, began_at, kinds, .. } = stage;
    interrupt::check()?;
    failure.into_inner().map_or(Ok(()), Err)?;

    let mut trace = std::mem::take(&mut *recorder.trace());
    ensure!(!trace.views.is_empty(), "the cluster never answered");
    if testbed.is_none() {
        // Nodes that measure their links may not have done so when the run began.
        for info in client.nodes()? {
            let node = trace.nodes.iter_mut().find(|node| node.name == info.name);
            node.into_iter()
                .for_each(|it| it.link_bits_per_s = it.link_bits_per_s.or(info.link_bits_per_s));
        }
        trace.samples = reports::samples(&trace, &histories, began_at);
        let outages = reports::outages(&histories, began_at, ended_s);
        match plan.faults_by_hand {
            true => trace.outages = outages,
            false => trace.leases_lost = outages.len(),
        }
    }
    reports::add_reported(&mut trace.samples, &histories, began_at);
    trace.close(scenario.margin_s, ended_s);
    witnesses.iter().try_for_each(|witnesses| witnesses.close(&trace, recorder.now()))?;
    trace.native_costs = costs_before.zip(time_natively(&kinds)?).map(|(before, after)| {
        before.into_iter().map(|(kind, cost)| (kind.clone(), [cost, after[&kind]])).collect()
    });
    Ok(trace)
}

/// Returns what each node reported, and when the timeline ended.
fn play_and_watch(plan: &Plan, stage: &Stage, schedule: &Schedule) -> (Vec<reports::History>, f64) {
    let &Stage { recorder, client, testbed, .. } = stage;
    thread::scope(|scope| {
        let histories = scope.spawn(|| reports::watch(recorder, client));
        scope.spawn(|| observe::moves::watch(recorder, client, stage.began_at));
        scope.spawn(|| observe::orders::watch(recorder, client, stage.began_at));
        scope.spawn(|| observe::thread_times::watch(recorder, client));
        scope.spawn(|| progress::show(recorder));
        if let Some(testbed) = testbed {
            scope.spawn(|| observe::kernel::watch(recorder, testbed));
            scope.spawn(|| observe::host::watch(recorder, testbed, stage.witnesses));
        }
        scope.spawn(|| observe::costs::watch(recorder, client, testbed));
        let timeline = scope.spawn(|| {
            timeline::play(stage, schedule);
            recorder.now()
        });
        if let Some((witnesses, spec)) = stage.witnesses.zip(plan.scenario.witnesses.as_ref())
            && recorder.sleep_until(spec.at)
            && let Err(error) = witnesses.attend(plan.seed, || timeline.is_finished())
        {
            stage.fail(error);
        }
        let ended_s = timeline.join().expect("the timeline does not panic");
        recorder.stop();
        (histories.join().expect("the watcher does not panic"), ended_s)
    })
}

/// In the testbed's order, if there is one.
fn nodes(client: &Client, testbed: Option<&Testbed>, scenario: &Scenario) -> Result<Vec<Node>> {
    let mut infos = client.nodes()?;
    infos.retain(|info| info.state == NodeState::Up);
    ensure!(!infos.is_empty(), "the cluster has no node that is up");
    if let Some(testbed) = testbed {
        let order = reports::positions(testbed.cluster.layout().nodes.iter().map(|it| &it.name));
        ensure!(infos.len() == order.len(), "a node went down; see target/bench/logs");
        infos.sort_by_key(|info| order[&info.name]);
    }
    let node = |info: NodeInfo| Node {
        name: info.name,
        machine: info.machine,
        rack: info.rack,
        cpus: info.cpus,
        shortfall: 0.0,
        // Only a node that offers all its cores reports their times.
        is_pinned: scenario.nodes[0].pin && info.cores.is_some(),
        memory_bytes: info.memory_capacity_bytes,
        link_bits_per_s: info.link_bits_per_s,
    };
    let mut nodes = Vec::from_iter(infos.into_iter().map(node));
    let laid_out = testbed.into_iter().flat_map(|testbed| &testbed.cluster.layout().nodes);
    for (node, options) in nodes.iter_mut().zip(laid_out).filter(|it| !it.1.cores.is_empty()) {
        // It is judged by all its cores, however many it chose to offer.
        (node.cpus, node.is_pinned) = (options.cpus, true);
    }
    Ok(nodes)
}

/// A tenant that exists already is given the scenario's settings.
fn add_tenants(client: &Client, scenario: &Scenario) -> Result<Vec<Tenant>> {
    let existing = client.tenants()?;
    let tenants = scenario.each_tenant().map(|(name, group)| {
        let settings = TenantChange {
            weight: Some(group.weight),
            max_threads: group.max_threads.or(Some(TenantChange::UNLIMITED)),
            max_memory_bytes: Some(
                group.max_memory_mib.map_or(TenantChange::UNLIMITED, |mib| mib << 20),
            ),
            ..TenantChange::default()
        };
        match existing.iter().any(|tenant| tenant.name == name) {
            true => client.set_tenant(&name, &settings)?,
            false => client.add_tenant(&name, &settings)?,
        };
        let (weight, max_threads) = (group.weight, group.max_threads);
        Ok(Tenant { name, group: group.name.clone(), weight, max_threads })
    });
    tenants.collect()
}
