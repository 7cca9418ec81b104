#!/usr/bin/env python3
"""A rule's patterns have variables and `dirname` in them. Finding what they match must run nothing of the rule's on this machine."""
from client_rig import workflow_as_native

workflow_as_native({f"{folder}/{name}.txt": f"{folder}{name}\n" for folder in "abcde" for name in "12"} | {"notes": "", "Snakefile": """
rule gather:
    input: expand("{folder}/1.txt", folder=list("abcde"))
    output: "all"
    shell: '''
        cat $(dirname {input[0]})/*.txt "$(dirname "{input[1]}")"/[[:digit:]].txt > all
        f={input[2]}; d=`dirname {input[3]}`; PATH=$PATH:/none
        cat ${{f%/*}}/*.txt $d/2.txt $(basename $(dirname {input[4]}))/{{1..2}}.txt >> all
        echo "$(echo once >> notes)" $(dirname $(echo twice | tee -a notes)) "$(dirname a; echo thrice >> notes)"
    '''
"""}, "all", "notes")
