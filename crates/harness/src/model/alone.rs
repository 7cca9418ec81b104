//! What each kind of coupled job uses when it has the modelled cluster to itself.

use super::workload::Workload;
use crate::{
    scenario::Scenario,
    trace::{Coupled, Trace},
};
use anyhow::Result;
use rand::{SeedableRng, rngs::StdRng};
use tidewater_fluid::Hardware;

/// The job has this long to settle, and is then measured for as long.
const SETTLING_S: f64 = 3.0;

pub fn coupled(scenario: &Scenario, trace: &Trace, hardware: &Hardware) -> Result<Vec<Coupled>> {
    let kinds = scenario.jobs.iter().filter_map(|(name, it)| Some((name, it, it.native_cpus?)));
    let measured = kinds.map(|(name, kind, native_cpus)| {
        let (workload, mut world) = (Workload::of(kind)?, super::world(trace, hardware.clone()));
        let (job, mut random) = (workload.admit(&mut world, 0), StdRng::seed_from_u64(0));
        workload.place(&mut world, job, &mut random)?;
        world.run(SETTLING_S);
        let before_s = world.jobs[&job].cpu_s;
        world.run(SETTLING_S);
        let alone_cpus = (world.jobs[&job].cpu_s - before_s) / SETTLING_S;
        Ok(Coupled { kind: name.clone(), alone_cpus, native_cpus })
    });
    measured.collect()
}
