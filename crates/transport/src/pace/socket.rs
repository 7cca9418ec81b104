//! The kernel's side of pacing. All of the crate's `unsafe` is here.
#![allow(unsafe_code)]

use std::{io, mem, net::TcpStream, os::fd::AsRawFd, time::Duration};

/// Ethernet's preamble, header, checksum and gap, then IPv4, then TCP with timestamps.
const PACKET_OVERHEAD_BYTES: f64 = 38.0 + 20.0 + 32.0;
const TCP_CLOSE: u8 = 7;

pub(super) struct Status {
    pub acknowledged_bytes: u64,
    /// Whether bytes are waiting to be sent, and still can be.
    pub backlogged: bool,
    /// For how long in all the peer's window has held it back.
    pub held_by_reader: Duration,
    /// The payload of a full packet.
    pub segment_bytes: usize,
}

impl Status {
    /// The part of the bytes on the wire that is payload.
    pub fn efficiency(&self) -> f64 {
        self.segment_bytes as f64 / (self.segment_bytes as f64 + PACKET_OVERHEAD_BYTES)
    }
}

fn info(socket: &TcpStream) -> io::Result<libc::tcp_info> {
    // SAFETY: `tcp_info` is nothing but integers, for which zero is a value.
    let mut info: libc::tcp_info = unsafe { mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (fd, into) = (socket.as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
    check(unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, into, &mut length) })?;
    Ok(info)
}

/// The bytes that the peer has acknowledged, and those that have come from it.
pub(crate) fn transferred_bytes(socket: &TcpStream) -> io::Result<(u64, u64)> {
    info(socket).map(|info| (info.tcpi_bytes_acked, info.tcpi_bytes_received))
}

pub(super) fn status(socket: &TcpStream) -> io::Result<Status> {
    let info = info(socket)?;
    Ok(Status {
        acknowledged_bytes: info.tcpi_bytes_acked,
        backlogged: info.tcpi_notsent_bytes > 0 && info.tcpi_state != TCP_CLOSE,
        held_by_reader: Duration::from_micros(info.tcpi_rwnd_limited),
        segment_bytes: info.tcpi_snd_mss.max(1) as usize,
    })
}

/// An infinite rate turns pacing off.
pub(crate) fn set_pacing_rate(socket: &TcpStream, payload_bytes_per_s: f64) -> io::Result<()> {
    let rate = payload_bytes_per_s as u64;
    let (fd, from, length) = (socket.as_raw_fd(), (&raw const rate).cast(), size_of::<u64>() as _);
    // SAFETY: the kernel reads `length` bytes, which is the size of `rate`.
    check(unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, from, length) })
}

/// While it lasts, the socket counts as readable only once so many bytes have come, and not after each of
/// the bursts that bring them. It is only a hint: a socket that is closed or can hold no more is readable.
pub(crate) struct LowWater<'a>(&'a TcpStream);

impl<'a> LowWater<'a> {
    pub fn raise(socket: &'a TcpStream, bytes: usize) -> io::Result<Self> {
        let this = Self(socket);
        this.set(bytes.try_into().unwrap_or(libc::c_int::MAX)).map(|()| this)
    }

    fn set(&self, bytes: libc::c_int) -> io::Result<()> {
        let (fd, from, length) =
            (self.0.as_raw_fd(), (&raw const bytes).cast(), size_of_val(&bytes) as _);
        // SAFETY: the kernel reads `length` bytes, which is the size of `bytes`.
        check(unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_RCVLOWAT, from, length) })
    }
}

impl Drop for LowWater<'_> {
    fn drop(&mut self) {
        // This fails only if raising it did.
        let _ = self.set(1);
    }
}

fn check(result: libc::c_int) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
