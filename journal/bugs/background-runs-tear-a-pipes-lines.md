# Runs in the background tore a pipe's lines

**How it showed.** A loop over a live pipe ran jobs named `ssample2` and `ample11`.

**Found by.** An independent tester of the clients.

**Cause.** `run` drained the pipe to fill it again, while the shell read it.

**Fix.** `run` grows the pipe, waits for its end without reading, and copies it with `tee(2)`. It drains only a full one, under a lock that other runs respect. A flowing pipe is not sent if `run` is in the background, or sees the pipe shrink.

**Test.** `tests/cases/clients/background-runs-tear-a-pipes-lines.py`, `tests/cases/clients/runs-side-by-side-share-an-input.py`.

**Cost.** A background job that reads a flowing, inherited pipe needs `--stdin -`.
