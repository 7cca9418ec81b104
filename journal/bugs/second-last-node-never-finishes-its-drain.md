# The last node but one never finished its drain

**How it showed.** In a rolling restart of two nodes, one that held a large file stayed for its whole `--drain-timeout`. The other read that file and checkpointed its threads over and over. 0.3.0 has the same code.

**Found by.** An independent test.

**Cause.** The leader forgot what had been read back as it answered `Done`, which suits a request that is asked once. A stopping node asks until the other machine's threads are saved, so its next answer was `UnderWay`, and it began that save afresh.

**Fix.** What has been read back for a stopping node is kept until its session ends. `drain` and `forget` still read afresh each time.

**Not chosen.** The node could keep its save through an `UnderWay`. That ends the wait, but all the files would still be read again at each turn.

**Test.** `tests/cases/operator/second-last-node-never-finishes-its-drain.py`.

**Cost.** None.
