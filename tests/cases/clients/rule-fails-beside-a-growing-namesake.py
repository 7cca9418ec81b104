#!/usr/bin/env python3
"""One rule reads s.bam while another, in Python, is still writing s.bam.counts. The first names nothing but its input."""
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"s.bam": "reads\n", "Snakefile": f"""
import time
COUNTS = "{'counts' if CONTROL else 's.bam.counts'}"
rule all:
    input: "size", COUNTS

rule tally:
    input: "s.bam"
    output: COUNTS
    run:
        with open(output[0], "wb", 0) as file:
            file.write(os.urandom(3 << 20))
            end = time.time() + 90
            while not os.path.exists("tried") and time.time() < end:
                file.write(b"\\n")
                file.seek(0); file.write(os.urandom(8)); file.seek(0, 2)  # Its header, as HDF5 and sqlite do.
                time.sleep(0.0005)

rule size:
    input: "s.bam"
    output: "size"
    run:
        while not os.path.exists(COUNTS):
            time.sleep(0.1)
        try:
            shell("wc -c < {{input}} > {{output}}")
        finally:
            open("tried", "w")
"""}, "size")
