//! `tidewater mpicc`, `mpicxx` and `mpifort`: the machine's own compilers, with what it takes to
//! make a static-PIE program that has `mpi.h`, `mpif.h`, `tidewater.h` and the MPI library.

mod kit;
mod linkage;
mod response_files;

use anyhow::Result;
use std::{env, ffi::OsString, process::Command};

/// With one of these the compiler makes no executable.
const NOT_LINKING: [&str; 8] = ["-c", "-S", "-E", "-M", "-MM", "-fsyntax-only", "-r", "-shared"];

/// libgfortran refers to these `pthread_` functions weakly, which pulls nothing from a static libc.
/// Yet it calls them if anything else has pulled in threads, as OpenMP does, and jumps to address 0.
const WEAK_IN_LIBGFORTRAN: &str = "cond_broadcast cond_destroy cond_init cond_wait create getspecific \
    join key_create key_delete mutex_destroy mutex_init mutex_lock mutex_trylock mutex_unlock \
    rwlock_destroy rwlock_init rwlock_rdlock rwlock_unlock rwlock_wrlock self setspecific";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Language {
    C,
    Cxx,
    Fortran,
}

impl Language {
    fn compiler(self) -> String {
        let (variable, usual) = match self {
            Self::C => ("TIDEWATER_CC", "gcc"),
            Self::Cxx => ("TIDEWATER_CXX", "g++"),
            Self::Fortran => ("TIDEWATER_FC", "gfortran"),
        };
        env::var(variable).unwrap_or_else(|_| usual.into())
    }

    /// The compiler's command for the user's arguments.
    pub fn command(self, given: &[OsString]) -> Result<Command> {
        let (compiler, kit) = (self.compiler(), kit::unpack()?);
        let mut command = Command::new(&compiler);
        // First, so that it wins over another MPI's folder that a Makefile names.
        command.arg("-I").arg(&kit).arg("-L").arg(&kit).arg("-fPIE");
        // A huge stack frame would otherwise leap the gap below the stack, into a neighbour's heap.
        command.arg("-fstack-clash-protection");
        if self == Self::Fortran {
            command.arg("-I").arg(kit::fortran_module(&kit, &compiler)?);
            // One subroutine takes buffers of every type.
            command.arg("-fallow-argument-mismatch");
        }
        let among = |argument: &OsString, options: &[&str]| options.iter().any(|it| argument == it);
        let arguments = response_files::expand(given);
        let kept = linkage::overrule(&arguments);
        // A response file may hold more than a command can, so it stays one if it needs no change.
        command.args(if kept == arguments { given } else { &kept }).env_remove("LD_RUN_PATH");
        let only_asks = arguments.len() <= 1 && arguments.iter().all(|it| among(it, &["-v"]));
        if !only_asks && !arguments.iter().any(|argument| among(argument, &NOT_LINKING)) {
            command.args(["-static-pie", "-Wl,--gc-sections", "-lmpi"]);
            if self == Self::Fortran || arguments.iter().any(|it| it == "-lgfortran") {
                let pull = |name| format!("-Wl,-u,pthread_{name}");
                command.args(WEAK_IN_LIBGFORTRAN.split(' ').map(pull));
            }
        }
        Ok(command)
    }
}
