#!/usr/bin/env python3
"""Ada, an admin, shares one story with a lawyer. Later she leaves the space and keeps the people whom she let in. The owner is off. Ben, a writer, then deletes the story.
`rm` exits 0 and says nothing of the guest, but the share does not end, and the lawyer goes on reading the deleted story.
Right: the share ends even with no admin online, or `rm` says that a guest still has it. --control: Ada only goes offline, and the share ends."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (owner, ada, ben, lawyer) = network(3, "owner", "ada", "ben", "lawyer")
s = newsroom(owner, (ada, "admin"), (ben, "write")); D, TEXT = s + ":story.md", b"The source is Robin Example.\n"
ben.put(D, TEXT, "--wait", "replicated"); until(lambda: ada.has(D, TEXT), "Ada reads", 20); owner.stop()
share = ada.json("share", D, lawyer.card, "--level", "read", "--yes"); lawyer.json("join", share["link"]); COPY = share["group"] + ":story.md"
until(lambda: lawyer.has(COPY, TEXT), "the lawyer reads", 30); time.sleep(5)
if not CONTROL: code, said = ada.say("revoke", "me", s, "--keep-invitees", "--yes"); print("leave:", code, said); need(code == 0, "Ada leaves")
time.sleep(5); ada.stop(); time.sleep(2)
if not lawyer.has(COPY, TEXT): need(not CONTROL, "the share stands"); verdict([], "the share ended with Ada")
code, said = ben.say("rm", D); print("rm:", code, said)
ended = within(40, lambda: not lawyer.has(COPY, TEXT)); print("the lawyer's get:", lawyer.say("get", COPY))
verdict(["`rm` exited 0, and 40 s later the guest still reads the deleted story"] * (code == 0 and not ended), f"rm exited {code}, and the share {'ended' if ended else 'stands'}")
