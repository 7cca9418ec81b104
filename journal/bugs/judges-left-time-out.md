# The judge of shares left out recoveries, and believed charges from any time

**How it showed.** If a thread never came back after a fault, the rest of the run was not judged. A node could also have charged a tenant for CPU that it used minutes earlier.

**Found by.** An independent review, by reading.

**Cause.** `fair_error` shared its ledger with figures that are about other things. Charges were bounded only over the whole run, and not at all where the nodes' CPU was unknown.

**Fix.** `fair_error` leaves out no time. Charges are believed up to what the kernel saw the nodes use within 3 s. Each random load that is known to miss on the model has a ceiling.

**Test.** `no_time_is_left_out_after_a_fault` and `charges_are_not_believed_for_what_nodes_did_at_another_time_or_unseen`, in `crates/harness/src/figures/tests/net.rs`.

**Cost.** For runs with faults, `fair_error` cannot be compared with older figures. `net_error` can. The bound is on all nodes together, so a charge to the wrong tenant is not noticed.
