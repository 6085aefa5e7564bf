#!/usr/bin/env python3
"""Everyone is online. Notes are named after their source. Ann redacts the name, and then gives "[...].md" a proper title. Bob's open editor saves under the old name.
Right: the folder holds that file (folders.md). --control: she does not rename it."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from partition import *
CONTROL = "--control" in sys.argv
T = b"The harbour master signed the permit in March.\n\nThe second ledger was kept by Zofia Nowak in a locked drawer.\n\nThe council will vote on the dredging contract next week.\n"
D, LOCAL = "paper:story.md", ("--wait", "local")
hosts, (ann, bob, new) = network(1, "ann", "bob", "new"); s = newsroom(ann, (bob, "write"))
text = T.replace(b"Zofia Nowak", b"the clerk"); D, F = "paper:Zofia Nowak.md", TMP + "/folder"; file = F + "/Zofia Nowak.md"
ann.put(D, text); bob.json("folder", "add", F, s); until(lambda: os.path.exists(file), "the file arrives", 20); time.sleep(2)
need(ann.say("redact", D, "Zofia Nowak", "-y")[0] == 0, "Ann redacts"); until(lambda: not os.path.exists(file), "the folder follows", 20); time.sleep(4)
if not CONTROL: ann.json("mv", "paper:[...].md", "paper:the clerk.md"); until(lambda: os.path.exists(F + "/the clerk.md"), "the folder follows again", 20); time.sleep(3)
with open(file, "wb") as f: f.write(text + b"\nMore came later.\n")
time.sleep(12); print(bob.say("folder", "list")[1])
admit = ann.json("grant", new.card, s, "--level", "read", "--no-history"); new.json("join", admit["link"]); until(lambda: new.has(s + ":welcome", b"welcome"), "the newcomer reads", 30); time.sleep(3)
paths = [d["path"] for d in new.json("ls", s)]; print("the newcomer lists", paths)
titles, texts = [p for p in paths if "Nowak" in p], [p for p in paths if b"Nowak" in new.run("get", f"{s}:{p}").stdout]
verdict(["a newcomer without history sees the name in a title"] * bool(titles) + ["and reads it in the text"] * bool(texts), "the name stays out")
