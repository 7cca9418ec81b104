# A page that could not be read was saved as zeros

**How it showed.** With a stand-in for a kernel whose `/proc/PID/mem` does not read protected pages, a thread that had protected a page found zeros there after a move, and the job succeeded. A page with a memory or swap error would go the same way on any kernel.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The node took every `EIO` from that file for a page that the thread had given up.

**Fix.** On `EIO` the node looks in the page map, and takes the page for zeros only if there is none. A page that is there and stays unreadable makes the copy count as lost, so the thread is restored from its checkpoint. A node, and `doctor`, also try to read a protected page of their own, and refuse a kernel on which that fails.

**Test.** `tests/cases/state/unreadable-page-becomes-zeros.py`. The real boot option and real memory errors were not tried.

**Cost.** A machine booted with `proc_mem.force_override=ptrace` or `never` can no longer be a node. No format changed.
