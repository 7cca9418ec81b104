# A comment after a tab had a batch script refused

**How it showed.** A script of several tasks was refused for the word `mpirun` in a comment that followed a tab.

**Found by.** An independent test.

**Cause.** Only a `#` after a space began a comment.

**Fix.** A tab counts as a space does. So the variables that such a comment names are not sent either.

**Test.** `a_launcher_in_a_comment_is_not_used`.

**Cost.** None.
