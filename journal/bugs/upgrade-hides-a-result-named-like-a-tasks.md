# An array that spanned the upgrade hid a result that was named like a task's

**How it showed.** In an array of 0.3.0, task 0 wrote `sum` and `sum.task-1`, and task 1 wrote `sum`. After the upgrade task 1's file replaced task 0's second, which got a hidden name.

**Found by.** An independent test.

**Cause.** In an older array the first task keeps any name, and nothing checked that a later task's suffixed name was free.

**Fix.** There a file gets the suffix until its name is one that no task has wanted or been given.

**Options.** Suffixing every name that looks like a task's, as newer arrays do, cannot reach a file that was published before the upgrade.

**Cost.** None for newer arrays.

**Left open.** The two other cases of such arrays need to know which name 0.3.0 gave each task, and only the store's marks say that.

**Test.** `upgrade/upgrade-hides-a-result-named-like-a-tasks.py`.
