//! A real S3 server is tried in `tests/cases/stores`.

use super::*;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::{fs, os::unix::fs::symlink, path::Path};
use tidewater_model::objects::{Credentials, S3Config};

/// Only the folder `ours` is allowed.
fn shared(dir: &Path, path: &str) -> Result<Location> {
    fs::create_dir_all(dir.join("ours")).unwrap();
    let allowed = vec![format!("file://{}/ours", dir.display()).parse().unwrap()];
    let url = format!("file://{}/{path}", dir.display()).parse().unwrap();
    Location::open(&Access { allowed, s3: None }, &url)
}

async fn writer(dir: &Path) -> Writer {
    let folder = format!("file://{}/ours/", dir.display()).parse().unwrap();
    let writer = Writer { tag: "t".into(), folder, places: Vec::new(), marks_folders: false };
    shared(dir, "ours/").unwrap().prepare(writer.clone()).await.unwrap();
    writer
}

/// An object on a server that gives one reply, and then hands back the request's head.
fn served(reply: String, token: Option<&str>) -> (Location, std::thread::JoinHandle<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let server = std::thread::spawn(move || {
        let (mut client, _) = listener.accept().unwrap();
        let lines = BufReader::new(&client).lines().map(|line| line.unwrap());
        let head = lines.take_while(|line| !line.is_empty()).collect();
        client.write_all(reply.as_bytes()).unwrap();
        head
    });
    let credentials = token.map(|token| Credentials {
        access_key_id: "id".into(),
        secret_access_key: "key".into(),
        session_token: Some(token.into()),
    });
    let allowed = vec![endpoint.parse().unwrap()];
    let access =
        Access { allowed, s3: Some(S3Config { endpoint, region: "r".into(), credentials }) };
    assert!(token.is_none_or(|token| !format!("{access:?}").contains(token)));
    (Location::open(&access, &object().url).unwrap(), server)
}

async fn read(from: &Location, object: Object, range: Range<u64>) -> Result<Vec<u8>> {
    from.read(object, range, Vec::new()).await
}

fn object() -> Object {
    Object { url: "s3://b/k".parse().unwrap(), bytes: 9, modified_at: 0, version: "\"v1\"".into() }
}

fn reply(status: &str, headers: &str, body: &str) -> String {
    format!("HTTP/1.1 {status}\r\nContent-Length: {}\r\n{headers}\r\n{body}", body.len())
}

#[tokio::test]
async fn no_link_leads_out_of_the_allowed_folder() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    assert!(shared(dir, "theirs").is_err());
    fs::write(dir.join("theirs"), "secret").unwrap();
    fs::write(dir.join("ours/plain"), "plain").unwrap();
    for (link, target) in [("up", Path::new("..")), ("absolute", dir), ("in", Path::new("plain"))] {
        symlink(target, dir.join("ours").join(link)).unwrap();
    }
    assert_eq!(shared(dir, "ours/in").unwrap().list(9, None).await.unwrap()[0].bytes, 5);
    for path in ["ours/up/theirs", "ours/absolute/theirs"] {
        let file = shared(dir, path).unwrap();
        assert!(matches!(file.list(9, None).await, Err(StoreError::Refused(_))));
        assert!(matches!(read(&file, object(), 0..1).await, Err(StoreError::Refused(_))));
        let upload = file.begin(writer(dir).await, Draft::default()).await.unwrap();
        assert!(matches!(
            file.complete(
                writer(dir).await,
                upload,
                vec![],
                Draft::default(),
                Displaced::default()
            )
            .await,
            Err(StoreError::Refused(_))
        ));
    }
    assert!(matches!(
        shared(dir, "ours/").unwrap().list(9, None).await,
        Err(StoreError::Refused(_))
    ));
    assert_eq!(fs::read(dir.join("theirs")).unwrap(), b"secret");
}

#[tokio::test]
async fn a_shared_file_appears_whole_and_is_read_only_while_it_is_unchanged() {
    let dir = tempfile::tempdir().unwrap();
    let [file, folder] = ["ours/a/b", "ours/"].map(|path| shared(dir.path(), path).unwrap());
    let upload = file.begin(writer(dir.path()).await, Draft::default()).await.unwrap();
    file.put_part(upload.clone(), 1, 3, vec!["def".into()]).await.unwrap();
    file.put_part(upload.clone(), 0, 0, vec!["a".into(), "bc".into()]).await.unwrap();
    assert_eq!(folder.list(9, None).await.unwrap(), []);
    file.complete(writer(dir.path()).await, upload, vec![], Draft::default(), Displaced::default())
        .await
        .unwrap();

    let object = folder.list(9, None).await.unwrap().remove(0);
    assert_eq!(read(&file, object.clone(), 2..5).await.unwrap(), b"cde");
    tokio::time::sleep(Duration::from_millis(20)).await;
    fs::write(dir.path().join("ours/a/b"), "ABCDEF").unwrap();
    assert_eq!(read(&file, object.clone(), 2..5).await, Err(StoreError::Changed(object.url)));
}

#[tokio::test]
async fn a_file_that_changed_after_it_was_looked_at_is_kept_or_left() {
    let dir = tempfile::tempdir().unwrap();
    let (file, writer) = (shared(dir.path(), "ours/a").unwrap(), writer(dir.path()).await);
    let text = |name| fs::read_to_string(dir.path().join("ours").join(name)).unwrap();
    fs::write(dir.path().join("ours/a"), "seen").unwrap();
    let disposable = Some(file.look().await.unwrap());
    fs::write(dir.path().join("ours/a"), "changed").unwrap();
    fs::write(dir.path().join("ours/kept"), "another").unwrap();
    let upload = file.begin(writer.clone(), Draft::default()).await.unwrap();
    file.put_part(upload.clone(), 0, 0, vec!["new".into()]).await.unwrap();
    for (keep_as, placed, then) in
        [(None, Placed::NameTaken, "changed"), (Some("kept".into()), Placed::KeptEarlier, "new")]
    {
        let displaced = Displaced { disposable: disposable.clone(), keep_as };
        let done =
            file.complete(writer.clone(), upload.clone(), vec![], Draft::default(), displaced);
        assert_eq!((done.await, &*text("a")), (Ok(placed), then));
    }
    assert_eq!([text("kept"), text("kept.2")], ["another", "changed"]);

    let displaced = Displaced { disposable: Some(file.look().await.unwrap()), keep_as: None };
    assert!(file.remove(upload, displaced).await.is_err(), "its upload is closed");
    assert_eq!(text("a"), "new");
}

#[tokio::test]
async fn a_range_is_taken_only_whole_and_of_the_right_version() {
    let reading = async |etag: &str, body| {
        let headers = format!("ETag: \"{etag}\"\r\nContent-Range: bytes 2-4/9\r\n");
        let (location, _) = served(reply("206 Partial Content", &headers, body), None);
        read(&location, object(), 2..5).await
    };
    assert_eq!(reading("v1", "cde").await.unwrap(), b"cde");
    assert_eq!(reading("v2", "CDE").await, Err(StoreError::Changed(object().url)));
    for body in ["cd", "cdef"] {
        assert!(matches!(reading("v1", body).await, Err(StoreError::Unavailable(_))));
    }
}

#[tokio::test]
async fn a_request_without_credentials_is_anonymous_and_follows_no_redirect() {
    let elsewhere = TcpListener::bind("127.0.0.1:0").unwrap();
    elsewhere.set_nonblocking(true).unwrap();
    let headers = format!("Location: http://{}/\r\n", elsewhere.local_addr().unwrap());
    let (location, server) = served(reply("307 Temporary Redirect", &headers, ""), None);
    assert!(matches!(read(&location, object(), 0..1).await, Err(StoreError::Refused(_))));
    assert!(!server.join().unwrap().contains("authorization") && elsewhere.accept().is_err());
}

#[tokio::test]
async fn an_error_has_the_stores_code_and_no_credential() {
    for (status, code, is_lasting) in
        [("403 No", "AccessDenied", true), ("503 No", "SlowDown", false)]
    {
        let body = format!("<Error><Code>{code}</Code><Token>sesame</Token></Error>");
        let (location, server) = served(reply(status, "", &body), Some("sesame"));
        let error = read(&location, object(), 0..1).await.unwrap_err();
        assert!(server.join().unwrap().contains("sesame"));
        assert!(
            error.to_string().contains(code) && !error.to_string().contains("sesame"),
            "{error}"
        );
        assert_eq!(matches!(error, StoreError::Refused(_)), is_lasting);
    }
}
