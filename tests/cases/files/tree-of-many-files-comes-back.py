#!/usr/bin/env python3
"""A job makes 8,400 files, half in one folder and half in a tree. It lists both, and removes most, since each is synced as it is fetched.
The rest must come back, as from a native run."""
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, verdict

SCRIPT = r"""
use File::Path "make_path";
for $n (0 .. 8399) {
    make_path($folder = $n % 2 ? "flat" : "tree/" . $n % 100 . "/" . $n % 7);
    open(my $file, ">", "$folder/new") or die "$n: $!";
    print $file "$n\n" if $n % 3;
    close($file) && rename("$folder/new", "$folder/$n") or die "$n: $!";
}
rename("tree/4", "tree/4.old") or die;
opendir($listing, "flat");
$count++, $_ =~ /99$/ && unlink("flat/$_") while $_ = readdir($listing);
print "$count ", unlink(glob("flat/* tree/?[0-8]/*/*")), "\n";
"""


def files_in(folder: Path) -> dict[Path, bytes]:
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


native, work = SCRATCH / "native", SCRATCH / "work"
native.mkdir(), work.mkdir()
wanted = subprocess.check_output(["perl", "-e", SCRIPT], cwd=native, text=True)
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "perl", "--", "-e", SCRIPT, cwd=work, limit=300)
found = files_in(work)
verdict((status, out, found) == (0, wanted, files_in(native)), f"run gave {status}, {out!r} and {err[-300:]!r}, with {len(found)} files")
