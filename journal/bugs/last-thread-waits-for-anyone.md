# The last thread of a job waited for ever, with no word

**How it showed.** A thread called `recv` once more than the others had sent, after they had all ended. The job showed as running for ever.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A receive that names its sender learns of that sender's end from their stream. A receive from anyone has no stream to ask, and the controller looked only at jobs that
stood still with a send held up.

**Fix.** Nodes also report whether any waiting thread has mail on its way, or waits for a named sender. If none has for half a minute, and the reports cover every thread, nothing can ever arrive.
The job then says so, and if only one thread is left it fails. That time is counted from the reports that first showed it, since a report can be older than the last sender's exit.
The thread itself is told nothing, so a replay sees no difference. A job with several such threads is not failed, because programs do park threads in `recv` until they are cancelled.

**Test.** `tests/cases/mail/last-thread-waits.py`.

**Cost.** A node's report and the shared page have a new field.
