# Change sets

## The problem

0.3.0 gave back a list of files, and the client had to guess what each meant. `>> summary.tsv` came back as one line, beside the table or in its place.
Removals and renames never left the worker, so a later step read what an earlier one had deleted. Results under `~` vanished. A second run needed `--overwrite`,
which also destroyed edits. All had status 0. Links took 330 lines of guessing, since no folder here was what the job had seen.

With [a view](../docs/PROGRAMS.md#files) at true paths, the worker knows what each path held at first. So it can say what it changed, and from what.

## A difference, and not a log

| what a thread sends | for | against |
|---|---|---|
| its calls, in order | Renames of folders are one record. | It grows with the run, and not with the result. A step that is refused leaves every later one without a meaning. |
| **each path's first and last state** | It is bounded by the layer, which is already charged. Each path is decided alone, and again after an interruption. | Renames must be ordered by the client, and a folder's is one record for each name in it. |

Only the second was built. A record follows the path's other records, so a file that has one is whole, and publishing reads the same file records as before.
A job without a view has no such records. Its files are changes that began from nothing, so one plan serves both, and the old `fetch` is gone.

## Decisions

**A version is inode, size, mode, `mtime` and `ctime`.** A hash would need every file read at submission. Without `ctime`, `cp -p` and `touch -r` hide an edit. The cost is
that a `chmod` or a backup by hard links counts as a change, and both copies are then kept. [A store through a mapping](edits-without-times.md) needs more. The client's own unlinking of one hard link moves the other's `ctime`, so it remembers which inodes it has touched.

**Renames are parked.** Each renamed file first gets a visible name that follows from the job and its old path. Then swaps, chains, and a file that takes its own folder's name need no ordering,
and a later fetch finds what a killed one left. Staging by hard links would have moved `ctime`, so that the second try took every file for edited.

**Appends need a ledger.** The first idea was to look for the job's bytes at the end of the file. But two jobs that each append `done` look like one job fetched twice. An extended attribute
is lost when an editor saves, and NFS often has none. So the offset is synced in the user's state folder before the first byte. An append is joined only if the file still begins
as the job found it (or, if [earlier jobs](earlier-jobs.md) made that beginning, still has all its lines), and only in the folder where the job ran: with `--output-dir`, a second run of `for …; do echo >> out; done` would have doubled `out`.

An appended file is delivered whole. That costs its size in storage and download, but another machine and publishing need no base, and the base is there to compare with.

**No task keeps a name that two want,** as in publishing. At first the lowest did, as in 0.3.0, so `result` passed for the array's. A task that was fetched alone has the plain name, so a later fetch of the array frees that if it still has the same bytes and time.
Of one job's ranks the lowest keeps it, in publishing too. Natively they share one file, which exists afterwards, and many MPI programs have every rank write the same bytes. If the name is a file of the user's, none does.

**A job that Tidewater ends replaces nothing.** The first version applied every failed job's changes, as a shell would. But `sort big > result` empties `result` before it learns that `big` was not sent, which no native
run does, and each try at the right flags would have added to a log again. So such an ending, or a lost record, turns a task's changes into new files. Those were not
harmless either: the next `make` took a half-written target for finished. A job that lacked a file now has all of them set aside. The client knows that from the job's reason, which is text; a field would be better.

**A stopped job is applied only if a signal would have left the same.** A job that was cancelled or passed `--time` left half a target, which the next `make` took for done. Natively `make` deletes it on `SIGTERM`.

| option | against |
|---|---|
| A signal and a grace period, as Slurm gives | It is the native answer, but a signal from outside must be logged for replays, and an ending must then survive faults while the job still runs. It was not built. |
| Setting aside every stopped job's files | 0.3.0 promises them under their names, and dozens of cases read them there. For a program with no handler they are the native answer. |
| Setting aside only files that are still open | `echo half > out; sleep 60` has closed its file. |
| **Setting aside if a living process handles `SIGTERM`** | Java and Go always do, so their users need `--partial`. One that handles only `SIGINT`, as Python does, is stopped as `scancel` would stop it, and not as Ctrl-C would. |

The worker marks each change, since the job's status cannot tell: a rank that exits with 130 looks the same.

**A repository takes data, and no orders.** `git commit` came back as `_.git` with status 0. Objects, refs, logs and the index run nothing, so they are applied, by a list of what is known to be data.
`git init` needs a `config`, so that is read, and every line must be a listed setting or one of the user's. A list of dangerous settings would have missed the next `fsmonitor`. No `objects` may lie below `refs`, or a folder there could be a repository itself.
`git status` rewrites the index, since inodes differ in a job. Applying that would make every sibling job's copy of the index stale, so an index with the same entries is dropped.

**A repository is judged whole.** Comparing each file with its base lost a user's commit: `git gc` had moved the branch into `packed-refs`, so the job's loose ref looked new, and hid it.
Reading refs as git does would have mended only that. Now a repository gets nothing unless every file that the job changed has its base, and `HEAD`, `packed-refs` and `shallow` are older than the job's view.
If the job removed objects, so must be the index and every ref. The cost is that a rival commit no longer arrives as a branch, but in `_.git`, and that the user's `git status` can count as a change.

**What is withheld is not a success.** A change that is held back from the folder where it was made gives status 125. At first a clash with the user's own edit gave 0, since both files are there to use. But the next command of a script reads the one that the job did not write.
0.3.0 promised both files, and 125 for whatever Tidewater refuses, so this is now the same rule. Copies in another folder still give 0, and so does a second fetch of a job that was once applied whole.

**Folders are dated by the job.** The worker sends the time of each folder in which it made or removed a name, and replacing a file puts its folder's time back. The random scripts had excused both errors, and now excuse none.

**A fetch notes what it owes to folders.** Folders are dated last, and only if they still have the time that the job saw. After a kill, a half-filled folder looked like one that its user had changed, and kept the fetch's time.
The first attempt dated every folder of the job's whenever a fetch had begun and none had ended. That also hid the user's own changes, and did nothing for `--output-dir`, for one task, or for a kill between `mkdir` and `chmod`.
Now the modes and times are written down before the first step, and that file is touched before each change. A folder that is over 2 s newer than the file is the user's. It costs one sync for a fetch, and one call for each change.

**What has no version is done once.** A campaign reported that fetching a chain again "touched" `.hidden`. The guess was a file that was compared and dated, after a withheld change. Replaying the seed without faults showed a loss instead:
the first job had removed that folder, the third had made it again, and the first one's second fetch removed it. Only files have versions, so any empty folder, equal link or equal mode passed for the one that the job began from.
Having later jobs supersede the names that they make would have mended that chain, but not a user's own `mkdir`. So a fetch notes each change that it finds made, and none is made twice.
At first it left out written files, to keep the note small. A tester then had a second fetch put a result's time back over the user's `touch`. The note now costs a path for each change.

**A written file's hard links are joined again.** They arrived as copies, so two jobs of a chain that each appended to one name parted them, with status 0. The worker now gives all names of a written file one label.
`fetch` puts each as before, and then links those that are still equal, so a clash or a disk without links leaves the old result. The bytes are still delivered once for each name. The leader gives them one inode in a later job's view.

**So are new links to a file that the job did not write.** They arrived as copies, since linking moves the original's `ctime`, and a sibling that then wanted the file would have failed.
A fetch now notes that time before and after each link, and other jobs pass over exactly that span. Forgiving any change of the count of links would have hidden a `cp -p`.
The names are joined last, from copies, so an interruption needs no new code, but a large file is still copied once. Both names must be ones that a job may change, or a later append would reach outside.
The leader gives them one inode in a later job's view, if the file had one name before. That job then needs the bytes to rename or link it, as for any file of an earlier job's.

**A torn append is mended.** If a fetch was killed within an append and another job then added to the file, the next fetch added the whole part again: 350,000 rows twice. The first fix put the job's file beside, with status 125.
Trying to mend it showed a loss with status 0: if the other job's lines were like the missing ones, as two `done` are, they passed for this job's.

| option | against |
|---|---|
| Add the rest after the other's lines | It tears a row. |
| Always append by replacing the file | It parts the file from `tail -f`, and from every program that has it open. |
| Lengthen the file first, and then fill it | Readers see zeros, and a stranger's append can fall between `stat` and `ftruncate`. |
| **Replace the file only after a tear** | Chosen. It waits, with 125, while the file has another name or is open for writing, or while a later part is unfinished. |

Every fetch notes in one journal for each file where it begins to write, and where a write failed, so those cuts are exact. After a kill and a stranger's append, the cut is the last page boundary up to which the bytes agree.
That is wrong only if the stranger wrote the job's own next page, or all that it wrote continues the job's part. The file is then byte for byte what a later kill would have left, so nothing on the disk tells the two apart.

**A link keeps its `..` only if that leaves a folder which holds the link.** `$PWD/../data` was rewritten needlessly. `other/../data` still arrives as `data`, which leads to the same file, or to the one that it would once `other` exists.
With its own text, a second job could replace `other` by a link to `.`, which is harmless by itself, and the first link would then lead out of the working folder, to a key if the job likes. That fetch cannot find the links that go through `other` without walking the disk,
and a list of them could be deleted, or belong to another account. So this is a choice between keeping every text and letting no link lead out, and the second was chosen.

**A link of the user's stays if its new name is refused.** `mv d/e t` made `d/e/up -> ../../a` lead outside, so it was left out, and the old one was removed with status 0.

**A detached job's `>>` is guessed, and that is harmless.** The guess decides only whether the file is sent ahead. If it misses, the job fails, names the file and changes nothing, whatever the script does with the error.
`changes/detached-append-that-was-not-guessed.py` passed before any change.

**Dot files come back where the job ran,** but for the home folder's and those that shells, git and editors obey. At first all got a `_`, as in 0.3.0, so a job that edited `.params` succeeded and the next read the old one.
A list of names is weaker than a ban, and will miss some tool. But the same job can edit the `Makefile` beside it. Other folders and other tenants' jobs keep the ban.

**The working folder comes from the submission.** The view's upload is freed when the job ends, and a worker's word would have let a job choose where its appends land and which links pass.

**Drafts lie in their own folders, with no name.** One staging folder would have lost set-gid groups and default ACLs, crossed mounts, and needed room for all results twice.

**Paths are walked with `openat`,** a folder at a time. `openat2` does that in one call, but fails past 4,096 bytes, and older container filters refuse it.

**Mirrors stay.** `latest.task-1 -> r` would show task 0's files, so such a link still becomes a folder of links. They are now made only after a clash, or in another folder.

## What the tests found

`crates/cli/src/results/tests` draws jobs, rival threads, edits and interruptions, and applies them in real folders. `tests/cases/changes/random-scripts-*` compares shell scripts with their native runs.

| found by | fault |
|---|---|
| scripts, 10 of the first 40 | Links that dangle through a file or a circle were left out. A folder that was renamed onto one of the same time lost that time. |
| properties, within 2,500 draws | A link to a file that the job removed was left out, since removals come last. Two threads' equal links were merged in an order that a second fetch changed. A second fetch took its own `chmod` for an edit. |
| an independent tester | Without root, nothing could be changed in a read-only folder. A renamed folder left its `.git` behind. A renamed link to an absent disk got another target. A file that was moved to `/tmp` was deleted. |
| reading | If parking failed, the file's successor still replaced it. A renamed repository's `.git` stayed, but lost its empty `refs`. |

Eight scripts in 201 seemed to lose or gain files with no notice. Each had `cp -a` copy a folder into itself, whose result depends on the order of a listing. The scripts no longer draw that.

## What it costs

On a host with a load of over 100, with this client built at `opt-level = 1`, fetching 2,000 small files into a new folder took 9.9, 8.4 and 5.5 s, and 2.3, 2.0 and 1.0 s of CPU.
0.3.0 took 4.8, 7.6 and 7.8 s, and 1.3 to 1.4 s of CPU. Both make a request and a sync for each file, one after another. That is the next thing to mend.
A rename of a sparse terabyte is two `rename` calls. A fetch of 600 renames, 300 removals, 301 files and an append was killed 28 times, and then matched the native run.

The client's code is about 2,500 lines, where the old `fetch` had 700.

## Not built

- Replacing a file parts it from the names that the job did not see. Writing in place would keep them, but an interruption would then leave half a file.
- The working folder's own time is not sent, nor that of a folder outside it.
- A file that the job removed and made again gets the old one's owner and attributes, as one that it wrote in does.
- A program that appends by seeking to the end, without `O_APPEND`, counts as rewriting the file.
- A task that runs `rm -f out` on nothing, and then builds `out` with `>>`, is joined to other tasks' and jobs' parts, with a notice.
