#!/usr/bin/env python3
"""A document is moved from the space into a closed group, and then erased with its history in both. Ann syncs both.
P51 and "What stays": a folder keeps only the lengths of an erased file, "with no letter and no hash". Today the first folder's index keeps its name and its SHA-256 in the clear, with hashes of its phrases.
--control: it is erased where it was, with no move."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
from folders import tree
CONTROL = "--control" in sys.argv
import hashlib
hosts, (ann, bob, gus) = network(3, "ann", "bob", "gus"); s = newsroom(ann, (bob, "write"), (gus, "read"))
probe = ann.json("group", "create", f"{s}/probe")["scope"]; admit(ann, bob, probe, "admin"); until(lambda: bob.run("ls", probe).returncode == 0, "bob is in the group", 20)
NARROW, WIDE = TMP + "/Probe", TMP + "/Paper"; ann.json("folder", "add", NARROW, probe); ann.json("folder", "add", WIDE, s)
def held(): return {p["path"]: p["message"] for f in ann.json("folder", "list") for p in f["problems"] if p["kind"] == "held"}
SAFE = b"# Port\n\nThe port paid twice for the same crane, the invoices show.\n\nThe board met in May and said nothing about it.\n"; NAMED = SAFE + b"\nThe invoices came from Petrov.\n"

name = "tip-from-petrov.md"; bob.put(f"{s}:{name}", NAMED); until(lambda: name in tree(WIDE), "the file comes", 20); time.sleep(3)
if not CONTROL: bob.json("mv", f"{s}:{name}", f"{probe}:"); until(lambda: name in tree(NARROW) and name not in tree(WIDE), "the file moves", 20); time.sleep(3)
said = ann.say("erase", f"{s if CONTROL else probe}:{name}", "--yes"); need(said[0] == 0, "the erasure is confirmed"); until(lambda: name not in {**tree(NARROW), **tree(WIDE)}, "the file goes", 20); time.sleep(3); ann.stop(); ann.start()
def left(): return [what for what, mark in (("name", name.encode()), ("SHA-256", hashlib.sha256(NAMED).digest())) if any(mark in data for data in tree(ann.home + "/folders").values())]
within(20, lambda: not left()); verdict([f"erase said {said[1]!r}; after a restart and 20 s Ann's home still has its {' and '.join(left())}"] * bool(left()), "Ann's home has neither its name nor its hash")
