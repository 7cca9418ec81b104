# Removing jobs

A tenant with 20 MiB of storage ran two jobs that each wrote 12 MiB. The second lost its file, because nothing could delete the first for 14 days.

| option | verdict |
|---|---|
| Delete the records, and leave the files to garbage collection | The quota is freed, but the disks only after half an hour, so a tenant could fill them past its limit. A controller that was down keeps unknown output for two weeks, on purpose, in case the catalog is an old one. |
| Tell every controller at once | One that is down never hears. |
| **A tombstone for each segment, in the same commit** | Chosen. Each sweep, every 5 s, passes them on. They go once every controller has confirmed to one leader, or after 14 days. |

Only the last was built. A job that has not ended is refused, since a cancel may still be delivering files. Uploads were at first left to their hour, since other jobs may name them. [Now they are freed too](storage-account.md#uploads).

The client resolves a prefix first, and takes 404 for success after that. Otherwise a repeat after a lost reply would report a failure, or find another job.
