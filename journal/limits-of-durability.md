# Losses that no design ends

The known issues listed three losses that earlier attempts had not fixed. Each takes more than the fault model allows: one lost or old disk at a time, and the others sound.

An independent review found that these three arguments hold. Of those for [programs](limits-of-programs.md) and [published names](published-names.md#limits), it found four to be costs and not impossibilities:
a process for each rank would end aimed pointers, markers would end the long holes, `If-Match` would shut out other writers where S3 has it, and digests kept after `rm` would say whose a file was.

## The only disk

With one controller, the catalog and output are on one disk. With `--single-machine`, so is each checkpoint. Data that is on one disk goes with it.

Nodes could keep copies of a lone controller's catalog. That is a replicated controller under another name, and three controllers are the supported way to have one. [The case](bugs/lone-controllers-disk-is-the-only-copy.md).

## Rot that nobody has read

A copy can rot just after any read. So no answer of `health` holds at the later moment when a machine is wiped, however much it read. With two copies, rot in one and the loss of the other
are two faults, and the job fails with a message that names the cause.

Reading more only narrows the gap. Reading every copy for each `health` takes hours on a full cluster. `drain` and `forget` read back just what one node's leaving puts at stake, and a drain makes the new copy
before the old one goes, which closes the gap for a planned wipe. [The case](bugs/health-trusts-a-rotten-checkpoint.md).

## A disk from its last heartbeat

Take two histories. In the first, all power fails at time t. In the second, the controller pauses at t, two replicas confirm more checkpoints, all power fails, and one replica's disk is put back to t.
Then the other replica is forgotten. Every disk that is left has the same bytes in both histories, so `forget` must give both the same answer.

Refusing both was built, and made every blackout that costs a machine need `--force`, which skips the checks that do catch old copies. Only a third witness of each write could tell the histories apart,
and that is a third replica on the path of every logged answer. The second history loses two disks at once. [The case](bugs/forget-trusts-a-disk-from-the-last-heartbeat.md).
