# A tenant that wrote on the shared page made its worker panic

**How it showed.** `blocking_preemption_or_forging_the_shared_page_wins_no_cpu` failed now and then.

**Found by.** CI. The cause is from reading.

**Cause.** The worker added to the version of its load, which its tenant can set to all ones. That panics in a build with overflow checks.

**Fix.** The addition wraps.

**Test.** `nothing_panics_on_a_page_that_its_tenant_has_filled`.

**Cost.** None.
