//! Making datatypes, asking about them, and packing by hand.

use super::*;
use crate::datatype::{DERIVED, Datatype};
use alloc::rc::Rc;

/// A type of `count` blocks of `old`. `block` gives each one's offset in bytes and its length.
fn repeated(count: int, old: MPI_Datatype, block: impl Fn(usize) -> (isize, int)) -> MPI_Datatype {
    let old = Datatype::get(old);
    let blocks = (0..length(count)).map(block).map(|(at, len)| (at, length(len), old.clone()));
    Datatype::of(blocks).register()
}

fn extent_of(datatype: MPI_Datatype) -> isize {
    Datatype::get(datatype).extent
}

fn int_or_undefined(count: usize) -> int {
    count.try_into().unwrap_or(MPI_UNDEFINED)
}

/// How many whole elements the message had.
fn whole(status: Status, element_bytes: usize) -> int {
    match status.len.checked_div(element_bytes) {
        None => 0,
        Some(count) if count * element_bytes == status.len => int_or_undefined(count),
        Some(_) => MPI_UNDEFINED,
    }
}

/// The `len` bytes at `*position` of a packed buffer, past which the position then moves.
unsafe fn advance(size: int, position: *mut int, len: usize) -> core::ops::Range<usize> {
    let start = length(*position);
    if start + len > length(size) {
        fatal!("{len} bytes at {start} pass the end of a packed buffer of {size}");
    }
    *position += len as int;
    start..start + len
}

calls! {
    fn MPI_Type_contiguous as mpi_type_contiguous_(
        count: int, old: MPI_Datatype, newtype: *mut MPI_Datatype,
    ) {
        put(newtype, repeated(1, old, |_| (0, count)));
    }

    fn MPI_Type_vector as mpi_type_vector_(
        count: int, len: int, stride: int, old: MPI_Datatype, newtype: *mut MPI_Datatype,
    ) {
        MPI_Type_create_hvector(count, len, stride as isize * extent_of(old), old, newtype);
    }

    fn MPI_Type_create_hvector as mpi_type_create_hvector_(
        count: int, len: int, stride: MPI_Aint, old: MPI_Datatype, newtype: *mut MPI_Datatype,
    ) {
        put(newtype, repeated(count, old, |at| (at as isize * stride, len)));
    }

    fn MPI_Type_indexed as mpi_type_indexed_(
        count: int, lens: *const int, displs: *const int, old: MPI_Datatype,
        newtype: *mut MPI_Datatype,
    ) {
        let extent = extent_of(old);
        put(newtype, repeated(count, old, |at| (*displs.add(at) as isize * extent, *lens.add(at))));
    }

    fn MPI_Type_create_indexed_block as mpi_type_create_indexed_block_(
        count: int, len: int, displs: *const int, old: MPI_Datatype, newtype: *mut MPI_Datatype,
    ) {
        let extent = extent_of(old);
        put(newtype, repeated(count, old, |at| (*displs.add(at) as isize * extent, len)));
    }

    fn MPI_Type_create_hindexed as mpi_type_create_hindexed_(
        count: int, lens: *const int, displs: *const MPI_Aint, old: MPI_Datatype,
        newtype: *mut MPI_Datatype,
    ) {
        put(newtype, repeated(count, old, |at| (*displs.add(at), *lens.add(at))));
    }

    fn MPI_Type_create_struct as mpi_type_create_struct_(
        count: int, lens: *const int, displs: *const MPI_Aint, types: *const MPI_Datatype,
        newtype: *mut MPI_Datatype,
    ) {
        let field = |at| (*displs.add(at), length(*lens.add(at)), Datatype::get(*types.add(at)));
        put(newtype, Datatype::of((0..length(count)).map(field)).register());
    }

    fn MPI_Type_create_subarray as mpi_type_create_subarray_(
        ndims: int, sizes: *const int, subsizes: *const int, starts: *const int, order: int,
        old: MPI_Datatype, newtype: *mut MPI_Datatype,
    ) {
        let (mut inner, axes) = (Datatype::get(old), length(ndims));
        for step in 0..axes {
            let axis = if order == MPI_ORDER_C { axes - 1 - step } else { step };
            let [size, len, start] = [sizes, subsizes, starts].map(|numbers| *numbers.add(axis));
            let block = (start as isize * inner.extent, length(len), inner.clone());
            inner = Rc::new(Datatype::of([block]).resized(0, size as isize * inner.extent));
        }
        put(newtype, Rc::unwrap_or_clone(inner).register());
    }

    fn MPI_Type_create_resized as mpi_type_create_resized_(
        old: MPI_Datatype, lower: MPI_Aint, extent: MPI_Aint, newtype: *mut MPI_Datatype,
    ) {
        put(newtype, Rc::unwrap_or_clone(Datatype::get(old)).resized(lower, extent).register());
    }

    fn MPI_Type_dup as mpi_type_dup_(old: MPI_Datatype, newtype: *mut MPI_Datatype) {
        put(newtype, Rc::unwrap_or_clone(Datatype::get(old)).register());
    }

    fn MPI_Type_commit as mpi_type_commit_(datatype: *mut MPI_Datatype) {
        Datatype::get(*datatype);
    }

    fn MPI_Type_free as mpi_type_free_(datatype: *mut MPI_Datatype) {
        DERIVED.with(|derived| derived.remove(datatype.replace(MPI_DATATYPE_NULL)));
    }

    fn MPI_Type_size as mpi_type_size_(datatype: MPI_Datatype, size: *mut int) {
        put(size, int_or_undefined(Datatype::get(datatype).size));
    }

    fn MPI_Type_get_extent as mpi_type_get_extent_(
        datatype: MPI_Datatype, lower: *mut MPI_Aint, extent: *mut MPI_Aint,
    ) {
        put(lower, Datatype::get(datatype).lower);
        put(extent, extent_of(datatype));
    }

    fn MPI_Type_get_true_extent as mpi_type_get_true_extent_(
        datatype: MPI_Datatype, lower: *mut MPI_Aint, extent: *mut MPI_Aint,
    ) {
        let (low, high) = Datatype::get(datatype).span(1);
        put(lower, low);
        put(extent, high - low);
    }

    fn MPI_Get_address as mpi_get_address_(location: *const void, address: *mut MPI_Aint) {
        put(address, location as isize);
    }

    fn MPI_Get_count as mpi_get_count_(
        status: *const MPI_Status, datatype: MPI_Datatype, count: *mut int,
    ) {
        put(count, whole(*status, Datatype::get(datatype).size));
    }

    fn MPI_Get_elements as mpi_get_elements_(
        status: *const MPI_Status, datatype: MPI_Datatype, count: *mut int,
    ) {
        let values = Datatype::get(datatype).values_in((*status).len);
        put(count, values.map_or(MPI_UNDEFINED, int_or_undefined));
    }

    fn MPI_Pack_size as mpi_pack_size_(
        count: int, datatype: MPI_Datatype, _comm: MPI_Comm, size: *mut int,
    ) {
        put(size, int_or_undefined(length(count).saturating_mul(Datatype::get(datatype).size)));
    }

    fn MPI_Pack as mpi_pack_(
        inbuf: *const void, count: int, datatype: MPI_Datatype, outbuf: *mut void, size: int,
        position: *mut int, _comm: MPI_Comm,
    ) {
        let from = Buffer::new(inbuf, count, datatype);
        let place = advance(size, position, from.len());
        array_mut(outbuf.cast(), length(size))[place].copy_from_slice(&from.packed());
    }

    fn MPI_Unpack as mpi_unpack_(
        inbuf: *const void, size: int, position: *mut int, outbuf: *mut void, count: int,
        datatype: MPI_Datatype, _comm: MPI_Comm,
    ) {
        let into = Buffer::new(outbuf, count, datatype);
        into.unpack(&array(inbuf.cast(), length(size))[advance(size, position, into.len())]);
    }
}
