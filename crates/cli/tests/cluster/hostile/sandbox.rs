//! What the kernel lets a worker do.

use super::Scene;
use crate::support::{eventually, system::is_alive};
use std::{fs, path::Path};

fn files_under(dir: &Path) -> Vec<String> {
    let entries = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    entries
        .flat_map(|it| if it.is_dir() { files_under(&it) } else { vec![it.display().to_string()] })
        .collect()
}

#[test]
fn a_worker_reaches_no_other_process_no_file_and_no_network() {
    let scene = Scene::start();
    let cluster = &scene.cluster;
    let mut pids = scene.workers(scene.bystander);
    pids.extend(["node-0", "controller-0"].map(|name| cluster.pid(name).unwrap()));
    // Keys, tokens, logs, checkpoints, programs and output are all among these.
    let mut files = files_under(&cluster.layout().dir);
    files.extend(pids.iter().map(|pid| format!("/proc/{pid}/mem")));
    let words = [
        vec!["reach".into()],
        pids.iter().map(u32::to_string).collect(),
        vec!["--".into()],
        files.clone(),
    ]
    .concat();

    let job = scene.attack(&Vec::from_iter(words.iter().map(String::as_str)));
    let report = eventually("it has tried everything", || {
        cluster.alive(job);
        Some(cluster.stdout(job)).filter(|report| report.ends_with("done\n"))
    });

    let lines = Vec::from_iter(report.lines());
    let [worker, attempts @ .., _] = &lines[..] else { panic!("{report}") };
    assert_eq!(scene.workers(job), [worker.parse::<u32>().unwrap()], "it never left dispatch");
    assert!(
        attempts.len() > files.len() && attempts.iter().all(|it| it.starts_with("refused")),
        "{report}"
    );
    assert!(pids.into_iter().all(is_alive));
    for descriptor in fs::read_dir(format!("/proc/{worker}/fd")).unwrap() {
        let target = fs::read_link(descriptor.unwrap().path()).unwrap();
        let harmless = !target.is_absolute()
            || target.starts_with(format!("/proc/{worker}"))
            || target == Path::new("/memfd:tidewater-files (deleted)")
            || fs::read(&target).unwrap() == fs::read(super::hostile(&[]).program).unwrap();
        assert!(harmless, "it holds {}", target.display());
    }
    assert_eq!(fs::read(format!("/proc/{worker}/environ")).unwrap(), b"");
    scene.assert_unharmed();
}
