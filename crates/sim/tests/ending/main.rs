//! An exhaustive check of a job's end, over the shipped `Ending`, `Agent`, `Custody` and `Directory`.
//!
//! Two threads, each on a node of its own, in every order of: changes to files, checkpoints, replays, dead
//! nodes and workers, new leaders, timers that run out, machines that are away, and people who give up.

mod cluster;
mod guest;

use cluster::{Action, Cause, Cluster};
use stateright::{Checker, Model, Property};
use tidewater_protocol::ending::Phase;

struct Endings {
    cause: Cause,
    is_coupled: bool,
    faults: u8,
    /// Both threads write and print, and a person may give up after any number of faults. Otherwise that counts as one.
    is_wide: bool,
}

impl Model for Endings {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster::new(self.cause, self.is_coupled, self.faults, self.is_wide)]
    }

    fn actions(&self, _: &Cluster, actions: &mut Vec<Action>) {
        actions.extend(Action::certain().chain(Action::possible(self.is_wide)));
    }

    fn next_state(&self, state: &Cluster, action: Action) -> Option<Cluster> {
        state.after(action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(
                "files that are older than was shown are owned up to",
                |_, it: &Cluster| {
                    it.end.is_none() || it.lost_files > 0 || it.has_all_that_was_shown()
                },
            ),
            Property::always("only a person gives up a file", |_, it: &Cluster| {
                it.is_given_up || it.lost_files == 0
            }),
            Property::always("faults do not change the outcome", |model: &Self, it: &Cluster| {
                it.is_given_up || it.end.as_ref().is_none_or(|end| *end == model.cause.outcome())
            }),
            Property::always(
                "a phase after the outcome is never gone back on",
                |_, it: &Cluster| !it.has_gone_back,
            ),
            Property::always("the job ends", |_, it: &Cluster| {
                it.end.is_some() || Action::certain().any(|action| it.after(action).is_some())
            }),
            Property::sometimes("a crash in the delivery", |_, it: &Cluster| {
                it.may_crash_in(Phase::Delivering)
            }),
            Property::sometimes("a file is lost", |_, it: &Cluster| it.lost_files > 0),
        ];
        if self.cause == Cause::Success {
            properties.push(Property::sometimes("a crash as it finishes", |_, it: &Cluster| {
                it.may_crash_in(Phase::Finishing)
            }));
            properties.push(Property::sometimes("a crash in the release", |_, it: &Cluster| {
                it.may_crash_in(Phase::Releasing)
            }));
        } else {
            properties.push(Property::sometimes("a crash as it catches up", |_, it: &Cluster| {
                it.may_crash_in(Phase::CatchingUp)
            }));
        }
        properties
    }
}

fn check(cause: Cause, is_coupled: bool, faults: u8) {
    search(Endings { cause, is_coupled, faults, is_wide: true });
}

/// A wide search with two faults has 18 million states.
fn check_cancel(is_coupled: bool) {
    check(Cause::Cancel, is_coupled, 1);
    search(Endings { cause: Cause::Cancel, is_coupled, faults: 2, is_wide: false });
}

fn search(endings: Endings) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let checker = endings.checker().threads(threads).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_crash_costs_a_cancelled_job_its_files() {
    check_cancel(false);
}

#[test]
fn nor_does_it_if_the_job_recovers_as_a_whole() {
    check_cancel(true);
}

#[test]
fn no_crash_costs_a_failed_job_its_files() {
    check(Cause::Failure, false, 3);
    check(Cause::Failure, true, 2);
}

#[test]
fn no_crash_costs_a_job_its_success_or_its_childs_files() {
    check(Cause::Success, false, 3);
}
