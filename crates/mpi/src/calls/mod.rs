//! The standard's functions. `calls!` makes three things of each definition, so they cannot
//! disagree: the C function, the Fortran subroutine, and the line of `mpi.h`.
//!
//! # Safety
//! The contract of every function here is the standard's: each pointer is valid for what the
//! standard says that the call does with it. The bodies rely on nothing else.

#![allow(non_camel_case_types, non_snake_case, clippy::too_many_arguments)]
#![allow(unsafe_op_in_unsafe_fn, reason = "the one contract above covers every body")]
#![cfg_attr(not(feature = "linked"), allow(dead_code, reason = "only programs call these"))]

/// `fn MPI_Name as fortran_name_(parameters) { body }`. Without `as`, it is for C alone.
macro_rules! calls {
    ($(
        $(#[$doc:meta])*
        fn $name:ident $(as $fortran:ident)? ($($parameter:ident: $type:ty),* $(,)?) $body:block
    )*) => {
        $(
            $(#[$doc])*
            #[cfg_attr(feature = "linked", unsafe(no_mangle))]
            pub unsafe extern "C" fn $name($($parameter: $type),*) -> int {
                crate::process::CALL.with(|call| *call = stringify!($name));
                $body;
                crate::constants::MPI_SUCCESS
            }
            subroutine!($name $($fortran)? ($($parameter: $type),*));
        )*
        pub const PROTOTYPES: &[Prototype] = &[$(Prototype {
            name: stringify!($name),
            parameters: &[$((stringify!($parameter), stringify!($type))),*],
        }),*];
    };
}

macro_rules! subroutine {
    ($name:ident $parameters:tt) => {};
    ($name:ident $fortran:ident ($($parameter:ident: $type:ty),*)) => {
        #[cfg_attr(feature = "linked", unsafe(no_mangle))]
        pub unsafe extern "C" fn $fortran($($parameter: *mut void,)* error: *mut int) {
            put(error, $name($(<$type as fortran::Argument>::read($parameter)),*));
        }
    };
}

mod collectives;
mod communicators;
mod completion;
mod datatypes;
mod environment;
mod fortran;
mod point_to_point;
mod topologies;

use crate::buffer::{Buffer, length};
use crate::communicator::Communicator;
use crate::constants::*;
use crate::engine::{ENGINE, Status};
use crate::process::fatal;
use alloc::vec::Vec;
use core::slice;

/// A C function that returns `int`.
pub struct Prototype {
    pub name: &'static str,
    /// Each name and type. A type is a C name, perhaps after `*const` or `*mut`.
    pub parameters: &'static [(&'static str, &'static str)],
}

/// Every function that `mpi.h` declares from its definition.
pub const PROTOTYPES: &[&[Prototype]] = &[
    environment::PROTOTYPES,
    point_to_point::PROTOTYPES,
    completion::PROTOTYPES,
    collectives::PROTOTYPES,
    communicators::PROTOTYPES,
    topologies::PROTOTYPES,
    datatypes::PROTOTYPES,
];

type int = i32;
type char = u8;
type void = core::ffi::c_void;
type MPI_Aint = isize;
type MPI_Comm = i32;
type MPI_Datatype = i32;
type MPI_Errhandler = i32;
type MPI_Group = i32;
type MPI_Info = i32;
type MPI_Op = i32;
type MPI_Request = i32;
type MPI_Status = Status;

const IN_PLACE: *const void = core::ptr::without_provenance(1);

/// Stores a result, unless the program ignores it.
unsafe fn put<T>(into: *mut T, value: T) {
    if !into.is_null() {
        into.write(value);
    }
}

/// Stores one of an array of statuses, unless the program ignores them all. The standard leaves the
/// field `MPI_ERROR` to the program, in every call that succeeds.
unsafe fn put_status(array: *mut Status, index: usize, status: Status) {
    if !array.is_null() {
        let into = array.add(index);
        ((*into).source, (*into).tag) = (status.source, status.tag);
        ((*into).cancelled, (*into).len) = (status.cancelled, status.len);
    }
}

/// Stores one of an array of results, unless the program ignores them all.
unsafe fn put_at<T>(array: *mut T, index: usize, value: T) {
    if !array.is_null() {
        array.add(index).write(value);
    }
}

unsafe fn array<'a, T>(first: *const T, len: usize) -> &'a [T] {
    if len == 0 { &[] } else { slice::from_raw_parts(first, len) }
}

unsafe fn array_mut<'a, T>(first: *mut T, len: usize) -> &'a mut [T] {
    if len == 0 { &mut [] } else { slice::from_raw_parts_mut(first, len) }
}
