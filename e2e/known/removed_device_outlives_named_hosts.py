#!/usr/bin/env python3
"""A reader is removed while her laptop is off. The owner then replaces the space's only named host with another, and goes offline. The laptop returns.
Right: it erases its copy. --control: the first host stays."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
(first, second), (owner, reader) = network(2, "owner", "reader"); s = space(owner, "paper", [first]); admit(owner, reader, s, "read")
owner.put(f"{s}:draft", b"draft", "--wait", "replicated"); until(lambda: reader.has(f"{s}:draft", b"draft"), "she reads", 20); reader.stop()
owner.json("revoke", reader.card, s, "--yes"); owner.json("host", "add", s, second.card); time.sleep(5)
if not CONTROL: owner.json("host", "remove", s, first.device); first.stop()
owner.stop(); reader.start(); erased = within(70, lambda: not reader.has(f"{s}:draft", b"draft") and not reader.blobs()); print(reader.say("status")[1])
verdict(["70 s after its return the removed laptop still has the draft"] * (not erased), "it erased its copy")
