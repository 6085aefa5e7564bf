#!/usr/bin/env python3
"""The owner erases a document. A colleague whose laptop is offline then files it in a group with `mv`, and comes back.
Right: the erased text cannot be read from the copy's history, or else `erasures` names the copy. --control: the colleague renames it within the space."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (owner, away) = network(3, "owner", "away"); s = newsroom(owner, (away, "write")); doc, TEXT = f"{s}:tip.md", b"The source is Ms Quill."
owner.json("group", "create", f"{s}/archive"); admit(owner, away, f"{s}/archive", "write"); owner.put(doc, TEXT, "--wait", "replicated")
until(lambda: away.has(doc, TEXT) and away.run("ls", f"{s}/archive").returncode == 0, "the colleague reads"); partition(away); time.sleep(2)
told = owner.say("erase", doc, "--yes"); need(told[0] == 0, told); new = f"{s}:old/tip.md" if CONTROL else f"{s}/archive:tip.md"
away.json("mv", doc, new, "--yes", "--wait", "local"); partition()
until(lambda: not owner.json("erasures", s)[0]["pending"], "every peer has erased it", 45); time.sleep(10)
def readable(): return any(owner.run("get", new, "--version", v["version"]).stdout == TEXT for v in json.loads(owner.run("--json", "log", new).stdout or "[]") or [])
stays = not within(20, lambda: not readable()); report = owner.say("erasures", s)[1]; print(report, owner.say("log", new)[1], sep="\n")
verdict(["`get --version` of the copy gives the erased text, and `erasures` names no copy"] if stays and "tip.md" not in report else [], "the erased text is gone, or its copy is named")
