# A pool of workers was thought to want a fifth of its share

**How it showed.** An independent audit ran a master and six workers, which always had tasks, beside two tenants that only spin. The pool got 1.7 to 1.9 CPUs of the 2.62 that it was due,
and the spinners up to twice their shares. `tidewater share` put its demand at 0.5 CPUs while it used 1.5.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** There were three, and each began with the pool's being taken for a coupled job.

- A node does not count each thread's CPU where no thread waits. It lists large threads all the same, with a use of zero, and the planner believed that zero.
- A coupled job's demand was its use, scaled up until its heaviest thread was busy. One worker with a node to itself ended the scaling, however many others were queued.
- A job that waits often and keeps its nodes busy stayed coupled for minutes, and a master always waits often.

**Fix.** Threads that are not counted share their worker's use evenly. Threads that never wait want a CPU each, and so does a queue that never empties while the job's heaviest
thread is already busy. A job is not coupled if a third of its threads, and more than one, never wait. Once a coupled job has been measured for 1.5 s, its demand is never below its use.

**Tests.** `tests/cases/starved/pool-is-starved.py`, where the pool now gets 2.55 CPUs, and two stories in `crates/scheduler/tests/fluid/readings.rs`.

**Cost.** A job in lockstep whose light ranks exactly fill a node is taken to want more than it can use, until they are given more room.
