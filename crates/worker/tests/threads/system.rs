//! The Linux and the processor that a thread sees.

use crate::support::programs::{c, native, rust};
use crate::support::{FIRST, Plan};
use std::collections::BTreeSet;
use std::fs;
use tidewater_model::{Behaviour, CpuNeed, Digest, Input};

#[tokio::test]
async fn files_behave_as_on_linux_and_move_with_their_thread() {
    let (folder, args) = (tempfile::tempdir().unwrap(), ["files", "2000000"]);
    let (input, numbers) =
        (folder.path().join("data/numbers"), format!("{:?}", Vec::from_iter(0..9000)));
    fs::create_dir(folder.path().join("data")).unwrap();
    fs::write(&input, &numbers).unwrap();
    let expected = native(&c("edges"), &args, 0, folder.path());

    let mut plan = Plan { inputs: vec![input], ..Plan::new(c("edges"), &args) };
    let (name, bytes) = ("data/numbers".into(), numbers.len() as u64);
    plan.job.spec.inputs = [Input { name, digest: Digest([0; 32]), bytes, is_pack: false }].into();
    let mut rig = plan.start();
    rig.shuffle().await;
    let left = ["log", "out/result"]
        .map(|name| (name.into(), fs::read(folder.path().join(name)).unwrap()));
    assert!(rig.first().files == left.into(), "{}", rig.first().complaints());
    assert_eq!(rig.first().complaints(), "");
    assert_eq!(rig.succeed().await, expected);
}

#[tokio::test]
async fn a_mapped_file_never_silently_reads_as_anything_else() {
    let on_linux = native(&c("edges"), &["reread"], 0, ".".as_ref());
    assert_eq!(on_linux, "[one][two][three][]");
    let rig = Plan::new(c("edges"), &["reread", "1"]).start().finish().await;
    let complaints = rig.first().complaints();
    assert_eq!(rig.succeed().await, on_linux);
    assert!(complaints.contains("growing a shared mapping"), "{complaints}");
}

#[tokio::test]
async fn a_thread_sees_its_jobs_environment_and_none_of_its_nodes() {
    let mut plan = Plan::new(c("behave"), &["greet", "TIDE", "PATH"]).ranks(3);
    plan.job.spec.env = [("TIDE".into(), "high".repeat(50_000))].into();
    let expected = format!("rank 0 of 3 [TIDE]={} [PATH]=unset\n", "high".repeat(50_000));
    assert_eq!(plan.start().succeed().await, expected);
}

#[tokio::test]
async fn a_backtrace_has_names() {
    let mut plan = Plan::new(rust("panics"), &[]);
    plan.job.spec.env = [("RUST_BACKTRACE".into(), "1".into())].into();
    let complaints = plan.start().finish().await.first().complaints();
    assert!(complaints.contains("panics::main"), "{complaints}");
}

#[tokio::test]
async fn an_unsupported_call_fails_and_is_named_once() {
    let rig = Plan::new(c("behave"), &["trespass"]).start().finish().await;
    assert_eq!(rig.first().complaints().matches("`socket`").count(), 1);
    assert_eq!(rig.succeed().await, "all refused\n");
}

#[tokio::test]
async fn cpuid_shows_exactly_the_jobs_level_and_never_rdrand() {
    let cpu = tidewater_worker::probe().cpu;
    if !cpu.can_mask {
        return eprintln!("skipped: this processor cannot fault on CPUID");
    }
    let real = Plan::new(c("edges"), &["features"]).start().succeed().await;
    let but_rdrand =
        native(&c("edges"), &["features"], 0, ".".as_ref()).replace("rdrand 1", "rdrand 0");
    assert_eq!(real, but_rdrand);
    for level in 1..=cpu.level {
        let mut plan = Plan::new(c("edges"), &["features"]);
        plan.job.cpu = CpuNeed::Level(level);
        let [sse, avx2, avx512] = [2, 3, 4].map(|least| u8::from(level >= least));
        assert_eq!(
            plan.start().succeed().await,
            format!("sse4.2 {sse} avx2 {avx2} avx512 {avx512} rdrand 0\n")
        );
    }
}

#[tokio::test]
async fn no_two_jobs_ranks_or_os_threads_share_an_id() {
    let mut ids = BTreeSet::new();
    for seed in 0..4 {
        let mut plan = Plan::new(c("answers"), &["ids"]).ranks(4);
        plan.job.seed = [seed; 32];
        for thread in plan.start().finish().await.threads.values() {
            ids.extend(thread.text().lines().map(|id| id.parse::<u32>().unwrap()));
        }
    }
    assert!(ids.len() == 4 * 4 * 2 && ids.last() < Some(&(1 << 22)), "{ids:?}");
}

#[tokio::test]
async fn a_job_from_before_ids_differed_keeps_its_own() {
    let mut plan = Plan::new(c("answers"), &["ids"]);
    plan.job.behaviour = Behaviour::V1;
    assert_eq!(plan.start().succeed().await, "1000\n1001\n");
}

#[tokio::test]
async fn a_32_bit_call_is_not_taken_for_the_64_bit_one_of_its_number() {
    let rig = Plan::new(c("answers"), &["32-bit"]).start().finish().await;
    let status = rig.first().exit.as_ref().unwrap().status;
    assert_eq!((&rig.first().text()[..], status), ("27 1 1\n", 3));
}

#[tokio::test]
async fn modes_are_as_on_linux_and_move_with_their_thread() {
    let expected = native(&c("answers"), &["modes"], 0, tempfile::tempdir().unwrap().path());
    let mut rig = Plan::new(c("answers"), &["modes"]).start();
    rig.shuffle().await;
    assert_eq!(rig.succeed().await, expected);
}

#[tokio::test]
async fn readings_of_the_counter_are_replayed_even_in_generated_code_that_has_moved() {
    let mut rig = Plan::new(c("answers"), &["generated-counter"]).start();
    rig.until(|rig| rig.first().text().lines().count() >= 10).await;
    rig.move_thread(FIRST, 0).await;
    let before = rig.first().text().lines().count();
    rig.until(|rig| rig.first().text().lines().count() >= before + 20).await;
    rig.restore_from_birth(FIRST).await;
    let text = rig.succeed().await;
    assert_eq!(BTreeSet::from_iter(text.lines()).len(), 400);
}
