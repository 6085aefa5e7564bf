#!/usr/bin/env python3
"""Sam's stories are replicated, and on every member's device. 25 s later, with the owner's laptop closed, a keeper suspends Sam (`offboard` exits 0). The hosts are then lost, and the owner runs `host replace`.
Sam's device, still running, is the first to tell her of the removal. Every story that Sam wrote last is disputed, and stays so after the admin and a writer, who hold the old hosts' votes, come back.
Right: what was saved before the removal stays. --control: the owner's laptop was open at the removal. --nosam: Sam's device is off. --two: one of the three hosts survives. --revoke: an admin removes him, and stays away. (If she returns, the dispute ends.)"""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (owner, admin, cat, sam, kim) = network(6, "owner", "admin", "cat", "sam", "kim"); REVOKE = "--revoke" in sys.argv
hosts[0].json("members", "serve", kim.json("members", "start", "Quay")["link"]); until(lambda: all(h.json("members").get("list") for h in hosts), "the list spreads", 30)
for p in (owner, admin, cat, sam): p.json("join", kim.json("members", "add", p.name.title() + " Berg")["link"])
s = newsroom(owner, (admin, "admin"), (cat, "write"), (sam, "write")); DOCS = [f"{s}:story{i}.md" for i in range(3)]
for doc in DOCS: sam.put(doc, b"text", "--wait", "replicated")
until(lambda: all(p.has(doc, b"text") for p in (owner, admin, cat) for doc in DOCS), "all read", 20); time.sleep(25)
if not CONTROL: owner.stop()
admin.json("revoke", sam.person, s, "--yes") if REVOKE else kim.json("offboard", sam.person, "--yes"); time.sleep(10); need(all(cat.has(doc, b"text") for doc in DOCS), "his stories stay at first")
listed = [h["device"] for h in cat.json("host", "list", s)]
for h in [h for h in hosts if h.device in listed][:2 if "--two" in sys.argv else 3]: h.kill()
admin.stop(); cat.stop()
if not CONTROL: owner.start()
time.sleep(5); "--nosam" in sys.argv and sam.stop(); owner.json("host", "replace", s, "--recovery-file", owner.recovery, "--yes"); time.sleep(15); back = [cat] + [admin] * (not REVOKE); [p.start() for p in back]; time.sleep(20)
unread = lambda: {p.name: n for p in (owner, *back) if (n := sum(not p.has(doc, b"text") for doc in DOCS))}
within(45, lambda: not unread()); lost = unread(); print(cat.say("get", DOCS[0])[1]); print(cat.say("status")[1])
verdict([f"of 3 stories that were saved long before, these have no current text 65 s after the colleagues are back: {lost}"] * bool(lost), "the stories stay")
