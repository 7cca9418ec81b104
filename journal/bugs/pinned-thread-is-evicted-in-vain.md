# A pinned thread was moved off a cramped node in vain

**How it showed.** `a_thread_whose_mail_fills_its_node_is_saved_moved_and_restored_within_that_memory` failed once. A rank of 400 KiB that had been placed by hand was on the node that the test then killed.

**Found by.** The test suite.

**Cause.** A large rank was leaving the same node, which still reported a wait for memory. That overruled every pin there, however little a thread would free. This is inferred from the planner's orders in that run.

**Fix.** A pin is overruled only for threads that have or want a hundredth of the node's memory.

**Test.** `a_pinned_thread_that_would_free_next_to_nothing_stays_on_a_cramped_node`, on the model.

**Cost.** None.
