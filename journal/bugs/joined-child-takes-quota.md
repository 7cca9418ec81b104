# After a crash, joined children counted against the quota

**How it showed.** Under a quota of 100 threads, three ranks that had joined all their children could spawn 97 more. If a node died just after the joins they
got 95, and the refusal was final.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The parent of a short child heard of its exit before the directory did. A crash in between brought the child back, and it counted again.

**Fix.** Only a tenant with no quota of threads or memory hears early. Any other waits until the directory has the exit.

**Test.** `tests/cases/promises/joined-child-takes-quota.py`.

**Cost.** For a tenant with a quota, joining a short child takes 8 to 10 ms more, by [the earlier figures](../short-children.md). `JobAdvice` has a new field.
