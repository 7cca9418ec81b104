//! What can be done from the network, with the wrong certificate.

use super::Scene;
use std::time::Duration;
use tidewater_protocol::wire::peer::{Reply, Request};
use tidewater_transport::{Authority, Endpoint, Options, Role};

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
    let (inspect, seal) = (|| Request::Inspect(scene.bystander), || Request::Seal(Vec::new()));

    assert!(answers(&ours, Role::Controller, inspect()).await);
    assert!(answers(&ours, Role::Node, seal()).await);
    assert!(!answers(&ours, Role::Node, inspect()).await);
    assert!(!answers(&ours, Role::Controller, seal()).await);
    assert!(!answers(&Authority::generate().unwrap(), Role::Controller, inspect()).await);
    scene.assert_unharmed();
}
