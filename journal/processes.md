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
