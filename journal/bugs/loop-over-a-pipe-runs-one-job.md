# A loop over a pipe ran one job

**How it showed.** `cat samples | while read s; do tidewater run ...; done` ran the first sample only, with status 0.

**Found by.** An independent tester of the clients.

**Cause.** `run` drained any inherited pipe that had data, whether or not the job would read it.

**Fix.** A pipe that has ended is copied with `tee(2)`, which leaves it as it was. One that still flows is taken only once the job has failed for want of it, and the job is then submitted again. Never sending an inherited pipe was rejected, since `zcat reads.gz | ./wrapper.sh` must work.

**Test.** `tests/cases/clients/loop-over-a-pipe-runs-one-job.py` and `inherited-pipe-goes-to-its-reader.py`.

**Cost.** A job that reads a flowing, inherited pipe repeats its work up to that read. If it has printed by then, it fails and asks for `--stdin -`.
