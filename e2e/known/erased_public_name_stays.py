#!/usr/bin/env python3
"""Ann publishes a story whose name gives the source away, and erases it. Later she adds a host and a member.
P51, P52: erasing destroys the document and its public copy on every device and host, and "What stays" does not list its name. Today `erase` says that every peer has erased it,
but the name stays in the clear on every host for good, is sent to the later host, and the later member lists it. --control: the story is not published."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
from folders import tree
CONTROL = "--control" in sys.argv
hosts, (ann, late) = network(4, "ann", "late"); s = space(ann, "paper", hosts[:3]); doc = f"{s}:tip-from-petrov.md"; ann.put(doc, b"The port paid twice.\n", "--wait", "replicated")
if not CONTROL: ann.json("publish", doc, "--wait", "replicated")
said = ann.say("erase", doc, "--yes"); need(said[0] == 0, "the erasure is confirmed"); time.sleep(3)
ann.json("host", "add", s, hosts[3].card); admit(ann, late, s, "read"); ann.put(f"{s}:welcome", b"welcome", "--wait", "replicated"); until(lambda: late.has(f"{s}:welcome", b"welcome"), "the newcomer reads", 20); time.sleep(10)
def on_disk(p): return any(b"tip-from-petrov" in data for data in tree(p.home + "/store").values())
faults = [f"the name is in the clear on {names}" for names in [[p.name for p in hosts if on_disk(p)]] if names]
faults += ["a member who came after the erasure lists it"] * ("petrov" in late.say("ls", f"{s}/@public", "--deleted")[1])
verdict([] if "Not erased" in said[1] else faults, "the name has gone, or `erase` said that it stays")
