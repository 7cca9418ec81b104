# What a job sees of the jobs before it

## The problem

A job's view is fixed at submission. So `run --after A` read the table that A was about to replace, with status 0, and took A's new files for absent. A Slurm user expects neither.

## The options

None of the others was built, so there are no figures.

| option | why not |
|---|---|
| Take the view when the dependency ends | A detached job has no client then. |
| Refuse `--after` unless results go by a store | Chains are the commonest use of a queue. |
| Copy all the earlier results into the job's inputs | A job that reads one summary would pay for 200 alignments, on the controllers' disks. |
| **Merge the changes into one input, and copy a file when it is wanted** | Chosen. Moves and replays needed no code, since the input is fixed before the job starts, and a copy is a [late file](late-files.md). |

## Decisions

**The client says which jobs it has fetched.** The first plan compared each change's base with the view. That cannot tell a result that was fetched and then removed from one that was never fetched, nor whose
line was appended to a log. So a fetch leaves a note in the user's state folder. If that is lost, the later job sees the earlier one's files as they were delivered, and fails on those that the user has edited since.

**The whole chain is in the submission.** A job's description is dropped when it ends, and a job in the middle may be removed. So each job lists all its unfetched ancestors. A chain of a thousand that is never fetched takes about 20 MB of the catalog.

**A job that would lack a removed job's files is refused.** Once the second job of a chain has ended, the first can be removed, and a third then ran without its files, with status 0.
Keeping a job for as long as any later one is on record would have stopped `rm` from freeing storage. Refusing after any removal would have hit jobs that only print.
So a job that has gathered its earlier jobs' changes keeps only those in its list that had some. If one of those is gone, and has not been applied to the new job's working folder, the submission says so.
At first any fetch counted, and a tester got past that with `--output-dir`. What a fetch only saved aside, with a notice, is no longer shown once its job is removed.

**A job whose earlier job was removed unfetched replaces and removes nothing.** That refusal covered only submissions. With `cp data backup` in one job and `rm data` in the next, removing the first and fetching the second left neither file.
A job with missing records was already applied as new files only, so this one counts as such. Refusing the fetch would have kept the user from the later job's own results.

**An earlier job's file is known by its size and time.** It has no inode until it is fetched, and a fetch gives it the job's time to the nanosecond. On a disk with coarser times the later job's change is kept beside it, as any clash is.
Renaming such a file delivers its bytes again. Otherwise each rename would depend on the order of two fetches.

**Rivals fail the reader.** Natively the last of two tasks that write one name wins, and `fetch` keeps both under other names. No one answer agrees with both.

**What is published is left out.** Its user has said where it goes, and fetching the next job would have downloaded all of it.

## What a tester broke

Six cases in the first twenty minutes had four causes.

| the first design took for granted | now |
|---|---|
| that the user's file is what the first job began from, unless it was appended to | Every changed path has its expected states: the first base, and each job's result. Anything else there makes the name unusable. Showing the user's edit would agree with `fetch`, but natively the job's write may have come later. |
| that a job is fetched everywhere or nowhere | The note lists folders. Elsewhere its changes are still laid over the view, and a later job's fetch applies them first, or refuses if the user has not named their folder. Applying only the part below a subfolder was rejected, since it could remove a file whose copy lies outside. |
| that all is read through the view, but a program of the same base name | The submission lists the real paths of what it copied, and of the links on the way. |
| that a log begins as its job found it | Branches are fetched in some order, so it need only still have those lines. |

**What was not listed was not compared.** The expected states were checked only against listings, and a renamed file's bytes were then taken from its old name if their size was right.
Now the worker asks the client what is at that one name, unless the view says. It must be the very inode that was renamed, since after a swap the other file is an expected state too.
A name inside an unlisted folder that an earlier job took away is asked for in the same way, so a file that the user has put there since does not pass for absent.
Listing all such folders would have cost thousands of round trips for an `rm -r` that nobody looks at again, and failed detached jobs.

**Every file's time of change was its time of modification.** A tester had `tar -g` miss a file that an earlier job had renamed. The user's own renames were missed too, in any job, though the view had the true time.
A job is now told that. An earlier job's file has the time at which that job ended, much as a fetch would give it.

## What it costs

A file that is read is stored twice while the later job runs, and the leader reads it twice, since an upload is named by its hash. Serving ranges straight from the earlier job's chunks would spare both.
A file that the earlier job only renamed is still the user's, so a detached job needs it as an input under its old name.
