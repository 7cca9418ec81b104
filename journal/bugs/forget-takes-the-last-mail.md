# `forget` took the last copy of an exited thread's mail

**How it showed.** A sender had exited, and its mail was unread. One of its holders lost its disk while the other was down. The job did not say that it waited for that node, `forget` took it without `--force`, and the job failed.

**Found by.** An independent tester.

**Cause.** Both looked only at threads that are marked as being restored, and one that has exited never is.

**Fix.** They look at exited threads too.

**Test.** `tests/cases/control/forget-takes-the-last-mail.py`.

**Cost.** `forget` can ask for `--force` although the exited thread's owner still has the mail in memory, until it has made a new copy.
