//! What reductions do to two operands: the predefined operations, and a program's own.

use crate::buffer::Buffer;
use crate::constants::*;
use crate::process::fatal;
use crate::table::{Global, Table};
use core::{cmp::Ordering, ffi::c_void};

/// `MPI_User_function`. Fortran's has the same form, since a datatype is an `int`.
pub type UserFunction = unsafe extern "C" fn(*mut c_void, *mut c_void, *mut i32, *mut i32);

pub static USER_FUNCTIONS: Global<Table<UserFunction>> =
    Global::new(Table::new("reduction operation", MPI_MINLOC + 1));

pub struct Operation {
    handle: i32,
    /// The handle of the operands' type, which a program's function is told.
    datatype: i32,
}

/// Sets each `$b` of `$right` to `$result`, where `$a` is its counterpart in `$left`.
macro_rules! each {
    ($left:ident, $right:ident, $type:ty, |$a:ident, $b:ident| $result:expr) => {
        // SAFETY: the callers pass the Rust type of the buffers' elements.
        unsafe { combine::<$type>($left, $right, |$a, $b| $result) }
    };
}

impl Operation {
    pub fn new(handle: i32, datatype: i32) -> Self {
        Self { handle, datatype }
    }

    /// `right = left ∘ right`. The two have the same count and datatype.
    pub fn apply(&self, left: &Buffer, right: &Buffer) {
        if (MPI_MAX..=MPI_MINLOC).contains(&self.handle) {
            return self.apply_predefined(left, right);
        }
        let function = USER_FUNCTIONS.with(|functions| *functions.get(self.handle));
        let (mut count, mut datatype) = (left.count as i32, self.datatype);
        // SAFETY: the program made the function for buffers of this datatype.
        unsafe { function(left.address.cast(), right.address.cast(), &mut count, &mut datatype) }
    }

    fn apply_predefined(&self, left: &Buffer, right: &Buffer) {
        macro_rules! integer {
            ($type:ty) => {
                match self.handle {
                    MPI_MAX => each!(left, right, $type, |a, b| a.max(b)),
                    MPI_MIN => each!(left, right, $type, |a, b| a.min(b)),
                    MPI_SUM => each!(left, right, $type, |a, b| a.wrapping_add(b)),
                    MPI_PROD => each!(left, right, $type, |a, b| a.wrapping_mul(b)),
                    MPI_LAND => each!(left, right, $type, |a, b| (a != 0 && b != 0).into()),
                    MPI_LOR => each!(left, right, $type, |a, b| (a != 0 || b != 0).into()),
                    MPI_LXOR => each!(left, right, $type, |a, b| ((a != 0) != (b != 0)).into()),
                    MPI_BAND => each!(left, right, $type, |a, b| a & b),
                    MPI_BOR => each!(left, right, $type, |a, b| a | b),
                    MPI_BXOR => each!(left, right, $type, |a, b| a ^ b),
                    _ => self.undefined(),
                }
            };
        }
        macro_rules! real {
            ($type:ty) => {
                match self.handle {
                    MPI_MAX => each!(left, right, $type, |a, b| if b > a { b } else { a }),
                    MPI_MIN => each!(left, right, $type, |a, b| if b < a { b } else { a }),
                    MPI_SUM => each!(left, right, $type, |a, b| a + b),
                    MPI_PROD => each!(left, right, $type, |a, b| a * b),
                    _ => self.undefined(),
                }
            };
        }
        macro_rules! complex {
            ($type:ty) => {
                match self.handle {
                    MPI_SUM => each!(left, right, [$type; 2], |a, b| [a[0] + b[0], a[1] + b[1]]),
                    MPI_PROD => each!(left, right, [$type; 2], |a, b| {
                        [a[0] * b[0] - a[1] * b[1], a[0] * b[1] + a[1] * b[0]]
                    }),
                    _ => self.undefined(),
                }
            };
        }
        macro_rules! located {
            ($value:ty, $index:ty) => {
                located!(left, right, $value, $index)
            };
            ($left:ident, $right:ident, $value:ty, $index:ty) => {
                match self.handle {
                    MPI_MAXLOC | MPI_MINLOC => each!($left, $right, Located<$value, $index>, |a, b| {
                        a.better(b, self.handle == MPI_MAXLOC)
                    }),
                    _ => self.undefined(),
                }
            };
        }
        match left.datatype.element.unwrap_or(MPI_DATATYPE_NULL) {
            MPI_INT8_T..=MPI_INTEGER1 => integer!(i8),
            MPI_UINT8_T..=MPI_CXX_BOOL => integer!(u8),
            MPI_INT16_T..=MPI_INTEGER2 => integer!(i16),
            MPI_UINT16_T..=MPI_UNSIGNED_SHORT => integer!(u16),
            MPI_INT32_T..=MPI_LOGICAL => integer!(i32),
            MPI_UINT32_T..=MPI_UNSIGNED => integer!(u32),
            MPI_INT64_T..=MPI_INTEGER8 => integer!(i64),
            MPI_UINT64_T..=MPI_UNSIGNED_LONG_LONG => integer!(u64),
            MPI_FLOAT..=MPI_REAL4 => real!(f32),
            MPI_DOUBLE..=MPI_REAL8 => real!(f64),
            MPI_LONG_DOUBLE if self.handle <= MPI_PROD => {
                each!(left, right, [u8; 16], |a, b| extended(self.handle, a, b))
            }
            MPI_C_FLOAT_COMPLEX..=MPI_COMPLEX8 => complex!(f32),
            MPI_C_DOUBLE_COMPLEX..=MPI_COMPLEX16 => complex!(f64),
            MPI_FLOAT_INT => located!(f32, i32),
            MPI_DOUBLE_INT => located!(f64, i32),
            MPI_LONG_INT => located!(i64, i32),
            MPI_2INT | MPI_2INTEGER => located!(i32, i32),
            MPI_2REAL => located!(f32, f32),
            MPI_2DOUBLE_PRECISION => located!(f64, f64),
            MPI_LONG_DOUBLE_INT => located!(LongDouble, i32),
            // It has a gap, so its runs are not whole pairs until it is packed.
            MPI_SHORT_INT => {
                let packed = [left, right].map(Buffer::packed_copy);
                let [first, second] = &packed;
                located!(first, second, i16, i32);
                right.copy_from(second);
            }
            _ => self.undefined(),
        }
    }

    fn undefined(&self) -> ! {
        fatal!("the operation is not defined on this datatype; make one with MPI_Op_create")
    }
}

/// A value and where it was found, without a C struct's padding.
#[repr(C, packed)]
#[derive(Clone, Copy)]
struct Located<V, I>(V, I);

impl<V: PartialOrd + Copy, I: PartialOrd + Copy> Located<V, I> {
    fn better(self, other: Self, highest: bool) -> Self {
        let (Self(value, index), Self(other_value, other_index)) = (self, other);
        let wins = if highest { value > other_value } else { value < other_value };
        if wins || value == other_value && index < other_index { self } else { other }
    }
}

/// # Safety
/// The buffers must have one layout, in which every run is a row of `T`.
unsafe fn combine<T>(left: &Buffer, right: &Buffer, with: impl Fn(T, T) -> T) {
    left.datatype.each_run(left.count, |at, len| {
        let [a, b] = [left, right].map(|side| side.address.wrapping_offset(at).cast::<T>());
        for index in 0..len / size_of::<T>() {
            // SAFETY: the element is inside the run, in both buffers.
            unsafe {
                let (a, b) = (a.add(index), b.add(index));
                b.write_unaligned(with(a.read_unaligned(), b.read_unaligned()));
            }
        }
    });
}

#[derive(Clone, Copy)]
struct LongDouble([u8; 16]);

impl PartialOrd for LongDouble {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let passes = |a: &Self, b: &Self| extended(MPI_MAX, a.0, b.0) != b.0;
        Some(passes(self, other).cmp(&passes(other, self)))
    }
}

impl PartialEq for LongDouble {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

/// Arithmetic on `long double`, for which Rust has no type.
fn extended(operation: i32, a: [u8; 16], mut b: [u8; 16]) -> [u8; 16] {
    macro_rules! x87 {
        ($($instruction:literal),*) => {
            // SAFETY: it reads and writes ten bytes of each operand, and leaves the x87 stack empty.
            unsafe {
                core::arch::asm!(
                    "fld tbyte ptr [{a}]", "fld tbyte ptr [{b}]", $($instruction,)*
                    "fstp tbyte ptr [{b}]", "fstp st(0)",
                    a = in(reg) a.as_ptr(), b = in(reg) b.as_mut_ptr(),
                    out("st(0)") _, out("st(1)") _, out("st(2)") _, out("st(3)") _,
                    out("st(4)") _, out("st(5)") _, out("st(6)") _, out("st(7)") _,
                )
            }
        };
    }
    match operation {
        MPI_MAX => x87!("fucomi st, st(1)", "fcmovb st, st(1)"),
        MPI_MIN => x87!("fucomi st, st(1)", "fcmovnb st, st(1)"),
        MPI_SUM => x87!("fadd st, st(1)"),
        _ => x87!("fmul st, st(1)"),
    }
    b
}
