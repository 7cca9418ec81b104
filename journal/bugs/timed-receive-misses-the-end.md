# A receive with a short timeout never heard that its sender had ended

**How it showed.** A thread received from one sender with a timeout of 100 ms, again and again, until that sender should end. The sender sent nothing on that port. The job hung if the sender
was a child that had only just been spawned, or if the sender's node crashed.

**Found by.** An independent tester.

**Cause.** A sender tells only the receivers that it knows of when it ends, so a receiver asks. That packet is dropped if the child has no entry yet, and a restored sender has forgotten it. It was repeated only
after ten seconds of one wait, which a shorter timeout never reached.

**Fix.** Each stream remembers when to ask again. While receives on it keep timing out, it does so after 2 s, and then at gaps that double up to 16 s. Any mail on the stream starts that afresh.

**Test.** `tests/cases/mail/timed-receive-misses-the-end.py`.

**Cost.** Those packets. It was not measured.
