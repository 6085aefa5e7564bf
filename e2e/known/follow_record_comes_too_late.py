#!/usr/bin/env python3
"""A space has no hosts. While Ben's laptop is offline, its owner joins the list of members, so the space starts to follow that. Sam is then suspended: `offboard` exits 0.
Over a minute later Ben writes a story, and comes back online. By his records nothing is owed when the two meet. Sam's device brings the follow record, and gets the story before the suspension is signed.
Right (members.md: the first member's device to come online removes him "before it sends them anything"): Sam gets nothing. --control: the laptop had the follow record before it left. --restart: it starts afresh."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (kim, ana, ben, sam) = network(3, "kim", "ana", "ben", "sam")
hosts[0].json("members", "serve", kim.json("members", "start", "Quay")["link"]); until(lambda: all(h.json("members").get("list") for h in hosts), "the list spreads", 30)
enlist = lambda p: p.json("join", kim.json("members", "add", p.name.title() + " Berg")["link"])
for p in ben, sam: enlist(p)
s = ana.json("space", "create", "paper", "--no-hosts")["space"]; admit(ana, ben, s, "write"); ana.put(s + ":welcome", b"welcome")
def let_in(): admit(ana, sam, s, "read"); until(lambda: sam.has(s + ":welcome", b"welcome"), "Sam reads", 20)
let_in()
time.sleep(4)
if not CONTROL: partition(ben)
enlist(ana)
until(lambda: sam.json("space", "follow-list", s).get("own"), "the space follows the list", 30); time.sleep(4); partition(ben); ana.stop()
code, said = kim.say("offboard", sam.person, "--yes", "--timeout", "20s"); need(code == 0, "offboard: " + said)
time.sleep(62); secret = b"written a minute after Sam was suspended"; ben.put(s + ":new-story", secret, "--wait", "local")
if "--restart" in sys.argv: ben.stop(); partition(); ben.start()
partition(); reads = within(60, lambda: sam.has(s + ":new-story", secret)); time.sleep(5); print(ben.say("status")[1])
verdict(["Sam reads a story that was written a minute after his suspension"] * reads, "Sam reads nothing new")
