# A new leader forgot the storage that was kept for a result

**How it showed.** The controller restarted after one job had written 100 MiB. Another then filled the limit, and the first delivered nothing.

**Found by.** An independent tester of the stores.

**Cause.** Reservations were only in the leader's memory.

**Fix.** Each is in its thread's entry in the directory, and is saved with that.

**Test.** `tests/cases/files/new-leader-forgets-a-results-reserve.py`.

**Cost.** An entry has a new field. For a tenant with a limit, each change of a reservation is a write to the catalog.
