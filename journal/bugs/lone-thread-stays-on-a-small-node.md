# A lone thread stayed on too small a node

**How it showed.** After a change of weight it was due a CPU, and had a quarter for good.

**Found by.** An independent tester of fair shares.

**Cause.** Its move would have left CPU idle, which was refused. An exchange needed a partner with firm load, and there was none.

**Fix.** [The last rule](../redress.md) judges any move or pair of moves by what tenants would get.

**Test.** `tests/cases/shares/lone-thread-stays-on-a-small-node.py`, and the 200 drawn loads of `redress.rs` among the scheduler's tests.

**Cost.** That of [the last rule](../redress.md).
