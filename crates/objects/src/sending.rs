//! Sends a request, and gives it up only once it has stopped getting further.

use crate::http::LONGEST_SILENCE;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody};
use reqwest::header::CONTENT_LENGTH;
use std::{convert::Infallible, pin::pin, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// A server is also given the time to store a body at this speed.
const SLOW_BYTES_PER_S: u64 = 64 << 10;
const PIECE_BYTES: usize = 64 << 10;

/// Returns once the reply's head has come.
pub async fn send(
    client: reqwest::Client,
    request: HttpRequest,
) -> Result<HttpResponse, HttpError> {
    let (head, body) = request.into_parts();
    let (body_bytes, (piece_taken, progress)) = (body.content_length(), watch::channel(()));
    let mut request = client
        .request(head.method, head.uri.to_string())
        .headers(head.headers)
        .body(Bytes::new())
        .build()
        .map_err(broken)?;
    if body_bytes > 0 {
        let frames: Vec<Bytes> = body.into_data_stream().try_collect().await?;
        let pieces = stream::iter(frames.into_iter().flat_map(in_pieces)).map(move |piece| {
            piece_taken.send_replace(());
            Ok::<_, Infallible>(piece)
        });
        request.headers_mut().insert(CONTENT_LENGTH, body_bytes.into());
        *request.body_mut() = Some(reqwest::Body::wrap_stream(pieces));
    }
    let patience = LONGEST_SILENCE + Duration::from_secs(body_bytes as u64 / SLOW_BYTES_PER_S);
    let reply =
        unless_stalled(client.execute(request), progress, patience).await?.map_err(broken)?;
    let (status, headers) = (reply.status(), reply.headers().clone());
    let mut response =
        HttpResponse::new(HttpResponseBody::new(reqwest::Body::from(reply).map_err(broken)));
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    Ok(response)
}

fn in_pieces(frame: Bytes) -> impl Iterator<Item = Bytes> {
    let starts = (0..frame.len()).step_by(PIECE_BYTES);
    starts.map(move |start| frame.slice(start..frame.len().min(start + PIECE_BYTES)))
}

/// The last pieces leave the socket's buffer unseen, as slowly as the others. So `patience` grows by the time that those took.
async fn unless_stalled<T>(
    work: impl Future<Output = T>,
    mut progress: watch::Receiver<()>,
    patience: Duration,
) -> Result<T, HttpError> {
    let (began, mut work) = (Instant::now(), pin!(work));
    loop {
        tokio::select! {
            outcome = timeout(patience + began.elapsed(), &mut work) => {
                return outcome.map_err(|late| HttpError::new(HttpErrorKind::Timeout, late));
            }
            Ok(()) = progress.changed() => {}
        }
    }
}

fn broken(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error.without_url())
}

#[tokio::test]
async fn a_request_that_has_stopped_is_given_up() {
    let (piece_taken, progress) = watch::channel(());
    piece_taken.send_replace(());
    drop(piece_taken);
    let stalled = unless_stalled(std::future::pending::<()>(), progress, Duration::from_millis(10));
    assert_eq!(stalled.await.unwrap_err().kind(), HttpErrorKind::Timeout);
}
