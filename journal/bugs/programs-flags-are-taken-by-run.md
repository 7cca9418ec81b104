# `run` took the program's flags for its own

**How it showed.** `run head -n 2 rows.txt` ran `head rows.txt` on two ranks, with status 0.

**Found by.** An independent tester of the clients.

**Cause.** Arguments were accepted without `--`, while flags were `run`'s wherever they stood.

**Fix.** The line must end with the program and exactly its arguments, with at most a `--` between the two. That also refuses `run git log -- file`, whose `--` was dropped. Giving the program all that follows its name was rejected, since `run ./solver -n 8` would have changed its meaning in silence.

**Test.** `tests/cases/clients/programs-flags-are-taken-by-run.py`, and a unit test in `run.rs`.

**Cost.** A script that puts `run`'s flags after the program must move them, as three tests had to.
