#!/usr/bin/env python3
"""Ann puts a name into a story, Bob only renames the file, and Ann undoes her own edit. Right (folders.md: held only for words that a colleague took out):
it is sent. --control: Bob does not rename it."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import *
from partition import verdict, within
one = b"A clerk said so.\n"; a, b, s, A, B = share({"a.md": one}); name = "a.md"
def same(): until(lambda: tree(A) == tree(B), "the folders agree", 20); time.sleep(3)
write(A + "/a.md", "Robin Example said so.\n"); same()
if "--control" not in sys.argv: name = "b.md"; os.rename(B + "/a.md", B + "/b.md"); same()
write(f"{A}/{name}", one)
verdict(not within(12, lambda: tree(B) == {name: one}) and [f"Bob has {tree(B)}; {a.json('folder', 'list')[0]['problems']}"], "the undo is sent")
