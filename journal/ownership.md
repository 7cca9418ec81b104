# Who owns a thread

**Problem.** Exactly one copy must resume after a crash at any step of a move (P1), yet 20,000 moves
must not each wait for consensus while their threads are frozen.

## Options

1. **Commit in the pause.** Freeze, copy, write the new owner to the catalog, resume. Simple, but every
   pause holds a catalog write, and a controller failover freezes every thread then in flight.
2. **Intent first, and a controller that investigates.** The source's last frame releases the thread. After
   a crash a controller asks the survivor what it has, and fences it. That needs a call from controller to
   node inside recovery, with its own timeouts and its own failover.
3. **Intent first, and give it to the survivor** (chosen). When a session ends with an intent standing, the
   directory names the *other* party as owner at epoch + 2, and asks nothing. The survivor is the only node
   that knows whether it has a live copy, so it decides locally: carry on, or restore.

The first two were rejected on paper. With the third, all ops are idempotent and have no results; a node is
shown entries and acts on them, with one request in flight. Batching falls out of that, and a lost reply or a
new leader is handled by showing everything again.

## What the checks found

The model check (`crates/sim/tests/handoff.rs`) runs the shipped `Custody` and `Directory`. Its first complete
run found **a real P1 violation**, 33 steps deep, which 40,000 simulated seeds had missed:

1. A records an intent to B, then loses its lease with its offer still unsent.
2. The directory gives the thread to B, which restores it, later moves it to C, and forgets it.
3. A wakes and sends its old offer and release. B, knowing nothing, lands it. B and C both run it.

The wrong guess was that a release from a source that had seen its intent recorded is proof enough. It proves
that the intent *stood*, not that it *stands*. Two fixes were weighed:

- Remember the last epoch of every thread ever seen. No extra message, but memory that grows with spawn churn.
- The destination lands only after it has itself seen the intent at that epoch (chosen). Any way for another
  node to get the thread passes through this destination's view, so the view cannot be stale. It costs one
  `Ask` for each move, batched, and overlapped with the copy.

After the fix: 3,033,523 states (three nodes, two moves, two faults), no violation, 32 s on 8 cores. Three
faults did not finish in 100 s and is left to the simulator.

## A mistake in the simulator's checker

Seven of the first 40,000 seeds reported a rollback past a returned checkpoint. Those that were traced were a node
that had lost its lease, loading a stale copy that it could never run. The checker looked when a copy was
*loaded*. It now looks before *every step that a thread runs*, which is what P2 promises, and covers moves too.
