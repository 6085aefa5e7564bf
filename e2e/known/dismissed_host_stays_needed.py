#!/usr/bin/env python3
"""An owner dismisses all three named hosts while one of them is down, and only then names new ones. That host returns.
Right: it hands over, and is told that it may go. --control: she names the new hosts first, and one of the old ones stays."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
peers, (owner,) = network(6, "owner"); old, new = peers[:3], peers[3:]; s = space(owner, "paper", old); owner.put(f"{s}:draft", b"draft", "--wait", "replicated"); old[0].stop()
def add():
    for h in new: owner.json("host", "add", s, h.card)
    time.sleep(5)
owner.json("host", "remove", s, old[0].device, "--no-wait"); time.sleep(2)
if CONTROL: add()
gone = old[1:2] if CONTROL else old[1:]
for h in gone: owner.json("host", "remove", s, h.device)
if not CONTROL: add()
for h in gone: h.stop()
old[0].start(); state = lambda: old[0].json("status")["spaces"]; until(lambda: any(x.get("needed") for x in state()) or not old[0].blobs(), "it hears of its dismissal", 60)
free = within(40, lambda: not any(x.get("needed") for x in state())); print(old[0].say("status")[1])
verdict(["the host is still needed, though three new hosts have everything"] * (not free), "it may go")
