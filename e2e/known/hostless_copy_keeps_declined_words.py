#!/usr/bin/env python3
"""In a space without hosts, Ben copies a story with an edit from after the removal of its author. That is disputed, and Ann declines it.
Right (removing.md): a copy of a disputed text is deleted and waits for review. Today the words stay current in it, though its maker is told of a cut after the decline.
Cause: `HasLateWork` needs a signed verdict (`RuledOut`), and without hosts a version on which nobody built is disputed with none. --control copies before the edit."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from api import *
from partition import *
CONTROL = "--control" in sys.argv
OLD = b"The port is shut.\n\nThe board met twice.\n"; LATE = OLD.replace(b"twice", b"twice and took Bribes")
hosts, (ann, ben, cat) = network(1, "ann", "ben", "cat"); s = ann.json("space", "create", "paper", "--no-hosts")["space"]; doc, copy = f"{s}:story.md", f"{s}:final.md"
admit(ann, ben, s, "write"); admit(ann, cat, s, "write"); ann.put(doc, OLD); until(lambda: ben.has(doc, OLD) and cat.has(doc, OLD), "delivery", 30); time.sleep(3)
partition(ann); time.sleep(2); ann.json("revoke", cat.person, s, "--yes", "--no-wait"); time.sleep(2)
if CONTROL: ben.json("cp", doc, copy)
late = cat.put(doc, LATE)["version"]; until(lambda: ben.has(doc, LATE), "the late edit", 30)
if not CONTROL: ben.json("cp", doc, copy)
partition(); until(lambda: "disputed" in ann.say("get", doc)[1], "the dispute", 60); time.sleep(25); ann.json("set-aside", "decline", late); until(lambda: ben.has(doc, OLD), "the decision", 30)
stays = not within(30, lambda: b"Bribes" not in ann.run("get", copy).stdout); told = [line for space in ben.json("status")["spaces"] for line in space.get("problems", [])]
verdict([f"the declined words are current in the copy; its maker is told: {told}"] * stays, "the copy has no late words")
