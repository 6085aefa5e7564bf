#!/usr/bin/env python3
"""Ben runs device renew. Every device is online and has Sam's suspension, and offboard exits 3 each time: it waits for Ben's old key.
Right: exit 0, or a word of what is awaited. --control: no renewal."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (kim, ana, ben, sam) = network(2, "kim", "ana", "ben", "sam")
hosts[0].json("members", "serve", kim.json("members", "start", "Quay")["link"]); until(lambda: all(h.json("members").get("list") for h in hosts), "the list spreads", 30)
def enlist(*people):
    for p in people: p.json("join", kim.json("members", "add", p.name.title() + " Berg")["link"])
def offboard():
    code, said = kim.say("offboard", sam.person, "--yes", "--timeout", "20s"); print("offboard:", code, said); return code
enlist(ana, ben, sam)
s = ana.json("space", "create", "paper", "--no-hosts")["space"]; admit(ana, ben, s, "write"); admit(ana, sam, s, "read"); ana.put(s + ":welcome", b"welcome")
until(lambda: ana.json("space", "follow-list", s).get("own") and all(p.has(s + ":welcome", b"welcome") for p in (sam, ben)), "all read, and it follows the list", 40); time.sleep(6)
if not CONTROL: print(ben.say("device", "renew", "--recovery-file", ben.recovery))
time.sleep(10); verdict(["with every device online, offboard stays pending"] * all(offboard() for _ in range(3)), "offboard exits 0")
