#!/usr/bin/env python3
"""P197: "`erase --version` never takes more than it names." A script runs `erase DOC --version "$V" --yes`, and V is empty, since its look-up failed.
Right: bad usage, and the story stays. --control: V is the first version."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, "e2e/known/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann,) = network(1, "ann"); s = newsroom(ann); first = ann.put(f"{s}:story.txt", b"one")["version"]; ann.put(f"{s}:story.txt", b"two"); ann.put(f"{s}:story.txt", b"three")
said = ann.say("erase", f"{s}:story.txt", "--version", first if CONTROL else "", "--yes")
verdict([f"the whole story is destroyed: {said}"] * (not ann.has(f"{s}:story.txt", b"three")), "the story stays")
