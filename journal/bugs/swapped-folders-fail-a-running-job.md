# Nodes that had not joined failed a running job

**How it showed.** Both holders of a checkpoint came back on other nodes' disks, and the leader refused them. The job failed with "both copies are lost or corrupt", though every disk was sound and was put back.

**Found by.** An independent test.

**Cause.** A node answered a seal before it had joined, with the id of whatever disk it had. The restore took each unknown id for a lost disk.

**Fix.** Until a leader has admitted the process, it answers no seal and no read-back, takes no chunks, and calls no chunk missing. The last three were found by reading, and have no case.
Appends and saves already name the disk. A lost lease changes nothing, since the folder is still the one that was admitted.

**Options.** The asker could compare the disk with the roster's. That would cost no time, but covers only seals, since answers about chunks name no disk.

**Test.** `tests/cases/operator/swapped-folders-fail-a-running-job.py`.

**Cost.** A holder that restarts is silent until it joins, which is once its old lease has run out. A restore waits for that only if it needs that holder's word.
A holder that is left on another's folder no longer vouches for its restarted partner, so it must be put right or forgotten.
