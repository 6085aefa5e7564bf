#!/usr/bin/env python3
"""A reader is removed from four spaces while her laptop is off. The owner then moves each from its named host to a different one, and goes offline.
One of those at least is not among her three home peers. The laptop returns. Right: it erases every copy. --control: the first host stays."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
(first, *others), (owner, reader) = network(5, "owner", "reader"); spaces = [space(owner, f"paper{i}", [first]) for i in range(4)]
has = lambda s: reader.has(f"{s}:draft", b"draft")
for s in spaces: admit(owner, reader, s, "read"); owner.put(f"{s}:draft", b"draft", "--wait", "replicated"); until(lambda: has(s), "she reads", 20)
reader.stop()
for s, host in zip(spaces, others): owner.json("revoke", reader.card, s, "--yes"); owner.json("host", "add", s, host.card)
time.sleep(5)
if not CONTROL:
    for s in spaces: owner.json("host", "remove", s, first.device)
    first.stop()
owner.stop(); reader.start(); erased = within(70, lambda: not any(map(has, spaces)) and not reader.blobs()); print(reader.say("status")[1])
verdict(["70 s after its return the removed laptop still has a draft"] * (not erased), "it erased its copies")
