# MPI, and the programs that people already have

**Kept: eager sends on one stream for each pair of ranks, read only when a call needs them.** Timings
against Open MPI are in [peers.md](peers.md). The alternatives here were weighed on paper, and not built. Long sends have since
[become a rendezvous](bugs/mpi-sends-are-all-eager.md) after all, because eager ones hung right programs.

## Progress without a log

MPI says that a send finishes once its receive is posted, whatever the receiver is doing. Other MPIs keep
that rule by listening to every sender in every call. Here listening to anyone is logged, and the next send
then waits for two disks: a wildcard round trip took 7.4 ms where a named one took 0.42 ms, in one run on
a busy machine. So a halo exchange must be able to wait for one named rank and ignore the rest.

That is safe only if no sender ever needs its receiver. But the gate blocks a sender that is 4 MiB ahead,
so three ranks that each send 36 MiB before they wait (`progress.c`) would hang.

| option | why not |
|---|---|
| rendezvous, as Open MPI has for long messages | the receiver must listen to everybody, so every wait is logged |
| a send that fails instead of blocking, and a queue in the library | the failure is a logged answer, in just the programs that send most |
| no bound but the 1 GiB for all streams | a producer that outruns its consumer fills it, and carries it in every move |
| **a bound that doubles when a send has waited 20 ms, as does the wait** | kept |

A thread cannot tell whether a call blocked, so the last needs no log, though it depends on time. By
arithmetic, a program that must get 64 MiB ahead waits 0.3 s, once. It never shrinks again, and a crash's
pause stretches it too.

`MPI_Ssend` does need its receiver. Treating it as an ordinary send breaks programs that use it to detect
termination, and listening always would tax the many programs that never call it. Every rank is the same
static executable, so **the linker knows**: the synchronous sends are an archive member of their own, whose
constructor turns listening on.

## Polling

Each failed `Test` or `Iprobe` that reaches the gate is a byte of log, and 4 MiB of log forces a checkpoint.
Blocking briefly in a poll would cure that, but would cripple a program that polls between small pieces of
work. Instead, after `n` failures in a row only one call in `n / 64` looks, up to one in 256, and a look that
fails yields the runner. MPI lets a poll say "not yet". The count is the thread's own, so it replays, and
a message is seen late by under 2% of the polls already spent. The log's rate was not measured.

## `MPI_Wtime`

It is the real clock, and so logged. A solver that reads it in every step took 3.1 ms a step instead of
1.2 ms. Not logging it would be right for nearly every program, since timings are only printed; and wrong,
after a crash, for one that balances load by them. A made-up clock would make every program's own report
false. So the cost stays, and `docs/MPI.md` says so.

## Building it into one binary

The library is `no_std`, and a build script runs rustc on it to get one object. `--emit=obj -Clto` alone
leaves `core` out unless something is linked too, and the precompiled `alloc` still names
`rust_eh_personality`. One macro makes each call's C function, Fortran subroutine and line of `mpi.h`; all
handles are `int`s to make that possible. The survey program agreed with Open MPI at once but for two
mistakes of its own: it digested an unset word on one rank, and let a wildcard race with a later send.

Both mends came before the program's first commit, so a second reader could judge only the result. It is as strict as a
right test can be. Rank 0's result of `MPI_Exscan` is undefined by the standard and is the only result left out; `matching`
starts from zeroed words. The barrier comes after the wildcards have matched and been digested, and sends a collective's
traffic past slower ranks' pending wildcards, which tests more. No wildcard in the survey now has two possible *senders*;
`farm.cpp` has that case.

## Threads

bwa and minimap2 start pthreads even with `-t 1`, so refusing `clone` refused every aligner. Running them as
more Tidewater threads is impossible, since they share memory, and preempting them could not be replayed.
They are fibres in the worker that switch only at calls. A library that replaced `pthread_create` would have
missed Rust and anything linked without it. Both aligners gave their native output on the first run.

## What real programs found that the tests had not

- CoMD's build runs `which $(CC)`, which `tidewater mpicc` breaks. A link named `mpicc` now works.
- CloverLeaf jumped to address 0. Static libgfortran refers to pthread functions weakly, and calls them once
  OpenMP has linked some. `mpifort` now pulls them all in.
- CloverLeaf's rank 0 writes a file that the others read. **That is still not supported:** a shared file
  would be a second channel between ranks, needing its own log. A rank that fails after missing a file is told its
  name and the rule. Saying so at every miss would be noise, since programs look for many files that they can do without.
  It is probably the commonest reason left
  for a real MPI program to fail here, with MPI-IO next.
- `posix_fallocate` falls back on `fstatfs`, so refusing the one needed the other. Both are answered now.
