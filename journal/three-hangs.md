# Three right jobs that hung

An independent tester found each of these in 0.3.0. Each was seen to fail there, but for the race that is named below.

## A job that was resumed while it gave way

A job of 100 MiB gave way while it asked for 60 more, under a quota of 200. `resume` called off its suspension, it was granted the 60, and it was suspended again. It then waited for 160 + 60.

Keeping `resume` from calling the suspension off ends this trigger, and is done. But any grant between the decision and the pause does the same. So the job now also records its total need, and
waits for no more than that. The stored increase keeps its meaning, for jobs that gave way under an earlier release. `queue/resumed-job-that-gave-way-never-returns.py`.

## An owner behind exited ranks

An exited thread stays until its receivers have saved its mail, and was charged what it had been born with. For a program with 1,500 MiB of statics, two exited ranks so filled two nodes with memory that had
been freed. The receiver's checkpoint was due after 77 s, and another tenant waited for it.

| option | verdict |
|---|---|
| Hurry the receiver's checkpoint when memory is short | Not built. The owner would still wait for 1,500 MiB to be written. |
| Unload such threads, as is done for large mail | Not built. They would then need the same false room to come back. |
| **Charge an exited thread at most 9 MiB** | Chosen. That covers a kernel process of its own. The owner's job ends in 2 s. |

A job that recovers as a whole had the same wait, since a rollback may revive its exited ranks and their exits are never recorded. Lowering their charge on the nodes alone failed: the nodes showed 9 MiB,
and the owner still did not start. Two more places counted such a rank whole. The ledger's pool had its birth, and the planner gave it the size of its job's average living thread.
Now all three take their word from the directory's list of finished ranks. The rank keeps its quota, so a rollback is never refused. It costs that a revived rank may have to wait for room, as a lost one does.
`history/ended-ranks-keep-an-owner-waiting.py`, `history/ended-ranks-of-a-whole-job-keep-an-owner-waiting.py` and `history/ended-ranks-come-back-to-a-full-cluster.py`.

## A replay of silent children

A receiver that waits on a stream which its sender never wrote polls once, and then again after 10 s. The report blamed the replay, and its case passed on 0.3.0 in the one run made here.
The cause needs no crash. The poll goes to the node where the child last was. That node asks the directory, and tells its own worker that the child is gone. The poller hears nothing.
`core/retired-child-keeps-its-reader-waiting.py` makes that certain, and took 10 s.

| option | verdict |
|---|---|
| End all of a child's streams when it is joined | Not built. It would miss a parent that reads before it joins, and any other reader. |
| **A node that learns that its place for a thread was wrong asks the directory** | Chosen. It takes one round trip. |
| **Repeat a poll of such a child from 0.2 s on, doubling** | Chosen too, for polls that are dropped in any other way. It costs six small packets in the first 13 s of such a wait. |

Repeating the polls of ranks too was tried. A test of replays then heard sooner, and rightly, that a rank had ended, which it does not allow for. It would also add six packets for each rank
that waits as a large job starts. So a dropped poll of a silent rank still costs 10 s, once.
