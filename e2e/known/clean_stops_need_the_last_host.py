#!/usr/bin/env python3
"""Three hosts are stopped cleanly, one after another, as for an upgrade. The first two start again at once, and the last stays down. No machine reboots, and all members are up.
Right: two of three hosts deliver within 90 s (issue 63; operating.md: a peer that is stopped and starts within an hour needs nobody). --control: they are killed instead."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (owner, writer, reader) = network(3, "owner", "writer", "reader"); s = newsroom(owner, (writer, "write"), (reader, "read")); owner.json("space", "lease", s, "15s"); time.sleep(3); reader.stop()
for h in hosts: h.kill() if CONTROL else h.stop(); time.sleep(6)
for h in hosts[:2]: h.start()
time.sleep(18); writer.put(s + ":n", b"news", "--new"); reader.start(); ok = within(75, lambda: reader.has(s + ":n", b"news"))
for p in reader, *hosts[:2]: print(p.name, p.say("status")[1])
verdict(["with two of three hosts and every member up, a saved write is not delivered"] * (not ok), "delivered")
