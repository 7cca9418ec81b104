# Replicates drew the same random numbers

**How it showed.** Eight jobs that seeded themselves from the time and their process id gave one result. An independent audit found it.

**Cause.** Rank `n` of every job had the id 1000 + `n`. A rank's second OS thread also had the next rank's id.

**Fix.** A job's ids start at a number drawn from its seed, and its threads' are spaced by the golden section of the four million there are. That needs no stored state, so moves and replays keep them.
A counter in the catalog would rule out the one chance in four million that two jobs' rank 0 agree, but `time + pid` collides far more often with consecutive ids.

Addresses were [randomised later](replicates-share-their-addresses.md).

**Test.** `tests/cases/programs/replicates-share-a-seed.py`, and `no_two_jobs_ranks_or_os_threads_share_an_id`.
