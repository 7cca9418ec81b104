//! What a thread is waiting for from its node, and how each is served.
//!
//! An op is ignored if the entry's epoch has changed since it was sent, which can happen only
//! around a move. So a wish stays until the entry shows it granted, ops go out only while custody
//! is settled, and they go out again after each new epoch.

use crate::control::output::Backlog;
use crate::hosting::resident::Resident;
use crate::session::Session;
use std::mem::replace;
use std::time::{Duration, Instant};
use tidewater_model::{Exit, Extent, ThreadId, ThreadKey};
use tidewater_protocol::ending;
use tidewater_protocol::entry::{Entry, Files, Op};
use tidewater_protocol::job_recovery::Agent;
use tidewater_protocol::recovery::Watermark;
use tidewater_protocol::reservation::Awaited;
use tidewater_protocol::wire::worker::{Command, Need};

/// For a child that has run longer than this, the wait for the directory is a small part of its life.
const SHORT_REPLAY: Duration = Duration::from_millis(500);
/// So many of a thread's children may be on their way to the directory with no ticket. The leader
/// fails a job that forges them, but only after it has recorded all that one request has.
const UNTICKETED_CHILDREN: usize = 16;

#[derive(Default)]
pub struct Wishes {
    /// And since when.
    pub need: Option<(Need, Instant)>,
    /// The sync in which quota was first asked for to meet it.
    pub first_asked: Option<u64>,
    /// What the leader last said that it waits for.
    pub awaited: Option<Awaited>,
    /// Ordinals and ids, in order.
    pub children: Vec<(u64, ThreadId)>,
    children_sent: usize,
    pub output: Backlog,
    pub chunks: crate::volumes::requests::Requests,
    pub agent: Agent,
    pub extents: Extents,
    pub exit: Option<Exit>,
    /// A confirmed checkpoint holds the thread as it was after its exit.
    pub exit_saved: bool,
    /// The worker has been told to let the parent know, since it last spoke of the exit.
    pub exit_told: bool,
    pub drained: bool,
    /// It had exited before it started here.
    pub had_exited: bool,
    /// What it knew to be saved of its peers when it was drained.
    pub watermarks: Vec<(ThreadId, Watermark)>,
    /// The log that its own watermark must cover, and what has been sent of that.
    pub shown_log_end: u64,
    sent_log_end: u64,
    pub ending: ending::Agent,
    /// For how long only its worker has kept it from stopping.
    pub stop_awaited_for: std::time::Duration,
    pub broken: Option<String>,
    /// Why its job cannot go on, though this copy is sound.
    pub stuck: Option<String>,
    stuck_sent: bool,
    end_sent: End,
    restored_sent: bool,
    files_sent: bool,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum End {
    #[default]
    Nothing,
    Finish,
    Exit,
    Final,
}

#[derive(Default)]
pub struct Extents {
    /// What the worker believes that the thread may use.
    pub told: Vec<Extent>,
    /// Given up at the newest capture, and so not to be listed while that may yet be confirmed.
    pub withheld: Vec<Extent>,
    /// Named by no confirmed checkpoint, and on their way back to the directory.
    pub surplus: Vec<Extent>,
    /// The `extents_version` at which an op was sent, and whether it was `Grow`.
    asked: Option<(u64, bool)>,
}

impl Extents {
    pub fn give_up(&mut self, unused: &[Extent]) {
        self.told.retain(|extent| !unused.contains(extent));
    }

    /// Whether the entry's extents may be about to change.
    pub fn in_flux(&self) -> bool {
        self.asked.is_some()
    }
}

impl Wishes {
    /// The worker will say again whatever it still wants.
    pub fn forget_requests(&mut self) {
        self.need = None;
        self.ending.tell_again();
        self.agent = Agent::default();
        self.children.clear();
        self.children_sent = 0;
        self.output = Backlog::default();
        self.chunks = Default::default();
    }

    /// The directory may be a new leader's, and `Op::Finish` and `Op::Obstructed` are not saved.
    pub fn repeat_unsaved_ops(&mut self) {
        self.ending.send_again();
        if self.end_sent == End::Finish {
            self.end_sent = End::Nothing;
        }
    }

    /// Ops that were sent may have been ignored.
    pub fn forget_petitions(&mut self) {
        (self.children_sent, self.extents.asked, self.end_sent) = (0, None, End::Nothing);
        self.stuck_sent = false;
        self.agent.repeat();
        self.ending.send_again();
        (self.restored_sent, self.files_sent, self.sent_log_end) = (false, false, 0);
    }
}

impl Resident {
    pub fn must_warn_before_output(&self) -> bool {
        self.entry.as_ref().is_some_and(|entry| self.copy.wishes.ending.holds_back_output(entry))
    }

    /// Whether it is a child that a crash could bring back, after its exit, at next to no cost.
    fn is_cheap_to_repeat(&self) -> bool {
        self.entry().parent.is_some()
            && self.entry().files == Files::None
            && self.copy.saving.age().is_some_and(|age| age < SHORT_REPLAY)
    }
}

impl Session {
    pub fn serve_wishes(&mut self, key: ThreadKey, now: Instant) {
        self.queue_output(key);
        let thread = self.thread(key);
        let settled = thread.custody.is_settled();
        match thread.copy.wishes.need {
            Some((Need::Memory { .. } | Need::Child | Need::Loan(_), _)) => {
                self.serve_from_quota(key, now)
            }
            Some((Need::Regain { charge_bytes }, since)) => {
                self.regain(key, charge_bytes, now - since)
            }
            _ => self.stop_waiting_for_room(key),
        }
        if settled {
            self.record_restored(key);
            self.record_children(key);
            self.adjust_extents(key);
            self.record_shown_files(key);
            self.record_end(key);
            // A thread that makes its first file as its job ends must hear of that end before it may.
            self.serve_ending(key);
            self.record_files(key);
        }
    }

    pub fn petition_now(&mut self, key: ThreadKey, op: Op) {
        let epoch = self.thread(key).custody.epoch();
        self.petition(key, (epoch, op));
    }

    fn record_restored(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        // One that had exited is not marked as restoring, but the directory may know it as having found no room.
        let was_lost = thread.entry().restoring || thread.copy.wishes.had_exited;
        if was_lost && thread.copy.started && !thread.copy.wishes.restored_sent {
            thread.copy.wishes.restored_sent = true;
            self.petition_now(key, Op::Restored);
        }
    }

    fn record_files(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        let (Entry { files, must_stop, .. }, wishes) =
            (thread.entry.as_ref().expect("custody is settled"), &mut thread.copy.wishes);
        let is_asking =
            matches!(wishes.need, Some((Need::Files, _))) && (!must_stop || *files == Files::Held);
        if is_asking && *files != Files::None {
            wishes.need = None;
            self.command(key, Command::FilesRecorded);
        } else if is_asking && !replace(&mut wishes.files_sent, true) {
            self.petition_now(key, Op::HoldFiles);
        }
    }

    /// One op is on its way at a time, so a thread that prints much shares each among many lines.
    fn record_shown_files(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        let (recorded, wishes) = (thread.entry().watermark.log_end, &mut thread.copy.wishes);
        if wishes.sent_log_end <= recorded && recorded < wishes.shown_log_end {
            wishes.sent_log_end = wishes.shown_log_end;
            let watermark = Watermark { checkpoint: 0, log_end: wishes.shown_log_end };
            self.petition_now(key, Op::RaiseWatermarks(vec![(key.thread, watermark)]));
        }
    }

    fn record_children(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        let (spawned, tickets) = (thread.entry().spawned, thread.quota.threads as usize);
        let wishes = &mut thread.copy.wishes;
        let recorded = wishes.children.iter().take_while(|(ordinal, _)| *ordinal < spawned).count();
        wishes.children.drain(..recorded);
        let sent = wishes.children_sent.saturating_sub(recorded);
        wishes.children_sent = (sent + tickets).max(UNTICKETED_CHILDREN).min(wishes.children.len());
        let unsent = wishes.children[sent..wishes.children_sent].to_vec();
        if recorded > 0 {
            self.command(key, Command::Spawned(spawned));
        }
        for (ordinal, child) in unsent {
            self.spend_ticket(key);
            self.petition_now(key, Op::Spawn { ordinal, child });
        }
    }

    fn adjust_extents(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        let entry = thread.entry.as_ref().expect("custody is settled");
        // The committed checkpoint may name extents that a newer one has given up.
        let may_shrink = thread.is_checkpoint_committed();
        let (version, wishes) = (entry.extents_version, &mut thread.copy.wishes);
        let state = &mut wishes.extents;
        let has_grown = match state.asked {
            Some((asked, _)) if asked == version => return,
            Some((_, grow)) => grow,
            None => false,
        };
        state.asked = None;
        // A thread that has exited gives up even its home, which the directory never takes back.
        state.surplus.retain(|extent| entry.extents.iter().skip(1).any(|listed| listed == extent));
        let op = if !state.surplus.is_empty() && !has_grown && may_shrink {
            Op::Shrink { version, extents: state.surplus.clone() }
        } else if let Some((Need::Extent { len }, _)) = wishes.need {
            let usable = |extent: &Extent| {
                !state.withheld.contains(extent) && !state.surplus.contains(extent)
            };
            let usable: Vec<_> = entry.extents.iter().copied().filter(usable).collect();
            if has_grown
                || usable.iter().any(|extent| extent.len >= len && !state.told.contains(extent))
            {
                wishes.need = None;
                state.told.clone_from(&usable);
                self.stir(key);
                return self.command(key, Command::Extents(usable));
            }
            Op::Grow { version, len }
        } else {
            return;
        };
        state.asked = Some((version, matches!(op, Op::Grow { .. })));
        self.petition_now(key, op);
    }

    fn record_end(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        let Entry { exited: recorded, files, .. } = *thread.entry();
        let is_coupled = thread.entry().committed().is_some();
        let wishes = &mut thread.copy.wishes;
        let mut ops = Vec::new();
        if let Some(reason) = wishes.broken.clone().filter(|_| wishes.end_sent < End::Final) {
            wishes.end_sent = End::Final;
            ops.push(Op::FailJob { reason });
        }
        if let Some(reason) = wishes.stuck.clone().filter(|_| !wishes.stuck_sent) {
            wishes.stuck_sent = true;
            ops.push(Op::StopJob { reason });
        }
        if let Some(exit) = &wishes.exit {
            // Once the exit is recorded the thread cannot run again, so its mail must be safe
            // first, unless nobody will ever want it.
            let fails_job = exit.status != 0 && key.thread.rank().is_some();
            // A rollback may revive a coupled rank.
            let is_final = !is_coupled && (wishes.drained || wishes.exit_saved);
            if is_final || recorded {
                if wishes.end_sent < End::Exit {
                    wishes.end_sent = End::Exit;
                    ops.push(Op::Exit(exit.clone()));
                }
            } else {
                if !is_coupled {
                    thread.copy.saving.want_exit_saved();
                }
                let is_news = key.thread.rank().is_some() || files == Files::Held;
                if wishes.end_sent < End::Finish && is_news {
                    wishes.end_sent = End::Finish;
                    ops.push(if fails_job { Op::Fail(exit.clone()) } else { Op::Finish });
                }
            }
            if wishes.drained && wishes.end_sent < End::Final {
                wishes.end_sent = End::Final;
                if !wishes.watermarks.is_empty() {
                    ops.push(Op::RaiseWatermarks(wishes.watermarks.clone()));
                }
                ops.push(Op::Retire);
            }
        }
        let is_untold = wishes.exit.is_some() && !wishes.exit_told;
        if is_untold
            && (recorded || self.thread(key).is_cheap_to_repeat() && self.allow_early_join(key))
        {
            self.thread(key).copy.wishes.exit_told = true;
            self.command(key, Command::TellParent);
        }
        ops.into_iter().for_each(|op| self.petition_now(key, op));
    }
}
