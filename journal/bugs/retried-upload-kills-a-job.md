# An upload that was tried again was charged for each try, and that failed its tenant's other job

**How it showed.** For eight seconds the leader had no other controller to take a copy, and the command line sent a file of 9 MiB again and again. The tenant was then said to store 99.7 of its 100 MiB.
Its other job failed when it next wrote, and `run` hung.

**Found by.** An independent tester.

**Cause.** A file that has arrived but cannot be confirmed stays on the leader's disk for an hour, so each failed try kept its reservation for that long. The disk had one file, and the tenant a charge for every try.
A later try took those reservations for uploads that were still under way, and waited for them.

**Fix.** The leader keeps a list of each tenant's unconfirmed files, by digest. A try that fails puts its file there and gives up its reservation. The next try needs no room, and only has its bytes checked.
The entry goes when the file is confirmed, or an hour after the last try.

**Test.** `tests/cases/control/retried-upload-kills-a-job.py`.

**Cost.** None is known. It was not measured.
