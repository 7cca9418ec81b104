//! The steps that judge a whole build from outside: `cases/`, `audit/`, `faults/` and `demo`.

use super::{
    areas::Areas,
    files, own_disk,
    step::{Disk, Kind, Needs, Step},
};
use crate::{CAMPAIGN_CORES, builds::Build, outside_cargo, root, stdout, target_dir, tools};
use anyhow::{Context, Result};
use std::{env, fs, path, path::Path, path::PathBuf, process::Command, time::Duration};

const CASE_LIMIT: Duration = Duration::from_secs(600);

/// The first two draw new seeds, and the next five have seeds that once failed. The rest must each catch
/// a bug against one of P1 to P4, and end as soon as they have.
const CAMPAIGNS: [(&str, &str); 11] = [
    ("new-seed", "--minutes 1.5"),
    ("coupled-new-seed", "--minutes 1.5 --coupled"),
    ("stewards", "--minutes 1.5 --cell-nodes 1 --seed 9112"),
    ("coupled", "--minutes 1.5 --coupled --seed 9113"),
    ("changing-recovery", "--minutes 1.5 --changing --seed 8111"),
    ("once-unfair", "--minutes 1.5 --coupled --seed 2700233414"),
    ("slow-restore", "--minutes 1.5 --coupled --seed 2304957115"),
    ("planted-p1", "--plant skip-fence --seed 1 --minutes 20"),
    ("planted-p2", "--plant skip-second-copy --seed 1 --minutes 20"),
    ("planted-p3", "--plant skip-mail-dedup --seed 1"),
    ("planted-p4", "--plant ignore-weights --seed 1"),
];

/// The chosen steps, each group with the build that must come first.
pub fn by_build(areas: &Areas, cores: usize) -> Result<Vec<(Option<Step>, Vec<Step>)>> {
    let (mut scripts, mut on_release) = (cases(cores)?, vec![demo()]);
    scripts.extend(audit(areas)?);
    skip_without(&["etcd", "python3"], &mut scripts);
    if env::var_os("TIDEWATER").is_none() {
        on_release.append(&mut scripts);
    }
    let mut campaigns = Vec::from(CAMPAIGNS.map(campaign));
    skip_without(&["etcd"], &mut campaigns);

    let mut groups = vec![
        (None, scripts),
        (Some(Step::untimed("build/release", Build::Release.command())), on_release),
        (Some(Step::untimed("build/sabotage", Build::Sabotage.command())), campaigns),
    ];
    groups.retain_mut(|(_, steps)| {
        steps.retain(|step| areas.include(&step.name));
        !steps.is_empty()
    });
    let mut chosen = groups.iter().flat_map(|(_, steps)| steps);
    if chosen.any(|step| step.name.starts_with("cases/upgrade/") && step.skip.is_none()) {
        let build = python("tests/cases/upgrade/past_releases.py".into());
        groups.push((Some(Step::untimed("build/past-releases", build)), Vec::new()));
    }
    Ok(groups)
}

fn skip_without(tools: &[&str], steps: &mut [Step]) {
    if let Some(tool) = tools.iter().find(|tool| !tools::is_installed(tool)) {
        steps.iter_mut().for_each(|step| step.skip = Some(format!("{tool} is missing")));
    }
}

fn campaign((name, options): (&str, &str)) -> Step {
    let mut harness = outside_cargo(Build::Sabotage.harness());
    harness.arg("faults").args(options.split(' '));
    Step { needs: Needs::alone_on(CAMPAIGN_CORES), ..Step::new(format!("faults/{name}"), harness) }
}

/// A small spike on real processes, whose answers are checked.
fn demo() -> Step {
    let mut harness = outside_cargo(Build::Release.harness());
    // The tests build the same examples with other features, and each build would replace the other's.
    harness.arg("demo").env("CARGO_TARGET_DIR", target_dir().join("demo-programs"));
    Step::new("demo", harness)
}

/// `tests/cases/README.md` explains the marks.
fn cases(cores: usize) -> Result<Vec<Step>> {
    let mut steps = Vec::new();
    for file in files("tests/cases", "py")? {
        let name = file.strip_prefix("tests")?.with_extension("").display().to_string();
        // Files outside the areas, or with an underscore in their names, are modules that cases share.
        if name.rsplit_once('/').is_some_and(|(area, stem)| area == "cases" || stem.contains('_')) {
            continue;
        }
        let text = fs::read_to_string(root().join(&file))?;
        let is_marked = |mark| text.lines().any(|line| line == mark);
        let mut step = Step { limit: CASE_LIMIT, ..Step::new(name, python(file)) };
        step.command.env("TIDEWATER", tidewater()?).env("PYTHONPATH", root().join("tests/cases"));
        step.kind = if is_marked("# Expected to fail.") { Kind::KnownCase } else { Kind::Case };
        if is_marked("# Runs alone.") {
            step.needs = Needs::alone_on(cores.clamp(4, 8));
        }
        if is_marked("# Writes gigabytes.") {
            step.needs.disk = Disk::Heavy;
        }
        if is_marked("# Needs root.") && !rustix::process::geteuid().is_root() {
            step.skip = Some("it needs root".into());
        }
        steps.push(step);
    }
    Ok(steps)
}

fn audit(areas: &Areas) -> Result<Vec<Step>> {
    let runner = || python("tests/audit/run".into());
    if !tools::is_installed("python3") {
        return Ok(vec![Step::new("audit", runner())]);
    }
    let (mut steps, can_mount_disks) = (Vec::new(), tools::can_mount_disks());
    for line in stdout(runner().arg("--list"))?.lines() {
        let (case, idle_cores) = line.split_once(' ').context("the audit's list is malformed")?;
        let mut step = Step::new(format!("audit/{case}"), runner());
        let mut folder = target_dir().join(&step.name);
        if areas.include(&step.name) && folder.exists() {
            fs::remove_dir_all(&folder)?;
        }
        if let cores @ 1.. = idle_cores.parse()? {
            step.needs = Needs { disk: Disk::Own, ..Needs::alone_on(cores) };
            if can_mount_disks {
                folder = Path::new(own_disk::FOLDER).join(case);
            }
        }
        step.command.arg(tidewater()?).arg(folder).arg(case);
        steps.push(step);
    }
    Ok(steps)
}

fn python(script: PathBuf) -> Command {
    let mut python = outside_cargo("python3");
    python.current_dir(root()).arg("-B").arg(root().join(script));
    python
}

/// The cases and the audit judge the build that is released, unless they are given another.
fn tidewater() -> Result<PathBuf> {
    let given = env::var_os("TIDEWATER").map(PathBuf::from);
    Ok(path::absolute(given.unwrap_or_else(|| Build::Release.dir().join("tidewater")))?)
}
