# A rule's link let it replace undeclared files

**How it showed.** After `a.log -> .` every file counted as declared, and `cache -> ../home` led a later rule out of the project.

**Found by.** An independent tester of the clients.

**Cause.** The profile resolved paths through links that it had just delivered, and those could lead anywhere.

**Fix.** The profile judges every path before it makes any link, and never follows a product's own name. `run` [leaves out links that lead out](fetched-link-sends-a-private-file.md).

**Test.** `tests/cases/clients/rules-link-replaces-undeclared-files.py`.

**Cost.** A link to a folder of which the job had only a part is left out, with a notice.
