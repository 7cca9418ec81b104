//! A stranger, or a tenant with a valid token, who abuses the HTTPS API.

use super::Scene;
use crate::support::{TestCluster, launch, programs::behave, until};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use std::{
    collections::BTreeSet,
    fs,
    io::Write,
    net::TcpStream,
    sync::Arc,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};
use tidewater_client::{Client, Config, Launch};
use tidewater_model::api::CONTROLLER_NAME;

type Connection = StreamOwned<ClientConnection, TcpStream>;

/// More than a controller keeps open.
const FLOOD: usize = 5000;

/// Opens connections to the API, for as long as the controller completes their handshakes.
fn connections(cluster: &TestCluster) -> impl Iterator<Item = Connection> {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(cluster.config().ca.as_bytes()).unwrap()).unwrap();
    let tls =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let tls = Arc::new(tls.with_no_client_auth());
    let address = cluster.config().controllers[0].replace("https://", "");
    std::iter::from_fn(move || {
        let mut socket = TcpStream::connect(&address).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let name = CONTROLLER_NAME.try_into().unwrap();
        let mut session = ClientConnection::new(tls.clone(), name).unwrap();
        session.complete_io(&mut socket).ok()?;
        Some(StreamOwned::new(session, socket))
    })
}

fn begin_request(connection: &mut Connection, line: &str, token: &str, body_bytes: usize) {
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {body_bytes}");
    let head = format!("{line} HTTP/1.1\r\nHost: {CONTROLLER_NAME}\r\n{headers}\r\n\r\n");
    connection.write_all(head.as_bytes()).unwrap();
}

fn client_of(cluster: &TestCluster, tenant: &str) -> Client {
    let token = cluster.client().new_token(tenant).unwrap();
    Client::new(&Config { token, ..cluster.config().clone() }).unwrap()
}

#[test]
fn idle_strangers_lock_nobody_out() {
    let scene = Scene::start();
    let strangers = Vec::from_iter(connections(&scene.cluster).take(FLOOD));
    assert_eq!(strangers.len(), FLOOD, "the controller stopped accepting");
    scene.cluster.tidewater("nodes").ok();
    scene.assert_unharmed();
}

#[test]
fn a_tenant_whose_requests_never_end_locks_nobody_out() {
    let scene = Scene::with(1, "", |_| ());
    let token = scene.cluster.client().new_token("mallory").unwrap();
    let upload = |mut connection| {
        begin_request(&mut connection, &format!("PUT /v1/blobs/{:064}", 0), &token, 1000);
        connection
    };
    let uploads = Vec::from_iter(connections(&scene.cluster).take(FLOOD).map(upload));
    assert_eq!(uploads.len(), FLOOD, "the controller stopped accepting");
    let files = fs::read_dir(scene.cluster.dir_of("controller-0").join("blobs")).unwrap().count();
    assert!(files < 100, "{files} files are open");
    scene.cluster.tidewater("nodes").ok();
    scene.assert_unharmed();
}

#[test]
fn uploads_of_one_digest_at_once_stay_within_the_storage_limit() {
    let scene = Scene::with(1, "--max-storage 32MiB", |_| ());
    let token = scene.cluster.client().new_token("mallory").unwrap();
    let upload = |mut connection| {
        begin_request(&mut connection, &format!("PUT /v1/blobs/{:064}", 0), &token, 30 << 20);
        connection.write_all(&vec![7; 29 << 20]).unwrap();
        connection
    };
    let uploads = Vec::from_iter(connections(&scene.cluster).take(8).map(upload));
    let partial_bytes = || {
        let files = fs::read_dir(scene.cluster.dir_of("controller-0").join("blobs")).unwrap();
        let files =
            files.flatten().filter(|it| it.file_name().to_string_lossy().contains("partial"));
        files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum::<u64>()
    };
    assert!(partial_bytes() <= 32 << 20, "{} bytes are on the disk", partial_bytes());

    drop(uploads);
    let mallory = client_of(&scene.cluster, "mallory");
    until("the room is free again", || mallory.tenants().unwrap()[0].storage_bytes == 0);
    assert_eq!(partial_bytes(), 0);
}

#[test]
fn a_huge_program_is_checked_without_being_read_into_memory() {
    let scene = Scene::with(1, "", |_| ());
    let path = scene.cluster.path("huge");
    fs::File::create(&path).unwrap().set_len(400 << 20).unwrap();
    let refusal = client_of(&scene.cluster, "mallory").start(&Launch::new(path)).unwrap_err();
    assert!(refusal.to_string().contains("not an ELF"), "{refusal}");

    let pid = scene.cluster.pid("controller-0").unwrap();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_kib: u64 = peak.trim_end_matches("kB").trim().parse().unwrap();
    assert!(peak_kib < 200 << 10, "the controller grew to {peak_kib} KiB");
}

#[test]
fn no_request_to_move_lets_a_borrower_keep_the_owners_machines() {
    let cluster = TestCluster::with(6, |it| it.nodes.iter_mut().for_each(|node| node.cpus = 0.05));
    let [borrower, owner] = ["borrower", "owner"].map(|name| {
        cluster.tidewater(&format!("tenant add {name}")).ok();
        client_of(&cluster, name)
    });
    let job = borrower.start(&launch(&behave(), 48, &["spin"])).unwrap().id;
    let nodes = || BTreeSet::from_iter(cluster.running(job).into_iter().filter_map(|it| it.node));
    until("the borrower has every node", || nodes().len() == 6);

    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        // It asks to move nothing, and to put a thread on each node.
        for rank in 0..6 {
            let (borrower, done) = (borrower.with_patience(Duration::ZERO), &done);
            scope.spawn(move || {
                while !done.load(Relaxed) {
                    for threads in [vec![], vec![rank]] {
                        _ = borrower.move_threads(job, &format!("node-{rank}"), Some(threads));
                    }
                    thread::sleep(Duration::from_millis(50));
                }
            });
        }
        let _stop = SetOnDrop(&done);
        until("the borrower has got its way", || {
            let threads = cluster.running(job);
            (0..6).all(|rank| threads[rank].node == Some(format!("node-{rank}")))
        });
        owner.start(&launch(&behave(), 48, &["spin"])).unwrap();
        // Each look is at a new moment, so the machines are not just free by luck.
        let mut looks = 0;
        until("the borrower stays off the owner's machines", || {
            looks = if nodes().len() <= 4 { looks + 1 } else { 0 };
            looks == 100
        });
        cluster.client().cancel(job).unwrap();
    });
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
