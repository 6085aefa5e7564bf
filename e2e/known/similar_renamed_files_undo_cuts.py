#!/usr/bin/env python3
"""Three interview notes follow one form. With his peer stopped, Ben edits and renames each in his synced folder, while Ann cuts the name from each. His peer starts offline, and later gets online.
Right: work that had not seen a cut never undoes it (P201, P227). Fault: renamed notes are listed for everyone with the cut names, and the folder is in sync.
Cause: folder/resaved.go findReplaced ties each new file to the first gone file that it is like, in random order, and not to the closest. So all replace one document, and the cuts in the others reach none.
--control: the notes are unlike each other."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
from folders import tree, write
FORMS = ["The port paid three times the going rate for dredging.\n\nThe source is %s at the port.\n\nThe council will vote on the contract in spring.\n",
         "A ledger lists eleven payments without any invoice.\n\nWe got it from %s in a car park.\n\nTwo pages have been torn out.\n",
         "Night shifts were short of staff all winter.\n\nSo says %s who drives cranes.\n\nHer union has complained twice.\n"]
notes = {f"note{i}.md": (FORMS[i * ("--control" in sys.argv)], name) for i, name in enumerate(("Marabel", "Quentin", "Oswaldo"))}
hosts, (ann, ben) = network(1, "ann", "ben"); s = newsroom(ann, (ben, "write")); D = TMP + "/folder"
for n, (form, name) in notes.items(): ann.put(f"{s}:{n}", (form % name).encode())
os.mkdir(D); ben.json("folder", "add", D, s); until(lambda: len(tree(D)) == 4, "the folder fills", 30); time.sleep(3); ben.stop(); partition(ben)
for n, (form, name) in notes.items():
    write(f"{D}/{n}.tmp", form % name + "\nAn audit has been asked for.\n"); os.rename(f"{D}/{n}.tmp", f"{D}/{n}"); os.rename(f"{D}/{n}", f"{D}/final {n}")
    ann.put(f"{s}:{n}", (form % "someone").encode())
ben.start(); until(lambda: all(ben.run("get", f"{s}:final {n}").returncode == 0 for n in notes), "the folder takes the saves", 90); time.sleep(8)
ben.put(f"{s}:back", b"back", "--wait", "local"); partition(); until(lambda: ann.has(f"{s}:back", b"back"), "the heal", 60); time.sleep(5)
faults = lambda: [f"Ann reads {name} in final {n}" for n, (_, name) in notes.items() if name.encode() in ann.run("get", f"{s}:final {n}").stdout]
within(60, lambda: not faults()); verdict(faults(), "the cuts stand")
