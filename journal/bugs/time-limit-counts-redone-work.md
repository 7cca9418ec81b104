# `--time` counted work that a crash had undone

**How it showed.** A job lost its node and 12 s of work, and was still ended after 20 s in all.

**Found by.** A developer, by reading.

**Cause.** The limit was compared with all the time for which the job had run.

**Fix.** When a node is lost, or a worker is killed from outside, the age of the job's oldest checkpoint there is recorded as undone, and the limit leaves that out. A worker's own crash earns nothing, since a tenant can cause one.

**Test.** `tests/cases/queue/time-limit-counts-redone-work.py`.

**Cost.** A job that had slept gains that time too, though a replay does not repeat it. A job's account has a new field.
