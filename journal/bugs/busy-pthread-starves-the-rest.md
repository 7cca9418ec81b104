# A pthread that computed until told to stop starved the others

**How it showed.** Beside such a pthread, sixty sleeps of 10 ms would have taken over two hours, and only 67 messages were exchanged in 45 s.

**Found by.** An independent tester.

**Cause.** The [time slice](spin-that-counts.md) grew unless another fibre changed the preempted one's words, which a fibre that sleeps or receives never does. And a receive that found nothing at once gave a whole slice away.

**Fix.** The slice grows only while another fibre has had to be preempted too.

**Test.** `tests/cases/programs/ticking-pthread-is-starved.py`.

**Later.** A receive that found nothing still gave a whole slice away: `tests/cases/programs/mail-beside-a-busy-pthread.py`. Letting it wait for 20 ms first was tried and taken out again.
The case then took 16 s in one run, but made only 645 of its 1,000 exchanges in 45 s in another, on a busy machine.
A peer that is in a slice of its own answers only after it. So a receive's first look, and no later one, now waits for a slice and its checkpoint,
and the case takes 5 s. At worst the pthread that computes loses half its time, if each message comes just after such a wait.

**Cost.** A thread in which one pthread computes while another wakes often, or waits in a receive, is now checkpointed after every slice. By the rules that holds it up for a tenth of its time.
That was not measured.
