# A slash after a link moved its target

**How it showed.** `mv link/ old` renamed the folder that the link led to.

**Found by.** An independent tester of ordinary programs.

**Cause.** A last slash always followed a link.

**Fix.** Calls that make, move or remove a name follow no link there, and take the slash to require a real folder. Renaming `.` or `..` fails.

**Test.** `tests/cases/programs/slash-after-a-link-moves-its-target.py`, `tests/cases/programs/calls-answer-as-on-linux.py`.

**Cost.** None.
