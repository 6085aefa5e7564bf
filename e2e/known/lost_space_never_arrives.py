#!/usr/bin/env python3
"""Sam is removed from a space while his laptop is lost. He recovers on a new one, and retires the old.
Right: `retire` exits 0, since the laptop is out of that space. --control leaves him in it."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts, (ed, sam) = network(3, "ed", "sam"); sam.json("contact", "add", "ed", ed.card); s = newsroom(ed, (sam, "write")); time.sleep(5); sam.stop()
"--control" in sys.argv or ed.json("revoke", sam.person, s, "--yes")
new = Node("new", peer=hosts[0], make=lambda n: print(n.say("recover", sam.recovery, "--peer", hosts[0].card))); settle(new, hosts); time.sleep(3)
code, said = new.say("device", "retire", sam.device, "--recovery-file", sam.recovery, "--keep", "all", "--yes", "--timeout", "10s"); print(said)
need(code in (0, 3), "it is retired")
verdict(["`retire` waits for a space that he has lost"] if code else [], "it exits 0")
