# `--overwrite` redirects a link to an input

**How it showed.** An input was named through `latest`, which the same fetch moved. A link to that input then showed the new run's file.

**Found by.** An independent tester of the fixes to the clients.

**Cause.** The link keeps the spelling by which the input was named.

**Fix.** This bug is open, and no fix was built.

**Test.** `tests/cases/clients/overwrite-redirects-a-link-to-an-input.py`, which is expected to fail.

**Cost.** None.
