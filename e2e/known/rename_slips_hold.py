#!/usr/bin/env python3
"""Bob takes a name out. Ann's editor saves the old text, which is held. She then renames the file. Right (folders.md: it is held until `folder allow`):
the name does not come back. --control: no rename."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import *
from partition import verdict
one = b"Robin Example said so.\n"; a, b, s, A, B = share({"a.md": one})
write(B + "/a.md", "A clerk said so.\n"); until(lambda: tree(A) == tree(B), "the folders agree", 20); time.sleep(3)
write(A + "/a.md", one); until(lambda: any(p["kind"] == "held" for p in a.json("folder", "list")[0]["problems"]), "it is held", 15)
if "--control" not in sys.argv: os.rename(A + "/a.md", A + "/b.md")
time.sleep(8); verdict(one in tree(B).values() and [f"Bob has {tree(B)}; {a.json('folder', 'list')[0]['problems']}"], "the name stays out")
