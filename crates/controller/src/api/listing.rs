//! Replies whose size grows with what a tenant has. Each is encoded only as fast as it is read.

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use std::{convert::Infallible, iter};

const PIECE_BYTES: usize = 64 << 10;

/// A JSON array.
pub fn of<T: Serialize>(items: impl IntoIterator<Item = T, IntoIter: Send + 'static>) -> Response {
    between("", items, "")
}

/// A JSON array within other JSON text.
pub fn between<T: Serialize>(
    before: &str,
    items: impl IntoIterator<Item = T, IntoIter: Send + 'static>,
    after: &str,
) -> Response {
    let mut items = items.into_iter().enumerate();
    let middle = iter::from_fn(move || {
        let mut piece = Vec::new();
        while piece.len() < PIECE_BYTES
            && let Some((nth, item)) = items.next()
        {
            piece.extend((nth > 0).then_some(b','));
            serde_json::to_writer(&mut piece, &item).expect("plain data always encodes");
        }
        (!piece.is_empty()).then_some(piece)
    });
    let [start, end] = [format!("{before}["), format!("]{after}")].map(String::into_bytes);
    let pieces = iter::once(start).chain(middle).chain([end]).map(Ok::<_, Infallible>);
    let body = Body::from_stream(futures::stream::iter(pieces));
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}
