#!/usr/bin/env python3
"""A job is given LANG=C.UTF-8, as most containers set it, and counts and edits text with `wc`, `sed`, `grep` and bash.

It must give the native answers, or say on standard error that the locale is missing, as it does for any other locale.
It works on bytes instead, with status 0 and no notice.
"""
from as_job import natively, run, shipping
from rig import skip, verdict

SCRIPT = 'name=Ångström; echo ${#name}; echo $name | wc -m; echo $name | sed "s/./x/g"; echo $name | grep -ic ångström; true'
command, env = ["bash", "-c", SCRIPT], {"LANG": "C.UTF-8"}
want = natively(command, env=env)[1].split()
if want[0] != "8":
    skip("this machine has no C.UTF-8")
status, out, err = run(command, shipping("wc", "sed", "grep"), env=env)
verdict((status, out.split()) == (0, want), f"status {status}, answers {out.split()} for {want}, and notices {err!r}")
