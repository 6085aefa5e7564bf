#!/usr/bin/env python3
"""Bob, offline, adds lines with two `put`s. Ann cuts the source's name, but his save is the current one once he is back. She erases the version that both began with, and later restarts.
Right: the restart changes nothing that is listed. --control: Bob is online, so his lines come first and she erases his versions too."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); doc = f"{s}:story.md"
text = lambda who, end="End.": f"The board met.\n\nThe source is {who}.\n\nMiddle.\n\n{end}\n".encode()
first = ann.put(doc, text("Robin Example"))["version"]; until(lambda: bob.has(doc, text("Robin Example")), "Bob reads")
if not CONTROL: partition(bob)
early, his = (bob.put(doc, text("Robin Example", end), "--wait", "local")["version"] for end in ("End. More.", "End. More. Most."))
arrived = lambda: ann.run("get", doc, "--version", his).returncode == 0
if CONTROL: until(arrived, "Bob's line arrives")
ann.put(doc, text("an official")); partition(); until(arrived, "Bob's line arrives", 60); time.sleep(10)
for version in [first] + [early, his] * CONTROL: ann.json("erase", doc, "--version", version, "--yes")
named = lambda: [d["path"] for d in ann.json("ls", s) if b"Robin" in ann.run("get", f"{s}:{d['path']}").stdout]
time.sleep(10); before = named(); ann.stop(); ann.start(); within(20, lambda: named() != before)
verdict([f"the name was listed in {before}, and after a restart in {named()}"] * (named() != before), "the restart changes nothing")
