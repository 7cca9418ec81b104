//! A `Membership` by itself, on a clock that the test moves.

use super::*;
use crate::records::{self, LastIds};
use crate::tests::{spec, sync_of};
use tidewater_model::{JobId, NodeSpec};
use tidewater_protocol::cells::DEFAULT_CELL_NODES;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::time::Reading;
use tidewater_protocol::wire::control::{
    DrainProgress, Heartbeat, JobLoad, Reply, Report, Sync, Turn,
};

const LEASE: Duration = Duration::from_secs(8);
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(100);

struct Cluster {
    members: Membership,
    last_ids: LastIds,
    now: Duration,
    /// Each node's last change, as the catalog would have it.
    saved: BTreeMap<NodeId, records::Membership>,
}

impl Cluster {
    fn of<const N: usize>(names: [&str; N]) -> (Self, [Seat; N]) {
        let now = 1000 * SECOND;
        let members = Membership::new(now, 1, LEASE, DEFAULT_CELL_NODES);
        let mut cluster = Self { members, last_ids: LastIds::default(), now, saved: [].into() };
        let seats = names.map(|name| cluster.join(name, 1));
        (cluster, seats)
    }

    fn save(&mut self, Change { member, lease, drains_itself }: Change) {
        self.saved
            .insert(member.id, records::Membership { member, lease, version: 0, drains_itself });
    }

    fn try_to_join(&mut self, name: &str, boot: u64) -> Joining {
        self.members.join(self.now, spec(name, boot), &mut self.last_ids)
    }

    fn join(&mut self, name: &str, boot: u64) -> Seat {
        let Joining::New(seat, change) = self.try_to_join(name, boot) else { panic!("{name}") };
        self.save(*change);
        seat
    }

    fn leave(&mut self, seat: Seat) {
        assert!(self.members.give_up_lease(&self.members.name_of(seat.node), seat));
        let change = self.members.end_session(self.now, seat);
        self.save(change);
    }

    fn stop(&mut self, seat: Seat, has_saved: bool) {
        if let Some(change) = self.members.note_stopping(self.now, seat.node, has_saved) {
            self.save(change);
        }
    }

    /// With a leader whose flags name another lease.
    fn fail_over(&mut self, lease: Duration) {
        self.members = Membership::new(self.now, 2, lease, DEFAULT_CELL_NODES);
        self.members.inherit_last_session(self.now, self.last_ids.session);
        self.saved.values().for_each(|record| _ = self.members.inherit(self.now, record));
        self.members.finish_inheriting(self.now, self.saved.values().map(|it| it.member.clone()));
    }

    /// Returns the sessions that ended, while only those in `renewing` kept their leases.
    fn wait(&mut self, time: Duration, renewing: &[Seat]) -> Vec<Seat> {
        let (until, mut ended) = (self.now + time, Vec::new());
        while self.now < until {
            self.now += STEP;
            renewing.iter().for_each(|&seat| assert!(self.members.renew(self.now, seat)));
            for seat in self.members.expire_leases(self.now) {
                let change = self.members.end_session(self.now, seat);
                self.save(change);
                ended.push(seat);
            }
        }
        ended
    }

    fn heartbeat(&self, seat: Seat, turn: u64) -> Heartbeat {
        Heartbeat {
            seat,
            boot: 1,
            seen: Default::default(),
            turn: Turn { number: turn, ..Turn::default() },
            wall_clock: Reading::default(),
            members_version: 0,
            report: Report::default(),
            also_jobs: Vec::new(),
        }
    }

    fn report(&mut self, seat: Seat, fill: impl FnOnce(&mut Report)) {
        self.report_with_clock(seat, Duration::ZERO, fill);
    }

    fn report_with_clock(&mut self, seat: Seat, origin: Duration, fill: impl FnOnce(&mut Report)) {
        let mut heard = Heard {
            turn: self.members[seat.node].reports() + 1,
            route: Route::Direct,
            report: Report::default(),
            clock_origin: origin,
            unix_s: 0.0,
            has_orders: false,
            shut_out: BTreeSet::new(),
        };
        fill(&mut heard.report);
        self.members.hear(self.now, seat.node, heard);
    }

    /// Each node whose verdict has changed, and whether the planner is to empty it.
    fn judge_reachability(&mut self) -> Vec<(NodeId, bool)> {
        self.now += SECOND;
        let changed = self.members.judge_reachability(self.now, self.now);
        changed.iter().map(|member| (member.id, member.draining)).collect()
    }
}

fn load(memory_bytes: u64) -> JobLoad {
    JobLoad { threads: 1, memory_bytes, largest_thread_bytes: memory_bytes, ..JobLoad::default() }
}

#[test]
fn a_silent_node_loses_its_session_only_after_its_lease_and_returns_under_its_id() {
    let (mut cluster, [a, b]) = Cluster::of(["a", "b"]);
    assert_eq!(cluster.wait(LEASE, &[a]), []);
    assert!(matches!(cluster.try_to_join("b", 2), Joining::Busy(_)));
    assert_eq!(cluster.wait(LEASE, &[a]), [b]);
    assert!(!cluster.members.renew(cluster.now, b));

    let capacity = cluster.members.capacity(cluster.now);
    assert_eq!((capacity.usable_bytes, capacity.absent_bytes), (4 << 30, 4 << 30));
    assert_eq!(cluster.members.capacity(cluster.now + 300 * SECOND).absent_bytes, 0);
    let again = cluster.join("b", 2);
    assert!(again.node == b.node && again.session > b.session);
}

#[test]
fn a_join_is_answered_again_only_until_the_node_has_spoken() {
    let (mut cluster, [a]) = Cluster::of(["a"]);
    assert!(matches!(cluster.try_to_join("a", 1), Joining::Repeated(seat) if seat == a));
    cluster.report(a, |_| {});
    assert!(matches!(cluster.try_to_join("a", 1), Joining::Busy(_)));
}

#[test]
fn no_node_speaks_for_another() {
    let (mut cluster, [a, _]) = Cluster::of(["a", "b"]);
    let heartbeat = cluster.heartbeat(a, 1);
    assert!(cluster.members.is_from_its_seat("a", &heartbeat));
    assert!(!cluster.members.is_from_its_seat("b", &heartbeat));
    assert!(!cluster.members.is_from_its_seat("a", &Heartbeat { boot: 2, ..heartbeat }));
    assert!(!cluster.members.give_up_lease("b", a));
    let refusal = cluster.members.accept_sync("b", &sync_of(a, Vec::new())).unwrap_err();
    assert!(matches!(*refusal, Reply::Expired));
}

#[test]
fn what_has_been_overtaken_is_not_taken_for_the_newest() {
    let (mut cluster, [a]) = Cluster::of(["a"]);
    (0..2).for_each(|_| cluster.report(a, |_| {}));
    let is_newest = [1, 2, 3].map(|turn| {
        let heartbeat = cluster.heartbeat(a, turn);
        cluster.members.receive(cluster.now, &heartbeat).is_newest
    });
    assert_eq!(is_newest, [false, true, true]);
    let is_repeat = [5, 5, 4, 6].map(|sequence| {
        cluster.members.accept_sync("a", &Sync { sequence, ..sync_of(a, Vec::new()) }).ok()
    });
    assert_eq!(is_repeat, [Some(false), Some(true), None, Some(false)]);
}

#[test]
fn a_new_leader_waits_out_the_lease_that_was_promised_and_supposes_any_job_there() {
    let (mut cluster, [a]) = Cluster::of(["a"]);
    assert!(!cluster.members[a.node].may_host(JobId(7)));
    cluster.fail_over(SECOND);
    assert!(cluster.members[a.node].may_host(JobId(7)));
    assert_eq!(cluster.wait(LEASE, &[]), []);
    assert_eq!(cluster.wait(2 * LEASE, &[]), [a]);
    assert!(cluster.join("a", 2).session > a.session);
}

#[test]
fn nothing_is_placed_while_most_of_the_cluster_is_expected_back() {
    let (mut cluster, [a, b, c]) = Cluster::of(["a", "b", "c"]);
    cluster.leave(a);
    assert!(!cluster.members.is_gathering(cluster.now));
    cluster.leave(b);
    assert!(cluster.members.is_gathering(cluster.now));
    assert!(!cluster.members.is_gathering(cluster.now + 2 * SECOND));

    cluster.leave(c);
    cluster.now += 60 * SECOND;
    let is_gathering = ["a", "b", "c"].map(|name| {
        cluster.join(name, 2);
        cluster.members.is_gathering(cluster.now)
    });
    assert_eq!(is_gathering, [true, true, false]);
}

#[test]
fn a_forgotten_node_joins_as_a_new_one_even_under_another_leader() {
    let (mut cluster, [_, b]) = Cluster::of(["a", "b"]);
    cluster.leave(b);
    let change = cluster.members.forget(b.node);
    cluster.save(change);
    assert!(cluster.members.named("b").is_err());
    cluster.fail_over(LEASE);
    assert!(cluster.join("b", 2).node > b.node);
}

#[test]
fn a_node_may_start_on_anothers_folder_only_if_no_copies_are_at_stake() {
    let (cluster, [a]) = Cluster::of(["a"]);
    let owner = |spec: NodeSpec, has_copies: bool| {
        cluster.members.rightful_owner_of_folder(&spec, |id| has_copies && id == a.node)
    };
    assert_eq!(owner(spec("b", 1), true), Some("a".into()));
    assert_eq!(owner(spec("b", 1), false), None);
    assert_eq!(owner(spec("a", 2), true), None);
    assert_eq!(owner(NodeSpec { disk: 2, ..spec("b", 1) }, true), None);
}

#[test]
fn only_an_operators_drain_outlasts_a_restart() {
    let (mut cluster, [a, b, _]) = Cluster::of(["a", "b", "c"]);
    let change = cluster.members.set_draining(cluster.now, a.node, true).unwrap();
    cluster.save(change);
    assert!(cluster.members.set_draining(cluster.now, a.node, true).is_none());
    for seat in [a, b] {
        cluster.stop(seat, false);
        cluster.leave(seat);
    }
    cluster.fail_over(LEASE);
    let departed = |after| Vec::from_iter(cluster.members.departed(cluster.now + after, LEASE));
    assert_eq!((departed(SECOND), departed(LEASE)), (vec![], vec![b.node]));
    let seats = ["a", "b"].map(|name| cluster.join(name, 2));
    assert_eq!(seats.map(|seat| cluster.members[seat.node].is_usable()), [false, true]);
}

#[test]
fn nodes_that_stop_together_wait_until_all_have_saved_and_none_counts_as_departed() {
    let (mut cluster, [a, b]) = Cluster::of(["a", "b"]);
    let have_all_saved = [(a, true), (b, false), (b, true)].map(|(seat, has_saved)| {
        cluster.stop(seat, has_saved);
        let progress = cluster.members.impossible_drain();
        progress.map(|it| matches!(it, DrainProgress::Impossible { have_all_saved: true }))
    });
    assert_eq!(have_all_saved, [None, Some(false), Some(true)]);
    [a, b].into_iter().for_each(|seat| cluster.leave(seat));
    assert_eq!(cluster.members.departed(cluster.now + LEASE, SECOND).count(), 0);
}

#[test]
fn a_drain_is_stuck_only_while_nothing_moves() {
    let (mut cluster, [a, _]) = Cluster::of(["a", "b"]);
    let (members, at) = (&mut cluster.members, |s| cluster.now + s * SECOND);
    assert!(members.set_draining(at(0), a.node, true).is_some());
    assert_eq!(members.judge_drain(at(10), a.node, 1, 0), None);
    assert!(members.judge_drain(at(11), a.node, 1, 0).unwrap().contains("has room"));
    members.note_room_being_made(at(11));
    assert_eq!(members.judge_drain(at(12), a.node, 1, 0), None);

    assert_eq!(members.judge_drain(at(20), a.node, 0, 3), None);
    assert!(members.judge_drain(at(141), a.node, 0, 3).unwrap().contains("its copies"));
    assert_eq!(members.judge_drain(at(142), a.node, 0, 2), None);
}

#[test]
fn one_answered_ping_clears_a_node() {
    let (mut cluster, [a, b, c]) = Cluster::of(["a", "b", "c"]);
    cluster.report(a, |it| it.control.unreached = vec![c.node]);
    assert_eq!(cluster.judge_reachability(), [(c.node, true)]);
    assert_eq!(cluster.judge_reachability(), []);
    assert_eq!(cluster.members.last_resort(|_| true), None);
    assert_eq!(cluster.members.last_resort(|it| it.id() == c.node), Some(c.node));

    cluster.report(b, |it| it.control.reached = vec![c.node]);
    assert_eq!(cluster.judge_reachability(), [(c.node, false)]);
    assert!(cluster.members.is_any_cut_off());
}

#[test]
fn no_node_is_blamed_if_most_cannot_be_reached() {
    let (mut cluster, [a, b, c]) = Cluster::of(["a", "b", "c"]);
    cluster.report(a, |it| it.control.unreached = vec![b.node, c.node]);
    assert_eq!(cluster.judge_reachability(), []);
    assert_eq!(Vec::from_iter(cluster.members.unreached_nodes().into_keys()), [b.node, c.node]);
}

#[test]
fn an_unreachable_node_is_expelled_only_if_it_has_been_awake_and_its_threads_fit_elsewhere() {
    let (mut cluster, [a, b]) = Cluster::of(["a", "b"]);
    let may_be_expelled = |it: &Cluster| it.members.may_be_expelled(it.now, b.node, |_, _| true);
    cluster.report(a, |it| it.control.unreached = vec![b.node]);
    assert_eq!(cluster.judge_reachability(), [(b.node, true)]);
    cluster.now += 31 * SECOND;
    for _ in 0..40 {
        assert!(!may_be_expelled(&cluster));
        cluster.report(b, |it| it.jobs = vec![load(2 << 30)]);
    }
    assert!(may_be_expelled(&cluster));
    assert!(!cluster.members.may_be_expelled(cluster.now, b.node, |_, _| false));
    cluster.report(a, |it| it.jobs = vec![load(3 << 30)]);
    assert!(!may_be_expelled(&cluster));
}

#[test]
fn a_wall_clock_is_in_doubt_until_another_machine_or_the_majority_can_vouch_for_the_time() {
    let (mut cluster, [a, b, c]) = Cluster::of(["a", "b", "c"]);
    let (right, wrong) = (1_000_000 * SECOND, 2_000_000 * SECOND);
    cluster.report_with_clock(a, right, |_| {});
    assert!(!cluster.members.is_clock_in_doubt(cluster.now, b.node, right));
    assert!(cluster.members.is_clock_in_doubt(cluster.now, c.node, wrong));

    cluster.report_with_clock(b, right, |_| {});
    cluster.report_with_clock(c, wrong, |_| {});
    (0..2).for_each(|s| cluster.members.count_clocks(cluster.now + s * SECOND));
    assert_eq!(cluster.members.wall_clocks().unix_at(SECOND), Some(right + SECOND));
    assert!(!cluster.members.is_clock_in_doubt(cluster.now, c.node, wrong));
}

#[test]
fn a_disks_history_is_saved_when_it_changes_and_goes_with_its_node() {
    let (mut cluster, [a, b]) = Cluster::of(["a", "b"]);
    cluster.report(a, |_| {});
    assert_eq!(cluster.members.take_disk_histories(cluster.now).len(), 1);
    cluster.report(a, |_| {});
    cluster.report(b, |it| it.replicas.is_disk_hung = true);
    assert_eq!(Vec::from_iter(cluster.members.bad_disks()), [b.node]);

    cluster.leave(b);
    assert!(cluster.members.forget(b.node).member.forgotten);
    assert_eq!(cluster.members.bad_disks().count(), 0);
    assert!(cluster.members.take_disk_histories(cluster.now + LEASE).is_empty());
}
