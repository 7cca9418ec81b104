//! Strangers, silence and restarts.

use crate::bulk::{connect, exchange, noise};
use crate::{DEADLINE, Peer, relay::Relay};
use std::time::Duration;
use tidewater_model::{JobId, NodeId, TenantId};
use tidewater_transport::{
    Authority, Class, Endpoint, Error, Flow, Inbound, Invitation, Options, Role,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::spawn;
use tokio::time::{sleep, timeout};

/// Longer than any silence that is tolerated.
const A_LONG_WAIT: Duration = Duration::from_secs(5);

#[tokio::test]
async fn garbage_and_silent_strangers_are_dropped_and_harm_nobody() {
    let (a, b) = Peer::pair().await;
    let address = b.serve();
    let mut strangers = Vec::new();
    for n in 0..90 {
        let start: &[u8] = [&[][..], b"GET / HTTP/1.1\r\n", &[22, 3, 1, 0, 40]][n % 3];
        let mut stranger = TcpStream::connect(&address).await.unwrap();
        let _ = stranger.write_all(&[start, &noise(n / 3 * 7)].concat()).await;
        strangers.push(stranger);
    }

    assert_eq!(a.endpoint.call::<u64>(&address, &1_u64, DEADLINE).await.unwrap(), 2);

    for mut stranger in strangers {
        let _ = timeout(DEADLINE, stranger.read_to_end(&mut Vec::new())).await.unwrap();
    }
}

/// Two idle connections stand for handshakes that are slow: a member's, and then a stranger's.
#[tokio::test]
async fn a_flood_of_handshakes_displaces_only_its_own() {
    let (_, server) = Peer::pair().await;
    let dial = async |host| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        socket.connect(server.endpoint.local_addr()).await.unwrap()
    };
    let began = std::time::Instant::now();
    let (mut member, mut stranger, mut flood) = (dial(1).await, dial(2).await, Vec::new());
    for _ in 0..512 {
        flood.push(dial(2).await);
    }

    let _ = timeout(DEADLINE, stranger.read(&mut [0])).await.unwrap();
    let _ = timeout(DEADLINE, member.read(&mut [0])).await.unwrap();

    assert!(began.elapsed() >= A_LONG_WAIT, "the member's was closed before its deadline");
}

#[tokio::test]
async fn a_call_on_a_silent_connection_fails_early_and_the_next_one_redials() {
    let (a, b) = Peer::pair().await;
    let relay = Relay::to(&b.serve()).await;
    let call = async || a.endpoint.call::<u64>(&relay.address, &1_u64, DEADLINE).await;
    call().await.unwrap();

    relay.cut();

    assert!(matches!(call().await, Err(Error::Disconnected { .. })));
    assert_eq!(call().await.unwrap(), 2);
}

#[tokio::test]
async fn notices_alone_find_a_silent_connection_out() {
    let (a, mut b) = Peer::pair().await;
    let relay = Relay::to(&b.address).await;
    a.endpoint.send(&relay.address, &());
    b.next().await;

    relay.cut();

    let keep_sending = async {
        loop {
            a.endpoint.send(&relay.address, &());
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! { _ = b.next() => {}, _ = keep_sending => {} }
    assert_eq!(relay.connections(), 2);
}

#[tokio::test]
async fn a_slow_answer_is_waited_for_and_a_quiet_connection_is_kept() {
    let (a, mut b) = Peer::pair().await;
    let relay = Relay::to(&b.address).await;

    let (reply, ()) = tokio::join!(a.endpoint.call::<u8>(&relay.address, &(), DEADLINE), async {
        let Inbound::Call { responder, .. } = b.next().await else { panic!("not a call") };
        sleep(A_LONG_WAIT).await;
        responder.reply(&9_u8);
    });
    for _ in 0..2 {
        a.endpoint.send(&relay.address, &());
        b.next().await;
        sleep(A_LONG_WAIT / 2).await;
    }

    assert_eq!((reply.unwrap(), relay.connections()), (9, 1));
}

#[tokio::test]
async fn a_peer_that_restarts_on_its_port_is_reached_again() {
    let authority = Authority::generate().unwrap();
    let (a, b) = (Peer::controller(&authority).await, Peer::controller(&authority).await);
    let (address, listen) = (b.address.clone(), b.endpoint.local_addr());
    let call = async || a.endpoint.call::<u64>(&address, &1_u64, DEADLINE).await;

    drop(b);
    while !matches!(call().await, Err(Error::Unreachable { .. })) {}
    let own = authority.issue(Role::Controller, "b").unwrap();
    let (endpoint, incoming) = Endpoint::bind(listen, own, Options::default()).await.unwrap();
    Peer { endpoint, incoming, address: address.clone() }.serve();

    assert_eq!(call().await.unwrap(), 2);
}

#[tokio::test]
async fn nothing_reaches_a_peer_that_only_has_the_address_of_the_one_that_was_meant() {
    let authority = Authority::generate().unwrap();
    let named = Options { name: Some("b".into()), ..Options::default() };
    let a = Peer::controller(&authority).await;
    let b = Peer::new(&authority, Role::Node, named).await.serve();
    let nameless = Peer::controller(&authority).await.serve();

    assert_eq!(a.endpoint.call::<u64>(&format!("b@{b}"), &1_u64, DEADLINE).await.unwrap(), 2);
    for wrong in [format!("c@{b}"), b, format!("b@{nameless}")] {
        let refusal = a.endpoint.call::<u64>(&wrong, &1_u64, DEADLINE).await.unwrap_err();
        assert!(refusal.to_string().contains("now belongs to"), "{refusal}");
        let invitation =
            Invitation { job: JobId(1), from: NodeId(1), secret: Default::default(), memory: None };
        assert!(a.endpoint.invite(&wrong, invitation).await.is_err());
        let (endpoint, class) = (a.endpoint.clone(), Class::Move);
        let flow = Flow { tenant: TenantId::default(), weight: 1.0, class };
        assert!(endpoint.open(&wrong, flow).await.is_err());
    }
}

#[tokio::test]
async fn a_full_pool_closes_the_connection_that_was_used_longest_ago() {
    let authority = Authority::generate().unwrap();
    let options = Options { max_connections: 2, ..Options::default() };
    let a = Peer::new(&authority, Role::Controller, options).await;
    let mut relays = Vec::new();
    for _ in 0..3 {
        relays.push(Relay::to(&Peer::controller(&authority).await.serve()).await);
    }

    for peer in [0, 1, 0, 2, 0, 1] {
        a.endpoint.call::<u64>(&relays[peer].address, &1_u64, DEADLINE).await.unwrap();
    }

    assert_eq!(Vec::from_iter(relays.iter().map(Relay::connections)), [1, 2, 1]);
}

#[tokio::test]
async fn silence_fails_a_blocked_writer_and_reader_and_the_next_stream_works() {
    let authority = Authority::generate().unwrap();
    for link_bits_per_s in [None, Some(1_000_000_000)] {
        let options = Options { link_bits_per_s, ..Options::default() };
        let a = Peer::new(&authority, Role::Controller, options).await;
        let mut b = Peer::controller(&authority).await;
        let relay = Relay::to(&b.address).await;
        let (near, far) = connect(&a, &mut b, &relay.address).await;
        let ((mut writer, _near), (_far, mut reader)) = (near.split(), far.split());

        relay.cut();

        let writing = spawn(async move { while writer.write_all(&[0; 1 << 16]).await.is_ok() {} });
        let reading = spawn(async move {
            while reader.read(&mut [0; 1 << 16]).await? > 0 {}
            std::io::Result::Ok(())
        });
        timeout(DEADLINE, writing).await.unwrap().unwrap();
        assert!(timeout(DEADLINE, reading).await.unwrap().unwrap().is_err());
        connect(&a, &mut b, &relay.address).await;
    }
}

#[tokio::test]
async fn a_reader_that_is_merely_slow_fails_nothing() {
    let (a, mut b) = Peer::pair().await;
    let address = b.address.clone();
    let (near, far) = connect(&a, &mut b, &address).await;
    let near = spawn(exchange(near, noise(50 << 20)));

    sleep(A_LONG_WAIT).await;

    assert_eq!(spawn(exchange(far, Vec::new())).await.unwrap().len(), 50 << 20);
    near.await.unwrap();
}
