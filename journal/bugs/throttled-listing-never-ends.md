# A throttled listing never ended

**How it showed.** A store answered two requests of every three, and a job whose folder had three pages never started.

**Found by.** An independent test.

**Cause.** One attempt asked for all the pages, and the next began at the first.

**Fix.** A later page is tried again where it is, until the listing has got no further for 2 s.

**Test.** `tests/cases/connectors/throttled-listing-never-ends.py`.

**Cost.** A page that is throttled for longer still makes the listing begin again. [Trying it for 60 s held up other listings](throttled-page-holds-up-other-listings.md).
