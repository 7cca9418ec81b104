# Tenants take no turns in memory

**How it showed.** A job that recovers as a whole, and needs more than its tenant's half of the memory, did nothing for 60 s beside a tenant of equal weight.

**Found by.** A review of P4.

**Cause.** Memory is shared by weight at each moment, and not over time.

**Fix.** This bug is open. None was built. Turns would suspend a tenant that is within its share of memory.

**Test.** `tests/cases/memory/tenants-take-no-turns.py`, which is expected to fail.

**Cost.** None.
