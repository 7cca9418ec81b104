#!/usr/bin/env python3
"""A template has an absolute link to the study's mesh, so that it can be copied anywhere. In the job the copy reads another mesh, or none."""
from client_rig import CONTROL, PROJECT, same_as_native, write

write({"study/mesh": "fine\n", "study/runs/mesh": "coarse\n", "study/template/params": "", "elsewhere": "fine\n"})
(PROJECT / "study/template/mesh").symlink_to(PROJECT / ("elsewhere" if CONTROL else "study/mesh"))
same_as_native(["--input", "study", "--with", "cp", "--with", "cat", "--with", "rm"], "sh", "-c",
               "cd study; cp -r template runs/1; cat runs/1/mesh; rm -r runs/1")
