#!/usr/bin/env python3
"""A folder of 600 documents is moved to a group, and the peer is killed (--term uses SIGTERM, which held) a third of the way through, then started again.
Right: each document is listed once, and the same `mv` moves the rest. --control does not stop the peer."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts, (mover,) = network(3, "mover"); s = newsroom(mover); mover.json("group", "create", f"{s}/archive"); t = f"{s}/archive"
os.mkdir(TMP + "/f")
for i in range(600): open(f"{TMP}/f/{i}.txt", "w").write(f"story {i}")
mover.json("put", TMP + "/f", f"{s}:f", "--wait", "replicated", "--timeout", "90s"); mover.put(f"{t}:welcome", b"w", "--wait", "replicated")
paths = lambda x: {d["path"] for d in mover.json("ls", x)} - {"welcome"}
move = subprocess.Popen([BIN, "--home", mover.home, "mv", f"{s}:f/", t, "--yes"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
if "--control" not in sys.argv:
    while len(paths(t)) < 200 and move.poll() is None: pass
    mover.stop() if "--term" in sys.argv else mover.kill(); mover.start()
print("mv:", move.communicate()[0].decode()[-300:], move.returncode); time.sleep(20)
old, new = paths(s), paths(t); print(len(old), "old,", len(new), "new,", len(old & new), "in both"); again = mover.say("mv", f"{s}:f/", t, "--yes"); print("again:", again[0], again[1][-300:])
verdict([f"{len(old & new)} documents stay listed in both places, and `mv` again exits {again[0]}"] * bool(old & new) + ["some are lost"] * (len(old | new) != 600), "each is listed once")
