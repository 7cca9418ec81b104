# `forget` and `fetch` trusted an older copy of a checkpoint

**How it showed.** Both holders lost power, and one came back with an old disk. `forget` accepted the other. The thread went back 20 checkpoints, and `fetch` exited 0 with 6 of the 26 lines that had been shown.

**Found by.** An independent audit.

**Cause.** An old disk looks like any restart, and nothing outside the two holders knew how far a thread had got.

**Options.** Refusing whenever the other holder has restarted would need `--force` after every power cut. Recording each checkpoint in the directory would cost a write for each, where now there is none.
A watermark on output alone, as the audit proposed, misses a thread that prints nothing. A file's time of change is not synced with its data.

**Fix.** Each node reports where its journal ended when it started, and where it ends now. A journal's salt now rises from file to file, so positions can be compared with no new format. The leader keeps the last that it heard, and `forget` needs `--force`
unless the other holder has all of that (`protocol::disk_history`). A copy of a disk from after its node's last heartbeat still passes, or from the last second if the leader died too.

For `fetch`, a thread that prints after changing a file raises its own watermark in the directory. A restore from before that fails the job at once, and blames the disks. `forget` checks it too. The files of a thread that fails its job count as lost.

**Tests.** `forget-trusts-an-older-copy.py`, `forget-after-a-power-cut.py` and `fetch-trusts-older-copies.py` in `tests/cases/control`.

**Cost.** One small write to the catalog for each busy node and second, and at most 100 a second. A thread that keeps writing and printing has one directory request under way, for which its output does not wait.
