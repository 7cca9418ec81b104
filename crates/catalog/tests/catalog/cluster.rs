//! Supervised etcd members on loopback, and ways to hurt them.

use crate::{slow_link, until};
use rustix::process::{Pid, Signal, kill_process};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;
use std::{fs, future::poll_fn, pin::pin, process::Command, sync::Arc, task::Poll, thread};
use tempfile::TempDir;
use tidewater_catalog::Catalog;
use tidewater_catalog::member::{Address, Args, find_etcd, supervise};
use tidewater_transport::{Authority, Credentials, Endpoint, Options, Role};
use tokio::sync::oneshot;
use tracing_subscriber::fmt::{TestWriter, writer::MakeWriterExt};

pub struct Cluster {
    pub authority: Authority,
    addresses: Vec<Address>,
    supervisors: Vec<Option<Supervisor>>,
    dir: TempDir,
}

/// Dropping it ends its thread, and etcd dies with that.
struct Supervisor {
    stop: Option<oneshot::Sender<()>>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.stop.take();
        let _ = self.thread.take().unwrap().join();
    }
}

impl Cluster {
    pub async fn start(count: usize) -> Self {
        find_etcd().unwrap();
        let _ = tracing_subscriber::fmt().with_test_writer().try_init();
        let (dir, authority) = (TempDir::new().unwrap(), Authority::generate().unwrap());
        // An address of its own keeps its ports free while a member is down.
        let [a, b] = rand::random::<[u8; 2]>();
        let host = format!("127.{}.{b}.1", a.max(1));
        let hosts = std::slice::from_ref(&host);
        let credentials = authority.issue_for_hosts(Role::Controller, "etcd", hosts).unwrap();
        credentials.save(dir.path().join("keys")).unwrap();
        let mut ports = (10_000..).filter(|&port| TcpListener::bind((&*host, port)).is_ok());
        let mut port = || ports.next().unwrap();
        let address = |_| format!("{host}:{},{},{}", port(), port(), port()).parse().unwrap();
        let addresses = (0..count).map(address).collect();
        let supervisors = (0..count).map(|_| None).collect();
        let mut cluster = Self { authority, addresses, supervisors, dir };
        (0..count).for_each(|member| cluster.revive(member));
        crate::contents(&cluster.catalog().await).await;
        for member in 0..count {
            cluster.await_vote(member).await;
        }
        cluster
    }

    pub async fn catalog(&self) -> Catalog {
        self.catalog_through(&Vec::from_iter(0..self.addresses.len())).await
    }

    pub async fn catalog_through(&self, members: &[usize]) -> Catalog {
        self.catalog_as(&Credentials::load(self.dir.path().join("keys")).unwrap(), members).await
    }

    pub async fn catalog_as(&self, credentials: &Credentials, members: &[usize]) -> Catalog {
        let urls = members.iter().map(|&member| self.addresses[member].client_url()).collect();
        Catalog::etcd(urls, credentials.controller_client_config()).await.unwrap()
    }

    /// Through links of about 30 MB/s. `received` counts the bytes that the members send.
    pub async fn catalog_from_afar(&self, received: &Arc<AtomicUsize>) -> Catalog {
        let mut urls = Vec::new();
        for Address { host, client_port, .. } in &self.addresses {
            let listener = tokio::net::TcpListener::bind((&**host, 0)).await.unwrap();
            urls.push(format!("https://{}", listener.local_addr().unwrap()));
            tokio::spawn(slow_link::relay(listener, *client_port, received.clone()));
        }
        let credentials = Credentials::load(self.dir.path().join("keys")).unwrap();
        Catalog::etcd(urls, credentials.controller_client_config()).await.unwrap()
    }

    pub fn revive(&mut self, member: usize) {
        self.revive_with(member, false);
    }

    pub fn revive_with(&mut self, member: usize, trust_disk: bool) {
        self.launch(member, trust_disk, || false);
    }

    /// Its supervisor freezes as soon as it has started etcd, so it stays a learner until killed.
    pub async fn revive_as_learner(&mut self, member: usize) {
        let pid_file = self.disk(member).join("etcd.pid");
        self.launch(member, false, move || pid_file.exists());
        until(|| self.has_started_etcd(member)).await;
        assert!(self.is_joining(member));
    }

    /// Its supervisor answers the others, and freezes as soon as it sets out to join a rebuild.
    pub fn revive_as_onlooker(&mut self, member: usize) {
        let log = self.log_path(member);
        self.launch(member, false, move || fs::read_to_string(&log).unwrap().contains("Join {"));
    }

    fn launch(
        &mut self,
        index: usize,
        trust_disk: bool,
        freeze: impl Fn() -> bool + Send + 'static,
    ) {
        let log = Arc::new(fs::File::create(self.log_path(index)).unwrap());
        let subscriber = tracing_subscriber::fmt().with_writer(TestWriter::new().and(log)).finish();
        let (dir, credentials) = (self.disk(index), self.dir.path().join("keys"));
        let args = Args { dir, credentials, members: self.addresses.clone(), index, trust_disk };
        let (stop, mut stopped) = oneshot::channel();
        let thread = thread::spawn(move || {
            let _logging = tracing::subscriber::set_default(subscriber);
            let _member = tracing::info_span!("member", index).entered();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                let mut supervising = pin!(supervise(args));
                let until_frozen = poll_fn(|context| match supervising.as_mut().poll(context) {
                    Poll::Pending if freeze() => Poll::Ready(Ok(())),
                    polled => polled,
                });
                tokio::select! {
                    outcome = until_frozen => outcome.unwrap(),
                    _ = &mut stopped => return,
                }
                let _ = futures::executor::block_on(stopped);
            });
        });
        self.supervisors[index] = Some(Supervisor { stop: Some(stop), thread: Some(thread) });
    }

    /// Returns once its ports are free.
    pub async fn kill(&mut self, member: usize) {
        self.supervisors[member] = None;
        let Address { host, client_port, peer_port, supervisor_port } = &self.addresses[member];
        let free = |port: &u16| TcpListener::bind((&**host, *port)).is_ok();
        until(|| [client_port, peer_port, supervisor_port].into_iter().all(free)).await;
        let _ = fs::remove_file(self.disk(member).join("etcd.pid"));
    }

    /// Takes a dead member's folder and its supervisor's port, as a child of the last supervisor does
    /// between its fork and its exec.
    pub async fn linger(&self, member: usize) -> (fs::File, TcpListener) {
        let folder = fs::File::open(self.disk(member)).unwrap();
        until(|| folder.try_lock().is_ok()).await;
        let Address { host, supervisor_port, .. } = &self.addresses[member];
        let mut port = None;
        until(|| {
            port = TcpListener::bind((&**host, *supervisor_port)).ok();
            port.is_some()
        })
        .await;
        (folder, port.unwrap())
    }

    /// Asks a supervisor how far its log goes, as the others do. Returns whether it answered in time.
    pub async fn asker(&self, member: usize) -> impl AsyncFn(Duration) -> bool + use<> {
        let credentials = Credentials::load(self.dir.path().join("keys")).unwrap();
        let bind = Endpoint::bind(([127, 0, 0, 1], 0).into(), credentials, Options::default());
        let (endpoint, _) = bind.await.unwrap();
        let Address { host, supervisor_port, .. } = &self.addresses[member];
        let address = format!("{host}:{supervisor_port}");
        // The first kind of question is for a report, whose first byte will do.
        async move |patience| endpoint.call::<u8>(&address, &0_u8, patience).await.is_ok()
    }

    pub fn is_joining(&self, member: usize) -> bool {
        self.disk(member).join("joining").exists()
    }

    pub fn has_started_etcd(&self, member: usize) -> bool {
        self.pid(member).is_some()
    }

    fn pid(&self, member: usize) -> Option<Pid> {
        Pid::from_raw(fs::read_to_string(self.disk(member).join("etcd.pid")).ok()?.parse().ok()?)
    }

    /// How its supervisor has set out to start etcd, each time since it was revived.
    pub fn admissions(&self, member: usize) -> Vec<String> {
        let log = fs::read_to_string(self.log_path(member)).unwrap();
        log.lines().filter_map(|line| Some(line.split_once("starting etcd: ")?.1.into())).collect()
    }

    /// Waits until the member answers a read that needs a quorum, which a learner refuses.
    pub async fn await_vote(&self, member: usize) {
        let alone = self.catalog_through(&[member]).await;
        crate::soon(async { while alone.leader().await.is_none() {} }).await;
        // On a busy disk etcd can be serving before its supervisor has noted its pid.
        until(|| self.has_started_etcd(member) && !self.is_joining(member)).await;
    }

    pub fn signal(&self, member: usize, signal: Signal) {
        kill_process(self.pid(member).unwrap(), signal).unwrap();
    }

    /// Copies the disk of a member that is paused or dead.
    pub fn take_image(&self, member: usize) -> PathBuf {
        let image = self.dir.path().join(format!("image-{member}"));
        let copied = Command::new("cp").arg("-a").arg(self.disk(member)).arg(&image).status();
        assert!(copied.unwrap().success());
        let _ = fs::remove_file(image.join("etcd.pid"));
        image
    }

    /// Gives a dead member an old disk, or an empty one.
    pub fn swap_disk(&self, member: usize, image: Option<PathBuf>) {
        fs::remove_dir_all(self.disk(member)).unwrap();
        if let Some(image) = image {
            fs::rename(image, self.disk(member)).unwrap();
        }
    }

    /// Ruins a dead member's database, and leaves its log as it was.
    pub fn corrupt(&self, member: usize) {
        fs::write(self.database(member), [0x55; 1 << 16]).unwrap();
    }

    /// Flips a bit wherever a member's database has these bytes, once it has them, or has had.
    pub async fn rot(&self, member: usize, bytes: &[u8]) {
        let rotten = [&[bytes[0] ^ 1], &bytes[1..]].concat();
        until(|| [bytes, &rotten].iter().any(|it| !self.places_of(member, it).is_empty())).await;
        self.signal(member, Signal::STOP);
        self.rot_while_dead(member, bytes);
        self.signal(member, Signal::CONT);
    }

    /// Flips a bit in a paused member's records of when `key` was last written.
    pub fn rot_revision(&self, member: usize, key: &str) {
        let file = fs::OpenOptions::new().write(true).open(self.database(member)).unwrap();
        let database = fs::read(self.database(member)).unwrap();
        // The record has the key, and then two tagged numbers: when it was made, and last written.
        let start = [&[0x0a, key.len() as u8], key.as_bytes(), &[0x10]].concat();
        for at in self.places_of(member, &start) {
            let made = at as usize + start.len();
            let written = made + database[made..].iter().position(|byte| *byte < 0x80).unwrap() + 2;
            file.write_all_at(&[database[written] ^ 0x40], written as u64).unwrap();
        }
    }

    /// Flips a high bit in a dead member's number for its last write, from which etcd counts on.
    pub fn rot_last_revision(&self, member: usize) {
        let file = fs::OpenOptions::new().write(true).open(self.database(member)).unwrap();
        let database = fs::read(self.database(member)).unwrap();
        // Each record follows eight bytes of revision, `_`, and eight of its place in the transaction.
        let starts = self.places_of(member, b"_\0\0\0\0\0\0\0").into_iter().map(|at| at - 8);
        let revision = |at: &u64| &database[*at as usize..][..8];
        let starts = Vec::from_iter(starts.filter(|at| revision(at).starts_with(&[0; 6])));
        let last = starts.iter().map(revision).max().unwrap();
        for at in starts.iter().filter(|at| revision(at) == last) {
            file.write_all_at(&[1], at + 4).unwrap();
        }
    }

    /// Returns how many bits it flipped.
    pub fn rot_while_dead(&self, member: usize, bytes: &[u8]) -> usize {
        let file = fs::OpenOptions::new().write(true).open(self.database(member)).unwrap();
        let places = self.places_of(member, bytes);
        places.iter().for_each(|&at| file.write_all_at(&[bytes[0] ^ 1], at).unwrap());
        places.len()
    }

    fn places_of(&self, member: usize, bytes: &[u8]) -> Vec<u64> {
        let database = fs::read(self.database(member)).unwrap();
        let windows = (0..).zip(database.windows(bytes.len()));
        windows.filter(|(_, it)| *it == bytes).map(|(at, _)| at).collect()
    }

    fn database(&self, member: usize) -> PathBuf {
        self.disk(member).join("data/member/snap/db")
    }

    /// As if its etcd had once failed to start.
    pub fn forbid_resuming(&self, member: usize) {
        fs::write(self.disk(member).join("joining"), "").unwrap();
    }

    pub fn was_found_damaged(&self, member: usize) -> bool {
        self.disk(member).join("damaged").exists()
    }

    pub fn thinks_itself_damaged(&self, member: usize) -> bool {
        self.has_logged(member, "database is damaged")
    }

    pub fn has_logged(&self, member: usize, text: &str) -> bool {
        fs::read_to_string(self.log_path(member)).unwrap().contains(text)
    }

    fn log_path(&self, member: usize) -> PathBuf {
        self.dir.path().join(format!("{member}.log"))
    }

    fn disk(&self, member: usize) -> PathBuf {
        self.dir.path().join(member.to_string())
    }
}
