# The catalog on etcd

Figures are from throwaway tests against three etcd 3.5.1 members on loopback, with mutual TLS, on a
shared and busy 32-core VM (load average 30 to 160). Entries were 17-byte keys with 100-byte values.

## A log of commits, not a key for each entry

A spike changes 20,000 entries, and a commit must be atomic. etcd takes 128 keys and 1.5 MiB in a
transaction.

| | 1 entry | 128 | 20,000 | load 200,000 |
|---|---|---|---|---|
| a key each, 127 to a transaction (not even atomic) | | | 660 to 1,180 ms | 490 ms |
| **a key for each commit, or each 512 KiB of it** | 1.5 ms | 1.9 ms | 34 ms | 210 to 260 ms |
| the embedded store (redb), for scale | 0.4 ms | 0.7 ms | 41 ms | 100 to 140 ms |

A key each would also need a staging area to be atomic, and so would write everything twice. The log
costs two things: `etcdctl` can no longer show an entry, and the leader must fold the log into a snapshot
whenever it outgrows the last one. Under 37 commits a second of 1,000 entries each, over 200,000, etcd's
file stopped growing at 145 MB. Its memory had not stopped after 40 s (845 MB), because it keeps the last
several thousand Raft entries whatever their size.

## Election by beats, not by etcd's leases

A node's lease is 3 s, and the worst single failure is the machine that leads both etcd and the
controllers. etcd restarts every lease's clock when it elects, so with leases the two timeouts would
come one after the other. Instead the leader rewrites a key ten times a second, and a rival takes over
once it has seen one revision for 1.4 s. That wait runs while etcd elects.

From the leader's death to its successor's first commit, with one etcd member killed or paused at the
same moment (each in turn, so some of the time its leader):

| the rival looks by | runs | seconds |
|---|---|---|
| a read that needs a quorum | 9 | 1.36 to 2.06; three were over 1.9 |
| **a member's local read** | 18 | 1.36 to 1.66 |

The first was a wrong guess. If the last beat lands between two looks, a quorum read cannot show it until
the election is over, and the wait starts only then. A stale read is safe, because the takeover is
conditional on the revision.

A leader whose beats stall is invalid, but does not lose its term unless someone takes over. So losing
only etcd's leader costs no reload.

### How much slack is left

The test that loses each controller and member in turn had once let a lease of 6 s lapse, on a badly overloaded host. Spinners
do not cause that: it passed 12 times with 40 of them on its two cores, and 4 times with 130. With the default lease, under 40
spinners or under 10 and four streams of synced writes, 96 failures of a head left at least 0.99 s of it.

A slow *disk* does cause it. Four clusters, two of each build, ran that test side by side on a disk capped at 500 requests a second.

| | the test | left of the 6 s at a failover |
|---|---|---|
| before | failed 1 of 8 | seven times 0.4 to 2.5 s, in one look at the logs |
| a takeover time that grows with the lease, and the read that checksums added | **failed 4 of 4** | lapsed by up to 1 s |
| **the first takeover time, and a load by local reads** | passed 4 of 4 | once 2.9 s, and otherwise over 3, in the same look |

**The wrong guess** was that terms were being lost to slow beats, so that a longer lease should buy a longer term. It was landed on
that argument, measured afterwards, and taken out again (*Retire the takeover time that grew with the lease*). The time went to the new
leader's *load*, whose reads each waited for a quorum, and so for a sync. They need not: a member that knows of the new term has all that
earlier terms wrote, and the fence tests just that. With twice the clusters on that disk, before this mend, leases lapsed again and again.
Threads freeze, and lose nothing, for as long as etcd cannot write.

The 0.99 s is after a leader is *paused*: a node's question to it hangs, and the node asked again only every 0.5 s. With a third
of its lease gone it now asks every 0.2 s.

## An old disk looks like a restart

A member that has forgotten an entry that it acknowledged can help to elect a leader that lacks it. The
test `trusting_an_old_disk_loses_a_confirmed_write` does just that, with real etcd.

- *A counter on the disk, witnessed by the others.* Not built. It catches only images older than its last
  tick, and the image can be from a moment before the crash.
- *Replace the member on every restart*: remove it, add a learner, promote it. This is exact, and took
  0.8 to 1.2 s, or 1.6 s with a 145 MB file. But it needs a quorum of the others.
- *With no quorum*, starting everybody is not safe even when all are present: the two that lack an entry
  may elect first. So supervisors read the ends of their Raft logs from etcd's own files, and start a
  bare majority, best log first. The rest are then replaced.

The last two are what ships. Their costs:

- With no quorum, a member waits until *every* supervisor answers. With one machine gone for good, a
  restart of another stops the controllers until the first is replaced, or `--trust-disk` is given.
- While a member is being replaced there are two voters. If one of those crashes in that second, the
  controllers wait until it is back. If it lost its disk, etcd needed an operator, until
  [rebuilding](etcd-rebuild.md) was added. Since then only members that have the best log resume.

An end-to-end test that kills the members in turn found the first half of that. On a loaded machine it
killed one 1.6 s into another's replacement, and waited for progress before restarting it, for ever. Some
such window is required: a member that has not caught up may not vote. So the test now waits for each
member to vote again, and another crashes a second member at each step of a replacement. Thinking that
through exposed a livelock, never seen: a member whose removal was under way could resume its former self
in a cold start and hold up the one that was needed. Now it commits a write through the others, which
makes its own log redundant, and gives that log up *before* it asks to be removed.

## Surprises

etcd 3.5.1 refuses TLS 1.3, so its client is the one place that allows 1.2. The few gRPC messages are
written out by hand over `h2`, so that the build needs no `protoc`.

**etcd 3.5.1 lost a confirmed write.** The tests used it at first, as the release that could be had without
root. In one full run, the test that crashes all three members at once ended with a chunk missing from the
middle of the log. Releases 3.5.0 to 3.5.2 are known to save their applied index ahead of their data
(etcd-io/etcd#13766), and a cold start is the one time that a member resumes from its own database. A
throwaway test crashed all three under a writer again and again, six clusters of each release side by side,
on a shared machine at a load of 40 to 90: 3.5.1 lost a chunk once in 96 crashes, and 3.4.23 never in 163.
That is too few to prove the cause, but it fits. `cargo xtask` now unpacks Debian's package, which needs no
root either, and `tidewater etcd` warns about the bad releases. Both times the check for gaps stopped the
catalog from serving what was left; a lost *last* chunk would leave no gap.

## Flipped bits

etcd checksums its Raft log but not its database, and redb checksums its pages but looks only when it repairs. Either
would have handed a controller a wrong owner or epoch.

On etcd each value now ends in a CRC of its key and itself, and one more key counts the log's chunks, so a lost *last*
chunk shows too. A reader that finds damage asks the other members in turn. The test flips a bit in a running member's
file. Its first version failed, apparently because etcd wrote a sound copy of the page from memory over the flip, so it
now flips until that member shows the damage. A rotten member that leads etcd still hands its database to a learner, which [refuses it](etcd-rebuild.md#limits).

The embedded store checks its whole file at the start of each term. Its test flips each byte of the header and a sample
of the rest, in a file as a crash leaves it. **The wrong guess** was that redb's two-phase commit would do: of some 250
flips that mattered it caught all but one, the bit that says which of two commits is current, and that one silently
undid a confirmed commit. Plain commits survive that bit, but take a damaged last commit for a torn one. So each is
followed by an empty commit. That is the same two syncs, and both of redb's roots then hold every confirmed write.
