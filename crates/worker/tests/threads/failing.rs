//! A bad thread ends alone, with a reason, and a bad program is refused.

use crate::support::Plan;
use crate::support::programs::c;
use std::process::Command;
use tidewater_model::ThreadId;
use tidewater_worker::program::{BadProgram, inspect};

#[tokio::test]
async fn a_fault_ends_only_its_thread_and_says_why() {
    let cases = [
        ("illegal", 132, "illegal instruction, at offset 0x"),
        ("divide", 136, "division by zero"),
        ("guard", 139, "segmentation fault at address 0x4"),
        ("wild", 139, "at address 0x7ff000000000, outside the program's code"),
    ];
    for (mode, status, reason) in cases {
        let mut rig = Plan::new(c("edges"), &[mode]).start().finish().await;
        let exit = rig.first().exit.clone().unwrap();
        assert!(
            exit.status == status && exit.reason.as_ref().unwrap().contains(reason),
            "{exit:?}"
        );
        rig.give_birth(ThreadId(1), 0);
        assert_eq!(rig.finish().await.threads[&ThreadId(1)].exit.as_ref().unwrap().status, 0);
    }
}

#[tokio::test]
async fn an_overflow_is_named_whether_it_creeps_or_leaps() {
    for plan in [Plan::new(c("behave"), &["overflow"]), Plan::new(c("edges"), &["deep", "500"])] {
        let exit = plan.start().finish().await.first().exit.clone().unwrap();
        assert!(exit.reason.as_ref().unwrap().starts_with("stack overflow"), "{exit:?}");
    }
}

#[tokio::test]
async fn bad_pointers_get_efault() {
    assert_eq!(Plan::new(c("edges"), &["pointers"]).start().succeed().await, "unharmed\n");
}

/// `FUZZ_ROUNDS` adds rounds with new sequences, of which every other one does without userfaultfd.
#[tokio::test]
async fn no_system_call_can_crash_a_worker() {
    for round in 0..=std::env::var("FUZZ_ROUNDS").map_or(0, |it| it.parse().unwrap()) {
        let seed =
            if round == 0 { 1 } else { rand::Rng::random::<u32>(&mut tidewater_seed::rng()) };
        eprintln!("round {round} has the sequences from {seed} on");
        let mut plan = Plan::new(c("edges"), &["fuzz", "30000", &seed.to_string()]).ranks(16);
        plan.tracked = round % 2 == 0;
        plan.job.spec.memory_cap_bytes = Some(64 << 20);
        plan.start().succeed().await;
    }
}

#[test]
fn only_a_static_pie_is_accepted() {
    let folder = tempfile::tempdir().unwrap();
    let (source, program) = (folder.path().join("empty.c"), folder.path().join("empty"));
    std::fs::write(&source, "int main(void) { return 0; }").unwrap();
    let built = |flags: &[&str]| {
        assert!(
            Command::new("gcc")
                .args(flags)
                .arg(&source)
                .arg("-o")
                .arg(&program)
                .status()
                .unwrap()
                .success()
        );
        inspect(&std::fs::read(&program).unwrap())
    };
    assert!(built(&["-pie", "-fPIE"]).unwrap().is_dynamic);
    assert!(built(&["-no-pie"]).is_ok_and(|it| it.is_fixed && it.is_dynamic));
    assert!(built(&["-static"]).is_ok_and(|it| it.is_fixed && it.birth_bytes < 512 << 10));
    assert_eq!(built(&["-no-pie", "-Wl,-Ttext-segment=0x10000"]), Err(BadProgram::OutOfReach));
    assert!(matches!(built(&["-shared", "-fPIC"]), Err(BadProgram::Corrupt(_))));
    assert!(built(&["-static-pie", "-fPIE"]).unwrap().birth_bytes < 512 << 10);
    assert_eq!(inspect(b"#!/bin/sh\n"), Err(BadProgram::NotElf));
}

#[test]
fn no_damage_to_a_program_makes_its_check_panic() {
    let good = std::fs::read(c("behave")).unwrap();
    assert!((0..5000).all(|len| inspect(&good[..len]).is_err()));
    let mut damaged = good.clone();
    for at in 0..1024 {
        for byte in [0, 1, 0x7f, 0xff] {
            damaged[at] = byte;
            let _ = inspect(&damaged);
        }
        damaged[at] = good[at];
    }
}
