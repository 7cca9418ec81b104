# Stores

## The problem

Every input was stored whole on the controllers and on each node, and results could only be fetched through a controller. One genome's
reads take about 100 GB, and they already lie in S3 or on a shared file system.

## Reading

Only the chosen designs were built. The others were rejected by argument.

| question | chosen | rejected |
|---|---|---|
| Who lists the inputs? | A node, for the leader, which records the versions before any node sees them. | The client may not see a shared folder, and a job that waits for another reads what does not exist yet. |
| Where are the credentials? | In a record of their own, which a node asks for. | `Job` goes to every worker. |
| How does a range reach a worker? | The node writes it to a slot of a file that the worker can read, and sends checksums. | Writing into the worker's cache in memory needs userfaultfd, and would fill that cache with a stream. |
| How is a slot taken back? | Unasked. A stale slot fails its checksums, as a damaged one does, and the worker asks again. | Pins would let a worker hold the disk. |
| What is evicted? | A range that was asked for once and read to its end, and then the oldest. An index is therefore fetched at most twice. | Plain LRU would write every stream to the disk, and push the index out. |
| How far ahead? | The window doubles whenever the reader has to wait, up to 60 MiB. | A fixed window is too small for a fast reader, or is fetched in vain at each move of a slow one. |
| Over which socket? | One of its own, with a kernel thread at the worker's end. | A call can meet an absent page of a mapping half-way through, and must then wait in place. |
| Shared folders | `cap-std`, which resolves each path beneath the folder as it opens it. | `object_store`'s backend follows links anywhere. Checking a path first is a race. |
| A store that is down | The job waits, and says why. | A time limit would throw away 39 hours for an outage of minutes. |

## Publishing

| question | chosen | rejected |
|---|---|---|
| When? | Once the job has succeeded, and before its end is recorded. | At a thread's exit, a file may still be voided, and names are not yet settled. Uploading as it is written cannot be read back, as `samtools index` needs. |
| Who? | The leader cuts the parts, and draws a node for each. A node's death costs one part. | One node for each file has one link, and starts again when it dies. |
| Once? | Each object carries its job's id, which a repeat looks for first. | A conditional write would refuse to replace an earlier run's file, and not all servers have it. |
| Unfinished files in a folder | Random names, in a folder of the job's that is removed at the end. | With one fixed name for each file, a delayed rename could publish another attempt's half. |
| A refusal | The job fails, and its files can be fetched. The folder is tried at submission too. | Waiting cannot help, since the credentials are fixed. |

## What real servers do

- rclone 1.73 answers a request for a range with 200, which `object_store` refuses, and ignores `If-Match`. So a reply with a `Content-Range` counts as partial, and
  every reply's ETag is compared.
- SeaweedFS 4.18 takes eight ports, and failed an upload that began just after it had started, two times of two. rclone starts at once, so the tests use that.
  Debian 12's is too old to serve S3.

## What failed

Every worker with a remote input died in silence. `UnixStream` reads with `recv`, which the sandbox refuses, and the worker took that for its node's death.

An independent audit lost files to names. At first a task gave way only if another had delivered the very same name, but two names can also meet after one has been
changed or set apart. Now all of an array's tasks choose from one table, in a recorded order. It also found that a listing which failed late failed only an array's first task.

## `spike-stock`

One run of each, on a quiet 32-core VM. Both published the native alignments for all 36 ranks. Nothing has been tuned on them.

| | `net_error` | `share_error` | `packed_s` | `working_s` | `floor_s` | sent in the handover | replicated | `overhead` |
|---|---|---|---|---|---|---|---|---|
| no fault | 0.112 | 0.143 | 6.56 | 6.56 | 2.59 | 1.85 GB | 16.4 GB | 0.065 |
| a crash at the peak | 0.095 | 0.119 | 4.66 | 6.36 | 5.17 | 1.45 GB | 16.9 GB | 0.064 |

Without a fault the borrower was back at work as soon as it was packed, so the time goes to the moves, and not to fetching inputs afterwards. Why they take 2.5 times
their floor is not known.
