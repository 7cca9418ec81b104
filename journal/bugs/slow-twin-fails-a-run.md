# `run` failed if another client of its tenant was slowly sending the same input

**How it showed.** A tenant had a limit on storage, and one upload of an input took five minutes. A second `run` with that input gave up after 200 s, and said that no controller had answered.

**Found by.** An independent tester.

**Cause.** Since [twin uploads share their room](twin-uploads-kill-a-job.md), the second waits for the first. The leader ended that wait with a refusal after 100 s, and a client gives up at the second refusal.

**Fix.** The leader waits for as long as the first upload lasts. The client's request times out, and it repeats such a request for as long as the leader answers others. It now does so if any of its tries timed out,
and not only the last, which may be refused because the first upload broke off.

**Test.** `tests/cases/control/slow-twin-fails-a-run.py`. No test covers a first upload that breaks off.

**Cost.** The second `run` is no faster than the first upload, and sends the file again every two minutes meanwhile.
