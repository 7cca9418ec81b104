# `--overwrite` misled links to mirrors

**How it showed.** `v1` arrived as a link to the mirror `latest`, so it showed the next run's files. And a mirror was never replaced by a plain link.

**Found by.** An independent tester of the fixes to the clients.

**Cause.** Links to one folder shared a mirror, and only the making of a mirror could remove one.

**Fix.** Each link gets a mirror of its own, and one rule says when a mirror may be replaced.

**Test.** `tests/cases/clients/overwrite-redirects-an-earlier-runs-link.py`, `tests/cases/clients/overwrite-leaves-a-mirror-in-a-links-way.py`.

**Cost.** A folder of links for each such link.
