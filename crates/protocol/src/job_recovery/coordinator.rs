//! Announces cuts and rounds, commits them, and rolls a job back. It sees all of a job's members.
//!
//! Invariant: the committed cut does not change between a cut's announcement and its commit. So the
//! checkpoint that a save tells its holders to keep is the committed one for as long as that matters.

use super::{Member, Mode, Progress, Report, Veto};

/// Takes a report from `members[from]`, and does all that follows from it.
pub fn hear(members: &mut [Member], from: usize, report: &Report) {
    let mut job = members[from].job;
    match *report {
        Report::Vote { after } if after == job.cut && job.mode == Mode::Thread && !job.is_final => {
            members[from].has_voted = true;
            if members.iter().all(|member| member.has_voted) {
                job.mode = Mode::Joining;
                announce_cut(&mut job, false);
            }
        }
        _ if job.mode == Mode::Thread => {}
        Report::Veto { cut, .. } if cut == job.cut && job.mode == Mode::Joining => {
            return call_off(members);
        }
        Report::Veto { veto: Veto::Spawns, .. } if job.mode == Mode::Job && !job.is_final => {
            (job.mode, job.is_final) = (Mode::Leaving, true);
            announce_cut(&mut job, true);
        }
        Report::WantCut { after, is_broken: true, .. } if after == job.cut => {
            announce_cut(&mut job, true);
        }
        Report::WantCut { after, is_urgent, .. } => {
            job.is_urgent |= is_urgent && job.committed_cut < job.cut;
            if after == job.cut {
                job.wants_cut = job.wants_cut.max(Some(is_urgent));
            }
        }
        Report::Saved { cut } if cut == job.cut => members[from].saved_cut = Some(cut),
        Report::WantRound { after } if after == job.round => job.wants_round = true,
        Report::Reached { round, ref point } if round == job.round && job.round_cut.is_some() => {
            members[from].reached = Some(point.clone());
        }
        _ => {}
    }
    advance(members, job);
}

/// A job that is joining goes on recovering thread by thread, until its ranks have voted again.
pub fn call_off(members: &mut [Member]) {
    let mut job = members[0].job;
    if job.mode == Mode::Joining {
        (job.mode, job.round_cut, job.wants_round) = (Mode::Thread, None, false);
        members.fill(Member { job, ..Member::default() });
    }
}

/// A rank is lost. All that was not committed is void, and no round can end before a new cut has.
pub fn roll_back(members: &mut [Member]) {
    let mut job = members[0].job;
    if !job.mode.rolls_back() {
        return call_off(members);
    }
    announce_cut(&mut job, true);
    (job.incarnation, job.round, job.round_cut) = (job.incarnation + 1, job.round + 1, None);
    for member in members {
        (member.job, member.saved_cut, member.reached) = (job, None, None);
    }
}

/// The job has been told to stop, so the rank waits for no other to save a cut or to reach a round.
pub fn stand_alone(member: &mut Member) {
    wait_for_no_others(std::slice::from_mut(member));
}

/// These are all the members that are left.
pub fn wait_for_no_others(members: &mut [Member]) {
    advance(members, members[0].job);
}

fn advance(members: &mut [Member], mut job: Progress) {
    if let Some(cut) = job.round_cut
        && members.iter().all(|member| member.reached.is_some())
    {
        for member in members.iter_mut() {
            member.committed = member.reached.take().expect("all have reached the round");
        }
        (job.committed_cut, job.stable_round, job.round_cut) = (cut, job.round, None);
        job.is_urgent &= cut < job.cut;
        job.mode = match job.mode {
            Mode::Joining => Mode::Job,
            Mode::Leaving if cut == job.cut => Mode::Thread,
            mode => mode,
        };
    }
    if job.mode == Mode::Thread {
        return members.iter_mut().for_each(|member| member.job = job);
    }
    if let Some(is_urgent) = job.wants_cut.filter(|_| job.committed_cut == job.cut) {
        announce_cut(&mut job, is_urgent);
    }
    let all_saved = |cut| members.iter().all(|member| member.saved_cut == Some(cut));
    if job.committed_cut < job.cut && all_saved(job.cut) {
        if job.round_cut != Some(job.cut) {
            let cut = job.cut;
            open_round(members, &mut job, cut);
        }
    } else {
        // A rank that has saved the new cut may be unable to build on the old, and then output waits
        // for the last rank to save.
        let is_mixed = !all_saved(job.committed_cut);
        job.is_urgent |= is_mixed && (job.wants_round || job.round_cut.is_some());
        let may_mix = job.mode == Mode::Job && members.iter().all(|it| it.saved_cut.is_some());
        if job.wants_round && job.round_cut.is_none() && (!is_mixed || may_mix) {
            let cut = job.committed_cut;
            open_round(members, &mut job, cut);
        }
    }
    members.iter_mut().for_each(|member| member.job = job);
}

fn announce_cut(job: &mut Progress, is_urgent: bool) {
    // The new saves will take the place of an uncommitted cut's, so that one must never commit.
    job.round_cut.take_if(|cut| *cut > job.committed_cut);
    (job.cut, job.is_urgent, job.wants_cut) = (job.cut + 1, is_urgent, None);
}

fn open_round(members: &mut [Member], job: &mut Progress, cut: u64) {
    (job.round, job.round_cut, job.wants_round) = (job.round + 1, Some(cut), false);
    members.iter_mut().for_each(|member| member.reached = None);
}
