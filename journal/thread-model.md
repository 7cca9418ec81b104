# The thread model

## The problem

A thread must be movable at any instruction, in programs that know nothing of Tidewater. Moving only a
stack and a heap cannot do that: a `LazyLock`, a `println!` or `errno` leaves a pointer into state that
other threads share. So each thread is a private instance of the whole static executable, and the worker
answers its system calls. That much was settled before any code. This entry is about what was left open.

Figures are from `cargo bench -p tidewater-worker` unless they say otherwise, on a 32-core Xeon VM with
Linux 7.3. **The machine was shared and overloaded throughout (load average 38 to 75).** Ranges are over
three runs, except where one figure is given.

| what | measured | aim |
|---|---|---|
| a loop that makes no calls, against native (median of 7, with the worker's start) | 1.016x | 1.03x |
| C, with trees and libm | 1.013x to 1.019x | 1.03x |
| Rust, with regex and flate2, printing a line every millisecond | **1.058x to 1.070x** | 1.03x |
| a system call | 1.15 to 1.19 µs | |
| a message's round trip within a worker | **4.2 µs** on one runner, 4.4 to 5.5 on four | 2 µs |
| an idle C thread | 49 to 52 KiB, and 4 KiB of page tables | 128 KB |
| starting one | 0.44 to 0.67 ms of CPU | |
| moving a small spinning thread between two workers, with no network | 0.43 to 0.49 ms | |
| paced to 0.05, 0.5 and 1.5 CPUs | 0.049 to 0.051, 0.500 to 0.501, 1.46 to 1.50 | |
| scanning 512 MiB | 2.0 to 2.4 ms | |

Two aims are missed. In the Rust program 96% of the worker's samples were in the program's own code, and
four of seven runs spent within 2.2% of the native time there while three spent 9% to 33% more. I suspect
that the wake-up for each line lands on a sibling hyperthread, but did not show it. The round trip's
profile is flat: clock reads are the largest item at 7%, and the rest is spread over the mailboxes,
`malloc`, the locks and four switches.

## Switching

A signal handler copies the frame and jumps to the runner, and the runner resumes with `XRSTOR` and
`IRETQ`. Nothing returns through `sigreturn` into a thread. That leaves one way in, so there is one place
to test for a pending interrupt, and it makes the lease exact: a worker that is stopped past its deadline
and continued runs no further, which a test checks 40 times a run by reading a counter in the thread.

The gate zeroes the vector registers, which a call may clobber anyway. Otherwise the worker's leftovers
could be spilled into a thread's padding, sent in a message, and differ in a replay.

## A stack that is charged as it grows

Sampling the stack pointer at ticks would be free, but then the moment at which a thread passes its cap
would differ between a run and its replay. Growth has to come from faults. I weighed three ways to get
them, and built only the last:

| room below the stack | mappings for each thread (GNU ld, lld) | cost |
|---|---|---|
| `PROT_NONE` | 4, 5 | 13,000 Rust threads in a worker |
| guard markers | 2, 3 | Linux 6.13, a fallback, and a page table for every 2 MiB of room, since a large frame leaps a single guard page |
| left unmapped | 3, 4 | nothing |

A hole also makes a gap of up to 1 GiB free, so a Fortran array that leaps the limit is reported as an
overflow instead of landing in a neighbour. The price is a limit of about 16,000 Rust threads in a worker
at the default `vm.max_map_count`, not the 30,000 that I hoped for. A test runs 15,000 C threads, and a
job of 23,000 on one node failed with the advice to raise the setting. Two more mappings are saved by
not enforcing RELRO and by telling Rust that a signal stack exists already.

## Exact dirty tracking

A page that is unmapped and mapped again, or moved by `mremap`, can fool a scan. Rather than have the
worker report such pages, it never moves a mapping. An extent is one anonymous mapping, `munmap` is
`MADV_DONTNEED`, and `mremap` is `UFFDIO_MOVE`, so any page with new contents is born unprotected. A test
remaps, discards and protects at random under 2,000 moves that copy only what scans report. Pushing
100 million words onto a `Vec`, which is all `mremap`, took 0.52 s against 0.56 s natively (one run).

## Landing pages

A throwaway C program, filling 256 MiB in pieces of 256 KiB, four times over:

| way | GB/s |
|---|---|
| `UFFDIO_COPY`, born write-protected | 3.6 to 4.0 |
| `process_vm_writev`, then protect | 3.0 to 3.2 |
| the same into huge pages | 0.5 to 1.0 |

So `fill` uses the first. In the benchmark it ran at 0.6, 1.4 and 2.9 GB/s, and at 5.7 to 7.1 over pages
that existed. I first took the 0.6 for a fault of mine. The likelier cause is that this VM's host backs
memory on first touch, which would explain the huge pages too.

## Running ahead of pages

- Guard markers on the missing pages were my first choice. `UFFDIO_COPY` refuses to replace one
  (`EEXIST`), and removing it first would show the thread a page of zeros.
- `UFFDIO_POISON` works here. But as I read the kernel, one built with `CONFIG_MEMORY_FAILURE` logs each
  such fault as a hardware error, and this one is built without, so I could not check.
- So the extents go into userfaultfd's missing mode, with SIGBUS. Absent pages that really are zeros get
  the zero page at landing, so the worker's own copies cannot fault. Leaving the mode means unregistering,
  which forgets which pages are unwritten, so the worker reads those marks first and puts them back.

## Who runs a woken thread

Waking a second runner costs more than a whole round trip, so a thread that habitually blocks just after
waking another hands over its own runner. At first one prompt block earned that trust. Then, wary of
serialising lockstep solvers, I required 32 in a row: 30% of a ping-pong's profile went to futex wakes,
presumably because any hiccup ended the streak, and a trip took 6.4 µs on a cluster. Now a miss costs
32 points of up to 255.

## Wrong guesses

- I expected any heap to shrink. glibc never trims what it got after `brk` first failed, so a heap of
  small blocks shrinks only while it fits in the thread's first extent. The cure was in the allocator of
  addresses, which gives roomier homes to jobs with few threads.
- I masked CPUID only for jobs on mixed machines. But `std::random_device` takes RDSEED wherever it sees
  it, which would fail an ordinary C++ program at its first crash. Every job now has it hidden, which
  added about 0.15 ms to a start.

## Fewer runners for a throttled worker: no gain

A throttled worker runs all its runners by fits. The guess was that this crowds out a neighbour with one thread, which
an audit had seen 14% short. "Keep only as many runners going as a worker's rate pays for" tried the alternative. On
four cores the lone thread got 1.01 CPUs either way, and `share-threads` on an idle VM had errors of 0.00 and 0.00
without it, 0.00 and 0.01 with. It was retired in "Let a throttled worker use all its runners again".
It was tried once more on `spike-cold`, against the guess that fewer runners would steady the spiking tenant's share:
3% of windows lapsed with it and 1% without, in one run each on a crowded machine.
