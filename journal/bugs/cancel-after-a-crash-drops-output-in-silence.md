# A cancel after a crash dropped a wide rank's output in silence

**How it showed.** A rank with `--cpus` wrote a file and printed. Its node died, and the job was cancelled. The lines and the file were gone, and no command said so.

**Found by.** An independent test.

**Cause.** A rank with files is restored before its job stops, so the directory did not count it as cut short. It has no log, so it was not behind either. Its `Close` then voided all past its checkpoint.

**Fix.** When a `Close` voids any output, the leader marks the thread as cut short, in the write that confirms the record. `run` and `wait` then give the usual notice.

**Test.** `tests/cases/wide/cancel-after-a-crash-drops-output-in-silence.py`.

**Cost.** None was seen. The work since the checkpoint is still lost, and `fetch` exits with 0, since its files agree with all the output that was shown.

**Options.** The rank knows only that it was restored and has not written since. That is also true of one that was suspended and lost nothing, which would get a false notice.
