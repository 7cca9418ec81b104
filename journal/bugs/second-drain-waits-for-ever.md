# A second drain waited for a cut that could never be taken

**How it showed.** No worker could hold two ranks of a job that recovers as a whole. One node was drained, so a rank was suspended. The drain of a second node then never ended.

**Found by.** A developer, by reading.

**Cause.** A drain [waits for a new cut](drain-loses-a-slow-cut.md) before it suspends a rank, and a cut needs every rank.

**Fix.** The leader tells a draining node when one of the job's threads has no node. That rank has done nothing since the committed cut, so no round has been stable since, and the node suspends its ranks without waiting.

**Test.** `tests/cases/scale/second-drain-waits-for-ever.py`.

**Cost.** The ranks that had run on without the missing one repeat that work. None of it had been confirmed or shown, the missing rank has the same stretch to do, and each failed try to place that rank rolled the job back anyway. The advice on a job has one more field.
