# Tenants take no turns in memory

**How it showed.** A job that recovers as a whole, and needs more than its tenant's half of the memory, did nothing for 60 s beside a tenant of equal weight.

**Found by.** A review of P4.

**Cause.** Memory is shared by weight at each moment, and not over time.

**Fix.** A tenant that is starved of memory buys [turns](../memory-turns.md) with its lag.

**Test.** `tests/cases/memory/tenants-take-no-turns.py`.

**Cost.** A tenant that is within its share of memory can be suspended.
