#!/usr/bin/env python3
"""A story has a comment and a suggestion on its first line. An appendix then takes the file past 1 MiB, and the first line is untouched.
Right: they stay on their passage, or the answer says that the text is too long to place them.
Today both are said to be on "a passage that is no longer in the text". --control: the file stays just under 1 MiB."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from stress import *

_, (ann,) = cluster(1, 1); s = ann.json("space", "create", "desk", "--no-hosts")["space"]; doc = f"{s}:story.md"; L = ("--wait", "local")
start = b"Ottoline Varga met us at the pier on Monday.\n\n"
ann.put(doc, start, *L); ann.json("comment", "add", doc, "She must not be named", "--on", "Ottoline Varga", *L); ann.json("comment", "suggest", doc, "Tuesday", "--on", "Monday", *L)
text = start + b"Filler sentence about the port.\n\n" * (31000 if CONTROL else 32000); ann.put(doc, text, *L)
listing = say(ann, "comment", "list", doc)[1]; print(listing)
verdict([f"in a text of {len(text)} bytes that still has the name, its comment is said to be on a passage that is no longer in the text"] * ("no longer in the text" in listing), "the passage is not called gone")
