# A sender that never arrived kept its channel open

**How it showed.** A channel never disconnected, and its job was failed as stuck. Either a send of a value with a sender in it had panicked, or a child had returned a sender to a parent that had ended.

**Found by.** An independent tester of the core.

**Cause.** Serialising a sender clones it. Only `spawn` dropped those clones after an error, and a result's were not lent to anybody.

**Fix.** Arguments, messages and results all give their clones back after an error or a panic. A result's senders are lent to the parent. A loan is announced only once its value is sure to leave, so no weight comes back twice.

**Test.** `tests/cases/core/send-that-panics-keeps-a-channel-open.py` and `sender-returned-to-an-ended-parent-fails-the-job.py`.

**Cost.** Two short messages for each sender of a third thread's channel in a result.
