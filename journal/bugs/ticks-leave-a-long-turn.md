# A few seconds of short sleeps left a pthread's turn at five minutes

**How it showed.** Two pthreads computed while a third slept in short steps for ten seconds, and then joined them. Nothing was joined in 55 s.

**Found by.** An independent tester.

**Cause.** [A fix](two-workers-starve-a-ticking-pthread.md) had cut turns short for a sleeper, but each of those still made the full turn a quarter longer.

**Fix.** Only a turn that ran its full length does so.

**Test.** `tests/cases/programs/ticks-leave-a-long-turn.py`.

**Cost.** None is known.
