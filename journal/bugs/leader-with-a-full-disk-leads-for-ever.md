# A leader whose disk was full led for ever

**How it showed.** An independent audit filled the disk of the leader among three controllers. No output was stored, so no job that printed could end. Killing the leader cured it.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Output and uploads go to the leader's own disk first, and nothing ended a term for that.

**Fix.** The leader tries a write each second (`store/outage.rs`). After three failures in a row it asks the others to try one, and gives way if
a majority of all the controllers can write. If they cannot, no successor could store anything either, so it stays.

**Test.** `tests/cases/control/leader-disk-full.py`.

A disk that hangs needed [a fix of its own](controller-disk-hangs.md).

**Cost.** One small write a second, which is not synced. The protocol between controllers has the new request `TryWriting`.
