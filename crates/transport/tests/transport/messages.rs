//! Notices and calls between real endpoints.

use crate::{DEADLINE, Peer};
use bytes::Bytes;
use tidewater_transport::{Authority, Endpoint, Error, Inbound, Options, Role, decode};

#[tokio::test]
async fn notices_of_any_size_arrive_in_order_with_their_senders_role() {
    let authority = Authority::generate().unwrap();
    let controller = Peer::new(&authority, Role::Controller, Options::default()).await;
    let mut other = Peer::controller(&authority).await;
    let notices: Vec<_> = (0..300).map(|n| Bytes::from(vec![n as u8; n * n])).collect();

    notices.iter().for_each(|notice| controller.endpoint.send(&other.address, notice));

    for notice in notices {
        let Inbound::Notice { peer, bytes } = other.next().await else { panic!("not a notice") };
        assert_eq!((peer.role, decode::<Bytes>(&bytes).unwrap()), (Role::Controller, notice));
    }
}

#[tokio::test]
async fn each_of_many_calls_gets_its_own_reply() {
    let (a, b) = Peer::pair().await;
    let (b, a) = (&b.serve(), &a.endpoint);

    let calls = (0..500_u64).map(async |n| a.call::<u64>(b, &n, DEADLINE).await.unwrap());

    assert_eq!(futures::future::join_all(calls).await, Vec::from_iter(1..=500));
}

#[tokio::test]
async fn a_call_overtakes_queued_notices_and_fails_at_once_if_dropped() {
    let authority = Authority::generate().unwrap();
    let a = Peer::new(&authority, Role::Node, Options::default()).await;
    let mut b = Peer::controller(&authority).await;
    let address = b.address.clone();
    a.endpoint.send(&address, &Bytes::from(vec![0; 8 << 20]));

    let (outcome, ()) = tokio::join!(a.endpoint.call::<()>(&address, &(), DEADLINE), async {
        assert!(matches!(b.next().await, Inbound::Call { peer, .. } if peer.role == Role::Node));
    });

    assert!(matches!(outcome, Err(Error::Unanswered { .. })), "{outcome:?}");
}

#[tokio::test]
async fn a_nodes_key_cannot_answer_at_a_controllers_address() {
    let authority = Authority::generate().unwrap();
    let impostor = Peer::new(&authority, Role::Node, Options::default()).await.serve();
    let dialler = Peer::controller(&authority).await;

    let refusal = dialler.endpoint.call::<u64>(&impostor, &1_u64, DEADLINE).await.unwrap_err();

    assert!(refusal.to_string().contains("not to a controller"), "{refusal}");
}

#[tokio::test]
async fn only_a_nodes_own_key_can_answer_under_its_name() {
    let authority = Authority::generate().unwrap();
    let dialler = Peer::controller(&authority).await;
    for (role, name) in [(Role::Node, "a"), (Role::Node, "B"), (Role::Controller, "b")] {
        let (key, listen) = (authority.issue(role, name).unwrap(), ([127, 0, 0, 1], 0).into());
        let posing = Options { name: Some("b".into()), ..Options::default() };
        let (endpoint, incoming) = Endpoint::bind(listen, key, posing).await.unwrap();
        let address = format!("b@{}", endpoint.local_addr());
        let impostor = Peer { endpoint, incoming, address }.serve();

        let refusal = dialler.endpoint.call::<u64>(&impostor, &1_u64, DEADLINE).await.unwrap_err();

        assert!(refusal.to_string().contains("now belongs to"), "{refusal}");
    }
}

#[tokio::test]
async fn a_member_of_another_cluster_is_refused() {
    let ((ours, _), (theirs, _)) = (Peer::pair().await, Peer::pair().await);

    let outcome = theirs.endpoint.call::<u64>(&ours.serve(), &1_u64, DEADLINE).await;

    let text = outcome.unwrap_err().to_string();
    assert!(text.contains("certificate"), "{text}");
}
