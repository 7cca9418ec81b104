# An input's name forged a line in a node's log

**How it showed.** A name with a line break, of an input that a node could not store, began a line of its own in that node's log.

**Found by.** An independent test.

**Cause.** Entries were written as they came.

**Fix.** Every member's log spells out the control characters inside an entry, whichever message has them.

**Test.** `tests/cases/guards/file-name-forges-a-line-in-a-nodes-log.py`.

**Cost.** One more copy of each entry.

**Options.** Quoting the name in that one message would leave all the others. Refusing such names would break programs that work.
