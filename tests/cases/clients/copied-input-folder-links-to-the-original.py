#!/usr/bin/env python3
"""A job copies a template folder with `cp -a`, changes a parameter in the copy, and reads it through the template's link `sub/params -> ../params`.

If the folder was given as `../template` or by an absolute path, readlink there says `/job/template/sub/params`. So the copy's link leads to
the original, and the job computes with the old value and succeeds. With CONTROL=1 the folder is given as `template`.
"""
from client_rig import CONTROL, PROJECT, same_as_native, write

write({"template/params": "old\n", "template/sub/other": "", "work/x": ""})
(PROJECT / "template/sub/params").symlink_to("../params")
given, cwd = ("template", PROJECT) if CONTROL else ("../template", PROJECT / "work")
script = f"cp -a {given} case; echo new > case/params; cat case/sub/params; rm -r case"
same_as_native(["--with=cp", "--with=cat", "--with=rm", f"--input={given}"], "bash", "-c", script, cwd=cwd)
