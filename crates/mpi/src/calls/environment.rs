//! Starting, ending, time and errors.

use super::*;
use crate::process::{self, abort};
use crate::table::Global;
use crate::wire;
use alloc::{format, string::String};

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Before,
    Running,
    Finalized,
}

static STAGE: Global<Stage> = Global::new(Stage::Before);
static THREAD_LEVEL: Global<int> = Global::new(MPI_THREAD_SINGLE);
static MAIN_THREAD: Global<usize> = Global::new(0);

/// A rank has no lasting machine, and shares memory with no other, so each is its own processor.
pub fn processor_name() -> String {
    format!("rank-{}", wire::me())
}

pub fn error_string(code: int) -> String {
    if code == MPI_SUCCESS { "no error".into() } else { format!("MPI error {code}") }
}

pub unsafe fn put_string(text: &str, into: *mut char, len: *mut int) {
    into.copy_from(text.as_ptr(), text.len());
    into.add(text.len()).write(0);
    put(len, text.len() as int);
}

calls! {
    fn MPI_Init(_argc: *mut int, _argv: *mut *mut *mut char) {
        if STAGE.with(|stage| core::mem::replace(stage, Stage::Running)) != Stage::Before {
            fatal!("it may be called only once");
        }
        if !wire::begin_run() {
            fatal!("another MPI program in this rank has yet to call MPI_Finalize; run them in turn");
        }
        crate::process::keep_freed_memory();
        MAIN_THREAD.with(|main| *main = process::pthread_self());
        Communicator::start();
    }

    fn MPI_Init_thread(
        argc: *mut int, argv: *mut *mut *mut char, required: int, provided: *mut int,
    ) {
        MPI_Init(argc, argv);
        THREAD_LEVEL.with(|level| *level = required.min(MPI_THREAD_SERIALIZED));
        MPI_Query_thread(provided);
    }

    fn MPI_Query_thread as mpi_query_thread_(provided: *mut int) {
        put(provided, THREAD_LEVEL.with(|level| *level));
    }

    fn MPI_Is_thread_main as mpi_is_thread_main_(flag: *mut int) {
        put(flag, MAIN_THREAD.with(|main| *main == process::pthread_self()).into());
    }

    fn MPI_Initialized as mpi_initialized_(flag: *mut int) {
        put(flag, STAGE.with(|stage| *stage != Stage::Before).into());
    }

    /// A barrier, so that a rank which then fails does not cut short another's work.
    fn MPI_Finalize as mpi_finalize_() {
        Communicator::get(MPI_COMM_WORLD).highest(0);
        wire::end_run();
        STAGE.with(|stage| *stage = Stage::Finalized);
    }

    fn MPI_Finalized as mpi_finalized_(flag: *mut int) {
        put(flag, STAGE.with(|stage| *stage == Stage::Finalized).into());
    }

    #[allow(unreachable_code)]
    fn MPI_Abort as mpi_abort_(_comm: MPI_Comm, code: int) {
        abort(code, format_args!("the program gave up, with code {code}"))
    }

    fn MPI_Get_version as mpi_get_version_(version: *mut int, subversion: *mut int) {
        put(version, MPI_VERSION);
        put(subversion, MPI_SUBVERSION);
    }

    fn MPI_Get_library_version(version: *mut char, len: *mut int) {
        put_string("Tidewater MPI", version, len);
    }

    fn MPI_Get_processor_name(name: *mut char, len: *mut int) {
        put_string(&processor_name(), name, len);
    }

    fn MPI_Error_string(code: int, text: *mut char, len: *mut int) {
        put_string(&error_string(code), text, len);
    }

    fn MPI_Error_class as mpi_error_class_(code: int, kind: *mut int) {
        put(kind, code);
    }

    /// Errors stay fatal, so a call that returns has succeeded.
    fn MPI_Comm_set_errhandler as mpi_comm_set_errhandler_(comm: MPI_Comm, with: MPI_Errhandler) {
        Communicator::get(comm).error_handler.set(with);
    }

    fn MPI_Comm_get_errhandler as mpi_comm_get_errhandler_(
        comm: MPI_Comm, handler: *mut MPI_Errhandler,
    ) {
        put(handler, Communicator::get(comm).error_handler.get());
    }

    fn MPI_Errhandler_free as mpi_errhandler_free_(handler: *mut MPI_Errhandler) {
        put(handler, MPI_ERRHANDLER_NULL);
    }

    fn MPI_Errhandler_set as mpi_errhandler_set_(comm: MPI_Comm, with: MPI_Errhandler) {
        MPI_Comm_set_errhandler(comm, with);
    }

    fn MPI_Alloc_mem(size: MPI_Aint, _info: MPI_Info, pointer: *mut void) {
        let block = process::malloc(size as usize);
        if block.is_null() {
            fatal!("there is no memory for {size} bytes");
        }
        put(pointer.cast(), block);
    }

    fn MPI_Free_mem(block: *mut void) {
        process::free(block);
    }
}

#[cfg_attr(feature = "linked", unsafe(no_mangle))]
pub extern "C" fn MPI_Wtime() -> f64 {
    process::now().as_secs_f64()
}

#[cfg_attr(feature = "linked", unsafe(no_mangle))]
pub extern "C" fn MPI_Wtick() -> f64 {
    1e-9
}

/// The standard has it do nothing, unless a profiler replaces it.
#[cfg_attr(feature = "linked", unsafe(no_mangle))]
pub extern "C" fn MPI_Pcontrol(_level: int) -> int {
    MPI_SUCCESS
}
