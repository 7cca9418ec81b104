# A pthread that counted while it waited hung its job

**How it showed.** A pthread counted until another told it to stop, and the job never ended. Once [turns ended after 256 calls](timer-pthread-never-runs.md), so did a program that made calls
under a spin lock that counted its tries. That program had finished before.

**Found by.** A developer, by reading.

**Cause.** A turn ended only at a call, or in a loop that [came back to the same state](spinning-pthread-keeps-its-turn.md). A timer could not end one, since a replay would end it elsewhere.

**Fix.** A timer now ends a turn that has kept another fibre waiting for too long, and no replay ever passes that moment (`linux::preemption`). That takes two rules.

- The thread does nothing more until a checkpoint of that moment is safe, just as if it had called `checkpoint()`.
- A slower replay must not be preempted where the first run was not. So none is preempted while it has log left, and the log gets an entry before any message, output or exit that follows
  code which could have been preempted (`thread_io::preemption`).

The rest only keeps preemptions rare. A slice is 100 ms, and 1 ms more for each MiB of the thread, and at least ten times what the last preemption took. It grows by a quarter, up to five minutes,
whenever a preempted fibre finds that nobody has changed the words that it was using, and [another has been preempted too](busy-pthread-starves-the-rest.md). If a fibre must be preempted while another has been cut short, turns may have 16 times as many calls. That wears off again.

**Test.** In `tests/cases/programs`: `spin-that-counts.py`, `calls-under-a-counting-lock.py`, and `preempted-pthreads-are-replayed.py`, which crashes a node under both kinds of recovery.
`a_replay_is_not_preempted_before_a_send_or_a_write_that_has_left` has the second rule.

**Cost.** The record and the log changed.

- In a job that recovers thread by thread, each message waits for the log while another fibre is ready or asleep. Two such ranks took 2.4 ms for an exchange, where they had taken 48 µs. A job that recovers as a whole pays nothing for it.
- Fibres that compute for long are preempted too. By the rule above, those checkpoints hold the thread up for about a tenth of its time at most, after the first. Four OpenMP threads with 256 MiB, which ran for 6 s, were not measurably slower.
  If no checkpoint can be taken, the preemption is [called off](openmp-outgrows-the-disks.md).
- Each wait of this kind takes a slice, so a program that has very many of them is very slow.
