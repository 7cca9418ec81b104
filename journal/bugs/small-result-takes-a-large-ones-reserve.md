# A small result took the storage that was kept for a large one

**How it showed.** Under a limit of 160 MiB, one job had written 140 MiB. Another wrote 25 MiB with no refusal, and the first then delivered nothing.

**Found by.** An independent tester of the stores.

**Cause.** Only chunks were checked against what threads had yet to deliver.

**Fix.** [Small results](small-results-pass-the-limit-together.md) are checked against the same reservations.

**Test.** `tests/cases/files/small-result-takes-a-large-ones-reserve.py`.

**Cost.** A small write can be refused for room that a large result keeps and never uses.
