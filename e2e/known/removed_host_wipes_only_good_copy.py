#!/usr/bin/env python3
"""A space has two named hosts, and its owner has a light laptop, on which a replicated file is online only. One sector of that file goes bad on one host, unnoticed. She removes the other host.
Right: the removed host keeps its copy until the other has a whole one, so the file can still be read (P44, P30). --control leaves out the removal, and the damage is then repaired."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
import glob
CONTROL = "--control" in sys.argv
hosts, (ann,) = network(2, "ann"); a, b = hosts; s = space(ann, "paper", hosts); ann.put(s + ":welcome", b"welcome", "--wait", "replicated"); time.sleep(2); (log,) = glob.glob(b.home + "/store/log/*.log"); at = os.path.getsize(log)
data = os.urandom(2_000_000); ann.put(s + ":scan", data, "--wait", "replicated"); ann.json("settings", "--budget", "100kB"); until(lambda: "online only" in ann.say("ls", s)[1], "it is online only", 40)
with open(log, "r+b") as f: f.seek(at + 500000); f.write(bytes(512))
CONTROL or print("host remove:", *ann.say("host", "remove", s, a.device)); time.sleep(10); print("verify:", *b.say("verify")); print("blobs on the removed host:", len(a.blobs()))
reads = within(30, lambda: ann.has(s + ":scan", data)); reads or print(ann.run("get", s + ":scan").stderr.decode())
verdict(["the removed host erased the only good copy, and a replicated file is lost for good"] * (not reads), "the file is read")
