//! What a worker says, checked and noted.
//!
//! The worker may have been taken over by its tenant, so nothing here may panic on what it sends,
//! or grow without bound. A worker that breaks the rules is killed.

use crate::control::output;
use crate::hosting::resident::{LocalCopy, Resident};
use crate::memory::warden::Dropping;
use crate::session::Session;
use crate::transfers::errand::Waiting;
use crate::transfers::record::Import;
use std::time::Instant;
use tidewater_model::{JobId, ThreadKey};
use tidewater_protocol::recovery::{Watermark, lost_state};
use tidewater_protocol::wire::worker::{Capture, Event, FromWorker, Need, Purpose};

/// Far more than an honest worker lets pile up for one thread.
const BACKLOG_BYTES: usize = 64 << 20;
const BACKLOG_CHILDREN: usize = 4096;
/// An honest thread has blocked for a checkpoint before its log is this long.
const LOG_BYTES: u64 = 160 << 20;

impl Session {
    pub fn on_worker_message(&mut self, job: JobId, mut message: FromWorker) {
        if let Err(what) = message.vet() {
            return self.kill_worker(job, what);
        }
        let (thread, event) = match message {
            FromWorker::Mail(packets) => return self.route(job, packets, None),
            FromWorker::MailWant(want) => return self.on_mail_want(job, want),
            FromWorker::MailWish { total_bytes } => return self.on_mail_wish(job, total_bytes),
            FromWorker::LinkClosed(link) => return self.on_link_closed(job, link),
            FromWorker::Thread(thread, event) => (thread, event),
        };
        let dropping = &mut self.hosted(job).worker.as_mut().expect("it is current").dropping;
        if let Some(Dropping { unanswered, .. }) = dropping.get_mut(&thread) {
            *unanswered -= u32::from(matches!(event, Event::Dropped));
            if *unanswered == 0 {
                self.on_dropped(ThreadKey { job, thread });
            }
            return;
        }
        let key = ThreadKey { job, thread };
        if self.threads.get(&key).is_some_and(|thread| thread.copy.in_worker) {
            self.stir(key);
            if let Err(what) = self.on_event(key, event) {
                self.kill_worker(job, what);
            }
        }
    }

    fn on_event(&mut self, key: ThreadKey, event: Event) -> Result<(), &'static str> {
        let hosted = self.hosted(key.job);
        hosted.worker.as_mut().expect("it has just spoken").scales.backlog_bytes += match &event {
            Event::Log { bytes, .. } => bytes.len() as u64,
            Event::Output(chunk) => output::weight(chunk) as u64,
            _ => 0,
        };
        let may_change_recovery = hosted.job.spec.recovery.is_none();
        let thread = self.thread(key);
        let live = thread.custody.is_live();
        let copy = &mut thread.copy;
        match event {
            Event::Prepared => self.on_prepared(key),
            Event::Frozen(capture) => return self.on_frozen(key, capture),
            Event::Part(part) => return self.on_part(key, part),
            Event::Broken(reason) if !live => {
                tracing::warn!("thread {key} cannot be put into its worker: {reason}");
                self.note_refusal(key);
                self.lose(key);
            }
            Event::OutOfMappings if copy.started => self.on_outgrown_worker(key),
            Event::OutOfMappings => self.on_out_of_mappings(key),
            _ if !live => {}
            Event::Started { .. } if copy.started => return Err("started a thread twice"),
            Event::Started { charge_bytes, final_bytes, peak_bytes, children, watermark } => {
                self.on_started(key, charge_bytes, final_bytes, peak_bytes, children, watermark)
            }
            Event::Fault { .. } | Event::Whole { .. } if !copy.started => {
                return Err("spoke of the pages of a thread that is not running");
            }
            Event::Fault { wanted, stalled } => {
                copy.arrival.iter_mut().for_each(|landing| landing.on_fault(&wanted, stalled));
                self.extend_respite(key, stalled);
                self.load_on_demand(key, wanted);
            }
            Event::Whole { stalled } => {
                copy.demand = None;
                self.extend_respite(key, stalled);
                self.on_whole(key, stalled);
            }
            Event::Log { from, bytes } => return take_log(copy, from, &bytes),
            Event::WantSave { urgent } => copy.saving.want(urgent),
            Event::NoRoom { least_bytes, waited } => self.on_no_room(key, least_bytes, waited),
            Event::Replayed => self.end_replay(key),
            Event::Need(Need::Regain { .. }) if copy.replay.is_none() || !copy.started => {
                return Err("asked for memory for a replay that it is not in");
            }
            Event::Need(need) => {
                (copy.wishes.need, copy.wishes.first_asked) = (Some((need, Instant::now())), None);
                copy.wishes.awaited = None;
            }
            Event::Reached { round, log_end } => copy.wishes.agent.on_reached(round, log_end),
            Event::WantRound { after } => copy.wishes.agent.on_want_round(after),
            Event::Vote if may_change_recovery => copy.wishes.agent.on_vote(),
            Event::Vote => {}
            Event::Veto(veto) => copy.wishes.agent.on_veto(veto),
            Event::ShowsFiles { log_end } => copy.wishes.shown_log_end = log_end,
            Event::CaughtUp(files) => copy.wishes.ending.on_caught_up(files),
            Event::FilesRemade => copy.wishes.ending.on_files_remade(),
            Event::OutputFlushed { has_output } => copy.suspension.on_flushed(has_output),
            Event::ReplayWaits => copy.wishes.ending.on_replay_waiting(),
            Event::Stopped { is_behind } => {
                copy.wishes.ending.on_stopped(is_behind);
                copy.wishes.need = None;
                self.end_replay(key);
            }
            Event::Chunks(event) => copy.wishes.chunks.take(event),
            Event::Mail { bytes } => copy.mail_bytes = bytes,
            Event::Shrunk { charge_bytes } => self.shrink_charge(key, charge_bytes),
            Event::Spawn { ordinal, child } => {
                if child.rank().is_some() || copy.wishes.children.len() > BACKLOG_CHILDREN {
                    return Err("spawned threads that it was not granted");
                }
                copy.wishes.children.push((ordinal, child));
            }
            Event::Output(chunk) => {
                if copy.wishes.output.push(chunk) > BACKLOG_BYTES {
                    return Err("sent too much output");
                }
            }
            Event::Exited { exit, holds_mail } => {
                (copy.wishes.exit, copy.wishes.exit_told) = (Some(exit), false);
                copy.wishes.drained |= !holds_mail;
                self.shrink_charge(key, 0);
                if key.thread.rank().is_none() {
                    self.sync.note_finish(key);
                }
            }
            Event::LoanSpent { children } => self.spend_loan(key, children),
            Event::LoanReturned => self.end_loan(key, true),
            Event::Watermarks(peers) => copy.wishes.watermarks = peers,
            Event::Drained => copy.wishes.drained |= copy.wishes.exit.is_some(),
            Event::Broken(reason) => copy.wishes.broken = Some(reason),
            Event::Dropped => return Err("dropped a thread unasked"),
        }
        Ok(())
    }

    fn on_prepared(&mut self, key: ThreadKey) {
        self.attach_memory(key);
        if let Some(Waiting::Prepared(answer)) =
            self.take_waiting(key, |it| matches!(it, Waiting::Prepared(_)))
        {
            let _ = answer.send(());
        }
    }

    fn on_started(
        &mut self,
        key: ThreadKey,
        charge_bytes: u64,
        final_bytes: Option<u64>,
        peak_bytes: u64,
        children: u64,
        watermark: Watermark,
    ) {
        self.attach_memory(key);
        self.note_program_searched(key.job);
        self.begin_loading(key);
        self.count_landed_mail(key);
        self.end_reservation_of_mappings(key);
        let least_bytes = if charge_bytes > 0 { self.hosted(key.job).job.birth_bytes } else { 0 };
        let thread = self.thread(key);
        thread.copy.started = true;
        (thread.copy.budget_bytes, thread.copy.started_at) =
            (charge_bytes, Some(std::time::Instant::now()));
        if thread.copy.arrival.is_some() {
            self.mail_debts.note_landing(key.job);
            return self.on_running(key);
        }
        thread.copy.wishes.had_exited = thread.entry().exited;
        // A child is recorded only once the log that names it is safe, so that log has been lost.
        // The same goes for what threads that have retired were told.
        if children < thread.entry().spawned || !watermark.covers(thread.entry().watermark) {
            thread.copy.wishes.broken = Some(lost_state(key.thread));
        }
        // Room was found before it started, for all that an honest worker can claim.
        let charge_bytes = charge_bytes.max(least_bytes).min(thread.copy.charge_bytes);
        // Children that its log names are born whatever the quota says by now.
        let tickets = children.saturating_sub(thread.entry().spawned);
        let tickets = self.believed_tickets(key, tickets.min(BACKLOG_CHILDREN as u64));
        self.bring_charge(key, charge_bytes, tickets);
        self.begin_replay(key, final_bytes, peak_bytes);
    }

    fn attach_memory(&mut self, key: ThreadKey) {
        let worker = &self.worker(key.job).expect("it has just spoken").process;
        worker.schedule_like_others(key.thread);
        let memory = worker.memory(Some(key.thread));
        self.thread(key).copy.tracker.lock().attach(memory);
    }

    fn on_frozen(&mut self, key: ThreadKey, capture: Capture) -> Result<(), &'static str> {
        // The record will take room on disks, and an honest one is no larger than its worker.
        let process = &self.worker(key.job).expect("it has just spoken").process;
        if capture.rest_bytes > 0 && capture.rest_bytes / 2 > process.footprint_bytes() {
            return Err("captured a thread with more mail than it has");
        }
        let Resident { entry, copy, .. } = self.thread(key);
        let (ticket, purpose) = copy.freezes.pop_front().ok_or("froze a thread unasked")?;
        // A thread that is stopped or broken no longer counts as one that has exited.
        let is_ending =
            copy.wishes.broken.is_some() || entry.as_ref().is_some_and(|it| it.must_stop);
        if copy.wishes.exit.is_some()
            && !is_ending
            && purpose == Purpose::Checkpoint
            && !capture.exited
        {
            return Err("kept running a thread that it had said had exited");
        }
        if copy.logged.as_ref().is_some_and(|logged| capture.log_end < logged.end) {
            return Err("captured a thread with less log than it had sent");
        } else if purpose == Purpose::Checkpoint {
            copy.logged = Some(capture.log_end..capture.log_end);
        }
        copy.wishes.extents.give_up(&capture.unused);
        if purpose == Purpose::Move {
            copy.wishes.forget_requests();
        }
        if let Some(duty) = self.duty(key, ticket)
            && let Some(Waiting::Frozen(answer)) = duty.waiting.take()
        {
            duty.import = Import::Streaming { parts: [].into(), left_bytes: capture.rest_bytes };
            if purpose == Purpose::Checkpoint {
                self.thread(key).copy.note_capture(&capture);
                self.thread(key).copy.suspension.on_captured(capture.has_output);
                self.note_saved_mail(key, capture.rest_bytes);
            }
            let _ = answer.send(capture);
        }
        Ok(())
    }
}

fn take_log(copy: &mut LocalCopy, from: u64, bytes: &[u8]) -> Result<(), &'static str> {
    let logged = copy.logged.get_or_insert(from..from);
    logged.end = logged.end.max(from + bytes.len() as u64);
    let fits = logged.end - logged.start <= LOG_BYTES
        && copy.keeper.log(from, bytes)
        && copy.keeper.unconfirmed_bytes() <= BACKLOG_BYTES;
    if fits { Ok(()) } else { Err("sent a log with a gap, or too much of it") }
}
