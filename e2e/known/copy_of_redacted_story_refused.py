#!/usr/bin/env python3
"""After Redact, cp of the story's clean, current text within its space exits 1. --control leaves the redaction out."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from newsroom import *
(a,) = newsroom(1); a.put("paper:s.md", b"The port paid for dredging that was never done.\n\nOur source is Ingrid Halvorsen, a clerk.\n\nThe mayor denied everything on Monday.\n")
if not CONTROL: a.json("redact", "paper:s.md", "Ingrid Halvorsen", "-y")
r = a.run("cp", "paper:s.md", "paper:print.md"); verdict([said(r)] * (r.returncode != 0), "copied")
