#!/usr/bin/env python3
"""A space without hosts has an owner who writes, and a reader. The owner loses her laptop, recovers, retires it as the manual says, and joins
again by the reader's link. Right: what was saved is still the text. --control: she retires it only once the documents have come."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (owner, reader) = network(3, "owner", "reader"); made = owner.json("space", "create", "paper", "--no-hosts"); s = made["space"]; NAMES = ["a.md", "b.md", "c.md"]
admit(owner, reader, s, "read")
for n in NAMES: need(owner.put(f"{s}:{n}", b"her work")["state"] == "saved", "a write is saved")
until(lambda: all(reader.has(f"{s}:{n}", b"her work") for n in NAMES), "the reader reads", 30); time.sleep(20); owner.kill()
if not CONTROL: reader.stop()
new = Node("new", make=lambda p: print("recover:", p.say("recover", owner.recovery, "--peer", hosts[0].card))); time.sleep(5)
retire = lambda: print("retire:", new.say("device", "retire", owner.device, "--recovery-file", owner.recovery, "--keep", "all", "--yes"))
if not CONTROL: retire(); reader.start()
print("join:", new.say("join", reader.json("space", "list")[0]["link"]))
if CONTROL: until(lambda: all(new.has(f"{s}:{n}", b"her work") for n in NAMES), "the documents come", 60); retire()
time.sleep(25); lacking = lambda: [f"{p.name} does not get {n}" for p in (new, reader) for n in NAMES if not p.has(f"{s}:{n}", b"her work")]
within(45, lambda: not lacking())
for p in new, reader: print(p.say("status")[1]); print(p.say("get", f"{s}:a.md"))
verdict(lacking(), "her work stays")
