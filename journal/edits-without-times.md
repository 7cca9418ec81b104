# Edits that move no time

## The problem

A [change](change-sets.md) names the version that it began from: inode, size, mode and both times. A store through a shared mapping moves those times only when it faults.
On a disk that is the first store to a page since it was mapped or written back. On a tmpfs it is the first, unless the page has been read.
So `fetch` replaced an edited file with status 0, and a second job ran with the old bytes of an image whose hash was remembered.

## The options

Only the last was built, so the others have no figures.

| option | against |
|---|---|
| Hash every file at submission | A terabyte that the job never opens must cost nothing. |
| Write dirty pages back at submission, so that the next store faults | It waits for the disk, opens every file, and does nothing on a tmpfs. |
| Ask by a lease whether a file is open for writing | It opens every file, and another program's `open` with `O_NONBLOCK` fails meanwhile. |
| Keep every replaced file in a hidden folder | `rm` would free no room, and nobody would know to look there. |
| Keep both whenever no hash is known | Every second run of `tool > result` would end with 125. |
| **Use the hashes of what was sent, and read `/proc/PID/maps` for the rest** | Chosen. Its cost follows the number of processes, and not that of files. |

## The rule

Before a fetch replaces or removes a file whose times are unchanged:

| the file | counts as |
|---|---|
| is mapped for writing now | changed. Later stores would go to a file with no name. |
| was sent, ahead or late | changed unless it has the hash that was sent |
| was not sent, and was mapped for writing at the submission | changed |
| is any other | unchanged. A mapping that was made later has faulted, and so moved its times. |

A rename or an append keeps the inode, and with it any edit. The hash of a pack of software is not remembered if one of its files is mapped or lies on a tmpfs.

The notes stay on the user's machine, 32 bytes for each file that is sent. In the view they would have needed a worker to add late files' hashes, and would have told the cluster what else is mapped.

## What cannot be seen

An edit is still lost if the job was never sent the file, and the kernel shows this user no trace of the store. That needs one of these:

- The file is on a tmpfs, and was mapped after the submission, read before it was stored to, and unmapped before the fetch.
- It was mapped by a process that `/proc` hides from this user, or that had taken away its own right to write for the while.
- It was mapped by a program named `tidewater`, or by a process whose first thread has ended.
- The job is fetched with another state folder than it was submitted with, after the mapping has gone. This holds for a file that was sent too.

A hash was at first kept by path, so a file that an earlier job had renamed counted as never sent, and a tester lost an edit that way. It is now kept by inode too, for one more `stat` of each file that is sent.

In the first two, `stat` and `/proc` give the same answers with and without the edit. Only the bytes differ, so a client could tell only by reading, at every submission, all files that the job might replace.
Such a job has overwritten or removed the file without reading it, as its native run would have.

## What it costs

These are five alternating runs of `run --detach sh -c :` on a tmpfs, on a host with 700 processes and a load of 240, where only CPU time means anything.

| working folder | CPU before | CPU after |
|---|---|---|
| one file | 0.075 to 0.088 s | 0.114 to 0.140 s |
| 10,000 small files, all given with `--input` | 0.60 to 0.73 s | 0.75 to 0.86 s |

The first difference is the reading of 17,000 mappings of 150 processes, which is spread over all cores. Packed inputs are hashed a second time, one by one.
A fetch reads each file that was sent once more, if it replaces or removes it.
