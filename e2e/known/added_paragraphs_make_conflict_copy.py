#!/usr/bin/env python3
"""Apart, Ann and Bob each add a last paragraph to one file in their synced folders. Right: the story has both paragraphs, and there is no conflict copy,
since there is nothing to choose. --control: Bob adds his paragraph at the top."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import tree, write
from partition import *
CONTROL = "--control" in sys.argv
BASE, HERS, HIS = "The council met on Monday.\n\nThe vote was close.\n", "The mayor would not comment.\n", "A new hearing is set for spring.\n"
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); A, B = TMP + "/A", TMP + "/B"
def agree(): return tree(A) == tree(B) and all(f["state"] == "in sync" for p in (ann, bob) for f in p.json("folder", "list"))
write(A + "/story.md", BASE); ann.json("folder", "add", A, s); bob.json("folder", "add", B, s); until(lambda: "story.md" in tree(B) and agree(), "the first sync", 30)
def saved(p, root, text): write(root + "/story.md", text); until(lambda: p.has(f"{s}:story.md", text.encode()), f"{p.name}'s save is taken", 20)
partition(bob); saved(ann, A, f"{BASE}\n{HERS}"); saved(bob, B, f"{HIS}\n{BASE}" if CONTROL else f"{BASE}\n{HIS}")
partition(); until(agree, "the folders agree", 45); time.sleep(4); until(agree, "the folders still agree", 15); files = tree(A); print(files)
both = all(part.encode() in files["story.md"] for part in (HERS, HIS)); copies = [name for name in files if "conflict" in name]; need(both or copies, "both saves arrive")
verdict([f"there is a conflict copy, and the story has {'both paragraphs' if both else 'only one of the paragraphs'}"] if copies else [], "both paragraphs are kept, with no copy")
