//! How a member that is not running may come back. At most one disk is old or empty at a time.
//!
//! - If the others have a quorum, it is replaced: removed, and added again as a learner with a new
//!   identity, which has promised nothing. It votes once it has caught up.
//! - Otherwise it must hear from *every* member. A confirmed write is on two disks at least, so on
//!   one that is not old, so in the best log. Members start in the order of their logs until a bare
//!   majority runs. That majority includes the best log, so it can elect nobody who lacks the write.
//!   The rest are then replaced.

use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// The last entry of a Raft log. Raft's elections use the same order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Holding {
    Nothing,
    /// It is being replaced, and has no vote.
    Joining,
    Log(Position),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Report {
    pub holding: Holding,
    pub running: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Replace,
    /// There has never been a leader, so there is nothing to forget.
    Found,
    Resume,
    Wait(&'static str),
}

/// `reports` has one for each member, `me` included: `None` if it could not be heard.
pub(super) fn decide(me: usize, quorum_without_me: bool, reports: &[Option<Report>]) -> Admission {
    if quorum_without_me {
        return Admission::Replace;
    }
    let Some(reports) = reports.iter().copied().collect::<Option<Vec<_>>>() else {
        return Admission::Wait("there is no quorum, and not every member can be heard");
    };
    // Entries of term 1 are the founding membership, which each member writes for itself.
    let blank = |report: &Report| match report.holding {
        Holding::Nothing => true,
        Holding::Joining => false,
        Holding::Log(last) => last.term <= 1,
    };
    if reports.iter().all(blank) {
        return Admission::Found;
    }
    let rank = |member: usize| match reports[member].holding {
        Holding::Log(last) => Some((last, Reverse(member))),
        Holding::Nothing | Holding::Joining => None,
    };
    let voters = || (0..reports.len()).filter(|&member| rank(member).is_some());
    if rank(me).is_none() {
        Admission::Wait("this member has no log, and the others have no quorum yet")
    } else if voters().any(|other| rank(other) > rank(me) && !reports[other].running) {
        Admission::Wait("a member with a better log must start first")
    } else if voters().filter(|&other| reports[other].running).count() > reports.len() / 2 {
        Admission::Wait("a majority is running, but has no leader yet")
    } else {
        Admission::Resume
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stopped(index: u64) -> Option<Report> {
        Some(Report { holding: Holding::Log(Position { term: 5, index }), running: false })
    }

    /// Every order of three logs, with any one member already running, asked in every order.
    #[test]
    fn a_cold_start_runs_a_bare_majority_that_includes_the_best_log() {
        for logs in (0..27).map(|n| [n % 3, n / 3 % 3, n / 9]) {
            for (survivor, first) in (0..4).flat_map(|s| (0..3).map(move |f| (s, f))) {
                let mut reports = logs.map(stopped);
                let start = |report: &mut Option<Report>| report.as_mut().unwrap().running = true;
                reports.get_mut(survivor).map(start);

                for me in (first..first + 9).map(|turn| turn % 3) {
                    if !reports[me].unwrap().running
                        && decide(me, false, &reports) == Admission::Resume
                    {
                        start(&mut reports[me]);
                    }
                }

                let running: Vec<_> = (0..3).filter(|&m| reports[m].unwrap().running).collect();
                assert_eq!(running.len(), 2, "{logs:?}");
                assert_eq!(running.iter().map(|&m| logs[m]).max(), logs.into_iter().max());
            }
        }
    }

    #[test]
    fn two_members_wait_for_the_third_whose_log_may_be_the_only_good_one() {
        assert!(matches!(decide(0, false, &[stopped(9), stopped(9), None]), Admission::Wait(_)));
    }

    #[test]
    fn an_empty_disk_founds_nothing_while_any_member_has_data() {
        let empty = Some(Report { holding: Holding::Nothing, running: false });
        assert!(matches!(decide(0, false, &[empty, empty, stopped(9)]), Admission::Wait(_)));
        assert_eq!(decide(0, false, &[empty; 3]), Admission::Found);
    }
}
