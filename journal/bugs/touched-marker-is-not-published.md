# A touched marker was not published

**How it showed.** A detached job ended with `touch done`. Its user had a `done` already, so the store got none, and nothing said so. 0.3.0 published it.

**Found by.** An independent test.

**Cause.** A new time alone is delivered without bytes, and only files with bytes are published.

**Fix.** A job that publishes copies such a file up as it exits, if that is empty, or has at most 1 MiB and came with the job. Publishing names any other in a notice.

**Options.** Copying every touched file would fail a detached job that had succeeded, for want of bytes that it never read, and would copy large data whose time was only freshened.

**Test.** `stores/touched-marker-is-not-published.py`.

**Cost.** A small input that a job touches is published. The catalog has one more kind of notice.
