#!/usr/bin/env python3
"""A member is removed while their laptop is off. Before it comes back, the owner replaces all three hosts by hand.
Right: within two minutes of its return its ciphertext is gone from its store. --control: the hosts stay."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
peers, (owner, member) = network(7, "owner", "member"); s = newsroom(owner, (member, "read")); doc, TEXT = f"{s}:draft.md", os.urandom(20000)
blobs = owner.put(doc, TEXT, "--wait", "replicated")["blobs"]; until(lambda: member.has(doc, TEXT), "the member reads"); sealed = member.run("fetch", blobs[0], "--from", next(p for p in peers if blobs[0] in p.blobs()).card).stdout[100:164]; member.stop()
def holds(): return any(sealed in open(f"{d}/{n}", "rb").read() for d, _, names in os.walk(member.home + "/store") for n in names if n.endswith(".log"))
need(len(sealed) == 64 and holds(), "the draft's ciphertext is found in the laptop's store"); owner.json("revoke", member.card, s, "--yes")
hosts = lambda: {h["device"] for h in owner.json("host", "list", s)}; old = [p for p in peers if p.device in hosts()] * (not CONTROL)
for h, new in zip(old, [p for p in peers if p not in old]):
    owner.json("host", "add", s, new.card); time.sleep(5); until(lambda: owner.run("host", "remove", s, h.device).returncode == 0 or h.device not in hosts(), "the host is replaced", 60); time.sleep(5)
for h in old: h.stop()
member.start(); within(120, lambda: not member.has(doc, TEXT) and not holds()); print(member.say("status")[1])
verdict(["two minutes after its return the removed laptop still has the draft in its store"] * holds() + ["it still shows the draft"] * member.has(doc, TEXT), "the removed laptop deleted its copy")
