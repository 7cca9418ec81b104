# An array whose tasks had all succeeded showed as cancelled

**How it showed.** It was cancelled while its last task published. All was published, but it gave 130 and failed its dependents.

**Found by.** An independent tester of the API and the command line.

**Cause.** The array's end preferred the cancel to its tasks' outcomes.

**Fix.** A cancel decides the outcome only if it stopped a task and none failed.

**Test.** `tests/cases/requests/array-whose-tasks-all-succeeded-is-cancelled.py`.

**Cost.** None.
