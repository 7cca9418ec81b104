//! Collective calls: which of their arguments count on which rank, and `MPI_IN_PLACE`.

use super::*;
use crate::collective::LONG_BLOCK_BYTES;
use crate::operation::{Operation, USER_FUNCTIONS, UserFunction};
use crate::reduction::{SEGMENT_BYTES, segments};

type MPI_User_function = void;

/// Where each rank's block is, in a buffer that has them all.
#[derive(Clone, Copy)]
enum Blocks {
    Even(*const void, int, MPI_Datatype),
    Placed(*const void, *const int, *const int, MPI_Datatype),
    /// Each has a type of its own, and is placed by bytes.
    Typed(*const void, *const int, *const int, *const MPI_Datatype),
}

use Blocks::{Even, Placed, Typed};

impl Blocks {
    fn is_in_place(self) -> bool {
        matches!(self, Even(buf, ..) | Placed(buf, ..) | Typed(buf, ..) if buf == IN_PLACE)
    }

    unsafe fn of(self, comm: &Communicator) -> Vec<Buffer> {
        let block = |rank: usize| match self {
            Even(buf, count, datatype) => {
                Buffer::new(buf, 0, datatype).part(rank as isize * count as isize, length(count))
            }
            Placed(buf, counts, displs, datatype) => Buffer::new(buf, 0, datatype)
                .part(*displs.add(rank) as isize, length(*counts.add(rank))),
            Typed(buf, counts, displs, types) => {
                let start = buf.wrapping_byte_offset(*displs.add(rank) as isize);
                Buffer::new(start, *counts.add(rank), *types.add(rank))
            }
        };
        (0..comm.size()).map(block).collect()
    }

    /// The arguments mean nothing on other ranks, and may be invalid there.
    unsafe fn at_root(self, comm: &Communicator, root: usize) -> Vec<Buffer> {
        if comm.rank == root { self.of(comm) } else { Vec::new() }
    }
}

/// One rank's own block, unless it is in place.
unsafe fn own(buf: *const void, count: int, datatype: MPI_Datatype) -> Option<Buffer> {
    (buf != IN_PLACE).then(|| Buffer::new(buf, count, datatype))
}

unsafe fn gather(mine: Option<Buffer>, into: Blocks, root: int, comm: MPI_Comm) {
    let comm = Communicator::get(comm);
    let root = comm.group.index(root);
    let into = into.at_root(&comm, root);
    comm.gather(root, mine.as_ref(), &into);
}

unsafe fn scatter(from: Blocks, mine: Option<Buffer>, root: int, comm: MPI_Comm) {
    let comm = Communicator::get(comm);
    let root = comm.group.index(root);
    comm.scatter(root, &from.at_root(&comm, root), mine.as_ref());
}

unsafe fn all_gather(mine: Option<Buffer>, into: Blocks, comm: MPI_Comm) {
    let comm = Communicator::get(comm);
    let into = into.of(&comm);
    let bytes = into.iter().map(Buffer::len).sum::<usize>();
    let placement = comm.placement(bytes);
    if bytes >= comm.size() * LONG_BLOCK_BYTES {
        mine.inspect(|mine| into[comm.rank].copy_from(mine));
        return match placement {
            Some(placement) => placement.all_gather_in_place(&into),
            None => comm.all_gather_in_place(&into),
        };
    }
    let mine = mine.as_ref().unwrap_or(&into[comm.rank]).packed();
    let all = match placement {
        Some(placement) => placement.all_gather(&mine),
        None => comm.all_gather(mine.into()),
    };
    into.iter().zip(all).for_each(|(into, block)| into.unpack(&block));
}

unsafe fn all_to_all(from: Blocks, into: Blocks, comm: MPI_Comm) {
    let comm = Communicator::get(comm);
    let from = (!from.is_in_place()).then(|| from.of(&comm));
    comm.all_to_all(from.as_deref(), &into.of(&comm));
}

/// A reduction's input and output.
unsafe fn operands(
    sendbuf: *const void,
    recvbuf: *mut void,
    count: int,
    datatype: MPI_Datatype,
) -> (Buffer, Buffer) {
    let into = Buffer::new(recvbuf, count, datatype);
    (own(sendbuf, count, datatype).unwrap_or_else(|| into.clone()), into)
}

fn reduce(comm: &Communicator, root: usize, mine: &Buffer, into: &Buffer, operation: &Operation) {
    for (mine, into) in segments(mine, into) {
        comm.reduce(root, &mine, operation).inspect(|total| into.copy_from(total));
    }
}

calls! {
    fn MPI_Barrier as mpi_barrier_(comm: MPI_Comm) {
        let comm = Communicator::get(comm);
        match comm.placement(0) {
            Some(placement) => placement.barrier(),
            None => _ = comm.highest(0),
        }
    }

    fn MPI_Bcast as mpi_bcast_(
        buf: *mut void, count: int, datatype: MPI_Datatype, root: int, comm: MPI_Comm,
    ) {
        let comm = Communicator::get(comm);
        let (root, buffer) = (comm.group.index(root), Buffer::new(buf, count, datatype));
        match comm.placement(buffer.len()) {
            Some(placement) => placement.broadcast(&comm, root, &buffer),
            None => comm.broadcast(root, &buffer),
        }
    }

    fn MPI_Gather as mpi_gather_(
        sendbuf: *const void, sendcount: int, sendtype: MPI_Datatype,
        recvbuf: *mut void, recvcount: int, recvtype: MPI_Datatype, root: int, comm: MPI_Comm,
    ) {
        gather(own(sendbuf, sendcount, sendtype), Even(recvbuf, recvcount, recvtype), root, comm);
    }

    fn MPI_Gatherv as mpi_gatherv_(
        sendbuf: *const void, sendcount: int, sendtype: MPI_Datatype,
        recvbuf: *mut void, recvcounts: *const int, displs: *const int, recvtype: MPI_Datatype,
        root: int, comm: MPI_Comm,
    ) {
        let into = Placed(recvbuf, recvcounts, displs, recvtype);
        gather(own(sendbuf, sendcount, sendtype), into, root, comm);
    }

    fn MPI_Scatter as mpi_scatter_(
        sendbuf: *const void, sendcount: int, sendtype: MPI_Datatype,
        recvbuf: *mut void, recvcount: int, recvtype: MPI_Datatype, root: int, comm: MPI_Comm,
    ) {
        scatter(Even(sendbuf, sendcount, sendtype), own(recvbuf, recvcount, recvtype), root, comm);
    }

    fn MPI_Scatterv as mpi_scatterv_(
        sendbuf: *const void, sendcounts: *const int, displs: *const int, sendtype: MPI_Datatype,
        recvbuf: *mut void, recvcount: int, recvtype: MPI_Datatype, root: int, comm: MPI_Comm,
    ) {
        let from = Placed(sendbuf, sendcounts, displs, sendtype);
        scatter(from, own(recvbuf, recvcount, recvtype), root, comm);
    }

    fn MPI_Allgather as mpi_allgather_(
        sendbuf: *const void, sendcount: int, sendtype: MPI_Datatype,
        recvbuf: *mut void, recvcount: int, recvtype: MPI_Datatype, comm: MPI_Comm,
    ) {
        all_gather(own(sendbuf, sendcount, sendtype), Even(recvbuf, recvcount, recvtype), comm);
    }

    fn MPI_Allgatherv as mpi_allgatherv_(
        sendbuf: *const void, sendcount: int, sendtype: MPI_Datatype,
        recvbuf: *mut void, recvcounts: *const int, displs: *const int, recvtype: MPI_Datatype,
        comm: MPI_Comm,
    ) {
        let into = Placed(recvbuf, recvcounts, displs, recvtype);
        all_gather(own(sendbuf, sendcount, sendtype), into, comm);
    }

    fn MPI_Alltoall as mpi_alltoall_(
        sendbuf: *const void, sendcount: int, sendtype: MPI_Datatype,
        recvbuf: *mut void, recvcount: int, recvtype: MPI_Datatype, comm: MPI_Comm,
    ) {
        all_to_all(Even(sendbuf, sendcount, sendtype), Even(recvbuf, recvcount, recvtype), comm);
    }

    fn MPI_Alltoallv as mpi_alltoallv_(
        sendbuf: *const void, sendcounts: *const int, sdispls: *const int, sendtype: MPI_Datatype,
        recvbuf: *mut void, recvcounts: *const int, rdispls: *const int, recvtype: MPI_Datatype,
        comm: MPI_Comm,
    ) {
        let from = Placed(sendbuf, sendcounts, sdispls, sendtype);
        all_to_all(from, Placed(recvbuf, recvcounts, rdispls, recvtype), comm);
    }

    fn MPI_Alltoallw as mpi_alltoallw_(
        sendbuf: *const void, sendcounts: *const int, sdispls: *const int,
        sendtypes: *const MPI_Datatype, recvbuf: *mut void, recvcounts: *const int,
        rdispls: *const int, recvtypes: *const MPI_Datatype, comm: MPI_Comm,
    ) {
        let from = Typed(sendbuf, sendcounts, sdispls, sendtypes);
        all_to_all(from, Typed(recvbuf, recvcounts, rdispls, recvtypes), comm);
    }

    fn MPI_Reduce_local as mpi_reduce_local_(
        inbuf: *const void, inoutbuf: *mut void, count: int, datatype: MPI_Datatype, op: MPI_Op,
    ) {
        let (left, right) = operands(inbuf, inoutbuf, count, datatype);
        Operation::new(op, datatype).apply(&left, &right);
    }

    fn MPI_Reduce as mpi_reduce_(
        sendbuf: *const void, recvbuf: *mut void, count: int, datatype: MPI_Datatype, op: MPI_Op,
        root: int, comm: MPI_Comm,
    ) {
        let comm = Communicator::get(comm);
        let (mine, into) = operands(sendbuf, recvbuf, count, datatype);
        reduce(&comm, comm.group.index(root), &mine, &into, &Operation::new(op, datatype));
    }

    fn MPI_Allreduce as mpi_allreduce_(
        sendbuf: *const void, recvbuf: *mut void, count: int, datatype: MPI_Datatype, op: MPI_Op,
        comm: MPI_Comm,
    ) {
        let (mine, into) = operands(sendbuf, recvbuf, count, datatype);
        if mine.address != into.address {
            into.copy_from(&mine);
        }
        let (comm, operation) = (Communicator::get(comm), Operation::new(op, datatype));
        let is_short = into.len() * comm.size() <= LONG_BLOCK_BYTES;
        match is_short.then(|| comm.placement(0)).flatten() {
            Some(placement) => placement.all_reduce(&into, &operation),
            None => segments(&into, &into).for_each(|(part, _)| comm.all_reduce(&part, &operation)),
        }
    }

    fn MPI_Scan as mpi_scan_(
        sendbuf: *const void, recvbuf: *mut void, count: int, datatype: MPI_Datatype, op: MPI_Op,
        comm: MPI_Comm,
    ) {
        let (mine, into) = operands(sendbuf, recvbuf, count, datatype);
        let (comm, operation) = (Communicator::get(comm), Operation::new(op, datatype));
        segments(&mine, &into).for_each(|(mine, into)| into.copy_from(&comm.scan(&mine, &operation)));
    }

    fn MPI_Exscan as mpi_exscan_(
        sendbuf: *const void, recvbuf: *mut void, count: int, datatype: MPI_Datatype, op: MPI_Op,
        comm: MPI_Comm,
    ) {
        let (mine, into) = operands(sendbuf, recvbuf, count, datatype);
        let (comm, operation) = (Communicator::get(comm), Operation::new(op, datatype));
        segments(&mine, &into).for_each(|(mine, into)| comm.scan_before(&mine, &into, &operation));
    }

    fn MPI_Reduce_scatter as mpi_reduce_scatter_(
        sendbuf: *const void, recvbuf: *mut void, recvcounts: *const int, datatype: MPI_Datatype,
        op: MPI_Op, comm: MPI_Comm,
    ) {
        let comm = Communicator::get(comm);
        let counts = array(recvcounts, comm.size());
        let (start, _) = operands(sendbuf, recvbuf, 0, datatype);
        let mine = start.part(0, counts.iter().map(|&count| length(count)).sum());
        let blocks_of = |whole: &Buffer| {
            let mut end = 0;
            Vec::from_iter(counts.iter().map(|&count| {
                end += length(count);
                whole.slice(end - length(count)..end)
            }))
        };
        let operation = Operation::new(op, datatype);
        if mine.len() <= SEGMENT_BYTES {
            let blocks = comm.reduce(0, &mine, &operation).as_ref().map(blocks_of);
            let into = Buffer::new(recvbuf, counts[comm.rank], datatype);
            comm.scatter(0, &blocks.unwrap_or_default(), Some(&into));
        } else {
            // In place, a result goes only where the operand has been read already.
            for (root, block) in blocks_of(&mine).iter().enumerate() {
                reduce(&comm, root, block, &Buffer::new(recvbuf, counts[root], datatype), &operation);
            }
        }
    }

    fn MPI_Reduce_scatter_block as mpi_reduce_scatter_block_(
        sendbuf: *const void, recvbuf: *mut void, recvcount: int, datatype: MPI_Datatype,
        op: MPI_Op, comm: MPI_Comm,
    ) {
        let counts = alloc::vec![recvcount; Communicator::get(comm).size()];
        MPI_Reduce_scatter(sendbuf, recvbuf, counts.as_ptr(), datatype, op, comm);
    }

    fn MPI_Op_create as mpi_op_create_(
        function: *mut MPI_User_function, _commutes: int, op: *mut MPI_Op,
    ) {
        let function = core::mem::transmute::<*mut void, Option<UserFunction>>(function);
        let function = function.unwrap_or_else(|| fatal!("the function is null"));
        put(op, USER_FUNCTIONS.with(|functions| functions.insert(function)));
    }

    fn MPI_Op_free as mpi_op_free_(op: *mut MPI_Op) {
        USER_FUNCTIONS.with(|functions| functions.remove(op.replace(MPI_OP_NULL)));
    }
}
