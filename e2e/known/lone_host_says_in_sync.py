#!/usr/bin/env python3
"""The only host of a space is cut off from everyone, and the owner writes. Right: its `status` stops saying "in sync".
--control: the space has three hosts."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ed,) = network(3, "ed"); s = space(ed, "paper", hosts if CONTROL else hosts[:1]); state = lambda: [x["state"] for x in hosts[0].json("status")["spaces"]]
ed.put(f"{s}:before", b"before", "--wait", "replicated"); until(lambda: state() == ["in sync"], "the host is in sync", 30)
partition(hosts[0]); ed.put(f"{s}:after", b"after", "--wait", "local")
verdict(['the host says "in sync" after 30 s with nobody in reach'] * (not within(30, lambda: state() != ["in sync"])), "the host says that it is cut off")
