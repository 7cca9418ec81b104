# A throttled listing never ended

**How it showed.** A store answered two requests of every three, and a job whose folder had three pages never started.

**Found by.** An independent test.

**Cause.** One attempt asked for all the pages, and the next began at the first.

**Fix.** A later page is tried again where it is, until the listing has got no further for 60 s.

**Test.** `tests/cases/connectors/throttled-listing-never-ends.py`.

**Cost.** Meanwhile `jobs` says that a node has not answered, and not the store's code. A submission whose later page is throttled is admitted after 9 s, as with a slow store.
