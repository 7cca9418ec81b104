# A controller that reached itself at a translated address counted its disk twice

**How it showed.** Each of three heads counted four controllers, so a leader whose syncs failed never gave way.

**Found by.** An independent test. [An earlier fix](controller-is-its-own-peer.md) had left it open.

**Cause.** A controller recognised itself in `--peers` only by spelling and by lookup, and neither shows a translation.

**Fix.** A store draws a number as it opens, sends it with every request, and refuses its own. So its disk never counts twice, whatever the timing. The asker then drops that address, unless it would be left with fewer controllers than `--etcd` needs.

**Options.** Probing the peers at the start would delay it for one that is down, and miss a name that resolves later.

**What is left.** Two names for one other controller still count twice.

**Test.** `tests/cases/upkeep/translated-address-keeps-a-sick-leader.py`, and `a_store_that_reaches_itself_counts_its_disk_once`.

**Cost.** Up to ten bytes in each request between stores.
