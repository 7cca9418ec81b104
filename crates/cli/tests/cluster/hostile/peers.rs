//! What can be done from the network, with the wrong certificate.

use super::Scene;
use crate::support::{eventually, until};
use std::{fs, time::Duration};
use tidewater_model::{
    Behaviour, CpuNeed, Digest, Epoch, Job, JobSpec, NodeId, PageSet, SessionId, TenantId,
    ThreadId, ThreadKey,
};
use tidewater_node::streams::{Committed, Deposit};
use tidewater_node::streams::{Effects, Offer, OfferId, Opening, Receipt, Release, Shipment};
use tidewater_protocol::chain::{Append, Refusal, Save, Stamp, Summary};
use tidewater_protocol::wire::peer::{Notice, Reply, Request};
use tidewater_protocol::{durability::History, entry::Seat};
use tidewater_transport::{Authority, BulkReader, BulkWriter, Class, Endpoint, Flow};
use tidewater_transport::{Incoming, Options, Role};
use tokio::runtime::Runtime;

/// Somebody with the key of a node of this name, who speaks to `node-0`.
struct Thief {
    endpoint: Endpoint,
    node: String,
    _incoming: Incoming,
    runtime: Runtime,
}

impl Thief {
    fn new(scene: &Scene, name: &str) -> Self {
        let authority = Authority::load(scene.cluster.layout().dir.join("keys/authority")).unwrap();
        let credentials = authority.issue(Role::Node, name).unwrap();
        let runtime = Runtime::new().unwrap();
        let bound = Endpoint::bind(([127, 0, 0, 1], 0).into(), credentials, Options::default());
        let (endpoint, _incoming) = runtime.block_on(bound).unwrap();
        let nodes = scene.cluster.client().nodes().unwrap();
        let address = &nodes.iter().find(|node| node.name == "node-0").unwrap().address;
        Self { endpoint, node: format!("node-0@{address}"), _incoming, runtime }
    }

    fn notify(&self, notice: &Notice) {
        let _inside = self.runtime.enter();
        self.endpoint.send(&self.node, notice);
    }

    /// Offers a thread of the bystander's, whose job `node-0` must have already.
    fn offer(
        &self,
        scene: &Scene,
        from: NodeId,
        to: Seat,
        offer: Offer,
    ) -> (BulkWriter, BulkReader) {
        let spec = JobSpec {
            name: String::new(),
            program: Digest([0; 32]),
            args: [].into(),
            env: [].into(),
            inputs: [].into(),
            ranks: 2,
            memory_cap_bytes: None,
            checkpoint_every: None,
            recovery: None,
            has_remote_inputs: false,
            cpus: 1,
            publishes: false,
        };
        let (id, tenant) = (scene.bystander, TenantId::default());
        let cpu = CpuNeed::Kind(tidewater_worker::probe().cpu.kind);
        let job = Job {
            id,
            tenant,
            spec,
            seed: [0; 32],
            cpu,
            birth_bytes: 1,
            home_bytes: 1,
            behaviour: Behaviour::CURRENT,
            task: None,
            machine_bytes: None,
            storage_bytes: None,
            reserved_bytes: 0,
        };
        let flow = Flow { tenant, weight: 1.0, class: Class::Move };
        let (mut writer, reader) =
            self.runtime.block_on(self.endpoint.open(&self.node, flow)).unwrap().split();
        self.runtime.block_on(writer.send(&Opening::Move { job: job.into(), from, to })).unwrap();
        self.runtime.block_on(writer.send(&Shipment::Offer(offer))).unwrap();
        self.runtime.block_on(writer.flush()).unwrap();
        (writer, reader)
    }
}

fn empty_offer(id: OfferId, charge_bytes: u64) -> Offer {
    let (extents, mail_bytes, unchanged) = Default::default();
    Offer {
        id,
        extents,
        charge_bytes,
        mail_bytes,
        history: History::newborn(id.epoch),
        unchanged,
        huge: Default::default(),
        urgency: tidewater_protocol::migration::Urgency::Requested,
    }
}

fn empty_release(id: OfferId) -> Release {
    let effects = Effects {
        is_planned: false,
        history: History::newborn(id.epoch),
        unsaved: PageSet::default(),
        checkpoint_age: Duration::ZERO,
        since_restore: None,
        charge_bytes: 0,
        peak: Default::default(),
        replay: None,
        tickets: 0,
    };
    let (record, present, missing, largest_bytes, sent_bytes, frozen_at, frozen_for) =
        Default::default();
    Release {
        record,
        present,
        missing,
        effects,
        mappings: 0,
        largest_bytes,
        sent_bytes,
        frozen_at,
        frozen_for,
    }
}

#[tokio::test]
async fn a_node_obeys_only_its_own_clusters_controllers() {
    let scene = Scene::start();
    let node = scene.cluster.client().nodes().unwrap().remove(0);
    let node = format!("{}@{}", node.name, node.address);
    let ours = Authority::load(scene.cluster.layout().dir.join("keys/authority")).unwrap();
    let answers = async |authority: &Authority, role, request| {
        let credentials = authority.issue(role, "visitor").unwrap();
        let bound = Endpoint::bind(([127, 0, 0, 1], 0).into(), credentials, Options::default());
        let (endpoint, _incoming) = bound.await.unwrap();
        endpoint.call::<Reply>(&node, &request, Duration::from_secs(30)).await.is_ok()
    };
    let (inspect, seal) =
        (|| Request::Inspect(scene.bystander), || Request::Seal(Vec::new(), Default::default()));

    assert!(answers(&ours, Role::Controller, inspect()).await);
    assert!(answers(&ours, Role::Node, seal()).await);
    assert!(!answers(&ours, Role::Node, inspect()).await);
    assert!(!answers(&ours, Role::Controller, seal()).await);
    assert!(!answers(&Authority::generate().unwrap(), Role::Controller, inspect()).await);
    scene.assert_unharmed();
}

/// The API does not show nodes' ids, so each of the two is tried.
#[test]
fn a_node_can_offer_a_thread_only_under_its_own_id() {
    let scene = Scene::with(2, "", |_| ());
    let thief = Thief::new(&scene, "node-0");
    // Only an offer that is considered is refused with a reason.
    let is_considered = |from| {
        let to = Seat { node: NodeId(1), session: SessionId(1) };
        let offer = empty_offer(OfferId { thread: ThreadId(0), epoch: Epoch(2) }, 1 << 50);
        let (_writer, mut reader) = thief.offer(&scene, NodeId(from), to, offer);
        matches!(thief.runtime.block_on(reader.recv()).unwrap(), Receipt::Refused(_, Some(_)))
    };

    until("its own offer is considered", || is_considered(1) || is_considered(2));
    assert_ne!(is_considered(1), is_considered(2));
    scene.assert_unharmed();
}

/// The thief has node-0's key, and offers that node a thread of node-1's. Its release waits there until
/// node-1 begins a true move. Without the check it wins most such races, and with it none.
#[test]
fn only_a_threads_owner_can_release_it() {
    let scene = Scene::with(2, "", |_| ());
    let (client, job) = (scene.cluster.client(), scene.bystander);
    let send = |rank, node| client.move_threads(job, node, Some(vec![rank])).unwrap();
    let nodes = client.nodes().unwrap();
    let session = nodes.iter().find(|node| node.name == "node-0").unwrap().session.unwrap();
    let thief = Thief::new(&scene, "node-0");
    for _ in 0..8 {
        send(0, "node-0");
        let (id, mut writer, mut reader) = eventually("its offer is accepted", || {
            send(1, "node-1");
            let threads = scene.cluster.running(job);
            let epoch = Epoch(threads.iter().find(|thread| thread.id == 1).unwrap().epoch);
            let id = OfferId { thread: ThreadId(1), epoch };
            [NodeId(1), NodeId(2)].into_iter().find_map(|node| {
                let to = Seat { node, session: SessionId(session) };
                let (writer, mut reader) = thief.offer(&scene, node, to, empty_offer(id, 0));
                let is_accepted = matches!(
                    thief.runtime.block_on(reader.recv()).unwrap(),
                    Receipt::Accepted { .. }
                );
                is_accepted.then_some((id, writer, reader))
            })
        });
        thief
            .runtime
            .block_on(writer.send(&Shipment::Release(id, empty_release(id).into())))
            .unwrap();
        thief.runtime.block_on(writer.flush()).unwrap();

        send(1, "node-0");

        assert!(
            matches!(thief.runtime.block_on(reader.recv()).unwrap(), Receipt::Refused(..)),
            "it landed"
        );
    }
    scene.assert_unharmed();
}

#[test]
fn a_notice_that_names_another_node_as_its_sender_is_ignored() {
    let scene = Scene::start();
    let (thief, node) = (Thief::new(&scene, "visitor"), NodeId(1));
    let key = ThreadKey { job: scene.bystander, thread: ThreadId(0) };
    let ignored = || {
        let log = fs::read_to_string(scene.cluster.log_of("node-0")).unwrap();
        log.matches("visitor poses as another node").count()
    };
    for notice in [
        Notice::Holding { holder: node, sound: Vec::new(), corrupt: vec![key] },
        Notice::Misdirected { key, wrong: node, better: None },
        Notice::Mail { job: key.job, origin: node, hops: 0, packets: Vec::new() },
    ] {
        let before = ignored();
        thief.notify(&notice);
        until("the node has ignored it", || ignored() > before);
    }
    scene.assert_unharmed();
}

#[test]
fn a_nodes_key_can_neither_read_nor_destroy_a_checkpoint_that_is_not_its_own() {
    let scene = Scene::start();
    let key = ThreadKey { job: scene.bystander, thread: ThreadId(0) };
    until("it is saved", || scene.cluster.running(key.job)[0].checkpoint_age_s.is_some());
    let thief = Thief::new(&scene, "visitor");
    let ask = |request: Request| {
        let call = thief.endpoint.call(&thief.node, &request, Duration::from_secs(30));
        thief.runtime.block_on(call).unwrap()
    };
    let open = |opening: Opening| {
        let flow = Flow { tenant: TenantId::default(), weight: 1.0, class: Class::Recovery };
        let (mut writer, reader) =
            thief.runtime.block_on(thief.endpoint.open(&thief.node, flow)).unwrap().split();
        thief.runtime.block_on(writer.send(&opening)).unwrap();
        thief.runtime.block_on(writer.flush()).unwrap();
        (writer, reader)
    };
    let (epoch, last) = (Epoch(scene.cluster.running(key.job)[0].epoch), Stamp::LAST.lineage);

    let Reply::Sealed(holder, chains) =
        ask(Request::Seal(vec![(key, epoch, None), (key, last, None)], Default::default()))
    else {
        panic!("a seal is answered")
    };
    assert!(chains.iter().all(|it| *it == Err(Refusal::Fenced)), "it was shown {chains:?}");

    let (mut writer, mut reader) =
        open(Opening::Save { holder, tenant: TenantId(0), keys: vec![key] });
    let stamp = thief
        .runtime
        .block_on(reader.recv::<Result<Vec<Option<Stamp>>, Refusal>>())
        .unwrap()
        .unwrap()[0]
        .unwrap();
    let save = Save { epoch: last, stamp: Stamp::LAST, base: None, log_from: 0, keep: None };
    let finish =
        Deposit::Finish { record: "forged".into(), present: PageSet::default(), log_from: 0 };
    for deposit in [Deposit::Begin(key, save), finish, Deposit::Commit(Default::default())] {
        thief.runtime.block_on(writer.send(&deposit)).unwrap();
        thief.runtime.block_on(writer.flush()).unwrap();
    }
    assert_eq!(
        thief.runtime.block_on(reader.recv::<Committed>()).unwrap(),
        [(key, Err(Refusal::Fenced))]
    );

    let rebirth =
        Append { epoch: last, lineage: last, since_birth: true, from: 0, bytes: "x".into() };
    let answer = ask(Request::Append(holder, vec![(key, rebirth)], Default::default()));
    assert!(matches!(answer, Reply::Appended(answers) if answers == [Err(Refusal::Fenced)]));

    let log = Summary { stamp, log: 0..0 };
    for opening in [Opening::Fetch(vec![(key, stamp)]), Opening::FetchLogs(vec![(key, log)])] {
        let (_writer, mut reader) = open(opening);
        assert!(thief.runtime.block_on(reader.recv::<Option<()>>()).is_err(), "it was answered");
    }

    thief.notify(&Notice::Forget(vec![(key, Stamp::LAST)]));
    std::thread::sleep(Duration::from_secs(1));
    let (_writer, mut reader) =
        open(Opening::Save { holder, tenant: TenantId(0), keys: vec![key] });
    let stamps = thief
        .runtime
        .block_on(reader.recv::<Result<Vec<Option<Stamp>>, Refusal>>())
        .unwrap()
        .unwrap();
    assert!(stamps[0] >= Some(stamp), "it destroyed the checkpoint");
    scene.assert_unharmed();
}
