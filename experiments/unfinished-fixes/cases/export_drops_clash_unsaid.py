#!/usr/bin/env python3
"""P63, P234: two `put`s that clash stay side by side, and "Nothing is lost". Ann and Ben change one sentence apart, and both are saved. Ann exports the space.
Right: `export` and `get -o DIR` write both texts, or say that they leave one out, as `get` does. --control: Ann does not edit."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, "e2e/known/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, ben) = network(1, "ann", "ben"); s = newsroom(ann, (ben, "write")); doc = f"{s}:story.txt"
ann.put(doc, b"The mayor said yes.\n"); until(lambda: ben.has(doc, b"The mayor said yes.\n"), "ben reads"); partition(ben)
v = ben.put(doc, b"The mayor said yes gladly.\n\nBen's day of interviews.\n", "--wait", "local")["version"]; words = [b"interviews"]
if not CONTROL: ann.put(doc, b"The mayor said yes today.\n\nAnn's figures.\n"); words += [b"figures"]
partition(); until(lambda: v in [x["version"] for x in ann.json("log", doc)], "ann has ben's", 40); time.sleep(8); print("get:", ann.say("get", doc)); faults = []
for args in ("export", s, TMP + "/a"), ("get", s, "-o", TMP + "/b"):
    r = ann.run("--json", *args); held = b"".join(open(f"{d}/{f}", "rb").read() for d, _, fs in os.walk(args[-1]) for f in fs); print(r.returncode, r.stdout, r.stderr)
    lacks = [w for w in words if w not in held]
    if lacks and r.returncode == 0 and not r.stderr: faults += [f"{args[0]} exits 0 and says nothing, but no file has the saved {lacks}"]
verdict(faults, "nothing is left out unsaid")
