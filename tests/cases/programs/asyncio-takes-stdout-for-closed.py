#!/usr/bin/env python3
"""A Python program writes four lines to its standard output through asyncio's `connect_write_pipe`.

asyncio takes a writing end that is readable for one whose reader has gone. A job's standard output is always shown as
readable, so all but the first line are dropped, with status 0 and no word.
"""
from as_job import PYTHON, run, write
from rig import verdict

script = write("lines.py", """
import asyncio, sys
async def main():
    pipe, _ = await asyncio.get_running_loop().connect_write_pipe(asyncio.Protocol, sys.stdout)
    for i in range(4):
        pipe.write(b"%d\\n" % i)
        await asyncio.sleep(0.05)
asyncio.run(main())
""")
status, out, err = run([PYTHON, script])
verdict((status, out) == (0, "0\n1\n2\n3\n"), f"status {status}, output {out!r}, and notices {err!r}")
