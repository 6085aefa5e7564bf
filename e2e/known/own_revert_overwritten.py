#!/usr/bin/env python3
"""Ann keeps her folder in git (marker not committed). She edits three files and deletes a fourth, then takes all that back with `git restore .`.
Nobody else wrote. Right (folders.md: a file that only undoes your own work is an edit): the restored files stay and are sent. --control: she deletes no file."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import *
from partition import need, verdict
first = {f"{n}.md": f"Story {n}. A source said so.\n".encode() for n in "abcd"}
a, b, s, A, B = share(first)
def git(*x): subprocess.run(["git", "--git-dir", TMP + "/git", "--work-tree", A, "-c", "user.name=a", "-c", "user.email=a@example.org", *x], cwd=A, check=True, capture_output=True)
git("init"); git("add", *first); git("commit", "-m", "one"); time.sleep(3)
for n in "abc": write(f"{A}/{n}.md", f"Story {n}. Robin Example said so.\n")
if "--control" not in sys.argv: os.remove(A + "/d.md")
until(lambda: tree(A) == tree(B), "the edits arrive", 20); time.sleep(4)
git("restore", "."); need(tree(A) == first, "git restores"); time.sleep(12); f = a.json("folder", "list")[0]
verdict((tree(A) != first or tree(B) != first) and [f"Ann has {tree(A)}, Bob {sorted(tree(B))}; {f['state']} {f['problems']}"], "the revert stands")
