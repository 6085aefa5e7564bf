#!/usr/bin/env python3
"""Offline, an admin moves stories to the archive (exit 0). She (a) erases the only version of one there, (b) erases the moved version of one at its old place,
(c) moves one on to a third group and deletes the one in between. Right: none is listed at its first place afterwards. --control does it online."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv; W = () if CONTROL else ("--wait", "local")
hosts, (owner, mover) = network(3, "owner", "mover"); s = newsroom(owner, (mover, "admin")); owner.json("group", "create", f"{s}/archive"); t = f"{s}/archive"
owner.put(f"{t}:welcome", b"w"); until(lambda: mover.has(f"{t}:welcome", b"w"), "the mover reads", 20)
text = lambda k: f"story {k}, with a name".encode()
owner.json("group", "create", f"{s}/third"); u = f"{s}/third"; owner.put(f"{u}:welcome", b"w"); until(lambda: mover.has(f"{u}:welcome", b"w"), "the mover reads", 20)
mover.put(f"{s}:b.md", b"an old draft"); first = {k: mover.put(f"{s}:{k}.md", text(k), "--wait", "replicated")["version"] for k in "abc"}
if not CONTROL: partition(mover); time.sleep(2)
copy = {k: mover.json("mv", f"{s}:{k}.md", f"{t}:{k}.md", "--yes", *W)["version"] for k in "abc"}
for doc, v in (f"{t}:a.md", copy["a"]), (f"{s}:b.md", first["b"]): code, said = mover.say("erase", doc, "--version", v, "--yes", "--no-wait"); print(said); need(code == 0, "erase")
mover.json("mv", f"{t}:c.md", f"{u}:c.md", "--yes", *W); print(mover.say("rm", f"{t}:c.md", *W)[1]); time.sleep(1)
partition(); mover.put(f"{s}:later", b"x", "--wait", "replicated", "--timeout", "60s"); time.sleep(8)
verdict([f"{k}.md is current at its first place: {r.stdout}" for k in "abc" if (r := owner.run("get", f"{s}:{k}.md")).returncode == 0], "none is at its first place")
