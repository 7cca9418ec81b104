# Some checks were skipped, or could not fail

**How it showed.** An independent audit read the checks, after about a hundred bugs had stood behind a green run.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A skip never failed a run. Seven storms of the audit never ran, and other cases were dropped by the clock. Campaigns ran in two modes only, on
seeds that were new each time, and nothing showed that one could still fail. A benchmark passed although healthy nodes lost their leases. A bound on a worker's page faults had been taken out.

**Fix.** As root, `.ci/run` asks for a strict run, in which a skip fails unless the machine itself is the reason, or the want of a browser. It also fails if a tool for cutting links or filling disks is missing. The audit runs every case, and the seven storms.
Four more campaigns run: with stewards, with recovery that changes, with the three seeds that once failed among them, and one that must catch a planted bug.
They run one at a time. In a trial with four side by side, one campaign
(seed 2700233414) missed P4 by 16.8%: for ten seconds after a recovery the lightest tenant got about half its share, though no worker queued for a core. That [has been mended](light-tenant-short-after-a-recovery.md), and the seed now runs too.
A benchmark fails on a lease that is lost without a fault, and builds its programs before it leaves the network. The bound on page faults is back.

**Test.** `a_strict_run_fails_for_a_missing_tool_but_not_for_an_old_processor`, and the checks themselves.

**Cost.** A full run takes about a quarter of an hour more on 32 cores, and over an hour more on two.
