#!/usr/bin/env python3
"""Offline, a colleague only renames a draft. Its author then cuts a name from it, deletes a second draft that he also renamed, and lets in a reader with --no-history. Right: the reader never gets the name.
--control: the colleague renames them online."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob, cy) = network(1, "ann", "bob", "cy"); s = newsroom(ann, (bob, "write")); T = b"Robin Example told us.\n\nThe end.\n"; S = T.replace(b"Robin Example", b"Somebody")
for k in "cut", "deleted": ann.put(f"{s}:{k}.md", T)
until(lambda: bob.has(f"{s}:cut.md", T) and bob.has(f"{s}:deleted.md", T), "bob reads", 20)
if not CONTROL: partition(bob); time.sleep(1)
for k in "cut", "deleted": bob.json("mv", f"{s}:{k}.md", f"{s}:{k}2.md", "--wait", "local")
time.sleep(3); n = "2" * CONTROL; ann.put(f"{s}:cut{n}.md", S); ann.json("rm", f"{s}:deleted{n}.md")
cy.json("join", ann.json("grant", cy.card, s, "--level", "read", "--no-history")["link"]); until(lambda: cy.has(f"{s}:cut{n}.md", S), "the newcomer reads", 20)
partition(); bob.put(f"{s}:back", b"x", "--timeout", "60s"); time.sleep(15); print(cy.say("ls", s)[1]); print(cy.say("log", f"{s}:cut2.md")[1])
verdict([f"the newcomer reads the name in {r['path']}" for r in cy.json("ls", s) if any(b"Robin" in cy.run("get", f"{s}:{r['path']}", "--version", v["version"]).stdout for v in cy.json("log", f"{s}:{r['path']}"))], "the newcomer never gets the name")
