# Several uploads of one file at once failed their tenant's running job

**How it showed.** A tenant that may store 100 MiB started five jobs at once with the same new input of 19 MiB. Its running job wrote 10 MiB meanwhile, and was failed for passing the limit.

**Found by.** An independent tester.

**Cause.** Each upload reserved the file's whole size, for as long as that fitted.

**Fix.** A tenant with a limit has one reservation for each file. The other uploads of it are only checked, and wait for the first. If that fails, they are told to try again.

**Test.** `tests/cases/control/twin-uploads-kill-a-job.py`.

**Cost.** If the first upload is slow or breaks off, the others may have to be sent twice. It was not measured.
