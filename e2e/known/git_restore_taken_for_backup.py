#!/usr/bin/env python3
"""Ann keeps her synced folder in git, and `git add -A` has committed the folder's marker. She drops her own rewrite of a story with `git restore .`.
Right: that is an edit, so her file keeps the older text and Bob gets it. --control: git ignores the marker."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import tree, write
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); A, B = TMP + "/A", TMP + "/B"
def agree(): return all(f["state"] == "in sync" for p in (ann, bob) for f in p.json("folder", "list"))
def git(*args):
    env = {"PATH": os.environ["PATH"], "HOME": TMP, "GIT_CONFIG_NOSYSTEM": "1"}
    r = subprocess.run(["git", "-C", A, "-c", "user.name=Ann", "-c", "user.email=ann@example.org", *args], env=env, capture_output=True, text=True); need(r.returncode == 0, f"git {args[0]}: {r.stderr}")
def save(text):
    write(A + "/story.md", text); until(lambda: tree(B).get("story.md") == text and agree(), "Bob gets the story", 30); time.sleep(4)
OLD, NEW = b"The council met on Monday.\n", b"The council met in secret on Monday.\n"
os.makedirs(A); git("init"); write(A + "/.git/info/exclude", ".harborline-folder\n" if CONTROL else ""); ann.json("folder", "add", A, s); bob.json("folder", "add", B, s)
save(OLD); git("add", "-A"); git("commit", "-m", "A draft"); save(NEW); git("restore", ".")
sent = within(20, lambda: tree(B).get("story.md") == OLD); print(ann.say("folder", "list")[1])
verdict([] if sent and tree(A).get("story.md") == OLD else [f"the older text was not sent, and Ann's file now reads {tree(A).get('story.md')}"], "it counts as an edit")
