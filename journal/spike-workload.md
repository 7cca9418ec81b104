# What the spike runs, and how its answers are checked

The spike needs a borrower with 1,900 threads and 15 GB that keeps 18 CPUs busy for over two minutes on any
machine, and whose answer a native run confirms. All figures here are from a shared, busy 32-core VM.

## Checking a long job without running it twice

**A fixed amount of work, run again natively** is the obvious check. It has two faults. The native run costs
as much as the job, about 2,000 CPU-seconds. And the job must outlast the cycle on the fastest machine and
the best scheduler, so it overruns by minutes on any other, with threads ending at different times.

**Running `examples/align` on real FASTQ** would need 15 GB of input uploaded for each run, and FASTQ
compresses fourfold, which would reward a compressor that real heaps would not.

**Chosen: work until a deadline, with an answer that does not depend on how long that was.** Each thread
holds noise, of which a tenth is pages of results. For each such page it aligns one read with the example's
aligner, and rewrites the whole page with a stamp made from the page and the pass. Before rewriting it checks
the old stamp. A page that a move or a checkpoint left stale therefore spoils the answer, even though it is
overwritten later, and one native pass gives the right answer: 39 CPU-seconds of aligning, not 2,000.

The first sketch simply stored each pass's results again. It would have given the right answer with dirty
tracking switched off altogether, since a stale page equalled a fresh one.

What is lost: the same reads are aligned in every pass. The cluster cannot tell, but it is a load and not a
product. And one thread rolled back as a whole still gives the right answer, as it should; it only counts less work.

## The native rate

One rank alone took 35 µs a read, and 1,900 ranks on 12 threads took 77 µs. A slow yardstick flatters
`useful_work`, and the first full run duly printed 1.139.

- First guess: ranks being filled and freed disturbed those being timed. With barriers between the phases it
  still took 77 µs.
- Second guess: one rank's 200 reads keep their parts of the index in cache. But 150 ranks on one thread took
  47 µs, and 12 ranks on 12 threads took 73.
- Twelve *processes* took 35 to 52 µs, and `perf` showed the threads sleeping on a lock, most likely the
  allocator's. On the cluster each thread has its own. The native run now uses processes.

Since a yardstick can be wrong in other ways, a tenant's work is now also capped at the CPU time that it
received, and the figures say when the cap was what counted.

## Why the survey is 24 jobs

A thread uses at most one CPU, and a node has 1.5. Tripling four threads to twelve would entitle `quillfield`
to 12 CPUs, which no placement on the ten nodes that `marrow` leaves can deliver: eight lone threads and two pairs
make 11, and in lockstep all run at the pairs' 0.75. Every figure about shares would measure that arithmetic. So
the survey has more threads than CPUs, and it is the weights that triple its share, from 4 CPUs to 13.2. Its 24
shots end and are resubmitted during the spike, so their answers are checked and thread starts are part of the load.

The demo began with 10 shots on five nodes, and its `share_s` was 15 to 18 s in four runs. In the least disturbed,
the share came after 0.25 s, and was lost for half a second whenever a node's two shots ended together and their
successors were placed elsewhere. That is a real weakness of placement, and any scenario with so few jobs to a node
will show it. With 20 shots of half the length the next run gave 0.55 s. The full spike has 24 on nine nodes.

## Why a bystander has three threads

A clock read is logged, and the reader's next send waits for the log. A sender that timed itself would always
measure the logged case. `rdtsc` would dodge that, but escapes replay. So the sender only sleeps until absolute
times, and an observer on its node reads the clock and sends nothing. The trip is timed from when it was due, so
it includes the sender's waking up, and a stall cannot hide by delaying the sends that would have seen it.

With a node killed, the *quiet* p99 came out at 30 s, and I went looking for a lost wake-up. There was none. An
observer never sends, so its log is never synced; restored, it rightly read the clock afresh for every trip since its
birth. Trips that an observer timed across the loss of its own node are now left out.

## Readings that would have flattered us

| choice | taken | the kinder one |
|---|---|---|
| `share_s` | the end of the first good window, with no later lapse in the whole spike | its start; the first good window |
| `floor_s` | resident bytes, the cheapest machines left | charged bytes; the bytes that were sent |
| bystander trips | only across a busy link, only until the borrower is packed | all pairs, all of the spike |
| a job kept going | wants CPU in the gaps between its copies too | only while a copy exists |
| entitlement of short jobs | from when they were due | from their first instruction |
