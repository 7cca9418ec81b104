#!/usr/bin/env python3
"""A first store through a mapping dates its file, though it changes no byte. One past the file's end outlasts its growth, as on tmpfs, which a job's files say that they are on."""
from linux_corners import compare

compare("same-byte", "stored-past-the-end")
