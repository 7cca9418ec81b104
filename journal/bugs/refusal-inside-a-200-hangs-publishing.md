# A refusal inside a 200 hung publishing

**How it showed.** S3 answered the completion of an upload with status 200 and `AccessDenied` in the body. The request was sent again for ever, and `jobs` showed no code.

**Found by.** An independent test.

**Cause.** Only a status other than 2xx made a rejection, and any other error counted as passing.

**Fix.** Every reply that is a document, and not an object's bytes, is read for an error. Its code gives the status that was meant, and from there one rule judges both kinds. So a failed condition or a lost upload is recognised there too.

**Test.** `tests/cases/connectors/refusal-inside-a-200-hangs-publishing.py`, and `an_error_inside_a_success_is_judged_by_its_code`.

**Cost.** A refusal with an unknown code is still repeated for ever, though `jobs` now shows the code. [Taking it for final was worse](outage-inside-a-200-passes-for-a-refusal.md).
