//! A node that uses its own key to speak for another.

use super::*;
use tidewater_model::api::NodeState;
use tidewater_protocol::wire::control::{OutputChunk, Stream};

#[test]
fn a_nodes_key_can_neither_join_nor_leave_nor_speak_as_another() {
    let (rig, seat, job) = Rig::with_job(1);
    rig.join("thief", 1).unwrap();
    let (forge, seen, key) = (|request| rig.call_as("thief", request), rig.seen(), rank(job, 0));

    assert!(matches!(forge(Request::Join(spec("new", 1), Default::default())), Reply::Busy(_)));
    forge(Request::Leave(seen, seat));
    let heartbeat = Heartbeat {
        seat,
        boot: 1,
        seen,
        turn: Default::default(),
        wall_clock: Default::default(),
        members_version: 0,
        report: Default::default(),
        also_jobs: Vec::new(),
    };
    assert!(matches!(forge(Request::Heartbeat(heartbeat)), Reply::Expired));
    let sync = Sync { sequence: u64::MAX, ..sync_of(seat, vec![(key, BORN, Op::Abort)]) };
    assert!(matches!(forge(Request::Ask(seen, Question::Sync(sync))), Reply::Expired));
    let chunk = OutputChunk { offset: 0, stream: Stream::Stdout, bytes: "forged".into() };
    forge(Request::Ask(seen, Question::Output(vec![(key, BORN, chunk)])));

    let states = Vec::from_iter(rig.client.nodes().unwrap().iter().map(|node| node.state));
    assert_eq!(states, [NodeState::Up; 2]);
    assert_eq!(rig.print(key, 0, "own"), 3);
    let entries = rig.sync(seat, vec![(key, BORN, Op::Ask)]).entries;
    assert_eq!(entries[0].1.as_ref().map(|it| (it.owner, it.epoch)), Some((Some(seat), BORN)));
}
