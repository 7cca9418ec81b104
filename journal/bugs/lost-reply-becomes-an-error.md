# A lost reply turned `tenant remove` and `forget` into errors

**How it showed.** The command did its work, and exited 125 saying that there was no such tenant or node.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The client repeated the request, and took the 404 for a failure.

**Fix.** The client first looks whether the thing exists. If it did, a 404 means that it is gone now, which is what was asked for.

**Test.** `tests/cases/promises/lost-reply-becomes-an-error.py`.

**Cost.** One more request for each of the two commands.
