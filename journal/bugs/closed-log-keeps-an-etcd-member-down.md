# A closed log keeps an etcd member down

**How it showed.** The readers of the etcd services' standard error ended, and one service was restarted. That member never came back, the other two died as they logged, and the cluster stopped answering. 0.3.0 has this too.

**Found by.** An independent test.

**Cause.** etcd inherits the supervisor's standard error, and a Go program dies of `SIGPIPE` when it writes to a broken one.

**Fix.** None yet, and none was tried. The supervisor could read etcd's lines, and pass them to its own queued log.

**Test.** `tests/cases/operator/closed-log-keeps-an-etcd-member-down.py`, which is expected to fail.
