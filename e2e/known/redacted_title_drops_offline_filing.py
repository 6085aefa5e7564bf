#!/usr/bin/env python3
"""Ben, offline, moves "Robin Example.md" into done/. Ann redacts the name, which changes the title.
Right: it ends in done/. --control: the title lacks the name."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts, (ann, ben) = network(1, "ann", "ben"); s = newsroom(ann, (ben, "write"))
STORY, TEXT = s + (":story.md" if "--control" in sys.argv else ":Robin Example.md"), b"We heard it from Robin Example.\n"
ann.put(STORY, TEXT); until(lambda: ben.has(STORY, TEXT), "Ben reads", 30); partition(ben); time.sleep(1); ben.json("mv", STORY, s + ":done/", "--wait", "local")
need(ann.say("redact", STORY, "Robin Example", "-y")[0] == 0, "Ann redacts"); partition()
until(lambda: not any(x.get("unsaved") for x in ben.json("status")["spaces"]), "Ben is back", 90)
filed = within(20, lambda: any(d["path"].startswith("done/") for d in ann.json("ls", s)))
verdict(["Ben's move is dropped"] * (not filed), "the move stands")
