# A suspension hides the loss of a wide rank's output

**How it showed.** A rank with `--cpus` printed 4 MiB after its checkpoint, and its node died. The job was suspended, and then cancelled. The log was empty, and no command said that output may be missing. Without the suspension all of it came. No release has `--cpus`.

**Found by.** An independent test.

**Cause.** The restored copy is paused before it writes, so it has not rolled back, and `has_unstored_output` leaves that out. The job ends without the `Close` that keeps a lost copy's lines.

**Fix.** None yet. Counting every such copy as having output was dropped by reading, and not run: a rank that was only resumed, and has printed nothing since, is in the same stage. Its cancel would need room for a restore, and give a false notice if there is none.

**Test.** `tests/cases/wide/suspension-hides-the-loss-of-a-wide-ranks-output.py`, which is expected to fail.
