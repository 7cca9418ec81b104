# A first round committed a point whose holders had been dismissed

**How it showed.** A job that recovers as a whole failed after one worker's death with "both copies of the checkpoint of thread 1 are lost or corrupt". No disk had failed.

**Found by.** An independent test.

**Cause.** A rank had answered the first round with its birth and some log, and then saved the first cut to two other nodes. The committed point was still blank, so the entry named
the old holders only in that answer, where tending did not look. They were dismissed, and the round then committed.
Later rounds are safe: they build on the committed cut, whose holders are named, or on the newest, which a change of holders calls off.

**Fix.** `Entry::relied_on` counts the answer's holders. Tending, drains, `health` and `forget` go by it. An answer can also reach the directory after the change of holders, when
they may be gone already, so the directory ignores one that names other holders than the entry. The new cut's round takes that round's place.

**Options.** The directory could void the answer at the change of holders. That is as safe, but holds output back until the slowest rank has saved the cut.

**Tests.** `tests/cases/core/first-round-commits-dismissed-holders.py`, and `a_round_commits_no_point_whose_holders_could_have_been_dismissed` for both orders.
The first form of the case drained the holders and waited 24 s for their tending. Restarting them is certain, and takes half the time.

**Cost.** A drain may wait for a first round and the cut after it.

**Not explained.** `audit/flurry` gave the same message once, and only kills workers and moves ranks. This cause would need two holders to tend within one round, so it is unlikely there.
Reading ruled out late seals, saves and dismissals, a move that overtakes a save or a change of holders, gaps in a kept log, rebirths over an old chain, and a stale leader's "gone".
It found one more way, which is closed too: a merge could outlive a return to the kept checkpoint, if the newer one had fewer pages and no layer of its own, and then drop pages that the kept one needs.
That needs a rank that unmaps memory and writes none, so it is no likelier. A node now logs what it sought and what each holder said before it fails a job so.
