# Two torn pages cost a node its whole store

**How it showed.** A blackout left garbage in both pages of an unconfirmed batch, on both holders. Each started as a new disk, and the job failed.

**Found by.** Its authors, by reading. It was later shown on real processes.

**Cause.** Only the page after a batch said whether it was confirmed. Longer garbage might have been rot that took confirmed batches along with that mark, so it could not just be forgiven.

**Fix.** The journal's last two pages say in turn how far it is synced. Any garbage past that is a torn write. To earlier releases those pages are blanks, so the format's version is the same.

**Test.** `tests/cases/state/blackout-tears-two-pages.py`, which writes the garbage itself, and `garbage_of_any_length_is_a_torn_write_only_past_the_tallies`.

**Cost.** Each sync writes one more page, and opening or renewing a journal takes two more syncs. The time was not measured.

**What is left.** A disk whose sectors are larger than 4 KiB can still tear confirmed pages.
