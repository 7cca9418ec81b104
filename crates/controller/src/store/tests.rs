//! Stores on several controllers, some of which stop or lose their disks.

use super::disk::GARBAGE_AFTER_SWEEPS;
use super::*;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tempfile::TempDir;
use tidewater_transport::{Authority, Inbound, Options, Role, decode};

/// A store on a real port, which can be told to drop every call.
struct Peer {
    store: Arc<Store>,
    down: Arc<AtomicBool>,
    _dir: TempDir,
}

async fn three_peers() -> [Peer; 3] {
    three_peers_listing(false).await
}

async fn three_peers_listing(themselves: bool) -> [Peer; 3] {
    let credentials = Authority::generate().unwrap().issue(Role::Controller, "any").unwrap();
    let bind =
        || Endpoint::bind(([127, 0, 0, 1], 0).into(), credentials.clone(), Options::default());
    let bound = [bind().await.unwrap(), bind().await.unwrap(), bind().await.unwrap()];
    let addresses = bound.each_ref().map(|(endpoint, _)| endpoint.local_addr().to_string());
    bound.map(|(endpoint, mut incoming)| {
        let (dir, address) = (TempDir::new().unwrap(), endpoint.local_addr().to_string());
        let others =
            addresses.iter().filter(|other| themselves || **other != address).cloned().collect();
        let store =
            Arc::new(Store::open(dir.path(), endpoint, address, Others::new(others, 2)).unwrap());
        let peer = Peer { store: store.clone(), down: Arc::default(), _dir: dir };
        let down = peer.down.clone();
        tokio::spawn(async move {
            while let Some(Inbound::Call { bytes, responder, .. }) = incoming.recv().await {
                let store = store.clone();
                if !down.load(SeqCst) {
                    let Ok(crate::peers::Request::Store(asker, request)) = decode(&bytes) else {
                        panic!("stores ask only for the store")
                    };
                    tokio::spawn(
                        async move { responder.reply(&store.answer(asker, request).await) },
                    );
                }
            }
        });
        peer
    })
}

fn append(store: &Store, segment: Segment, payloads: &[&[u8]]) -> Segment {
    let mut bytes = Vec::new();
    payloads.iter().for_each(|payload| frames::encode(&mut bytes, segment.len, payload));
    store.extend(segment, &bytes).unwrap()
}

async fn contents(store: &Store, segment: Segment) -> io::Result<Vec<u8>> {
    let (mut all, mut at) = (Vec::new(), 0);
    while at < segment.len {
        let frames = store.read(segment, at, PIECE_BYTES).await?;
        frames.payloads().for_each(|(_, payload)| all.extend(payload));
        at = frames.end();
    }
    Ok(all)
}

fn upload(store: &Store, bytes: &[u8]) -> Digest {
    let digest = Digest(*blake3::hash(bytes).as_bytes());
    let mut writer = store.blobs().writer(digest).unwrap();
    writer.write_all(bytes).unwrap();
    writer.finish().unwrap();
    digest
}

const EMPTY: Segment = Segment { id: 1, len: 0 };

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_secured_without_a_majority_and_what_was_outlives_its_writer() {
    let [a, b, c] = three_peers().await;
    let big = Vec::from_iter((0..3 * PIECE_BYTES).map(|n| (n % 251) as u8));
    let segment = append(&a.store, EMPTY, &Vec::from_iter(big.chunks(PIECE_BYTES)));
    let digest = upload(&a.store, &big);
    for item in [Item::Output(segment), Item::Blob(digest)] {
        [&b, &c].iter().for_each(|peer| peer.down.store(true, SeqCst));
        assert!(a.store.secure(item).await.is_err());
        b.down.store(false, SeqCst);
        a.store.secure(item).await.unwrap();
    }
    a.down.store(true, SeqCst);
    assert_eq!(contents(&c.store, segment).await.unwrap(), big);
    c.store.hold(Item::Blob(digest)).await.unwrap();
    assert_eq!(c.store.serve_blob(digest, 0, u32::MAX).unwrap().0, big);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_reaches_itself_counts_its_disk_once() {
    let [a, b, c] = three_peers_listing(true).await;
    let item = Item::Blob(upload(&a.store, b"bytes"));
    [&b, &c].iter().for_each(|peer| peer.down.store(true, SeqCst));
    assert!(a.store.secure(item).await.is_err());
    assert_eq!(a.store.survey(vec![item], PIECE_PATIENCE).await.controllers, 3);
    b.down.store(false, SeqCst);
    a.store.secure(item).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_is_not_served_while_the_holders_of_the_rest_are_down() {
    let [a, b, c] = three_peers().await;
    let old = append(&a.store, EMPTY, &[b"old "]);
    c.store.hold(Item::Output(old)).await.unwrap();
    let new = append(&a.store, old, &[b"new"]);
    b.store.hold(Item::Output(new)).await.unwrap();

    [&a, &b].iter().for_each(|peer| peer.down.store(true, SeqCst));
    assert_eq!(contents(&c.store, new).await.unwrap_err().kind(), ErrorKind::NotFound);
    b.down.store(false, SeqCst);
    assert_eq!(contents(&c.store, new).await.unwrap(), b"old new");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotten_copy_is_mended_and_never_passed_on() {
    let [a, b, c] = three_peers().await;
    let segment = append(&a.store, EMPTY, &[b"first ", b"second"]);
    a.store.sweep(Some(&b.store.address), vec![Item::Output(segment)], Vec::new()).await;
    let mut file = fs::read(a.store.disk.path(segment.id)).unwrap();
    *file.last_mut().unwrap() ^= 1;
    fs::write(a.store.disk.path(segment.id), file).unwrap();

    assert_eq!(contents(&c.store, segment).await.unwrap(), b"first second");
    assert_eq!(contents(&a.store, segment).await.unwrap(), b"first second");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_takes_no_more_counts_for_nothing() {
    let [a, b, c] = three_peers().await;
    for peer in [&b, &c] {
        std::os::unix::fs::symlink("/dev/full", peer.store.disk.path(EMPTY.id)).unwrap();
    }
    let segment = append(&a.store, EMPTY, &[b"output"]);
    assert!(a.store.secure(Item::Output(segment)).await.is_err());
    fs::remove_file(b.store.disk.path(EMPTY.id)).unwrap();
    a.store.secure(Item::Output(segment)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn only_what_nobody_has_wanted_for_many_sweeps_is_removed() {
    let [Peer { store, _dir, .. }, ..] = three_peers().await;
    let (wanted, unwanted) = (upload(&store, b"wanted"), upload(&store, b"unwanted"));
    let orphan = append(&store, EMPTY, &[b"never confirmed"]);
    for _ in 0..=GARBAGE_AFTER_SWEEPS {
        assert!(store.has_blob(unwanted));
        store.sweep(None, vec![Item::Blob(wanted)], Vec::new()).await;
    }
    assert!(store.has_blob(wanted) && !store.has_blob(unwanted));
    assert!(!store.disk.path(orphan.id).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn output_that_an_old_catalog_has_never_named_is_not_garbage() {
    let [Peer { store, _dir, .. }, ..] = three_peers().await;
    fs::write(store.disk.path(EMPTY.id), b"from before this process started").unwrap();
    for _ in 0..=2 * GARBAGE_AFTER_SWEEPS {
        store.sweep(None, Vec::new(), Vec::new()).await;
    }
    assert!(store.disk.path(EMPTY.id).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_item_is_lost_only_once_every_controller_has_said_that_it_lacks_it() {
    let [a, b, c] = three_peers().await;
    let segment = append(&a.store, EMPTY, &[b"output"]);
    let item = Item::Output(segment);
    let standing = async || a.store.survey(vec![item], PIECE_PATIENCE).await.standing(item);
    assert_eq!(standing().await, Standing::AtRisk);
    b.store.hold(item).await.unwrap();
    assert_eq!(standing().await, Standing::Safe);

    for peer in [&a, &b] {
        fs::remove_file(peer.store.disk.path(segment.id)).unwrap();
    }
    c.down.store(true, SeqCst);
    assert_eq!(standing().await, Standing::AtRisk);
    assert!(!is_lost(&contents(&a.store, segment).await.unwrap_err()));
    c.down.store(false, SeqCst);
    assert_eq!(standing().await, Standing::Lost);
    assert!(is_lost(&contents(&a.store, segment).await.unwrap_err()));
}

#[tokio::test(flavor = "multi_thread")]
async fn rot_in_a_copy_that_nobody_reads_is_found_and_mended() {
    let [a, b, _] = three_peers().await;
    let segment = append(&a.store, EMPTY, &[b"first ", b"second"]);
    let sweep = async || {
        a.store.sweep(Some(&b.store.address), vec![Item::Output(segment)], Vec::new()).await
    };
    sweep().await;
    let path = b.store.disk.path(segment.id);
    let sound = fs::read(&path).unwrap();
    fs::write(&path, [&sound[..sound.len() - 1], b"?"].concat()).unwrap();
    sweep().await;
    sweep().await;
    assert_eq!(fs::read(&path).unwrap(), sound);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offset_inside_a_frame_is_refused_and_casts_no_doubt_on_the_file() {
    let [Peer { store, _dir, .. }, ..] = three_peers().await;
    let payload = vec![0; 300_000];
    let segment = append(&store, EMPTY, &[payload.as_slice(); 12]);
    let frame_bytes = segment.len / 12;
    for offset in (0..12).flat_map(|nth| [1, 20, frame_bytes - 1].map(|it| nth * frame_bytes + it))
    {
        let refusal = store.read(segment, offset, PIECE_BYTES).await.err().unwrap();
        assert_eq!(refusal.kind(), ErrorKind::InvalidInput);
        assert_eq!(store.disk.replica(Item::Output(segment)), survey::Replica::Whole);
    }
}

#[test]
fn what_a_failed_sync_left_in_the_cache_is_never_counted_as_a_copy() {
    let dir = TempDir::new().unwrap();
    let mut disk = Disk::open(dir.path()).unwrap();
    let mut len = 0;
    for payload in [b"first ", b"second"] {
        let mut bytes = Vec::new();
        frames::encode(&mut bytes, len, payload);
        disk.sync = |_| Err(io::Error::other("the disk failed"));
        assert!(disk.extend(EMPTY.id, len, &bytes).is_err());
        disk.sync = fs::File::sync_data;
        assert_eq!(disk.segment_bytes(EMPTY.id).unwrap(), len);
        assert_eq!(Disk::open(dir.path()).unwrap().segment_bytes(EMPTY.id).unwrap(), len);
        disk.extend(EMPTY.id, len, &bytes).unwrap();
        len += bytes.len() as u64;
    }
}

fn draft_of(bytes: &[u8]) -> DraftKey {
    let digest = Digest(*blake3::hash(bytes).as_bytes());
    DraftKey { owner: None, digest, declared_bytes: Some(bytes.len() as u64) }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fast_upload_overtakes_a_slow_one_and_one_that_broke_off_in_a_single_file() {
    let ([peer, ..], key) = (three_peers().await, draft_of(b"abcdef"));
    let [mut slow, mut broken, mut fast] = [key; 3].map(|key| peer.store.draft_writer(key, 0));
    slow.write_all(b"ab").unwrap();
    broken.write_all(b"abc").unwrap();
    drop(broken);
    fast.write_all(b"abcdef").unwrap();
    let path = peer.store.blobs().path(key.digest);
    assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1);
    fast.finish().unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"abcdef");

    slow.write_all(b"cdef").unwrap();
    slow.finish().unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"abcdef");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_is_not_blamed_for_anothers_wrong_bytes_and_can_be_repeated() {
    let ([peer, ..], key) = (three_peers().await, draft_of(b"abcdef"));
    let [mut wrong, mut right, mut again] = [key; 3].map(|key| peer.store.draft_writer(key, 0));
    wrong.write_all(b"xy").unwrap();
    right.write_all(b"abcdef").unwrap();
    assert_eq!(right.finish().unwrap_err().kind(), io::ErrorKind::Other);
    assert!(wrong.write_all(b"z").is_err() && !peer.store.blobs().path(key.digest).exists());

    again.write_all(b"abcdef").unwrap();
    again.finish().unwrap();
    assert!(peer.store.has_sound_blob(key.digest).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_torn_sector_costs_a_lone_controller_only_the_append_that_was_under_way() {
    let [peer, ..] = three_peers().await;
    for (lines, is_spare_torn) in (1..12).flat_map(|lines| [(lines, false), (lines, true)]) {
        let dir = TempDir::new().unwrap();
        let open = || {
            Store::open(
                dir.path(),
                peer.store.endpoint.clone(),
                String::new(),
                Others::new(Vec::new(), 0),
            )
        };
        let (store, line) = (open().unwrap(), [7; 1012]);
        let confirmed = (0..lines).fold(EMPTY, |segment, _| append(&store, segment, &[&line]));
        let (path, at) = match is_spare_torn {
            true => (store.disk.tails.path(EMPTY.id), 0),
            false => (store.disk.path(EMPTY.id), confirmed.len / 4096 * 4096),
        };
        let file = fs::File::options().write(true).open(path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &[0xa5; 4096], at).unwrap();

        let store = open().unwrap();
        assert_eq!(contents(&store, confirmed).await.unwrap(), line.repeat(lines));
        store.delete_output(None, &[EMPTY.id]).await.unwrap();
        assert!(!store.disk.tails.path(EMPTY.id).exists());
    }
}
