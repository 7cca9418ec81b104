# One busy thread stalled a coupled job of large ranks

**How it showed.** A lone thread was sent from node to node, and took nearly all of each. Six ranks of 450 MiB waited for those beside it, and were 77% short.

**Found by.** An independent tester of fair shares.

**Cause.** Moves were priced as if an overloaded node were divided in proportion. The weights give a tenant within its share nearly all of it.

**Fix.** [The last rule](../redress.md) predicts what the weights will give. That page has two more causes that showed on the way.

**Test.** `tests/cases/shares/lone-thread-stalls-a-coupled-job.py`, and `a_coupled_job_leaves_the_node_that_a_lone_thread_takes`.

**Cost.** The job pauses while two ranks cross. It then still loses about 6% at its barriers, and 12% on a busy host, even in the control.

**Still open.** In one run on a quiet machine the two moves were made at once, and the coupled job still got 1.78 of 2 CPUs, while the nodes used 0.20. Three runs on a busy host gave 1.57 to 1.67. So the case is expected to fail, and
`coupled-ranks-leave-a-lone-threads-node.py` guards the placement.

Readings every 3 s show that the loss comes with the job's first checkpoint, of 2.7 GB. For those 20 to 25 s each node's own process uses about 0.2 CPUs, and each worker falls from about 0.97 to between 0.63 and 0.86. With
`--checkpoint-every never` there is no such dip. Whether the ranks then wait for cores or for the links was not found. Up to a tenth more is lost while the host withholds CPU.
