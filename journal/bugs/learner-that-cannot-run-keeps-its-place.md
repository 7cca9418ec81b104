# An etcd member that could not run locked out a healthy one

**How it showed.** One member's disk was full, and a healthy head restarted. The catalog then stayed down for 20 to over 90 s, with all three machines up.

**Found by.** An independent tester of the operator's tools.

**Cause.** etcd admits one learner at a time. The member that could not run kept that place, and left it only for the instant between two tries.

**Fix.** A learner whose etcd ends during a rebuild withdraws, and waits 2 s. Letting members remove each other's learners was rejected: one that has just been promoted could lose its vote.

**Test.** `tests/cases/operator/full-etcd-disk-locks-out-a-healthy-head.py`, and `etcd-that-cannot-run-locks-out-a-healthy-head.py`, in which a port is taken.

**Cost.** Such a member tries less often.
