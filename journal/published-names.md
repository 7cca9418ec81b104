# Published names

## The problem

0.3.0 promised that a task replaces what its own index published, and never what another index did. So it had to know who wrote each file in a store. It asked an extended
attribute, then a file in `.tidewater-marks`, then S3's metadata, then which tasks had been running at the file's time, and then a list of removed arrays. Each source could be lost or wrong.
A copied folder lost a result, and an unrelated removed array left a stale one under its name. An array whose list of samples had shifted replaced nothing at all.

The last of these shows that no mark could have helped. Task 1 writes `b.txt`, and task 0 of an earlier array wrote that. If the list has shifted, the new file must take the name.
If task 1 is a failed task that is run again, the old file must survive. The cluster sees the same in both cases, so it must do both.

## The rules

1. A file gets its own name, unless another task of the same array wants that. Then each gets its task's. `stores/array_names.rs` decides this, and asks no store.
2. Whatever loses its name is kept, unless the same bytes take its place.

Only the chosen design was built. The others were rejected by argument.

| question | chosen | rejected |
|---|---|---|
| When is a clash known? | When the second task succeeds. It publishes the first one's file again from the cluster's copy, and frees the name if that still has those bytes. | Publishing at the array's end would hold back a day's results for one slow task. Renaming what the store has could give another job's file a task's name. |
| Suffixes | Only on a clash. | One on every task's file ends all clashes, but `7.bam.task-7` breaks every reader. |
| A task whose `NAME.task-INDEX` is there already | It takes the plain name, and its old file is hidden. | Taking the old name keeps a rerun's names steady. But once a script is mended so that only one task writes `NAME`, no reader would ever find it there. |
| Where is a replaced file kept? | Hidden, unless it may be another task's result. | Always in sight makes `cat out/*` count each sample twice after an ordinary rerun. Always hidden makes a rerun of a failed task take another's result out of `out/result*`. |
| How is "may be another's" known? | Its bytes are compared with the cluster's copies of recent arrays' results. One that matches none stays in sight, until a second task succeeds without wanting that name. | Going by the array's size fails if all but one of a rerun's tasks fail again. |
| Is this file ours, after a crash? | Nodes compare its bytes, part by part. A rerun with the same result so keeps no second copy. | Size and time are equal for different files under `touch -d`. One comparison of the whole file would outlast a call's patience. |
| Keeping in S3 | A node reads the object and uploads it, by the path that all files take. | `CopyObject` ends at 5 GiB, and no abort can stop a delayed one. |
| A job's own inputs | They are kept like any other file. | A task that has the output folder as an input would replace its neighbours' results unkept. |
| `>> table` on a file that the job did not see, or that has changed since | The table stays, and the job fails. | Adding to the table doubles the rows of a script that begins with `rm -f table`, which finds nothing to remove. |
| A link or append that is left out | The rest is published, and then the job fails. | Failing first would withhold 40 hours of results for one link. |

The first build asked nothing about a replaced file, and left all that a first task replaced in sight. Five cases then showed a task's old and new results side by side after an ordinary rerun, where `cat result*` counts both.
Hence the comparison. Unlike a mark, it decides no published name, it cannot be fooled by a copy or a clock, and without an answer the file only stays in sight.

An independent test found two holes in that. Only an array's first task compared, so a later one hid another task's result. And equal bytes were taken for a repeat, so two counts of 7 became one.
Every task now compares, before it looks for equal bytes. A third was a slow task that published its array's first file again, over a later array's. A file that has lost its name is no longer moved onto another.

Folders first kept their marks, which said that a job had made them, and so that dot files might go there. A copy of the folder then turned `.done` into `_.done`. Now the names that shells, git and editors obey are changed in every folder, and the rest in none but a home folder.
That is known by its `.profile` or the like, which no job can publish and every copy has. The cost is that a job's own new folder cannot have an `.envrc` or a `.gitattributes`, and that a project's folder is guarded by a list, as it is in `fetch`.

Jobs of earlier releases keep their first task's name and their order of files, since the catalog counts how many are published.

## What it costs

- A rerun with other results takes twice the room, until its user deletes the kept files. In S3 it also reads and writes each replaced object once.
- A task that had succeeded, and is run again alone once its array is no longer among the last 16 on record, leaves its earlier result in sight as `NAME.before-JOB`. 0.3.0 replaced that when its marks were intact. A reader of `NAME*` now finds both, and the job says so.
- Every file now takes a lock and a look. A job that publishes 1,000 small files in a local folder took 4.3 and 4.9 s, against 3.9 and 4.2 s under 0.3.0. Replacing them took 4.2 and 5.3 s, against 3.6 s twice. The machine was crowded, and the new build was less optimised.
- The second task of an array ends only once the first has published.

## A file and a folder of one name

S3 holds both `a` and `a/x`. rclone's server keeps objects as files, and cannot. It answers 500 and drops the upload, so publishing began again for ever. Trying it by hand showed worse: it drops the `/` from an empty
folder's marker. So the folder became an empty file, which blocked the next job's `a/x`, and **a file of that name was emptied, with status 0**. Ten of the eleven rows of `file-and-folder-meet-in-s3.py` hung, and the other lost its file.

| option | outcome |
|---|---|
| Ask what is in the way of every file | A request for each folder above it and a listing, and jobs that are right on real S3 would fail. |
| Fail on a 500 if something is in the way | Real S3 gives a 500 now and then. |
| Know the server by its headers | It says `AmazonS3`. |
| **After two dropped uploads whose names have something in the way, follow a shared folder's rules** | Chosen. It costs nothing until an upload is dropped. A real S3 would have to lose two uploads of just such names, and then the job fails with the reason, or a file is kept under another name. |

An empty file in a folder's way is taken for a marker, and kept hidden. An empty folder's marker now follows a look, which costs one request. It is a plain `PUT`, so on such a server a file that takes the name between the two, from outside
the cluster or while the node is paused, can still be emptied. A later test found that a folder under the name at which a file is to be kept still holds publishing up there, since `keep` only looks for an object. A server that answers 500 for ever and keeps the upload still passes for one that is down.

Suffixes had two like faults in shared folders, both with status 0. If a folder had the name `a.task-1`, the task that moved task 1's file added its own suffix, so that became `a.task-1.task-2`. Task 2's own `a.task-1` then replaced it,
and it was hidden. And if the folder came second, the result became `a.task-1.before-JOB`, which says that it is out of date. In either order it is now `a.task-1.task-1`. If task 1 has a file that could get that name too, it fails with the reason.
Renaming the folder instead would need a suffix on any part of a path, and the plan cannot know the store's folders.

## Throttling and busy disks

A case in which the store refuses half of all requests, and cuts a quarter of the replies, once took over 240 s for 22 files. Three things multiplied.
A completion was a look and a request that had to get through in a row, which one try in seven did. Pauses doubled, so most such calls reached the longest, of 5 s. And files were taken in order, 16 at a time, so one unlucky file held up those behind it.
Now a node repeats the look by itself, pauses grow by half, and 64 files go on independently. Only the last request of a call is not repeated there, since it must follow its look closely.

In a shared folder, each 16 files waited for five syncs in a row: the upload's record, the file, its folder, the record's removal and the count of published files. The last two are no longer awaited, since a leader that lacks them only aborts a closed upload, or finds a file published.
A small part counts for a quarter of a large one, so 64 small files share their syncs.

Beside a writer of 600 MiB at a time, on three crowded cores, a job that publishes 300 small files took 15.0, 14.0 and 14.4 s before, and 17.4, 8.7 and 6.7 s afterwards. As the load fell it took 17.8, 8.0 and 3.0 s, and then 5.0, 2.8 and 2.0 s. The load varied too much to give a ratio.
The throttled case took 122 s in one run before. Afterwards it took 56 s, and 45 and 122 s beside the writer at a load of up to 180.

The first guess about `run`'s notice that the job was waiting was a call that took 10 s. In fact any publishing that outlasted two of `run`'s glances, or 4 s, was called waiting. It now is only if the store is in trouble, or no file has been begun or finished for 10 s.

## Listings

A job with `--after` is listed when its last dependency ends. 0.3.0 listed it as it started, and again whenever that listing had grown old, so what it read depended on the queue.

A late listing of a shared folder can show that nothing has changed, since removing a file changes its folder's time. S3 keeps no trace of a removed object unless the bucket has versions.
At first a folder in S3 that was not listed within 9 s therefore failed its job, so an outage cost more than time. Now `run --detach` returns only once the folder is listed, and its user has had no occasion to remove anything.
A job with `--after` waits for the store, as under 0.3.0, and fails if an object is newer than its dependency's end, or if one that an earlier listing showed has gone. One such listing is made at submission, and is not retried. Another ends the publishing of a dependency, or of an array's last tasks, that wrote in the folder. Holding back that end until the listing is made would close the gap, but then one job's dead store would hold up another job.

## Limits

**Links in S3.** S3 has no object that leads to another. A link to a file is published as a copy. Copying a folder is not the same: `a/up -> ..` has no end, and twenty nested pairs of links make a million copies. The job fails and names the link.

**An object that the cluster never saw.** Suppose that S3 is down from a dependency's end until after an object has been removed, and that no earlier listing showed the object, as somebody outside the cluster put it there later or S3 did not answer.
Every reply that the cluster can then get is the same as if the object had never been there. So it must fail both jobs, or run both. To fail both makes every outage of 9 s, and every folder that takes so long to list, fail a chain
of jobs, where 0.3.0 promises a wait. It runs both, and the job reads what a native script would have read once the store was back. That is a choice, and only the ignorance is a limit. The first version left out what a dependency had published, which the cluster does see.

**Links that lead out.** Such a link means something on the job's machine, and something else on each reader's. A link to a hidden name would also let a later job write in `.ssh` by a harmless name.

**A new hard link to an input.** It changes the file's time of change and its count of links. A rewrite whose time of modification is set back, followed by a link, gives the very same `stat`.
To forgive one is to let a job read two versions of a file in the other. Only a digest tells them apart, and that means reading every input whole at submission. The job fails, and says that a link may be why.

**Whose a replaced file was.** Once its array has been removed, nothing says that. The file is kept in sight, but it cannot be named after its task. So a task that is run again alone then leaves its own old result in sight.
Keeping a digest of each file would end that for as long as the digests are kept. It was not built: it needs a record for every published file that outlives `rm`, and a node that reads a stored object to hash it.
Any bound on those records, in age or in number, only moves the limit, and without one `rm` would not free a job's records. Past the bound two histories leave the same store and the same catalog: in one the
file was this task's, and in the other another's. Hiding it loses a result in the second, so it stays in sight in both, as `NAME.before-JOB`. The latest result is under `NAME` either way. This is a limit in PROMISES.md.

**Other writers in S3.** An upload is completed, and an object deleted, with `If-Match` or `If-None-Match`. Some servers reject those, each with its own status. So after a rejection the node looks again, and if the name is still as it was, asks without the condition.
On such a server, or one that ignores conditions, a writer outside the cluster can come between the look and the request. No client can close that: the other writer takes no lock of ours, and once its object is replaced, the store's state is the same as if it had never written.
