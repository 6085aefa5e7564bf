#!/usr/bin/env python3
"""A peer is backed up, and then becomes a space's only host. Its machine is lost, the backup is put back without store/, and it is drained while the owner is off.
Right: drain does not say safe, and the space comes back when the owner calls. --control: the backup is made after the space."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann,) = network(3, "ann"); h = hosts[2]
if not CONTROL: backup(h)
s = space(ann, "paper", [h]); ann.put(f"{s}:a", b"a", "--wait", "replicated"); time.sleep(3)
if CONTROL: backup(h)
ann.stop(); h.kill(); shutil.rmtree(h.home + ".backup/store"); restore(h, False); h.start(); code, _ = h.say("drain")
ann.start(); back = within(20, lambda: h.blobs())
verdict(["drain says safe on a space's only host"] * (code == 0) + ["the restored host declines its own space"] * (not back), "drain waits, and the space comes back")
