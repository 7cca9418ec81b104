# An independent check of 0.4.0

**The problem.** Six new paths had been tried only by their authors: a node that puts off work while its lease runs low, submission with one wait, ranks that go round cores,
the choice of replicas by free bytes, checkpoints that are written ahead, and moves in groups. The campaigns of the suite kill processes, which loses no unsynced write.
A tester who wrote none of the product recorded what clients sent and got back under faults, and checked that against the promises.

Everything ran on one 32-core VM with a load of 70 to 250, mostly on eight crowded cores, and with the clusters' disks in memory. So no figure here is a speed, and no sync was slow.

## The promises, and how each was checked

| promise | from | check | result |
|---|---|---|---|
| P1: a thread never runs in two places | brief | a counter in each rank, read from outside in every worker | kept |
| P2: a returned checkpoint survives any one machine | brief | a value that no log can repeat, saved by each checkpoint | kept |
| P3: messages come once and in order | brief | numbered messages, checked by their receivers and against senders' diaries | kept |
| P4: shares within 10% over 60 s | brief | the kernel's count of CPU, for one load beside ranks that go round | kept on that load. [Many others miss](../docs/KNOWN-ISSUES.md#fair-share-p4). |
| Requests beyond quota are refused | brief | only that no quota leaks, and that a changed quota fails no job | not checked in full |
| Output is shown once, and never taken back | PROMISES | a follower's bytes against the last log | kept |
| What the API confirmed is durable, and a repeat makes no second job | PROMISES | every confirmed job is read again after a last power cut of all members | kept |
| An old or empty disk catches up first | PROMISES | disks wiped or rolled back once `health` allows it | kept |
| A drain leaves no thread; a rack may be lost when `health` says so | PROMISES | the campaign of requests | kept |
| Arrays, dependencies, time limits, suspension and accounts | QUEUE | the campaign of requests | kept |
| Files are given up only by `--force`, or if they cannot be restored | PROGRAMS | the campaign of requests | no file lost, but [one false alarm](#what-was-found) |
| A job with status 0 leaves what its native run would | PROGRAMS, QUEUE | odd scripts and random chains, against native runs | **broken**, [in several ways](#what-was-found) |
| `fetch` never replaces what has changed since | PROGRAMS | random edits between a submission and its fetches | kept, once an edit through a mapping was mended |
| Publishing loses no result and no earlier file | STORES | random clashes of files and folders, in S3 and a shared folder | kept, but two jobs hung |
| Nothing grows without bound | TESTING | [the hour's soak](#the-soak) | kept |
| The binary works outside the checkout | INSTALL | the README's first job from a copied binary, with a move, a drain and a `kill -9` | kept. `cargo install` itself was not run. |

Not checked: upgrades, backups, rot, clocks, the sandbox, slow disks, and more than five nodes outside the soak.

## The method

A replay hides a rollback, since it repeats what was lost. So [`rewind.c`](../tests/cases/history/rewind.c) draws a value by `rdrand` before each checkpoint, prints it once that has returned,
and prints them all again at its end. A rank that goes back too far draws another. Its pages follow from those values, and it rewrites, drops and remaps them while they are being written ahead.

[`rewind_campaign.py`](../tests/cases/history/rewind_campaign.py) runs such jobs beside a stream of short submissions. It is no part of the suite. Run it as root, with `PYTHONPATH=tests/cases`.

| path | how it was reached |
|---|---|
| checkpoints written ahead | ranks of 47 and 78 MiB, under power cuts: each disk is ext4 on a loop device, shut down without a flush |
| submission with one wait | a submission every 0.4 s, under power cuts of all controllers |
| putting off work | a node's packets to the controllers are dropped for 1 to 1.5 s, and moves are asked for after the first second |
| replicas by free bytes | disks of 200 to 1,500 MB, of which one at a time is filled. In one run the smallest was seen with 216 replicas, and the large ones with 1,100 to 1,250. |
| moves in groups | jobs of 60 small ranks, moved whole |
| ranks that go round | nodes of two whole cores, and steps of about 50 ms. A separate run of that kind saw 6,219 changes of core in 60 s, in which two equal tenants got 117.9 and 117.2 CPU seconds. |

Nothing logs that a node has put off work or moved a group, so that those paths ran follows only from the load. A shut-down file system loses what was not synced, but tears no sector.

**The judge was tried on planted bugs.** It caught `skip-second-copy` in three jobs. It first missed `skip-fence`, probably because ranks that exchange messages soon block when they are cut off.
With ranks that only compute, it caught that too.

## The runs

| campaign | seed | varied | faults | load | objections |
|---|---|---|---|---|---|
| rewind | 1 | | 13 | 69 jobs, 2,506 checkpoints, 817 moves | none |
| rewind | 2 | | 44 | 272 jobs, 8,962 checkpoints, 1,926 moves | none |
| rewind | 4 | whole cores | 22 | 140 jobs, 752 checkpoints, 25 moves | none |
| rewind | 5 | small and full disks | 64 | 299 jobs, 7,580 checkpoints, 2,349 moves | none |
| rewind | 6 | late renewals, lease proxies | 42 | 201 jobs, 8,466 checkpoints, 5,322 moves | none |
| requests | 402 | lease proxies | 27 | 82 jobs, 10 folders | none |
| requests, each kill a power cut | 401 | | 19 | 96 jobs, 15 folders | none |
| the same | 403 | one controller, crashes only | 44 | 76 jobs | **one** |
| the same | 404 | mostly crashes | 41 | 131 jobs, 17 folders | none |

Those ran before the last fixes to `fetch`, publishing, mapped files and regrowth. These ran on them:

| campaign | seed | build | faults | load | objections |
|---|---|---|---|---|---|
| requests, with power cuts | 405 | the first fixes to `fetch` | 19 | 77 jobs, 11 folders | none |
| rewind | 7 | the fixes to publishing and mapped files | 29 | 155 jobs, 3,826 checkpoints, 954 moves | none |
| rewind | 8 | all but the last two fixes | 26 | 116 jobs, 2,632 checkpoints, 1,674 moves | none |
| rewind, with lease proxies | 9 | the same | 44 | 264 jobs, 4,812 checkpoints, 1,394 moves | none |
| requests, with power cuts | 406 | the same | 17 | 65 jobs, 9 folders | none |
| requests | 407 | the same | 31 | 178 jobs, 24 folders | none |
| requests, with power cuts | 408 | with the last fix, to chains of jobs | 12 | 70 jobs, 9 folders | none |

Four jobs also slept for over 30 s, so that their timed checkpoints could be left out, and then every node's disk was wiped in turn. All were right, and ended on time.

## What was found

Every loss and wrong answer was in how a job's changes reach a folder, and none needed a fault. The first four rows are fixed, and the rest are [known issues](../docs/KNOWN-ISSUES.md).

| find | kind | case in `tests/cases` |
|---|---|---|
| After `rm` of an unfetched job, fetching the next one removed a file whose copy had gone with it. | loss | `changes/fetch-after-a-removal-loses-a-file.py` |
| On a tmpfs, an edit through a mapping was replaced if an earlier job had renamed the file. | loss | `changes/renamed-file-loses-an-edit-through-a-mapping.py` |
| Renaming a folder deleted a link in it, if that then led outside. | loss | `changes/renamed-link-that-is-left-out-is-deleted.py` |
| The first fixes for removed jobs took a fetch with `--output-dir` for one in the folder, and overlooked a chain of three. | wrong answer, loss | fixed before they landed |
| A later job did not see a third hard link as one. | wrong answer | `changes/third-hard-link-is-stale-in-a-later-job.py` |
| A file's count of links stayed the same when one was removed. | wrong answer | `changes/count-of-hard-links-is-stale.py` |
| A FIFO was dropped with no notice. | wrong answer | `changes/fifo-is-dropped-without-a-notice.py` |
| With the first of three chained jobs removed, a second `fetch` of the third gives 0 where the first gave 125. | wrong status | none |
| A rank with `--cpus` was cancelled as it exited, and its node crashed. `fetch` called its whole file undelivered. This was the objection of seed 403, and is probably [a known false alarm](tentative-output.md#wrong-guesses). | false failure | `wide/whole-files-pass-for-undelivered.py` |
| On rclone's S3 server, publishing waits for ever if a folder has the name under which a file is to be kept. | hang | none |

Two more differences from a native run have no case. Fetching a job again brings back a result that a later job has removed, if the first had been fetched before the later one was submitted.
And a folder made in a set-gid folder does not inherit that bit within the job.

Random edits lost nothing: 240 folders, with 1,111 marked writes and 708 fetches. On the last build, 40 random chains with removals gave native answers or status 125. Of 520 jobs that published under clashing names, none lost a file.

**A wrong guess.** A test of locks in a mapped file gave wrong counts as a job. The test was at fault: one process died holding a robust lock while others still used it.

## The soak

It ran for 60 minutes on four cores, on the code from before the last fixes, and ended with status 0: "361 jobs gave right answers, through 28609 moves; 214016 spawns."
It called all 18 gauges level. Three rose from each third of the hour to the next, within what it allows, so an hour does not show that they stop:

| mean MiB | first | second | last |
|---|---|---|---|
| the leader's memory | 9.9 | 10.7 | 11.5 |
| the controllers' disks | 16.2 | 17.7 | 19.1 |
| etcd's disks | 381.0 | 456.4 | 505.5 |

Other work on its cores put it over four minutes behind its clock. It caught up once it had a higher priority, so some of its faults came closer together than usual.
