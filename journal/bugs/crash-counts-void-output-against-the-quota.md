# With `--cpus`, a crash failed a job that fitted its storage limit

**How it showed.** A rank printed 12 MiB under a limit of 20 MiB, and its worker was killed. The restored copy was refused room, for its output or for a file.

**Found by.** An independent test.

**Cause.** A restored copy voided the lost one's output only at its first write, but drew storage before that. And the leader counted void bytes only when the next batch came.

**Fix.** Such a copy rolls back, and waits until that is stored, before it asks for storage. The leader counts void bytes as it confirms their batch.

**Options.** Rolling back at every restore would lose the last lines of a job that fails for good. Rolling back only after a refusal is too late, since a refused print fails the job.

**Test.** `tests/cases/wide/crash-counts-void-output-against-the-quota.py`.

**Cost.** Under a storage limit, a restored rank's first request for storage waits for its fresh checkpoint, as its first print does.
