# The logs of a coupled job's ranks took a holder past its memory

**How it showed.** 24 ranks that recover as a whole each logged megabytes between two rounds. Nodes that declared 256 MiB passed that within seconds.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** [A holder refuses long logs](logs-pass-the-holder.md), but a coupled rank may always have 17 MiB, because a cut is committed only with the log that was written meanwhile. All of that was in memory, once more for the kept checkpoint,
and several times more while the journal was renewed.

**Fix.** Once the logs in a holder's memory pass twice its budget, it moves the longest into the file that holds checkpoints' pages (`storage::offload`). The journal then names those *segments* as it names a checkpoint's pieces:
they are synced first, checksummed, read back by the scrub, and not reused until the change that drops them is durable. A damaged one makes that thread's copy count as lost. The append that finds the logs too long waits for this.

**Test.** `tests/cases/mail/coupled-logs-pass-the-holder.py`, which now also requires the job to succeed, and `crates/storage/tests/chains/offload.rs`, which compares a store that offloads with one that does not. `no_log_is_lost_while_it_is_offloaded` cuts the power meanwhile, and fails if segments are not synced first.

**Cost.** A crowded holder writes logs twice. The format of a node's disk changed: the table and the journal name segments.
