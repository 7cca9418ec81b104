#!/usr/bin/env python3
"""Rules whose commands run others, use undeclared scripts, add to their own outputs or are Python scripts leave the files of a local run."""
from client_rig import workflow_as_native

workflow_as_native({"in.txt": "b\na\n", "in.txt.idx": "index\n", "tools/order.sh": "#!/bin/sh\nsort $1\n", "step.py": "open(snakemake.output[0], 'w').write('script')\n", "Snakefile": """
shell.executable("/bin/bash")

rule all:
    input: "packed.txt", "sorted.txt", "added.txt", "script.txt", "link.txt", "empty", "open.txt", "piped.txt", "indexed.txt", os.path.abspath("far.txt")

rule pack:
    input: "in.txt"
    output: "packed.txt"
    shell: "(tar -czf {resources.tmpdir}/$$.tgz {input} && tar -tf {resources.tmpdir}/$$.tgz; rm {resources.tmpdir}/$$.tgz) > {output} || true"

rule order:
    input: "in.txt"
    output: "sorted.txt", ".done"
    shell: "tools/order.sh {input} > sorted.txt; echo 1 > .done; echo 2 > undeclared.txt"

rule add:
    output: "added.txt"
    run:
        shell("echo 1 > {output}")
        shell("echo 2 >> {output}")

rule script:
    output: "script.txt"
    script: "step.py"

rule link:
    input: "in.txt"
    output: "link.txt", directory("empty")
    shell: "ln -s {input} link.txt; mkdir empty"

rule open:
    output: "open.txt"
    run:
        with open(output[0], "w") as file:
            file.write(shell("echo 42", read=True))

rule produce:
    output: pipe("rows")
    shell: "seq 3 > {output}"

rule consume:
    input: "rows"
    output: "piped.txt"
    shell: "wc -l < {input} > {output}"

rule index:
    input: "in.txt"
    output: "indexed.txt"
    shell: "f={input}; cat $f.idx > {output}"

rule far:
    output: os.path.abspath("far.txt")
    shell: "echo far > {output}"
"""}, "link.txt", "open.txt", "piped.txt", "indexed.txt", "far.txt", "packed.txt", "sorted.txt", ".done", "undeclared.txt", "added.txt", "script.txt")
