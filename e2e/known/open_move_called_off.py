#!/usr/bin/env python3
"""Offline, an admin moves stories to the archive (exit 0). There she (a) deletes one and then erases it, (b) deletes one and restores it,
(c) cuts a name from one, deletes it and erases it. Right: none is listed at its old place afterwards. --control does it online."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv; W = () if CONTROL else ("--wait", "local")
hosts, (owner, mover) = network(3, "owner", "mover"); s = newsroom(owner, (mover, "admin")); owner.json("group", "create", f"{s}/archive"); t = f"{s}/archive"
owner.put(f"{t}:welcome", b"w"); until(lambda: mover.has(f"{t}:welcome", b"w"), "the mover reads", 20)
text = lambda k: f"story {k}, with a name".encode()
for k in "abc": mover.put(f"{s}:{k}.md", text(k), "--wait", "replicated")
if not CONTROL: partition(mover); time.sleep(2)
copy = {k: mover.json("mv", f"{s}:{k}.md", f"{t}:{k}.md", "--yes", *W)["version"] for k in "abc"}
mover.put(f"{t}:c.md", b"story c", *W)
for k in "abc": print(mover.say("rm", f"{t}:{k}.md", *W)[1])
time.sleep(1); mover.json("restore", f"{t}:b.md", copy["b"], *W)
for k in "ac": code, said = mover.say("erase", f"{t}:{k}.md", "--yes", "--no-wait"); print(said); need(code == 0, "erase")
partition(); mover.put(f"{s}:later", b"x", "--wait", "replicated", "--timeout", "60s"); time.sleep(8); print(mover.say("erasures", s)[1])
what = dict(a="deleted and erased", b="deleted and restored", c="cut, deleted and erased")
verdict([f"the story that was moved, {what[k]} is current at its old place" for k in "abc" if owner.has(f"{s}:{k}.md", text(k))], "none is at its old place")
