//! Carries out [`decide`]'s verdicts, and answers the other supervisors' questions.

use super::admission::{Admission, Holding, Report, decide, needs_rebuilding};
use super::change::change_members;
use super::place::{Instance, Question, instance_at};
use super::process::{self, Cluster};
use super::scrub::BadCopy;
use super::{Address, Args, disk::Disk, quota::Turn};
use crate::etcd::Client;
use crate::etcd::api::{
    AddMember, ListMembers, Member, Op, PromoteMember, Range, RemoveMember, Txn,
};
use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tidewater_transport::{
    Credentials, Endpoint, Inbound, Incoming, Options, Responder, Role, decode,
};
use tokio::process::Child;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

pub(super) const QUORUM: &str = "tidewater/quorum";
pub(super) const POLL: Duration = Duration::from_millis(100);
const QUORUM_DEADLINE: Duration = Duration::from_millis(400);
pub(super) const REQUEST_DEADLINE: Duration = Duration::from_secs(3);
/// For each request by which a member enrols.
const STEP_DEADLINE: Duration = Duration::from_secs(6);
const AFTER_FAILURE: Duration = Duration::from_millis(500);
/// A learner that cannot run leaves etcd's one place for a learner free for this long.
const AFTER_WITHDRAWAL: Duration = Duration::from_secs(2);
const SERVES_WITHIN: Duration = Duration::from_millis(600);
const FREE_WITHIN: Duration = Duration::from_secs(10);
pub(super) const WATCH_EVERY: Duration = Duration::from_secs(1);
/// With every machine there and no quorum for this long, resuming has failed.
const STUCK_AFTER: Duration = Duration::from_secs(15);
/// Past this many who wait for a reading of the log, a question is dropped.
const MOST_ASKERS: usize = 1 << 16;

pub(super) struct Supervisor {
    pub args: Args,
    pub disk: Disk,
    pub rebuilding_port: Mutex<Option<u16>>,
    pub turn: Mutex<Turn>,
    pub instance: Instance,
    /// The index of a member that etcd has at another address than the flags do, and that address.
    pub moved: Mutex<Option<(usize, Address)>>,
    credentials: Credentials,
    endpoint: Endpoint,
    /// Every member. This one does not answer while it is stopped or learning.
    pub etcd: Client,
    pub own_etcd: Client,
    running: AtomicBool,
}

/// Keeps the member running for as long as it is polled. It fails only if it cannot begin.
pub async fn supervise(args: Args) -> Result<()> {
    let count = args.members.len();
    let me = args.members.get(args.index);
    let me = me.with_context(|| format!("--index must be below {count}, the number of members"))?;
    process::find_etcd()?;
    let credentials = Credentials::load(&args.credentials)?;
    ensure!(credentials.role() == Role::Controller, "etcd needs a controller's credentials");
    let (disk, _lock) = once_free(async || Disk::open(&args.dir)).await?;
    let urls: Vec<_> = args.members.iter().map(|member| member.client_url()).collect();
    let etcd = Client::new(&urls, credentials.controller_client_config())?;
    let own_etcd = Client::new(&[me.client_url()], credentials.controller_client_config())?;
    let listen = format!("{}:{}", me.listen_ip(), me.supervisor_port).parse()?;
    let bind = async || Ok(Endpoint::bind(listen, credentials.clone(), Options::default()).await?);
    let (endpoint, incoming) = once_free(bind).await?;

    let (running, rebuilding_port, turn, moved) = Default::default();
    let supervisor = Supervisor {
        args,
        disk,
        rebuilding_port,
        turn,
        instance: Instance(rand::random()),
        moved,
        credentials,
        endpoint,
        etcd,
        own_etcd,
        running,
    };
    let (askers, waiting) = mpsc::channel(MOST_ASKERS);
    tokio::join!(
        supervisor.answer(incoming, askers),
        supervisor.keep_reporting(waiting),
        supervisor.keep_running()
    );
    Ok(())
}

/// The last supervisor's folder and port stay taken until it is quite gone, and so is any child of it
/// that was between its fork and its exec.
async fn once_free<T>(take: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + FREE_WITHIN;
    loop {
        match take().await {
            Err(_) if Instant::now() < deadline => sleep(POLL).await,
            outcome => return outcome,
        }
    }
}

impl Supervisor {
    /// Those who want a report go to `askers`, so that no other question waits for the disk.
    async fn answer(&self, mut incoming: Incoming, askers: mpsc::Sender<Responder>) {
        while let Some(inbound) = incoming.recv().await {
            let Inbound::Call { peer, bytes, responder } = inbound else { continue };
            match decode(&bytes).ok().filter(|_| peer.role == Role::Controller) {
                Some(Question::Report) => _ = askers.try_send(responder),
                Some(Question::Instance) => responder.reply(&self.instance),
                Some(Question::InstanceAt(address)) => {
                    let endpoint = self.endpoint.clone();
                    tokio::spawn(async move {
                        responder.reply(&instance_at(&endpoint, &address).await)
                    });
                }
                None => {}
            }
        }
    }

    /// One reading of the log answers all who asked before it began. With a reading for each, a slow
    /// machine would fall ever further behind, answering only those who had given up and asked again.
    async fn keep_reporting(&self, mut waiting: mpsc::Receiver<Responder>) {
        loop {
            let mut askers = Vec::new();
            if waiting.recv_many(&mut askers, MOST_ASKERS).await == 0 {
                return;
            }
            match self.report().await {
                Ok(report) => askers.into_iter().for_each(|asker| asker.reply(&report)),
                Err(error) => tracing::warn!("cannot read etcd's log: {error:#}"),
            }
        }
    }

    async fn report(&self) -> Result<Report> {
        // If etcd stops during the reading, the log may have grown past what was read.
        let (disk, was_running) = (self.disk.clone(), self.running.load(SeqCst));
        let holding = tokio::task::spawn_blocking(move || disk.holding()).await??;
        let rebuilding_port = *self.rebuilding_port.lock();
        let (running, alone) = (was_running || self.running.load(SeqCst), self.disk.is_alone()?);
        Ok(Report { holding, running, rebuilding_port, alone, turn: *self.turn.lock() })
    }

    /// One for each member: `None` if it could not be heard.
    pub async fn reports(&self) -> Vec<Option<Report>> {
        join_all((0..self.args.members.len()).map(|member| self.ask(member, &Question::Report)))
            .await
    }

    /// Asks the supervisor of the member with this index.
    pub async fn ask<R: DeserializeOwned>(&self, member: usize, question: &Question) -> Option<R> {
        let ask = async |at: &Address| {
            self.endpoint.call(&at.supervisor(), question, REQUEST_DEADLINE).await.ok()
        };
        match ask(&self.args.members[member]).await {
            None => ask(&self.moved_address(member)?).await,
            answer => answer,
        }
    }

    pub fn client(&self, urls: &[String]) -> Result<Client> {
        Ok(Client::new(urls, self.credentials.controller_client_config())?)
    }

    async fn keep_running(&self) {
        let mut trusted = self.args.trust_disk;
        loop {
            let admission = self.await_admission(std::mem::take(&mut trusted)).await;
            tracing::info!("starting etcd: {admission:?}");
            if let Err(error) = self.run(admission).await {
                tracing::warn!("{error:#}");
            }
            self.running.store(false, SeqCst);
            *self.turn.lock() = Turn::Unwanted;
            // The note is only for onlookers.
            let _ = self.disk.note_voting(false);
            sleep(AFTER_FAILURE).await;
        }
    }

    async fn await_admission(&self, trusted: bool) -> Admission {
        let (mut last, read) = (None, Range::key(QUORUM));
        // A read waits for the leader's disk, so this one stays open from round to round.
        let mut first_read = pin!(self.etcd.call(&read).map(drop).fuse());
        loop {
            match self.admission(trusted, first_read.as_mut()).await {
                Admission::Wait(why) if last.replace(why) != Some(why) => {
                    tracing::info!("not starting etcd yet: {why}");
                }
                Admission::Wait(_) => {}
                admission => return admission,
            }
        }
    }

    async fn admission(&self, trusted: bool, first_read: impl Future<Output = ()>) -> Admission {
        if let Err(why) = self.check_place().await {
            sleep(POLL).await;
            return Admission::Wait(why);
        }
        // A read that is not served locally needs a quorum, which cannot include us.
        let read = Range::key(QUORUM);
        let quorum = timeout(QUORUM_DEADLINE, async {
            tokio::select! {
                () = first_read => {}
                _ = self.etcd.call(&read) => {}
            }
        });
        let quorum = quorum.await;
        let reports: Vec<Option<Report>> = match quorum {
            Ok(_) => Vec::new(),
            Err(_) => self.reports().await,
        };
        let has_log = |report: Report| matches!(report.holding, Holding::Log(_));
        match decide(self.args.index, quorum.is_ok(), &reports) {
            Admission::Wait(_) if trusted && reports[self.args.index].is_some_and(has_log) => {
                Admission::Resume
            }
            admission => admission,
        }
    }

    /// Returns when etcd has ended, or could not be started.
    async fn run(&self, admission: Admission) -> Result<()> {
        self.disk.make_folder()?;
        let with_rebuilder;
        let others = match admission {
            Admission::Rebuild => {
                self.running.store(true, SeqCst);
                return self.rebuild().await;
            }
            Admission::Join { member, port } => {
                let mut urls = vec![self.args.members[member].url(port)];
                urls.extend(self.moved_address(member).map(|moved| moved.url(port)));
                urls.extend(self.args.members.iter().map(|member| member.client_url()));
                with_rebuilder = self.client(&urls)?;
                &with_rebuilder
            }
            _ => &self.etcd,
        };
        let (cluster, learner) = match admission {
            Admission::Replace | Admission::Join { .. } => {
                let (peer_urls, id) = self.enrol_as_learner(others).await?;
                (Cluster::Existing(peer_urls), Some(id))
            }
            _ => (Cluster::New, None),
        };
        self.running.store(true, SeqCst);
        let outcome = self.run_etcd(cluster, admission, others, learner).await;
        if let (Some(id), Admission::Join { .. }) = (learner, admission) {
            self.running.store(false, SeqCst);
            if let Ok(Some(())) = timeout(WATCH_EVERY, withdraw(others, id)).await {
                sleep(AFTER_WITHDRAWAL).await;
            }
        }
        outcome
    }

    async fn run_etcd(
        &self,
        cluster: Cluster,
        admission: Admission,
        others: &Client,
        learner: Option<u64>,
    ) -> Result<()> {
        let mut child = process::start(&self.args, &self.disk, cluster.clone())?;
        let mut outcome = self.tend(&mut child, admission, others, learner, true).await;
        if outcome.is_ok() {
            child.kill().await?;
            child = process::start(&self.args, &self.disk, cluster)?;
            outcome = self.tend(&mut child, admission, others, learner, false).await;
        }
        // It may have ended already.
        _ = child.kill().await;
        if outcome.as_ref().is_err_and(|error| error.is::<BadCopy>()) {
            self.disk.discard_data()?;
        }
        outcome
    }

    /// Brings etcd to vote, and fails when it has ended or must stop. It returns `Ok` only if
    /// `may_restart`, for a learner that must be started again.
    async fn tend(
        &self,
        child: &mut Child,
        admission: Admission,
        others: &Client,
        learner: Option<u64>,
        may_restart: bool,
    ) -> Result<()> {
        let come_to_vote = async {
            if let Admission::Join { member, .. } = admission {
                self.until_its_log_counts(member).await?;
            }
            if let Some(id) = learner {
                tokio::select! {
                    () = self.until_it_serves() => {}
                    () = self.until_it_should_serve(), if may_restart => return Ok(()),
                }
                self.check_copy(others).await?;
                promote(others, id).await;
            }
            let vote = async {
                if learner.is_some() {
                    self.end_joining().await?;
                }
                self.own_etcd.call(&Range::key(QUORUM)).await;
                self.disk.note_voting(true)?;
                self.keep_checking().await
            };
            // The copy that it was sent may be past the quota, and then even its first write needs room.
            let upkeep = join(self.keep_room(&self.own_etcd), self.correct_address(&self.own_etcd));
            tokio::select! {
                failure = vote => failure,
                (never, ()) = upkeep => match never {},
            }
        };
        tokio::select! {
            failure = come_to_vote => failure,
            failure = self.watch_for_a_dead_end(others) => failure,
            failure = self.until_data_vanishes() => Err(failure),
            status = child.wait() => {
                let status = status?;
                // It was not killed, so its data may be corrupt, or a former member's.
                if admission == Admission::Resume && status.code().is_some() {
                    self.give_up_resuming()?;
                }
                anyhow::bail!("etcd ended ({status})")
            }
        }
    }

    /// etcd would go on voting with files that have been deleted, and that no restart would find.
    pub async fn until_data_vanishes(&self) -> anyhow::Error {
        let mut first = None;
        loop {
            let disk = self.disk.clone();
            if let Ok(now) = tokio::task::spawn_blocking(move || disk.data_identity()).await {
                first = first.or(now);
                if now != first {
                    return anyhow::anyhow!(
                        "stopping etcd: its files have been deleted or replaced"
                    );
                }
            }
            sleep(POLL).await;
        }
    }

    async fn until_it_serves(&self) {
        self.own_etcd.call(&Range::key(QUORUM).locally()).await;
    }

    /// etcd serves clients once it has applied its own announcement. If that came within a snapshot
    /// it waits six seconds to announce itself again, and a restart is quicker.
    async fn until_it_should_serve(&self) {
        while !self.disk.has_taken_up_a_snapshot() {
            sleep(POLL).await;
        }
        sleep(SERVES_WITHIN).await;
        tracing::info!("restarting etcd, which has its copy and does not serve yet");
    }

    /// A sole member has nothing else to try.
    fn give_up_resuming(&self) -> std::io::Result<()> {
        if self.args.members.len() > 1 { self.disk.forbid_resuming() } else { Ok(()) }
    }

    /// Fails when etcd must stop so that the cluster can be rebuilt. To stop is always safe.
    /// `etcd` must reach a rebuilding member too: a new voter can take 6 s to serve clients.
    pub async fn watch_for_a_dead_end(&self, etcd: &Client) -> Result<()> {
        let (mut previous, mut last_excuse) = (None, Instant::now());
        loop {
            sleep(WATCH_EVERY).await;
            let quorum = timeout(WATCH_EVERY, etcd.call(&Range::key(QUORUM))).await;
            let reports: Option<Vec<Report>> = match quorum {
                Ok(_) => {
                    self.note_move(etcd).await;
                    None
                }
                Err(_) => self.reports().await.into_iter().collect(),
            };
            let reports = reports.filter(|all| all.iter().all(|one| one.rebuilding_port.is_none()));
            // Logs that still grow were read at different times, and cannot be compared.
            let holdings: Vec<_> = reports.iter().flatten().map(|report| report.holding).collect();
            let unchanged = previous.replace(holdings) == previous;
            match reports.filter(|_| unchanged) {
                None => last_excuse = Instant::now(),
                Some(reports) if needs_rebuilding(&reports) => {
                    anyhow::bail!("stopping etcd: the cluster must be rebuilt from its best log")
                }
                Some(_) if last_excuse.elapsed() > STUCK_AFTER => {
                    self.give_up_resuming()?;
                    anyhow::bail!("stopping etcd: all are here, but no quorum in {STUCK_AFTER:?}")
                }
                Some(_) => {}
            }
        }
    }

    /// Returns the peer URLs of the new membership, and our new id. It can be repeated after a
    /// crash at any step.
    async fn enrol_as_learner(&self, others: &Client) -> Result<(Vec<String>, u64)> {
        let url = self.args.members[self.args.index].peer_url();
        // Once a write has committed without us, the others hold all that our log does. Only then
        // may we give it up, and we must before the removal: a former self would block a cold start.
        step(write(others)).await?;
        self.disk.begin_joining().context("cannot put the former data aside")?;
        let (former, rest): (Vec<_>, Vec<_>) =
            step(members(others)).await?.into_iter().partition(|it| it.peer_urls.contains(&url));
        // If the rest leave no place for this member, it replaces one that had another address.
        let is_replaced = |member: &&Member| {
            rest.len() >= self.args.members.len()
                && !self.args.members.iter().any(|it| member.peer_urls.contains(&it.peer_url()))
        };
        for other in rest.iter().filter(is_replaced) {
            ensure!(
                !self.is_serving(other).await,
                "not joining etcd: the member at {} is running in this one's place; stop the head that has been replaced",
                other.peer_urls.join(", ")
            );
        }
        for former in former.iter().chain(rest.iter().filter(is_replaced)) {
            step(change_members(others, &RemoveMember { id: former.id })).await??;
        }
        let request = AddMember { peer_urls: vec![url], is_learner: true };
        let added = step(change_members(others, &request)).await??;
        let voters = added.members.iter().filter(|member| !member.is_learner).count();
        if let Err(error) = self.disk.make_room(voters > self.args.members.len() / 2) {
            tracing::warn!("cannot make room for etcd: {error}");
        }
        let peer_urls = added.members.into_iter().flat_map(|member| member.peer_urls);
        Ok((peer_urls.collect(), added.member.id))
    }

    async fn is_serving(&self, member: &Member) -> bool {
        let Ok(etcd) = self.client(&member.client_urls) else { return false };
        timeout(2 * WATCH_EVERY, etcd.call(&Range::key(QUORUM).locally())).await.is_ok()
    }

    /// A write must not be confirmed on a log that would then not be counted.
    ///
    /// Fails if another member has taken over the rebuilding. This one may be its learner by now, and
    /// etcd admits no second learner while the first waits.
    async fn until_its_log_counts(&self, rebuilder: usize) -> Result<()> {
        loop {
            let mut reports = self.reports().await;
            let theirs = reports.remove(rebuilder);
            anyhow::ensure!(
                reports.iter().flatten().all(|other| other.rebuilding_port.is_none()),
                "stopping etcd: another member is now rebuilding the cluster"
            );
            if theirs.is_some_and(|report| {
                let rebuilt = matches!(report.holding, Holding::Log(_));
                rebuilt || (report.rebuilding_port.is_some() && !report.alone)
            }) {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    async fn end_joining(&self) -> Result<()> {
        // etcd saves that an entry is committed only along with a later one. Without this,
        // a member that resumed could take us for a learner still.
        write(&self.own_etcd).await;
        self.withdraw_damage_report().await;
        tracing::info!("etcd has caught up, and votes again");
        Ok(self.disk.end_joining()?)
    }
}

/// Each has its own deadline, or a slow disk would have the steps that succeeded done again and again.
async fn step<T>(request: impl Future<Output = T>) -> Result<T> {
    timeout(STEP_DEADLINE, request).await.context("the others lost their quorum")
}

/// etcd refuses for as long as the learner is behind.
async fn promote(others: &Client, id: u64) {
    loop {
        let request = PromoteMember { id };
        let promoted = timeout(REQUEST_DEADLINE, change_members(others, &request)).await;
        let votes = |member: &Member| member.id == id && !member.is_learner;
        if matches!(promoted, Ok(Ok(()))) || members(others).await.iter().any(votes) {
            return;
        }
        sleep(POLL).await;
    }
}

/// Gives up a learner's place, for which the other member that joins a rebuilt cluster may be waiting.
async fn withdraw(others: &Client, id: u64) -> Option<()> {
    members(others).await.iter().find(|member| member.id == id && member.is_learner)?;
    change_members(others, &RemoveMember { id }).await.ok()
}

pub(super) async fn write(etcd: &Client) {
    etcd.call(&Txn::always(vec![Op::put(QUORUM, "")])).await;
}

pub(super) async fn members(etcd: &Client) -> Vec<Member> {
    etcd.call(&ListMembers { linearizable: true }).await.members
}

#[test]
fn released_format_on_the_wire() {
    tidewater_schema::Format::default()
        .root::<Question>("Question")
        .root::<Instance>("Instance")
        .root::<Report>("Report")
        .assert_speaks_released("wire-supervisors", tidewater_transport::WIRE_VERSION);
}
