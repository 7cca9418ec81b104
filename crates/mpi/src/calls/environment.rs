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

/// Ranks may run different executables, and each must answer the calls that any of them links.
fn share_linked_calls() {
    let own = ENGINE.with(|it| u64::from(it.links_synchronous_sends) << u8::from(it.links_cancel));
    let most = Communicator::get(MPI_COMM_WORLD).highest(own);
    ENGINE.with(|it| (it.links_synchronous_sends, it.links_cancel) = (most > 0, most > 1));
}

/// A rank that exits with 0 and no `MPI_Finalize` fails its job. But it first waits for the others, so that their
/// work is not cut short, and so that one which needs it can name its call. Any exit handler may still finalize.
fn leave_at_exit() {
    static IS_QUITTING: Global<bool> = Global::new(false);
    extern "C" fn note_status(status: int, pid: usize) {
        IS_QUITTING.with(|it| *it = status == 0 && pid == process::getpid() as usize);
    }
    extern "C" fn leave() {
        let is_running = STAGE.with(|stage| *stage == Stage::Running);
        if is_running && IS_QUITTING.with(|it| *it) && !ENGINE.is_in_use() {
            process::CALL.with(|call| *call = "exit");
            process::flush();
            ENGINE.with(|engine| engine.leave(true));
        }
    }
    #[used]
    #[unsafe(link_section = ".fini_array.00000")]
    static LAST_OF_ALL: extern "C" fn() = leave;
    process::on_exit(note_status, process::getpid() as usize);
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
        share_linked_calls();
        leave_at_exit();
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
        if STAGE.with(|stage| *stage != Stage::Running) {
            fatal!("it may be called only once, after MPI_Init");
        }
        ENGINE.with(|engine| engine.leave(false));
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
