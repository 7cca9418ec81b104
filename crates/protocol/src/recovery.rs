//! Decides what a lost thread is restored from, given what its holders say.
//!
//! Invariant: the choice holds every confirmed write, provided that at most one holder's disk is
//! old, empty or corrupt. An old disk looks like any restart, so a holder that has restarted is
//! believed alone only when the one allowed fault is known to lie with the other.

use crate::chain::{Stamp, Summary};
use crate::entry::Holder;
use crate::job_recovery::Point;
use serde::{Deserialize, Serialize};
use tidewater_model::{Epoch, NodeId, ThreadId, ThreadKey};

/// How much of a thread's history is saved. Within the fault model, no restore goes back behind it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watermark {
    /// The checkpoint's number among the thread's captures, and the length of the log.
    pub checkpoint: u64,
    pub log_end: u64,
}

impl Watermark {
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self {
            checkpoint: self.checkpoint.max(other.checkpoint),
            log_end: self.log_end.max(other.log_end),
        }
    }

    pub fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }
}

/// What a thread was charged when this record was captured.
pub fn captured_charge(record: &[u8]) -> u64 {
    postcard::take_from_bytes(record).map_or(0, |(bytes, _)| bytes)
}

/// What it is charged once it has replayed `log`, which is what it held when it was lost.
pub fn final_charge(captured_bytes: u64, log: &[u8]) -> u64 {
    crate::thread_io::final_charge(log).unwrap_or(captured_bytes)
}

/// Why a job fails when one of its threads turns out to be behind what was confirmed.
pub fn lost_state(thread: ThreadId) -> String {
    format!(
        "thread {thread} was restored from before state that had been saved, so both of its copies \
         must be on old disks and the job's answer could be wrong; run the job again"
    )
}

/// What came of sealing one holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Testimony {
    Silent,
    Corrupt,
    /// It is sealed, but its disk cannot read its copy just now. That may pass.
    Unreadable,
    /// It was not asked, because the operator has declared it gone for good.
    Forgotten,
    /// Who the holder is now, and its sealed chain.
    Sealed(Holder, Summary),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// The checkpoint `stamp`, which each of `sources` has, and then a part of one holder's log.
    From { stamp: Stamp, sources: Vec<NodeId>, log_source: NodeId, log: Summary },
    /// A silent holder may know better. Ask again.
    Wait,
    /// More disks have failed than the promises cover.
    Lost,
}

/// A chain that is to be read back, and the epoch at which its holders are sealed for that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sought {
    pub key: ThreadKey,
    pub epoch: Epoch,
    /// What must be found, if the job recovers as a whole.
    pub point: Option<Point>,
    /// Its job counts on a checkpoint that may never have been confirmed, and so lie on one holder only.
    pub needs_newest: bool,
}

impl Sought {
    pub fn decide(&self, heard: &[(Holder, Testimony)]) -> Recovery {
        match &self.point {
            Some(point) => decide_for(point, heard),
            None if self.needs_newest && heard.iter().any(|it| it.1 == Testimony::Silent) => {
                Recovery::Wait
            }
            None => decide(heard),
        }
    }
}

/// `heard` pairs each holder, as the directory recorded it, with its testimony. Where several have the
/// log, it is taken from the first.
pub fn decide(heard: &[(Holder, Testimony)]) -> Recovery {
    let (mut chains, mut silent, mut faulty, mut unbroken) = (Vec::new(), 0, 0, false);
    for (recorded, testimony) in heard {
        match testimony {
            Testimony::Silent => silent += 1,
            Testimony::Sealed(now, chain) if now.disk == recorded.disk => {
                unbroken |= now.boot == recorded.boot;
                chains.push((recorded.node, chain));
            }
            Testimony::Sealed(..)
            | Testimony::Corrupt
            | Testimony::Unreadable
            | Testimony::Forgotten => faulty += 1,
        }
    }
    if faulty == heard.len() {
        return lost_or_wait(heard);
    }
    if silent > 0 && !unbroken {
        return Recovery::Wait;
    }
    let newest = chains.iter().map(|(_, chain)| *chain).max_by_key(|chain| chain.stamp);
    let newest = newest.expect("a holder was neither silent nor faulty");
    // Holders are recorded only after a write, so a blank on all of them is a loss.
    if newest.stamp.is_birth() && chains.iter().all(|(_, chain)| chain.log.is_empty()) {
        return lost_or_wait(heard);
    }
    // The holder with the newer checkpoint may have the shorter log.
    let from = newest.log.start;
    let (log_source, longest) = chains
        .iter()
        .filter(|(_, chain)| chain.stamp.lineage == newest.stamp.lineage && chain.log.start <= from)
        .rev()
        .max_by_key(|(_, chain)| chain.log.end)
        .expect("the newest is among them");
    Recovery::From {
        stamp: newest.stamp,
        sources: chains
            .iter()
            .filter(|(_, chain)| chain.stamp == newest.stamp)
            .map(|(node, _)| *node)
            .collect(),
        log_source: *log_source,
        log: Summary { stamp: longest.stamp, log: from..longest.log.end },
    }
}

/// For a rank whose job recovers as a whole. The directory knows just what must be found, so any
/// holder that has it is believed, and the log beyond it is left behind.
pub fn decide_for(point: &Point, heard: &[(Holder, Testimony)]) -> Recovery {
    let found = heard.iter().find_map(|(holder, testimony)| match testimony {
        Testimony::Sealed(_, chain) if chain.stamp == point.stamp => {
            let (stamp, log_source) = (point.stamp, holder.node);
            let log = Summary { stamp, log: chain.log.start..point.log_end };
            let has_log = (chain.log.start..=chain.log.end).contains(&point.log_end);
            has_log.then(|| Recovery::From { stamp, sources: vec![log_source], log_source, log })
        }
        _ => None,
    });
    found.unwrap_or_else(|| lost_or_wait(heard))
}

/// For when no holder has shown a copy.
fn lost_or_wait(heard: &[(Holder, Testimony)]) -> Recovery {
    let may_have_one = |it: &Testimony| matches!(it, Testimony::Silent | Testimony::Unreadable);
    if heard.iter().any(|it| may_have_one(&it.1)) { Recovery::Wait } else { Recovery::Lost }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::Chain;

    const A: Holder = Holder { node: NodeId(1), disk: 1, boot: 1 };
    const B: Holder = Holder { node: NodeId(2), disk: 2, boot: 2 };

    fn stamp(number: u64) -> Stamp {
        Stamp { lineage: Epoch(0), number }
    }

    fn sealed(now: Holder, number: u64, log_from: u64, log: &[u8]) -> Testimony {
        Testimony::Sealed(now, chain(number, log_from, log).summary())
    }

    fn chain(number: u64, log_from: u64, log: &[u8]) -> Chain {
        Chain { sealed: Epoch(2), stamp: stamp(number), log_from, log: log.into() }
    }

    fn restarted(holder: Holder) -> Holder {
        Holder { boot: 9, ..holder }
    }

    fn from(number: u64, source: Holder, log: &[u8]) -> Recovery {
        let (log_source, log) = (source.node, chain(number, 0, log).summary());
        Recovery::From { stamp: stamp(number), sources: vec![source.node], log_source, log }
    }

    #[test]
    fn only_a_holder_that_never_restarted_is_believed_alone() {
        assert_eq!(decide(&[(A, sealed(A, 3, 0, b"x")), (B, Testimony::Silent)]), from(3, A, b"x"));
        assert_eq!(
            decide(&[(A, sealed(restarted(A), 3, 0, b"x")), (B, Testimony::Silent)]),
            Recovery::Wait
        );
    }

    #[test]
    fn an_empty_disk_vouches_for_the_other_but_not_for_itself() {
        let wiped = (B, sealed(Holder { disk: 7, ..restarted(B) }, 0, 0, b""));
        assert_eq!(decide(&[(A, sealed(restarted(A), 3, 0, b"")), wiped.clone()]), from(3, A, b""));
        assert_eq!(decide(&[(A, Testimony::Silent), wiped.clone()]), Recovery::Wait);
        assert_eq!(decide(&[(A, Testimony::Corrupt), wiped]), Recovery::Lost);
    }

    #[test]
    fn an_unreadable_copy_is_waited_for_only_if_there_is_no_other() {
        let unreadable = (B, Testimony::Unreadable);
        let sound = (A, sealed(restarted(A), 3, 0, b""));
        assert_eq!(decide(&[sound, unreadable.clone()]), from(3, A, b""));
        for other in [Testimony::Corrupt, Testimony::Forgotten, Testimony::Unreadable] {
            assert_eq!(decide(&[(A, other), unreadable.clone()]), Recovery::Wait);
        }
    }

    #[test]
    fn the_newer_checkpoint_is_joined_to_the_longer_log() {
        let heard =
            [(A, sealed(restarted(A), 5, 10, b"abcdef")), (B, sealed(restarted(B), 6, 12, b"cd"))];
        let Recovery::From { stamp: chosen, sources, log_source, log } = decide(&heard) else {
            panic!("both have answered")
        };
        assert_eq!((chosen, sources, log_source), (stamp(6), vec![B.node], A.node));
        assert_eq!(chain(5, 10, b"abcdef").read_log(&log), Some(&b"cdef"[..]));
        assert_eq!(chain(5, 10, b"abcde").read_log(&log), None);
        assert_eq!(chain(7, 10, b"abcdef").read_log(&log), None);
    }
}
