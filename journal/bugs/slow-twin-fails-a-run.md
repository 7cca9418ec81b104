# `run` failed if another client of its tenant was slowly sending the same input

**How it showed.** A tenant had a limit on storage, and one upload of an input took five minutes. A second `run` with that input gave up after 200 s, and said that no controller had answered.

**Found by.** An independent tester.

**Cause.** Since [twin uploads share their room](twin-uploads-kill-a-job.md), the second waits for the first. The leader ended that wait with a refusal after 100 s, and a client gives up at the second refusal.

**Fix.** The leader waits for as long as the first upload lasts. The client's request times out, and it repeats such a request for as long as the leader answers others. It now does so if any of its tries timed out,
and not only the last, which may be refused because the first upload broke off.

**That left a fault.** The second `run` was no faster than the first upload, and sent the file again every two minutes meanwhile. The case took 315 s of its limit of 330 s, and 329 s in all on a crowded machine.

| option | why not |
|---|---|
| Share the reservation, and let each upload write a file of its own | A tenant's 64 requests could take 64 times its limit on the controller's disk. |
| Let an upload that has arrived whole take the room from a slower one | It must be sent twice, and uploads of equal speed would keep unseating one another. |
| Let all write one draft, which whichever is ahead extends | Chosen. The others were not built. |

**Second fix.** `store/drafts.rs`. Uploads of one file have the same bytes at each offset, so they share one reservation and one draft. If the digest is wrong at the end, an upload that did not write it all is told to try again.

**Test.** `tests/cases/control/slow-twin-fails-a-run.py`, which now also demands that the second run ends in under 100 s. The store's tests cover an upload that breaks off, and one with wrong bytes.

**Cost.** One uncontended lock for each piece of an upload.
