#!/usr/bin/env python3
"""`--input ../proc` is `/proc` to the job, and must list as the user's folder."""
from client_rig import PROJECT, same_as_native, write

write({"proc/a": "1\n", "proc/deep/b": "2\n", "proc/stat": "3\n", "work/x": ""})
same_as_native(["--input=../proc", "--with=grep", "--with=sort"], "bash", "-c", "echo ../proc/*; grep -r '' ../proc | sort", cwd=PROJECT / "work")
