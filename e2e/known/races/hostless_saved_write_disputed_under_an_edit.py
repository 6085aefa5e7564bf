#!/usr/bin/env python3
"""In spaces without hosts, Ben saves an edit by Cat and edits on top. 12 s later Ann, offline, removes Cat and comes back at once. Nobody restarts.
Right (removing.md): it counts, since a writer had it in time and met the remover before any restart. In about half of the runs it is still disputed 65 s later.
Likely cause, from reading: if the versions arrive ahead of the word of the witness, `worthKeeping` drops that, since his edit supports hers. --control: Ben does not edit."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
from api import *
from partition import *
CONTROL = "--control" in sys.argv
OLD = b"The board met twice.\n\nIt rained.\n"; HERS = OLD.replace(b"twice", b"on Monday"); HIS = HERS if CONTROL else b"Title\n\n" + HERS
hosts, (ann, ben, cat) = network(1, "ann", "ben", "cat"); spaces = [ann.json("space", "create", f"paper{i}", "--no-hosts")["space"] for i in range(8)]; docs = [f"{s}:story.md" for s in spaces]
for s, doc in zip(spaces, docs): admit(ann, ben, s, "write"); admit(ann, cat, s, "write"); ann.put(doc, OLD)
until(lambda: all(p.has(doc, OLD) for p in (ben, cat) for doc in docs), "delivery", 30); time.sleep(3); partition(ann); time.sleep(2)
for doc in docs:
    cat.put(doc, HERS); until(lambda: ben.has(doc, HERS), "her edit", 30)
    if not CONTROL: ben.put(doc, HIS)
time.sleep(12)
for s in spaces: ann.json("revoke", cat.person, s, "--yes", "--no-wait")
partition(); time.sleep(65)
verdict([ann.say("get", doc)[1].splitlines()[0].replace(doc, "story.md")[:60] for doc in docs if not ann.has(doc, HIS)], "her saved edit counts")
