# A holder whose disk hung stopped checkpoints for ever

**How it showed.** A disk stopped answering while its node kept its lease. `checkpoint()` never returned in threads that had it as a holder, although other nodes stood by, and `health` exited 0.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Neither a save nor a local append had a deadline, and a stream never gives up on a peer that is alive.

**Fix.** A node times its own writes of checkpoints, logs, programs and inputs (`node::disk_watch`). When one has taken 30 s, it breaks the streams of the saves that it is taking, fails its own, refuses further writes, gives back the jobs that wait for their files, and tells `health`. Owners then replace it as they would a disk that gives errors. The timeout doubles, up to 16 minutes, whenever the disk answers after all, so a disk that is only slow still gets its work done.

**Test.** `hung-disk-wedges-checkpoints.py` and `hung-disk-holds-new-threads.py` in `tests/cases/state`, and the test in `node::disk_watch`.

**Cost.** Checkpoints wait for the timeout. The kernel threads of the hung writes stay until the disk answers. A node's report has a new field.

**A sibling.** Sealing a chain is a write too, and was neither timed nor refused. A thread that was restored on a node with a hung disk waited for that node's own seal for ever, if its other holder had missed the first request. Seals are now treated like appends. `tests/cases/state/hung-disk-wedges-a-restore.py` shows it.

**The last write of a cached file.** `hung-disk-holds-new-threads.py` later failed once in CI, and about once in fifty runs. A small program is written whole when its file is finished,
and that step was not timed, so the node noticed its disk only if some checkpoint happened to reach it. The step is now timed. `tests/cases/state/hung-disk-holds-a-small-program.py` shows it every time.

**Reads.** A disk that hung only in reads was not noticed, and a restore from it waited for ever. Reads of checkpoints, logs, programs and inputs are now timed too, a piece at a time. When the disk hangs, the node
breaks the streams that fetch from it, begins its own restores again, and gives up the threads whose pages it has yet to load. `tests/cases/state/disk-hangs-in-reads.py` shows it.
