//! Holds workers to what they were given, by the kernel's count and by the clock.
//!
//! Invariant: nothing here rests on a worker's word. One that is caught is killed, and its threads
//! are restored, so a mistake costs an honest job time and never its answer.
//!
//! A worker needs memory beyond its threads' charges and its room for mail, for mail that is
//! arriving. That *excess* may come to its tenant's quota, and all workers' together to the node's free
//! memory and a quarter more. Past that, the worker with the most goes.
//!
//! Each worker is allowed far more for itself than it usually needs. A tenant has that allowance only
//! once on a node, and nobody has it on a node that holds a quarter more than it declares. Nor may a tenant
//! keep more than a quota of it, while the node is short of memory.
//!
//! A replay holds its log in its worker, and nobody is charged for that. So a worker is also allowed the logs that
//! its node has handed it, and the records, which have what is left of an earlier replay.

use crate::hosting::jobs::Hosted;
use crate::session::Session;
use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::{Duration, Instant};
use tidewater_model::units::Size;
use tidewater_model::{JobId, ThreadId, ThreadKey};
use tidewater_protocol::wire::worker::PART_BYTES;
use tidewater_worker::host::LEAST_CACHE_ROOM_BYTES;

const ROUND: Duration = Duration::from_millis(200);
/// Touching memory takes CPU, so a worker that has used less than this need not be weighed again.
const WEIGH_AFTER_CPU: Duration = Duration::from_millis(20);
const PATROL: Duration = Duration::from_secs(5);

/// For how many patrols in a row a worker may keep others short with memory that is past its tenant's quota.
const MOST_HOARDING_PATROLS: u32 = 2;

/// The worker's own code, buffers and tables, which are no excess.
const WORKER_BYTES: u64 = 128 << 20;
const THREAD_BYTES: u64 = 256 << 10;
/// What an honest worker needs of that, with the output and log that may wait for its threads.
const NEEDED_BYTES: u64 = 10 << 20;
const BUFFER_BYTES: u64 = 2 << 20;
const MOST_BUFFER_BYTES: u64 = 64 << 20;
/// A log is in memory this often as it lands or is captured.
const LOG_COPIES: u64 = 3;
/// A tenant's workers together are allowed at most this part of the node for that.
const LOGS_DIVISOR: u64 = 4;
/// For what a faulty program writes to addresses that it has not mapped.
const STRAY_BYTES: u64 = 1 << 20;
/// Below this, a rough count of what the node keeps for a worker will do.
const ROUGH_BACKLOG_BYTES: u64 = 16 << 20;

/// How long a worker has to start, freeze, stop or drop a thread. It gets longer if it has many or large ones.
const DEADLINE: Duration = Duration::from_secs(30);
const DEADLINE_PER_THREAD: Duration = Duration::from_millis(100);
const SLOWEST_BYTES_PER_S: u64 = 1 << 20;
/// While a worker is stopped, each second of CPU that it has had counts as this many towards a deadline.
const CPU_TIME_FACTOR: u32 = 30;

pub struct State {
    next_round: Instant,
    next_patrol: Instant,
}

/// What is known of one worker's appetite.
#[derive(Default)]
pub struct Scales {
    weighed_at_cpu: Duration,
    patrolled_at_cpu: Duration,
    excess_bytes: u64,
    /// The excess, and the part of its allowance that it holds without need.
    surplus_bytes: u64,
    hoarding_patrols: u32,
    /// All that the process held, and how much of that was beyond its charges.
    pub footprint_bytes: u64,
    pub uncharged_bytes: u64,
    /// What its [cache of files](crate::memory::file_caches) held besides.
    pub cached_bytes: u64,
    /// How long that has been past its room, if only the worker can free it.
    overfull_for: Duration,
    /// Pages have followed some thread of it since the last patrol.
    pub have_pages_come: bool,
    /// At least the output and log that the node keeps for its threads.
    pub backlog_bytes: u64,
    /// The log and record that each thread came with, unless they are small.
    pub handed_bytes: BTreeMap<ThreadId, u64>,
    /// What it uses of its allowance for those, and how much surplus it would have without that.
    log_allowance_bytes: u64,
    bare_surplus_bytes: u64,
}

/// A thread's `Drop`s that the worker has yet to answer.
#[derive(Default)]
pub struct Dropping {
    pub unanswered: u32,
    /// The memory that it may hold until then.
    pub charge_bytes: u64,
    pub handed_bytes: u64,
    waited: Duration,
}

/// How long a worker has kept one errand waiting.
#[derive(Default)]
pub struct Wait {
    total: Duration,
    /// It has sent a part of a record since the last patrol.
    has_sent_part: bool,
}

impl Wait {
    pub fn note_part(&mut self) {
        self.total = self.total.saturating_sub(time_allowed_for(PART_BYTES));
        self.has_sent_part = true;
    }

    /// Adds the time since the last patrol, and returns the total. A worker that is sending is not
    /// judged by its CPU time, since its threads may have had nearly all of that.
    fn count(&mut self, stopped_for: Duration, cpu_time: Duration) -> Duration {
        let cpu_time = if take(&mut self.has_sent_part) { Duration::ZERO } else { cpu_time };
        self.total += time_to_answer(stopped_for, cpu_time);
        self.total
    }
}

impl Default for State {
    fn default() -> Self {
        Self { next_round: Instant::now(), next_patrol: Instant::now() + PATROL }
    }
}

/// Whether a worker holds more than any honest one does. Restores can take its threads' heaps to twice the
/// quota, so the two together are bounded as well, and a forged checkpoint gains it nothing.
fn is_past_quota(heap_bytes: u64, excess_bytes: u64, quota_bytes: u64) -> bool {
    let most_bytes = quota_bytes.saturating_mul(2).saturating_add(quota_bytes / 4);
    excess_bytes > quota_bytes || heap_bytes.saturating_add(excess_bytes) > most_bytes
}

/// Whether a scan can honestly find that many bytes of pages. A running thread may free some that the
/// scan has passed, and fill others that it has yet to reach.
pub fn is_within_charge(page_bytes: u64, charge_bytes: u64) -> bool {
    page_bytes <= 2 * charge_bytes + STRAY_BYTES
}

fn time_allowed_for(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_S as f64)
}

/// How much of the time between two patrols counts against a worker. A stopped one cannot answer, so
/// it is judged by its CPU time, or one that spins would have itself stopped to gain time.
fn time_to_answer(stopped_for: Duration, cpu_time: Duration) -> Duration {
    (PATROL.saturating_sub(stopped_for) + cpu_time * CPU_TIME_FACTOR).min(PATROL)
}

impl Session {
    /// Kills the worker if not.
    pub fn believes_pages(&mut self, key: ThreadKey, bytes: u64) -> bool {
        let charge_bytes = self.thread(key).copy.quota_bytes();
        let is_believed = is_within_charge(bytes, charge_bytes);
        if !is_believed {
            let (pages, charge) = (Size(bytes), Size(charge_bytes));
            self.kill_worker(key.job, &format!("showed {pages} of pages for a thread of {charge}"));
        }
        is_believed
    }

    /// Needs no timer of its own, since [`super::upkeep`] wakes the session while there is a worker.
    pub fn watch_workers(&mut self, now: Instant) {
        if now < self.warden.next_round {
            return self.recall_from_file_caches();
        }
        self.warden.next_round = now + crate::cpu::chore_interval(ROUND, self.node.spec.cpus);
        // Patrols are counted, not timed, so a pause of the whole node makes nobody late.
        let patrol = now >= self.warden.next_patrol && !self.fence.is_fenced();
        if patrol {
            self.warden.next_patrol = now + PATROL;
        }
        for job in Vec::from_iter(self.jobs.keys().copied()) {
            self.weigh(job, patrol);
            if let Some(offence) = self.over_quota(job) {
                self.kill_worker(job, &offence);
            } else if patrol && let Some(what) = self.overdue(job) {
                self.kill_late_worker(job, &what);
            }
        }
        self.count_overhead();
        self.lend_to_file_caches();
        if patrol {
            self.stop_hoarding();
        }
        if self.culprit().is_some() {
            Vec::from_iter(self.jobs.keys().copied())
                .into_iter()
                .for_each(|job| self.weigh(job, true));
            while let Some(((bytes, job), why)) = self.culprit() {
                self.kill_worker(
                    job,
                    &format!("took {} of memory unasked, and {why}", Size(bytes)),
                );
            }
        }
    }

    /// Kills at most one worker, since that may end the shortage.
    fn stop_hoarding(&mut self) {
        let (mut held_bytes, mut spare_bytes) = (BTreeMap::<_, u64>::new(), 0);
        for hosted in self.jobs.values() {
            let surplus_bytes = hosted.worker.as_ref().map_or(0, |it| it.scales.surplus_bytes);
            *held_bytes.entry(hosted.job.tenant).or_default() += surplus_bytes;
            spare_bytes += surplus_bytes;
        }
        let is_short = self.free_bytes() < spare_bytes.max(self.quota.wanted_bytes());
        let hoarders = self.jobs.values_mut().filter_map(|hosted| {
            let scales = &mut hosted.worker.as_mut()?.scales;
            let hoards = is_short
                && scales.surplus_bytes > 0
                && held_bytes[&hosted.job.tenant] > hosted.most_bytes;
            scales.hoarding_patrols = if hoards { scales.hoarding_patrols + 1 } else { 0 };
            (scales.hoarding_patrols > MOST_HOARDING_PATROLS)
                .then_some((scales.surplus_bytes, hosted.job.id))
        });
        if let Some((bytes, job)) = hoarders.max() {
            self.kill_worker(
                job,
                &format!("took {} of memory unasked, and the node is full", Size(bytes)),
            );
        }
    }

    /// The worker to kill if several have too much together: what it took, its job, and the reason.
    fn culprit(&self) -> Option<((u64, JobId), &'static str)> {
        let of_a_full_node = self.greediest().or_else(|| self.greediest_past_declared());
        of_a_full_node.map(|it| (it, "the node is full")).or_else(|| {
            Some((
                self.greediest_of_a_tenant()?,
                "its tenant's workers here are past their allowance",
            ))
        })
    }

    fn surpluses(&self) -> impl Iterator<Item = (&Hosted, u64)> {
        let all = self.jobs.values().filter_map(|it| Some((it, it.worker.as_ref()?)));
        all.map(|(hosted, worker)| (hosted, worker.scales.surplus_bytes)).filter(|it| it.1 > 0)
    }

    fn greediest_past_declared(&self) -> Option<(u64, JobId)> {
        let workers = self.jobs.values().filter_map(|hosted| hosted.worker.as_ref());
        let held_bytes: u64 = workers.map(|worker| worker.scales.footprint_bytes).sum();
        let declared_bytes = self.node.declared_memory_bytes;
        let surplus =
            |it: &Hosted| Some((it.worker.as_ref()?.scales.bare_surplus_bytes, it.job.id));
        let greediest = self.jobs.values().filter_map(surplus).filter(|it| it.0 > 0).max();
        greediest.filter(|_| held_bytes > declared_bytes + declared_bytes / 4)
    }

    /// One worker alone is left to `over_quota`.
    fn greediest_of_a_tenant(&self) -> Option<(u64, JobId)> {
        let mut tenants = BTreeMap::<_, Vec<_>>::new();
        self.surpluses().for_each(|it| tenants.entry(it.0.job.tenant).or_default().push(it));
        tenants.values().filter(|own| own.len() > 1).find_map(|own| {
            let quota_bytes = own.iter().map(|(hosted, _)| hosted.most_bytes).max()?;
            let surplus_bytes: u64 = own.iter().map(|(_, bytes)| bytes).sum();
            let greediest = own.iter().map(|(hosted, bytes)| (*bytes, hosted.job.id)).max();
            greediest.filter(|_| surplus_bytes > quota_bytes.saturating_add(WORKER_BYTES))
        })
    }

    /// The thread's worker is being given so much of its log or record.
    pub fn note_handed(&mut self, key: ThreadKey, bytes: usize) {
        if let Some(worker) = &mut self.hosted(key.job).worker
            && LOG_COPIES * bytes as u64 > THREAD_BYTES / 2
        {
            *worker.scales.handed_bytes.entry(key.thread).or_default() += bytes as u64;
        }
    }

    fn log_allowance_bytes(&self, job: JobId) -> u64 {
        let Some(worker) = self.worker(job) else { return 0 };
        let leaving = worker.dropping.values().map(|it| &it.handed_bytes);
        let handed_bytes: u64 = worker.scales.handed_bytes.values().chain(leaving).sum();
        if handed_bytes == 0 {
            return 0;
        }
        let tenant = self.jobs[&job].job.tenant;
        let others = self.jobs.values().filter(|it| it.job.tenant == tenant && it.job.id != job);
        let others = others.filter_map(|it| Some(it.worker.as_ref()?.scales.log_allowance_bytes));
        let most_bytes = self.node.declared_memory_bytes / LOGS_DIVISOR;
        (LOG_COPIES * handed_bytes).min(most_bytes.saturating_sub(others.sum()))
    }

    pub fn weigh(&mut self, job: JobId, regardless: bool) {
        let hosted = self.jobs.get_mut(&job).expect("it was just listed");
        let Some(worker) = &mut hosted.worker else { return };
        let (scales, cpu_time) = (&mut worker.scales, worker.process.cpu_time());
        if !regardless && cpu_time < scales.weighed_at_cpu + WEIGH_AFTER_CPU {
            return;
        }
        scales.weighed_at_cpu = cpu_time;
        if scales.backlog_bytes > ROUGH_BACKLOG_BYTES {
            let copies =
                hosted.threads.iter().map(|&thread| &self.threads[&ThreadKey { job, thread }].copy);
            let backlogs =
                copies.map(|copy| copy.wishes.output.bytes() + copy.keeper.unconfirmed_bytes());
            scales.backlog_bytes = backlogs.sum::<usize>() as u64;
        }
        let leaving_bytes: u64 = worker.dropping.values().map(|it| it.charge_bytes).sum();
        let threads = (hosted.threads.len() + worker.dropping.len()) as u64;
        let due_bytes = hosted.charged_bytes + leaving_bytes + worker.mail_room.charged_bytes;
        // Page tables and stacks' rounding grow with the threads.
        let threads_bytes = due_bytes + due_bytes / 16 + threads * THREAD_BYTES;
        let buffer_bytes = (threads * BUFFER_BYTES).min(MOST_BUFFER_BYTES) + ROUGH_BACKLOG_BYTES;
        let footprint_bytes = worker.process.footprint_bytes() + worker.links.memory_bytes();
        scales.footprint_bytes = footprint_bytes;
        scales.cached_bytes = worker.process.file_cache_bytes();
        scales.uncharged_bytes = footprint_bytes.saturating_sub(due_bytes)
            + scales.cached_bytes.min(LEAST_CACHE_ROOM_BYTES)
            + worker.process.kept_program_bytes();
        let held_bytes = footprint_bytes + scales.backlog_bytes;
        let allowed_bytes = self.log_allowance_bytes(job);
        let scales = &mut self.hosted(job).worker.as_mut().expect("it was just seen").scales;
        scales.excess_bytes =
            held_bytes.saturating_sub(threads_bytes + WORKER_BYTES + allowed_bytes);
        scales.bare_surplus_bytes =
            held_bytes.saturating_sub(threads_bytes + NEEDED_BYTES + buffer_bytes);
        scales.surplus_bytes = scales.bare_surplus_bytes.saturating_sub(allowed_bytes);
        // What it does not use is left for its tenant's other workers.
        scales.log_allowance_bytes = allowed_bytes.min(scales.bare_surplus_bytes);
    }

    fn over_quota(&self, job: JobId) -> Option<String> {
        let Hosted { job, worker, threads, charged_bytes, most_bytes, .. } = &self.jobs[&job];
        let excess_bytes = worker.as_ref()?.scales.excess_bytes;
        // A thread is born whatever the quota says, and the controller bounds births.
        let heap_bytes = charged_bytes.saturating_sub(threads.len() as u64 * job.birth_bytes);
        is_past_quota(heap_bytes, excess_bytes, *most_bytes).then(|| {
            let [excess, charged, quota] = [excess_bytes, *charged_bytes, *most_bytes].map(Size);
            format!("took {excess} of memory unasked beside {charged}, past a quota of {quota}")
        })
    }

    /// The worker with the largest excess, if all together have too much.
    fn greediest(&self) -> Option<(u64, JobId)> {
        let excess =
            |hosted: &Hosted| Some((hosted.worker.as_ref()?.scales.excess_bytes, hosted.job.id));
        let all = self.jobs.values().filter_map(excess);
        let capacity_bytes = self.node.spec.memory_bytes;
        let room_bytes =
            (capacity_bytes + capacity_bytes / 4).saturating_sub(self.quota.charged_bytes);
        all.clone().max().filter(|_| all.map(|(bytes, _)| bytes).sum::<u64>() > room_bytes)
    }

    fn overdue(&mut self, job: JobId) -> Option<String> {
        let hosted = self.jobs.get_mut(&job)?;
        let worker = hosted.worker.as_mut()?;
        let deadline =
            DEADLINE + DEADLINE_PER_THREAD * (hosted.threads.len() + worker.dropping.len()) as u32;
        let cpu_time = worker.process.cpu_time();
        let used = cpu_time.saturating_sub(replace(&mut worker.scales.patrolled_at_cpu, cpu_time));
        let stopped_for = worker.stop.take_time();
        let is_late = |waited: &mut Duration, bytes: u64| {
            *waited += time_to_answer(stopped_for, used);
            *waited > deadline + time_allowed_for(bytes)
        };
        if !worker.process.must_shrink_file_cache() {
            worker.scales.overfull_for = Duration::ZERO;
        } else if is_late(&mut worker.scales.overfull_for, 0) {
            return Some("did not free its cache of files in time".into());
        }
        for (thread, dropping) in &mut worker.dropping {
            if is_late(&mut dropping.waited, 0) {
                return Some(format!("did not drop thread {thread} in time"));
            }
        }
        let have_pages_come = std::mem::take(&mut worker.scales.have_pages_come);
        // A stop may take any time while output, files or pages are on their way.
        let residents = hosted.threads.iter().map(|&thread| ThreadKey { job, thread });
        let may_be_delivering = have_pages_come
            || residents.filter_map(|key| self.threads.get(&key)).any(|it| {
                it.copy.wishes.output.bytes() > 0
                    || it.entry.as_ref().is_some_and(|entry| entry.holds_files())
            });
        for &thread in &hosted.threads {
            let resident = self.threads.get_mut(&ThreadKey { job, thread })?;
            let copy = &mut resident.copy;
            if let Some(duty) = copy.duty.as_mut().filter(|duty| duty.is_waiting_for_worker())
                && duty.wait.count(stopped_for, used) > deadline
            {
                return Some("did not answer in time".into());
            }
            // Its own pages may be queued behind those, however slow the link is.
            if copy.started && have_pages_come {
                copy.awaited_for = Duration::ZERO;
            }
            let awaited = resident.custody.is_live()
                && (!copy.started || copy.arrival.as_ref().is_some_and(|it| it.is_in_transit()));
            if awaited && is_late(&mut copy.awaited_for, copy.charge_bytes) {
                return Some(format!("did not start thread {thread} in time"));
            }
            let owes_stop = copy.started
                && copy.wishes.ending.awaits_bare_stop()
                && resident.custody.is_settled()
                && resident.entry.as_ref().is_some_and(|entry| entry.is_awaited());
            if !owes_stop || may_be_delivering {
                copy.wishes.stop_awaited_for = Duration::ZERO;
            } else if is_late(&mut copy.wishes.stop_awaited_for, 0) {
                return Some(format!("did not stop thread {thread} in time"));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a worker is killed over so many patrols. It sends one part of a record in each, or none.
    fn is_killed(patrols: u32, sends: bool, stopped_for: Duration, cpu_time: Duration) -> bool {
        let mut wait = Wait::default();
        (0..patrols).any(|_| {
            if sends {
                wait.note_part();
            }
            wait.count(stopped_for, cpu_time) > DEADLINE
        })
    }

    #[test]
    fn a_worker_that_its_node_throttles_is_not_killed_while_it_keeps_answering() {
        let step = Duration::from_millis(20);
        for runners in [1, 4, 64] {
            assert!(!is_killed(1_000, true, PATROL - step, runners * step), "{runners} runners");
        }
        assert!(is_killed(7, true, Duration::ZERO, step), "it trickles of its own accord");
        assert!(is_killed(7, false, PATROL - 9 * step, 9 * step), "it spins, and never answers");
        assert!(is_killed(50, false, PATROL - step, step), "it does so at a tiny rate");
    }

    #[test]
    fn time_for_which_a_worker_is_stopped_counts_only_by_the_cpu_that_it_has_had() {
        let ms = Duration::from_millis;
        assert_eq!(time_to_answer(Duration::ZERO, Duration::ZERO), PATROL);
        assert_eq!(time_to_answer(PATROL - ms(20), ms(10)), ms(320));
        assert_eq!(time_to_answer(PATROL - ms(500), ms(500)), PATROL);
    }

    #[test]
    fn heaps_and_excess_together_stop_a_little_over_twice_the_quota() {
        for (heap, excess) in [(0, 100), (125, 100), (200, 25)] {
            assert!(!is_past_quota(heap, excess, 100) && is_past_quota(heap, excess + 1, 100));
        }
        assert!(is_past_quota(226, 0, 100) && !is_past_quota(1 << 46, 1 << 46, u64::MAX));
    }
}
