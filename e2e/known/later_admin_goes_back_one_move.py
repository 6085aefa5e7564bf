#!/usr/bin/env python3
"""A story is moved to a group, and on to another. Someone is then made an admin of the whole space, and erases it.
Right: she may erase at both old places, so its history goes from both. --control: she is an admin before the moves."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob, cy) = network(1, "ann", "bob", "cy"); s = newsroom(ann, (bob, "read")); D, T = f"{s}:story.md", b"Robin Example told us.\n"
G, H = (s + "/" + ann.json("group", "create", f"{s}/{n}")["scope"] + ":story.md" for n in ("desk", "legal")); v = ann.put(D, T)["version"]; until(lambda: bob.has(D, T), "bob reads", 20)
if CONTROL: admit(ann, cy, s, "admin")
ann.json("mv", D, G, "--yes"); ann.json("mv", G, H, "--yes"); time.sleep(2)
if not CONTROL: admit(ann, cy, s, "admin")
until(lambda: cy.has(H, T), "cy reads", 20); time.sleep(2); print(cy.say("erase", H, "--yes")[1])
gone = within(15, lambda: bob.run("get", D, "--version", v).stdout != T); print(ann.say("erasures", s)[1])
verdict([] if gone else ["earlier members still read it at its first place"], "it is gone")
