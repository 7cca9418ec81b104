//! How a member that is not running may come back. At most one disk is old or empty at a time.
//!
//! - If the others have a quorum, it is replaced: removed, and added again as a learner with a new
//!   identity, which has promised nothing. It votes once it has caught up.
//! - Otherwise it must hear from *every* member. A confirmed write is on two disks at least, so on
//!   one that is not old, so in the best log. If a majority has that very log, a bare majority of
//!   them resumes, and the rest are then replaced. A log that is behind may be old, and never votes.
//! - If too few have it, everyone stops, and the cluster is [rebuilt](super::rebuild) from the best
//!   log. The rest are replaced through that member.

use super::quota::Turn;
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
    /// It may not resume. Its best log still counts: it may have had a vote until a moment ago.
    Joining(Option<Position>),
    Log(Position),
}

impl Holding {
    fn resumable(self) -> Option<Position> {
        if let Self::Log(last) = self { Some(last) } else { None }
    }

    pub fn last(self) -> Option<Position> {
        if let Self::Joining(last) = self { last } else { self.resumable() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report {
    pub holding: Holding,
    pub running: bool,
    /// Where it takes in the others, while it rebuilds the cluster.
    pub rebuilding_port: Option<u16>,
    /// What it has added to its log in a rebuild does not count yet, so nobody may vote with it.
    pub alone: bool,
    pub turn: Turn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Replace,
    /// There has never been a leader, so there is nothing to forget.
    Found,
    Resume,
    Rebuild,
    /// Be replaced, through the member that is rebuilding.
    Join {
        member: usize,
        port: u16,
    },
    Wait(&'static str),
}

/// `reports` has one for each member, `me` included: `None` if it could not be heard.
pub(super) fn decide(me: usize, quorum_without_me: bool, reports: &[Option<Report>]) -> Admission {
    if quorum_without_me {
        return Admission::Replace;
    }
    let rebuilding = |member: usize| Some((member, reports[member]?.rebuilding_port?));
    if let Some((member, port)) = (0..reports.len()).find_map(rebuilding) {
        return Admission::Join { member, port };
    }
    let Some(reports) = reports.iter().copied().collect::<Option<Vec<_>>>() else {
        return Admission::Wait("there is no quorum, and not every member can be heard");
    };
    if reports.iter().all(is_blank) {
        return Admission::Found;
    }
    if needs_rebuilding(&reports) {
        return decide_who_rebuilds(me, &reports);
    }
    let rank = |member: usize| Some((reports[member].holding.resumable()?, Reverse(member)));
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

/// Whether too few of the members that may resume have the best log.
pub(super) fn needs_rebuilding(reports: &[Report]) -> bool {
    let best = reports.iter().filter_map(|report| report.holding.last()).max();
    let resumable = reports.iter().filter_map(|report| report.holding.resumable());
    let up_to_date = resumable.filter(|&last| Some(last) == best).count();
    up_to_date <= reports.len() / 2 && !reports.iter().all(is_blank)
}

fn decide_who_rebuilds(me: usize, reports: &[Report]) -> Admission {
    // Only the logs choose, and they stand still, so that no two members can think it is they.
    let rank = |member: usize| (reports[member].holding.last(), Reverse(member));
    let logs = reports.iter().filter_map(|report| report.holding.last()).count();
    if logs <= reports.len() / 2 {
        Admission::Wait("too many disks are lost to be sure that any log has every confirmed write")
    } else if (0..reports.len()).any(|other| rank(other) > rank(me)) {
        Admission::Wait("a member with a better log must rebuild the cluster")
    } else if reports.iter().any(|report| report.running) {
        Admission::Wait("the others must stop before this member rebuilds the cluster")
    } else {
        Admission::Rebuild
    }
}

/// Entries of term 1 are the founding membership, which each member writes for itself.
fn is_blank(report: &Report) -> bool {
    match report.holding {
        Holding::Nothing => true,
        Holding::Joining(_) => false,
        Holding::Log(last) => last.term <= 1,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holding(holding: Holding) -> Option<Report> {
        Some(Report {
            holding,
            running: false,
            rebuilding_port: None,
            alone: false,
            turn: Turn::Unwanted,
        })
    }

    fn stopped(index: u64) -> Option<Report> {
        holding(Holding::Log(Position { term: 5, index }))
    }

    fn joining(index: u64) -> Option<Report> {
        holding(Holding::Joining(Some(Position { term: 5, index })))
    }

    /// The members that do not wait, and what they do.
    fn starters(reports: [Option<Report>; 3]) -> Vec<(usize, Admission)> {
        let verdicts = (0..3).map(|me| (me, decide(me, false, &reports)));
        verdicts.filter(|(_, verdict)| !matches!(verdict, Admission::Wait(_))).collect()
    }

    #[test]
    fn the_best_log_alone_rebuilds_and_only_once_all_are_heard_and_have_stopped() {
        let empty = holding(Holding::Nothing);
        assert_eq!(starters([joining(7), empty, stopped(9)]), [(2, Admission::Rebuild)]);
        assert_eq!(starters([joining(7), None, stopped(9)]), []);
        let running = joining(7).map(|report| Report { running: true, ..report });
        assert_eq!(starters([running, empty, stopped(9)]), []);
    }

    /// It was promoted, confirmed a write, and crashed before its supervisor knew.
    #[test]
    fn a_joining_member_may_have_the_only_good_log() {
        assert_eq!(starters([stopped(3), joining(9), stopped(7)]), [(1, Admission::Rebuild)]);
    }

    #[test]
    fn nothing_is_rebuilt_after_two_disks_are_lost() {
        let empty = holding(Holding::Nothing);
        assert_eq!(starters([joining(7), empty, empty]), []);
        assert_eq!(starters([stopped(7), holding(Holding::Joining(None)), empty]), []);
    }

    /// Every order of three logs, with any one member already running, asked in every order.
    #[test]
    fn a_cold_start_resumes_only_a_bare_majority_that_has_the_best_log() {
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

                let best = logs.into_iter().max().unwrap();
                let running: Vec<_> = (0..3).filter(|&m| reports[m].unwrap().running).collect();
                assert!(running.iter().all(|&m| m == survivor || logs[m] == best), "{logs:?}");
                if logs.iter().filter(|&&log| log == best).count() >= 2 {
                    assert_eq!(running.len(), 2, "{logs:?}");
                } else {
                    assert!(running.iter().all(|&m| m == survivor), "{logs:?}");
                    assert!(needs_rebuilding(&reports.map(Option::unwrap)));
                }
            }
        }
    }

    #[test]
    fn two_members_wait_for_the_third_whose_log_may_be_the_only_good_one() {
        assert!(matches!(decide(0, false, &[stopped(9), stopped(9), None]), Admission::Wait(_)));
    }

    #[test]
    fn an_empty_disk_founds_nothing_while_any_member_has_data() {
        let empty = holding(Holding::Nothing);
        assert!(matches!(decide(0, false, &[empty, empty, stopped(9)]), Admission::Wait(_)));
        assert_eq!(decide(0, false, &[empty; 3]), Admission::Found);
    }
}
