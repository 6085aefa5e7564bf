#!/usr/bin/env python3
"""Ann replaces a name with "a clerk", deletes the story, and lets Cy in. Bob, offline, had edited another paragraph. Ann has a synced folder, which joins such edits.
Right: the story that comes back does not keep the name. --control: nobody is let in."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob, cy) = network(1, "ann", "bob", "cy"); s = newsroom(ann, (bob, "write")); D, T = s + ":story.md", b"We were told by Robin Example today.\n\nTwo.\n\nThree.\n"
os.mkdir(folder := TMP + "/folder"); ann.json("folder", "add", folder, s)
ann.put(D, T); until(lambda: bob.has(D, T), "bob reads", 20); partition(bob); bob.put(D, T.replace(b"Three", b"Three, edited"), "--wait", "local")
ann.put(D, T.replace(b"Robin Example", b"a clerk")); ann.json("rm", D)
if not CONTROL: admit(ann, cy, s, "read"); until(lambda: cy.has(s + ":welcome", b"welcome"), "cy reads", 20)
partition(); text = lambda: (ann if CONTROL else cy).run("get", D).stdout; until(lambda: b"edited" in text(), "the edit comes", 60)
gone = within(20, lambda: b"edited" in (now := text()) and b"Robin" not in now)
verdict(["the name that Ann replaced is current again, and the newcomer reads it"] * (not gone), "the name stays out")
