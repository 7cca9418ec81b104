//! Communicators whose ranks form a grid.

use super::*;
use crate::communicator::Group;
use crate::grid::{Axis, Grid, balance};

fn grid_of(comm: &Communicator) -> &Grid {
    comm.grid.as_ref().unwrap_or_else(|| fatal!("the communicator has no Cartesian topology"))
}

calls! {
    fn MPI_Dims_create as mpi_dims_create_(ranks: int, ndims: int, dims: *mut int) {
        balance(ranks, array_mut(dims, length(ndims)));
    }

    fn MPI_Cart_create as mpi_cart_create_(
        comm: MPI_Comm, ndims: int, dims: *const int, periods: *const int, _reorder: int,
        newcomm: *mut MPI_Comm,
    ) {
        let (comm, dims) = (Communicator::get(comm), array(dims, length(ndims)));
        let axes = dims.iter().zip(array(periods, dims.len()));
        let grid = Grid(axes.map(|(&len, &period)| Axis { len, periodic: period != 0 }).collect());
        if dims.iter().any(|&len| len < 1) || grid.size() > comm.size() {
            fatal!("{} ranks cannot fill a grid of {dims:?}", comm.size());
        }
        let group = match &comm.group {
            Group::First(_) => Group::First(grid.size()),
            Group::Listed(members) => Group::Listed(members[..grid.size()].into()),
        };
        put(newcomm, comm.create(group, Some(grid)));
    }

    fn MPI_Cart_sub as mpi_cart_sub_(comm: MPI_Comm, remain: *const int, newcomm: *mut MPI_Comm) {
        let comm = Communicator::get(comm);
        let grid = grid_of(&comm);
        let (mut corner, mut axes) = (grid.coordinates(comm.rank), Vec::new());
        for at in (0..grid.0.len()).filter(|&at| *remain.add(at) != 0) {
            corner[at] = 0;
            axes.push(grid.0[at]);
        }
        let colour = grid.rank(&corner).expect("the corner is inside");
        put(newcomm, comm.split(colour, 0, Some(Grid(axes))));
    }

    fn MPI_Cart_coords as mpi_cart_coords_(comm: MPI_Comm, rank: int, most: int, coords: *mut int) {
        let comm = Communicator::get(comm);
        let found = grid_of(&comm).coordinates(comm.group.index(rank));
        coords.copy_from(found.as_ptr(), found.len().min(length(most)));
    }

    fn MPI_Cart_rank as mpi_cart_rank_(comm: MPI_Comm, coords: *const int, rank: *mut int) {
        let comm = Communicator::get(comm);
        let coords = array(coords, grid_of(&comm).0.len());
        let found = grid_of(&comm).rank(coords);
        put(rank, found.unwrap_or_else(|| fatal!("{coords:?} is outside the grid")));
    }

    fn MPI_Cart_shift as mpi_cart_shift_(
        comm: MPI_Comm, axis: int, by: int, source: *mut int, dest: *mut int,
    ) {
        let comm = Communicator::get(comm);
        for (neighbour, by) in [(source, -by), (dest, by)] {
            let mut place = grid_of(&comm).coordinates(comm.rank);
            *place.get_mut(axis as usize).unwrap_or_else(|| fatal!("there is no axis {axis}")) += by;
            put(neighbour, grid_of(&comm).rank(&place).unwrap_or(MPI_PROC_NULL));
        }
    }

    fn MPI_Cart_get as mpi_cart_get_(
        comm: MPI_Comm, most: int, dims: *mut int, periods: *mut int, coords: *mut int,
    ) {
        let found = Communicator::get(comm);
        for (at, axis) in grid_of(&found).0.iter().enumerate().take(length(most)) {
            put_at(dims, at, axis.len);
            put_at(periods, at, axis.periodic.into());
        }
        MPI_Cart_coords(comm, found.rank as int, most, coords);
    }

    fn MPI_Cartdim_get as mpi_cartdim_get_(comm: MPI_Comm, ndims: *mut int) {
        put(ndims, grid_of(&Communicator::get(comm)).0.len() as int);
    }

    fn MPI_Topo_test as mpi_topo_test_(comm: MPI_Comm, kind: *mut int) {
        put(kind, if Communicator::get(comm).grid.is_some() { MPI_CART } else { MPI_UNDEFINED });
    }
}
