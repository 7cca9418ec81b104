# What was piped into a job was one more file in its folder

**How it showed.** A program that read every file of its folder counted its standard input twice. One that read a header from a pipe, and then opened `/dev/stdin` for the rest, got the header again.

**Found by.** An independent tester.

**Cause.** `run` sends its standard input as an ordinary input. The worker listed it like any other, and opened it afresh as Linux does a file.

**Fix.** The copy has no name in the folder. `run` names the copy of a pipe otherwise than that of a file, and a pipe that is opened again shares its position.

**Test.** `tests/cases/programs/piped-input-is-a-file.py`.

**Cost.** None is known. It was not measured.
