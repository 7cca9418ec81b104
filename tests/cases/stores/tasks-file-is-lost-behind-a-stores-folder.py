#!/usr/bin/env python3
"""A shared folder has a folder under the name that one task of an array wants for a file. The file must be published as NAME.task-INDEX, and stay there."""
from stores_rig import SHARED, Cluster, allowing, verdict

(SHARED / "out/name").mkdir(parents=True)
(SHARED / "out/name/old").write_text("old\n")
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    ran = cluster.call("run", "--array=2", f"--output={SHARED.as_uri()}/out/", "sh", "--", "-c", "echo result > name")
found = {str(it.relative_to(SHARED / "out")): it.read_text() for it in SHARED.rglob("*") if it.is_file()}
verdict(ran[0] == 0 and found == {"name/old": "old\n", "name.task-2": "result\n"}, f"run gave {ran}, and the folder has {found}")
