# A mode was lost beside another task's append

**How it showed.** One task ran `chmod 600`, another appended, and the file stayed open to all, with status 0.

**Found by.** An independent test.

**Cause.** A change of mode alone was dropped if another thread wrote the path, at the fetch and in a later job's view.

**Fix.** In both, the written file takes that mode, unless its writer set one too.

**Test.** `tests/cases/changes/mode-is-lost-beside-anothers-append.py`.

**Cost.** None.

**Options.** A separate `chmod` after the write would leave the new bytes open meanwhile.

**What the fix broke.** An independent test found that with mode 444 the first append closed the file to the second (`shared-read-only-mode-stops-the-other-appends.py`). A file that the job leaves read-only is now made writable while each part is added. A mode that forbids its owner to read is not provided for.
