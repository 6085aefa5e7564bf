#!/usr/bin/env python3
"""A reporter keeps a space off the laptop that she travels with. From that laptop she then retires her first device, which had linked it.
Right: the space stays off the travelling laptop. --control: no device is retired."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
def link(old, name):
    def make(n): n.json("device", "link", old.json("device", "link", n.json("device", "link")["request"], "--name", name, "--yes")["answer"])
    n = Node(name, make=make, peer=hosts[0]); settle(n, hosts); return n
hosts, (ed, first) = network(3, "ed", "first"); s = newsroom(ed, (first, "write")); doc = f"{s}:welcome"
travel = link(first, "travel"); until(lambda: travel.has(doc, b"welcome"), "the laptop has the space", 30); time.sleep(2)
first.json("device", "keep-off", "travel", s, "--recovery-file", first.recovery, "--yes")
until(lambda: not travel.has(doc, b"welcome") and not travel.json("blobs"), "the laptop deletes the space", 30); first.stop()
if not CONTROL: code, said = travel.say("device", "retire", first.device, "--recovery-file", first.recovery, "--keep", "all", "--yes"); print(code, said)
verdict(["the laptop reads the space that was kept off it"] if within(30, lambda: travel.has(doc, b"welcome")) else [], "the space stays off the laptop")
