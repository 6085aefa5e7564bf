#!/usr/bin/env python3
"""An admin erases a moved document while two of three hosts of its new space are cut off (exit 3), and shuts her laptop. The hosts return and carry it out. The history at the old place should go too (P52). --control: the laptop stays on."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (a, b) = network(4, "ann", "ben"); s, t = space(a, "old", hosts[:1]), space(a, "new", hosts[1:])
for x in s, t: admit(a, b, x, "admin")
c = Node("cy", peer=hosts[0]); settle(c, hosts); admit(a, c, s, "read")
w = a.put("old:x.md", b"Mara secret\n", "--wait", "replicated"); a.put("old:x.md", b"clean\n"); need(a.say("mv", "old:x.md", "new:x.md", "--yes")[0] == 0, "it moves"); time.sleep(4)
old = lambda p: "Mara" in p.say("get", f"{s}:x.md", "--version", w["version"])[1]
need(old(c), "the old text is read")
partition(*hosts[2:])
r = a.say("erase", "new:x.md", "--yes", "--timeout", "3s"); print(r); need(r[0] == 3, "it is pending")
if not CONTROL: a.stop()
partition()
need(within(50, lambda: "no such document" in b.say("get", f"{t}:x.md")[1]), "the document is erased at its new place")
ok = within(65, lambda: not old(c)); print(old(b), b.say("status"), b.say("inbox"))
verdict(["the document is erased, and 65 s later readers of the old space still read the history"] * (not ok), "it is gone")
