# A link through a link read another task's result

**How it showed.** `best.task-1 -> latest/model` was task 0's model.

**Found by.** An independent tester of the clients.

**Cause.** Targets were resolved as text.

**Fix.** They are resolved part by part, through the thread's own links. A link also takes its name in its task's turn, so the lowest task keeps it.

**Test.** `tests/cases/clients/link-through-a-link-gives-another-tasks-file.py`.

**Cost.** `latest/model` arrives as `step9/model`.
