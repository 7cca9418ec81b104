//! Names code in a way that holds in every instance of the program, wherever its files are loaded.

#![allow(unsafe_code)]

use serde::{Deserialize, Serialize};
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::{ptr, slice};

const PT_LOAD: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Code {
    /// The path of a shared library. The executable's is empty.
    object: CString,
    offset: usize,
}

/// The start of a `dl_phdr_info`.
#[repr(C)]
struct Object {
    base: usize,
    name: *const c_char,
    segments: *const Segment,
    count: u16,
}

/// An `Elf64_Phdr`.
#[repr(C)]
struct Segment {
    kind: u32,
    _flags_and_offset: [u32; 3],
    address: usize,
    _physical_address_and_file_len: [usize; 2],
    len: usize,
    _align: usize,
}

type Visit<'a> = &'a mut dyn FnMut(&CStr, usize, &[Segment]) -> bool;

unsafe extern "C" {
    fn dl_iterate_phdr(
        visit: unsafe extern "C" fn(&Object, usize, *mut c_void) -> c_int,
        data: *mut c_void,
    ) -> c_int;
}

/// The first answer that `look` gives for a loaded file's name, base and segments.
fn find_object<T>(look: impl Fn(&CStr, usize, &[Segment]) -> Option<T>) -> Option<T> {
    unsafe extern "C" fn each(object: &Object, _: usize, visit: *mut c_void) -> c_int {
        // SAFETY: the loader describes a file that stays loaded meanwhile, and `visit` is the one below.
        unsafe {
            let segments = slice::from_raw_parts(object.segments, object.count.into());
            (*visit.cast::<Visit>())(CStr::from_ptr(object.name), object.base, segments).into()
        }
    }
    let mut found = None;
    let mut visit: Visit = &mut |name, base, segments| {
        found = look(name, base, segments);
        found.is_some()
    };
    // SAFETY: `each` is given the `Visit` that it expects, which outlives the call.
    unsafe { dl_iterate_phdr(each, (&raw mut visit).cast()) };
    found
}

impl Code {
    pub fn at(address: *const ()) -> Self {
        let found = find_object(|name, base, segments| {
            let offset = address.addr().wrapping_sub(base);
            let holds =
                |it: &Segment| it.kind == PT_LOAD && offset.wrapping_sub(it.address) < it.len;
            segments.iter().any(holds).then(|| Self { object: name.into(), offset })
        });
        found.expect("a spawned function must lie in the program or in one of its libraries")
    }

    pub fn address(&self) -> *const () {
        let Self { object, offset } = self;
        let Some(base) = find_object(|name, base, _| (name == &**object).then_some(base)) else {
            panic!(
                "the spawned function is in {object:?}, which a child has not loaded; link the program with it"
            )
        };
        ptr::with_exposed_provenance(base.wrapping_add(*offset))
    }
}

#[test]
fn code_is_named_by_the_file_that_holds_it() {
    let [own, libc] = [Code::at as *const (), dl_iterate_phdr as *const ()];
    assert_eq!([Code::at(own).address(), Code::at(libc).address()], [own, libc]);
    assert_ne!(Code::at(own).object, Code::at(libc).object);
}
