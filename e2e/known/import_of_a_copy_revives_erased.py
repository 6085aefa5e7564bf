#!/usr/bin/env python3
"""Ann imports a directory, and later erases one of its documents. Bob then imports his own copy of that directory, whose files have other dates.
Right: the erased file is left out. --control: the copy has kept the dates."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import write
from partition import *
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); DIR, TIP = TMP + "/archive", b"The source is the clerk."
write(DIR + "/tip.txt", TIP); write(DIR + "/story.txt", b"The port was sold.")
ann.json("put", DIR, f"{s}:archive"); until(lambda: bob.has(f"{s}:archive/tip.txt", TIP), "Bob gets the tip", 20)
if "--control" not in sys.argv: os.utime(DIR + "/tip.txt")
ann.json("erase", f"{s}:archive/tip.txt", "--yes"); until(lambda: not bob.has(f"{s}:archive/tip.txt", TIP), "the erasure reaches Bob", 20)
print(bob.say("put", DIR, f"{s}:archive"))
verdict(["the erased text is back"] * bob.has(f"{s}:archive/tip.txt", TIP), "it was left out")
