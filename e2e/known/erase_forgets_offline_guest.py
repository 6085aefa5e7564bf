#!/usr/bin/env python3
"""A guest is offline when the shared document is erased. Right: `erasures` does not say that every peer has carried it out while the guest still reads it.
--control: the offline person is a reader of the space."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, gus) = network(1, "ann", "gus"); s = newsroom(ann, *[(gus, "read")] * CONTROL); doc = copy = f"{s}:story.md"; T = b"Robin Example handed us the invoices.\n"
ann.put(doc, T)
if not CONTROL: made = ann.json("share", doc, gus.card, "--level", "read"); gus.json("join", made["link"]); copy = f"{s}/{made['group']}:story.md"
until(lambda: gus.has(copy, T), "gus reads", 30); partition(gus); time.sleep(2)
said = ann.say("erase", doc, "--yes"); need(said[0] in (0, 3), said[1]); time.sleep(5); later = ann.say("erasures", s)[1]; print(said[1], later, sep="\n")
need(gus.has(copy, T), "gus still has his copy")
verdict(["`erasures` says that every peer has carried it out, and the guest still reads it"] * ("Every peer" in later and "Yet to erase" not in later), "the erasure waits for the offline device")
