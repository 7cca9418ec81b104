# Late files

## The problem

The client guessed what a job would need, and whatever it missed did not exist. `if grep -q FAIL qc.txt 2>/dev/null` accepted a failed sample with status 0, because `grep` had not
been shipped. Perl could not `use strict`. Each better guess closed one case, and a name that a program computes can never be guessed.

So a job's view names files whose contents have not been sent, and something must bring those when a thread first uses them.

## The decision

```
 thread ── waits ──▶ worker ──▶ node ── asks again every 2 s ──▶ leader ◀── a poll that is always open ── client
                                                                    │ ◀── the contents, or a refusal ────────┘
                                                                    │ binds path ▶ upload, address; commits
 thread ◀── woken ── worker ◀── a descriptor ── node ◀──────────────┘
```

- **Only the binding is saved.** Wants live in the leader's memory, and both sides repeat themselves. So a change of leader needed no code.
- **The leader gives each file its address.** A thread's record holds pointers into mapped files and the sources of its libraries, so those must mean the same in every worker.
  A worker that meets an address which it does not know asks for the file by that. Late files have 1 TiB of their own, after the extents, so inputs lost none of theirs.
- **A late file is an ordinary upload.** Copying to a majority, scrubbing, charging, freeing with the job, and the tree by which nodes pass files on all came for nothing.
- **The node passes the worker a descriptor,** with checksums, and the blocks go through the same checked cache as an input's. So code is shared among threads. A worker keeps 256 of them mapped, since each costs a mapping.
- **The leader fails the job,** and the thread is never told. No errno exists for a script to swallow.

These fell on paper:

| option | why not |
|---|---|
| Log the contents, or their digest, in each thread's log | Two ranks could be sent two versions, and every thread pays for every file. |
| Take addresses from the view | A folder that is listed late has none, and a terabyte that is never opened would use them up. |
| Serve them as remote inputs, by ranges of 4 MiB in slots | Most are a few kilobytes. Code needs addresses that are known when the worker starts. |
| Give a new worker all bindings before it runs a thread | A thread also lands in old workers. In an array, each node would fetch every task's data. |
| Keep small files in the catalog itself | It saves two syncs, but fifty R jobs would fill a tenant's 128 MiB. |
| Run the command once on the client, to see what it opens | It would run a command twice unasked. |

## The cost of a round trip

Python opens 200 files of 4 kB in turn, on a cluster of one controller and two nodes on loopback. The machine's load average was 95 to 160 on 32 cores, and its disk was busy. These are medians for one file, in three alternating runs.

| version | syncs | on the disk | on tmpfs, one run |
|---|---|---|---|
| upload, then bind; the node syncs its copy | 10 | 44 to 50 ms | 3.8 to 4.1 ms |
| one request and one commit; the node does not sync a small file, nor look for a peer that has it | 4 | 19 to 21 ms | 2.4 to 2.7 ms |
| the next run, which sends them ahead in a pack | | 0.05 ms | |

The two changes were not timed apart. The first median was 44.0 ms, and the first guess was a delayed TCP acknowledgement. `strace` showed syncs instead. With the administrator's token an upload was
recorded for the administrator, again for the tenant, and then bound: three commits of two syncs each. The four that are left are the file, its folder and one commit.

A node's copy needs no sync, because a node reads every file back after a restart. If it is torn, the node suspects its disk for ten minutes, which only makes it check more.

Over a long link each file costs one round trip of that link, and two or three if it has over 64 KiB.

The first `python3 -m snakemake --version` in a folder wants 852 files of 28 MiB in 483 folders, and 583 listings. On that busy disk it took 35 s, and the second run 1.9 s. Sending a file's small siblings with it
would spare at most a third of those trips, or a little over half if they came with the folder's listing, and would send 45 MiB. The client would then no longer learn which files were used, so it would have to list them all,
and every later run would pay. It was not built. Nor are lists shared between working folders, since that of `sh` would grow to all software.

## A client that is gone

A timer alone must either fail a 40-hour job for a minute's lost network, or keep a dead client's job waiting for ten. But the kernel closes a dead client's connection, and the poll that is always open shows that.
So a closed poll gives 15 s, and silence gives the ten minutes for which the client itself keeps trying. A laptop that sleeps for longer still fails its job, if that wants a new file meanwhile.

## What the client sends

The cluster may ask for anything, so the rule is the client's, and is made on the real path of the open file.

- "All of the prefix of each folder on `PATH`" was the first idea of installed software. `~/bin` makes that the home folder, `~/.cargo/bin` brings `credentials.toml`, and `~/.local/bin` brings the keyrings.
  So only the folders of code count, unless the prefix is marked as an environment.
- Names cannot tell keys. `cacert.pem` is needed by every Python, and `.key` is a common name for data. Nor can the opening line alone, which every library that parses keys contains. A line of Base64 must follow it.
- Listing only folders that may be sent would fail every program that looks for a setting in `~/.config` or `~/.cache`. So names are told, for up to 100 such folders.
- A trial's list of software is kept for the program, so that a trial on a small sample serves. Its list of data is kept only for the same arguments, or each run of `python3` would send all that any had read.

## Appending to a file that has changed

Jobs that share a log found it changed by a sibling when they asked for it, and failed. The client hid that by sending ahead whatever followed `>>` in the command, which missed scripts, computed names and files over 1 MiB.

| option | against |
|---|---|
| Send the first bytes of a file that has only grown | Nothing shows that it has only grown, without a hash of every file at submission. |
| Have `fetch` note its own appends, as that proof | It knows nothing of other writers, or of a log that was rotated. |
| Never ask for the bytes of a file that is appended to | Copies in another folder, stores and later jobs need the whole file, and so does `echo >> log; cat log`. |
| Keep a hole where the old bytes were | Any reader that missed the mark would show zeros as the user's data. |
| **Ask, and if the file has changed keep only the job's own part** | Chosen. The job is told the old length, and fails if it uses the old bytes. |

The client answers for a changed file with no bytes, where it used to refuse. That is bound like any answer, so every replay goes the same way, and the leader needed no code.
A detached job has nobody to ask, so for it the names after `>>` are still sent ahead. Without that guess `run --detach sh -- -c 'x >> log; grep y log'` would need `--input`.

## Uploads in chunks

A cut upload began again, and one changed byte sent the whole file. Chunks could have been what is *stored*. Then 100 GB is 25,000 records of the catalog and of every sweep, removal needs counts of references, and nodes must join files.

So chunks are only what is *sent*. The leader keeps a draft between requests, and an index in memory from a chunk's hash to a stored file that has it. It checks the whole against its digest as before.
After seven bytes of 96 MiB are changed and four appended, under 5 MiB are sent.

It costs a second pass of hashing over what is sent, and a request for each 64 MiB. Two versions of a file are stored and charged whole. Bytes that are inserted shift every later chunk, and a new leader has neither drafts nor index.

The case of the cut upload then hung on a busy machine, and passed on a quiet one. Its link had closed the connection and left 4 MB unread, so the client sat in a write that only its timeout of 120 s would end.
A short timeout would have abandoned uploads to a slow disk. The client now has its own TCP transport, which sees the close while it waits to write.
