# Files of a job that ends early, and quota after a join

A job that fails or is cancelled now stops its threads and collects their files before it ends. A parent now hears
of a child's exit only after the directory has recorded it. Both replace behaviour that lost data or failed right programs.

## Files

Written files live in their thread's memory and left only when it exited, so a cancelled job delivered none and `fetch` exited 0.
These designs were weighed on paper; only the last was built.

| design | why not |
|---|---|
| Stream every write as output. | A database that rewrites its pages would store each version for good, and fail on `--max-storage`. |
| Send the changed parts at each checkpoint. | The same, once a minute, for a solver's restart file. The thread also stalls while they leave. |
| Read files out of the checkpoints after the job's end. | It loses up to a minute, which is the part of a log that explains a failure. It also needs a second way to read records. |
| **Stop the threads, and let them deliver.** | It costs a job that succeeds one directory operation for each thread that makes a file. Lost threads come back by ordinary recovery. |

A stop is not in the log, so a restored copy cannot repeat the bytes of an interrupted delivery. Each copy therefore delivers at
offsets that belong to its epoch, after a marker that voids the last attempt. A job with no files still ends at once.

## Standard input

It is uploaded as an input, so a replay reads the same bytes with no log. The cost is that it must end before the job starts. Reading
every pipe to its end would hang `ssh host tidewater run …`, and would swallow the list in `while read …; do tidewater run -d …`.
So a pipe that the parent process also reads is sent only if it has data. If it is not sent, reading it fails the rank with advice.
Streaming it on demand would be better, and is not built.

## Quota

A child told its parent of its exit at once, but counted until a checkpoint of its last message was confirmed. Making the ledger wait for
such children before it refuses would keep joins as fast as they were. But a crash in that window brings the child back to run again,
after its parent has spent its quota. So the message waits instead, which adds one small checkpoint and one directory operation to a join.

A second cause was found by reading. A node's requests shared one recall of unused quota, which stood for five seconds, so a new request
could be refused on reports older than the join. Each request now needs a recall that began after it was first made.
