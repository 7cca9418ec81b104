//! What the library takes from the program's libc, and how it fails.

use crate::table::Global;
use alloc::format;
use core::ffi::{c_int, c_void};
use core::fmt::Arguments;
use core::time::Duration;

unsafe extern "C" {
    safe fn _exit(status: c_int) -> !;
    safe fn sched_yield() -> c_int;
    fn fflush(stream: *mut c_void) -> c_int;
    fn write(descriptor: c_int, bytes: *const u8, len: usize) -> isize;
    fn clock_gettime(clock: c_int, time: *mut [i64; 2]) -> c_int;
    safe fn mallopt(parameter: c_int, value: c_int) -> c_int;
    pub safe fn getpid() -> c_int;
    pub safe fn on_exit(handler: extern "C" fn(c_int, usize), argument: usize) -> c_int;
    pub safe fn pthread_self() -> usize;
    pub safe fn malloc(len: usize) -> *mut c_void;
    pub fn free(block: *mut c_void);
}

/// Before an abort ends them, processes such as `tee` get so many turns to pass its message on.
const TURNS_FOR_FILTERS: usize = 16;

/// The call in hand, for errors to name.
pub static CALL: Global<&str> = Global::new("MPI");

/// Ends the job with a message.
macro_rules! fatal {
    ($($message:tt)*) => { $crate::process::abort(1, format_args!($($message)*)) };
}
pub(crate) use fatal;

/// Fails the rank, and so its whole job, even if a script has started this process.
pub fn abort(status: c_int, message: Arguments) -> ! {
    let line = format!("{} on rank {}: {message}\n", CALL.with(|call| *call), crate::wire::me());
    flush();
    // SAFETY: `write` reads only the line.
    unsafe { write(2, line.as_ptr(), line.len()) };
    (0..TURNS_FOR_FILTERS).for_each(|_| give_way());
    // An error may also come before `MPI_Init`, or after `MPI_Finalize`.
    crate::wire::begin_run();
    _exit(if status as u8 == 0 { 1 } else { status })
}

pub fn flush() {
    // SAFETY: a null stream means all of them.
    unsafe { fflush(core::ptr::null_mut()) };
}

/// A solver that frees its work arrays in every step would fault them in again in the next. So
/// malloc starts with the highest thresholds that it could come to by itself.
pub fn keep_freed_memory() {
    const M_TRIM_THRESHOLD: c_int = -1;
    const M_MMAP_THRESHOLD: c_int = -3;
    mallopt(M_MMAP_THRESHOLD, 32 << 20);
    mallopt(M_TRIM_THRESHOLD, 64 << 20);
}

/// Lets the node's other threads run.
pub fn give_way() {
    sched_yield();
}

/// Monotonic time. The reading is logged, so the next send waits for the log.
///
/// The library does its sums with time in integers. Floating point would set the program's own
/// exception flags, and spring its traps.
pub fn now() -> Duration {
    const CLOCK_MONOTONIC: c_int = 1;
    /// For `MPI_Wtime`. An `f64` of seconds since 1970 would resolve only a quarter of a microsecond.
    static ORIGIN: Global<Option<i64>> = Global::new(None);
    let mut time = [0; 2];
    // SAFETY: a `timespec` is two 64-bit words.
    unsafe { clock_gettime(CLOCK_MONOTONIC, &mut time) };
    let seconds = time[0] - ORIGIN.with(|origin| *origin.get_or_insert(time[0]));
    Duration::new(seconds.max(0) as u64, time[1] as u32)
}

/// How many bytes a rate comes to in this time.
pub fn bytes_in(time: Duration, bytes_a_second: u64) -> usize {
    ((time.as_micros() as u64).saturating_mul(bytes_a_second) / 1_000_000) as usize
}

#[cfg(feature = "linked")]
mod runtime {
    use super::{free, malloc};
    use core::alloc::{GlobalAlloc, Layout};

    struct Malloc;

    // SAFETY: malloc aligns to 16 bytes, and nothing in this crate needs more.
    unsafe impl GlobalAlloc for Malloc {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            malloc(layout.size()).cast()
        }

        unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
            // SAFETY: the caller got the block from `alloc`.
            unsafe { free(block.cast()) }
        }
    }

    #[global_allocator]
    static ALLOCATOR: Malloc = Malloc;

    // The precompiled `alloc` names this, though nothing here unwinds. It is weak because the
    // program may link other Rust code, which has the real one.
    core::arch::global_asm!(".weak rust_eh_personality", "rust_eh_personality: ud2");

    #[panic_handler]
    fn panic(info: &core::panic::PanicInfo) -> ! {
        fatal!("{}", info.message())
    }
}
