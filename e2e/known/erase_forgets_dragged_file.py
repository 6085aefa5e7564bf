#!/usr/bin/env python3
"""Ann drags a memo from a closed group's synced folder into the whole space's, and allows that. Later she erases it. Its first document is still in the group, under Deleted.
Right: that goes too, or `erase` reminds her of it (P52, P53). --control: she moves it with `mv`."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import tree
from partition import *
CONTROL = "--control" in sys.argv
import re
hosts, (ann, bob, carl) = network(1, "ann", "bob", "carl"); s = newsroom(ann, (bob, "write"), (carl, "read")); ann.json("group", "create", s + "/probe"); G = s + "/probe"; admit(ann, bob, G, "write")
TEXT = b"The source is Robin Example of the port office.\n"; old, new = G, s; OLD, NEW = TMP + "/old", TMP + "/new"
first = ann.put(old + ":memo.md", TEXT)["version"]; ann.json("folder", "add", OLD, old); ann.json("folder", "add", NEW, new); until(lambda: "memo.md" in tree(OLD) and bob.has(old + ":memo.md", TEXT), "the first sync", 30); time.sleep(3)
if CONTROL: ann.json("mv", old + ":memo.md", new + ":memo.md", "--yes")
else: os.rename(OLD + "/memo.md", NEW + "/memo.md"); until(lambda: "memo.md" in ann.say("folder", "list")[1], "the file is held", 30); ann.json("folder", "allow", NEW + "/memo.md")
until(lambda: bob.has(new + ":memo.md", TEXT) and not bob.has(old + ":memo.md", TEXT), "the move ends", 60); time.sleep(3)
code, said = ann.say("erase", new + ":memo.md", "--yes"); print("erasing:", code, said); need(code == 0, "the erasure")
stays = not within(20, lambda: bob.run("get", old + ":memo.md", "--version", first).stdout != TEXT); later = ann.say("status")[1] + ann.say("erasures", s)[1]; print(later, "\nthe text stays:", stays)
verdict(["the erasure is confirmed, Bob still reads the whole memo where it was moved from, and Ann is told nothing of that"] * (stays and not re.search(r"(?i)moved|stays|dragged|also erase|not erased", said + later)), "the text is gone, or Ann is told where it stays")
