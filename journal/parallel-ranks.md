# Ranks of several cores

*2027-01-09.* People's programs get their speed from OS threads and pipes: `bwa mem -t 16 | samtools sort -@8`. In [the thread model](thread-model.md)
all of that takes turns on one core, so that a replay can repeat it. With `--cpus N` a rank gives up replay and runs in parallel.
This entry is about the worker's side.

## The choice

| design | why not, or why |
|---|---|
| A kernel thread for each OS thread, with real futexes | A checkpoint would have to rebuild the kernel's state, and a share could be enforced only by stopping all of them. |
| A lock for each part of the imitation of Linux | Every call that exists would have to be checked for races, and every call that is added later. |
| **One lock for all calls, and none for a fibre's own code** | The calls are the same code in both ways of running. Programs that mostly make calls gain little. |

The lock is the thread's *seat*, which a runner always held while a thread ran. Now a runner loads a fibre's registers into its vCPU, frees the seat, and takes it again at the
next trap. So there are N runners for any number of fibres, and a runner that must give up its core hands its fibre back first. A rank that is left
with two cores is then a machine of two cores, and not one of four in which two stand still holding locks.

To be saved, a thread recalls its fibres. A trap that has not been answered is wound back to its instruction, so the record holds nothing about vCPUs.

## One wait holds up no other

A call that blocks is made again from its start, and finds its progress in state that the thread has once. Three locks say which fibre that state belongs to: files, memory and
output. A call that nobody has classified gets the lock on files, so a new call is safe until someone makes it fast. A call that only waits for one of the user's files, or for a page, keeps none.

## What could have lost a write

All of these were safe only because nothing ran while the worker did.

| where | what a running fibre could have done | remedy |
|---|---|---|
| A clean span becomes a huge page | Stored between the copy and the new mapping | Stop the fibres |
| The last page of a move arrives | Stored while tracking was being set up again | Stop the fibres |
| A page fault | Met a cause that another fibre has since removed | Run the one instruction again under the seat, and believe only that |
| Robust and inheriting futexes | Changed the word between the worker's read and its write | Compare and swap, as Linux does |
| Bytes that are lent to a call | Changed a path between its check and its use | Copy what is parsed |
| Guards | Stored while the worker had lifted one, or another process had the seat | Apply those of all running processes, and stop the fibres to lift one |

`Space` knows which fibres are on vCPUs, and stops them itself. So its callers need not know how the thread runs.

## Fewer cores than OS threads

- **The fibre that has run least is next.** So a pipe's reader does not wait a whole round for each buffer.
- **Spinning is seen at a tick,** by a `pause` at the instruction pointer, as a hypervisor sees it. Ticks are then 50 µs apart for as long as that goes on.
- **Clocks and `sched_yield` are answered without the seat.** OpenBLAS and OpenMP call them in their waiting loops.

## Speed

Each figure is the time inside the rank over that of a native run just before it, on the same cores of a shared VM of 32. Most ran in the kernel's idle class, beside other work.
Native runs alone varied by a fifth, so only large differences mean much.

| program | 4 cores | 16 cores |
|---|---|---|
| `bwa mem` into `samtools sort` | 1.04, once | 1.34 for 3 s of work; 1.37 for 16 s, once |
| minimap2 | 1.15, once | 1.61 for 1.6 s; 1.12 for 12 s, once |
| xz | 1.03, median of 5 | 1.12 for 1 s; 1.03 for 6 s, once |
| An OpenBLAS product | 1.10, median of 5 | 1.16, median of 3 |
| OpenMP, in steps of 300 to 400 µs | 0.99, median of 7 | 1.12, median of 3 |

- **Starting 16 OS threads that allocate cost minimap2 about 0.7 s.** That is most of the short runs' gap.
- **The long run of bwa took 1.81 times as long** while runners slept for the seat after 40 µs. For seconds on end they did little but wake one another. They now spin for 1 ms, unless the node is contended.
- **On half its cores,** OpenBLAS took 1.09 times as long as half the threads did. OpenMP in steps of 400 µs took 2 to 5 times as long, where the aim is 1.5. A third of its time went on spinning, and an eighth on ticks.
  It was back at full speed within about a second of the other tenant's end.

### OpenMP on half its cores

Four threads meet every 430 µs on a node of four cores, beside a tenant of equal weight with four busy ranks. Two threads then take 830 to 875 µs for a step, so the aim is about 1,280. Each figure is a mean over 1.5 s.

| shares | spinning | a step, in µs | on all four cores |
|---|---|---|---|
| paced | as GCC's runtime likes | 2,800 to 15,900 | 430 |
| paced | `GOMP_SPINCOUNT=100` | 1,150 to 1,260 | |
| arbiter | as it likes | 1,890 to 2,130 | 430 to 440 |
| arbiter | `GOMP_SPINCOUNT=1000` | 2,020 to 2,100 | |
| arbiter | `GOMP_SPINCOUNT=100` | 980, 1,050 and 1,690 | 470 |
| arbiter, with ticks that follow each fibre's last step | as it likes | 1,570 to 1,810 | |

The first guess was that spins go unseen. There are two other causes. A paced worker kept all four runners going, and each waited for the kernel half of the time with its fibre loaded, so the others spun for whole slices.
The arbiter ends that. What is left is the ticks: the program's own loop had 60% of the samples at 43% of the speed, which suggests that a tick costs this VM about 20 µs that no profile shows.

So a version left a working fibre alone for as long as it had last worked, and took all of a known loop for a spin. That brought 2.3 times down to 1.9, which still misses 1.5. It has not been through the worker's own tests, and is not merged.
A short spin met the aim in two runs of three. It is not the default, since it was not measured on 16 cores, where every wait would then go through the one lock.

## Do the tests bite?

Each remedy was taken out in turn. The tests in `threads/parallel.rs` then failed for the last page, stale faults, futex words, lent bytes, other processes' guards and the stop for a `fork`.
That for huge pages failed only under `strace`, which widens the gap. None failed without the stop for lifting a guard, or the second stop before a view is read again.

## Open

- Signals nest on a runner's stack. Under a starved `strace`, ticks came faster than they were delivered, and killed the worker.
- MPI with `--cpus` is refused.
- Forked processes that execute no program take turns, since [they need the same addresses](processes.md).
- Other `mmap` calls wait while one waits for the node's grant of memory.

## A long write began again

An independent test had four threads append records of 200 kB to one file. It came back too long, with 16 to 44 torn records and status 0.
Locks were freed, and a call's progress forgotten, after every step that did not block. But resuming a blocked fibre is a step of its own, so each retry began from nothing.
Writes at a fixed offset hid this, since repeating one is harmless. A step that only leads up to another try now keeps the locks. `wide/threads-appends-are-torn.py` checks files and standard output.
