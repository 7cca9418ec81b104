# A vast mapping of zeros killed the worker at a warm move

**How it showed.** A thread of 1 MiB had also mapped 512 GiB with `PROT_READ`. At a warm move its worker grew by 1 GiB and was killed, with all the job's threads on that node.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** While a thread lacks pages, an absent page faults, so the worker gave the page of zeros to every readable address in advance. That took page tables for a range that is not charged.

**Fix.** Regions that are not charged get the page of zeros only where they are touched: at the thread's fault, or just before a system call reads them.

**Test.** `tests/cases/state/large-reservation-kills-the-worker.py`.

**Cost.** One signal for each such page that is read before the thread has all its pages. No format changed.
