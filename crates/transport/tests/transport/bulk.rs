//! Bulk streams between real endpoints.

use crate::{Peer, relay::Relay};
use std::time::{Duration, Instant};
use tidewater_model::TenantId;
use tidewater_transport::{Authority, BulkStream, Class, Flow, Inbound, Options, Role};
use tokio::spawn;

const FLOW: Flow = Flow { tenant: TenantId(1), weight: 1.0, class: Class::Move };

/// Both ends of a new stream from `a` to `b`, which `a` reaches at `address`.
pub async fn connect(a: &Peer, b: &mut Peer, address: &str) -> (BulkStream, BulkStream) {
    let near = a.endpoint.open(address, FLOW).await.unwrap();
    let Inbound::Stream(far) = b.next().await else { panic!("not a stream") };
    assert_eq!(far.flow(), FLOW);
    (near, far)
}

/// Sends `bytes` while it reads what the peer sends.
pub async fn exchange(stream: BulkStream, bytes: Vec<u8>) -> Vec<u8> {
    let (mut writer, mut reader) = stream.split();
    let writing = spawn(async move {
        writer.send(&bytes.len()).await.unwrap();
        for chunk in bytes.chunks(100_003) {
            writer.write_all(chunk).await.unwrap();
        }
        writer.finish().await.unwrap();
    });
    let mut received = vec![0; reader.recv().await.unwrap()];
    reader.read_exact(&mut received).await.unwrap();
    assert!(reader.at_end().await.unwrap());
    writing.await.unwrap();
    received
}

pub fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise
}

#[tokio::test]
async fn streams_carry_bytes_both_ways_at_once_on_one_connection_after_another() {
    carry_both_ways(None).await;
}

#[tokio::test]
async fn so_do_paced_streams() {
    carry_both_ways(Some(4_000_000_000)).await;
}

async fn carry_both_ways(link_bits_per_s: Option<u64>) {
    let (a, mut b) = pair_with_links(link_bits_per_s, link_bits_per_s).await;
    let address = b.address.clone();
    for bytes in [0, 1, 16_380, 16_384, 20 << 20, 5, 300_000] {
        let (near, far) = connect(&a, &mut b, &address).await;
        let (there, back) = (noise(bytes), noise(bytes));
        let (sent_there, sent_back) = (there.clone(), back.clone());

        let near = spawn(exchange(near, sent_there));
        let far = spawn(exchange(far, sent_back));

        assert!(far.await.unwrap() == there && near.await.unwrap() == back);
    }
}

#[tokio::test]
async fn an_abort_wakes_waiting_tasks_at_both_ends() {
    let (a, mut b) = Peer::pair().await;
    let address = b.address.clone();
    let (near, far) = connect(&a, &mut b, &address).await;
    let abort = near.abort_handle();
    let wait = async |stream: BulkStream| {
        let (_writer, mut reader) = stream.split();
        reader.recv::<u64>().await
    };
    let (near, far) = (spawn(wait(near)), spawn(wait(far)));

    tokio::task::yield_now().await;
    abort.abort();

    assert!(near.await.unwrap().is_err() && far.await.unwrap().is_err());
}

async fn pair_with_links(a: Option<u64>, b: Option<u64>) -> (Peer, Peer) {
    let authority = Authority::generate().unwrap();
    let peer = async |link_bits_per_s| {
        Peer::new(&authority, Role::Controller, Options { link_bits_per_s, ..Options::default() })
            .await
    };
    (peer(a).await, peer(b).await)
}

/// A slow machine can only make this pass more easily. The benchmark shows that links are filled.
#[tokio::test]
async fn streams_together_never_outrun_the_link_at_either_end() {
    const LINK: Option<u64> = Some(80_000_000);
    for (near_link, far_link) in [(LINK, None), (None, LINK)] {
        let (a, mut b) = pair_with_links(near_link, far_link).await;
        let (address, began, mut ends) = (b.address.clone(), Instant::now(), Vec::new());

        for _ in 0..4 {
            let (near, far) = connect(&a, &mut b, &address).await;
            ends.push(spawn(exchange(near, noise(2_500_000))));
            ends.push(spawn(exchange(far, Vec::new())));
        }
        futures::future::try_join_all(ends).await.unwrap();

        // Loopback's packets are huge, and TCP sends its first ten unpaced.
        assert!(began.elapsed() > Duration::from_millis(700), "{:?}", began.elapsed());
    }
}

#[tokio::test]
async fn finished_streams_leave_their_connection_to_be_used_again() {
    let (a, mut b) = Peer::pair().await;
    let relay = Relay::to(&b.address).await;

    for _ in 0..20 {
        let (near, far) = connect(&a, &mut b, &relay.address).await;
        let far = spawn(exchange(far, noise(10)));
        spawn(exchange(near, noise(10))).await.unwrap();
        far.await.unwrap();
    }

    assert_eq!(relay.connections(), 2, "the tether, and one for bulk");
}

#[tokio::test]
async fn a_writer_that_is_dropped_is_not_mistaken_for_one_that_finished() {
    let (a, mut b) = Peer::pair().await;
    let address = b.address.clone();
    let (near, far) = connect(&a, &mut b, &address).await;
    let ((mut writer, _reader), (_writer, mut reader)) = (near.split(), far.split());

    writer.send(&7_u8).await.unwrap();
    writer.flush().await.unwrap();
    drop(writer);

    assert_eq!(reader.recv::<u8>().await.unwrap(), 7);
    assert!(reader.at_end().await.is_err());
}
