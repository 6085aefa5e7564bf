#!/usr/bin/env python3
"""An owner with a light laptop moves a space to another host, by `host add` and `host remove`. Nothing fails.
Right: `host remove` exits 0, and once the old host holds nothing no status says that it is still needed (P44). --control: the laptop has no budget. --three starts with three hosts."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann,) = network(4 if "--three" in sys.argv else 2, "ann"); a, b = hosts[0], hosts[-1]; s = space(ann, "paper", hosts[:-1])
for i in range(4): ann.put(f"{s}:file{i}", os.urandom(1_000_000), "--wait", "replicated")
if not CONTROL: ann.json("settings", "--budget", "1MB")
time.sleep(5); ann.json("host", "add", s, b.card); time.sleep(15); code, said = ann.say("host", "remove", s, a.device); print("host remove:", code, said); print("blobs on the old host:", len(a.blobs()))
t = time.time(); clear = within(90, lambda: "still needed" not in ann.say("status")[1]); print(round(time.time() - t), *ann.say("status")); print(*a.say("status"))
verdict([f"host remove exits {code}"] * bool(code) + ["two minutes on, status still says that the old host is needed"] * (not clear), "the host was let go")
