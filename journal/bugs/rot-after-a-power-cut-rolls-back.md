# Rot after a power cut left a single machine one write old

**How it showed.** A power cut took the journal's unsynced mark, and the last batch rotted. The store dropped it without a word. The job failed, because its replay printed another value.

**Found by.** An independent audit, by reading.

**Cause.** With no mark, rot looks like a torn write.

**Fix.** With `--single-machine` each batch has a spare copy further on in the journal, under the same sync. Opening mends the batch from it. Syncing the mark would only have turned the rollback into the loss of the whole store.

**Test.** `tests/cases/state/rot-after-a-power-cut-rolls-back.py`.

**Cost.** Such a node writes each batch twice. The time was not measured.

**What is left.** A batch has no spare if the journal lacks room for it, or if it is carried over in a renewal. Elsewhere the disk counts as an old one, which the other holder makes good.
