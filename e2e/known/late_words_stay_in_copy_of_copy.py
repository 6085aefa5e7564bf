#!/usr/bin/env python3
"""Ben copies a story with a late edit by a removed writer, edits the copy, and copies that.
removing.md: "The late words are also taken out of a document that a colleague had moved or copied with them." They stay current in the second copy.
Cause: `mendCopies` finds a copy by the bytes that it began with, and no verdict reaches the first copy. --control makes both from the story."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from api import *
from partition import *
CONTROL = "--control" in sys.argv
OLD = b"The port is shut.\n\nThe board met twice.\n\nIt rained.\n"; LATE, LOCAL = OLD.replace(b"twice", b"twice and took Bribes"), ("--wait", "local")
hosts, (ann, ben, cat, out) = network(3, "ann", "ben", "cat", "out"); s = newsroom(ann, (ben, "admin"), (cat, "write")); doc = f"{s}:story.md"
def late_edit():
    ann.put(doc, OLD, "--wait", "replicated"); time.sleep(5); partition(hosts[2], ben, cat); time.sleep(1); ann.json("revoke", cat.person, s, "--yes"); time.sleep(4)
    cat.put(doc, LATE, *LOCAL); until(lambda: ben.has(doc, LATE), "the late edit", 30)
late_edit(); draft, final = f"{s}:draft.md", f"{s}:final.md"
ben.json("cp", doc, draft, *LOCAL); ben.put(draft, b"Title\n\n" + LATE, *LOCAL); ben.json("cp", doc if CONTROL else draft, final, *LOCAL)
partition(); until(lambda: ann.has(draft, b"Title\n\n" + OLD), "the first copy is mended", 60)
stays = not within(30, lambda: b"Bribes" not in ben.run("get", final).stdout)
verdict(["the late words are current in the second copy"] * stays, "both copies are mended")
