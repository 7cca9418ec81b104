# A rank that reads what another has changed

## The problem

Each rank changes its own copy of the user's files. Rank 0 rewrote a file, and after a barrier rank 1 read the old bytes, with status 0. Shared files would need every read and write of them in a log, and a rollback of one rank
would undo what others had read. So the aim is to fail such a job, and never one in which all ranks read a restart file that rank 0 later rewrites.

## The options

| option | why not |
|---|---|
| Fail if one rank read what another changed | It fails every restart file. |
| Compare wall clocks | Nodes agree only to within 2 s, and a barrier takes under a millisecond. |
| Compare counts of messages between the two ranks | It misses a barrier that goes by way of a third. |
| Ask the leader at each read | A round trip for each, and a replay would get another answer. |
| A logical clock in every message | It changes stored formats, and every job pays. |
| **A logical clock in notes that go only once it has ticked** | Chosen. A job that changes none of its user's files sends none. |

A note is an ordinary message on the same stream, so order, replay and moves came for nothing. It begins with 16 bytes of the job's seed.

A read that comes before a change, through any chain of messages, has a lower time, so no job that orders its reads first can fail. A read that comes after it has at least that time, so all those are found.
A read that is in a race with a change may be failed, but only if its rank has heard of some change. A vector of clocks would spare those, at a size that grows with the ranks.

## What counts as a read

At first only reading the user's own copy did. A tester got old bytes with status 0 by appending first, by renaming the file, and through a link that another rank had changed.
Now a rank's copy stands for the file that it began as, and giving a file another name reads it. `stat`, `access` and following a link count too, unless the rank changes that path itself:
Fortran and `fopen` ask before they append, and ranks that append in turn have always been right.
[Later](bugs/stale-file-is-used-unnoticed.md), opening a file and seeking its end came to count too.

## A rewrite with the same bytes

CloverLeaf's rank 0 rewrites `clover.in.tmp` with the bytes that it had, and the others then read it. That was right under 0.3.0, and now fails.
Sparing a file that ends with its first bytes was rejected: a rank that sets a flag in a file, passes a barrier and later resets it would again give the others old bytes with status 0.
A sound rule must also know that the file had those bytes at each of the rank's messages. That needs more saved state in the worker, and was not built.

## What cannot be known

Ranks that are ordered only by `sleep` are in a race natively too. A load through a mapping makes no call.

## Files that a rank makes

Only changes to files that the user has make the clock tick. So a file that another rank has made passes for absent, as it did in 0.3.0.
The same notes could find those. But ranks often look for a name before they all make it, and each output file would send a note on every stream.
Nor would finding them be right. The manual has always said that a rank's files are private, so a right program can have each rank test for a name, find nothing, and make its own.
It makes the same calls as a program that expects to find its neighbour's file. No runtime can give both their answers, so this is a limit in PROMISES.md.

## What it costs

After each change, one message of 24 bytes on each stream that is used again. A job of several ranks succeeds only once the leader has listed its output, which `run` then needs anyway.
