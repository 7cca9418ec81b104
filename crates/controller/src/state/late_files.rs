//! Binds each job's [late files](tidewater_model::late), and passes its wants on to its client.
//!
//! Invariant: a binding is written once, and stays until its job has ended. An array's tasks share their array's.
//!
//! Nothing else here is saved. Nodes repeat their wants and clients their polls, so a new leader hears of all again.

use crate::error::{Error, Result};
use crate::records::{Key, Writes};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::api::Wants;
use tidewater_model::late::{LateFile, LateKey, Want};
use tidewater_model::units::Size;
use tidewater_model::{Digest, JobId, LATE_SPACE};
use tokio::sync::watch;

/// A client whose connection stays open may be paused or cut off. It keeps trying for as long itself.
const SILENT_CLIENT: Duration = Duration::from_secs(600);
/// One that closed its connection has died, unless it comes back within this.
const CLOSED_CLIENT: Duration = Duration::from_secs(15);
/// One that this leader has yet to hear from may still be waiting for the last.
const UNHEARD_CLIENT: Duration = Duration::from_secs(60);
/// A want that no node has repeated for this long is nobody's any more.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// A shorter wait is not worth a notice.
const SLOW_ANSWER: Duration = Duration::from_secs(2);
/// Of one job. Further ones wait until they are repeated.
const MOST_WANTS: usize = 256;

#[derive(Default)]
pub struct LateFiles(BTreeMap<JobId, OfJob>);

struct OfJob {
    by_address: BTreeMap<u64, LateFile>,
    addresses: BTreeMap<Want, u64>,
    path_bytes: u64,
    wanted: BTreeMap<Want, Wanted>,
    /// It changes with each new want. No two leaders are likely to count alike.
    serial: u32,
    /// When the client is given up for gone.
    client_deadline: Option<Duration>,
    has_want: watch::Sender<()>,
    has_answer: watch::Sender<()>,
}

struct Wanted {
    since: Duration,
    asked_at: Duration,
    refusal: Option<String>,
}

pub enum Found {
    Bound(LateFile),
    /// No file has that address.
    Vacant,
    /// It rings when the client has answered something.
    Awaited(watch::Receiver<()>),
    /// Why the job that asked must fail.
    Never(String),
}

impl Default for OfJob {
    fn default() -> Self {
        let (by_address, addresses, path_bytes, wanted, client_deadline, has_want, has_answer) =
            Default::default();
        let serial = rand::random();
        Self {
            by_address,
            addresses,
            path_bytes,
            wanted,
            serial,
            client_deadline,
            has_want,
            has_answer,
        }
    }
}

impl OfJob {
    fn insert(&mut self, file: LateFile) {
        self.path_bytes += file.want.path().len() as u64;
        self.addresses.insert(file.want.clone(), file.address);
        self.by_address.insert(file.address, file);
    }

    fn forget_stale_wants(&mut self, now: Duration) {
        self.wanted.retain(|_, it| now < it.asked_at + FORGOTTEN_AFTER);
    }

    fn ask_client(&mut self, want: &Want, now: Duration) -> Found {
        self.forget_stale_wants(now);
        let is_full = self.wanted.len() >= MOST_WANTS;
        match self.wanted.get_mut(want) {
            Some(Wanted { refusal: Some(why), .. }) => return never(want, why),
            Some(wanted) => wanted.asked_at = now,
            None if is_full => {}
            None => {
                self.wanted
                    .insert(want.clone(), Wanted { since: now, asked_at: now, refusal: None });
                self.serial = self.serial.wrapping_add(1);
                self.has_want.send_replace(());
            }
        }
        if now < *self.client_deadline.get_or_insert(now + UNHEARD_CLIENT) {
            return Found::Awaited(self.has_answer.subscribe());
        }
        never(want, &format!("`tidewater run` is no longer attached; {}", want.remedy()))
    }
}

fn never(want: &Want, why: &str) -> Found {
    Found::Never(format!("it needs {want}, which was not sent: {why}"))
}

impl LateFiles {
    pub fn inherit(&mut self, job: JobId, file: LateFile) {
        self.0.entry(job).or_default().insert(file);
    }

    /// For a node. `is_attached` says whether the job's client meant to stay.
    pub fn find(&mut self, job: JobId, key: &LateKey, is_attached: bool, now: Duration) -> Found {
        let this = self.0.entry(job).or_default();
        match key {
            LateKey::Address(address) => {
                let last = this.by_address.range(..=address).next_back().map(|(_, file)| file);
                let file = last.filter(|file| file.addresses().contains(address));
                file.cloned().map_or(Found::Vacant, Found::Bound)
            }
            LateKey::Want(want) => match this.addresses.get(want) {
                Some(address) => Found::Bound(this.by_address[address].clone()),
                None if matches!(want, Want::Earlier(_)) => {
                    Found::Awaited(this.has_answer.subscribe())
                }
                None if is_attached => this.ask_client(want, now),
                None => {
                    let remedy =
                        format!("run the command once without --detach, or {}", want.remedy());
                    never(want, &format!("the job is detached; {remedy}"))
                }
            },
        }
    }

    /// For the client. The bell rings at the next want.
    pub fn poll(&mut self, job: JobId, now: Duration) -> (Wants, watch::Receiver<()>) {
        let this = self.0.entry(job).or_default();
        this.client_deadline = Some(now + SILENT_CLIENT);
        this.forget_stale_wants(now);
        let open = this.wanted.iter().filter(|(_, it)| it.refusal.is_none());
        let wants = open.map(|(want, _)| want.clone()).collect();
        (Wants { wants, serial: this.serial, has_ended: false }, this.has_want.subscribe())
    }

    /// The client's connection closed in the middle of a poll.
    pub fn note_hang_up(&mut self, job: JobId, now: Duration) {
        self.0.entry(job).and_modify(|it| it.client_deadline = Some(now + CLOSED_CLIENT));
    }

    /// If the want is bound already, that stands.
    pub fn bind(
        &mut self,
        job: JobId,
        want: Want,
        (digest, bytes, is_code): (Digest, u64, bool),
        writes: &mut Writes,
    ) -> Result<()> {
        let this = self.0.entry(job).or_default();
        if this.addresses.contains_key(&want) {
            return Ok(());
        }
        let last = this.by_address.values().next_back();
        let address = last.map_or(LATE_SPACE.start, |it| it.addresses().end);
        let file = LateFile { want, digest, bytes, address, is_code };
        if file.addresses().end > LATE_SPACE.end {
            let most = Size(LATE_SPACE.end - LATE_SPACE.start);
            return Err(Error::Refused(format!("at most {most} can be sent while a job runs")));
        }
        writes.put(Key::LateFile(job, address), &file);
        this.wanted.remove(&file.want);
        this.insert(file);
        this.has_answer.send_replace(());
        Ok(())
    }

    pub fn refuse(&mut self, job: JobId, want: &Want, why: String) {
        let Some(this) = self.0.get_mut(&job) else { return };
        if let Some(wanted) = this.wanted.get_mut(want) {
            wanted.refusal = Some(why);
            this.has_answer.send_replace(());
        }
    }

    /// The job has ended.
    pub fn forget(&mut self, job: JobId, writes: &mut Writes) {
        let addresses = self.0.remove(&job).into_iter().flat_map(|it| it.by_address.into_keys());
        addresses.for_each(|address| writes.delete(Key::LateFile(job, address)));
    }

    pub fn of(&self, job: JobId) -> impl Iterator<Item = &LateFile> {
        self.0.get(&job).into_iter().flat_map(|it| it.by_address.values())
    }

    pub fn digests(&self, job: JobId) -> impl Iterator<Item = Digest> {
        self.of(job).map(|it| it.digest)
    }

    /// About what the job's bindings take of the catalog, and of a leader's memory.
    pub fn record_bytes(&self, job: JobId) -> u64 {
        self.0.get(&job).map_or(0, |it| 2 * it.path_bytes + 256 * it.by_address.len() as u64)
    }

    /// Why the job waits, if its client has been slow to answer.
    pub fn explain_wait(&self, job: JobId, now: Duration) -> Option<String> {
        let mut wanted = self.0.get(&job)?.wanted.iter();
        let (want, _) = wanted.find(|(_, it)| {
            (it.since + SLOW_ANSWER..it.asked_at + FORGOTTEN_AFTER).contains(&now)
        })?;
        Some(format!("it waits for `tidewater run` to send {want}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOB: JobId = JobId(7);

    fn want(path: &str) -> Want {
        Want::File(path.into())
    }

    fn find(files: &mut LateFiles, path: &str, at_s: u64) -> Found {
        files.find(JOB, &LateKey::Want(want(path)), true, Duration::from_secs(at_s))
    }

    fn bind(files: &mut LateFiles, path: &str, contents: u8, bytes: u64) -> Result<()> {
        files.bind(JOB, want(path), (Digest([contents; 32]), bytes, false), &mut Writes::default())
    }

    #[test]
    fn the_first_binding_stands_and_a_new_leader_puts_the_next_after_it() {
        let (mut files, mut next_leader) = (LateFiles::default(), LateFiles::default());
        bind(&mut files, "/a", 1, 64 << 10).unwrap();
        bind(&mut files, "/a", 2, 5).unwrap();
        let Found::Bound(first) = find(&mut files, "/a", 0) else { panic!() };
        assert_eq!((first.digest, first.bytes), (Digest([1; 32]), 64 << 10));

        next_leader.inherit(JOB, first.clone());
        bind(&mut next_leader, "/b", 3, 1).unwrap();
        let mut at =
            |address| match next_leader.find(JOB, &LateKey::Address(address), true, Duration::ZERO)
            {
                Found::Bound(file) => Some(file.want),
                _ => None,
            };
        let found = [65 << 10, 128 << 10, 192 << 10].map(|offset| at(first.address + offset));
        assert_eq!(found, [Some(want("/a")), Some(want("/b")), None]);
        assert!(bind(&mut next_leader, "/c", 4, LATE_SPACE.end - LATE_SPACE.start).is_err());
    }

    #[test]
    fn a_silent_client_is_awaited_for_much_longer_than_one_that_hung_up() {
        let mut files = LateFiles::default();
        files.poll(JOB, Duration::ZERO);
        assert!(matches!(find(&mut files, "/a", 500), Found::Awaited(_)));
        assert_eq!(files.poll(JOB, Duration::from_secs(501)).0.wants, [want("/a")]);

        files.note_hang_up(JOB, Duration::from_secs(502));
        assert!(matches!(find(&mut files, "/a", 510), Found::Awaited(_)));
        assert!(
            matches!(find(&mut files, "/a", 520), Found::Never(why) if why.contains("--input /a"))
        );
    }

    #[test]
    fn a_refusal_fails_only_those_who_want_that_file() {
        let mut files = LateFiles::default();
        find(&mut files, "/a", 0);
        files.refuse(JOB, &want("/a"), "no".into());
        assert!(matches!(find(&mut files, "/a", 1), Found::Never(_)));
        assert!(matches!(find(&mut files, "/b", 1), Found::Awaited(_)));
        assert_eq!(files.poll(JOB, Duration::from_secs(2)).0.wants, [want("/b")]);
    }
}
