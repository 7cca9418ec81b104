# Processes, pipes and signals

## The problem

A script could run only builtins, `xz` could not start, and no handler or timer ever ran. So `bwa mem | samtools sort`, which is how
those programs are used, was refused, and a search that ran until an alarm never ended.

## The choices

| question | chosen | rejected |
|---|---|---|
| What is a process? | A group of fibres, in the thread's one queue. Spin detection, preemption and mail needed no change. | A queue for each process would need each of those rules again, one level up. Kernel processes could not be replayed. |
| Where is its memory? | In the thread's extents. `execve` takes fresh addresses, and each region is marked with its *family*. | One place for all would exchange the stages of a pipeline at every 64 KiB. |
| And a fork's? | The parent's pages are copied aside, and the child runs first. If both live on, pages are moved at each change of turn. Windows stay. | Copy on write needs a fault for each page, and the node's scans own the write protection. |
| Shared memory? | The block of a written file, at one address in every process. | A second mapping of the same pages needs shared memory, which the sandbox refuses and scans do not track. The price is that its protection is not enforced. |
| How does a call wait? | It keeps its registers, and is made again when its fibre is woken. | A waker that finished the call would have to write into memory that is not in place. |
| When does a handler start? | At a call's end, a fault or a turn's start, with all its state in Linux's frame. | State in the record would leak at each `siglongjmp`. |
| When does a timer expire? | It is as a fibre that sleeps, so by a logged reading at a change of turns, or behind a preemption's checkpoint. | Reading the clock at every call would log every call. |
| When does a file get its time? | At the next call that does more than move bytes. | At each write would log each. At the first `stat` would put files in the wrong order for `make`. |
| And processes that outlive the first? | They run until none can. | Ending them loses the end of `tee >(gzip > file)`. Waiting for them hangs on a forgotten `sleep`. |

Jobs of the first release keep their answers, which are in `v1/` beside the table of calls.

## What failed

- **Python's `multiprocessing.Pool` stood still.** One of its OS threads polls in a loop, and gives up the interpreter's lock at each poll.
  Its turn always ended at its 64th reading of the clock, and so always under that lock. A busy fibre's turns now go through every length.
- **A fork read every page of its parent,** and so took a fault for each untouched page of a pthread's 16 MiB stack. It now asks the kernel
  which pages exist.
- **Two large forks that both made calls all but hung,** since they changed places after every few hundred. A turn that begins with an
  exchange now lasts for one more call for each page.
- **An alarm rang 50 s late in a rank that waited for messages,** as an independent audit found, since time in a receive ended no turn.
  A receive now waits only until a timer or another process is due.

## The figures

They are from a busy 32-core virtual machine, on cores that were set aside. Each is the best of 15 series.

| | as a thread | native |
|---|---|---|
| `fork`, exit and `wait` | 0.14 ms | 0.23 ms |
| the same with `execve` of a dynamic program | 1.7 ms | 0.7 ms |
| a byte to a forked child and back | 0.26 ms | 0.04 ms |
| with 256 MiB: `fork`; and that byte | 200; 380 ms | 21; 0.03 ms |

In a profile of a shell's loop, about a quarter of the time went on the loader's trapped `cpuid`, and a sixth on mapping windows.

A static program's `pwrite`, `open` with `close`, and message to itself took 2.1 to 2.3, 4.8 to 5.7 and 0.6 to 0.9 µs in two runs. Before,
they took 2.4, 5.4 to 5.5 and 0.8 µs.

`bwa mem` was run beside a native copy, 11 times, so that both met the same noise. With the nodes' own time it took 1.00 to 1.23 times
the native CPU time, and the median was 1.06. In a profile, 3.5% of the samples lay outside bwa, and no function had more than 0.4%.

## The Linux Test Project

Its release 20260930 has 709 programs in the folders that were chosen, on files, memory, processes, signals and timers, leaving out
a few that exhaust the machine. 502 pass natively with no privileges, and **419 of those pass as threads**, unchanged. The first run
passed 48, since its library needs `/proc/meminfo`, and the next 385. That showed `sendfile`, `splice`, pairs of sockets and
`/proc/self/maps` to be missing, and `MADV_WIPEONFORK` to be accepted and ignored.

| of the other 83 | |
|---|---|
| 37 | are refused with a notice: sockets, leases, seals, timers of CPU time, `MREMAP_FIXED` and so on |
| 14 | need more of `/proc`, a later kernel, huge pages or two CPUs |
| 32 | get another answer than Linux's with no notice. Most check which error a wrong call gets. The rest want a fault in a shared or unmapped page, true answers from `mincore`, a lowered limit to bind, a futex's waiters to be requeued, or system time. |
