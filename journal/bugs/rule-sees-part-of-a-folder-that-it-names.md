# A rule saw part of a folder that it named

**How it showed.** `tar cf all.tar results` archived only the declared input, with status 0.

**Found by.** An independent tester of the clients.

**Cause.** Only words that named files were shipped, yet the folder existed in the job.

**Fix.** Named folders go whole, less what cannot be read. So do all kinds of pattern, paths after `$PWD`, and `.` after a command that walks it. If `run` fails while another rule changes such a folder, it is tried again.

**Test.** `tests/cases/clients/rule-sees-part-of-a-folder-that-it-names.py`.

**Cost.** A rule that only writes in a named folder uploads it too.
