//! How Fortran passes arguments, and the few subroutines that differ from C's in more than that.

use super::completion::{MPI_Testany, MPI_Testsome, MPI_Waitany, MPI_Waitsome};
use super::environment::{self, MPI_Init, MPI_Init_thread, error_string, processor_name};
use super::point_to_point::MPI_Buffer_detach;
use super::*;
use core::ptr::null_mut;

/// The common block of `mpif.h`: `MPI_IN_PLACE`, then the variables that stand for null pointers.
#[cfg_attr(feature = "linked", unsafe(export_name = "mpi_sentinels_"))]
static mut SENTINELS: Sentinels = Sentinels([0; 14]);

#[repr(C, align(64))]
struct Sentinels([int; 14]);

/// A C parameter, which Fortran passes by reference.
pub trait Argument {
    unsafe fn read(reference: *mut void) -> Self;
}

impl Argument for int {
    unsafe fn read(reference: *mut void) -> Self {
        *reference.cast()
    }
}

impl Argument for MPI_Aint {
    unsafe fn read(reference: *mut void) -> Self {
        *reference.cast()
    }
}

impl<T> Argument for *mut T {
    unsafe fn read(reference: *mut void) -> Self {
        match reference.addr().wrapping_sub((&raw const SENTINELS).addr()) {
            0 => IN_PLACE.cast_mut().cast(),
            offset if offset < size_of::<[int; 14]>() => null_mut(),
            _ => reference.cast(),
        }
    }
}

impl<T> Argument for *const T {
    unsafe fn read(reference: *mut void) -> Self {
        <*mut T as Argument>::read(reference)
    }
}

macro_rules! subroutines {
    ($(fn $name:ident $parameters:tt $(-> $result:ty)? $body:block)*) => {
        $(
            #[cfg_attr(feature = "linked", unsafe(no_mangle))]
            pub unsafe extern "C" fn $name $parameters $(-> $result)? $body
        )*
    };
}

/// Fortran counts from 1.
unsafe fn renumber(indices: *mut int, count: int) {
    let found = array_mut(indices, count.max(0) as usize).iter_mut();
    found.filter(|index| **index != MPI_UNDEFINED).for_each(|index| *index += 1);
}

/// Fortran pads with blanks, and passes a string's room after all the other arguments.
unsafe fn put_string(text: &str, into: *mut char, room: usize, len: *mut int) -> int {
    let used = text.len().min(room);
    into.write_bytes(b' ', room);
    into.copy_from(text.as_ptr(), used);
    *len = used as int;
    MPI_SUCCESS
}

subroutines! {
    fn mpi_init_(error: *mut int) {
        *error = MPI_Init(null_mut(), null_mut());
    }

    fn mpi_init_thread_(required: *const int, provided: *mut int, error: *mut int) {
        *error = MPI_Init_thread(null_mut(), null_mut(), *required, provided);
    }

    fn mpi_wtime_() -> f64 {
        environment::MPI_Wtime()
    }

    fn mpi_wtick_() -> f64 {
        environment::MPI_Wtick()
    }

    fn mpi_get_processor_name_(name: *mut char, len: *mut int, error: *mut int, room: usize) {
        *error = put_string(&processor_name(), name, room, len);
    }

    fn mpi_error_string_(
        code: *const int, text: *mut char, len: *mut int, error: *mut int, room: usize,
    ) {
        *error = put_string(&error_string(*code), text, room, len);
    }

    fn mpi_comm_set_name_(comm: *const int, name: *const char, error: *mut int, room: usize) {
        communicators::set_name(*comm, array(name, room));
        *error = MPI_SUCCESS;
    }

    fn mpi_comm_get_name_(
        comm: *const int, name: *mut char, len: *mut int, error: *mut int, room: usize,
    ) {
        *error = put_string(&Communicator::get(*comm).name.borrow(), name, room, len);
    }

    fn mpi_pcontrol_(level: *const int) {
        environment::MPI_Pcontrol(*level);
    }

    fn mpi_buffer_detach_(_buffer: *mut void, size: *mut int, error: *mut int) {
        *error = MPI_Buffer_detach(null_mut(), size);
    }

    fn mpi_waitany_(
        count: *const int, requests: *mut int, index: *mut int, status: *mut void, error: *mut int,
    ) {
        *error = MPI_Waitany(*count, requests, index, Argument::read(status));
        renumber(index, 1);
    }

    fn mpi_testany_(
        count: *const int, requests: *mut int, index: *mut int, flag: *mut int, status: *mut void,
        error: *mut int,
    ) {
        *error = MPI_Testany(*count, requests, index, flag, Argument::read(status));
        renumber(index, 1);
    }

    fn mpi_waitsome_(
        count: *const int, requests: *mut int, outcount: *mut int, indices: *mut int,
        statuses: *mut void, error: *mut int,
    ) {
        *error = MPI_Waitsome(*count, requests, outcount, indices, Argument::read(statuses));
        renumber(indices, *outcount);
    }

    fn mpi_testsome_(
        count: *const int, requests: *mut int, outcount: *mut int, indices: *mut int,
        statuses: *mut void, error: *mut int,
    ) {
        *error = MPI_Testsome(*count, requests, outcount, indices, Argument::read(statuses));
        renumber(indices, *outcount);
    }
}
