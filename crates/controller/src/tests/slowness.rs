//! A plan or a decision that lasts for as long as the test likes.

use super::*;
use crate::leader::Leader;
use std::sync::mpsc;

/// Runs `meanwhile` while `slow` is stuck in the function that it is given.
fn during(rig: &Rig, slow: impl FnOnce(&Leader, &dyn Fn()) + Send, meanwhile: impl FnOnce()) {
    let leader = rig.running.lock().upgrade().unwrap().leader().unwrap();
    let ((begin, begun), (end, ended)) = (mpsc::channel(), mpsc::channel::<()>());
    thread::scope(|scope| {
        let stick = move || {
            begin.send(()).unwrap();
            _ = ended.recv();
        };
        scope.spawn(move || slow(&leader, &stick));
        begun.recv().unwrap();
        meanwhile();
        drop(end);
    });
}

#[test]
fn a_slow_plan_delays_no_heartbeat_and_hears_of_all_that_it_missed() {
    let (rig, first, job) = Rig::with_job(2);
    let second = rig.join("second", 1).unwrap();
    let plan = |leader: &Leader, stick: &dyn Fn()| {
        leader.plan(|planner, now| {
            stick();
            planner.plan(now)
        })
    };
    during(&rig, plan, || {
        assert_eq!(rig.heartbeat(second, Vec::new()).unwrap().transfers, None);
        assert!(matches!(rig.call(Request::Leave(rig.seen(), first)), Reply::Left));
        assert!(rig.sync(second, Vec::new()).entries.is_empty());
    });

    let owners = rig.client.threads(job).unwrap().into_iter().map(|thread| thread.node.unwrap());
    assert_eq!(Vec::from_iter(owners), ["second", "second"]);
}

#[test]
fn a_lease_is_renewed_while_a_decision_holds_the_lock_but_only_for_its_own_process() {
    let rig = Rig::start(LONG_LEASE);
    let seat = rig.join("first", 1).unwrap();
    let beat = |boot| rig.call(rig.heartbeat_request(boot, seat, Vec::new()));
    let (reply, replies) = mpsc::channel();
    thread::scope(|scope| {
        during(
            &rig,
            |leader, stick| leader.decide_at_once(|_| stick()),
            || {
                scope.spawn(|| rig.sync(seat, Vec::new()));
                for _ in 0..2 {
                    scope.spawn(|| reply.send(beat(1)).unwrap());
                }
                let first = replies.recv_timeout(DEADLINE).unwrap();
                assert!(matches!(first, Reply::Renewed { lease: LONG_LEASE, advice: None }));
                assert!(matches!(beat(2), Reply::Busy(_)));
            },
        );
    });
    assert!(matches!(replies.recv().unwrap(), Reply::Heartbeat(_)));
}
