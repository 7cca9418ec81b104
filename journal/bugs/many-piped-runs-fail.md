# Many runs with flowing pipes failed with EPERM

**How it showed.** 191 of 192 concurrent `producer | timeout 300 tidewater run` failed for an ordinary user.

**Found by.** An independent tester of the client's fixes.

**Cause.** Each run looks at its pipe through a twin of 1 MiB, which Linux refuses once a user's pipes hold too much.

**Fix.** Such a run takes the pipe's bytes and puts them back, as it does when the pipe is full.

**Test.** `tests/cases/clients/many-piped-runs-fail.py`.

**Cost.** None measured.
