#!/usr/bin/env python3
"""A network has six community peers, and the newsroom is on three. A reporter invites eight sources, and the hosts of their spaces are compared.
Right: the peers that none of them is given are not just those of the newsroom. --control: the reporter is in no newsroom."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
peers, (editor, rita) = network(6, "editor", "rita"); s = space(editor, "paper", peers[:3]); theirs = {p.device for p in peers[:3]}
if not CONTROL: admit(editor, rita, s, "write"); editor.put(f"{s}:welcome", b"welcome"); until(lambda: rita.has(f"{s}:welcome", b"welcome"), "rita reads", 30)
used = set()
for _ in range(8): used |= {h["device"] for h in rita.json("host", "list", rita.json("source", "invite")["space"])}
avoided = {p.device for p in peers} - used; print([p.name for p in peers if p.device in avoided], "host no source")
verdict(["the peers that her sources' spaces avoid are exactly the newsroom's hosts"] * (avoided == theirs), "the avoided peers do not single out the newsroom")
