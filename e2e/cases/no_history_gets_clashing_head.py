#!/usr/bin/env python3
"""A reporter takes a source's name out while offline, and the editor adds a word beside that name, so that the two edits clash. The reporter comes back, and the editor lets a freelancer in with --no-history.
Right: she gets the redacted text, and no version or copy with the name. --control: he waits 10 s before the grant."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ed, ann, new) = network(3, "ed", "ann", "new"); s = newsroom(ed, (ann, "write")); doc = f"{s}:story.md"
text = b"The port paid twice for the dredging.\n\nThe invoices came from Petrov, who kept copies.\n"; cut = text.replace(b"Petrov", b"a clerk")
first = ed.put(doc, text, "--wait", "replicated")["version"]; until(lambda: ann.has(doc, text), "ann reads it")
partition(ann); time.sleep(12); ann.put(doc, cut, "--wait", "local"); late = ed.put(doc, text.replace(b"from Petrov", b"from young Petrov"))["version"]; want = cut
partition(); until(lambda: ed.has(doc, cut) or ed.has(doc, want), "ed reads the redacted text", 60); time.sleep(10 * CONTROL)
new.json("join", ed.json("grant", new.card, s, "--level", "read", "--no-history")["link"])
def leaks():
    read = {d["path"]: new.run("get", f"{s}:{d['path']}").stdout for d in json.loads(new.run("--json", "ls", s).stdout or "[]") or []}
    read |= {what: new.run("get", doc, "--version", v).stdout for what, v in (("the first version", first), ("the editor's version", late))}
    return [f"the newcomer reads the name in {what!r}" for what, t in read.items() if b"Petrov" in t]
def watch():  # A name that shows for a moment is a leak too, and no failure of the set-up.
    if found := leaks(): verdict(found, "")
until(lambda: watch() or new.has(doc, want), "the newcomer reads the story", 30); within(10, watch)
need(any(b"Petrov" in ed.run("get", s + ":" + d["path"]).stdout for d in ed.json("ls", s)), "the editor has a conflict copy with the name")
new.json("ls", s)  # A listing that fails would look like one with no name in it.
verdict(leaks(), "the newcomer cannot read the name")
