#!/usr/bin/env python3
"""A space's only host confirms a reader's removal, and is then put back to a snapshot. The owner is offline.
Right: the removed reader is sent nothing. --control: the operator deletes store/log/control, as the manual says."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
(rolled,), (owner, reader) = network(1, "owner", "reader"); s = space(owner, "paper", [rolled]); admit(owner, reader, s, "read")
owner.put(f"{s}:seen", b"seen"); until(lambda: reader.has(f"{s}:seen", b"seen"), "she reads", 30); reader.stop()
owner.put(f"{s}:unseen", b"unseen", "--wait", "replicated"); time.sleep(2); rolled.stop()
# The very files are set aside, so that they come back as they would from a snapshot. A copy goes on in their place.
snapshot = rolled.home + ".snapshot"; os.rename(rolled.home, snapshot); shutil.copytree(snapshot, rolled.home); rolled.start()
until(lambda: rolled.json("status")["spaces"][0]["serving"], "the copy catches up", 30)
owner.json("revoke", reader.card, s, "--yes"); owner.stop(); rolled.stop(); shutil.rmtree(rolled.home); os.rename(snapshot, rolled.home)
if CONTROL: os.remove(rolled.home + "/store/log/control")
time.sleep(61); rolled.start(); reader.start()
verdict(["a minute after her removal was confirmed, she is sent a document"] * within(20, lambda: reader.has(f"{s}:unseen", b"unseen")), "she is sent nothing")
