# A crash while files were delivered made them pass the limit on storage

**How it showed.** A tenant might store 200 MiB. Its job had a file of 150 MiB and was cancelled, and its node died when 70 MiB had been delivered. The job was ended for passing the limit,
and `fetch` gave 129 MiB and failed. With no crash the file arrived.

**Found by.** A later independent audit.

**Cause.** A stopped thread that is restored delivers its files from the start, after a `Restart` that voids the earlier ones. Those stay in the job's output, and still counted against the tenant.

**Fix.** The writer counts what each `Restart` voids (`output/voided.rs`), the job's history keeps the sum, and it is not charged. A worker that has been taken over can send a `Restart` at will,
so no more is excused than the limit itself.

**Test.** `tests/cases/promises/redelivery-takes-the-storage.py`.

**Cost.** A tenant can take twice its limit of the controllers' disks. Crashes that void more than the whole limit within two weeks are still charged. A job's record in the catalog has a new field.
