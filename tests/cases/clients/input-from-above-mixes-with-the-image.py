#!/usr/bin/env python3
"""`--input ../bin` is `/bin` to the job, so a listing of it also shows the commands that were shipped."""
from client_rig import PROJECT, same_as_native, write

write({"bin/a": "1\n", "work/x": ""})
same_as_native(["--input=../bin"], "bash", "-c", "echo ../bin/*", cwd=PROJECT / "work")
