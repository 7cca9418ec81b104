# A node kept 72 MiB for each worker that did not read

**How it showed.** Six jobs of a tenant with 64 MiB sent themselves mail and never read from their sockets. Their node grew by about 190 MiB.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** Each queue was bounded for each worker, far above the 10 MiB that a worker counts for, and a tenant may have many workers.

**Fix.** A tenant's workers on a node share one bound (`node::unread`). Each may always have 1 MiB waiting. Beyond that, mail is dropped once they have 32 MiB together, and senders try again. At twice those figures a worker is not listened to, since its requests earn answers.

Two other queues had the same fault. Mail that waits for a route is now cut to 1 MiB for each job once all jobs have 16 MiB. Mail that waits for a thread to start or thaw could come to 4 MiB for each thread, and is now bounded by that thread's charge.

**Test.** `mail_that_workers_do_not_read_does_not_fill_their_node_past_their_quota`.

**Cost.** While one of a tenant's workers is far behind, bursts of mail for its other workers on that node may have to be sent again. No format changed.
