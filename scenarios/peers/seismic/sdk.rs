//! As much of the SDK as `seismic` uses, on Open MPI. Sends are buffered, as the SDK's are.

use std::{ffi::c_int, ptr::null_mut, sync::LazyLock};

type Handle = *const u8;
type Status = [u64; 4];

#[link(name = "mpi")]
unsafe extern "C" {
    static ompi_mpi_comm_world: u8;
    static ompi_mpi_byte: u8;
    fn MPI_Init(argc: *mut c_int, argv: *mut u8) -> c_int;
    fn MPI_Finalize() -> c_int;
    fn MPI_Buffer_attach(buffer: *mut u8, len: c_int) -> c_int;
    fn MPI_Comm_rank(comm: Handle, rank: &mut c_int) -> c_int;
    fn MPI_Comm_size(comm: Handle, size: &mut c_int) -> c_int;
    fn MPI_Bsend(_: *const u8, len: c_int, of: Handle, to: c_int, tag: c_int, _: Handle) -> c_int;
    fn MPI_Probe(from: c_int, tag: c_int, comm: Handle, status: &mut Status) -> c_int;
    fn MPI_Get_count(status: &Status, of: Handle, len: &mut c_int) -> c_int;
    fn MPI_Recv(_: *mut u8, _: c_int, _: Handle, _: c_int, _: c_int, _: Handle, _: &mut Status);
    fn atexit(function: unsafe extern "C" fn() -> c_int) -> c_int;
}

const WORLD: Handle = &raw const ompi_mpi_comm_world;
const BYTE: Handle = &raw const ompi_mpi_byte;
const BUFFER_BYTES: usize = 16 << 20;

static RANK_AND_SIZE: LazyLock<(c_int, c_int)> = LazyLock::new(|| {
    let (mut rank, mut size) = (0, 0);
    // SAFETY: MPI allows null arguments here, and the buffer is never freed.
    unsafe {
        MPI_Init(null_mut(), null_mut());
        atexit(MPI_Finalize);
        MPI_Buffer_attach(vec![0; BUFFER_BYTES].leak().as_mut_ptr(), BUFFER_BYTES as c_int);
        MPI_Comm_rank(WORLD, &mut rank);
        MPI_Comm_size(WORLD, &mut size);
    }
    (rank, size)
});

#[derive(Clone, Copy)]
pub struct ThreadId(c_int);

pub fn rank() -> u64 {
    RANK_AND_SIZE.0 as u64
}

pub fn size() -> u64 {
    RANK_AND_SIZE.1 as u64
}

pub fn peer(rank: u64) -> ThreadId {
    ThreadId(rank as c_int)
}

pub fn send(to: ThreadId, bytes: &[u8]) {
    // SAFETY: the bytes are copied before the call returns.
    unsafe { MPI_Bsend(bytes.as_ptr(), bytes.len() as c_int, BYTE, to.0, 0, WORLD) };
}

pub fn recv_from(from: ThreadId) -> Vec<u8> {
    let (mut status, mut len) = (Status::default(), 0);
    // SAFETY: a status is larger than Open MPI's, and the buffer has the length that was probed.
    unsafe {
        MPI_Probe(from.0, 0, WORLD, &mut status);
        MPI_Get_count(&status, BYTE, &mut len);
        let mut bytes = vec![0; len as usize];
        MPI_Recv(bytes.as_mut_ptr(), len, BYTE, from.0, 0, WORLD, &mut status);
        bytes
    }
}

pub fn progress(_units: u64) {}

pub fn checkpoint() {}
