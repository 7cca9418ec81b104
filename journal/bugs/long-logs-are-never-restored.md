# Threads with long logs were never restored

**How it showed.** After one crash, ten threads with 29 MiB of log each stayed "being restored" for ever, and their other holder logged that its
reply was over the limit. On a link of 100 Mbit/s, sixteen threads with 3.4 MiB each were enough.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The reply to `Seal` carried the whole logs of up to sixteen threads. It had to be under 256 MiB and to arrive within 3 s, and each
retry formed the same batch.

**Fix.** The reply has only a `Summary` of each chain: its stamp and the bounds of its log. Recovery decides from those. The one log that it chose
is then read from the node's own disk, or fetched on a bulk stream, which has no limit of size or time.

**Tests.** `tests/cases/mail/long-logs-restore.py` for the size, and `tests/cases/state/logs-outlast-the-seal.py` for the time.

**Cost.** A batch with a remote log opens one more stream, and each log crosses the network once at most where it used to come from both holders.
The protocol between nodes changed: `Reply::Sealed`, and the new `Opening::FetchLogs`.
