#!/usr/bin/env python3
"""Bob and Carl are cut off from the hosts. Ann moves a story into a group that has Bob and not Carl. Bob then adds a name, and gives Carl a bundle.
Right: Carl never reads what was written after the move. --control: nobody is cut off, and Bob edits the story in the group."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob, carl) = network(1, "ann", "bob", "carl"); s = newsroom(ann, (bob, "write"), (carl, "read"))
group = s + "/probe"; ann.json("group", "create", group); admit(ann, bob, group, "write")
OLD, NEW, BASE = s + ":story.md", group + ":story.md", b"The board met.\n"; NAMED = BASE + b"\nThe source is Robin Example.\n"
ann.put(OLD, BASE); until(lambda: bob.has(OLD, BASE) and carl.has(OLD, BASE), "both read", 30)
if not CONTROL: partition(bob, carl)
ann.json("mv", OLD, NEW, "--wait", "replicated")
if CONTROL: until(lambda: bob.has(NEW, BASE), "Bob has the move", 30)
bob.put(NEW if CONTROL else OLD, NAMED, "--wait", "local")
bob.json("bundle", "export", s, carl.card, "-o", TMP + "/for-carl"); carl.json("bundle", "import", TMP + "/for-carl")
verdict(["Carl, who is outside the group, reads a name that was written after the move"] * within(10, lambda: carl.has(OLD, NAMED)), "Carl does not get the name")
