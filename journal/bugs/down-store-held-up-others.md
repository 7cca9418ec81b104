# A store that was down held up others

**How it showed.** It stopped publishing to other stores, held up drains, used up `--time`, and let an array's finished tasks take all of the nodes' descriptors and the leader's time. Floods of listings cost nodes their leases, and lost others' replies.

**Found by.** An independent tester of the stores.

**Cause.** Turns were kept for a tenant and not for a store, calls had no bound, and threads were placed before their inputs were listed.

**Fix.** Each tenant has turns for each store, on the leader and on nodes. Inputs are listed while the job is queued. An array starts no task while 128 have yet to publish.

**Test.** In `tests/cases`: `clients/one-bad-store-stops-all-publishing.py`, `history/one-bad-store-holds-up-publishing-to-another.py`, `clients/unlisted-inputs-hold-up-a-drain.py`, `history/late-listing-holds-up-a-drain.py`, `clients/store-outage-uses-up-the-time-limit.py`, `clients/silent-store-takes-every-descriptor.py`, `tenants/array-with-a-down-store-swamps-the-leader.py`, `tenants/refused-submissions-cost-nodes-their-leases.py`, `tenants/long-listings-hang-another-tenants-publishing.py`.

**Cost.** A tenant has at most 64 calls open to one store.
