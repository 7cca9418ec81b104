# A message was dropped if its receiver's worker died during a move

**How it showed.** A thread took a message with a wildcard receive, and its worker was killed while it was being moved. It was restored
from before the message, nobody sent that again, and the job ran for ever.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A quiet sender asks its receivers whether they have rolled back only when the job's count of recoveries rises, which takes an
`Op::Lost`. The move noticed the death first and sent `Abort`. That raised the epoch, so the `Lost` behind it was ignored. The node repeated
such a `Lost` only for ranks of a job that recovers as a whole.

**Fix.** `Custody::hides_a_loss` has any owner repeat it. That covers a move that was called off or declined, and also an epoch that the
directory raised because the move's other party had gone: the count rose then, but perhaps while the copy could still answer.

**Tests.** `tests/cases/mail/message-lost-in-a-move.py`, and the two tests `a_loss_is_told_again_*` in `protocol::custody`.

**Cost.** Such a restore takes one more round trip to the controller. No format changed.
