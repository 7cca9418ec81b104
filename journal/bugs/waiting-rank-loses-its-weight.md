# A rank that was seen waiting lost its weight

**How it showed.** In the random load 10, on the model, a light tenant had two ranks in lockstep. Once they were on two nodes it got a tenth of its share for seconds at a time, and was 36% short over a minute.

**Found by.** A developer, by reading.

**Cause.** The job had not yet been recognised as coupled, so its weight on each node followed the last report. A rank that was waiting for the other wanted next to nothing, and was given next to no weight.
When its turn came it crawled, so the other was seen waiting, and lost its weight in turn. Threads that were asleep kept their even part of the tenant's share for this very reason, but only if their demand was exactly zero.

**The fix that was tried.** Threads keep that weight whenever they want less than their even part. Until they wake it takes nothing from anybody.

**Undone.** A fault campaign (seed 1124729098) then missed P4 by 19.2%. With that seed on a crowded machine, ten runs side by side with each build were 4 to 22% out with this fix and [its sibling](thread-tours-crowded-nodes.md), 11.7% on average,
and 4 to 13% without, 9.2% on average. Five and four of them missed. That is weak evidence, and it does not say which of the two was to blame. But both bugs had been seen only on the model, so both fixes were taken out again.
[A likely cause of that miss](ceilings-starve-light-tenants.md) has since been found elsewhere. The fix was put back once the ceilings had gone.

**Test.** `threads_that_were_last_seen_waiting_keep_their_weight`. With the fix, load 10 was 7.5% out.

**Cost.** None was seen on the whole. On the model, 101 of 240 loads miss P4 where 104 did. Any change to the weights moves single loads both ways: the one that lost most among the first 120 went from 8% out to 23%.
The bug was not looked for on real processes.
