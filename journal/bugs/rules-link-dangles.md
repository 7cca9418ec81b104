# A rule's link was wrong in a linked folder

**How it showed.** `ln -s $(realpath {input}) {output}` read another file if `results` was a link to another disk.

**Found by.** An independent tester of the clients.

**Cause.** The profile moved a relative link to a place of another depth.

**Fix.** It makes the link anew, from the real path of its folder.

**Test.** `tests/cases/clients/rules-link-dangles.py`.

**Cost.** None.
