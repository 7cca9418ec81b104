# The path of a message, and the memory that mail takes

## Room for mail

**The problem.** Each stream was bounded, but not their sum. A tenant with a quota of 128 MiB broadcast
12 MiB to 99 sleeping ranks and its workers held 1.4 GiB.

Charging mail to its thread, as heap is, cannot work: how much a thread holds depends on timing, so a refusal
could not be replayed. Blocking can, since a thread cannot tell. So each *worker* has a room, which the node
charges to its memory and the tenant's quota. Beyond it sends wait, and beyond half as much again incoming
fragments are dropped and sent later. A worker that can get no more has all its threads ask for checkpoints.
Only a message that is larger than all the room that can be had fails the job.

**A wrong first version** let the room take all the quota. It passed its tests, but a sender's backlog would
then leave its receivers no memory to receive into, and a refused allocation, unlike a wait, is final. A room
now grows only while as much again stays free, unless its mail has stood still for ten seconds.

**Not covered.** Each worker has 8 MiB for nothing, and the margin is not charged. A thread that arrives
brings its mail whether or not there is room. A capture copies the mail twice in the worker and once or more in
the node, uncharged, for as long as it is being sent. A program that needs more buffering than its quota
allows, in messages that each fit, waits for ever and is not told.

## Mail ahead of a move

Kept mail travelled in the record, inside the pause. Fragments never change, so the node now takes a copy
of them while the thread runs and sends that first; the record holds only tickets for those still kept. Putting
the mail in the thread's pages would have made checkpoints incremental too, but a thread's addresses must
follow from its own history, and mail does not. It is packed once, before pre-copy, so a thread whose pages
take seconds to copy still carries what it sends meanwhile.
