#!/usr/bin/env python3
"""Ann cuts a name and deletes the story. Bob, offline, had edited another paragraph. Both use only `put` and `get`.
Right: the story that comes back does not keep the name. --control: Ann has a synced folder, which joins the two."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); D, T = s + ":story.md", b"We were told by Robin Example today.\n\nTwo.\n\nThree.\n"
if CONTROL: os.mkdir(folder := TMP + "/folder"); ann.json("folder", "add", folder, s)
ann.put(D, T); until(lambda: bob.has(D, T), "bob reads", 20); partition(bob); bob.put(D, T.replace(b"Three", b"Three, edited"), "--wait", "local")
ann.put(D, T.replace(b"by Robin Example ", b"")); ann.json("rm", D)
partition(); text = lambda: ann.run("get", D).stdout; until(lambda: b"edited" in text(), "the edit comes", 60)
gone = within(20, lambda: b"edited" in (now := text()) and b"Robin" not in now)
verdict(["the name that Ann cut is current again"] * (not gone), "the name stays out")
