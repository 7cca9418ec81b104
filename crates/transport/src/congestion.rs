//! Which of TCP's congestion controls a connection uses. The figures are in
//! `journal/storm-control.md`.
//!
//! Only root may choose any of them, so a choice that is refused leaves the system's own.

use socket2::SockRef;

/// For a connection that something else keeps from overrunning a link. BBR would only slow it.
pub(crate) fn use_simplest(socket: &SockRef) {
    // Any process may choose Reno.
    let _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
}

/// For bulk across a link of unknown speed. BBR keeps a shorter queue than one that waits for loss.
pub(crate) fn use_delay_based(socket: &SockRef) {
    let _ = socket.set_tcp_congestion(b"bbr");
}

/// Whether both ends are on this machine, so that there is no link to overrun.
pub(crate) fn is_local(socket: &SockRef) -> bool {
    let ip = |address: std::io::Result<socket2::SockAddr>| Some(address.ok()?.as_socket()?.ip());
    ip(socket.peer_addr()).is_some_and(|it| it.is_loopback() || Some(it) == ip(socket.local_addr()))
}
