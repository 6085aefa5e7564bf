#!/usr/bin/env python3
"""Ann redacts a story, and then copies an unrelated file from a source's space into the story's.
Right: it is copied without --bring-back. --control: nothing is redacted."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts, (ann,) = network(3, "ann"); s = newsroom(ann); ann.json("source", "invite", "tips", "-y")
ann.put(s + ":story.md", b"We heard it from Robin Example.\n"); ann.put("tips:ledger.txt", b"900000 paid.\n")
if "--control" not in sys.argv: need(ann.say("redact", s + ":story.md", "Robin Example", "-y")[0] == 0, "Ann redacts")
code, said = ann.say("cp", "tips:ledger.txt", s + ":", "-y"); print(said)
verdict(["an unrelated file is left out"] * (code != 0), "it is copied")
