#!/usr/bin/env python3
"""The owner dismisses a host just as all three crash, and goes offline before any has it. One stays dead, and the other two appoint a new host.
Right: back online, her dismissal ends only the host that it named. --control: she dismisses it when she is back."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
peers, (owner, member) = network(6, "owner", "member"); s = newsroom(owner, (member, "write")); member.stop()
listed = lambda p: {h["device"] for h in p.json("host", "list", s)}; first = listed(owner); dead, dismissed, third = hosts = [p for p in peers if p.device in first]
def dismiss(): owner.json("host", "remove", s, dismissed.device, "--no-wait")
for h in hosts: h.signal(signal.SIGSTOP)
if not CONTROL: dismiss()
owner.stop()
for h in hosts: h.kill()
for h in (dismissed, third): h.flags += ["--replace-after", "10s"]; h.start()
until(lambda: dead.device not in listed(third) and len(listed(third)) == 3, "the dead host is replaced", 150); new = listed(third) - first; time.sleep(3); owner.start()
if CONTROL: until(lambda: listed(owner) == listed(third), "the owner hears", 60); time.sleep(3); dismiss()
until(lambda: dismissed.device not in listed(third), "the dismissal arrives", 60); time.sleep(10)
verdict(["the dismissal also ended the host that was appointed meanwhile"] * (not new <= listed(third)), "only the named host went")
