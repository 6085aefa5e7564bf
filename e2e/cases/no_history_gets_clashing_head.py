#!/usr/bin/env python3
"""A reporter takes a source's name out while offline, and the editor adds a word beside that name, so that the two edits clash. The reporter comes back, and the editor lets a freelancer in with --no-history.
Right: she gets the redacted text, and no version with the name. --control: he waits 10 s before the grant."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ed, ann, new) = network(3, "ed", "ann", "new"); s = newsroom(ed, (ann, "write")); doc = f"{s}:story.md"
text = b"The port paid twice for the dredging.\n\nThe invoices came from Petrov, who kept copies.\n"; cut = text.replace(b"Petrov", b"a clerk")
ed.put(doc, text, "--wait", "replicated"); until(lambda: ann.has(doc, text), "ann reads it")
partition(ann); time.sleep(12); ann.put(doc, cut, "--wait", "local"); late = ed.put(doc, text.replace(b"from Petrov", b"from young Petrov"))["version"]
partition(); until(lambda: ed.has(doc, cut), "ed reads the redacted text", 60); time.sleep(10 * CONTROL)
new.json("join", ed.json("grant", new.card, s, "--level", "read", "--no-history")["link"])
until(lambda: new.has(doc, cut), "the newcomer reads the story", 30); time.sleep(10)
read = {d["path"]: new.run("get", f"{s}:{d['path']}").stdout for d in new.json("ls", s)} | {"the version that lost": new.run("get", doc, "--version", late).stdout}
verdict([f"the newcomer reads the name in {what!r}" for what, t in read.items() if b"Petrov" in t], "the newcomer cannot read the name")
