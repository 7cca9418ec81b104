# A job that ended just after a crash delivered old files in silence

**How it showed.** A thread wrote a file and printed that it had. Its node died, and the job was cancelled. `fetch` succeeded without the file.

**Found by.** A later independent audit.

**Cause.** A thread that is restored into a stop does not replay, so it delivered the files of its last checkpoint. Nothing could tell whether those were old, since a change to a file left no trace in the log.

**Fix.** A thread that has changed a file marks that in its log before it next sends or prints (`thread_io::results`). A cancel or a failure first asks each thread with files to catch up, which means to finish any replay. All threads run until those have answered, so a replay gets its mail as in any recovery. This is the step that [a success already took](lost-child-delivers-older-files.md), without the checkpoint.

Sometimes no replay can be waited for: after a second `cancel`, when a thread [has no room](cancel-has-no-room.md), or when Tidewater itself fails the job. A thread that is stopped before it has made the changes that its log counts then says so, and `fetch` delivers what there is and fails.

**Test.** `tests/cases/promises/cancel-after-a-crash-loses-files.py` and `job-ends-just-after-a-crash.py`; in the directory's tests, `a_cancelled_job_stops_only_once_a_lost_thread_has_its_files_again`.

**Cost.** A message or a line that follows a change to a file waits for the log, as one that follows a reading of the clock does. So it also waits while only one machine of several is up. A child with files no longer logs its other sends. A job with files takes one more exchange to stop, and after a crash its threads run on for as long as the replay takes. The log, the record, the directory's entry and ops, and the worker's commands and events changed.

**A crash during the delivery still lost files,** and now made `fetch` fail, which the audit's storm `cancels_among_blows` showed. So a thread that has caught up also takes a checkpoint before it
answers, and in a job that recovers as a whole it waits for that cut's commit. Its files are then [never older than its last line](files-older-than-the-last-line.md). A cancel or a failure waits at most 10 s for this checkpoint, since the files are
in memory either way. That wait is the cost. `crash-while-a-cancel-delivers.py` shows it.

**Two faults could still give the replay up.** The command line repeats a request whose reply is lost, and the repeat counted as a second `cancel`. A request now has a key,
which the job's history keeps, so the catalog changed. And a job stopped waiting whenever its threads could not be placed, even if no node was up at all. It now does so only for
want of memory, which stopping can free. `cancel-outlasts-faults.py` shows both.
