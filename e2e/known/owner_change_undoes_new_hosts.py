#!/usr/bin/env python3
"""Ada proposes to take a space over from Ed, and the trustee approves. Before she applies it, the space's hosts die and Ed, still the owner, runs `host replace`.
Ada's device has the new hosts and is in sync. `owner apply` asks nothing, says "Confirmed: more than half of the 6 hosts" and exits 0. The dead hosts are the hosts again, and nothing is saved or delivered.
Right: the working hosts stay, or apply refuses and asks for a new proposal. --first: Ed gives a space its first hosts instead, and it ends with none.
--control proposes after the change of hosts."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
import re; from partition import *
CONTROL = "--control" in sys.argv; FIRST = "--first" in sys.argv
hosts, (ed, ada, law, sam) = network(3 if FIRST else 6, "ed", "ada", "law", "sam")
s = ed.json("space", "create", "paper", "--trustee", law.card, "--need", "1", *(["--no-hosts"] if FIRST else [a for h in hosts[:3] for a in ("--host", h.card)]))["space"]
admit(ed, ada, s, "admin"); admit(ed, sam, s, "write"); ed.put(s + ":welcome", b"welcome"); time.sleep(3)
def text(said): found = re.search(r"hlowners1\w+", said[1]); need(found, said); return found[0]
def approved(): return text(law.say("owner", "approve", text(ada.say("owner", "remove", s, ed.person, "--add", ada.person, "--yes")), "--recovery-file", law.recovery, "--yes"))
live = lambda: sum(h.device in str(ada.json("host", "list", s)) for h in hosts[-3:])
if not CONTROL: answer = approved()
if FIRST:
    for h in hosts: ed.json("host", "add", s, h.card)
else:
    for h in hosts[:3]: h.kill()
    time.sleep(3); ed.json("host", "replace", s, "--recovery-file", ed.recovery, "--yes")
until(lambda: live() == 3 and ada.json("status")["spaces"][0]["state"] == "in sync", "Ada has the new hosts", 90)
sam.put(s + ":before", b"before", "--wait", "replicated"); until(lambda: ada.has(s + ":before", b"before"), "the new hosts deliver", 30); time.sleep(5)
if CONTROL: answer = approved()
code, said = ada.say("owner", "apply", answer); print("apply:", code, said); time.sleep(5)
put = sam.say("put", "-", s + ":after", data=b"after"); arrived = within(40, lambda: ada.has(s + ":after", b"after")); print("put:", put, "delivered:", arrived)
verdict([f"apply exited {code}, and {live()} of the 3 working hosts are left"] * (live() < 3) + ["a later write is not delivered in 40 s"] * (not arrived), "the hosts stay")
