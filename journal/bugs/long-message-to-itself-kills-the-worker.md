# A long message to itself killed a thread's worker

**Found by.** An independent test.

**How it showed.** A thread sent itself 150 MiB and took a checkpoint, on a node of 512 MiB. Its worker came to 900 MiB, and was killed again and again.

**Cause.** Such a message was kept in one piece. The record's writer encoded a whole piece, and copied all the rest of it for each part that it handed out.

**Fix.** It is cut into fragments like any other. An inline child's mail is short, and stays whole: cutting that too changed what it counts for, and too few children ran inline in a test of storms.
The writer also copies only as much of a payload as the part takes, since older checkpoints have long ones.
Mending only the writer would have left the reader holding a message twice. The limit on a thread's unread mail to itself still counts each message as one piece, because a replay repeats that answer.

**Cost.** 96 bytes of mail for each 64 KiB. The worker now peaks at 317 MiB, which is the block and the message.

**Test.** `tests/cases/mail/long-message-to-itself-kills-the-worker.py`.
