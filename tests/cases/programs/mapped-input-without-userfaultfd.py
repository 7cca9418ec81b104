#!/usr/bin/env python3
"""As `mapped-input-outgrows-the-node.py`, on a node that is denied userfaultfd. Its worker protects the absent blocks, and frees the cache itself."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import runpy

runpy.run_path(str(Path(__file__).with_name("mapped-input-outgrows-the-node.py")), {"WRAPPER": WITHOUT_USERFAULTFD})
