# A backup by hard links fails a job

**How it showed.** `cp -al` of an input in a shared folder fails a running job with 125, though no byte has changed.

**Found by.** An independent tester of the clients.

**Cause.** A file's version includes its time of change, which a new link advances. That time is the only trace of a rewrite whose time of modification was set back.

**Fix.** None, since this is [a limit](../published-names.md#limits). The message now names links. Two were weighed, and neither was built. Forgiving the time when the count of links has changed would let a job mix two versions of a file that was both backed up and rewritten, since `stat` then shows the same as after a link alone. A digest is sound, but every input would have to be read whole at submission, and a limit on size would leave out the large files for which shared folders are used.

**Test.** `tests/cases/clients/backup-by-links-fails-a-job.py`.
