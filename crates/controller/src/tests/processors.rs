//! A job is given one set of CPU features when it is admitted, and keeps to it.

use super::*;
use tidewater_model::CpuNeed;
use tidewater_model::api::JobState;

const NEW: Cpu = Cpu { kind: 1, level: 4, can_mask: true };
const OLD: Cpu = Cpu { kind: 2, level: 3, can_mask: true };
const CANNOT_MASK: Cpu = Cpu { kind: 3, level: 4, can_mask: false };

impl Rig {
    fn join_with(&self, name: &str, cpu: Cpu) -> Seat {
        self.join_as(NodeSpec { cpu, ..spec(name, 1) }).unwrap()
    }

    /// Waits for this node to be given threads, and says what their job needs.
    fn need_shown_to(&self, seat: Seat) -> CpuNeed {
        eventually(|| self.sync(seat, Vec::new()).jobs.first().map(|job| job.cpu))
    }
}

#[test]
fn among_differing_machines_a_job_gets_the_features_that_they_share() {
    let rig = Rig::start(LONG_LEASE);
    let seats = [rig.join_with("new", NEW), rig.join_with("old", OLD)];
    rig.client.start(&rig.launch(8)).unwrap();
    assert_eq!(seats.map(|seat| rig.need_shown_to(seat)), [CpuNeed::Level(3); 2]);
}

#[test]
fn a_job_that_asks_for_one_kind_gets_the_commonest() {
    let rig = Rig::start(LONG_LEASE);
    let [new, old, _] =
        [("new", NEW), ("old", OLD), ("twin", OLD)].map(|(name, cpu)| rig.join_with(name, cpu));
    rig.client.start(&Launch { one_cpu_kind: true, ..rig.launch(12) }).unwrap();
    assert_eq!(rig.need_shown_to(old), CpuNeed::Kind(OLD.kind));
    assert!(rig.sync(new, Vec::new()).entries.is_empty());
}

#[test]
fn a_program_built_with_fast_math_keeps_to_one_kind_unasked() {
    for features in ["-msse2", "-mavx"] {
        let rig = Rig::start(LONG_LEASE);
        let source = rig.program.with_extension("c");
        fs::write(&source, "int main(int n, char **v) { return 1 / __builtin_sqrtf(n); }").unwrap();
        let mut gcc = Command::new("gcc");
        gcc.args(["-static-pie", "-O2", "-ffast-math", features, "-o"])
            .args([&rig.program, &source]);
        assert!(gcc.status().unwrap().success());
        let [_, old, _] =
            [("new", NEW), ("old", OLD), ("twin", OLD)].map(|(name, cpu)| rig.join_with(name, cpu));
        rig.client.start(&rig.launch(12)).unwrap();
        assert_eq!(rig.need_shown_to(old), CpuNeed::Kind(OLD.kind));
    }
}

#[test]
fn a_machine_that_cannot_hide_features_is_kept_from_such_a_job() {
    let rig = Rig::start(LONG_LEASE);
    let [.., odd] = [("new", NEW), ("old", OLD), ("odd", CANNOT_MASK)]
        .map(|(name, cpu)| rig.join_with(name, cpu));
    let job = rig.client.start(&rig.launch(12)).unwrap().id;
    let refusal = rig.client.move_threads(job, "odd", None).unwrap_err().to_string();
    assert!(refusal.contains("another kind of processor"), "{refusal}");
    assert!(rig.sync(odd, Vec::new()).entries.is_empty());
}

#[test]
fn a_job_that_has_seen_one_kind_waits_for_it_even_across_a_restart() {
    let mut rig = Rig::start(LONG_LEASE);
    let first = rig.join_with("first", NEW);
    let job = rig.client.start(&rig.launch(2)).unwrap().id;
    assert_eq!(rig.need_shown_to(first), CpuNeed::Kind(NEW.kind));

    rig.restart();
    let other = rig.join_with("other", Cpu { kind: 4, ..NEW });
    rig.call(Request::Leave(rig.seen(), first));
    assert_eq!(rig.client.job(job).unwrap().state, JobState::Waiting);

    let twin = rig.join_with("twin", NEW);
    assert_eq!(rig.need_shown_to(twin), CpuNeed::Kind(NEW.kind));
    assert!(rig.sync(other, Vec::new()).entries.is_empty());
}
