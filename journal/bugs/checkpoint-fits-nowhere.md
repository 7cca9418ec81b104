# A checkpoint that had returned fitted on no node

**How it showed.** A thread that nearly filled its node, and had a few MiB of unread mail, took a checkpoint. After one crash it waited for ever for a
larger node, beside empty ones of the size that it had run on.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A restore counted the whole record against the node's capacity. A running worker has 8 MiB of mail outside that capacity, and its unsent log and
the margin's mail are outside it too.

**Fix.** A job's first thread on a node gets the same 8 MiB. What is left of the record counts only up to the capacity of the largest node. A node that
runs nothing else takes back a thread that fits its capacity, even if its own overhead has grown by up to an eighth of that.

**Tests.** `tests/cases/mail/checkpoint-fits-nowhere.py` for mail, and `tests/cases/state/full-thread-is-never-restored.py` for a log.

**Cost.** Such a node may hold more than it declared, by the record and the overhead, as it did before the crash. No format changed.
