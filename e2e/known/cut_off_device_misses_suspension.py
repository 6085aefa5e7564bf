#!/usr/bin/env python3
"""Ana's space has no hosts, and the keeper is not in it. Ana and Sam can reach each other and no community peer. The keeper suspends Sam, and `offboard` exits 0.
Sam reads what Ana writes afterwards. --control: both can reach the community peers."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts, (kim, ana, sam) = network(1, "kim", "ana", "sam")
hosts[0].json("members", "serve", kim.json("members", "start", "Quay Cooperative")["link"])
for p in ana, sam: p.json("join", kim.json("members", "add", p.name.title() + " Berg")["link"])
s = ana.json("space", "create", "paper", "--no-hosts")["space"]; admit(ana, sam, s, "read")
ana.put(f"{s}:welcome", b"welcome"); until(lambda: sam.has(f"{s}:welcome", b"welcome"), "Sam reads", 30)
until(lambda: ana.json("space", "follow-list", s).get("own"), "the space follows the list", 20); time.sleep(5)
if "--control" not in sys.argv: partition(ana, sam)
code, said = kim.say("offboard", sam.person, "--yes", "--timeout", "20s"); print("offboard:", code, said)
if code: verdict([], f"offboard exited {code}")
time.sleep(61); ana.put(f"{s}:story", b"new", "--wait", "local")
verdict(["offboard exited 0, and Sam reads a story that was written a minute later"] * within(30, lambda: sam.has(f"{s}:story", b"new")), "Sam reads nothing new")
