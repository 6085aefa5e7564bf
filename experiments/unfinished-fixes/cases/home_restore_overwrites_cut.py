#!/usr/bin/env python3
"""Ann adds a name to a synced story, and later cuts it while her peer is stopped. Her home (not the folder) is put back from a backup.
Right: her unsent cut is sent, held or kept. --control: no restore. --fresh: the cut equals no earlier version. --late: the backup has the name."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, "e2e/known/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann,) = network(3, "ann"); s = space(ann, "paper", hosts); A = TMP + "/A"; os.mkdir(A); F = A + "/story.md"
def write(t): open(F, "wb").write(t)
V1 = b"The mayor took the money.\n"; V2 = V1 + b"\nOur source is Robin Example.\n"; CUT = V1 + b"\nOur source is unnamed.\n" * ("--fresh" in sys.argv)
write(V1); ann.json("folder", "add", A, s); until(lambda: ann.has(s + ":story.md", V1), "v1", 20); time.sleep(1)
if "--late" not in sys.argv: backup(ann)
write(V2); until(lambda: ann.has(s + ":story.md", V2), "v2", 20); time.sleep(2)
if "--late" in sys.argv: backup(ann)
ann.stop(); write(CUT)
if not CONTROL: restore(ann, in_place=False)
ann.start(); time.sleep(16)
files = {n: open(f"{A}/{n}", "rb").read() for n in os.listdir(A) if n[0] != "."}; print(files, os.listdir(A), ann.say("get", s + ":story.md"), ann.say("folder", "list"))
verdict(["the unsent cut was overwritten, and the name is back in the file"] * (CUT not in files.values()), "the cut is kept")
