# etcd 3.5.1 loses a write when it is killed

## How we knew

`losing_every_controller_and_etcd_member_delays_work_and_loses_none` passed once and then hung. After the
restart two controllers had exited with "the catalog is damaged: log/…95 is missing", and the third had
loaded the same catalog with no complaint. Our log numbers its chunks, so the gap was real, and since one
reader did not see it, it was probably on one etcd member only. The folders were gone by then, so that much
is inference.

etcd 3.5.0 to 3.5.2 have a [known fault](https://github.com/etcd-io/etcd/issues/13766) of just this shape.
They advance the index of the last applied entry before they apply it. If the timer that saves the database
fires in between and the process is then killed, that member skips the entry for good. The only etcd on
PyPI that we know of, and so the one that our tests fetched at first, is 3.5.1.

## Measured, without Tidewater

One etcd, three clients each writing numbered keys in order, `kill -9` after 150 to 350 ms, and after the
restart a look for a missing key with a later one present. The variants ran side by side on a shared machine
at a load of over 100 on 32 cores, which probably widens the window.

| etcd | kills | gaps | writes for each kill |
|---|---|---|---|
| 3.5.1 | 726 | 12 | 141 |
| 3.5.1 with `--backend-batch-limit=1` | 779 | 0 | 69 |
| 3.4.23, from Debian (first of two runs only, when 3.5.1 managed 98) | 297 | 0 | 67 |

## What we do

The supervisor now runs only versions that its tests have passed on, and that is 3.4.23 alone. It also edits etcd's private log, so a
release that merely changed that format could lose a write as well.

Until then it ran those three releases with `--backend-batch-limit=1`, so that the timer never had anything to save, and warned.
That halved etcd's rate of writes, and was no proof: compaction also saves the database, and could still fall in the window.

Our numbering catches a lost chunk unless it is the last one, so this fault could have lost a confirmed
decision silently.

A controller no longer exits on a damaged catalog. It logs it and tries again, because the others need its
copies of the output. Here the two exits had turned one bad member into a cluster that confirmed nothing.

## A wrong test, found on the way

The slower etcd then hung the test that loses each member in turn. It killed the second member 2 s after
restarting the first, which had not yet got its vote back, and waited for output before restarting it. That
is two members lost at once, for which we promise only delay. The test now waits for the vote, and the
overlap has a test of its own. The finding stands for operators: a member that restarts has no vote until
it logs that it has caught up.
