# A throttled page held up other listings

**How it showed.** One folder's second page was always throttled. `run --detach` did not fail, and a sound folder at that endpoint was not listed for a minute. No release had this.

**Found by.** An independent test.

**Cause.** [An earlier fix](throttled-listing-never-ends.md) tried a later page for 60 s inside one call, which keeps one of a tenant's two turns for listings on that node.

**Fix.** The page is tried for 2 s. Then the call fails with the store's code, and the leader decides whether to go on.

**Test.** `tests/cases/connectors/throttled-page-holds-up-other-listings.py`.

**Cost.** Each attempt at such a listing still keeps a turn for 2 to 3 s. Longer throttling loses the earlier pages, which is a known issue. To keep them without the turn, the leader would have to ask page by page.
