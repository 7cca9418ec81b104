# A rerun kept a file's old time

**How it showed.** A rule of make whose job wrote the same bytes ran for ever.

**Found by.** An independent tester of the clients.

**Cause.** `fetch` left an equal file untouched.

**Fix.** It gives that the job's time.

**Test.** `tests/cases/clients/rerun-keeps-a-files-old-time.py`.

**Cost.** None.
