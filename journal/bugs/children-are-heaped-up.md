# Short children were put on one node while others had none

**How it showed.** In `cargo xtask bench random --seed 81002 --fit 6,8`, two of a parent's three children at times shared a node of half a CPU, and the parent waited for them.

**Found by.** Random loads on real processes.

**Cause.** Children are placed in a layout that lasts until the next plan. Those that had finished meanwhile still counted in it.

**Fix.** A child that finishes gives its CPU back in that layout. Children also count as firm load, since their parent cannot make up elsewhere for the slowest.

**Test.** `a_short_child_starts_where_the_last_one_has_finished`, in `crates/scheduler/tests/fluid/redress.rs`.

**Cost.** None that was measured. That seed still misses P4: the job stands still for a lease after each of three crashes, and wants too little to be repaid.
