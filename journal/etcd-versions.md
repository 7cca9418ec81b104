# Which etcd to accept

**The problem.** Only 3.4.23 was accepted, and its line has ended. The supervisor reads and edits etcd's private log, adds and promotes learners
at every restart, and rebuilds with `--force-new-cluster`. So a version must be right in just the corners that few users reach.

| version | the catalog's 39 tests | etcd's own reports | decision |
|---|---|---|---|
| 3.5.16, which Debian 13 ships | all pass | From 3.5.1 to 3.5.19 [a promotion is not saved in the database](https://github.com/etcd-io/etcd/issues/19557), and a snapshot [spreads that](https://github.com/etcd-io/etcd/issues/20793). `--force-new-cluster` [leaves learners behind](https://github.com/etcd-io/etcd/pull/20898) until about 3.5.25. | refused |
| 3.5.30 | all pass, with no change to the supervisor | It is later than those fixes. | accepted |
| 3.6 and later | not run: neither Debian nor conda-forge had a build | | refused |

**A wrong guess** was that passing the tests is enough, and 3.5.16 was at first accepted. Its faults show only at the next upgrade, which no test of ours makes.

[etcd's guide](https://etcd.io/docs/current/upgrades/upgrade_3_5) allows a rolling upgrade from 3.4, unless its own authentication is on. Tidewater uses only certificates.
`control/etcd-is-replaced-head-by-head.py` passed with `NEXT_ETCD` naming 3.5.30. The suite itself still fetches 3.4.23, because no stable
distribution has 3.5.30, so there that case replaces each member with the same program.

Of 20 cases that start etcd on real processes, 18 passed on 3.5.30, and one showed its known bug. `control/member-is-sent-a-full-copy.py` failed twice.
In the run whose log was kept, the member came to vote within 2 s, but raised no alarm over its quota, so it dropped nothing, which the case demands. The case is unchanged, and passes on 3.4.23.
