//! Sends, receives and probes. A ready send is the same as a standard one.

use super::*;
use crate::engine::{Mode, Transfer};
use crate::table::Global;

/// What `MPI_Buffer_attach` was given. Buffered sends keep their copies on the heap instead.
static ATTACHED: Global<(*mut void, int)> = Global::new((core::ptr::null_mut(), 0));

fn transfer(mode: Mode, buffer: Buffer, rank: int, tag: int, comm: MPI_Comm) -> Transfer {
    let (peer, envelope) = Communicator::get(comm).address(mode, rank, tag);
    Transfer { mode, peer, envelope, buffer }
}

fn begin(transfer: Transfer) -> MPI_Request {
    ENGINE.with(|engine| engine.begin(transfer))
}

/// A program has no more buffered than it has attached, so only one that counts on its receivers' speed waits.
fn await_buffer_room(len: usize) {
    let attached_bytes = ATTACHED.with(|&mut (_, size)| size.max(0) as usize);
    ENGINE.with(|engine| engine.advance_buffered_sends(attached_bytes.saturating_sub(len)));
}

fn begin_buffered(transfer: Transfer) -> MPI_Request {
    await_buffer_room(transfer.buffer.len());
    begin(transfer)
}

fn start_persistent(request: MPI_Request) {
    if let Some(len) = ENGINE.with(|engine| engine.buffered_len(request)) {
        await_buffer_room(len);
    }
    ENGINE.with(|engine| engine.start(request));
}

fn finish(mut request: MPI_Request) -> Status {
    ENGINE.with(|engine| engine.finish(&mut request))
}

fn probe(source: int, tag: int, comm: MPI_Comm, wait: bool) -> Option<Status> {
    let (peer, envelope) = Communicator::get(comm).address(Mode::Receive, source, tag);
    ENGINE.with(|engine| engine.probe(&peer, envelope, wait))
}

/// `synchronous.c` calls this at start-up, in just those programs that link a synchronous send.
#[cfg_attr(feature = "linked", unsafe(no_mangle))]
pub extern "C" fn tidewater_mpi_expect_synchronous_sends() {
    ENGINE.with(|engine| engine.links_synchronous_sends = true);
}

/// `cancel.c` does the same for `MPI_Cancel`.
#[cfg_attr(feature = "linked", unsafe(no_mangle))]
pub extern "C" fn tidewater_mpi_expect_cancels() {
    ENGINE.with(|engine| engine.links_cancel = true);
}

/// Both are under way before either is waited for.
fn exchange(send: Transfer, receive: Transfer) -> Status {
    let (receive, send) = (begin(receive), begin(send));
    let status = finish(receive);
    finish(send);
    status
}

calls! {
    fn MPI_Send as mpi_send_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
    ) {
        finish(begin(transfer(Mode::Send, Buffer::new(buf, count, datatype), dest, tag, comm)));
    }

    fn MPI_Bsend as mpi_bsend_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
    ) {
        let buffer = Buffer::new(buf, count, datatype);
        finish(begin_buffered(transfer(Mode::Buffered, buffer, dest, tag, comm)));
    }

    fn MPI_Rsend as mpi_rsend_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
    ) {
        MPI_Send(buf, count, datatype, dest, tag, comm);
    }

    fn MPI_Recv as mpi_recv_(
        buf: *mut void, count: int, datatype: MPI_Datatype, source: int, tag: int, comm: MPI_Comm,
        status: *mut MPI_Status,
    ) {
        let buffer = Buffer::new(buf, count, datatype);
        put_status(status, 0, finish(begin(transfer(Mode::Receive, buffer, source, tag, comm))));
    }

    fn MPI_Isend as mpi_isend_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
        request: *mut MPI_Request,
    ) {
        let buffer = Buffer::new(buf, count, datatype);
        put(request, begin(transfer(Mode::Send, buffer, dest, tag, comm)));
    }

    fn MPI_Ibsend as mpi_ibsend_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
        request: *mut MPI_Request,
    ) {
        let buffer = Buffer::new(buf, count, datatype);
        put(request, begin_buffered(transfer(Mode::Buffered, buffer, dest, tag, comm)));
    }

    fn MPI_Irsend as mpi_irsend_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
        request: *mut MPI_Request,
    ) {
        MPI_Isend(buf, count, datatype, dest, tag, comm, request);
    }

    /// `synchronous.c` makes `MPI_Ssend` of this.
    fn tidewater_mpi_ssend as tidewater_mpi_ssend_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
    ) {
        crate::process::CALL.with(|call| *call = "MPI_Ssend");
        let buffer = Buffer::new(buf, count, datatype);
        finish(begin(transfer(Mode::Synchronous, buffer, dest, tag, comm)));
    }

    /// `synchronous.c` makes `MPI_Issend` of this.
    fn tidewater_mpi_issend as tidewater_mpi_issend_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
        request: *mut MPI_Request,
    ) {
        let buffer = Buffer::new(buf, count, datatype);
        put(request, begin(transfer(Mode::Synchronous, buffer, dest, tag, comm)));
    }

    fn MPI_Irecv as mpi_irecv_(
        buf: *mut void, count: int, datatype: MPI_Datatype, source: int, tag: int, comm: MPI_Comm,
        request: *mut MPI_Request,
    ) {
        let buffer = Buffer::new(buf, count, datatype);
        put(request, begin(transfer(Mode::Receive, buffer, source, tag, comm)));
    }

    fn MPI_Send_init as mpi_send_init_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
        request: *mut MPI_Request,
    ) {
        let send = transfer(Mode::Send, Buffer::new(buf, count, datatype), dest, tag, comm);
        put(request, ENGINE.with(|engine| engine.prepare(send)));
    }

    fn MPI_Bsend_init as mpi_bsend_init_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
        request: *mut MPI_Request,
    ) {
        let send = transfer(Mode::Buffered, Buffer::new(buf, count, datatype), dest, tag, comm);
        put(request, ENGINE.with(|engine| engine.prepare(send)));
    }

    /// `synchronous.c` makes `MPI_Ssend_init` of this.
    fn tidewater_mpi_ssend_init as tidewater_mpi_ssend_init_(
        buf: *const void, count: int, datatype: MPI_Datatype, dest: int, tag: int, comm: MPI_Comm,
        request: *mut MPI_Request,
    ) {
        let send = transfer(Mode::Synchronous, Buffer::new(buf, count, datatype), dest, tag, comm);
        put(request, ENGINE.with(|engine| engine.prepare(send)));
    }

    fn MPI_Recv_init as mpi_recv_init_(
        buf: *mut void, count: int, datatype: MPI_Datatype, source: int, tag: int, comm: MPI_Comm,
        request: *mut MPI_Request,
    ) {
        let receive = transfer(Mode::Receive, Buffer::new(buf, count, datatype), source, tag, comm);
        put(request, ENGINE.with(|engine| engine.prepare(receive)));
    }

    fn MPI_Start as mpi_start_(request: *mut MPI_Request) {
        start_persistent(*request);
    }

    fn MPI_Startall as mpi_startall_(count: int, requests: *mut MPI_Request) {
        array(requests, length(count)).iter().copied().for_each(start_persistent);
    }

    fn MPI_Sendrecv as mpi_sendrecv_(
        sendbuf: *const void, sendcount: int, sendtype: MPI_Datatype, dest: int, sendtag: int,
        recvbuf: *mut void, recvcount: int, recvtype: MPI_Datatype, source: int, recvtag: int,
        comm: MPI_Comm, status: *mut MPI_Status,
    ) {
        let send = transfer(Mode::Send, Buffer::new(sendbuf, sendcount, sendtype), dest, sendtag, comm);
        let incoming = Buffer::new(recvbuf, recvcount, recvtype);
        put_status(status, 0, exchange(send, transfer(Mode::Receive, incoming, source, recvtag, comm)));
    }

    fn MPI_Sendrecv_replace as mpi_sendrecv_replace_(
        buf: *mut void, count: int, datatype: MPI_Datatype, dest: int, sendtag: int, source: int,
        recvtag: int, comm: MPI_Comm, status: *mut MPI_Status,
    ) {
        let buffer = Buffer::new(buf, count, datatype);
        let send = transfer(Mode::Send, buffer.packed_copy(), dest, sendtag, comm);
        put_status(status, 0, exchange(send, transfer(Mode::Receive, buffer, source, recvtag, comm)));
    }

    fn MPI_Probe as mpi_probe_(source: int, tag: int, comm: MPI_Comm, status: *mut MPI_Status) {
        put_status(status, 0, probe(source, tag, comm, true).expect("it waited"));
    }

    fn MPI_Iprobe as mpi_iprobe_(
        source: int, tag: int, comm: MPI_Comm, flag: *mut int, status: *mut MPI_Status,
    ) {
        put(flag, probe(source, tag, comm, false).map(|found| put_status(status, 0, found)).is_some().into());
    }

    fn MPI_Buffer_attach as mpi_buffer_attach_(buffer: *mut void, size: int) {
        ATTACHED.with(|attached| *attached = (buffer, size));
    }

    fn MPI_Buffer_detach(pointer: *mut void, size: *mut int) {
        ENGINE.with(|engine| engine.flush_buffered_sends());
        let (buffer, len) = ATTACHED.with(|attached| *attached);
        put(pointer.cast(), buffer);
        put(size, len);
    }
}
