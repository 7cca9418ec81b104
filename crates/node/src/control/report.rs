//! What a node tells the controller about itself, and what it does with the advice that it gets.

use crate::hosting::jobs::Hosted;
use crate::hosting::resident::Resident;
use crate::hosting::totals::Totals;
use crate::hosting::workers::Running;
use crate::session::Session;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use tidewater_model::{JobId, ThreadId, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::deal::is_notable;
use tidewater_protocol::wire::control::{
    Advice, ControlReport, Heartbeat, JobAdvice, JobLoad, MemoryReport, ReplicaReport, Report,
    ThreadLoad, TransferReport,
};
use tidewater_protocol::wire::peer::{ThreadState, ThreadStatus};

impl Session {
    pub fn heartbeat(&mut self) -> Heartbeat {
        self.read_meters();
        self.account_time();
        self.watch_for_stalls(Instant::now());
        self.ping_peers();
        let shortages = self.shortages();
        let mut also_jobs = self.node.chains.jobs();
        also_jobs.extend(self.locations.jobs());
        also_jobs.retain(|&job| !self.jobs.contains_key(&job) && !self.node.is_set_aside(job));
        let left = self.past_totals.iter().filter(|(job, _)| !self.jobs.contains_key(job));
        let left = left.map(|(&job, &Totals { progress, spent, .. })| JobLoad {
            job,
            progress,
            spent,
            ..JobLoad::default()
        });
        let (mut loads, exposed): (Vec<_>, Vec<_>) =
            self.jobs.values().map(|hosted| self.load_of(hosted)).unzip();
        let memory_wanted_bytes = self.shortage_bytes(&mut loads);
        let report = Report {
            jobs: loads.into_iter().chain(left).collect(),
            cpu: self.cpu_report(),
            memory: MemoryReport {
                used_bytes: self.used_bytes(),
                wanted_bytes: memory_wanted_bytes,
                shortages,
                synced: self.sync.answered(),
            },
            replicas: ReplicaReport {
                exposed_threads: exposed.into_iter().sum(),
                is_disk_hung: self.node.disk.is_hung(),
                is_disk_failing: self.node.is_disk_failing.load(Relaxed),
                disk_space: *self.node.disk_space.lock(),
                accepts_one_copy: self.node.single_machine,
                keeps_losing_copies: self.node.chains.keeps_losing_copies()
                    || self.node.volumes.keeps_losing_copies(),
                journal: self.node.chains.journal_span(),
            },
            unfit_for: self.unfit.report(),
            control: ControlReport {
                steady_time: self.node.clock.steady().at(tidewater_worker::lease_clock()),
                awaits_time: !self.node.clock.is_confirmed(),
                reached: self.pings.reached(),
                unreached: self.pings.unreached(),
            },
            transfers: TransferReport {
                outgoing_lanes: self.node.lanes.outgoing() as u64,
                unloaded_bytes: (self.threads.values())
                    .filter_map(|thread| Some(thread.copy.demand.as_ref()?.unloaded_bytes()))
                    .sum(),
                link_bits_per_s: self.node.link_bits_per_s(),
                orders_done: self.moves.orders_done(),
            },
            counters: self.counters,
        };
        Heartbeat {
            seat: self.seat,
            boot: self.node.spec.boot,
            seen: self.node.controllers.seen(),
            turn: Default::default(),
            wall_clock: crate::control::clock::read_wall(),
            members_version: self.members_version,
            report,
            also_jobs,
        }
    }

    /// Also counts the threads that are exposed, so that a heartbeat looks at each thread once.
    fn load_of(&self, hosted: &Hosted) -> (JobLoad, u64) {
        let job = hosted.job.id;
        let Totals { progress, spent, .. } = self.totals(job);
        let mut load = JobLoad {
            job,
            runnable: self.cpu.governor.runnable(job),
            turned_ago: self.cpu.turned_ago(job),
            activity: hosted.worker.as_ref().map(|it| it.meter.activity()).unwrap_or_default(),
            progress,
            spent,
            most_threads: hosted.worker.as_ref().and_then(Running::most_threads),
            has_refused: hosted.worker.as_ref().is_some_and(Running::has_refused),
            is_refused_mail_room: hosted
                .worker
                .as_ref()
                .is_some_and(|it| it.mail_room.is_refused()),
            mail_room_bytes: hosted.worker.as_ref().map_or(0, |it| it.mail_room.charged_bytes),
            stall: self.stall_of(hosted),
            remains: self.largest_remains(hosted),
            ..JobLoad::default()
        };
        let (mut warm, mut exposed) = (BTreeMap::new(), 0);
        let thread_cpus = hosted.thread_cpus();
        let is_charged = self.cpu.governor.is_charged(hosted.job.tenant);
        for key in hosted.threads.iter().map(|&thread| ThreadKey { job, thread }) {
            let thread = &self.threads[&key];
            exposed += u64::from(thread.is_exposed());
            load.is_loading |= thread.custody.phase() == Phase::Starting
                && (hosted.files.is_none() || !thread.is_living());
            if !thread.is_living() {
                continue;
            }
            load.threads += 1;
            load.inline_threads +=
                self.loans.get(&key).map_or(0, |lent| lent.quota.threads.saturating_sub(1));
            load.restoring_threads += u64::from(state_of(thread) == Some(ThreadState::Restoring));
            // Otherwise a job that is slow to start would seem to have come and gone.
            let unborn = !thread.copy.started
                && thread.entry.as_ref().is_some_and(|it| it.holders.is_empty());
            // A thread that waits for work which its tenant pays for wants CPU, if not in its worker.
            let is_served = is_charged && thread.copy.saving.is_awaited();
            load.runnable += f64::from(unborn || is_served);
            load.unsaved_for = load.unsaved_for.max(thread.copy.saving.age().unwrap_or_default());
            load.unsaved_threads += u64::from(thread.copy.saving.is_stuck);
            load.awaits_checkpoint |= thread.copy.saving.is_long_awaited();
            load.lacks_disk |= thread.copy.saving.lacks_room();
            load.file_waits += u64::from(thread.copy.wishes.chunks.is_held_up());
            load.memory_bytes += thread.copy.charge_bytes;
            self.count_suspension(key, thread, &mut load);
            load.largest_thread_bytes = load.largest_thread_bytes.max(thread.copy.charge_bytes);
            // A thread cannot move before it has started, so what it waits for is the node's own load.
            let wanted_bytes = if self.waits_to_start(key) { 0 } else { self.quota.wanted_by(key) };
            load.wanted_bytes = load.wanted_bytes.saturating_add(wanted_bytes);
            let cpus = thread_cpus.get(&key.thread).copied().unwrap_or(0.0);
            if is_notable(
                cpus,
                thread.copy.charge_bytes.saturating_add(wanted_bytes),
                &self.node.spec,
            ) {
                load.notable.push(self.thread_load(key, &thread_cpus));
            }
            for node in thread.copy.warm_nodes().filter(|node| *node != self.seat.node) {
                *warm.entry(node).or_default() += 1;
            }
        }
        load.warm = warm.into_iter().collect();
        (load, exposed)
    }

    /// Whether the thread has yet to start, for want of room on this node.
    pub fn waits_to_start(&self, key: ThreadKey) -> bool {
        self.threads[&key].custody.phase() == Phase::Starting && self.quota.wanted_by(key) > 0
    }

    /// `thread_cpus` is that of the thread's job.
    pub fn thread_load(&self, key: ThreadKey, thread_cpus: &BTreeMap<ThreadId, f64>) -> ThreadLoad {
        let copy = &self.threads[&key].copy;
        ThreadLoad {
            thread: key.thread,
            cpus: thread_cpus.get(&key.thread).copied().unwrap_or(0.0),
            bytes: copy.charge_bytes,
            wanted_bytes: self.quota.wanted_by(key),
            warm: copy.warm_nodes().filter(|node| *node != self.seat.node).collect(),
        }
    }

    pub fn on_advice(&mut self, advice: Advice) {
        if advice.has_news {
            self.sync.request();
        }
        advice
            .steady_time
            .into_iter()
            .for_each(|(time, asked_at)| self.on_steady_time(time, asked_at));
        self.on_time_advice(advice.agreed_time, advice.clock_is_in_doubt);
        self.members_version = advice.members_version;
        self.saves.crowded_disks = advice.crowded_disks;
        if self.roster.set_bad_disks(advice.bad_disks) || !advice.members.is_empty() {
            self.roster.update(advice.members);
            self.check_holders();
        }
        advice.cpu.into_iter().for_each(|cpu| self.on_cpu_advice(cpu));
        for job in advice.ended {
            self.end_job(job);
        }
        advice.jobs.into_iter().for_each(|job| self.on_job_advice(job));
        self.reclaim(&advice.memory.reclaim);
        advice.transfers.into_iter().for_each(|transfers| self.on_orders(transfers.orders));
    }

    fn on_job_advice(&mut self, advice: JobAdvice) {
        let JobAdvice {
            job,
            recoveries,
            weight,
            most_bytes,
            has_quota,
            is_stalled,
            is_set_back,
            is_shut_out,
            has_unplaced_thread,
            must_make_way,
            can_never_fit,
            outgrown,
            to_give_back,
            to_unload,
            retreat,
        } = advice;
        let Some(hosted) = self.jobs.get_mut(&job) else { return };
        (hosted.weight, hosted.most_bytes) = (weight, most_bytes);
        retreat.into_iter().for_each(|retreat| hosted.retreat = retreat);
        (hosted.has_quota, hosted.is_set_back) = (has_quota, is_set_back);
        hosted.can_never_fit = can_never_fit;
        if !std::mem::replace(&mut hosted.is_advised, true) {
            self.keys_of(job).into_iter().for_each(|key| self.stir(key));
        }
        self.on_recoveries(job, recoveries);
        self.suspend_if_shut_out(job, is_shut_out, has_unplaced_thread);
        outgrown.into_iter().for_each(|thread| self.suspend_outgrown(ThreadKey { job, thread }));
        to_give_back.into_iter().for_each(|thread| self.give_back_rank(ThreadKey { job, thread }));
        to_unload.into_iter().for_each(|it| self.unload_remains(job, it));
        if is_stalled {
            self.on_job_stalled(job);
        }
        if must_make_way {
            self.make_way_for_replay(job);
        }
    }

    pub fn inspect(&self, job: JobId) -> Vec<ThreadStatus> {
        let status = |key: ThreadKey| {
            let thread = &self.threads[&key];
            Some(ThreadStatus {
                thread: key.thread,
                epoch: thread.custody.epoch(),
                state: state_of(thread)?,
                memory_bytes: thread.copy.charge_bytes,
                checkpoint_age: thread
                    .copy
                    .saving
                    .age()
                    .filter(|_| !thread.copy.keeper.history().base.is_birth()),
            })
        };
        self.keys_of(job).into_iter().filter_map(status).collect()
    }
}

impl Hosted {
    /// The CPUs that each thread has lately used, for those where it is known and matters.
    pub fn thread_cpus(&self) -> BTreeMap<ThreadId, f64> {
        let meter = self.worker.as_ref().map(|worker| &worker.meter);
        meter.map(|meter| meter.thread_cpus(self.threads.len() as u64)).unwrap_or_default()
    }
}

fn state_of(thread: &Resident) -> Option<ThreadState> {
    Some(match thread.custody.phase() {
        Phase::Absent | Phase::Arriving { .. } | Phase::Awaiting => return None,
        Phase::Starting if thread.entry().restored_from().is_empty() => ThreadState::Starting,
        Phase::Starting => ThreadState::Restoring,
        Phase::Leaving { .. } | Phase::Released => ThreadState::Moving,
        _ if thread.copy.wishes.exit.is_some() => ThreadState::Exited,
        Phase::Settled | Phase::Unsettled { .. } => ThreadState::Running,
    })
}
