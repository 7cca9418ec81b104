# Fetches threw out one another's listings

**How it showed.** To send 150 MiB of 24 jobs' files, the leader read 41 GB. One tenant that polled 20 jobs made another's fetch 25 times slower.

**Found by.** Two independent testers, of the queue and of the guards between tenants.

**Cause.** All tenants shared 16 listings, and each miss read the job's whole output.

**Fix.** Each tenant has listings of its own: any that are in use, 16 more whatever their size, and others up to 64 MiB. An ended job's goes after two idle minutes.

**Test.** `tests/cases/queue/fetching-over-sixteen-jobs-at-once-crawls.py` and `tenants/polling-files-slows-another-tenants-fetch.py`.

**Cost.** The leader holds more listings while many tenants fetch.
