#!/usr/bin/env python3
"""A space has a lease of 72 h. Its hosts go out of reach, a writer leaves with her colleagues in the room, and then a colleague's device restarts.
Right: her work, which was saved long before, stays in view there. --control: the device does not restart."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (owner, writer, colleague) = network(3, "owner", "writer", "colleague"); s = newsroom(owner, (writer, "write"), (colleague, "write")); doc = f"{s}:story.md"
owner.json("space", "lease", s, "72h"); writer.put(doc, b"her work", "--wait", "replicated"); until(lambda: colleague.has(doc, b"her work"), "the colleague reads", 20); time.sleep(8)
partition(*hosts); time.sleep(5); owner.put(f"{s}:room", b"room"); until(lambda: colleague.has(f"{s}:room", b"room") and writer.has(f"{s}:room", b"room"), "they sync in the room", 40)
print(writer.say("revoke", "me", s, "--yes")[1]); until(lambda: all(knows_cut(p, writer, s) for p in (owner, colleague)), "they hear of it", 30); time.sleep(3)
need(colleague.has(doc, b"her work"), "her work is in view before the restart")
if not CONTROL: colleague.stop(); colleague.start()
time.sleep(5); kept = within(10, lambda: colleague.has(doc, b"her work")); print(colleague.say("get", doc)[1], colleague.say("late", "list", s)[1], sep="\n")
need(colleague.has(f"{s}:welcome", b"welcome"), "the colleague reads the other documents")
verdict([] if kept else ["after the restart, the colleague no longer gets her story"], "her work stays")
