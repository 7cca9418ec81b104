# A thread whose offer was never answered took no more checkpoints

**How it showed.** A destination answers an offer once it has the job's files. If it could get them from nowhere, the thread stayed `moving`, and its `checkpoint()` never returned.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A source saves nothing of a thread that is leaving, and had no deadline for the answer.

**Fix.** It withdraws an offer after 30 s, and a second more for each 4 MiB of inputs. The job's next offers from that node get twice as long, so a destination that is only slow gets its files in the end.

**Test.** `tests/cases/state/offer-is-never-answered.py`.

**A second fix.** If the move was asked for again, checkpoints waited again, for longer each time. An offer is now also withdrawn after five seconds if its thread waits for a checkpoint. The destination goes on fetching for a minute, and the next offer takes that fetch over.

**Cost.** A move to a slow destination may take several offers. No format changed.
