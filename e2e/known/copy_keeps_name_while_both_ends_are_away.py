#!/usr/bin/env python3
"""Ben takes a name out offline. Ann, who cannot know, publishes the story, copies it to a space that Ben is not in, and shuts her laptop. Ben comes online.
Right: neither has the name once the hosts have his edit. --control: Ann's laptop stays on."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, ben, gus) = network(1, "ann", "ben", "gus"); s = newsroom(ann, (ben, "write")); wide = space(ann, "wide", hosts); admit(ann, gus, wide, "read")
STORY, COPY = s + ":story.md", wide + ":story.md"
NAMED, CLEAN = (b"The port paid twice.\n\nWe heard it from %s last week.\n" % who for who in (b"Robin Example", b"a clerk"))
ann.put(STORY, NAMED); until(lambda: ben.has(STORY, NAMED), "Ben reads", 30); partition(ben); ben.put(STORY, CLEAN, "--wait", "local"); time.sleep(3)
link = ann.json("publish", STORY, "--yes")["link"]; ann.json("cp", STORY, COPY, "--yes", "--wait", "replicated")
places = {"the copy": lambda: gus.run("get", COPY).stdout, "the publication": lambda: gus.run("follow", link).stdout}
def named(): return [place for place, read in places.items() if b"Robin" in read()]
until(lambda: len(named()) == 2, "Gus reads both", 30)
if not CONTROL: ann.stop()
partition(); until(lambda: ben.json("log", STORY)[0]["state"] != "local", "the hosts have Ben's edit", 90); within(30, lambda: not named())
verdict([f"{place} still has the name" for place in named()], "both have lost the name")
