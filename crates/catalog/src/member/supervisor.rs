//! Carries out [`decide`]'s verdicts, and answers the other supervisors' questions.

use super::admission::{Admission, Holding, Report, decide};
use super::process::{self, Cluster};
use super::{Args, disk::Disk};
use crate::etcd::Client;
use crate::etcd::api::{
    AddMember, ListMembers, Member, Op, PromoteMember, Range, RemoveMember, Txn,
};
use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tidewater_transport::{Credentials, Endpoint, Inbound, Incoming, Options, Role};
use tokio::process::Child;
use tokio::time::{sleep, timeout};

const QUORUM: &str = "tidewater/quorum";
const POLL: Duration = Duration::from_millis(100);
const QUORUM_DEADLINE: Duration = Duration::from_millis(400);
const REQUEST_DEADLINE: Duration = Duration::from_secs(3);
const AFTER_FAILURE: Duration = Duration::from_millis(500);

struct Supervisor {
    args: Args,
    disk: Disk,
    endpoint: Endpoint,
    /// Every member. This one does not answer while it is stopped or learning.
    etcd: Client,
    own_etcd: Client,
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
    let (disk, _lock) = Disk::open(&args.dir)?;
    let urls: Vec<_> = args.members.iter().map(|member| member.client_url()).collect();
    let etcd = Client::new(&urls, credentials.controller_client_config())?;
    let own_etcd = Client::new(&[me.client_url()], credentials.controller_client_config())?;
    let listen = format!("{}:{}", me.listen_ip(), me.supervisor_port).parse()?;
    let (endpoint, incoming) = Endpoint::bind(listen, credentials, Options::default()).await?;

    let supervisor =
        Supervisor { args, disk, endpoint, etcd, own_etcd, running: AtomicBool::new(false) };
    tokio::join!(supervisor.answer(incoming), supervisor.keep_running());
    Ok(())
}

impl Supervisor {
    async fn answer(&self, mut incoming: Incoming) {
        while let Some(inbound) = incoming.recv().await {
            if let Inbound::Call { role: Role::Controller, responder, .. } = inbound {
                match self.report().await {
                    Ok(report) => responder.reply(&report),
                    Err(error) => tracing::warn!("cannot read etcd's log: {error:#}"),
                }
            }
        }
    }

    async fn report(&self) -> Result<Report> {
        let disk = self.disk.clone();
        let holding = tokio::task::spawn_blocking(move || disk.holding()).await??;
        Ok(Report { holding, running: self.running.load(SeqCst) })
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
            // The note is only for onlookers.
            let _ = self.disk.note_voting(false);
            sleep(AFTER_FAILURE).await;
        }
    }

    async fn await_admission(&self, trusted: bool) -> Admission {
        let mut last = None;
        loop {
            let ask = async |member: &super::Address| {
                self.endpoint.call(&member.supervisor(), &(), REQUEST_DEADLINE).await.ok()
            };
            // A read that is not served locally needs a quorum, which cannot include us.
            let quorum = timeout(QUORUM_DEADLINE, self.etcd.call(&Range::key(QUORUM))).await;
            let reports: Vec<Option<Report>> = match quorum {
                Ok(_) => Vec::new(),
                Err(_) => join_all(self.args.members.iter().map(ask)).await,
            };
            let has_log = |report: Report| matches!(report.holding, Holding::Log(_));
            match decide(self.args.index, quorum.is_ok(), &reports) {
                Admission::Wait(_) if trusted && reports[self.args.index].is_some_and(has_log) => {
                    return Admission::Resume;
                }
                Admission::Wait(why) if last.replace(why) != Some(why) => {
                    tracing::info!("not starting etcd yet: {why}");
                }
                Admission::Wait(_) => {}
                admission => return admission,
            }
        }
    }

    /// Returns when etcd has ended, or could not be started.
    async fn run(&self, admission: Admission) -> Result<()> {
        let (cluster, learner) = match admission {
            Admission::Replace => {
                let enrolled = timeout(2 * REQUEST_DEADLINE, self.enrol_as_learner()).await;
                let (peer_urls, id) = enrolled.context("the others lost their quorum")??;
                (Cluster::Existing(peer_urls), Some(id))
            }
            _ => (Cluster::New, None),
        };
        self.running.store(true, SeqCst);
        let mut child: Child = process::start(&self.args, &self.disk, cluster)?;
        let come_to_vote = async {
            if let Some(id) = learner {
                self.promote(id).await?;
            }
            self.own_etcd.call(&Range::key(QUORUM)).await;
            anyhow::Ok(self.disk.note_voting(true)?)
        };
        tokio::select! {
            voting = come_to_vote => voting?,
            _ = child.wait() => {}
        }
        anyhow::bail!("etcd ended ({})", child.wait().await?)
    }

    /// Returns the peer URLs of the new membership, and our new id. It can be repeated after a
    /// crash at any step.
    async fn enrol_as_learner(&self) -> Result<(Vec<String>, u64)> {
        let url = self.args.members[self.args.index].peer_url();
        // Once a write has committed without us, the others hold all that our log does. Only then
        // may we give it up, and we must before the removal: a former self would block a cold start.
        let write = Txn::always(vec![Op::put(QUORUM, "")]);
        self.etcd.call(&write).await;
        self.disk.begin_joining().context("cannot put the former data aside")?;
        for former in self.members().await.iter().filter(|member| member.peer_urls.contains(&url)) {
            self.etcd.call_once(&RemoveMember { id: former.id }).await?;
        }
        let request = AddMember { peer_urls: vec![url], is_learner: true };
        let added = self.etcd.call_once(&request).await?;
        let peer_urls = added.members.into_iter().flat_map(|member| member.peer_urls);
        Ok((peer_urls.collect(), added.member.id))
    }

    /// etcd refuses for as long as the learner is behind.
    async fn promote(&self, id: u64) -> Result<()> {
        loop {
            let request = PromoteMember { id };
            let promoted = timeout(REQUEST_DEADLINE, self.etcd.call_once(&request)).await;
            let votes = |member: &Member| member.id == id && !member.is_learner;
            if matches!(promoted, Ok(Ok(()))) || self.members().await.iter().any(votes) {
                tracing::info!("etcd has caught up, and votes again");
                return Ok(self.disk.end_joining()?);
            }
            sleep(POLL).await;
        }
    }

    async fn members(&self) -> Vec<Member> {
        self.etcd.call(&ListMembers { linearizable: true }).await.members
    }
}
