#!/usr/bin/env python3
"""Apart, Ann corrects the name in a sentence and Bob corrects its last word. The sentence has an abbreviation that is also a common word, before a capital.
Right: it is one sentence, so one save becomes a conflict copy, and no file says what neither of them wrote. --control: the word is written out."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import tree, write
from partition import *
CONTROL = "--control" in sys.argv
def story(who, what): return f"{who} told the {'secretary' if CONTROL else 'secret.'} General that he was {what}.\n"
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); A, B = TMP + "/A", TMP + "/B"
def agree(): return tree(A) == tree(B) and all(f["state"] == "in sync" for p in (ann, bob) for f in p.json("folder", "list"))
write(A + "/story.md", story("Smith", "innocent")); ann.json("folder", "add", A, s); bob.json("folder", "add", B, s); until(lambda: "story.md" in tree(B) and agree(), "the first sync", 30)
def saved(p, root, text): write(root + "/story.md", text); until(lambda: p.has(f"{s}:story.md", text.encode()), f"{p.name}'s save is taken", 20)
partition(bob); saved(ann, A, story("Jones", "innocent")); saved(bob, B, story("Smith", "guilty"))
partition(); until(agree, "the folders agree", 45); time.sleep(4); until(agree, "the folders still agree", 15); files = tree(A); print(files)
verdict([f"{name} has a sentence that nobody wrote: {text.decode().strip()!r}" for name, text in files.items() if b"Jones" in text and b"guilty" in text], "the two changes were not mixed")
