# After a change of leader, a node whose clock was in doubt held up every job's success

**How it showed.** It was found by reading. With two machines that disagreed on the time and a third that was down, no job could succeed for five minutes.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A new leader holds a success until each node that it inherited has synced, since any may have run the job. A node does not sync until its clock is confirmed.

**Fix.** Such a node says so in its reports. It has never synced, and so has run nothing, and the leader does not wait for it.

**Test.** `an_inherited_node_whose_clock_is_in_doubt_holds_up_no_success`.

**Cost.** A report has one more field.
